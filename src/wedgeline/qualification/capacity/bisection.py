"""Which trials to run, and which rate and limit they show. No I/O. See journal/decisions/capacity.md.

Rules:
- Short trials bracket the rate. Only *full* trials, which last the whole duration, can confirm it.
- One failure does not bound the search, because a stall can fail any trial. It ends below two failures.
- The confirmed rate is below every failure except the lowest. A rate at or above that one needs two full trials.
"""

import math
from collections.abc import Callable, Sequence
from itertools import takewhile

from wedgeline.qualification.capacity.verdict import Limit, Resource, Trial

RATE_PRECISION = 1.05  # The search ends with a failure at this multiple of a rate, and a second at its square.
NEARBY_RATE_FACTOR = 2.0
MIN_STALL_LAG_GROWTH = 0.5  # No overload explains this at a rate near one that holds.
RATE_INCREASE = 3.0
MAX_RATE_DECREASE = 10.0
MAX_TRIAL_COUNT = 24  # The short trials and the full trials each have this limit.


def search_rate(
    run_trial: Callable[[float, bool], Trial], first_rate: float, min_rate: float, max_rate: float
) -> float:
    """Return the confirmed rate, or 0. `run_trial` takes the rate, and whether the trial is a full one."""
    trials: list[Trial] = []
    rate = min(first_rate, max_rate)
    for is_full in (False, True):
        trials = [trial for trial in trials if not trial.holds]
        next_rate: float | None = rate
        for _ in range(MAX_TRIAL_COUNT):
            if next_rate is None or _get_upper_bound(trials) <= min_rate:
                break
            trials.append(run_trial(max(next_rate, min_rate), is_full))
            next_rate = _choose_next_rate(trials, max_rate)
        if not (rate := _get_held_rate(trials, requires_repeat=is_full)):
            break
    return rate


def _list_failures(trials: Sequence[Trial]) -> list[Trial]:
    return sorted((trial for trial in trials if not trial.holds), key=lambda trial: trial.rate)


def _get_upper_bound(trials: Sequence[Trial]) -> float:
    failures = _list_failures(trials)
    return failures[1].rate if len(failures) > 1 else math.inf


def _get_held_rate(trials: Sequence[Trial], requires_repeat: bool) -> float:
    """With `requires_repeat`, a rate at or above the lowest failure counts only if two trials held at least that."""
    upper_bound = _get_upper_bound(trials)
    rates = sorted(trial.rate for trial in trials if trial.holds and trial.rate < upper_bound)
    if requires_repeat and rates and any(not trial.holds and trial.rate <= rates[-1] for trial in trials):
        rates.pop()
    return max(rates, default=0.0)


def _choose_next_rate(trials: Sequence[Trial], max_rate: float) -> float | None:
    held_rate, last_trial = _get_held_rate(trials, requires_repeat=False), trials[-1]
    failure = next((trial for trial in _list_failures(trials) if trial.rate > held_rate), None)
    if failure is None:
        return min(held_rate * RATE_INCREASE, max_rate) if held_rate < max_rate else _choose_repeated_rate(trials)
    upper_bound, tolerance = _get_upper_bound(trials), RATE_PRECISION * (1 + 1e-9)
    if failure.rate < upper_bound and failure.limit and failure.limit.resource == Resource.STALLS:
        return failure.rate
    if not held_rate:  # The step grows, because an overloaded stage can achieve more than it holds.
        failure_count = len(
            list(takewhile(lambda trial: not trial.holds and trial.is_full == last_trial.is_full, reversed(trials)))
        )
        step = min(RATE_PRECISION**failure_count**2, MAX_RATE_DECREASE)
        return min(_reduce_rate(last_trial), last_trial.rate / step)
    if failure.rate <= held_rate * tolerance:
        return failure.rate if upper_bound > held_rate * tolerance**2 else _choose_repeated_rate(trials)
    if failure is last_trial and upper_bound == math.inf and failure.achieved_rate > held_rate * RATE_PRECISION:
        return max(_reduce_rate(failure), held_rate * RATE_PRECISION)
    return math.sqrt(held_rate * failure.rate)


def _choose_repeated_rate(trials: Sequence[Trial]) -> float | None:
    """Return the highest rate that held, if it needs a second full trial."""
    held_rate = _get_held_rate(trials, requires_repeat=False)
    return held_rate if _get_held_rate(trials, requires_repeat=trials[-1].is_full) < held_rate else None


def _reduce_rate(failure: Trial) -> float:
    return max(min(failure.achieved_rate, failure.rate) / RATE_PRECISION, failure.rate / MAX_RATE_DECREASE)


def _has_stalled(failure: Trial, held_rate: float) -> bool:
    """A stall at the start of a trial looks like an overload, until a rate near it has held."""
    return failure.rate <= held_rate * RATE_PRECISION**2 and (
        (failure.limit is not None and failure.limit.resource == Resource.STALLS)
        or max(failure.lag_growth.values(), default=0.0) >= MIN_STALL_LAG_GROWTH
    )


def select_limit(trials: Sequence[Trial], held_rate: float) -> Limit | None:
    """Return the limit that most failures just above `held_rate` name. Far above it, other resources saturate too."""
    stalled_trials = [trial for trial in _list_failures(trials) if _has_stalled(trial, held_rate)]
    if len(stalled_trials) > 1:
        rates = " and ".join(f"{trial.rate:,.1f}" for trial in stalled_trials[:2])
        return Limit(
            Resource.STALLS, f"the trials at {rates} frames/s failed by a stall, so the hardware may hold more"
        )
    limits = [(trial.rate, trial.limit) for trial in _list_failures(trials) if trial.limit and trial.rate > held_rate]
    limits = [(rate, limit) for rate, limit in limits if limit.resource != Resource.UNKNOWN] or limits
    nearby = [limit for rate, limit in limits if rate <= NEARBY_RATE_FACTOR * limits[0][0]]
    return max(nearby, key=lambda limit: sum(other.resource == limit.resource for other in nearby), default=None)
