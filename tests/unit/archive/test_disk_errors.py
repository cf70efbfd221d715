"""Each read, write, sync and close of the archive's jobs fails in turn, once and for good.

Whenever the run counts as archived, its files must be right. Otherwise status must have an error. Another run is
archived in any case, and once the fault has ended, so is the first.
"""

import contextlib
import errno
import hashlib
import itertools
import json
import operator
import os
import shutil
from functools import partial
from unittest.mock import Mock

import h5py
import pytest

from tests.support.run_directories import START_MESSAGE, WEDGE_SIZE, add_frames, create_directory, create_frame
from tests.unit.archive.disk_faults import DiskFaults
from tests.unit.archive.scheduled_slots import HarnessClient
from tests.unit.archive.test_random_schedules import create_rows
from tests.unit.registry import harness as harness_module
from tests.unit.registry.test_added_metadata import add_values
from wedgeline.archive import jobs
from wedgeline.archive.destination import Destination, open_archive
from wedgeline.audit.export_audit import read_back_file
from wedgeline.errors import StorageError, WedgelineError
from wedgeline.formats import wedge_file
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.manifest import read_manifest
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer, compute_checksum
from wedgeline.storage import fenced_file

FRAMES = [0, 1, 2, 3, 5]  # The gap gives the second wedge a link file.
SHARD_COUNT = 4
# A case takes 0.5 s, and there are about a thousand. To run them all, set this to 1 and pass `--timeout 0`.
CASE_INTERVAL = int(os.environ.get("WEDGELINE_DISK_FAULT_INTERVAL", "7"))
MAX_STEP_COUNT = 60
VARYING_NAMES = {"generation", "source_checksum", "start_time", "end_time_estimated"}


class Shift:
    """The run `run` has images, results, added metadata, and the reprocessed run `again`. `other` shares nothing."""

    def __init__(self, path):
        self.path, self.harness = path, harness_module.Harness(scrub_interval=1000.0)
        self.payloads = {row[2]: create_frame(row[0]) for row in create_rows(range(2 * WEDGE_SIZE))}
        self.admin = admin = self.harness.create_client()
        self.run = self._create_run("run")
        admin.save_frames(self.run, FRAMES)
        admin.finish_run(self.run)
        admin.wait_for_reply(control.ExcludeFrames(self.run.run_id, None, "lost"))
        add_values(admin, self.run, 0, delay=[0.5, 1.5])
        self.runs = [self.run, self._create_run("again", self.run.run_id)]
        while isinstance(grant := admin.claim_wedge(), control.Grant):
            admin.commit_result(grant, payload=self._add_payload(b"%d;" % grant.wedge_index))
        for payload in self.harness.archive_objects.values():
            self._add_payload(payload)
        self.other = admin.create_run("other", processor=None)
        admin.save_frames(self.other, [0])
        admin.finish_run(self.other)

    def _add_payload(self, payload):
        self.payloads[compute_checksum(payload)] = payload
        return payload

    def _create_run(self, name, source_run_id=None):
        ids = self.admin.call(control.ReserveRun(name, 1))
        pointer = ObjectPointer.create(ids.run_id, ids.object_ids[0], self._add_payload(START_MESSAGE))
        self.harness.store_object(pointer)
        attachments = {START_ATTACHMENT: pointer}
        request = control.CreateRun(ids.run_id, name, "processor", WEDGE_SIZE, b"{}", attachments, None, source_run_id)
        return self.admin.wait_for_reply(request)

    def start_slot(self):
        self._client = HarnessClient(self.harness, self.payloads)
        self._settings = open_archive(self._client, self.path, keeps_only_hits=False, may_release=False)
        self._slot = jobs.Slot(self._client, self._settings, Destination(self.path, self._settings.options.marker_id))

    def is_archived(self, runs):
        return all(self.admin.get_status(run).is_archived for run in runs)

    def run_jobs(self, stops_at_error):
        """Return True once every run is archived, or False once `other` is and status has kept an error."""
        error_count = 0
        for _ in range(MAX_STEP_COUNT):
            job = self._client.call_any(control.ClaimArchiveJob(self._settings, 0))
            if isinstance(job, control.Done):
                if self.is_archived([*self.runs, self.other]):
                    return True
                error_count = error_count + 1 if self.admin.get_cluster_status().archive.error else 0
                if stops_at_error and error_count > 2 and self.is_archived([self.other]):
                    return False
                self.harness.advance_time(2)
                continue
            with contextlib.suppress(WedgelineError):
                list(self._slot._run_job(job))
        pytest.fail("the runs are not archived, and status has no error")

    def change_label(self):
        self.admin.wait_for_reply(control.SetLabels(self.run.run_id, {"sample": "thaumatin"}))

    def read_files(self):
        """Return what a user sees in each file."""
        contents = {}
        for directory in (self.path / run.name for run in self.runs):
            contents[directory.name] = read_manifest(ExportLayout(directory, directory.name)).get_labels()
            for path in (*directory.glob("[!.]*.*"), *directory.glob("*_attachments/[!.]*")):
                contents[str(path.relative_to(self.path))] = read_file(path)
        return contents


def read_file(path):
    if path.suffix == ".h5":
        with h5py.File(path, locking=False) as file:
            return dict(iter_hdf5_values(file["entry"], ""))
    if path.name.endswith(".index.json"):
        return json.loads(path.read_bytes())["results"]
    return hashlib.sha256(path.read_bytes()).hexdigest()


def iter_hdf5_values(item, path):
    yield f"{path}@", {name: repr(value) for name, value in item.attrs.items() if name not in VARYING_NAMES}
    if isinstance(item, h5py.Dataset):
        value = item[()]
        yield path, repr(value.tolist() if hasattr(value, "tolist") else value)
    else:
        for name in item.keys() - VARYING_NAMES - {"wedges", "instrument"}:
            yield from iter_hdf5_values(item[name], f"{path}/{name}")


def run_shift(path, faults, phase, failing_call=None, is_permanent=False):
    """The fault is active while the files are first written, or while a new slot updates them. Return the files."""
    shift = Shift(path)
    shift.start_slot()
    if phase == "update":
        shift.run_jobs(stops_at_error=False)
        shift.change_label()
        shift.start_slot()
        shift.admin.save_frames(shift.run, [4])
    faults.watch_directory(path, failing_call, is_permanent)
    can_recover = not is_permanent or failing_call.operation == "read"
    is_archived = shift.run_jobs(stops_at_error=not can_recover)
    calls, failure_count = list(faults.calls), faults.failure_count
    faults.watch_directory(None)
    assert failure_count or failing_call is None
    if not is_archived:
        shift.run_jobs(stops_at_error=False)
    contents = shift.read_files()
    shutil.rmtree(path)
    return contents, calls


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
@pytest.mark.parametrize("phase", ["creation", "update"])
def test_disk_error_gives_right_files_or_a_visible_error(tmp_path, monkeypatch, phase, shard):
    monkeypatch.setattr(harness_module, "create_rows", create_rows)
    monkeypatch.setattr(jobs.Slot, "_renew_lease", lambda *_: contextlib.nullcontext())
    monkeypatch.setattr(fenced_file, "IDLE_WRITER_TIMEOUT", 0)
    faults, path = DiskFaults(monkeypatch), tmp_path / "archive"
    expected_contents, calls = run_shift(path, faults, phase)
    assert {call.operation for call in calls} == {"read", "write", "sync", "close"}
    calls = [call for call in calls if call.file_kind.startswith(("/run/", "/again/"))]
    cases = [(call, is_permanent) for call in calls for is_permanent in (False, True)]
    for case in cases[shard * CASE_INTERVAL :: SHARD_COUNT * CASE_INTERVAL]:
        print(case)  # The output of a failure then ends with its case.
        assert run_shift(path, faults, phase, *case)[0] == expected_contents


def test_scan_finds_a_file_again_after_a_transient_read_error(tmp_path, monkeypatch):
    add_frames(directory := create_directory(tmp_path / "run"), range(WEDGE_SIZE))
    with monkeypatch.context() as patch:
        patch.setattr(wedge_file, "verify_checksum", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        assert list(directory.regenerate_derived_files().frames) == []
    assert list(directory.regenerate_derived_files().frames) == list(range(WEDGE_SIZE))


def test_read_error_in_the_stubs_does_not_get_their_file_replaced(tmp_path, monkeypatch):
    def read_dataset(dataset, selection, read=h5py.Dataset.__getitem__):
        if dataset.name == wedge_file.STUBS_PATH:
            raise OSError(errno.EIO, "Input/output error")
        return read(dataset, selection)

    stub = wedge_file.FrameStub.create(1, create_frame(1))
    add_frames(directory := create_directory(tmp_path / "run"), [0], stubs=[stub])
    with monkeypatch.context() as patch:
        patch.setattr(h5py.Dataset, "__getitem__", read_dataset)
        add_frames(directory, [2])
    wedge = directory.read_wedge(0)
    assert (list(wedge.frames), list(wedge.stub_frames)) == ([0, 2], [1])


def fail_reads(monkeypatch, directory, fails_read):
    """Each read below `directory` fails if `fails_read` is true for its index. Return the counter of the reads."""
    faults, indexes = DiskFaults(monkeypatch), itertools.count()

    def check_call(operation, path):
        if operation == "read" and path.startswith(str(directory)) and fails_read(next(indexes)):
            raise OSError(errno.EIO, "Input/output error")

    faults.watch_directory(directory)
    faults.check_call = check_call
    return indexes


def test_wedge_is_written_at_the_first_attempt_although_every_second_read_fails(tmp_path, monkeypatch):
    directory = create_directory(tmp_path / "Ångström")
    fail_reads(monkeypatch, directory.path, lambda index: index % 2)
    add_frames(directory, range(WEDGE_SIZE))
    assert list(directory.iter_frames(0)) == [(number, create_frame(number)) for number in range(WEDGE_SIZE)]


def test_lasting_error_in_any_read_of_a_wedge_file_fails_its_verification(tmp_path, monkeypatch):
    add_frames(directory := create_directory(tmp_path / "run"), range(WEDGE_SIZE))
    path = directory.layout.get_wedge_path(0)
    with monkeypatch.context() as patch:
        indexes = fail_reads(patch, tmp_path, lambda index: False)
        assert len(read_back_file(path)[0]) == WEDGE_SIZE
    read_count = next(indexes)
    assert read_count > 30, "HDF5's own reads are not among them"
    for first_index in range(read_count):
        with monkeypatch.context() as patch:
            fail_reads(patch, tmp_path, partial(operator.le, first_index))
            assert read_back_file(path)[0] == set()


def test_slot_waits_only_after_several_failures_in_a_row(monkeypatch):
    errors = [StorageError("fdatasync failed")]
    outcomes, delays = [*errors * 3, [None], *errors * 5, [None]], []
    client, settings = Mock(**{"registry.call_any.return_value": Mock(control.WedgeJob)}), Mock(control.ArchiveSettings)
    destination = Mock(**{"find_marker_conflict.return_value": "", "describe_unconfirmed_mount.return_value": ""})
    monkeypatch.setattr(jobs, "time", Mock(sleep=delays.append))
    monkeypatch.setattr(jobs.Slot, "_run_job", Mock(side_effect=outcomes))
    list(itertools.islice(jobs.Slot(client, settings, destination).iter_outcomes(), 2))
    assert delays == [0.25, 0.5]
