"""Python imports this at startup in each process that has this directory on PYTHONPATH, child processes included."""

from wedgeline.qualification.process_hooks import install_hooks

install_hooks()
