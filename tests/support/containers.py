"""Finds the attributes of an object graph that grow."""

import gc
from collections import Counter, deque

import msgspec
from pyroaring import AbstractBitMap

CONTAINER_TYPES = (dict, list, set, deque, bytearray)


def count_entries(root):
    """Return the total length of the containers that are reachable from `root`, by the attribute that holds them."""
    counts, visited_ids, pending = Counter(), set(), [("", root)]
    while pending:
        name, value = pending.pop()
        if id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        if isinstance(value, (*CONTAINER_TYPES, AbstractBitMap)):
            counts[name] += len(value)
        if isinstance(value, (*CONTAINER_TYPES, tuple, msgspec.Struct)):
            pending += [(name, item) for item in gc.get_referents(value) if not isinstance(item, type)]
        elif type(value).__module__.startswith("wedgeline."):
            attributes = [*getattr(value, "__dict__", ()), *getattr(value, "__slots__", ())]
            pending += [(f"{type(value).__name__}.{key}", getattr(value, key)) for key in attributes]
    return counts
