"""A disk that neither completes nor fails an operation is reported, and blocks no other disk."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from pyroaring import BitMap

from tests.support import wait_until
from tests.unit.storage.harness import (
    FRAMES,
    TIMEOUT,
    RecordingStore,
    SyncGate,
    create_records,
    get_segment_paths,
)
from wedgeline.errors import StorageError
from wedgeline.protocol.messages import Position
from wedgeline.storage.watchdog import DISK_TIMEOUT

RECORDS = create_records(range(4))


def expire_operations(watchdog):
    for thread_id in watchdog._start_times:
        watchdog._start_times[thread_id] -= 2 * DISK_TIMEOUT


def test_other_disk_takes_writes_and_deletions_until_the_hung_one_responds(tmp_path, monkeypatch):
    with RecordingStore(tmp_path / "hung", tmp_path / "healthy") as store, ThreadPoolExecutor() as executor:
        for number, payload in RECORDS.items():
            store.write_records(FRAMES, {number: payload})
        assert get_segment_paths(tmp_path / "hung") and get_segment_paths(tmp_path / "healthy")
        hung, healthy = store._directories
        release = threading.Event()

        def block_until_released():
            assert release.wait(TIMEOUT)

        monkeypatch.setattr(hung, "check_attached", block_until_released)
        try:
            saving = executor.submit(store.save_registry_state, "registry", Position(1, 1))
            flushing = executor.submit(store.flush_changes)
            wait_until(lambda: len(hung.write_watchdog._start_times) == 2)
            expire_operations(hung.write_watchdog)
            saving.result(TIMEOUT), flushing.result(TIMEOUT)
            assert store.has_hung_disk and f"{tmp_path / 'hung'} has not responded" in store.get_space().problem
            assert healthy.metadata.seen_position == Position(1, 1)
            disk_ids = {store.write_records(FRAMES, {number: b"new"}).disk_id for number in range(10, 20)}
            assert disk_ids == {healthy.metadata.disk_id}
            store.delete_collection(FRAMES.collection_id)
            assert not get_segment_paths(tmp_path / "healthy")
        finally:
            release.set()
        wait_until(lambda: not get_segment_paths(tmp_path / "hung") and store.get_space().problem is None)


def test_store_whose_only_disk_hangs_refuses_appends(store, monkeypatch):
    gate = SyncGate(monkeypatch)
    pending = store.submit_records(FRAMES, {0: b"pending"})
    gate.wait_for_call()
    expire_operations(store._directories[0].write_watchdog)
    try:
        with pytest.raises(StorageError, match="has not responded"):
            store.write_records(FRAMES, {1: b"refused"})
        assert (store.accepts_writes, store.get_space().free_bytes) == (False, 0)
    finally:
        gate.release.set()
    pending.result(TIMEOUT)
    store.write_records(FRAMES, {1: b"stored"})
    assert store.read_records(FRAMES) == {0: b"pending", 1: b"stored"}


def test_hung_read_fails_later_reads_and_quarantines_nothing(store, monkeypatch):
    store.write_records(FRAMES, RECORDS)
    release, preadv, watchdog = threading.Event(), os.preadv, store._directories[0].read_watchdog
    monkeypatch.setattr(os, "preadv", lambda *arguments: release.wait(TIMEOUT) and preadv(*arguments))
    with ThreadPoolExecutor() as executor:
        try:
            reading = executor.submit(store.read_records, FRAMES)
            wait_until(lambda: watchdog._start_times)
            expire_operations(watchdog)
            assert store.has_hung_disk and store.request_records(FRAMES, RECORDS) == {}
            with pytest.raises(StorageError, match="does not respond"):
                store.verify_records(FRAMES, BitMap(RECORDS))
        finally:
            release.set()
        assert reading.result(TIMEOUT) == RECORDS
    assert (store.has_hung_disk, store.corrupt_record_count) == (False, 0)
