"""The driver role: creates, finishes, reads back and deletes the runs. One driver serves a qualification."""

import threading
import time
from pathlib import Path

from wedgeline import ConfigurationError, Run, RunNotFoundError, UnavailableError
from wedgeline.qualification import history
from wedgeline.qualification.audit import audit_run, wait_for_two_copies
from wedgeline.qualification.context import POLL_SECONDS, Context, get_marker_name, retry_call, sleep_until
from wedgeline.qualification.processor import PROCESSOR_NAME
from wedgeline.synthetic.images import create_image_format

LEAD_SECONDS = 2.0  # From the creation of a run to its first frame, so that every sender has a session by then.


class Driver:
    """`is_healed` is set when this host has injected and undone all of its faults."""

    def __init__(self, context: Context, cluster_file: Path, is_healed: threading.Event) -> None:
        self._context, self._cluster_file, self._is_healed = context, cluster_file, is_healed
        self._scenario, self._record = context.scenario, context.recorder.record
        self.phase = "waiting for the senders and workers"

    def drive_runs(self) -> None:
        context, load = self._context, self._scenario.load
        control_run = self._begin_qualification()
        origin_time = control_run.metadata["origin_time"]
        runs = context.list_data_runs()  # Not empty after a restart of the driver.
        for run_index in range(runs[-1].metadata["run_index"] if runs else 0, load.run_count):
            if not runs:
                runs.append(self._create_run(run_index, origin_time))
            elif runs[-1].metadata["run_index"] < run_index:
                start_time = runs[-1].metadata["start_time"] + load.run_seconds + load.run_pause
                sleep_until(start_time - LEAD_SECONDS)
                runs.append(self._create_run(run_index, max(start_time, time.time() + LEAD_SECONDS)))
            self.phase = f"streaming run {run_index + 1} of {load.run_count}"
            if len(runs) > 1:
                self._finish_run(runs[-2])
            if len(runs) >= load.stored_run_count and run_index + 1 < load.run_count:
                if not self._audit_run(runs[0]):
                    break  # Keep the state of the cluster for inspection.
                self._delete_run(runs.pop(0))
        self._finish_run(runs[-1])
        self.phase = "waiting for the last fault"
        sleep_until(origin_time + max((fault.at + fault.duration for fault in self._scenario.faults), default=0))
        self._is_healed.wait()
        self.phase = "draining and reading back"
        for run in runs:
            self._audit_run(run)
        self.phase = "verifying two copies"
        self._record(history.CopiesChecked(wait_for_two_copies(context, self._cluster_file, is_live=False)))
        retry_call(control_run.finish)

    def _begin_qualification(self) -> Run:
        scenario, name = self._scenario, self._context.name
        if not self._context.find_run(name):
            self._wait_for_senders(name)
            self._wait_for_workers()
        control_run = self._context.ensure_run(name, metadata={"origin_time": time.time() + LEAD_SECONDS})
        if "origin_time" not in control_run.metadata or retry_call(control_run.get_status).is_finished:
            raise ConfigurationError(f"the cluster already has a run named {name}; pass another --name")
        self._record(
            history.Planned(
                control_run.metadata["origin_time"],
                scenario.load.run_count,
                scenario.checks.allow_gaps,
                list(scenario.lease_clients.behaviors) if scenario.lease_clients.count else [],
                scenario.senders.conflict_fraction > 0,
            )
        )
        return control_run

    def _create_run(self, run_index: int, start_time: float) -> Run:
        load, processing = self._scenario.load, self._scenario.processing
        frames = load.create_frame_settings(self._scenario.seed, run_index)
        metadata = frames.to_metadata() | {
            "qualification": self._context.name,
            "run_index": run_index,
            "start_time": start_time,
            "seed": frames.seed,
            "wedge_time": float(processing.wedge_time),
            "skew": processing.skew,
            "failure_fraction": processing.failure_fraction,
            "result_size": int(processing.result_size),
        }
        name = f"{self._context.name}.{run_index}"
        self._record(history.RunCreated(name, load.frame_count, load.wedge_size))
        return self._context.ensure_run(
            name,
            PROCESSOR_NAME,
            wedge_size=load.wedge_size,
            metadata=metadata,
            expected_frame_count=load.frame_count,
            image_format=create_image_format(frames),
        )

    def _finish_run(self, run: Run) -> None:
        sleep_until(run.metadata["start_time"] + self._scenario.load.run_seconds)
        self._wait_for_senders(run.name)
        retry_call(lambda: run.finish(self._scenario.load.frame_count))

    def _wait_for_senders(self, run_name: str) -> None:
        timeout = self._scenario.checks.timeout
        deadline = time.monotonic() + timeout
        for index in range(self._scenario.senders.count):
            while not self._context.find_run(get_marker_name(run_name, index)):
                if time.monotonic() > deadline:
                    raise UnavailableError(f"sender-{index} is absent or hangs: {run_name} waited {timeout:g} s for it")
                time.sleep(POLL_SECONDS)

    def _wait_for_workers(self) -> None:
        deadline = time.monotonic() + self._scenario.checks.timeout
        slot_count = sum(group.count * group.slots for group in self._scenario.workers if group.start is None)
        while (worker_count := retry_call(self._context.client.get_status).worker_count) < slot_count:
            if time.monotonic() > deadline:
                raise UnavailableError(f"{worker_count} of {slot_count} worker slots connected; start every partition")
            time.sleep(POLL_SECONDS)

    def _audit_run(self, run: Run) -> bool:
        audit = audit_run(self._context, run)
        self._record(audit)
        return audit.is_drained and not audit.errors

    def _delete_run(self, run: Run) -> None:
        self._record(history.RunDeleting(run.name, time.time()))
        markers = [
            self._context.find_run(get_marker_name(run.name, index)) for index in range(self._scenario.senders.count)
        ]
        for deleted_run in filter(None, [run, *markers]):
            _delete_run(deleted_run)


def _delete_run(run: Run) -> None:
    try:
        retry_call(lambda: run.delete(force=True))
    except RunNotFoundError:
        return  # An attempt that timed out took effect.
