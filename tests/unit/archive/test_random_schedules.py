"""The real archive jobs under random schedules, with a disorderly operator.

The operator sends frames in any order and again, reprocesses, takes snapshots, copies them back, deletes files and
whole directories, and kills and pauses slots and the coordinator, all in the middle of jobs. A released frame may leave
the record files only by a deletion. In the end, with the deleted files put back, every file shows every frame.
"""

import logging
import os
import random
import shutil
import subprocess

import h5py
import msgspec
import pytest
from pyroaring import BitMap

from tests.support.run_directories import MASK_VALUE, WEDGE_SIZE, create_frame
from tests.unit.archive.scheduled_slots import HarnessClient, SlotThread, install_scheduling_points
from tests.unit.archive.test_backups import COPY_OPTIONS
from tests.unit.registry import harness as harness_module
from tests.unit.registry.test_archiving import set_free_bytes
from wedgeline.client.run import Run
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import compute_checksum, decode_bitmap, unpack_rows

WEDGE_COUNT = 3
FRAME_COUNT = WEDGE_COUNT * WEDGE_SIZE - 1
OPERATION_COUNT = 40
SEED_COUNT = int(os.environ.get("WEDGELINE_ARCHIVE_SEED_COUNT", "8"))
OPERATION_WEIGHTS = {
    "send_frames": 6,
    "commit_result": 4,
    "reprocess_run": 1,
    "take_snapshot": 4,
    "copy_snapshot": 4,
    "delete_files": 2,
    "kill_slot": 1,
    "pause_slot": 1,
    "restart_coordinator": 1,
}


def create_rows(numbers, _salt=0):
    return [(number, len(create_frame(number)), compute_checksum(create_frame(number))) for number in numbers]


class Operator:
    def __init__(self, root, seed):
        self.random, self.root, self.path = random.Random(seed), root, root / "archive"
        self.keeps_only_hits = seed % 4 == 3
        self.harness = harness_module.Harness(scrub_interval=1.0)
        self.payloads = {row[2]: create_frame(row[0]) for row in create_rows(range(FRAME_COUNT))}
        self.client = HarnessClient(self.harness, self.payloads)
        self.admin = self.client.connection
        self.runs = [self.admin.create_run(wedge_size=WEDGE_SIZE)]
        self.admin.finish_run(self.runs[0], FRAME_COUNT)
        self.slots, self.killed_slots = [self.start_slot() for _ in range(2)], []
        self.snapshot_paths, self.deletion_snapshot_paths = [], []
        self.sent_frames, self.deleted_frames = BitMap(), BitMap()
        set_free_bytes(self.harness, 10**8)

    def start_slot(self):
        return SlotThread(HarnessClient(self.harness, self.payloads), self.path, self.keeps_only_hits)

    def run_slots(self, step_count, slots=None):
        for step in range(step_count):
            self.random.choice(slots or self.slots).run_step()
            if step % 4 == 3:
                self.harness.advance_time(harness_module.STEP)

    def get_exports(self):
        return self.admin.wait_for_reply(control.GetExports(self.runs[0].run_id))

    def find_stored_frames(self, list_paths=list_record_paths):
        layouts = [ExportLayout(self.path / run.name, run.name, "run") for run in self.runs]
        paths = [path for layout in layouts for index in range(WEDGE_COUNT) for path in list_paths(layout, index)]
        frames = (frame for path in paths for frame in iter_intact_frames(path))
        return BitMap(number for number, payload in frames if payload == create_frame(number))

    def find_absent_frames(self):
        """Return the released frames that no record file has."""
        exports = self.get_exports()
        return (
            decode_bitmap(exports.released_frames) - decode_bitmap(exports.discarded_frames) - self.find_stored_frames()
        )

    # Operations

    def send_frames(self, numbers=None):
        if numbers is None:
            wedge = range(FRAME_COUNT)[self.random.randrange(WEDGE_COUNT) * WEDGE_SIZE :][:WEDGE_SIZE]
            numbers = sorted(self.random.sample(wedge, self.random.choice([1, 2, len(wedge)])))
        self.admin.save_frames(self.runs[0], numbers)
        self.sent_frames.update(numbers)

    def commit_result(self):
        if not isinstance(grant := self.admin.claim_wedge(), control.Grant):
            return False
        payload = b"%d;" % grant.wedge_index
        self.payloads[compute_checksum(payload)] = payload
        hit_frames = BitMap([grant.wedge_index * WEDGE_SIZE]) & BitMap(row[0] for row in unpack_rows(grant.table))
        commit = self.admin.format_commit(grant, payload)
        self.admin.wait_for_reply(msgspec.structs.replace(commit, hit_frames=hit_frames.serialize()))
        return True

    def reprocess_run(self):
        if len(self.runs) == 1:
            self.runs.append(self.admin.create_run("again", WEDGE_SIZE, source=self.runs[0]))

    def take_snapshot(self):
        self.snapshot_paths.append(self.root / f"snapshot-{len(self.snapshot_paths)}")
        subprocess.run(["cp", "-a", self.path, self.snapshot_paths[-1]], check=True)

    def copy_snapshot(self, path=None):
        if self.snapshot_paths:
            source = f"{path or self.random.choice(self.snapshot_paths)}/."
            subprocess.run(["cp", *self.random.choice(COPY_OPTIONS), source, self.path], check=True)

    def delete_files(self):
        if paths := sorted(path for path in self.path.rglob("*") if "/." not in str(path.relative_to(self.root))):
            self.take_snapshot()
            self.deletion_snapshot_paths.append(self.snapshot_paths[-1])
            path, old_frames = self.random.choice([self.random.choice(paths), paths[0]]), self.find_stored_frames()
            shutil.rmtree(path) if path.is_dir() else path.unlink()
            self.deleted_frames |= old_frames - self.find_stored_frames()

    def kill_slot(self):
        self.killed_slots.append(self.slots.pop(self.random.randrange(len(self.slots))))
        self.killed_slots[-1].client.connection.disconnect()
        self.slots.append(self.start_slot())

    def pause_slot(self):
        self.harness.advance_time(ARCHIVE_LEASE_DURATION + 1)
        self.run_slots(60, [self.random.choice(self.slots)])

    def restart_coordinator(self):
        self.harness.restart_coordinator()

    # The end

    def run_until(self, condition, description):
        for _ in range(150):
            if condition():
                return
            self.run_slots(40)
            self.harness.advance_time(0.5)
        pytest.fail(f"{description}: {[self.admin.get_status(run).summary for run in self.runs]}")

    def is_archived(self):
        while self.commit_result():
            pass
        return all(self.admin.get_status(run).is_archived for run in self.runs)

    def has_current_files(self):
        discarded_frames = decode_bitmap(self.get_exports().discarded_frames)
        expected_values = [MASK_VALUE if number in discarded_frames else number for number in range(FRAME_COUNT)]
        for run in self.runs:
            path = self.path / run.name
            results = Run(self.client, self.client, run).list_accepted_results()
            try:
                for name in ("run", run.name):
                    values = [
                        value
                        for index in range(WEDGE_COUNT)
                        for value in read_values(path / f"{name}_data_{index:06d}.h5")
                    ]
                    if values != expected_values:
                        return False
                if read_values(path / f"{run.name}_master.h5") != expected_values:
                    return False
                expected_results = b"".join(b"%d;" % index for index in sorted(each.wedge_index for each in results))
                if (path / f"{run.name}_results.bin").read_bytes() != expected_results:
                    return False
            except (OSError, KeyError):
                return False
        return True


def read_values(path):
    with h5py.File(path, locking=False) as file:
        return file["/entry/data/data"][:, 0, 0].tolist()


@pytest.fixture
def operator(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(harness_module, "create_rows", create_rows)
    install_scheduling_points(monkeypatch)
    yield (operator := Operator(tmp_path, seed))
    for slot in operator.slots + operator.killed_slots:
        slot.stop()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_schedule_loses_a_released_frame(operator, caplog):
    for name in operator.random.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()), k=OPERATION_COUNT):
        getattr(operator, name)()
        operator.run_slots(operator.random.choice([1, 5, 20, 60]))
        assert not operator.find_absent_frames() - operator.deleted_frames, name
        operator.deleted_frames -= operator.find_stored_frames(ExportLayout.list_data_paths)
    if unsent_frames := list(BitMap(range(FRAME_COUNT)) - operator.sent_frames):
        operator.send_frames(unsent_frames)
    for path in operator.deletion_snapshot_paths:
        operator.copy_snapshot(path)
        operator.run_slots(600)
    operator.run_until(lambda: operator.is_archived() and operator.has_current_files(), "the files are not current")
    assert not operator.find_absent_frames()
    assert operator.get_exports().released_frames != control.EMPTY_BITMAP
    assert not [record for record in caplog.records if record.levelno >= logging.ERROR]
