"""Frames that return after their tombstone is removed, and reports that follow those which are being packed."""

import copy

import pytest
from pyroaring import BitMap

from tests.unit.registry import harness as harness_module
from tests.unit.registry.harness import PACK_DELAY
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.replicas import orphans

pytestmark = pytest.mark.usefixtures("store_every_part")


def test_frames_of_a_deleted_run_on_an_old_disk_are_deleted_again(harness, admin, run, monkeypatch):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 5.0)
    harness.restart_coordinator()
    kept_series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, kept_series.origin, range(10))  # Unreported, and with an id below the deleted one.
    deleted_run = admin.create_run("deleted")
    series = Series(deleted_run.frame_set_id, admin.save_frames(deleted_run, range(10)))
    receiver = harness.receivers[0]
    snapshot = copy.deepcopy(receiver.rows)
    admin.call(control.DeleteRun(deleted_run.run_id, force=True))
    harness.wait_until(lambda: not harness.active_node.core.machine.state.tombstones)
    harness.restart_coordinator()
    later_series = Series(harness.active_node.core.machine.state.allocate_id(), series.origin)
    receiver.stop()
    receiver.rows = snapshot | {later_series: snapshot[series]}
    receiver.start()
    harness.wait_until(lambda: not harness.list_holders(series, 0))
    harness.advance_time(20)
    assert harness.list_holders(kept_series, 0) == [0, 1]
    assert harness.list_holders(later_series, 0) == [0], "nothing shows that a collection above the bound was deleted"


def test_summary_does_not_grow_with_the_failures_of_later_reports(harness, admin, run, monkeypatch):
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)
    block_size, block_count = 10 << 20, 4

    def report_failures(frames, reason, numbers=()):
        session_id = admin.open_session(run)
        harness.store_frames(run, session_id, numbers)
        failures = [control.FailedFrames(bitmaps.serialize_bitmap(frames), reason)]
        admin.report_frames(session_id, numbers, failures=failures, is_final=True)

    report_failures(bitmaps.create_range(1, block_count * block_size), "skipped", [0])
    requests = harness.archive_requests = []
    harness.wait_until(lambda: requests, timeout=2 * PACK_DELAY)
    odd_frames = BitMap(bitmaps.select_partition(bitmaps.create_range(0, block_size), Partition(1, 2)))
    for index in range(block_count):
        report_failures(odd_frames.shift(index * block_size), "refused")
    harness.archive_requests = None
    harness.transfer_archive(harness.active_node, requests[0])
    harness.advance_time(0.1)  # The store refuses a transaction of 8 MiB.
    assert any(key.startswith(schema.FrameSummaryRecord.format_key()) for key in harness.store.values)
    harness.restart_coordinator()
