"""The directory that a worker puts first on the PYTHONPATH of its subprocesses. It imports nothing of wedgeline."""
