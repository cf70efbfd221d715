"""The driver role: creates, finishes, reads back and deletes the runs. One driver serves a qualification."""

import contextlib
import functools
import threading
import time

from wedgeline import ConfigurationError, Run, RunExistsError, RunNotFoundError, Stage, UnavailableError
from wedgeline.formats.export_layout import remove_run_directory
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.qualification import history
from wedgeline.qualification.archive_audit import delete_run
from wedgeline.qualification.audit import audit_run
from wedgeline.qualification.context import POLL_SECONDS, Context, get_marker_name, retry_call, sleep_until
from wedgeline.qualification.copy_audit import check_empty_disks, check_stored_bytes, wait_for_two_copies
from wedgeline.qualification.processor import PROCESSOR_NAME
from wedgeline.synthetic.images import create_image_format

LEAD_SECONDS = 2.0  # A run is created this long before its first frame, so that every sender has a session by then.
REPROCESSED_SUFFIX = ".again"
STAGE_NAME = "hits"
STAGE_SUFFIX = f".{STAGE_NAME}"


class Driver:
    """`is_healed` is set when this host has injected and undone all of its faults."""

    def __init__(self, context: Context, is_healed: threading.Event, is_cluster_temporary: bool) -> None:
        self._context = context
        self._is_healed = is_healed
        self._is_cluster_temporary = is_cluster_temporary
        self._scenario, self._record = context.scenario, context.recorder.record
        self.phase = "waiting for the senders and workers"

    def drive_runs(self) -> None:
        context, load = self._context, self._scenario.load
        control_run = self._begin_qualification()
        origin_time = control_run.metadata["origin_time"]
        runs = context.list_data_runs()  # Runs exist already after a restart of the driver.
        for run in runs:
            self._record_creation(run)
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
                with context.double_loss_lock:
                    if not _is_whole(self._audit_run(runs[0])):
                        break  # Keep the state of the cluster for inspection.
                    self._delete_run(runs.pop(0))
        self._finish_run(runs[-1])
        self.phase = "waiting for the last fault"
        sleep_until(origin_time + max((fault.at + fault.duration for fault in self._scenario.faults), default=0))
        self._is_healed.wait()
        self.phase = "draining and reading back"
        audits = {run: self._audit_run(run) for run in runs}
        self.phase = "verifying two copies"
        problem = wait_for_two_copies(context, is_live=False)
        self._record(history.CopiesChecked(problem))
        if problem is None and all(map(_is_whole, audits.values())):
            self.phase = "waiting for surplus copies to be dropped"
            check_stored_bytes(context, audits, self._is_cluster_temporary)
            if self._is_cluster_temporary:
                self.phase = "deleting the runs"
                for run in runs:
                    self._delete_run(run)
                check_empty_disks(context)
        retry_call(lambda: control_run.finish(0))

    def audit_aborted_runs(self) -> None:
        """Read back the runs of a scenario that has failed. Its senders have been killed."""
        self.phase = "reading back the runs of the failed scenario"
        for run in self._context.list_data_runs():
            with contextlib.suppress(RunNotFoundError):
                retry_call(functools.partial(run.finish, self._scenario.load.frame_count))
                self._audit_run(run)

    def _begin_qualification(self) -> Run:
        scenario, name = self._scenario, self._context.name
        if not self._context.find_run(name):
            self._wait_for_senders(name)
            self._wait_for_workers()
        control_run = self._context.ensure_run(name, metadata={"origin_time": time.time() + LEAD_SECONDS})
        if "origin_time" not in control_run.metadata or retry_call(control_run.get_status).is_finished:
            raise ConfigurationError(f"the cluster already has a run named {name}; pass another --name")
        required_counts = {
            "excluded_frame_count": scenario.readers.exclusion_fraction,
            "archived_frame_count": scenario.archivers.count,
            "released_frame_count": scenario.archivers.release,
            "discarded_frame_count": scenario.archivers.keep == "hits",
            "reprocessed_run_count": scenario.load.reprocess,
            "stage_result_count": scenario.load.stage,
            "lost_frame_count": scenario.has_double_losses,
        }
        self._record(
            history.Planned(
                control_run.metadata["origin_time"],
                scenario.load.run_count,
                scenario.checks.allow_gaps,
                list(scenario.lease_clients.behaviors) if scenario.lease_clients.count else [],
                scenario.senders.conflict_fraction > 0,
                [name for name, is_required in required_counts.items() if is_required],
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
            "decodes_images": load.images is not None,
            "wedge_time": float(processing.wedge_time),
            "skew": processing.skew,
            "failure_fraction": processing.failure_fraction,
            "hit_fraction": processing.hit_fraction,
            "result_size": int(processing.result_size),
        }
        name = f"{self._context.name}.{run_index}"
        run = self._context.ensure_run(
            name,
            PROCESSOR_NAME,
            wedge_size=load.wedge_size,
            metadata=metadata,
            expected_frame_count=load.frame_count,
            image_format=create_image_format(frames),
            stages=[Stage(STAGE_NAME, PROCESSOR_NAME, metadata={"qualification": None})] if load.stage else [],
        )
        self._record_creation(run)
        return run

    def _record_creation(self, run: Run, source_name: str | None = None, exclusions: tuple[int, ...] = ()) -> None:
        frame_count = self._scenario.load.frame_count
        ids = run.info.run_id, run.info.frame_set_id
        may_be_released, is_stage = self._scenario.archivers.release, run.info.parent_run_id is not None
        self._record(
            history.RunCreated(
                run.name, frame_count, run.wedge_size, *ids, may_be_released, source_name, is_stage, exclusions
            )
        )
        if stage := self._context.find_run(run.name + STAGE_SUFFIX):
            self._record_creation(stage, run.name)

    def _finish_run(self, run: Run) -> None:
        sleep_until(run.metadata["start_time"] + self._scenario.load.run_seconds)
        self._wait_for_senders(run.name)
        retry_call(lambda: run.finish(self._scenario.load.frame_count))
        if self._scenario.readers.exclusion_fraction:
            self._exclude_gaps(run)
        if self._scenario.load.reprocess:
            self._reprocess_run(run)

    def _reprocess_run(self, source: Run) -> None:
        name = source.name + REPROCESSED_SUFFIX
        status = retry_call(source.get_status)
        frames = get_gap_frames(gap for gap in status.excluded_frames if gap.reason == history.EXCLUSION_REASON)
        frames -= get_gap_frames(status.gaps + status.late_frames)
        with contextlib.suppress(RunExistsError):
            wedge_size, metadata = source.wedge_size * 2 // 3 + 1, {"qualification": None}
            retry_call(lambda: source.reprocess(name, None, wedge_size, metadata))
        run = retry_call(lambda: self._context.client.get_run(name))
        self._record_creation(run, source.name, tuple(frames))
        if self._scenario.readers.exclusion_fraction:
            self._exclude_gaps(run)

    def _exclude_gaps(self, run: Run) -> None:
        """A gap is pending while a sender is open, as one is when it sends lost frames again."""
        with self._context.double_loss_lock:
            retry_call(lambda: run.exclude_gaps("not filled by the scenario"))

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

    def _audit_run(self, run: Run) -> history.Audited:
        """The stage of `run` and a run that reprocesses it are read back first, and deleted."""
        for suffix in (STAGE_SUFFIX, REPROCESSED_SUFFIX):
            if derived_run := self._context.find_run(run.name + suffix):
                self._record(audit_run(self._context, derived_run))
                self._record(history.RunDeleting(derived_run.name, time.time()))
                retry_call(functools.partial(derived_run.delete, force=True))
        audit = audit_run(self._context, run)
        self._record(audit)
        return audit

    def _delete_run(self, run: Run) -> None:
        delete_run(self._context, run)
        for suffix in (STAGE_SUFFIX, REPROCESSED_SUFFIX):
            remove_run_directory(self._context.archive_directory, run.name + suffix)
        for index in range(self._scenario.senders.count):
            if marker := self._context.find_run(get_marker_name(run.name, index)):
                retry_call(functools.partial(marker.delete, force=True))


def _is_whole(audit: history.Audited) -> bool:
    return audit.is_drained and not audit.errors
