"""Reads the jobs and the demand, and executes the policy's actions. While either is unknown, no job is changed."""

import contextlib
import logging
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator

from wedgeline.autoscale.policy import Action, Cancel, Drain, Job, JobState, ScalingPolicy, Submit, Warn
from wedgeline.autoscale.slurm import SlurmError, SlurmPool
from wedgeline.config import ClusterConfig
from wedgeline.errors import ConfigurationError, RegistryResetError, UnavailableError
from wedgeline.protocol.demand import GetWorkerDemand, WorkerDemand
from wedgeline.rpc.registry_client import RegistryClient

REGISTRY_TIMEOUT = 5.0
IDLE_CHECK_INTERVAL = 0.5

logger = logging.getLogger(__name__)


class Autoscaler:
    def __init__(self, config: ClusterConfig, processor: str, pool: SlurmPool, policy: ScalingPolicy) -> None:
        self._config = config
        self._processor = processor
        self._pool = pool
        self._policy = policy
        self._registry = self._connect_registry()
        self._outage_event: str | None = None
        self._logged_counts: dict[str, int] = {}
        self._is_idle = False  # The last step found no demand.

    def run_until_signal(self, poll_interval: float) -> None:
        """SIGTERM and SIGINT raise `SystemExit` at once, because a step may end at any point."""
        stop_signals: list[int] = []

        def handle_signal(signal_number: int, _: object) -> None:
            stop_signals.append(signal_number)  # Python discards an exception that interrupts a destructor.
            sys.exit(0)

        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, handle_signal)
        while not stop_signals:
            self.run_step()
            self._wait_for_step(time.monotonic() + poll_interval)

    def run_step(self) -> None:
        try:
            jobs = self._pool.list_jobs()
            demand = self._fetch_demand()
        except (SlurmError, UnavailableError) as error:
            self._policy.record_outage()
            self._is_idle = False
            event = "slurm_unavailable" if isinstance(error, SlurmError) else "registry_unavailable"
            if event != self._outage_event:
                _log_event(event, logging.WARNING, reason=f"{error}; the jobs stay as they are")
            self._outage_event = event
            return
        if self._outage_event:
            _log_event("resumed")
        self._outage_event, self._is_idle = None, not demand.needed_slot_count
        self._log_counts(jobs, demand)
        self._execute_actions(self._policy.plan_actions(time.monotonic(), jobs, demand))

    def _wait_for_step(self, deadline: float) -> None:
        """Return early when the first work arrives. Only the registry is asked for that, to spare slurmctld."""
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            time.sleep(min(remaining_seconds, IDLE_CHECK_INTERVAL))
            with contextlib.suppress(UnavailableError):
                if self._is_idle and self._fetch_demand().needed_slot_count:
                    return

    def _connect_registry(self) -> RegistryClient:
        config = self._config
        return RegistryClient(config.registry_nodes, config.load_credential(), config_path=config.get_path())

    def _fetch_demand(self) -> WorkerDemand:
        try:
            return self._registry.call(GetWorkerDemand(self._processor), WorkerDemand, REGISTRY_TIMEOUT)
        except RegistryResetError as error:
            self._registry.close()
            self._registry = self._connect_registry()
            raise UnavailableError(str(error)) from None

    def _execute_actions(self, actions: list[Action]) -> None:
        """The jobs of one kind of action share a call of `scancel`. The policy repeats one that has no effect."""
        drained_ids: list[int] = []
        cancelled_ids: dict[JobState, list[int]] = {JobState.PENDING: [], JobState.RUNNING: []}
        for action in actions:
            match action:
                case Warn():
                    _log_event(action.event, logging.WARNING, job_id=action.job_id, reason=action.reason)
                case Cancel():
                    _log_event("job_cancelled", job_id=action.job_id, state=action.state.name)
                    cancelled_ids[action.state].append(action.job_id)
                case Drain():
                    if not action.is_repeat:
                        _log_event("job_draining", job_id=action.job_id)
                    drained_ids.append(action.job_id)
        for state, job_ids in cancelled_ids.items():
            with _log_scancel_error():
                self._pool.cancel_jobs(job_ids, state)
        with _log_scancel_error():
            self._pool.drain_jobs(drained_ids)
        for action in actions:
            if isinstance(action, Submit) and not self._submit_job(action.job_index):
                break

    def _submit_job(self, job_index: int) -> bool:
        """Return whether `sbatch` has accepted the job."""
        try:
            job_id = self._pool.submit_job(job_index)
        except (SlurmError, ConfigurationError) as error:
            delay = self._policy.record_refusal(time.monotonic())
            _log_event("submission_failed", logging.WARNING, reason=f"{error}; no job is submitted for {delay:.0f} s")
            return False
        self._policy.record_submission(time.monotonic(), job_index, job_id)
        _log_event("job_submitted", job_id=job_id, job_index=job_index)
        return True

    def _log_counts(self, jobs: list[Job], demand: WorkerDemand) -> None:
        state_counts = Counter(job.state for job in jobs)
        counts = {
            "needed_slot_count": demand.needed_slot_count,
            "pending_job_count": state_counts[JobState.PENDING],
            "running_job_count": state_counts[JobState.RUNNING],
        }
        if counts != self._logged_counts:
            self._logged_counts = counts
            _log_event(
                "demand",
                logging.INFO,
                **counts,
                queued_wedge_count=demand.queued_wedge_count,
                busy_slot_count=len(demand.busy_worker_ids),
                idle_slot_count=len(demand.idle_worker_ids),
            )


@contextlib.contextmanager
def _log_scancel_error() -> Iterator[None]:
    try:
        yield
    except SlurmError as error:
        _log_event("scancel_failed", logging.WARNING, reason=str(error))


def _log_event(event: str, level: int = logging.INFO, **fields: object) -> None:
    logger.log(level, event.replace("_", " "), extra=fields | {"event": event})
