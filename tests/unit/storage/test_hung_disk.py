"""A disk that neither completes nor fails an operation is reported, and blocks no other disk."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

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
from wedgeline.storage.watchdog import DISK_TIMEOUT, Watchdog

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
            saving = executor.submit(store.binding.save_position, Position(1, 1))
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


@pytest.mark.parametrize("hung_call", ["open", "fdatasync"])
def test_aborted_appends_are_retried_on_the_other_disk_and_retain_their_buffers(tmp_path, monkeypatch, hung_call):
    paths = tmp_path / "hung", tmp_path / "healthy"
    release, entered, call, owners = threading.Event(), threading.Event(), getattr(os, hung_call), [Mock(), Mock()]

    def block_first_call(*arguments, **options):
        if not entered.is_set():
            entered.set()
            assert release.wait(TIMEOUT)
        return call(*arguments, **options)

    with RecordingStore(*paths) as store:
        hung, healthy = store._directories
        monkeypatch.setattr(os, hung_call, block_first_call)
        try:
            with monkeypatch.context() as patch:
                patch.setattr(healthy, "reserve_space", lambda *_: False)
                # The repair queue has one thread, so the second append stays queued.
                writing = store.submit_records(FRAMES, {0: RECORDS[0]}, is_repair=True, owner=owners[0])
                assert entered.wait(TIMEOUT)
                queued = store.submit_records(FRAMES, {1: RECORDS[1]}, is_repair=True, owner=owners[1])
            store.abort_hung_appends()
            assert not writing.done() and not queued.done()
            expire_operations(hung.write_watchdog)
            store.abort_hung_appends()
            store.abort_hung_appends()
            assert all("has not responded" in str(future.result(0)) for future in (writing, queued))
            assert store.write_records(FRAMES, RECORDS).disk_id == healthy.metadata.disk_id
            locations = store.get_locations(FRAMES)
            assert [name for name, *_ in owners[0].method_calls] == ["retain", "mark_stalled"]
        finally:
            release.set()
        wait_until(lambda: owners[0].release.called)
        call_names = [[name for name, *_ in owner.method_calls] for owner in owners]
        assert call_names == [["retain", "mark_stalled", "release"], []]
        assert (store.get_locations(FRAMES), store.get_pending_write_bytes()) == (locations, 0)
        assert store.get_space().problem is None
    with RecordingStore(*paths) as store:
        assert store.read_records(FRAMES) == RECORDS


def test_appends_move_to_the_other_disk_long_before_a_disk_counts_as_hung(tmp_path, monkeypatch):
    with RecordingStore(tmp_path / "stalled", tmp_path / "healthy") as store:
        stalled, healthy = store._directories
        with monkeypatch.context() as patch:
            gate = SyncGate(patch)
            patch.setattr(healthy, "reserve_space", lambda *_: False)
            pending = store.submit_records(FRAMES, RECORDS)
            gate.wait_for_call()
        try:
            (thread_id,) = stalled.write_watchdog._start_times
            stalled.write_watchdog._start_times[thread_id] -= DISK_TIMEOUT / 8
            store.abort_hung_appends()
            assert "has not responded" in str(pending.result(0))
            monkeypatch.setattr(healthy, "pending_bytes", 1 << 30)
            assert store.write_records(FRAMES, RECORDS).disk_id == healthy.metadata.disk_id
        finally:
            gate.release.set()


def test_disk_that_is_only_slow_gets_a_longer_stall_timeout(monkeypatch):
    clock = Mock(return_value=0.0)
    monkeypatch.setattr("wedgeline.storage.watchdog.time", Mock(monotonic=clock))
    watchdog, verdicts = Watchdog(), []
    for idle_seconds in (0, 0, 600):
        clock.return_value += idle_seconds
        with watchdog.watch_operation():
            clock.return_value += 3
            verdicts.append(watchdog.is_stalled)
    assert verdicts == [True, False, True]


def test_store_whose_only_disk_hangs_refuses_appends(store, monkeypatch):
    gate = SyncGate(monkeypatch)
    pending = store.submit_records(FRAMES, {0: b"pending"})
    gate.wait_for_call()
    expire_operations(store._directories[0].write_watchdog)
    try:
        store.abort_hung_appends()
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


def test_repeat_is_stored_on_the_other_disk_if_the_read_of_its_copy_hangs(tmp_path, monkeypatch):
    release, preadv = threading.Event(), os.preadv
    with RecordingStore(tmp_path / "a", tmp_path / "b") as store:
        disk_id = store.write_records(FRAMES, RECORDS).disk_id
        hung, healthy = sorted(store._directories, key=lambda directory: directory.metadata.disk_id != disk_id)
        monkeypatch.setattr(os, "preadv", lambda *arguments: release.wait(2 * TIMEOUT) and preadv(*arguments))
        try:
            repeat = store.submit_records(FRAMES, RECORDS)
            wait_until(lambda: hung.read_watchdog._start_times)
            expire_operations(hung.read_watchdog)
            assert repeat.result(TIMEOUT).disk_id == healthy.metadata.disk_id
        finally:
            release.set()
        wait_until(lambda: not store.has_hung_disk)
        assert (store.read_records(FRAMES), store.corrupt_record_count) == (RECORDS, 0)
