"""Keeps a forked child from inheriting a lock that another thread of its parent holds, and waiting for ever."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable
from typing import Any, TypeVar

_Value = TypeVar("_Value")

# A fork waits for this lock. It encloses each compilation, and each import that a sender defers to its first use,
# because both hold locks of their own. Its holder must not wait for another thread.
FORK_LOCK = threading.RLock()
os.register_at_fork(before=FORK_LOCK.acquire, after_in_parent=FORK_LOCK.release, after_in_child=FORK_LOCK.release)


class cached_property(functools.cached_property[_Value]):
    """Like that of Python 3.12. That of Python 3.11 computes its value under one lock for all instances."""

    def __init__(self, function: Callable[[Any], _Value]) -> None:
        super().__init__(function)
        self.lock = contextlib.nullcontext()
