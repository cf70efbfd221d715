"""The segment store."""
