"""Leases, from their grant to their commit or release. Each function handles any number of them with one message.

Rules:
- A lease is renewed from the start of its attempt until its commit or release is sent. The registry
  counts no failure for a further lease of a claim that was never renewed. A renewal after the commit could only add
  load to a coordinator that is late already.
- No renewal follows `renewal_deadline`, so a lease without a result expires even if the thread of its slot blocks.
- Silence from the registry ends nothing. Only `StaleTokenError` fences an attempt.
"""

import contextlib
import logging
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

from wedgeline.client.client import Client
from wedgeline.client.commits import Commit, commit_results
from wedgeline.client.lease import Lease
from wedgeline.errors import StaleTokenError, UnavailableError, WedgelineError
from wedgeline.observability import ROWS_FIELD
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_RENEWED_TOKEN_COUNT
from wedgeline.protocol.records import ObjectPointer
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.thread_limit import THREAD_LIMIT_REASON, is_thread_limit_error
from wedgeline.worker.messages import Completed

MAX_STORE_FAILURE_COUNT = 2  # The first may be a registry outage that has just ended.
REGISTRY_PROBE_TIMEOUT = 2.0

logger = logging.getLogger(__name__)


@dataclass(eq=False, slots=True)
class Attempt:
    lease: Lease
    worker_id: str
    grant_time: float = field(default_factory=time.monotonic)
    renewal_deadline: float = -math.inf  # The slot sets the deadline when the attempt starts.
    fencing_error: StaleTokenError | None = None
    commit: Commit | None = None
    read_statistics: dict[str, float] = field(default_factory=dict)
    is_released: bool = False  # The release has been sent.
    has_ended: bool = False

    def needs_renewal(self, now: float) -> bool:
        is_commit_sent = (commit := self.commit) and commit.is_sent
        is_closed = self.has_ended or self.is_released or self.fencing_error or is_commit_sent
        return not is_closed and now <= self.renewal_deadline

    def prepare_commit(self, output: Completed, code_digests: dict[str, bytes]) -> Commit:
        request = control.CommitResult(
            self.lease.wedge_index,
            ObjectPointer.create(self.lease.grant.run_id, self.lease.token, output.result),
            output.counters,
            output.hit_frames,
            output.is_complete,
            output.read_seconds,
            output.groups,
            code_digests,
            attempt_seconds=output.end_time - output.start_time,
            unclassified_frames=output.unclassified_frames,
            is_inferred=not output.is_declared,
            observed_digests=output.observed_digests,
        )
        self.commit, self.read_statistics = Commit(request, output.result), output.read_statistics
        return self.commit


class LeaseKeeper:
    """Sends and logs the lease events of all slots of a worker. Thread-safe."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.event_counts: Counter[str] = Counter()
        self._lock = threading.Lock()  # The lock guards `event_counts`.

    def log_events(
        self,
        event: str,
        attempts: Iterable[Attempt],
        level: int = logging.INFO,
        get_fields: Callable[[Attempt], dict[str, object]] = lambda _: {},
        **fields: object,
    ) -> None:
        """Write one line for each of `attempts`, with the common `fields` and those from `get_fields`."""
        rows = [
            {
                "run": attempt.lease.run_name,
                "wedge": attempt.lease.wedge_index,
                "token": attempt.lease.token,
                "worker_id": attempt.worker_id,
                **get_fields(attempt),
            }
            for attempt in attempts
        ]
        if rows:
            with self._lock:
                self.event_counts[event] += len(rows)
            fields |= {"event": event, "monotonic_time": time.monotonic(), ROWS_FIELD: rows}
            logger.log(level, event.replace("_", " "), extra=fields)

    def renew_leases(self, attempts: Iterable[Attempt]) -> None:
        """Renew those of `attempts` that need it."""
        now = time.monotonic()
        attempts = [attempt for attempt in attempts if attempt.needs_renewal(now)]
        try:
            for start in range(0, len(attempts), MAX_RENEWED_TOKEN_COUNT):
                self._send_renewal(attempts[start : start + MAX_RENEWED_TOKEN_COUNT], DEFAULT_TIMEOUT)
        except WedgelineError as error:
            open_attempts = (attempt for attempt in attempts if not attempt.has_ended)
            self.log_events("renewal_delayed", open_attempts, logging.WARNING, reason=str(error))

    def _send_renewal(self, attempts: Sequence[Attempt], timeout: float) -> None:
        request = control.UpdateLeases(renewed_tokens=[attempt.lease.token for attempt in attempts], is_deferrable=True)
        closed_tokens = set(self._client.registry.call(request, control.LeaseUpdates, timeout).closed_tokens)
        for attempt in attempts:
            if attempt.lease.token in closed_tokens and not attempt.has_ended:
                try:
                    attempt.lease.renew(timeout)  # This reply has the reason, unless the lease ended by its commit.
                except StaleTokenError as error:
                    attempt.fencing_error = error

    def release_leases(self, attempts: Iterable[Attempt]) -> None:
        """Release those of `attempts` that are open, without counting a failure. They end when the registry answers."""
        open_attempts = [attempt for attempt in attempts if not (attempt.has_ended or attempt.is_released)]
        if not open_attempts:
            return

        def end_attempts(_: object) -> None:
            for attempt in open_attempts:
                attempt.has_ended = True

        self.log_events("released", open_attempts)
        for attempt in open_attempts:
            attempt.is_released = True
        leases = (attempt.lease for attempt in open_attempts)
        request = control.UpdateLeases(
            [control.ReleaseLease(lease.grant.run_id, lease.wedge_index, lease.token) for lease in leases]
        )
        self._client.registry.start_call(request).add_done_callback(end_attempts)

    def report_failure(self, attempt: Attempt, reason: str, traceback: str = "") -> None:
        self.log_events("failed", [attempt], logging.ERROR, reason=reason, traceback=traceback)
        attempt.is_released = True
        with contextlib.suppress(WedgelineError):  # The lease then expires, because it is no longer renewed.
            attempt.lease.release(reason)
        attempt.has_ended = True

    def abandon_lease(self, attempt: Attempt) -> None:
        self.log_events("fenced", [attempt], logging.WARNING, reason=str(attempt.fencing_error))
        attempt.has_ended = True

    def commit_results(self, commits: dict[Attempt, Commit]) -> None:
        """Decide `commits`, which belong to one run, and end each attempt whose result is accepted or token is stale.

        Any other commit has an `error` that the caller must report, such as `CodeMismatchError`.
        """

        def describe_result(attempt: Attempt) -> dict[str, object]:
            return {"result_checksum": f"{commits[attempt].request.result.row[2]:016x}"}

        def describe_acceptance(attempt: Attempt) -> dict[str, object]:
            return describe_result(attempt) | {
                "seconds": time.monotonic() - attempt.grant_time,
                "reads": attempt.read_statistics,
            }

        def describe_refusal(attempt: Attempt) -> dict[str, object]:
            return describe_result(attempt) | {"reason": str(commits[attempt].error)}

        self.log_events("commit_started", commits, get_fields=describe_result)
        self._commit_through_outages(commits)
        accepted = [attempt for attempt, commit in commits.items() if commit.is_accepted]
        refused = [attempt for attempt, commit in commits.items() if isinstance(commit.error, StaleTokenError)]
        self.log_events("commit_accepted", accepted, get_fields=describe_acceptance)
        self.log_events("commit_refused", refused, logging.WARNING, describe_refusal)
        for attempt in accepted + refused:
            attempt.has_ended = True

    def _commit_through_outages(self, commits: dict[Attempt, Commit]) -> None:
        def select_undecided() -> dict[Attempt, Commit]:
            return {attempt: commit for attempt, commit in commits.items() if not commit.is_decided}

        client, run = self._client, next(iter(commits)).lease.run_info
        store_failure_count = 0
        while undecided := select_undecided():
            try:
                commit_results(
                    client.registry, client.records, run, list(undecided.values()), DEFAULT_TIMEOUT, is_deferrable=True
                )
            except WedgelineError as error:
                undecided = select_undecided()
                is_final = not isinstance(error, UnavailableError) or client.registry.is_closed
                # If the registry answers, the receivers are at fault, and another worker may be able to reach them.
                if not is_final and self._probe_registry(list(undecided)):
                    store_failure_count += 1
                for attempt, commit in undecided.items():
                    if attempt.fencing_error or is_final or store_failure_count == MAX_STORE_FAILURE_COUNT:
                        commit.set_error(attempt.fencing_error or error)
                self.log_events("commit_delayed", select_undecided(), logging.WARNING, reason=str(error))
            except RuntimeError as error:
                if not is_thread_limit_error(error):
                    raise
                for commit in select_undecided().values():
                    commit.set_error(UnavailableError(THREAD_LIMIT_REASON))

    def _probe_registry(self, attempts: Sequence[Attempt]) -> bool:
        """Renew `attempts`, and return whether the registry has answered."""
        with contextlib.suppress(WedgelineError):
            self._send_renewal(attempts, REGISTRY_PROBE_TIMEOUT)
            return True
        return False
