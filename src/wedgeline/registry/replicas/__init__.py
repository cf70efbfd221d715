"""Receivers, and the steps from the copies that exist to those that are needed."""
