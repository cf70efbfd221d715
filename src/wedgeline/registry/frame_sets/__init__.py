"""Sender sessions, their reports, and the sealing of a session that has ended without its last report."""
