"""Exports the runs of a registry that no longer exists from what the receivers store, and then frees that space."""
