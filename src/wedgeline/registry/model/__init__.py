"""What the registry holds in memory, below `State`. Nothing here handles a request."""
