"""Frame sets: their sender sessions, saved frames and gaps."""
