"""A reader that takes its reply slowly holds no buffer or slot that another reader needs."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest

from tests.unit.storage.harness import FRAMES, TIMEOUT, RecordingStore, create_records, get_rows
from wedgeline.protocol import data
from wedgeline.protocol.records import pack_rows
from wedgeline.receiver import objects
from wedgeline.receiver.cache import RecentEntries
from wedgeline.receiver.objects import ObjectServer
from wedgeline.rpc.connection_pool import receive_reply
from wedgeline.storage import layout
from wedgeline.transport.buffer_pool import BufferPool
from wedgeline.transport.connection import Connection

RECORDS = create_records(range(3), 3_000_001)  # The pool admits one such reply at a time.
TABLE, BODY = pack_rows(get_rows(RECORDS)), b"".join(RECORDS.values())
PIECE_SIZE = 64 << 10


@pytest.fixture
def cache():
    return RecentEntries(BufferPool(1 << 20))


@pytest.fixture
def start_reply(tmp_path, monkeypatch, cache):
    """A function that requests `RECORDS`, and returns the reader's connection once the header has arrived."""
    with RecordingStore(tmp_path / "data") as store, ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        for number, payload in RECORDS.items():
            location = store.write_records(FRAMES, {number: payload})
            if buffer := cache._pool.try_allocate(layout.get_entry_size(1, len(payload))):
                buffer.view[layout.get_payload_offset(1) :][: len(payload)] = payload
                cache.add_entry(location, buffer)
                buffer.release()
        pool = BufferPool(1 << 20)
        context = SimpleNamespace(store=store, cache=cache, read_pool=pool, add_total=lambda *_: None)
        context.watch_disk_read = contextlib.nullcontext
        monkeypatch.setattr(objects, "DISK_READ_COUNT", 1)
        serve_read = ObjectServer(context).read_objects

        def start_reply():
            server, reader = (Connection(stack.enter_context(end)) for end in socket.socketpair())
            stack.callback(server.shutdown)
            reader.set_timeouts(TIMEOUT, TIMEOUT)
            executor.submit(serve_read, server, data.ReadRecords(FRAMES.collection_id, None, TABLE))
            assert receive_reply(reader, data.Records).table == TABLE
            return reader

        yield start_reply


@pytest.mark.parametrize("piece_count", [0, 100], ids=["stalled", "slow"])
def test_second_reader_does_not_wait_for_the_first_and_both_get_every_byte(start_reply, piece_count):
    first = start_reply()
    body = first.receive_bytes(4_000_000 if piece_count == 0 else 1)
    with ThreadPoolExecutor() as executor:
        second = executor.submit(lambda: start_reply().receive_bytes(len(BODY)))
        for _ in range(piece_count):
            body += first.receive_bytes(PIECE_SIZE)
            wait([second], 0.05)
        assert second.result() == BODY
    assert body + first.receive_bytes(len(BODY) - len(body)) == BODY


@pytest.mark.parametrize("cache", [RecentEntries(BufferPool(40_000_000))], ids=["pin limit of one reply"])
def test_slow_reader_of_cached_frames_unpins_them_and_gets_every_byte(start_reply, cache):
    reader = start_reply()
    body = reader.receive_bytes(1)
    while cache._pinned_bytes:
        assert len(body) < len(BODY) / 2, "the reader has kept its pins"
        body += reader.receive_bytes(PIECE_SIZE)
        time.sleep(0.02)
    assert body + reader.receive_bytes(len(BODY) - len(body)) == BODY
