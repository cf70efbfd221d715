"""History recording, promise checking and fault scenarios."""
