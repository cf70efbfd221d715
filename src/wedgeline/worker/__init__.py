"""The worker supervisor and its processors."""
