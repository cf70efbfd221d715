"""Copies outside the cluster, and the deletions that they permit."""
