"""A read waits in the scheduler only for the bytes that its receiver has."""

import contextlib
import socket
from concurrent.futures import Future
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.unit.storage.harness import FRAMES, RecordingStore, create_records, get_rows
from wedgeline.protocol import data
from wedgeline.protocol.records import pack_rows
from wedgeline.receiver.reads import schedule_read
from wedgeline.rpc.connection_pool import receive_reply
from wedgeline.transport.connection import Connection

RECORDS = create_records(range(10), 1000)
REQUEST = data.ReadRecords(FRAMES.collection_id, None, pack_rows(get_rows(RECORDS)))


class SuspendedError(Exception):
    """The scheduler starts no operation."""


@pytest.fixture
def context(tmp_path):
    with RecordingStore(tmp_path / "data") as store:
        yield SimpleNamespace(store=store, scheduler=mock.Mock(**{"start_operation.side_effect": SuspendedError}))


def test_miss_is_answered_while_reads_are_suspended(context):
    server, reader = socket.socketpair()
    with server, reader:
        schedule_read(context, Connection(server), REQUEST)
        assert receive_reply(Connection(reader), data.Records).table == b""


def test_partial_reply_is_scheduled_with_its_own_size(context):
    context.store.write_records(FRAMES, {3: RECORDS[3]})
    with pytest.raises(SuspendedError):
        schedule_read(context, mock.Mock(), REQUEST)
    assert context.scheduler.start_operation.call_args.args[0].size == 1000


def test_read_that_has_waited_locates_its_records_again(context, monkeypatch):
    @contextlib.contextmanager
    def store_record_while_waiting(operation, _):
        operation.started = Future()
        context.store.write_records(FRAMES, {4: RECORDS[4]})
        yield

    context.store.write_records(FRAMES, {3: RECORDS[3]})
    context.scheduler.start_operation = store_record_while_waiting
    monkeypatch.setattr("wedgeline.receiver.reads.serve_records", serve_records := mock.Mock())
    schedule_read(context, mock.Mock(), REQUEST)
    assert serve_records.call_args.kwargs["locations"]["number"].tolist() == [3, 4]
