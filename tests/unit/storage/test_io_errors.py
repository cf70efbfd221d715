"""Failing system calls and corrupt payloads in a running store."""

import errno
import os

import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import (
    FRAMES,
    OBJECTS,
    RecordingStore,
    create_failing_call,
    create_records,
    flip_bit,
    get_segment_paths,
)
from wedgeline.errors import ConfigurationError, DiskFullError, StorageError
from wedgeline.storage.layout import ALIGNMENT


@pytest.mark.parametrize(
    ("function", "error_number"),
    [("fdatasync", errno.EIO), ("fdatasync", errno.ENOSPC), ("fsync", errno.EIO), ("pwritev", errno.EIO)],
)
def test_failure_is_not_retried_and_fails_directory(store, monkeypatch, function, error_number):
    store.write_records(OBJECTS, {0: b"saved"})
    calls, fail_call = [], create_failing_call(error_number)
    with monkeypatch.context() as patch:
        patch.setattr(os, function, lambda *arguments: fail_call(calls.append(arguments)))
        for _ in range(2):
            with pytest.raises(StorageError, match=os.strerror(error_number)):
                store.write_records(FRAMES, {1: b"lost"})
        assert str(store.directory) in store.get_space().problem
        assert store.get_space().free_bytes == 0
        assert not store.disk_ids and not store.get_inventory() and not any(store.reported.values())
        store.close()
    assert len(calls) == 1
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(OBJECTS) == {0: b"saved"}


def test_other_directory_continues_after_failure(tmp_path, monkeypatch):
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        disk_ids = {number: store.write_records(FRAMES, {number: b"a"}).disk_id for number in range(10)}
        with monkeypatch.context() as patch, pytest.raises(StorageError):
            patch.setattr(os, "fdatasync", create_failing_call(errno.EIO))
            store.write_records(FRAMES, {10: b"a"})
        disk_ids[11] = store.write_records(FRAMES, {11: b"a"}).disk_id
        assert store.disk_ids == [disk_ids[11]]
        expected = {number for number in disk_ids if disk_ids[number] == disk_ids[11]}
        assert 1 < len(expected) < 11
        assert set(store.read_records(FRAMES)) == set(store.reported[FRAMES]) == expected


@pytest.mark.parametrize("is_first_append", [False, True])
def test_full_disk_fails_only_that_append(store, monkeypatch, is_first_append):
    expected = {} if is_first_append else {0: b"before"}
    if expected:
        store.write_records(OBJECTS, expected)
    pwritev, fail_call = os.pwritev, create_failing_call(errno.ENOSPC)

    def write_one_block(descriptor, buffers, offset):
        patch.setattr(os, "pwritev", fail_call)
        return pwritev(descriptor, [buffers[0][:ALIGNMENT]], offset)

    with monkeypatch.context() as patch, pytest.raises(DiskFullError):
        patch.setattr(os, "pwritev", write_one_block)
        store.write_records(OBJECTS, create_records([1], 20_000))
    store.write_records(OBJECTS, {2: b"after"})
    assert store.get_space().problem is None
    store.close()
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(OBJECTS) == expected | {2: b"after"}


def test_descriptor_shortage_fails_no_directory_and_drops_no_record(store, monkeypatch):
    store.write_records(OBJECTS, {0: b"a"})
    with monkeypatch.context() as patch:
        patch.setattr(os, "open", create_failing_call(errno.EMFILE))
        with pytest.raises(StorageError):
            store.write_records(FRAMES, {0: b"a"})
        with pytest.raises(StorageError):
            list(store.scan(OBJECTS.collection_id))
    assert store.read_records(OBJECTS) == {0: b"a"}


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EOPNOTSUPP, errno.EBADF])
def test_short_transfers_without_preallocation(store, monkeypatch, error_number):
    def shorten_call(call):
        return lambda descriptor, buffers, offset: call(descriptor, [buffers[0][:ALIGNMENT]], offset)

    monkeypatch.setattr(os, "pwritev", shorten_call(os.pwritev))
    monkeypatch.setattr(os, "preadv", shorten_call(os.preadv))
    monkeypatch.setattr(os, "posix_fallocate", create_failing_call(error_number))
    records = create_records(range(30), 10_000)
    for number, payload in records.items():
        store.submit_records(FRAMES, {number: payload})
    store.close()
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(FRAMES) == records


def test_file_system_without_direct_io_is_refused(tmp_path, monkeypatch):
    open_file, fail_call = os.open, create_failing_call(errno.EINVAL)
    monkeypatch.setattr(
        os, "open", lambda path, flags, *mode: (fail_call if flags & os.O_DIRECT else open_file)(path, flags, *mode)
    )
    with pytest.raises(ConfigurationError, match="does not support O_DIRECT"):
        RecordingStore(tmp_path)


@pytest.mark.parametrize("size", [5000, 5 << 20])
def test_scan_quarantines_corrupt_record_durably_and_append_repairs_it(store, size):
    records = create_records(range(3), size)
    store.write_records(FRAMES, records)
    flip_bit(get_segment_paths(store.directory)[0], store.get_locations(FRAMES)[1].offset + size - 1)
    steps = list(store.scan(FRAMES.collection_id))
    assert [number for step in steps for number in step.corrupt] == [1]
    assert [number for step in steps for number in step.valid] == list(store.reported[FRAMES]) == [0, 2]
    assert (sum(step.byte_count for step in steps), store.corrupt_record_count) == (3 * size, 1)
    store.close()
    with RecordingStore(store.directory) as reopened:
        assert reopened.get_inventory() == {FRAMES: BitMap([0, 2])}
        reopened.write_records(FRAMES, {1: records[1]})
    with RecordingStore(store.directory) as reopened:
        assert reopened.read_records(FRAMES) == records


def test_failed_read_of_replaced_location_is_ignored(store):
    records = create_records([0], 20_000)
    store.write_records(FRAMES, records)
    old_locations = store.locate_inventory(FRAMES)
    store.drop_records(FRAMES, BitMap([0]), store.disk_ids)
    store.write_records(FRAMES, records)
    assert store.read_locations(old_locations) == {}
    assert (store.read_records(FRAMES), store.corrupt_record_count) == (records, 0)


def test_bad_block_loses_only_its_record(store, tmp_path, monkeypatch):
    records = create_records(range(5), 20_000)
    for number, payload in records.items():
        store.write_records(OBJECTS, {number: payload})
    crashed = store.copy_open_directory(tmp_path / "crashed")
    bad_offset, preadv = store.get_locations(OBJECTS)[2].offset, os.preadv

    def read_around_bad_block(descriptor, buffers, offset):
        if offset <= bad_offset < offset + len(buffers[0]):
            raise OSError(errno.EIO, "bad block")
        return preadv(descriptor, buffers, offset)

    with monkeypatch.context() as patch:
        patch.setattr(os, "preadv", read_around_bad_block)
        assert [list(step.corrupt) for step in store.scan(OBJECTS.collection_id)] == [[2]]
        with RecordingStore(crashed) as reopened:
            assert set(reopened.read_records(OBJECTS)) == {0, 1, 3, 4}
    with RecordingStore(crashed) as reopened:
        assert reopened.read_records(OBJECTS) == records
