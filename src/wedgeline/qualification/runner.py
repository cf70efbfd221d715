"""Runs the roles of a scenario on this host, and records their history in `output_directory`."""

import contextlib
import enum
import shutil
import threading
import time
from collections.abc import Callable, Collection
from pathlib import Path

import wedgeline
from wedgeline import Partition, RunExistsError, RunNotFoundError, UnavailableError
from wedgeline.cluster.local import LocalCluster
from wedgeline.errors import ConfigurationError, WedgelineError
from wedgeline.qualification import history
from wedgeline.qualification.actions import AbortedError
from wedgeline.qualification.context import MARKER_PROCESSOR, POLL_SECONDS, Context
from wedgeline.qualification.driver import Driver
from wedgeline.qualification.faults import FaultInjector
from wedgeline.qualification.nodes import SCENARIO_FILE, ClientNode, Node, kill_nodes
from wedgeline.qualification.process_hooks import COORDINATOR_NAME, get_hook_variables
from wedgeline.qualification.scenario import Action, Scenario, Target

DEFAULT_NAME = "qualification"
PROGRESS_TIMEOUT = 1.0
RESULT_RESERVE = 64 << 20
ABORTED_READ_BACK_SECONDS = 60.0  # This time adds to the scenario's timeout, which the runs may need to drain.


class Role(enum.StrEnum):
    DRIVER = "driver"
    SENDER = "sender"
    WORKER = "worker"
    READER = "reader"
    LEASE_CLIENT = "lease-client"


class Observer:
    """Receives the progress of a runner. This base class ignores it."""

    def show_progress(self, text: str) -> None:
        pass

    def show_fault(self, elapsed_seconds: float, description: str) -> None:
        pass


class Runner:
    """Runs the processes of this host: for each role except the driver, those whose index is in `partition`."""

    def __init__(
        self,
        context: Context,
        roles: Collection[Role],
        partition: Partition,
        cluster: LocalCluster | None,
    ) -> None:
        self._context, scenario = context, context.scenario
        counts: dict[str, int] = {
            Role.SENDER: scenario.senders.count,
            Role.WORKER: len(scenario.list_workers()),
            Role.READER: scenario.readers.count,
            Role.LEASE_CLIENT: scenario.lease_clients.count,
        }
        self._clients = [
            ClientNode(role, index, context)
            for role, count in counts.items()
            for index in range(count)
            if role in roles and index in partition
        ]
        self._clients += [ClientNode(Target.ARCHIVER, index, context) for index in range(scenario.archivers.count)]
        self._stopping, self._is_healed = threading.Event(), threading.Event()
        self._injector = FaultInjector(context, self._clients, cluster, self._stopping)
        self._driver = Driver(context, self._is_healed, cluster is not None) if Role.DRIVER in roles else None
        self._fault_threads: list[threading.Thread] = []
        self._origin_time: float | None = None
        self._failures: list[BaseException] = []
        self._answer_time = time.monotonic()  # The last status arrived at this time.

    def run(self, observer: Observer) -> str | None:
        """Return None when the driver has finished, or else the first failure, which is also in the history."""
        try:
            groups = self._context.scenario.list_workers()
            for node in self._clients:
                if node.role != Role.WORKER or groups[node.index].start is None:
                    node.start()
            driver_thread = self._driver and self._start_thread(self._driver.drive_runs)
            while not self._failures and (driver_thread.is_alive() if driver_thread else not self._is_finished()):
                self._check_processes()
                self._advance_faults(observer)
                self._report_progress(observer)
                time.sleep(POLL_SECONDS if self._driver or not self._origin_time else 1)
            if self._failures and self._driver and self._origin_time:
                self._audit_after_failure(self._driver, observer)
        finally:
            self._stop_faults()
            kill_nodes(self._clients)
        if self._failures and isinstance(self._failures[0], ConfigurationError):
            raise self._failures[0]
        if self._failures and self._driver:
            self._end_other_hosts(str(self._failures[0]))
        return str(self._failures[0]) if self._failures else None

    def _stop_faults(self) -> None:
        self._stopping.set()
        for thread in self._fault_threads:
            thread.join(1)

    def _audit_after_failure(self, driver: Driver, observer: Observer) -> None:
        """Give the history a read-back if the cluster allows one. The workers remain, so that the runs can drain."""
        self._stop_faults()
        kill_nodes([node for node in self._clients if node.role == Role.SENDER])
        for node in self._list_nodes():
            if node.should_run and not node.is_running():
                with contextlib.suppress(WedgelineError):
                    node.start()
        thread = self._start_thread(driver.audit_aborted_runs)
        deadline = time.monotonic() + self._context.scenario.checks.timeout + ABORTED_READ_BACK_SECONDS
        while thread.is_alive() and time.monotonic() < deadline:
            observer.show_progress(driver.phase)
            thread.join(POLL_SECONDS)

    def _list_nodes(self) -> list[Node]:
        return [*self._clients, *self._injector.servers.values()]

    def _start_thread(self, task: Callable[[], None]) -> threading.Thread:
        def run_task() -> None:
            try:
                task()
            except Exception as error:
                if not isinstance(error, AbortedError) and not self._stopping.is_set():
                    self._record_failure(error)

        thread = threading.Thread(target=run_task, daemon=True)
        thread.start()
        return thread

    def _record_failure(self, error: Exception) -> None:
        self._context.recorder.record(history.Failed(time.time(), f"{type(error).__name__}: {error}"))
        self._failures.append(error)

    def _find_control_run(self) -> wedgeline.Run | None:
        with contextlib.suppress(UnavailableError, RunNotFoundError):
            return self._context.client.get_run(self._context.name, PROGRESS_TIMEOUT)
        return None

    def _end_other_hosts(self, failure: str) -> None:
        """Finish the control run with a reason. It does not exist yet if the driver failed before the first run."""
        client, name = self._context.client, self._context.name
        with contextlib.suppress(UnavailableError):
            with contextlib.suppress(RunExistsError):
                client.create_run(name, MARKER_PROCESSOR)
            client.get_run(name).finish(reason=f"the driver's host failed: {failure:.500}")

    def _is_finished(self) -> bool:
        with contextlib.suppress(UnavailableError):
            if run := self._find_control_run():
                status = run.get_status(0, PROGRESS_TIMEOUT)
                if status.finish_reason:
                    self._failures.append(WedgelineError(status.finish_reason))
                return status.is_finished
        return False

    def _check_processes(self) -> None:
        for node in self._list_nodes():
            if node.should_run and node.lock.acquire(blocking=False):
                if node.should_run and not node.is_running():
                    self._record_failure(WedgelineError(f"{node.name} exited: {node.process.read_last_log_line()}"))
                node.lock.release()

    def _advance_faults(self, observer: Observer) -> None:
        if self._origin_time is None:
            run = self._find_control_run()
            if run is None or "origin_time" not in run.metadata:
                return
            self._origin_time = run.metadata["origin_time"]
            self._fault_threads = list(map(self._start_thread, self._injector.list_tasks(self._origin_time)))
        while self._injector.descriptions:
            observer.show_fault(time.time() - self._origin_time, self._injector.descriptions.pop(0))
        if not any(thread.is_alive() for thread in self._fault_threads):
            self._is_healed.set()

    def _report_progress(self, observer: Observer) -> None:
        if self._driver is None:
            return
        text = self._driver.phase
        with contextlib.suppress(UnavailableError):
            status = self._context.client.get_status(PROGRESS_TIMEOUT)
            self._answer_time = time.monotonic()
            runs = [run for run in status.runs if run.name.startswith(f"{self._context.name}.") and run.saved_bytes]
            if runs:
                run = max(runs, key=lambda run: run.creation_time)
                text += (
                    f": {run.saved_frame_count}/{run.expected_frame_count} frames, watermark {run.watermark}, "
                    f"backlog {run.backlog_wedge_count}, {status.worker_count} workers, "
                    f"{sum(receiver.is_up for receiver in status.receivers)} receivers"
                )
        observer.show_progress(text)
        scenario = self._context.scenario
        timeout = scenario.checks.timeout + max((fault.duration for fault in scenario.faults), default=0)
        if time.monotonic() - self._answer_time > timeout:  # The driver's calls would be repeated for ever.
            self._record_failure(UnavailableError(f"the registry has not answered for {timeout:g} s"))


def record_history(
    scenario: Scenario,
    cluster_file: Path,
    output_directory: Path,
    observer: Observer,
    name: str = DEFAULT_NAME,
    roles: Collection[Role] = tuple(Role),
    partition: Partition | None = None,
    cluster: LocalCluster | None = None,
) -> str | None:
    """Run `roles` against the cluster of `cluster_file`. Servers get faults only if `cluster` is given."""
    if scenario.archivers.count and cluster is None:
        raise ConfigurationError(
            "archivers would replace the archive of an existing cluster; remove [archivers] from the scenario"
        )
    output_directory = output_directory.absolute()
    (output_directory / "logs").mkdir(parents=True, exist_ok=True)
    (output_directory / SCENARIO_FILE).write_text(scenario.format_toml())
    with wedgeline.connect(cluster_file) as client:
        # Left open, because a driver that is blocked in a call outlives this function after a failure.
        recorder = history.Recorder(output_directory / "logs", "runner")
        context = Context(scenario, name, client, recorder, cluster_file.absolute(), output_directory)
        return Runner(context, roles, partition or Partition(), cluster).run(observer)


def record_local_history(scenario: Scenario, output_directory: Path, observer: Observer) -> None:
    """Run the whole scenario on a temporary cluster in `output_directory`. Of that cluster, only the logs remain."""
    settings, directory = scenario.cluster, output_directory / "cluster"
    observer.show_progress(f"starting {settings.receiver_count} receivers and 3 registry nodes")
    receiver_settings = {"buffer_pool": int(settings.buffer_pool), "result_reserve": RESULT_RESERVE}
    if settings.capacity is not None:
        receiver_settings["capacity"] = int(settings.capacity)
        receiver_settings["result_reserve"] = min(RESULT_RESERVE, settings.capacity // 8)
    with contextlib.ExitStack() as stack:
        cluster = LocalCluster.create(
            directory,
            settings.receiver_count,
            receiver_settings=receiver_settings,
            cluster_settings={"repair_delay": f"{settings.repair_delay:f}", "pack_delay": f"{settings.pack_delay:f}"},
        )
        stack.callback(shutil.rmtree, directory, ignore_errors=True)
        (directory / "logs").mkdir(exist_ok=True)
        stack.callback((directory / "logs").rename, output_directory / "server-logs")
        log_directory = output_directory.absolute() / "logs"
        log_directory.mkdir(exist_ok=True)
        has_proxy = scenario.has_action(Action.PARTITION, Target.RECEIVER)
        cluster.receiver_command = ["env", *get_hook_variables(log_directory, has_proxy), *cluster.receiver_command]
        cluster.coordinator_prefix = ["env", *get_hook_variables(log_directory, False, COORDINATOR_NAME)]
        stack.enter_context(cluster)
        stack.callback(observer.show_progress, "stopping the cluster")
        record_history(scenario, cluster.config_path, output_directory, observer, cluster=cluster)
