"""Dropping records, and the return of their space."""

import errno
import os
import random
import shutil
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from tests.support.containers import count_entries
from tests.unit.storage.harness import (
    FRAMES,
    OBJECTS,
    TIMEOUT,
    RecordingStore,
    SyncGate,
    create_failing_call,
    create_records,
    flip_bit,
    get_segment_paths,
)
from wedgeline.errors import DiskFullError
from wedgeline.storage import catalog, files, segment

SIZE = 100_000


def drop_numbers(store, series, numbers):
    return set(store.drop_records(series, BitMap(numbers), store.disk_ids))


def write_singly(store, series, records, **options):
    for number, payload in records.items():
        store.write_records(series, {number: payload}, **options)


def get_allocated_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in get_segment_paths(directory))


def test_drop_frees_space_and_survives_crash_and_clean_stop(store, tmp_path):
    write_singly(store, FRAMES, create_records(range(10), SIZE))
    store.write_records(FRAMES, create_records(range(10, 20), SIZE))
    dropped = set(range(20)) - {3, 15}
    assert drop_numbers(store, FRAMES, dropped | {99}) == dropped
    assert store.reported[FRAMES] == BitMap([3, 15])
    assert 2 * SIZE < store.get_space().used_bytes < 2.5 * SIZE
    crashed = store.copy_open_directory(tmp_path / "crashed")
    store.close()
    assert get_allocated_bytes(store.directory) < 2.5 * SIZE
    for directory in (store.directory, crashed, crashed):
        with RecordingStore(directory) as reopened:
            assert reopened.read_records(FRAMES) == create_records([3, 15], SIZE)
            assert 2 * SIZE < reopened.get_space().used_bytes < 2.5 * SIZE


def test_drop_applies_only_to_the_named_disk(tmp_path):
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        disk_ids = {number: store.write_records(FRAMES, {number: b"a"}).disk_id for number in range(10)}
        assert not store.drop_records(FRAMES, BitMap(range(10)), ["a replaced disk"])
        dropped = store.drop_records(FRAMES, BitMap(range(10)), [disk_ids[0]])
        assert set(dropped) == {number for number in disk_ids if disk_ids[number] == disk_ids[0]}
        assert set(store.read_records(FRAMES)) == set(range(10)) - set(dropped) != set()


def test_dropping_everything_leaves_no_file_and_no_index(store):
    store.write_records(FRAMES, create_records(range(16_380, 16_390)))
    store.close()
    with RecordingStore(store.directory) as reopened:
        drop_numbers(reopened, FRAMES, range(16_382))
        drop_numbers(reopened, FRAMES, range(20_000))
        assert (reopened.get_collection_ids(), reopened.get_space().used_bytes) == ([], 0)
        assert {path.name for path in store.directory.iterdir()} == {"metadata", "ballast"}


def test_repair_copies_have_segments_of_their_own(store):
    segment_ids = [store.write_records(FRAMES, {n: b"a"}, is_repair=n % 2 == 1).segment_id for n in range(20)]
    assert set(segment_ids[::2]).isdisjoint(segment_ids[1::2])


@pytest.mark.parametrize("can_punch_holes", [True, False])
def test_run_of_ten_times_the_capacity_fits_when_its_oldest_frames_are_dropped(tmp_path, monkeypatch, can_punch_holes):
    if not can_punch_holes:
        monkeypatch.setattr(files, "punch_hole", create_failing_call(errno.EOPNOTSUPP))
    with RecordingStore(tmp_path, capacity=20 * SIZE) as store:
        for number in range(200):
            store.write_records(FRAMES, create_records([number], SIZE))
            drop_numbers(store, FRAMES, range(max(number - 14, 0)))
        assert store.read_records(FRAMES) == create_records(range(185, 200), SIZE)
        store.flush_changes()
        assert len(get_segment_paths(tmp_path)) <= 17


def test_full_disk_truncates_its_filler_file_to_record_a_drop(store, monkeypatch):
    store.write_records(FRAMES, create_records(range(4), SIZE))
    filler_path, pwritev, fail_call = store.directory / "ballast", os.pwritev, create_failing_call(errno.ENOSPC)
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwritev", lambda *call: (fail_call if filler_path.stat().st_blocks else pwritev)(*call))
        assert drop_numbers(store, FRAMES, [1, 2]) == {1, 2}
    store.close()
    assert filler_path.stat().st_blocks
    with RecordingStore(store.directory) as reopened:
        assert set(reopened.read_records(FRAMES)) == {0, 3}


def test_no_block_is_freed_before_the_drop_is_durable(store, tmp_path, monkeypatch):
    records = create_records(range(4), SIZE)
    write_singly(store, OBJECTS, records)
    with monkeypatch.context() as patch, pytest.raises(DiskFullError):
        patch.setattr(os, "pwritev", create_failing_call(errno.ENOSPC))
        drop_numbers(store, OBJECTS, [1])
    with RecordingStore(store.copy_open_directory(tmp_path / "before")) as reopened:
        assert reopened.read_records(OBJECTS) == records
    store.flush_changes()
    with RecordingStore(store.copy_open_directory(tmp_path / "after")) as reopened:
        assert set(reopened.read_records(OBJECTS)) == {0, 2, 3}


def test_drop_spares_a_record_that_is_being_repeated_or_was_just_confirmed(store, monkeypatch):
    store.write_records(FRAMES, create_records([0, 1]))
    gate = SyncGate(monkeypatch)
    future = store.submit_records(FRAMES, create_records([1, 2]))
    gate.wait_for_call()
    assert drop_numbers(store, FRAMES, range(3)) == {0}
    gate.release.set()
    future.result(TIMEOUT)
    assert drop_numbers(store, FRAMES, range(3)) == set()
    expiry_time = catalog.time.monotonic() + catalog.REPEAT_PROTECTION_SECONDS
    with monkeypatch.context() as patch:
        patch.setattr(catalog.time, "monotonic", lambda: expiry_time)
        assert drop_numbers(store, FRAMES, range(3)) == {1, 2}


def test_older_duplicate_is_freed_at_startup_and_does_not_return_after_a_drop(tmp_path):
    for name, numbers in (("a", [0, 1]), ("b", [1, 2])):
        with RecordingStore(tmp_path / name) as store:
            store.write_records(FRAMES, create_records(numbers, SIZE))
    shutil.copy(*get_segment_paths(tmp_path / "b"), tmp_path / "a")
    with RecordingStore(tmp_path / "a") as store:
        assert store.get_space().used_bytes < 3.5 * SIZE
        drop_numbers(store, FRAMES, [1])
    with RecordingStore(tmp_path / "a") as store:
        assert store.read_records(FRAMES) == create_records([0, 2], SIZE)


def test_entries_around_holes_are_recovered_without_the_trailer(store):
    for first in range(0, 3000, 1000):
        store.write_records(OBJECTS, create_records(range(first, first + 1000), 100))
    drop_numbers(store, OBJECTS, range(1990))
    store.close()
    (path,) = get_segment_paths(store.directory)
    flip_bit(path, path.stat().st_size - 1)
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(OBJECTS) == create_records(range(1990, 3000), 100)


def test_torn_entry_keeps_its_header_while_a_full_disk_has_no_space_for_the_trailer(store, tmp_path, monkeypatch):
    store.write_records(OBJECTS, create_records(range(3), SIZE))
    crashed = store.copy_open_directory(tmp_path / "crashed")
    flip_bit(*get_segment_paths(crashed), store.get_locations(OBJECTS)[2].offset)
    pwritev, fail_call = os.pwritev, create_failing_call(errno.ENOSPC)
    monkeypatch.setattr(os, "pwritev", lambda *call: (fail_call if call[2] > SIZE else pwritev)(*call))
    for _ in range(2):
        with RecordingStore(crashed) as reopened:
            drop_numbers(reopened, OBJECTS, [0])
            assert reopened.read_records(OBJECTS) == create_records([1], SIZE)


@pytest.mark.parametrize("seed", range(8))
def test_random_writes_drops_and_crashes_match_a_set(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(catalog, "REPEAT_PROTECTION_SECONDS", 0)
    monkeypatch.setattr(segment, "MAX_SEGMENT_ENTRY_COUNT", 5)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    monkeypatch.setattr(os, "fsync", lambda _: None)
    generator, expected, directory = random.Random(seed), {}, tmp_path / "0"
    payloads = {n: generator.randbytes(generator.choice([0, 10, 3968, 4096, 20_000])) for n in range(16_364, 16_404)}
    for restart_index in range(1, 7):
        with RecordingStore(directory) as store:
            for _ in range(25):
                assert store.read_records(OBJECTS) == expected
                assert set(store.reported[OBJECTS]) == set(expected)
                numbers = generator.sample(list(payloads), generator.randint(1, 12))
                if generator.random() < 0.5:
                    store.write_records(OBJECTS, records := {number: payloads[number] for number in numbers})
                    expected |= records
                else:
                    assert drop_numbers(store, OBJECTS, numbers) == set(numbers) & set(expected)
                    expected = {number: expected[number] for number in expected.keys() - numbers}
            if generator.random() < 0.5:
                directory = store.copy_open_directory(tmp_path / str(restart_index))


def test_dropped_records_leave_nothing_in_memory(store):
    def write_and_drop_records(numbers):
        for first in numbers[::500]:
            store.write_records(FRAMES, create_records(range(first, first + 500), 10))
            assert len(drop_numbers(store, FRAMES, range(first, first + 500))) == 500
        return count_entries(store._catalog)

    first_counts = write_and_drop_records(range(1000))
    assert not write_and_drop_records(range(1000, 41_000)) - first_counts


def test_protection_of_a_repeat_counts_from_the_next_sync(store, monkeypatch):
    now = 0.0
    monkeypatch.setattr(catalog, "time", SimpleNamespace(monotonic=lambda: now))
    store.write_records(FRAMES, create_records([0, 1]))
    store.record_sync(now)
    now += 1
    store.write_records(FRAMES, create_records([1]))
    store.record_sync(0.0)  # This request preceded the repeat.
    now += 10 * catalog.REPEAT_PROTECTION_SECONDS
    store.record_sync(now)
    assert drop_numbers(store, FRAMES, range(2)) == {0}
    now += catalog.REPEAT_PROTECTION_SECONDS
    assert drop_numbers(store, FRAMES, range(2)) == {1}


def test_repeats_during_a_registry_outage_share_one_entry_and_stay_protected(store):
    records = create_records(range(4))
    store.write_records(FRAMES, records)
    for number in [0, 1, 2] * 5:
        store.write_records(FRAMES, {number: records[number]})
    assert len(store._catalog._repeats) == 1
    assert store.drop_records(FRAMES, BitMap(records), store.disk_ids) == BitMap([3])
