"""Checks that a value never decreases in real time."""

import collections
from collections.abc import Iterable, Iterator
from typing import NamedTuple


class Observation(NamedTuple):
    """An operation of `process` returned `value`. It was invoked at `start_time` and completed at `end_time`."""

    process: str
    start_time: float
    end_time: float
    value: int


def iter_regressions(
    earlier: Iterable[Observation], later: Iterable[Observation], clock_uncertainty: float
) -> Iterator[tuple[Observation, Observation]]:
    """Yield (a, b) for each b of `later` that was invoked after an a of `earlier` completed with a greater value.

    Between two processes, "after" means by more than `clock_uncertainty`.
    """
    earlier = sorted(earlier, key=lambda observation: observation.end_time)
    later = sorted(later, key=lambda observation: observation.start_time)
    groups: dict[str, tuple[list[Observation], list[Observation]]] = collections.defaultdict(lambda: ([], []))
    for side, observations in enumerate((earlier, later)):
        for observation in observations:
            groups[observation.process][side].append(observation)
    regressions = dict(_sweep(earlier, later, clock_uncertainty))
    for own_earlier, own_later in groups.values():
        regressions.update(_sweep(own_earlier, own_later, 0))
    return ((first, second) for second, first in regressions.items())


def _sweep(
    earlier: list[Observation], later: list[Observation], margin: float
) -> Iterator[tuple[Observation, Observation]]:
    greatest, index = None, 0
    for observation in later:
        while index < len(earlier) and earlier[index].end_time + margin < observation.start_time:
            if greatest is None or earlier[index].value > greatest.value:
                greatest = earlier[index]
            index += 1
        if greatest is not None and greatest.value > observation.value:
            yield observation, greatest
