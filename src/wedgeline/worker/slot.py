"""One child process and the loop that claims wedges for it.

A slot claims only when its child is free, and commits in the background. It stops claiming while an earlier commit is
unanswered, so it holds at most two leases, plus those of interruptible results that wait for `COMMIT_DELAY`.
"""

import logging
import math
import secrets
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from wedgeline.backoff import compute_backoff
from wedgeline.client.archive_reader import send_reports
from wedgeline.client.client import Client
from wedgeline.client.lease import Lease
from wedgeline.errors import CodeMismatchError, ConfigurationError, UnavailableError, WedgelineError
from wedgeline.protocol import control
from wedgeline.worker import messages
from wedgeline.worker.attempt import Attempt
from wedgeline.worker.code_reporter import CodeReporter
from wedgeline.worker.process import ChildProcess
from wedgeline.worker.settings import COMMIT_DELAY, INITIAL_BACKOFF, MAX_BACKOFF, WorkerSettings

SHORT_CLAIM_TIMEOUT = 0.25  # A claim has this timeout when the reason for having no work is needed soon.
CLAIM_TIMEOUT = 10.0
LATE_CLAIM_SECONDS = 2.0  # A short claim that takes longer shows a late registry, in which no lease expires.
FAILURE_REPORT_TIMEOUT = 10.0  # A lease is still renewed for this long after the attempt timeout.
UNVERIFIED_RESULT_WARNING = (
    "the processor marks hit_frames without processed_frames, or --command redirects the log of indexamajig, "
    "so its results may omit frames: "
    "`archive --keep hits` and `run reprocess --hits-only` keep every frame of their wedges"
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class WorkerContext:
    """What the slots of a worker share."""

    settings: WorkerSettings
    client: Client
    fingerprint: str
    start_child: Callable[[], ChildProcess]
    stopping: threading.Event = field(default_factory=threading.Event)  # Claim no further wedge.
    aborting: threading.Event = field(default_factory=threading.Event)  # Release the wedges in progress.
    received_signals: list[int] = field(
        default_factory=list
    )  # The terminating ones, including those that stop nothing.
    event_counts: Counter[str] = field(default_factory=Counter)
    lock: threading.Lock = field(default_factory=threading.Lock)  # The lock guards `event_counts`.

    def count_event(self, event: str) -> None:
        with self.lock:
            self.event_counts[event] += 1


class Slot:
    """`serve_wedges` runs on its own thread. The supervisor reads the public attributes."""

    def __init__(self, context: WorkerContext, index: int, child: ChildProcess) -> None:
        self._context = context
        self._settings = context.settings
        self._worker_id = f"{self._settings.name}/{index}"
        self._child = child
        self._code_reporter = CodeReporter()  # Replaced together with the child.
        self._attempt: Attempt | None = None
        self._commit_times: dict[Attempt, float] = {}  # Replaced on each change, because the supervisor reads it.
        self._failed_wedges: set[tuple[int, int]] = set()  # (run_id, wedge_index), since the last result.
        self._request_key: str | None = None
        self._draft_error: str | None = None
        self.refusal: control.NoWork | None = None  # The answer to the latest claim, unless that was a grant.
        self._idle_start_time = 0.0
        # Up to `refusal`, the slot has held no lease for this long while the registry answered.
        self.idle_seconds = 0.0

    def serve_wedges(self) -> None:
        try:
            # One failing wedge says nothing about the worker, and must not delay the other wedges.
            stopping = self._context.stopping
            while not stopping.wait(compute_backoff(len(self._failed_wedges) - 1, INITIAL_BACKOFF, MAX_BACKOFF)):
                if self._ensure_child() and (lease := self._claim_wedge()):
                    self._process_wedge(lease)
        finally:
            self._child.close()

    def count_leases(self) -> int:
        attempts = {self._attempt, *self._commit_times}
        return sum(attempt is not None and not attempt.has_ended.is_set() for attempt in attempts)

    def cancel_claim(self) -> None:
        """Call only after `stopping` is set: the slot then releases a lease that was granted in the meantime."""
        if request_key := self._request_key:
            self._context.client.cancel_claim(request_key)

    def _ensure_child(self) -> bool:
        """Replace a child that has died. Return whether one is ready."""
        if self._child.is_alive():
            return True
        self._child.close()
        self._code_reporter = CodeReporter()
        try:
            self._child = self._context.start_child()
            if not self._child.wait_for_reply(self._context.stopping.is_set):
                return False
            fingerprint = self._child.receive_fingerprint()
        except (ConfigurationError, OSError) as error:
            self._child.close()
            logger.error("cannot restart the processor", extra={"worker_id": self._worker_id, "reason": str(error)})
            self._context.stopping.wait(MAX_BACKOFF)
            return False
        if fingerprint != self._context.fingerprint:
            raise ConfigurationError(
                f"the processor changed from {self._context.fingerprint!r} to {fingerprint!r} while the worker was "
                "running; start the worker again"
            )
        return True

    def _claim_wedge(self) -> Lease | None:
        client, start_time = self._context.client, time.monotonic()
        is_parked_long = self.refusal is not None and self._settings.idle_timeout is None
        try:
            lease = self._request_lease(CLAIM_TIMEOUT if is_parked_long else SHORT_CLAIM_TIMEOUT)
            refusal = None if lease else client.last_refusal
        except UnavailableError as error:
            if not self._context.stopping.is_set():
                logger.warning("claim delayed", extra={"worker_id": self._worker_id, "reason": str(error)})
            self.refusal = None
            return None
        now = time.monotonic()
        if self.refusal is None or self.count_leases() or now - start_time > LATE_CLAIM_SECONDS:
            self._idle_start_time = now
        self.idle_seconds = now - self._idle_start_time
        self.refusal = refusal
        return lease

    def _request_lease(self, timeout: float) -> Lease | None:
        self._request_key = secrets.token_hex(16)
        try:
            return self._context.client.claim_wedge(
                self._settings.processor_name,
                timeout,
                self._settings.lease_duration,
                self._worker_id,
                self._context.fingerprint,
                self._request_key,
                writes_drafts=self._settings.prefers_archive and not self._draft_error,
                code_digests=self._code_reporter.list_conflicts(),
            )
        finally:
            self._request_key = None

    def _process_wedge(self, lease: Lease) -> None:
        context = self._context
        attempt = self._attempt = Attempt(lease, self._worker_id, self._settings.lease_duration, context.count_event)
        if context.stopping.is_set() or not self._child.is_alive():
            attempt.release_lease()
            return
        signal_count = len(context.received_signals)
        outcome = self._run_processor(attempt)
        if isinstance(outcome, messages.Completed):
            attempt.renewal_deadline = math.inf  # A commit waits only for calls that have their own timeouts.
            is_unobserved = self._child.can_miss_signals() and not (
                outcome.is_declared or outcome.absorbed_signal_count
            )
            if is_unobserved and len(context.received_signals) > signal_count:
                self._child.kill()
                attempt.release_lease()
            else:
                self._start_commit(attempt, outcome, signal_count)
        elif attempt.fencing_error:
            attempt.abandon_lease()
        elif context.stopping.is_set():  # The signal may have reached the processor too, so it is not a failure.
            attempt.release_lease()
        else:
            self._report_failure(attempt, outcome)
        if not self._child.is_alive():
            self._child.close()

    def _run_processor(self, attempt: Attempt) -> messages.Completed | messages.Failed:
        lease, registry = attempt.lease, self._context.client.registry
        timeout = self._settings.compute_attempt_timeout(lease.grant.failure_count)
        attempt.renewal_deadline = time.monotonic() + timeout + FAILURE_REPORT_TIMEOUT
        grant = lease.grant if self._settings.prefers_archive else replace(lease.grant, archive_offer=None)
        self._child.send_message(
            messages.Job(lease.run_info, grant, registry.get_membership(), registry.registry_id or "")
        )
        deadline = time.monotonic() + timeout
        # A stop signal usually reaches a program too, whose result would then be discarded.
        is_program = isinstance(self._settings.processor, messages.CommandProcessor)
        cancellation = self._context.stopping if is_program else self._context.aborting
        if self._child.wait_for_reply(
            lambda: bool(attempt.fencing_error) or cancellation.is_set() or time.monotonic() > deadline
        ):
            return self._child.receive_output()
        self._child.kill()
        return messages.Failed(f"the processor did not finish within the attempt timeout of {timeout:g} s")

    def _report_failure(self, attempt: Attempt, failure: messages.Failed) -> None:
        self._failed_wedges.add((attempt.lease.grant.run_id, attempt.lease.wedge_index))
        send_reports(self._context.client.registry, failure.loss_reports)
        attempt.report_failure(failure.reason, failure.traceback)

    def _start_commit(self, attempt: Attempt, output: messages.Completed, signal_count: int) -> None:
        """`signal_count` is the length of `received_signals` at the start of the attempt."""
        now = time.monotonic()
        for earlier_attempt, commit_time in self._commit_times.items():
            if commit_time <= now:
                earlier_attempt.has_ended.wait()
        if output.hit_frames is not None and not output.is_complete and not self._context.event_counts["unverified"]:
            attempt.log_event("unverified", logging.WARNING, reason=UNVERIFIED_RESULT_WARNING)
        if output.draft_error and not self._draft_error:
            level = logging.WARNING if self._settings.archive_directory else logging.INFO
            attempt.log_event("no_draft", level, reason=output.draft_error)
        self._draft_error = output.draft_error
        delay = COMMIT_DELAY if output.is_interruptible else 0.0
        pending = {other: due_time for other, due_time in self._commit_times.items() if not other.has_ended.is_set()}
        self._commit_times = pending | {attempt: time.monotonic() + delay}
        self._failed_wedges.clear()
        arguments = attempt, output, self._code_reporter, signal_count, delay
        threading.Thread(target=self._commit_output, args=arguments, name="commit", daemon=True).start()

    def _commit_output(
        self, attempt: Attempt, output: messages.Completed, reporter: CodeReporter, signal_count: int, delay: float
    ) -> None:
        context = self._context
        try:
            if delay and (context.stopping.wait(delay) or len(context.received_signals) > signal_count):
                attempt.release_lease()
            else:
                run_key = context.client.registry.registry_id, attempt.lease.grant.run_id
                digests = attempt.lease.code_digests = reporter.select_unreported(run_key, output.code_digests)
                if attempt.commit_output(output):
                    reporter.record_acceptance(run_key, digests)
        except WedgelineError as error:
            if isinstance(error, CodeMismatchError):
                reporter.record_conflict(error.name, output.code_digests[error.name])
            self._report_failure(attempt, messages.Failed(f"the result was not committed: {error}"))
        finally:
            attempt.has_ended.set()
