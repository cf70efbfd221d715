"""The HTTP API. It stores nothing: runs are in the registry, and the settings of the next run are in the gateway."""
