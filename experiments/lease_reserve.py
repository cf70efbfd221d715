"""Lets a fast loop over `claim_wedge` get several wedges with one claim, which otherwise takes as long as its commit.

python -m experiments.lease_reserve wedgeline   # The options are those of benchmarks.write_read.

Rules:
- A thread claims as many wedges as it gets through in `BATCH_SECONDS`, by the time between its latest calls, and at
  most one for each `COMMITS_PER_RESERVED_LEASE` with the same arguments. So a slow or short loop reserves nothing.
- Any thread of the client that passes the same arguments takes a reserved lease first. That starts a new term.
- A lease that nobody has taken after `START_TIMEOUT` is released, which counts as no failure.

It is not in the product, because other clients then miss wedges that nobody is processing.
See journal/decisions/wedge-cost-on-the-worker.md.
"""

import functools
import threading
import time
from collections import deque
from collections.abc import Callable, Hashable, Iterable

import cyclopts

from benchmarks.write_read import run_benchmark
from wedgeline.client.client import Client
from wedgeline.client.lease import Lease
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_CLAIM_WEDGE_COUNT
from wedgeline.rpc.futures import start_thread
from wedgeline.rpc.registry_client import RegistryClient
from wedgeline.worker.slot import BATCH_SECONDS, START_TIMEOUT

COMMITS_PER_RESERVED_LEASE = 8


def get_start_timeout(lease_duration: float) -> float:
    """Return how long a lease may stay unstarted. It is not renewed, so this is a small part of its term."""
    return min(START_TIMEOUT, lease_duration / 4)


def create_release_request(leases: Iterable[Lease]) -> control.UpdateLeases:
    return control.UpdateLeases(
        [control.ReleaseLease(lease.grant.run_id, lease.wedge_index, lease.token) for lease in leases]
    )


class _ThreadHistory(threading.local):
    def __init__(self) -> None:
        self.claim_arguments: Hashable = None
        self.commit_count = 0
        self.return_time = 0.0  # The latest call of `claim_wedge` returned at this time.
        self.wedge_seconds: deque[float] = deque(maxlen=COMMITS_PER_RESERVED_LEASE)  # Each is a time between two calls.


class LeaseReserve:
    """Thread-safe."""

    def __init__(self, registry: RegistryClient) -> None:
        self._registry = registry
        self._history = _ThreadHistory()
        self._lock = threading.Lock()
        # This maps each reserved lease to the arguments of its claim and its deadline, oldest first.
        self._leases: dict[Lease, tuple[Hashable, float]] = {}

    def record_commit(self) -> None:
        self._history.commit_count += 1

    def claim_lease(
        self, claim_arguments: Hashable, lease_duration: float, claim_leases: Callable[[int], list[Lease]]
    ) -> Lease | None:
        """Return a reserved lease, or else the first of `claim_leases`, which takes the number of wedges to claim."""
        history = self._history
        if history.claim_arguments != claim_arguments:
            history.claim_arguments, history.commit_count = claim_arguments, 0
        history.wedge_seconds.append(time.monotonic() - history.return_time)
        try:
            if lease := self._take_lease(claim_arguments):
                return lease
            time_limit = int(BATCH_SECONDS * len(history.wedge_seconds) / sum(history.wedge_seconds))
            wedge_count = min(time_limit, history.commit_count // COMMITS_PER_RESERVED_LEASE, MAX_CLAIM_WEDGE_COUNT)
            leases = claim_leases(max(wedge_count, 1))
            if len(leases) > 1:
                self._add_leases(claim_arguments, leases[1:], lease_duration)
            return leases[0] if leases else None
        finally:
            history.return_time = time.monotonic()

    def _add_leases(self, claim_arguments: Hashable, leases: list[Lease], lease_duration: float) -> None:
        timeout = get_start_timeout(lease_duration)
        with self._lock:
            self._leases |= dict.fromkeys(leases, (claim_arguments, time.monotonic() + timeout))
        timer = threading.Timer(timeout, self._release_leases, [leases])
        timer.daemon = True
        start_thread(timer)

    def _take_lease(self, claim_arguments: Hashable) -> Lease | None:
        now = time.monotonic()
        with self._lock:
            leases = (
                lease
                for lease, (arguments, deadline) in self._leases.items()
                if arguments == claim_arguments and now < deadline
            )
            if self._registry.is_closed or (lease := next(leases, None)) is None:
                return None
            del self._leases[lease]
        self._registry.start_call(control.UpdateLeases(renewed_tokens=[lease.token], is_deferrable=True))
        return lease

    def _release_leases(self, leases: list[Lease]) -> None:
        with self._lock:
            remaining_leases = [lease for lease in leases if self._leases.pop(lease, None)]
        if remaining_leases:
            self._registry.start_call(create_release_request(remaining_leases))


get_reserve = functools.cache(LeaseReserve)
commit_lease = Lease.commit


def claim_from_reserve(client, processor, timeout=5.0, lease_duration=10.0):
    def claim_leases(wedge_count):
        return client.claim_wedges(processor, timeout, lease_duration, None, None, None, wedge_count=wedge_count)

    return get_reserve(client.registry).claim_lease((processor, lease_duration), lease_duration, claim_leases)


def commit_and_record(lease, *arguments, **options):
    commit_lease(lease, *arguments, **options)
    get_reserve(lease._registry).record_commit()


Client.claim_wedge, Lease.commit = claim_from_reserve, commit_and_record  # The consumers import this module too.

if __name__ == "__main__":
    cyclopts.run(run_benchmark)
