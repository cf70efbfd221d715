"""A copy that recovery finds twice is dropped only after the other one has been read."""

import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import FRAMES, RecordingStore, create_records, flip_bit, get_segment_paths
from wedgeline.storage import store as store_module

SIZE = 100_000
RECORDS = create_records(range(6), SIZE)


@pytest.fixture(params=[0, 1 << 30], ids=["in-background", "at-startup"], autouse=True)
def startup_read_size(request, monkeypatch):
    monkeypatch.setattr(store_module, "STARTUP_READ_SIZE", request.param)


def write_directory(directory, corrupt_numbers=(), records=RECORDS):
    """Return the path and the offsets of the corrupted bytes."""
    with RecordingStore(directory) as store:
        for number, payload in records.items():
            store.write_records(FRAMES, {number: payload})
        locations = store.get_locations(FRAMES)
        paths = {number: store._catalog.get_segment(location.segment_id).path for number, location in locations.items()}
    corruptions = [(paths[number], locations[number].offset) for number in corrupt_numbers]
    for corruption in corruptions:
        flip_bit(*corruption)
    return corruptions


def test_valid_copy_of_each_record_stays_when_a_disk_is_moved_to_another_receiver(tmp_path):
    write_directory(tmp_path / "a", [0, 1])
    write_directory(tmp_path / "b", [2, 3])
    for _ in range(2):
        with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
            list(store.retry_unreadable_records())
            store.flush_changes()
            assert (store.read_records(FRAMES), store.get_quarantined()) == (RECORDS, {})
            assert store.reported[FRAMES] == BitMap(RECORDS)
            assert store.get_space().used_bytes < 7 * SIZE


def test_both_copies_stay_while_neither_is_valid(tmp_path):
    corruptions = [write_directory(tmp_path / name, [2]) for name in "ab"]
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        list(store.retry_unreadable_records())
        assert store.get_quarantined() == {FRAMES: BitMap([2])}
    for name, (corruption,) in zip("ab", corruptions, strict=True):
        flip_bit(*corruption)
        with RecordingStore(tmp_path / name) as store:
            assert store.request_records(FRAMES, {2: RECORDS[2]}) == {2: RECORDS[2]}


def test_copy_with_other_bytes_proves_nothing(tmp_path):
    all_records = {"a": {0: b"a" * SIZE}, "b": {0: b"b" * SIZE}}
    for name, records in all_records.items():
        write_directory(tmp_path / name, records=records)
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        list(store.retry_unreadable_records())
    for name, records in all_records.items():
        with RecordingStore(tmp_path / name) as store:
            assert store.read_records(FRAMES) == records


def test_drop_removes_the_duplicates_too(tmp_path):
    for name in "ab":
        write_directory(tmp_path / name)
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        assert store.drop_records(FRAMES, BitMap(RECORDS), store.disk_ids) == BitMap(RECORDS)
    assert not get_segment_paths(tmp_path / "a") + get_segment_paths(tmp_path / "b")
