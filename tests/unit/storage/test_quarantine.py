"""Read errors give up no record, and disks that are missing or take no writes."""

import errno
import os
from pathlib import Path

import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import (
    FRAMES,
    OBJECTS,
    RecordingStore,
    create_failing_call,
    create_records,
    get_segment_paths,
)
from wedgeline.errors import ConfigurationError, StorageError
from wedgeline.protocol.messages import Position
from wedgeline.storage import files, mounts
from wedgeline.storage.store import ReadPlan, Store

RECORDS = create_records(range(5), 20_000)
READERS = {
    "read": lambda store, records: set(store.request_records(OBJECTS, records)),
    "scan": lambda store, _: {number for step in store.scan(OBJECTS.collection_id) for number in step.valid},
    "verify": lambda store, records: set(store.verify_records(OBJECTS, BitMap(records))),
}


def fail_reads(patch, should_fail):
    """A failed read overwrites its buffer, as a partial transfer may."""
    preadv = os.preadv

    def read_or_fail(descriptor, buffers, offset):
        if should_fail(range(offset, offset + len(buffers[0]))):
            buffers[0][:] = bytes(len(buffers[0]))
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return preadv(descriptor, buffers, offset)

    patch.setattr(os, "preadv", read_or_fail)


def refuse_writes(patch):
    open_file, fail_call = os.open, create_failing_call(errno.EROFS)
    patch.setattr(os, "pwritev", fail_call)
    patch.setattr(
        os, "open", lambda path, flags, *mode: (fail_call if flags & os.O_ACCMODE else open_file)(path, flags, *mode)
    )


def open_store(*paths):
    return Store(paths, result_reserve=0, capacity=None, on_change=lambda *_: None)


@pytest.mark.parametrize("size", [1000, 9 << 20])
@pytest.mark.parametrize("reader", READERS)
def test_one_failed_read_costs_nothing(store, monkeypatch, reader, size):
    store.write_records(OBJECTS, records := create_records(range(2), size))
    failures = iter([True])
    fail_reads(monkeypatch, lambda _: next(failures, False))
    assert READERS[reader](store, records) == set(store.reported[OBJECTS]) == {0, 1}
    assert store.corrupt_record_count == 0


@pytest.mark.parametrize("second_reader", [*READERS, "retry"])
@pytest.mark.parametrize("reader", READERS)
def test_bad_block_quarantines_its_record_until_a_read_succeeds(store, monkeypatch, reader, second_reader):
    store.write_records(OBJECTS, RECORDS)
    bad_offset = store.get_locations(OBJECTS)[2].offset + 10_000
    with monkeypatch.context() as patch:
        fail_reads(patch, lambda offsets: bad_offset in offsets)
        for _ in range(2):
            assert READERS[reader](store, RECORDS) == set(store.reported[OBJECTS]) == {0, 1, 3, 4}
    assert (store.get_quarantined(), store.corrupt_record_count) == ({OBJECTS: BitMap([2])}, 1)
    store.close()
    with RecordingStore(store.directory) as reopened:
        assert reopened.get_quarantined() == {OBJECTS: BitMap([2])}
        if second_reader == "retry":
            list(reopened.retry_unreadable_records())
        else:
            assert READERS[second_reader](reopened, RECORDS) == set(RECORDS)
        assert set(reopened.reported[OBJECTS]) == set(RECORDS)
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(OBJECTS) == RECORDS


def test_stale_bytes_in_the_buffer_do_not_hide_a_failed_read(store, monkeypatch):
    store.write_records(OBJECTS, RECORDS)
    plan = ReadPlan(store.locate_inventory(OBJECTS))
    buffer = files.allocate_buffer(plan.buffer_size)
    assert store.read(plan, buffer)[1].all()
    monkeypatch.setattr(os, "preadv", create_failing_call(errno.EIO))
    assert not store.read(plan, buffer)[1].any()


@pytest.mark.parametrize("is_finalized", [False, True])
@pytest.mark.parametrize("first_failure", range(6))
def test_records_that_startup_could_not_read_return_without_a_restart(
    store, tmp_path, monkeypatch, is_finalized, first_failure
):
    records = create_records(range(5), 100_000)
    for number, payload in records.items():
        store.write_records(OBJECTS, {number: payload})
    if is_finalized:
        store.close()
    outcomes = iter([False] * first_failure)
    with monkeypatch.context() as patch:
        fail_reads(patch, lambda _: next(outcomes, True))
        reopened = RecordingStore(store.copy_open_directory(tmp_path / "copy"))
    with reopened:
        reopened.write_records(OBJECTS, {3: records[3]})
        dropped = reopened.drop_records(OBJECTS, BitMap([0]), reopened.disk_ids)
        list(reopened.retry_unreadable_records())
        expected = {number: payload for number, payload in records.items() if number not in dropped}
        assert reopened.read_records(OBJECTS) == expected
        assert set(reopened.reported[OBJECTS]) == set(expected)
    with RecordingStore(reopened.directory) as reopened:
        assert reopened.read_records(OBJECTS) == expected


def test_unreadable_list_of_drops_neither_hides_nor_invents_records(store, monkeypatch):
    store.write_records(OBJECTS, RECORDS)
    store.drop_records(OBJECTS, BitMap([1]), store.disk_ids)
    store.close()
    read_bytes, fail_call = Path.read_bytes, create_failing_call(errno.EIO)
    monkeypatch.setattr(Path, "read_bytes", lambda path: (fail_call if path.suffix == ".dropped" else read_bytes)(path))
    with RecordingStore(store.directory) as reopened:
        assert not reopened.get_inventory()
        list(reopened.retry_unreadable_records())
        assert set(reopened.read_records(OBJECTS)) == {0, 2, 3, 4}


@pytest.mark.parametrize("is_finalized", [False, True])
def test_read_only_disk_serves_reads_and_refuses_writes(store, tmp_path, monkeypatch, is_finalized):
    store.bind_registry("registry", Position(1, 1))
    store.write_records(OBJECTS, RECORDS)
    if is_finalized:
        store.close()
    path = store.copy_open_directory(tmp_path / "copy")
    with monkeypatch.context() as patch:
        refuse_writes(patch)
        with RecordingStore(path) as reopened:
            assert (reopened.read_records(OBJECTS), reopened.binding.registry_id) == (RECORDS, "registry")
            reopened.binding.save_position(Position(2, 1))
            assert "Read-only" in reopened.get_space().problem
            assert reopened.lists_failed_disk
            with pytest.raises(StorageError, match="Read-only"):
                reopened.write_records(OBJECTS, RECORDS)


def test_records_of_a_disk_that_fails_a_write_count_again_once_verified(store, monkeypatch):
    store.write_records(OBJECTS, RECORDS)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="Read-only"):
        refuse_writes(patch)
        store.write_records(FRAMES, {0: b"a"})
    assert not store.reported[OBJECTS]
    assert store.request_records(OBJECTS, {0: RECORDS[0]}) == {0: RECORDS[0]}
    list(store.retry_unreadable_records())
    assert store.read_records(OBJECTS) == RECORDS
    store.delete_collection(OBJECTS.collection_id)
    assert not store.get_inventory() and get_segment_paths(store.directory)


def test_missing_directory_is_not_created(tmp_path):
    missing_path = tmp_path / "mount" / "data"
    with pytest.raises(ConfigurationError, match=f"{missing_path} does not exist"):
        open_store(missing_path)
    store = open_store(missing_path, tmp_path)
    store.close()
    assert f"{missing_path} does not exist" in store.get_space().problem
    assert len(store.disk_ids) == 1 and not missing_path.parent.exists()


def test_empty_mount_point_is_refused_while_its_disk_is_not_mounted(tmp_path, monkeypatch):
    (mount_point := tmp_path / "nvme 0").mkdir()
    monkeypatch.setattr(mounts, "CONFIGURATION_DIRECTORY", tmp_path)
    (tmp_path / "fstab").write_text(f"# comment\nUUID=1 / ext4 defaults\nUUID=2\t{tmp_path}/nvme\\0400 ext4 nofail\n")
    with pytest.raises(ConfigurationError, match="is not mounted"):
        open_store(mount_point)
    assert not list(mount_point.iterdir())
    (tmp_path / "fstab").write_text(f"#UUID=2 {tmp_path}/nvme\\0400 ext4 nofail\n")
    open_store(mount_point).close()


@pytest.mark.parametrize("operation", ["append", "bind_registry"])
def test_nothing_is_written_to_the_mount_point_of_a_disk_that_vanishes(store, tmp_path, operation):
    store.directory.rename(tmp_path / "detached")
    store.directory.mkdir()
    if operation == "append":
        with pytest.raises(StorageError):
            store.write_records(FRAMES, {0: b"a"})
    else:
        store.bind_registry("registry", Position(1, 1))
    assert "unmounted or replaced" in store.get_space().problem
    store.close()
    assert not list(store.directory.iterdir())


def test_mount_over_an_open_directory_stops_writes_and_hides_no_record(store, tmp_path, monkeypatch):
    store.write_records(OBJECTS, RECORDS)
    store.directory.rename(tmp_path / "hidden")
    store.directory.mkdir()
    monkeypatch.setattr(mounts, "MOUNTS_PATH", tmp_path / "mounts")
    mounts.MOUNTS_PATH.write_text(f"/dev/sdb {store.directory} ext4 rw 0 0\n")
    store.flush_changes()
    assert f"the mount {store.directory} hides its files on /" in store.get_space().problem
    with pytest.raises(StorageError, match="hides its files"):
        store.write_records(OBJECTS, {9: b"for the open segment"})
    list(store.retry_unreadable_records())
    assert store.get_inventory() == {OBJECTS: BitMap(RECORDS)}
    assert store.request_records(OBJECTS, RECORDS) == RECORDS
    store.close()
    assert not list(store.directory.iterdir())
