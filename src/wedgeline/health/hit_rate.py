"""The hit rate of a run, which every view takes from here.

Rules:
- The hits are the counter `hits`. Without it, they are the `hit_frames`, provided that every result has those.
- A frame that `--keep hits` discarded before the run could process it is a non-hit, and counts as one.
- A run whose frames were selected as another run's hits has no rate, because it would say nothing about the sample.
"""

import math
from collections.abc import Mapping

from wedgeline.protocol.status import RunStatus


def count_known_hits(counters: Mapping[str, int], hit_frame_count: int, unmarked_wedge_count: int) -> int | None:
    """Return the number of hits in the results of a run, or None if they do not state it."""
    return counters.get("hits", None if unmarked_wedge_count else hit_frame_count)


def count_run_hits(run: RunStatus) -> int | None:
    if "hits" not in run.counters and not run.completed_wedge_count:
        return None
    return count_known_hits(run.counters, run.hit_frame_count, run.unmarked_wedge_count)


def format_percentage(fraction: float) -> str:
    """Use one decimal, or as many as it takes not to round a `fraction` between 0 and 1 to 0% or 100%."""
    margin = 100 * min(fraction, 1 - fraction)
    decimal_count = 1 - math.floor(math.log10(margin)) if 0 < margin < 0.1 else 1
    return f"{fraction:.{decimal_count}%}"
