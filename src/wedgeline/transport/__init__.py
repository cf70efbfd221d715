"""Authenticated connections and buffer pools."""
