"""Incremental merging of CrystFEL and DIALS results.

`Merger` and `follow_runs` need the extra `merge`, so they are imported on first use. `merging.statistics` does not.
"""

import importlib
import importlib.util
from typing import TYPE_CHECKING, Any

from wedgeline.errors import WedgelineError

if TYPE_CHECKING:
    from wedgeline.merging.cells import CellMismatchError
    from wedgeline.merging.crystals import InvalidResultError
    from wedgeline.merging.following import follow_runs
    from wedgeline.merging.merger import Merger, get_half_set
    from wedgeline.merging.statistics import MergeStatistics

__all__ = ["CellMismatchError", "InvalidResultError", "MergeStatistics", "Merger", "follow_runs", "get_half_set"]

_MODULES = {
    "CellMismatchError": "cells",
    "InvalidResultError": "crystals",
    "MergeStatistics": "statistics",
    "Merger": "merger",
    "follow_runs": "following",
    "get_half_set": "merger",
}


def __getattr__(name: str) -> Any:
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    if _MODULES[name] in ("merger", "following") and importlib.util.find_spec("gemmi") is None:
        raise WedgelineError("merging needs the package gemmi; run `pip install 'wedgeline[merge]'`")
    return getattr(importlib.import_module(f"{__name__}.{_MODULES[name]}"), name)
