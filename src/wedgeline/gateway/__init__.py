"""DECTRIS Stream V2 input."""
