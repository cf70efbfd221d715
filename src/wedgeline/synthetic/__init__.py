"""A synthetic detector and a fake integration."""
