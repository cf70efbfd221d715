"""Reads the formats of earlier versions, and converts them. No other package knows an old format."""
