"""A receiver drops a record only once the position of that directive is durable."""

import errno
import threading
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import FRAMES, TIMEOUT, RecordingStore, create_failing_call
from wedgeline.protocol.control import Drop
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import RecordSet
from wedgeline.receiver.repair import Repairer
from wedgeline.storage.directory import DataDirectory


@pytest.mark.parametrize("can_store_position", [True, False])
def test_drop_is_executed_only_after_its_position_is_stored(tmp_path, monkeypatch, can_store_position):
    with RecordingStore(tmp_path) as store:
        store.bind_registry("registry", Position(1, 1))
        store.write_records(FRAMES, {0: b"frame"})
        if not can_store_position:
            monkeypatch.setattr(DataDirectory, "save_metadata", create_failing_call(errno.ENOSPC))
        has_ended = threading.Event()
        tracker = SimpleNamespace(finish_drop=lambda *_: has_ended.set())
        repairer = Repairer(SimpleNamespace(credential=None, store=store), tracker, print)
        repairer.start_task(Drop(1, store.disk_ids, RecordSet.create(FRAMES, BitMap([0]))), Position(1, 2))
        assert has_ended.wait(TIMEOUT)
    with RecordingStore(tmp_path) as store:
        expected = (Position(1, 2), {}) if can_store_position else (Position(1, 1), {0: b"frame"})
        assert (store.binding.seen_position, store.read_records(FRAMES)) == expected
