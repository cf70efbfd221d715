"""Calls to the registry and to receivers, shared by the servers and the client."""
