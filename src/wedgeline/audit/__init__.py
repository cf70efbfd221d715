"""Reads stored copies back, on the receivers and in archives and exports, to find out which are intact."""
