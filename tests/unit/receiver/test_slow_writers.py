"""A peer that sends its payload slowly holds no buffer that another one needs."""

import contextlib
import errno
import math
import os
import random
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from tests.support import wait_until
from tests.unit.storage.harness import FRAMES, OBJECTS, TIMEOUT, RecordingStore, create_failing_call, get_rows
from wedgeline.errors import DiskFullError
from wedgeline.protocol.records import pack_rows
from wedgeline.receiver import incoming
from wedgeline.receiver.incoming import IncomingEntry
from wedgeline.storage.files import allocate_buffer
from wedgeline.storage.store import ReadPlan
from wedgeline.transport.buffer_pool import BufferPool
from wedgeline.transport.connection import Connection

POOL_SIZE = 4 << 20


class ModelReceiver(contextlib.ExitStack):
    """A store and one pool. Each write has a socket pair, and a thread that receives and stores it."""

    def __init__(self, directory):
        super().__init__()
        self.store, self.pool = self.enter_context(RecordingStore(directory)), BufferPool(POOL_SIZE)
        self.totals = Counter()
        self.admission = SimpleNamespace(check_write=lambda *_: None)
        self._executor = self.enter_context(ThreadPoolExecutor(32))

    def add_total(self, name, amount):
        self.totals[name] += amount

    def start_write(self, series, records, stall_timeout=TIMEOUT):
        """Return the peer's socket and the future of the write."""
        server, peer = map(self.enter_context, socket.socketpair())
        self.callback(Connection(server).shutdown)
        peer.settimeout(TIMEOUT / 4)
        arguments = series, pack_rows(get_rows(records)), stall_timeout, None if series.holds_frames else int
        return peer, self._executor.submit(
            lambda: IncomingEntry(self, Connection(server), self.pool, *arguments).store_entry(is_repair=False).result()
        )

    def read_records(self, series):
        plan = ReadPlan(self.store.locate_inventory(series))
        offsets, is_valid = self.store.read(plan, buffer := allocate_buffer(plan.buffer_size))
        assert is_valid.all()
        rows = zip(plan.locations["number"].tolist(), offsets.tolist(), plan.locations["size"].tolist(), strict=True)
        return {number: bytes(buffer[offset : offset + size]) for number, offset, size in rows}


@pytest.fixture(params=[False, True], ids=["hashed-at-the-end", "hashed-in-pieces"])
def receiver(request, tmp_path, monkeypatch):
    monkeypatch.setattr(incoming, "IS_FREE_THREADED", request.param)
    with ModelReceiver(tmp_path / "data") as receiver:
        yield receiver


@pytest.mark.parametrize("series", [FRAMES, OBJECTS], ids=["frames", "objects"])
@pytest.mark.parametrize("size", [0, 200_000, POOL_SIZE // 3, POOL_SIZE + 1])
def test_write_completes_beside_twenty_unfinished_ones_which_complete_later(receiver, series, size):
    payloads = {number: random.Random(number).randbytes(size) for number in range(21)}
    writes = [receiver.start_write(series, {number: payloads[number]}) for number in range(20)]
    for number, (peer, _) in enumerate(writes):
        if size:
            peer.sendall(payloads[number][:1001])
    peer, write = receiver.start_write(series, {20: payloads[20]})
    peer.sendall(payloads[20])
    write.result(TIMEOUT / 4)
    for number, (peer, write) in enumerate(writes):
        peer.sendall(payloads[number][1001:])
        write.result(TIMEOUT)
    assert receiver.read_records(series) == payloads
    assert receiver.pool.try_allocate(POOL_SIZE)


def test_slow_upload_keeps_its_buffer_until_another_one_needs_it(receiver):
    payload = random.Random(0).randbytes(POOL_SIZE * 3 // 4)
    peer, write = receiver.start_write(OBJECTS, {0: payload})
    peer.sendall(payload[:1_000_000])
    assert receiver.pool.try_allocate(POOL_SIZE) is None
    wait_until(lambda: receiver.pool.try_allocate(POOL_SIZE))
    peer.sendall(payload[1_000_000:])
    write.result(TIMEOUT)
    assert receiver.read_records(OBJECTS) == {0: payload}
    assert receiver.totals["spooled_bytes"] == len(payload)


def test_silent_peer_times_out_and_leaves_no_file(receiver):
    names = set(os.listdir(receiver.store.directory))
    for size in (1000, POOL_SIZE + 1):
        peer, write = receiver.start_write(OBJECTS, {0: bytes(size)}, stall_timeout=0.1)
        peer.sendall(b"\0")
        assert isinstance(write.exception(TIMEOUT), TimeoutError)
    assert set(os.listdir(receiver.store.directory)) == names
    assert receiver.pool.try_allocate(POOL_SIZE)


def test_damaged_payload_in_a_spool_file_is_refused(receiver):
    peer, write = receiver.start_write(OBJECTS, {0: bytes(POOL_SIZE + 1)})
    peer.sendall(bytes(POOL_SIZE) + b"\1")
    assert "does not match its checksum" in str(write.exception(TIMEOUT))


def test_full_disk_is_reported_after_the_whole_payload_was_consumed(receiver, monkeypatch):
    monkeypatch.setattr(os, "pwrite", create_failing_call(errno.ENOSPC))
    peer, write = receiver.start_write(OBJECTS, {0: bytes(POOL_SIZE + 1)})
    peer.sendall(bytes(POOL_SIZE + 1))
    assert isinstance(write.exception(TIMEOUT), DiskFullError)


@pytest.mark.parametrize("series", [FRAMES, OBJECTS], ids=["frames", "objects"])
def test_spool_file_that_cannot_be_read_fails_only_its_write(receiver, monkeypatch, series):
    """A truncated file stands for a disk that fails to read the evicted pages."""
    payloads, spool_files = {0: bytes(POOL_SIZE), 1: b"payload"}, []
    create_spool_file = receiver.store.create_spool_file

    def record_spool_file(*arguments):
        spool_files.append(create_spool_file(*arguments))
        return spool_files[-1]

    monkeypatch.setattr(receiver.store, "create_spool_file", record_spool_file)
    monkeypatch.setattr(receiver, "add_total", lambda *_: spool_files[0]._file.truncate(0))  # The payload is whole.
    monkeypatch.setattr(incoming, "SLOW_BYTES_PER_SECOND", math.inf)
    monkeypatch.setattr(BufferPool, "has_waiters", True)
    peer, write = receiver.start_write(series, payloads)
    wait_until(lambda: spool_files)
    peer.sendall(b"".join(payloads.values()))
    assert "cannot spool" in str(write.exception(TIMEOUT))
    assert receiver.pool.allocate(POOL_SIZE)
