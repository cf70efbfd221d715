"""Destinations outside the cluster, and the jobs that keep their files up to date."""
