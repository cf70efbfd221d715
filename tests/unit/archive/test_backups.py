"""Copying any earlier snapshot over an archive loses no record, and leaves no wrong derived file.

A run and its stage get frames and results, while an operator deletes files and copies snapshots back. There is a
snapshot of every step, and in the end each of them is copied over the archive.
"""

import random
import shutil
import subprocess

import h5py
import pytest

from tests.support.run_directories import (
    MASK_VALUE,
    WEDGE_SIZE,
    add_frames,
    create_directory,
    create_frame,
    create_result,
    read_frame_numbers,
)
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.wedge_file import FrameStub

WEDGE_COUNT = 2
FRAME_COUNT = WEDGE_COUNT * WEDGE_SIZE
SEQUENCE_COUNT = 12
STEP_SEQUENCES = (
    ["add_frames"],
    ["add_frames", "add_result", "run_job"],
    ["add_frames", "copy_snapshot"],
    ["delete_files", "add_frames", "copy_snapshot"],
    ["delete_files", "copy_snapshot", "run_job"],
)
# `cp` writes through the inode of an existing name. With `--remove-destination` it replaces names, as rsync does.
COPY_OPTIONS = (["-Rf"], ["-af"], ["-a", "--remove-destination"])


class Archive:
    def __init__(self, root, seed):
        self.random = random.Random(seed)
        self.root, self.path = root, root / "archive"
        self.path.mkdir()
        self.history = LinkHistory()  # The registry keeps this and the next.
        self.generation = 0
        self.snapshot_paths = []
        self.open_directories()

    def open_directories(self):
        self.run = create_directory(self.path / "run")
        self.stage = create_directory(self.path / "run.stage", name="run.stage", run_id=2, original_name="run")

    def list_records(self):
        records = set()
        for directory in (self.run, self.stage):
            wedges = [directory.read_wedge(index) for index in range(WEDGE_COUNT)]
            name = directory.descriptor.name
            records |= {(name, "frame", number) for wedge in wedges for number in wedge.frames}
            records |= {(name, "metadata", number) for wedge in wedges for number in wedge.frames | wedge.stub_frames}
            records |= {(name, "result", entry.wedge_index) for entry, _ in directory.open_results().iter_results()}
        return records

    def add_frames(self):
        wedge_index = self.random.randrange(WEDGE_COUNT)
        numbers = range(wedge_index * WEDGE_SIZE, (wedge_index + 1) * WEDGE_SIZE)
        chosen = self.random.sample(numbers, self.random.choice([1, 2, WEDGE_SIZE, WEDGE_SIZE]))
        stubs = [
            FrameStub.create(n, create_frame(n)) for n in numbers if n not in chosen and self.random.random() < 0.3
        ]
        assert set(chosen) <= set(add_frames(self.run, chosen, stubs=stubs, history=self.history).frames)
        self.stage.link_wedge_files(self.run.layout, [wedge_index], self.history)

    def add_result(self):
        self.run.add_results([create_result(self.random.randrange(20))])

    def take_snapshot(self):
        self.snapshot_paths.append(self.root / f"snapshot-{len(self.snapshot_paths)}")
        subprocess.run(["cp", "-a", self.path, self.snapshot_paths[-1]], check=True)

    def copy_snapshot(self, path=None):
        if self.snapshot_paths:
            source = f"{path or self.random.choice(self.snapshot_paths)}/."
            subprocess.run(["cp", *self.random.choice(COPY_OPTIONS), source, self.path], check=True)

    def delete_files(self):
        path = self.random.choice([self.run.path, self.run.path, self.stage.path])
        if self.random.random() < 0.5:
            shutil.rmtree(path)
        else:
            self.random.choice(sorted(path.rglob("*.h5")) or [path / "absent"]).unlink(missing_ok=True)
        self.open_directories()

    def run_job(self):
        """Regenerate the derived files, and check that they show exactly the record files."""
        self.generation += 1
        for directory in (self.run, self.stage):
            manifest = Manifest(descriptor=directory.descriptor, frame_count=FRAME_COUNT)
            directory.write_manifest(manifest, self.generation)
            directory.regenerate_derived_files(self.history)
            numbers = read_frame_numbers(directory)
            expected_values = [number if number in numbers else MASK_VALUE for number in range(FRAME_COUNT)]
            if numbers:
                assert read_values(directory.layout.master_path) == expected_values
            for index in {number // WEDGE_SIZE for number in numbers}:
                path = directory.path / f"{directory.descriptor.name}_data_{index:06d}.h5"
                assert read_values(path) == expected_values[index * WEDGE_SIZE :][:WEDGE_SIZE]
        if results := list(self.run.open_results().iter_results()):
            assert self.run.layout.results_path.read_bytes() == b"".join(payload for _, payload in results)


def read_values(path):
    with h5py.File(path) as file:
        return file["/entry/data/data"][:, 0, 0].tolist()


@pytest.mark.parametrize("seed", range(12))
def test_copying_any_earlier_snapshot_loses_no_record(tmp_path, seed):
    archive = Archive(tmp_path, seed)
    # A record that a snapshot has brought back after its loss counts once a job has seen it.
    expected_records = set()
    for step in [step for steps in archive.random.choices(STEP_SEQUENCES, k=SEQUENCE_COUNT) for step in steps]:
        previous_records = archive.list_records()
        getattr(archive, step)()
        records = archive.list_records()
        if step == "delete_files":
            expected_records &= records
        assert expected_records <= records, step
        if step == "run_job":
            assert previous_records <= records
            expected_records = records
        elif step != "copy_snapshot":
            expected_records |= records - previous_records
        archive.take_snapshot()
    for path in archive.snapshot_paths:
        archive.copy_snapshot(path)
        assert expected_records <= archive.list_records(), "copy_snapshot"
    archive.run_job()
    assert expected_records <= archive.list_records()
