"""The requests that change a run: creation, exclusion, finishing, and the leases and results of its wedges."""
