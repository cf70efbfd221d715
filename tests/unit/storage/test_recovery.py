"""Startup on torn, corrupt and foreign files."""

import errno
import os
import random
import resource
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import msgspec
import pytest

from tests.unit.storage.harness import (
    OBJECTS,
    RecordingStore,
    create_failing_call,
    create_records,
    flip_bit,
    get_segment_paths,
)
from wedgeline.errors import ConfigurationError
from wedgeline.protocol.records import ROW
from wedgeline.storage import layout
from wedgeline.storage.layout import ALIGNMENT

BATCHES = [create_records(range(first, first + 2), 3000) for first in range(0, 8, 2)]
RECORDS = create_records(range(8), 3000)
ENTRY_SIZE = layout.get_entry_size(2, 6000)
FUZZ_MEMORY_LIMIT = 2 << 30
FUZZ_TIMEOUT = 300


class Sample(NamedTuple):
    """One segment of BATCHES, before and after it was finalized."""

    path: Path
    open_data: bytes
    finalized_data: bytes
    locations: dict

    @classmethod
    def create(cls, directory):
        with RecordingStore(directory) as store:
            for records in BATCHES:
                store.write_records(OBJECTS, records)
            (path,) = get_segment_paths(directory)
            open_data, locations = path.read_bytes(), store.get_locations(OBJECTS)
        return cls(path, open_data, path.read_bytes(), locations)

    def recover_numbers(self, data):
        """Return the numbers that survive a start and a scan. Their bytes are right, and a restart keeps them."""
        self.path.write_bytes(data)
        self.path.with_suffix(".quarantined").unlink(missing_ok=True)
        with RecordingStore(self.path.parent) as store:
            list(store.scan(OBJECTS.collection_id))
            records = store.read_records(OBJECTS)
            assert store.get_space().problem is None
        assert records.items() <= RECORDS.items()
        with RecordingStore(self.path.parent) as store:
            assert store.read_records(OBJECTS) == records
        return set(records)


@pytest.fixture
def sample(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fdatasync", lambda _: None)  # Hundreds of starts, none of which needs durability.
    monkeypatch.setattr(os, "fsync", lambda _: None)
    return Sample.create(tmp_path)


def invert_byte(data, offset):
    return data[:offset] + bytes([data[offset] ^ 0xFF]) + data[offset + 1 :]


@pytest.mark.parametrize("is_preallocated", [False, True])
def test_torn_tail_keeps_exactly_the_complete_records(sample, is_preallocated):
    ends = {number: location.offset + location.size for number, location in sample.locations.items()}
    boundaries = {*range(0, len(sample.finalized_data), 512), *ends.values(), *(end - 1 for end in ends.values())}
    for size in sorted(boundaries):
        data = sample.finalized_data[:size].ljust(len(sample.open_data) if is_preallocated else 0, b"\0")
        sample.path.write_bytes(data)
        with RecordingStore(sample.path.parent) as store:  # Without a scan: startup itself must reject torn records.
            assert store.read_records(OBJECTS) == {number: RECORDS[number] for number in ends if ends[number] <= size}


def test_corrupt_header_byte_loses_only_that_entry(sample):
    for offset in range(ENTRY_SIZE, ENTRY_SIZE + layout.ENTRY_HEADER_SIZE + 2 * ROW.size):
        assert sample.recover_numbers(invert_byte(sample.open_data, offset)) == set(RECORDS) - set(BATCHES[1])


def test_corrupt_header_in_finalized_segment_loses_nothing(sample):
    assert sample.recover_numbers(invert_byte(sample.finalized_data, ENTRY_SIZE)) == set(RECORDS)


def test_corrupt_index_loses_nothing_and_is_rewritten(sample):
    for offset in range(len(sample.finalized_data) - 260, len(sample.finalized_data), 3):
        assert sample.recover_numbers(invert_byte(sample.finalized_data, offset)) == set(RECORDS)
        assert layout.INDEX_MAGIC in sample.path.read_bytes()[-layout.FOOTER_SIZE :]


def test_entry_copied_to_another_offset_or_segment_is_not_an_entry(sample, tmp_path):
    assert sample.recover_numbers(bytes(ALIGNMENT) + sample.open_data) == set()
    assert sample.recover_numbers(Sample.create(tmp_path / "other").open_data) == set()


def test_tail_that_cannot_be_synced_is_not_advertised(sample, monkeypatch):
    sample.path.write_bytes(sample.open_data)
    monkeypatch.setattr(os, "fdatasync", create_failing_call(errno.EIO))
    with RecordingStore(sample.path.parent) as store:
        assert not store.get_inventory()
        assert "fdatasync" in store.get_space().problem


def test_full_disk_does_not_prevent_recovery(sample, monkeypatch):
    monkeypatch.setattr(os, "pwritev", create_failing_call(errno.ENOSPC))
    assert sample.recover_numbers(sample.open_data) == set(RECORDS)


@pytest.mark.parametrize("structure", ["metadata", "entry", "index"])
def test_unknown_version_is_refused_and_left_unchanged(tmp_path, monkeypatch, structure):
    with monkeypatch.context() as patch:
        if structure == "metadata":
            patch.setattr(layout, "FORMAT_VERSION", 2)
        with RecordingStore(tmp_path) as store:
            patch.setattr(layout, "FORMAT_VERSION", 2)
            store.write_records(OBJECTS, {0: b"a"})
    (path,) = get_segment_paths(tmp_path)
    if structure == "entry":
        os.truncate(path, ALIGNMENT)
    data = path.read_bytes()
    with pytest.raises(ConfigurationError, match="version is 2, expected 1"):
        RecordingStore(tmp_path)
    assert path.read_bytes() == data


def test_metadata_survives_one_corrupt_copy_but_not_two(sample):
    directory = sample.path.parent
    for offset in (4, ALIGNMENT + 30):
        flip_bit(directory / "metadata", offset)
        assert sample.recover_numbers(sample.finalized_data) == set(RECORDS)
    for offset in (4, ALIGNMENT + 30):
        flip_bit(directory / "metadata", offset)
    with RecordingStore(directory) as store:
        assert "corrupt" in store.get_space().problem
    assert sample.path.read_bytes() == sample.finalized_data


def fuzz_recovery(directory):
    os.fdatasync = os.fsync = lambda _: None
    sample = Sample.create(directory)
    for seed in range(400):
        generator = random.Random(seed)
        original = generator.choice([sample.open_data, sample.finalized_data])
        data = bytearray(original)
        for _ in range(generator.randint(1, 4)):
            block_offset = generator.randrange(0, len(sample.finalized_data) + 1, ALIGNMENT)
            offset = max(0, block_offset + generator.randint(-200, 100))
            size = generator.choice([1, 4, 8, 512, ALIGNMENT])
            source = generator.randrange(0, len(sample.finalized_data), ALIGNMENT)
            patches = [generator.randbytes(size), bytes(size), b"\xff" * size, original[source : source + size], b""]
            data[offset : offset + size if generator.random() < 0.9 else None] = generator.choice(patches)
        intact = {
            number
            for offset, records in zip(range(0, 4 * ENTRY_SIZE, ENTRY_SIZE), BATCHES, strict=True)
            if data[offset : offset + ENTRY_SIZE] == original[offset : offset + ENTRY_SIZE]
            for number in records
        }
        assert sample.recover_numbers(data) >= intact, f"seed {seed}"


def test_fuzzed_segment_keeps_intact_entries_and_yields_no_wrong_bytes(tmp_path, pytestconfig):
    subprocess.run(
        [sys.executable, "-m", "tests.unit.storage.test_recovery", tmp_path],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        timeout=FUZZ_TIMEOUT,
        check=True,
    )


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_DATA, (FUZZ_MEMORY_LIMIT, FUZZ_MEMORY_LIMIT))
    fuzz_recovery(Path(sys.argv[1]))


def test_metadata_larger_than_one_block_survives_one_corrupt_copy(tmp_path):
    registry_ids = [f"registry{index}" for index in range(512)]
    with RecordingStore(tmp_path) as store:
        (directory,) = store._directories
        directory.save_metadata(msgspec.structs.replace(directory.metadata, earlier_registry_ids=registry_ids))
    flip_bit(tmp_path / "metadata", 100)
    with RecordingStore(tmp_path) as store:
        assert (store.get_space().problem, store._directories[0].metadata.earlier_registry_ids) == (None, registry_ids)
