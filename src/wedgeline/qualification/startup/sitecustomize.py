"""Python imports this at startup in each process that has this directory on PYTHONPATH, child processes included."""

import sys

from wedgeline.qualification.process_hooks import install_hooks

if not sys.flags.isolated:  # The trial of a receiver's interpreter is no node.
    install_hooks()
