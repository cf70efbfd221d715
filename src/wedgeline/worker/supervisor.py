"""The life cycle of a worker: start the children, run the slots, and stop on a signal or for lack of work."""

import contextlib
import logging
import signal
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.errors import ConfigurationError, RegistryResetError, UnavailableError
from wedgeline.observability import configure_logging, start_metrics_server
from wedgeline.protocol import control
from wedgeline.protocol.messages import describe_reset
from wedgeline.rpc.futures import Waiter
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.worker.attempt import LeaseKeeper
from wedgeline.worker.interruption import TERMINATING_SIGNALS
from wedgeline.worker.process import ChildProcess
from wedgeline.worker.settings import WorkerSettings
from wedgeline.worker.slot import Slot, WorkerContext
from wedgeline.worker.slurm_job import DRAIN_SIGNAL

STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
CHECK_INTERVAL = 0.25
LOG_TIMEOUT = 1.0  # A worker drops no frame while it waits, and its log is the evidence of each commit.
REGISTRY_WARNING_DELAY = 1.0
SHUTDOWN_CHECK_INTERVAL = 0.02
RELEASE_TIMEOUT = 2.0  # After that the process exits, and the registry revokes the leases of a closed connection.
COUNTED_EVENTS = ("granted", "commit_accepted", "commit_refused", "failed", "fenced", "released")

logger = logging.getLogger(__name__)


def supervise_worker(
    settings: WorkerSettings, cluster_file: Path | None, metrics_host: str, metrics_port: int | None
) -> None:
    """Return after a stop signal, after a drain or for lack of work. Must be called on the main thread.

    After a reset of the registry, the children are replaced too, because they cache runs by ids that are issued again.
    """
    config = load_config(cluster_file)
    start_child = partial(ChildProcess, settings, config.load_credential())
    handlers = {number: signal.getsignal(number) for number in TERMINATING_SIGNALS}
    handlers[signal.SIGTERM] = lambda *_: sys.exit(0)  # These apply while no lease is held.
    supervisors: list[Supervisor] = []  # The list holds only the latest supervisor, whose metrics are served.
    while not supervisors or supervisors[0].needs_successor:
        for signal_number, handler in handlers.items():
            if signal_number in STOP_SIGNALS or handler == signal.SIG_IGN:
                signal.signal(signal_number, handler)
        is_first = not supervisors
        with contextlib.ExitStack() as stack:
            children = [stack.enter_context(contextlib.closing(start_child())) for _ in range(settings.slot_count)]
            signal.signal(DRAIN_SIGNAL, handlers[signal.SIGTERM])  # A forked child must not inherit this handler.
            if is_first:  # Logging is configured after the forks, because a processor configures its own.
                configure_logging(settings.name, LOG_TIMEOUT)
            client = stack.enter_context(Client(config, settings.archive_directory))
            context = WorkerContext(settings, client, LeaseKeeper(client), _receive_fingerprint(children), start_child)
            _wait_for_registry(client, None if settings.idle_timeout is None else DEFAULT_TIMEOUT)
            supervisors[:] = [Supervisor(context, [Slot(context, *entry) for entry in enumerate(children)])]
            if is_first:
                start_metrics_server(metrics_host, metrics_port, lambda: supervisors[0].get_metrics())
            supervisors[0].run_slots()


def _wait_for_registry(client: Client, timeout: float | None) -> None:
    """A worker may start before its cluster. `timeout` counts from the warning."""
    try:
        client.registry.get_membership(REGISTRY_WARNING_DELAY)
    except UnavailableError:
        fields = {"event": "registry_unavailable", "reason": client.registry.describe_problems()}
        logger.warning("waiting for the registry", extra=fields)
        client.registry.get_membership(timeout)


def _receive_fingerprint(children: list[ChildProcess]) -> str:
    for child in children:
        child.start_output_forwarding()  # A child that blocks on its pipe may hold a lock that another one waits for.
    fingerprints = set()
    for child in children:
        child.wait_for_reply(lambda: False)
        fingerprints.add(child.receive_fingerprint())
    if len(fingerprints) > 1:
        raise ConfigurationError(
            f"the slots loaded different processors, {sorted(fingerprints)}; start the worker again"
        )
    return fingerprints.pop()


def describe_refusal(refusal: control.NoWork, processor_name: str) -> str:
    if refusal.reason:
        return refusal.reason
    if refusal.unfinished_wedge_count:
        return "every unfinished wedge is leased, or waits for a retry after a failure"
    if refusal.open_run_count:
        return "no wedge of an open run has all its frames yet, or in a stage the result of its parent"
    return f"no run that names the processor {processor_name!r} has work left"


class Supervisor:
    def __init__(self, context: WorkerContext, slots: list[Slot]) -> None:
        self._context = context
        self._settings = context.settings
        self._slots = slots
        self._stop_requests: list[int | Exception] = []  # A signal number, or the error that ended a slot.
        self._stop_waiter = Waiter()  # Unlike an Event, it is safe to use in a signal handler.
        self._threads = [threading.Thread(target=self._serve_slot, args=(slot,), daemon=True) for slot in slots]
        self._logged_reason: str | None = None
        self._is_reset = False
        self._is_drain_requested = False

    @property
    def needs_successor(self) -> bool:
        """Whether a reset of the registry has ended the slots, and no signal has told the worker to end."""
        has_stop_signal = not set(self._context.received_signals).isdisjoint(STOP_SIGNALS)
        return self._is_reset and not has_stop_signal and not self._is_drain_requested

    def get_metrics(self) -> dict[str, float]:
        counts = self._context.leases.event_counts
        return {
            "worker_slots": len(self._slots),
            "worker_leases": self._count_leases(),
            **{f"worker_{event}_total": counts[event] for event in COUNTED_EVENTS},
        }

    def run_slots(self) -> None:
        for signal_number in TERMINATING_SIGNALS:
            # An ignored signal, as under `nohup`, still stops nothing. It may reach a program too, so it is recorded.
            if signal_number in STOP_SIGNALS or signal.getsignal(signal_number) == signal.SIG_IGN:
                signal.signal(signal_number, self._handle_signal)
        signal.signal(DRAIN_SIGNAL, self._request_drain)
        self._log_event("started", fingerprint=self._context.fingerprint, slot_count=len(self._slots))
        have_slots_ended = threading.Event()
        threading.Thread(target=self._renew_leases, args=(have_slots_ended,), name="renewal", daemon=True).start()
        for thread in self._threads:
            thread.start()
        stop_request = self._wait_for_stop_request()
        if isinstance(stop_request, RegistryResetError):
            self._log_event("registry_reset", logging.WARNING, reason=str(stop_request))
            self._context.aborting.set()  # No result of the earlier registry can be committed.
        self._stop_slots()
        have_slots_ended.set()
        if isinstance(stop_request, RegistryResetError):
            self._is_reset = True
            return
        if isinstance(stop_request, Exception):
            raise stop_request
        self._log_event("stopped", reason="idle" if stop_request is None else signal.Signals(stop_request).name)

    def _renew_leases(self, have_slots_ended: threading.Event) -> None:
        renewal_time = time.monotonic()
        while not have_slots_ended.wait(renewal_time + self._settings.renewal_interval - time.monotonic()):
            renewal_time = time.monotonic()
            self._context.leases.renew_leases(attempt for slot in self._slots for attempt in slot.attempts)

    def _handle_signal(self, signal_number: int, _: object) -> None:
        self._context.received_signals.append(signal_number)
        if signal_number in STOP_SIGNALS:
            self._request_stop(signal_number)

    def _request_drain(self, *_: object) -> None:
        self._is_drain_requested = True

    def _serve_slot(self, slot: Slot) -> None:
        try:
            slot.serve_wedges()
        except Exception as error:
            self._request_stop(error)

    def _request_stop(self, request: int | Exception) -> None:
        self._stop_requests.append(request)
        self._stop_waiter.notify()

    def _wait_for_stop_request(self) -> int | Exception | None:
        while True:
            if self._stop_waiter.wait_for_notification(time.monotonic() + CHECK_INTERVAL):
                return self._stop_requests.pop(0)
            if (registry := self._context.client.registry).reset_event.is_set():
                return RegistryResetError(describe_reset(registry.registry_id or ""))
            if self._is_drain_requested:
                if self._advance_drain():
                    return DRAIN_SIGNAL
                continue
            refusals = [refusal for slot in self._slots if (refusal := slot.refusal)]
            if len(refusals) == len(self._slots) and not self._count_leases():
                self._log_refusal(refusals[0])
                if self._is_idle(refusals):
                    return None

    def _advance_drain(self) -> bool:
        """Withdraw the claims, and return whether every attempt and commit has ended."""
        if not self._context.draining.is_set():
            self._context.draining.set()
            self._log_event("draining", lease_count=self._count_leases())
        for slot in self._slots:
            slot.cancel_claim()  # Repeated, because a cancellation can overtake the claim.
        return not any(thread.is_alive() for thread in self._threads) and not self._count_leases()

    def _log_refusal(self, refusal: control.NoWork) -> None:
        reason = describe_refusal(refusal, self._settings.processor_name)
        if reason != self._logged_reason:
            self._logged_reason = reason
            self._log_event("no_work", logging.WARNING if refusal.reason else logging.INFO, reason=reason)

    def _is_idle(self, refusals: list[control.NoWork]) -> bool:
        if self._settings.idle_timeout is None:
            return False
        if not any(refusal.unfinished_wedge_count or refusal.open_run_count for refusal in refusals):
            return True
        return min(slot.idle_seconds for slot in self._slots) > self._settings.idle_timeout

    def _stop_slots(self) -> None:
        self._context.stopping.set()
        if lease_count := self._count_leases():
            self._log_event("stopping", lease_count=lease_count, shutdown_timeout=self._settings.shutdown_timeout)
        self._wait_until(lambda: not self._count_leases() or bool(self._stop_requests), self._settings.shutdown_timeout)
        self._context.aborting.set()
        self._wait_until(
            lambda: not self._count_leases() and not any(thread.is_alive() for thread in self._threads), RELEASE_TIMEOUT
        )

    def _wait_until(self, condition: Callable[[], bool], timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while not condition() and time.monotonic() < deadline:
            for slot in self._slots:
                slot.cancel_claim()  # Repeated, because a cancellation can overtake the claim.
            time.sleep(SHUTDOWN_CHECK_INTERVAL)

    def _count_leases(self) -> int:
        return sum(slot.count_leases() for slot in self._slots)

    def _log_event(self, event: str, level: int = logging.INFO, **fields: object) -> None:
        fields |= {"event": event, "processor": self._settings.processor_name, "monotonic_time": time.monotonic()}
        logger.log(level, event.replace("_", " "), extra=fields)
