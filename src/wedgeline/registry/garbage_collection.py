"""Bounds the pauses of Python's garbage collector in the coordinator process.

A collection of an older generation scans the whole state, which takes over a second with 10,000 runs. So the survivors
of each collection are frozen, and no object is scanned twice. Reference counts still free a frozen object, unless it is
part of a cycle. The state machine as a whole is one, but a deleted run or a closed connection must leave none.
"""

import gc

ALLOCATION_THRESHOLD = 50_000  # A collection starts once the objects have grown by this many, and takes about 0.05 s.


def limit_collections() -> None:
    gc.set_threshold(ALLOCATION_THRESHOLD)
    gc.freeze()
    gc.callbacks.append(_freeze_survivors)


def _freeze_survivors(phase: str, _: dict[str, int]) -> None:
    if phase == "stop":
        gc.freeze()


def collect_frozen_cycles() -> None:
    """Scan every object. Call after a state machine has been discarded."""
    if _freeze_survivors in gc.callbacks:
        gc.unfreeze()
        gc.collect()
