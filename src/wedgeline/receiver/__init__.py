"""The server that stores and serves frames and objects."""
