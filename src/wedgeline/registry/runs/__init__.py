"""Runs: the wedges of a frame set, their leases and their results."""
