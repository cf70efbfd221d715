"""One child process and the loop that claims wedges for it.

A slot claims only when its child is free. It claims a *batch*: as many wedges as took `BATCH_SECONDS` in the previous
one, so one at a time unless they are fast. The wedges of a batch share a claim, a message to the child, a read and a
commit message. Each keeps its own lease, token, attempt timeout and result.

Rules:
- No wedge waits for a slow one. `START_TIMEOUT` after the start of a batch, its results so far are committed and its
  unstarted leases are released. The same happens at once when an attempt of the batch fails.
- Commits run in the background. The slot claims nothing while a commit of the batch before the last is unanswered, so
  it holds at most two batches, plus the interruptible results that wait for `COMMIT_DELAY`.

See journal/decisions/wedge-cost-on-the-worker.md.
"""

import logging
import math
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from wedgeline.backoff import compute_backoff
from wedgeline.client.archive_reader import send_reports
from wedgeline.client.client import Client
from wedgeline.client.lease import Lease
from wedgeline.errors import CodeMismatchError, ConfigurationError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import MAX_CLAIM_WEDGE_COUNT
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.object_upload import MAX_GROUP_SIZE
from wedgeline.worker import messages
from wedgeline.worker.attempt import Attempt, LeaseKeeper
from wedgeline.worker.code_reporter import CodeReporter
from wedgeline.worker.process import ChildProcess
from wedgeline.worker.settings import COMMIT_DELAY, INITIAL_BACKOFF, MAX_BACKOFF, WorkerSettings
from wedgeline.worker.slurm_job import get_job_suffix

BATCH_SECONDS = 0.2  # This is about as long as a claim takes while frames saturate the registry's disk.
GROWTH_FACTOR = 4
START_TIMEOUT = 0.4
MAX_COMMIT_THREAD_COUNT = 4096  # Each batch that waits for `COMMIT_DELAY` has a thread.
SHORT_CLAIM_TIMEOUT = 0.25  # A claim has this timeout when the reason for having no work is needed soon.
CLAIM_TIMEOUT = 10.0
LATE_CLAIM_SECONDS = 2.0  # A short claim that takes longer shows a late registry, in which no lease expires.
FAILURE_REPORT_TIMEOUT = 10.0  # A lease is still renewed for this long after the attempt timeout.
UNVERIFIED_RESULT_WARNING = (
    "the processor marks hit_frames without processed_frames, or --command redirects the log of indexamajig, "
    "so its results may omit frames: "
    "`archive --keep hits` and `run reprocess --hits-only` keep every frame of their wedges"
)

_Outputs = dict[Attempt, messages.Completed]

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class WorkerContext:
    """What the slots of a worker share."""

    settings: WorkerSettings
    client: Client
    leases: LeaseKeeper
    fingerprint: str
    start_child: Callable[[], ChildProcess]
    # Claim no further wedge, and finish those in progress without a timeout.
    draining: threading.Event = field(default_factory=threading.Event)
    stopping: threading.Event = field(default_factory=threading.Event)  # Claim no further wedge.
    aborting: threading.Event = field(default_factory=threading.Event)  # Release the wedges in progress.
    # The list has every terminating signal, including those that stop nothing.
    received_signals: list[int] = field(default_factory=list)

    @property
    def accepts_wedges(self) -> bool:
        return not (self.draining.is_set() or self.stopping.is_set())


def choose_batch_size(previous_size: int, wedge_seconds: float) -> int:
    """Return how many wedges to claim. The growth is limited, so a slot that often fails releases few leases."""
    return max(int(min(BATCH_SECONDS / wedge_seconds, GROWTH_FACTOR * previous_size, MAX_CLAIM_WEDGE_COUNT)), 1)


class Slot:
    """`serve_wedges` runs on its own thread. The supervisor reads the public attributes."""

    def __init__(self, context: WorkerContext, index: int, child: ChildProcess) -> None:
        self._context = context
        self._settings = context.settings
        self._leases = context.leases
        self._worker_id = f"{self._settings.name}{get_job_suffix()}/{index}"
        self._child = child
        self._code_reporter = CodeReporter()  # Replaced together with the child.
        self.attempts: list[Attempt] = []  # The list is replaced on each change. Some attempts may have ended.
        self._batch_size = 1
        self._commit_executor = DaemonExecutor(MAX_COMMIT_THREAD_COUNT, "commit")
        self._commit_times: dict[Future[None], float] = {}  # Each background commit is sent at this time.
        self._first_failure_count = 0  # This many wedges have failed for the first time since the slot's last result.
        self._is_backoff_due = False  # An attempt has failed since the last backoff.
        self._request_key: str | None = None
        self._draft_error: str | None = None
        self.refusal: control.NoWork | None = None  # The answer to the latest claim, unless that was a grant.
        self._idle_start_time = 0.0
        # Up to `refusal`, the slot has held no lease for this long while the registry answered.
        self.idle_seconds = 0.0

    def serve_wedges(self) -> None:
        try:
            while not self._context.stopping.wait(self._take_backoff()):
                if self._context.draining.is_set():
                    return
                if self._ensure_child() and (leases := self._claim_wedges()):
                    earlier_commit_times = self._commit_times.copy()
                    self._process_batch(leases)
                    self._wait_for_commits(earlier_commit_times)
        finally:
            self._commit_executor.shutdown()
            self._child.close()

    def _take_backoff(self) -> float:
        """Return the seconds to wait before the next claim, which are 0 unless an attempt has just failed.

        The registry counts a slot without a claim or a lease only just after a failure. One failing wedge says nothing
        about the worker, and neither does a wedge that has failed before. Those must not delay the other wedges, and
        the registry spaces their retries.
        """
        if not self._is_backoff_due:
            return 0.0
        self._is_backoff_due = False
        return compute_backoff(self._first_failure_count - 1, INITIAL_BACKOFF, MAX_BACKOFF)

    def count_leases(self) -> int:
        return sum(not attempt.has_ended for attempt in self.attempts)

    def cancel_claim(self) -> None:
        """Call only once `accepts_wedges` is false: the slot then releases a lease that was granted in the meantime."""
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
        except (ConfigurationError, OSError, RuntimeError) as error:  # The last is raised at the limit of threads.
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

    def _claim_wedges(self) -> list[Lease]:
        client, start_time = self._context.client, time.monotonic()
        is_parked_long = self.refusal is not None and self._settings.idle_timeout is None
        try:
            leases = self._request_leases(CLAIM_TIMEOUT if is_parked_long else SHORT_CLAIM_TIMEOUT)
            refusal = None if leases else client.last_refusal
        except UnavailableError as error:
            if not self._context.stopping.is_set():
                logger.warning("claim delayed", extra={"worker_id": self._worker_id, "reason": str(error)})
            self.refusal = None
            return []
        now = time.monotonic()
        if self.refusal is None or self.count_leases() or now - start_time > LATE_CLAIM_SECONDS:
            self._idle_start_time = now
        self.idle_seconds = now - self._idle_start_time
        self.refusal = refusal
        return leases

    def _request_leases(self, timeout: float) -> list[Lease]:
        self._request_key = secrets.token_hex(16)
        try:
            return self._context.client.claim_wedges(
                self._settings.processor_name,
                timeout,
                self._settings.lease_duration,
                self._worker_id,
                self._context.fingerprint,
                self._request_key,
                writes_drafts=self._settings.prefers_archive and not self._draft_error,
                code_digests=self._code_reporter.list_conflicts(),
                wedge_count=self._batch_size,
            )
        finally:
            self._request_key = None

    def _process_batch(self, leases: list[Lease]) -> None:
        batch = [Attempt(lease, self._worker_id) for lease in leases]
        self.attempts = [attempt for attempt in self.attempts if not attempt.has_ended] + batch
        self._leases.log_events("granted", batch, get_fields=_describe_grant)
        if not self._context.accepts_wedges or not self._child.is_alive():
            self._leases.release_leases(batch)
            return
        durations, failure = self._run_batch(batch)
        completed_count = len(durations)
        if durations and not failure:
            self._batch_size = choose_batch_size(self._batch_size, sum(durations) / completed_count)
        else:
            self._batch_size = 1
        self._leases.release_leases(batch[completed_count + 1 :] if failure else batch[completed_count:])
        if failure and not (attempt := batch[completed_count]).is_released:
            if attempt.fencing_error:
                self._leases.abandon_lease(attempt)
            elif self._context.stopping.is_set():  # The signal may have reached the processor too.
                self._leases.release_leases([attempt])
            else:
                self._report_failure(attempt, failure)
        if not self._child.is_alive():
            self._child.close()

    def _run_batch(self, batch: list[Attempt]) -> tuple[list[float], messages.Failed | None]:
        """Return the durations of the attempts that have a result, and the failure of the attempt after them.

        The commits of the results have started. The durations are the child's, because those of a busy supervisor
        would shrink the batches, which would make it busier.
        """
        signal_count = len(self._context.received_signals)
        # An unstarted lease is not renewed, so its attempt must start or be given up early in its term.
        start_deadline = time.monotonic() + min(START_TIMEOUT, self._settings.renewal_interval)
        self._send_job([attempt.lease for attempt in batch], start_deadline)
        outputs: _Outputs = {}
        durations: list[float] = []
        try:
            for index, attempt in enumerate(batch):
                timeout = self._settings.compute_attempt_timeout(attempt.lease.grant.failure_count)
                deadline = time.monotonic() + timeout
                attempt.renewal_deadline = deadline + FAILURE_REPORT_TIMEOUT
                if len(batch) > 1 and not self._child.wait_for_reply(lambda: time.monotonic() > start_deadline):
                    self._start_commits(outputs, signal_count)
                    outputs = {}
                    self._leases.release_leases(batch[index + 1 :])
                outcome = self._receive_outcome(attempt, timeout, deadline)
                if not isinstance(outcome, messages.Completed):
                    return durations, outcome if isinstance(outcome, messages.Failed) else None
                is_observed = outcome.is_declared or outcome.absorbed_signal_count or not self._child.can_miss_signals()
                if not is_observed and len(self._context.received_signals) > signal_count:
                    self._child.kill()
                    return durations, None
                outputs[attempt] = outcome
                durations.append(outcome.end_time - outcome.start_time)
            return durations, None
        finally:
            self._start_commits(outputs, signal_count)

    def _send_job(self, leases: list[Lease], start_deadline: float) -> None:
        registry = self._context.client.registry
        grant, *further_grants = (
            lease.grant if self._settings.prefers_archive else replace(lease.grant, archive_offer=None)
            for lease in leases
        )
        run, membership, registry_id = leases[0].run_info, registry.get_membership(), registry.registry_id or ""
        self._child.send_message(
            messages.Job(
                run, grant, membership, registry_id, tuple(further_grants), start_deadline, registry.get_down_names()
            )
        )

    def _receive_outcome(self, attempt: Attempt, timeout: float, deadline: float) -> messages.Outcome:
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
        self._first_failure_count += attempt.lease.grant.failure_count == 0
        self._is_backoff_due = True
        send_reports(self._context.client.registry, failure.loss_reports)
        self._leases.report_failure(attempt, failure.reason, failure.traceback)

    def _start_commits(self, outputs: _Outputs, signal_count: int) -> None:
        """`signal_count` is the length of `received_signals` at the start of the batch."""
        groups: dict[tuple[float, Attempt | None], _Outputs] = {}
        for attempt, output in outputs.items():
            attempt.renewal_deadline = math.inf  # A commit waits only for calls that have their own timeouts.
            self._log_warnings(attempt, output)
            self._draft_error = output.draft_error
            self._first_failure_count = 0
            # A result that shares no request with others is committed alone, so that they do not wait for its upload.
            lone_attempt = attempt if len(output.result) > MAX_GROUP_SIZE else None
            groups.setdefault((COMMIT_DELAY if output.is_interruptible else 0.0, lone_attempt), {})[attempt] = output
        for (delay, _), group in groups.items():
            commit = partial(self._commit_outputs, group, self._code_reporter, signal_count, delay)
            try:
                self._commit_times[self._commit_executor.submit(commit)] = time.monotonic() + delay
            except RuntimeError:  # The process has its limit of threads.
                commit()

    def _log_warnings(self, attempt: Attempt, output: messages.Completed) -> None:
        if output.hit_frames is not None and not output.is_complete and not self._leases.event_counts["unverified"]:
            self._leases.log_events("unverified", [attempt], logging.WARNING, reason=UNVERIFIED_RESULT_WARNING)
        if output.draft_error and not self._draft_error:
            level = logging.WARNING if self._settings.archive_directory else logging.INFO
            self._leases.log_events("no_draft", [attempt], level, reason=output.draft_error)

    def _wait_for_commits(self, commit_times: dict[Future[None], float]) -> None:
        """Wait for those commits that have been sent."""
        now = time.monotonic()
        for task, commit_time in commit_times.items():
            if commit_time <= now:
                task.result()
                del self._commit_times[task]

    def _commit_outputs(self, outputs: _Outputs, reporter: CodeReporter, signal_count: int, delay: float) -> None:
        context = self._context
        if delay and (context.stopping.wait(delay) or len(context.received_signals) > signal_count):
            self._leases.release_leases(outputs)
            return
        try:
            run_key = context.client.registry.registry_id, next(iter(outputs)).lease.grant.run_id
            commits = {
                attempt: attempt.prepare_commit(output, reporter.select_unreported(run_key, output.code_digests or {}))
                for attempt, output in outputs.items()
            }
            self._leases.commit_results(commits)
            for attempt, commit in commits.items():
                if commit.is_accepted:
                    reporter.record_acceptance(run_key, commit.request.code_digests)
                elif not attempt.has_ended:
                    reason = f"the result was not committed: {commit.error}"
                    if isinstance(error := commit.error, CodeMismatchError):
                        # The registry refuses the slot's claims for this run, so the slot itself need not back off.
                        reporter.record_conflict(error.name, (outputs[attempt].code_digests or {})[error.name])
                        self._leases.report_failure(attempt, reason)
                    else:
                        self._report_failure(attempt, messages.Failed(reason))
        finally:
            for attempt in outputs:
                attempt.has_ended = True
                attempt.commit = None  # This frees the result.


def _describe_grant(attempt: Attempt) -> dict[str, object]:
    return {"failure_count": attempt.lease.grant.failure_count}
