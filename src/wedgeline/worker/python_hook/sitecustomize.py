"""Starts the module recorder in a Python subprocess of a worker, and then imports the `sitecustomize` that it hides.

Any interpreter may execute this file, so its syntax must be valid in Python 2 too.
"""

import os
import sys

if sys.hexversion >= 0x03070000:  # The recorder needs hash-based bytecode (PEP 552).
    __import__("wedgeline_module_recorder").record_subprocess()

sys.path[:] = [entry for entry in sys.path if entry != os.path.dirname(__file__)]
_own_module = sys.modules.pop(__name__)
try:
    __import__(__name__)
except ImportError as error:
    sys.modules[__name__] = _own_module
    if getattr(error, "name", __name__) != __name__:
        raise
