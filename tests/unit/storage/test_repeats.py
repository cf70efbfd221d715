"""Writes are idempotent on disk."""

import errno
import os

import pytest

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
from wedgeline.storage.store import EntryLocation

SIZE = 100_000


def count_copies(store, payload):
    return sum(path.read_bytes().count(payload) for path in get_segment_paths(store.directory))


@pytest.mark.parametrize("series", [FRAMES, OBJECTS])
def test_repeat_is_confirmed_on_a_full_disk_and_after_a_restart(tmp_path, series):
    records = create_records([0], SIZE)
    for _ in range(2):
        with RecordingStore(tmp_path, capacity=SIZE + 20_000) as store:
            assert {store.write_records(series, records).disk_id for _ in range(3)} == set(store.disk_ids)
            with pytest.raises(DiskFullError):
                store.write_records(series, create_records([1], SIZE))
    assert count_copies(store, records[0]) == 1


def test_concurrent_repeats_wait_for_the_sync_of_the_one_copy(store, monkeypatch):
    records, gate = create_records([0]), SyncGate(monkeypatch)
    futures = [store.submit_records(FRAMES, records) for _ in range(20)]
    gate.wait_for_call()
    store.write_records(OBJECTS, {0: b"other records go on"})
    assert not any(future.done() for future in futures)
    gate.release.set()
    assert all(isinstance(future.result(TIMEOUT), EntryLocation) for future in futures)
    assert count_copies(store, records[0]) == 1


def test_repeat_of_a_failed_write_stores_the_record(store, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(DiskFullError):
        patch.setattr(os, "pwritev", create_failing_call(errno.ENOSPC))
        store.write_records(FRAMES, {0: b"a"})
    store.write_records(FRAMES, {0: b"a"})
    assert store.read_records(FRAMES) == {0: b"a"}


def test_overlapping_batch_appends_only_its_new_records(store):
    records = create_records(range(6))
    store.write_records(FRAMES, create_records([1, 2, 4]))
    assert store.write_records(FRAMES, records).segment_id is None  # Its buffer is not an entry, and cannot be cached.
    assert store.read_records(FRAMES) == records
    assert [count_copies(store, payload) for payload in records.values()] == [1] * 6


@pytest.mark.parametrize("is_quarantined", [False, True])
def test_repeat_replaces_a_corrupt_copy_and_frees_it(store, is_quarantined):
    records = create_records(range(3), SIZE)
    store.write_records(FRAMES, records)
    flip_bit(get_segment_paths(store.directory)[0], store.get_locations(FRAMES)[1].offset)
    if is_quarantined:
        list(store.scan(FRAMES.collection_id))
    store.write_records(FRAMES, records)
    assert (store.read_records(FRAMES), store.get_quarantined()) == (records, {})
    store.close()
    with RecordingStore(store.directory) as reopened:
        assert (reopened.read_records(FRAMES), reopened.get_quarantined()) == (records, {})
        assert reopened.get_space().used_bytes < 3.5 * SIZE
