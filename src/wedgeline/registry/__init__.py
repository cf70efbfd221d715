"""The coordinator: runs, sender sessions, leases and repair planning."""
