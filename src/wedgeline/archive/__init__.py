"""NXmx and CrystFEL output."""
