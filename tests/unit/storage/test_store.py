"""Appends, lookups, space, directories and concurrency."""

import contextlib
import errno
import os
import random
import shutil
import subprocess
import sys
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from pyroaring import BitMap

from tests.support import wait_until
from tests.unit.storage.harness import (
    FRAMES,
    OBJECTS,
    STALE_BYTE,
    TIMEOUT,
    RecordingStore,
    SyncGate,
    create_records,
    get_rows,
    get_segment_paths,
)
from wedgeline.errors import ConfigurationError, DiskFullError, StorageError
from wedgeline.protocol.control import KnownDisks
from wedgeline.protocol.limits import MAX_BATCH_RECORD_COUNT, MAX_FRAME_SIZE
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import Series, pack_rows
from wedgeline.protocol.tables import view_table
from wedgeline.storage import files, layout, segment, writer
from wedgeline.storage.directory import FILLER_FILE_NAME, FILLER_FILE_SIZE
from wedgeline.storage.store import EntryLocation


def count_open_segments(directory):
    count = 0
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):  # It was closed meanwhile.
            count += os.readlink(f"/proc/self/fd/{name}").startswith(f"{directory}/")
    return count


@pytest.mark.parametrize(
    "records",
    [
        {2**32 - 1: b"last", 9: b"", 0: b"first" * 2000, 70_000: b"", 8: b"x"},
        {3: b""},
        create_records(range(16_000, 16_000 + MAX_BATCH_RECORD_COUNT), size=3),
    ],
    ids=["unsorted", "empty", "most-records"],
)
def test_records_survive_crash_and_clean_stop(store, tmp_path, records):
    store.write_records(FRAMES, records)
    assert store.read_records(FRAMES) == records
    crashed = store.copy_open_directory(tmp_path / "crashed")
    store.close()
    for directory in (store.directory, crashed, crashed):
        with RecordingStore(directory) as reopened:
            assert reopened.read_records(FRAMES) == records
            assert reopened.disk_ids == store.disk_ids


def test_largest_record_is_recovered_and_scanned(store, tmp_path):
    store.write_records(FRAMES, {0: random.Random(0).randbytes(1 << 20) * (MAX_FRAME_SIZE >> 20)})
    store.close()
    (path,) = get_segment_paths(store.directory)
    os.truncate(path, path.stat().st_size - layout.ALIGNMENT)
    with RecordingStore(store.directory) as reopened:
        assert list(reopened.scan(FRAMES.collection_id)) == [(FRAMES, BitMap([0]), BitMap(), MAX_FRAME_SIZE)]
        reopened.delete_collection(FRAMES.collection_id)


def test_entry_location_matches_file_and_stale_bytes_are_cleared(store):
    store.write_records(OBJECTS, {0: b"first"})
    entry = store.write_records(OBJECTS, {1: b"second"})
    location = store.get_locations(OBJECTS)[1]
    assert entry == (store.disk_ids[0], location.segment_id, location.offset - layout.get_payload_offset(1))
    assert STALE_BYTE * 8 not in get_segment_paths(store.directory)[0].read_bytes()


def test_locate_matches_origin_size_and_checksum(store):
    other_session = FRAMES._replace(origin=FRAMES.origin + 1)
    store.write_records(FRAMES, {0: b"a"})
    store.write_records(other_session, {0: b"b", 1: b"c"})
    store.write_records(OBJECTS, {2: b"d"})
    rows = [*get_rows({0: b"a"}), *get_rows({0: b"b", 1: b"c", 2: b"d"})]
    rows += [(0, 2, rows[0][2]), (0, 1, 0)]

    def locate_rows(collection_id, origin):
        return [location[:3] for location in store.locate(collection_id, origin, view_table(pack_rows(rows))).tolist()]

    assert locate_rows(7, None) == rows[:3]
    assert locate_rows(*other_session) == rows[1:3]
    assert locate_rows(*OBJECTS) == rows[3:4]
    assert locate_rows(8, None) == []


def test_describe_returns_first_held_numbers(store):
    store.write_records(FRAMES, create_records([8, 2, 4, 6]))
    assert store.describe(FRAMES, BitMap(range(3, 99)), 2) == pack_rows(get_rows(create_records([4, 6])))
    assert store.describe(OBJECTS, BitMap([2]), 2) == b""


def test_newest_copy_wins_across_segments_directories_and_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr(segment, "MAX_SEGMENT_ENTRY_COUNT", 3)
    generator, expected = random.Random(1), {}
    for _ in range(4):
        with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
            assert store.read_records(FRAMES) == expected
            for _ in range(20):
                numbers = generator.sample(range(16_360, 16_400), generator.randint(1, 4))
                records = {number: generator.randbytes(9) for number in generator.choice([list, sorted])(numbers)}
                store.write_records(FRAMES, records)
                expected |= records
            assert store.read_records(FRAMES) == expected
    assert get_segment_paths(tmp_path / "a") and get_segment_paths(tmp_path / "b")


@pytest.mark.parametrize("table", [b"", b"x" * 17, bytes(16 * 4097), pack_rows([(0, 5000, 0)])], ids=len)
def test_invalid_table_is_refused(store, table):
    future = Future()
    store.append(FRAMES, table, files.allocate_buffer(layout.ALIGNMENT), future.set_result)
    assert "expected" in str(future.result(TIMEOUT))
    assert store.get_space().used_bytes == 0


def test_nothing_is_visible_before_fdatasync_returns(store, monkeypatch):
    gate = SyncGate(monkeypatch)
    future = store.submit_records(FRAMES, {0: b"a"})
    reported_at_completion = Future()
    future.add_done_callback(lambda _: reported_at_completion.set_result(dict(store.reported)))
    gate.wait_for_call()
    assert not future.done() and not store.get_inventory() and not store.reported
    gate.release.set()
    assert reported_at_completion.result(TIMEOUT) == {FRAMES: BitMap([0])}


def test_object_overtakes_frame_backlog_which_commits_in_groups(store, monkeypatch):
    gate = SyncGate(monkeypatch, writer.BULK_THREAD_COUNT)
    for number in range(writer.BULK_THREAD_COUNT):
        store.submit_records(FRAMES, {number: b"blocked"})
        gate.wait_for_call()
    backlog = [store.submit_records(FRAMES, {number: b"queued"}) for number in range(10, 110)]
    store.write_records(OBJECTS, {0: b"result"})
    assert not any(future.done() for future in backlog)
    later_syncs, fdatasync = [], os.fdatasync
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: later_syncs.append(fdatasync(descriptor)))
    gate.release.set()
    assert all(isinstance(future.result(TIMEOUT), EntryLocation) for future in backlog)
    assert len(later_syncs) == 1


def test_close_completes_pending_appends_and_refuses_later_ones(store):
    futures = [store.submit_records(FRAMES, {number: b"a"}) for number in range(50)]
    store.close()
    assert all(isinstance(future.result(0), EntryLocation) for future in futures)
    with pytest.raises(StorageError, match="closed"):
        store.write_records(FRAMES, {0: b"a"})


def test_other_threads_may_use_the_store_after_its_last_append(store):
    store.write_records(FRAMES, {0: b"a", 1: b"b"})
    store.finish_appends()
    store.bind_registry("registry", Position(1, 1))
    store.drop_records(FRAMES, BitMap([0]), store.disk_ids)
    assert store.get_space().problem is None
    assert store.read_records(FRAMES) == {1: b"b"}


def test_reserve_is_for_results_only(tmp_path):
    with RecordingStore(tmp_path, capacity=1_000_000, result_reserve=500_000) as store:
        assert store.get_space() == (0, 500_000, None)
        store.write_records(FRAMES, create_records([0], 400_000))
        records = create_records([1], 400_000)
        for series, options in ((FRAMES, {}), (OBJECTS, {"is_repair": True})):
            with pytest.raises(DiskFullError, match="result_reserve"):
                store.write_records(series, records, **options)
        store.write_records(OBJECTS, records)
        assert store.get_space().free_bytes == 0
        with pytest.raises(DiskFullError):
            store.write_records(OBJECTS, create_records([2], 400_000))
    with RecordingStore(tmp_path, capacity=1_000_000, result_reserve=500_000) as store:
        assert store.get_space().used_bytes == sum(path.stat().st_size for path in get_segment_paths(tmp_path))
        store.delete_collection(FRAMES.collection_id)
        assert store.get_space() == (0, 500_000, None)
        assert not store.get_collection_ids() and not get_segment_paths(tmp_path)


def test_directories_on_one_file_system_share_its_free_space(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fstatvfs", lambda _: os.statvfs_result((1, 1, 0, 0, 100_000, 0, 0, 0, 0, 0)))
    with RecordingStore(tmp_path / "a", tmp_path / "b", result_reserve=30_000) as store:
        assert store.get_space().free_bytes == 70_000
        with pytest.raises(DiskFullError):
            store.write_records(FRAMES, create_records([0], 80_000))


def test_many_collections_hold_few_descriptors_and_little_space(store, monkeypatch):
    monkeypatch.setattr(writer, "MAX_OPEN_SEGMENT_COUNT", 4)
    for collection_id in range(40):
        store.write_records(Series(collection_id, 1), {0: b"tiny"})
    assert count_open_segments(store.directory) <= 5
    monkeypatch.setattr(writer, "IDLE_FINALIZE_SECONDS", 0)
    wait_until(lambda: count_open_segments(store.directory) == 0)
    assert {path.stat().st_size for path in get_segment_paths(store.directory)} == {2 * layout.ALIGNMENT}
    store.write_records(Series(0, 1), {1: b"later"})
    assert store.read_records(Series(0, 1)) == {0: b"tiny", 1: b"later"}


def test_second_process_cannot_open_directory(store):
    program = (
        "import pathlib, sys; from wedgeline.storage.store import Store;"
        "Store([pathlib.Path(sys.argv[1])], result_reserve=0, capacity=None, on_change=print)"
    )
    command = [sys.executable, "-c", program, store.directory]
    assert b"ConfigurationError: cannot lock" in subprocess.run(command, capture_output=True).stderr
    store.close()
    subprocess.run(command, check=True)


def test_registry_state_extends_to_new_directory_and_conflicts_are_refused(tmp_path):
    with RecordingStore(tmp_path / "a") as store:
        assert (store.binding.registry_id, store.binding.seen_position) == (None, Position())
        store.bind_registry("first", Position(2, 5))
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        assert len(set(store.disk_ids)) == 2
    with RecordingStore(tmp_path / "b") as store:
        assert (store.binding.registry_id, store.binding.seen_position) == ("first", Position(2, 5))
    with RecordingStore(tmp_path / "c") as store:
        store.bind_registry("second", Position(1, 1))
    with pytest.raises(ConfigurationError, match="different registries"):
        RecordingStore(tmp_path / "a", tmp_path / "c")
    with pytest.raises(ConfigurationError, match="same disk id"):
        RecordingStore(tmp_path / "a", shutil.copytree(tmp_path / "a", tmp_path / "copy"))


def simulate_full_disk(monkeypatch, directory):
    """Fail each write in `directory` unless its filler file is truncated."""
    write_all = files.write_all

    def write_unless_full(descriptor, *arguments):
        is_in_directory = os.readlink(f"/proc/self/fd/{descriptor}").startswith(f"{directory}/")
        if is_in_directory and (directory / FILLER_FILE_NAME).stat().st_size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_all(descriptor, *arguments)

    monkeypatch.setattr(files, "write_all", write_unless_full)


def test_full_directory_does_not_keep_the_registry_state_from_the_others(tmp_path, monkeypatch):
    with RecordingStore(tmp_path / "full", tmp_path / "free") as store:
        store.bind_registry("registry", Position(1, 1))
        simulate_full_disk(monkeypatch, tmp_path / "full")
        monkeypatch.setattr(store._directories[0], "truncate_filler_file", lambda: None)
        store.binding.save_position(Position(9, 1))
        assert store._directories[0].metadata.seen_position == Position(1, 1)
    with RecordingStore(tmp_path / "free") as store:
        assert store.binding.seen_position == Position(9, 1)


def test_position_of_a_deletion_is_durable_on_a_full_disk_or_else_refused(store, tmp_path, monkeypatch):
    store.bind_registry("registry", Position(1, 1))
    simulate_full_disk(monkeypatch, store.directory)
    store.binding.sync_position(Position(1, 2))
    with RecordingStore(store.copy_open_directory(tmp_path / "copy")) as reopened:
        assert reopened.binding.seen_position == Position(1, 2)
    monkeypatch.setattr(store._directories[0], "truncate_filler_file", lambda: None)
    with pytest.raises(DiskFullError):
        store.binding.sync_position(Position(1, 3))


def test_full_directory_permits_an_added_one_and_stores_its_id(tmp_path, monkeypatch):
    with RecordingStore(tmp_path / "full") as store:
        store.bind_registry("registry", Position(1, 1))
    simulate_full_disk(monkeypatch, tmp_path / "full")
    with RecordingStore(tmp_path / "full", tmp_path / "added") as store:
        store.binding.known_disks = expected_disks = KnownDisks(store.mount_points)
        store.binding.save_position(Position(1, 2))
        assert (tmp_path / "full" / FILLER_FILE_NAME).stat().st_size == FILLER_FILE_SIZE
    for name in ("full", "added"):
        with RecordingStore(tmp_path / name) as store:
            assert (store.binding.registry_id, store.binding.known_disks) == ("registry", expected_disks)


def test_delete_during_append_and_scan_leaves_nothing(store, monkeypatch):
    store.write_records(FRAMES, create_records(range(3), 3 << 20))
    scan = store.scan(FRAMES.collection_id)
    assert next(scan).valid == BitMap([0])
    locations = store.locate_inventory(FRAMES)
    gate = SyncGate(monkeypatch)
    future = store.submit_records(FRAMES, {9: b"late"})
    gate.wait_for_call()
    store.delete_collection(FRAMES.collection_id)
    gate.release.set()
    assert "deleted" in str(future.result(TIMEOUT))
    assert list(scan) == []
    assert store.read_locations(locations) == {}
    assert not store.get_inventory() and not get_segment_paths(store.directory)
    wait_until(lambda: count_open_segments(store.directory) == 0)


def test_concurrent_appends_scans_and_deletes(tmp_path, monkeypatch):
    monkeypatch.setattr(segment, "SEGMENT_SIZE", 100_000)
    deleted_series, is_finished = Series(8, FRAMES.origin), threading.Event()
    batches = [create_records(range(first, first + 4)) for first in range(0, 800, 4)]
    expected = create_records(range(800))

    def scan_and_delete():
        while not is_finished.is_set():
            future = store.submit_records(deleted_series, batches[0])
            assert not any(step.corrupt for collection_id in (7, 8) for step in store.scan(collection_id))
            assert store.read_records(FRAMES).items() <= expected.items()
            store.delete_collection(deleted_series.collection_id)
            future.result(TIMEOUT)  # Bounds the memory of the queued appends while the disk stalls.

    with RecordingStore(tmp_path / "a", tmp_path / "b") as store, ThreadPoolExecutor(8) as pool:
        scanners = [pool.submit(scan_and_delete) for _ in range(2)]
        try:
            list(pool.map(lambda records: store.write_records(FRAMES, records), batches))
        finally:
            is_finished.set()
        for scanner in scanners:
            scanner.result(TIMEOUT)
        assert store.get_inventory() == {FRAMES: store.reported[FRAMES]}
        assert store.corrupt_record_count == 0
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        assert store.get_collection_ids() == [FRAMES.collection_id]
        assert store.read_records(FRAMES) == expected


def test_repeat_that_is_pending_at_a_deletion_fails(store, monkeypatch):
    gate, records = SyncGate(monkeypatch), create_records([0])
    first_future = store.submit_records(FRAMES, records)
    gate.wait_for_call()
    repeat_future = store.submit_records(FRAMES, records)
    store.delete_collection(FRAMES.collection_id)
    gate.release.set()
    assert "deleted" in str(first_future.result(TIMEOUT))
    assert "deleted" in str(repeat_future.result(TIMEOUT))
    assert store.get_collection_ids() == []
