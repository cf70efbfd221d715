"""Answers the requests that change nothing, and supplies the figures of the health model."""
