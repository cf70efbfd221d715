"""Packing of runs that are still open, and the loss of packed parts and results."""

import random

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, Harness, create_rows
from wedgeline.errors import FrameConflictError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, unpack_rows
from wedgeline.registry.model import packed_parts

pytestmark = pytest.mark.usefixtures("store_every_part")


@pytest.fixture
def harness():
    return Harness(part_frame_count=20, part_wedge_count=2)


def count_keys(harness, kind):
    return sum(f"/{kind}/".encode() in key for key in harness.store.values)


def read_rows(client, run, numbers):
    request = control.GetFrameTable(run.run_id, numbers.start, len(numbers), awaits_reports=False)
    return unpack_rows(client.wait_for_reply(request).table)


def lose_record(harness, series, number):
    for receiver in harness.receivers:
        receiver.rows.get(series, {}).pop(number, None)


def lose_parts(harness, collection_id, count=None):
    for pointer in [pointer for pointer in harness.archive_objects if pointer.collection_id == collection_id][:count]:
        lose_record(harness, pointer.series, pointer.row[0])
        del harness.archive_objects[pointer]


@pytest.fixture
def packed_run(harness, admin, run):
    admin.save_frames(run, range(50))
    admin.finish_run(run)
    admin.complete_wedges()
    harness.advance_time(PACK_DELAY + 2)
    harness.restart_coordinator()
    return run


def test_etcd_holds_only_the_tail_of_an_open_run(harness, admin, run):
    session_id = admin.open_session(run)
    admin.report_frames(session_id, range(10))
    held_grant = admin.claim_wedge(duration=3600)
    for first_frame in range(10, 300, 10):
        failure = control.FailedFrames(BitMap([1000, 1000 + first_frame]).serialize(), f"reason {first_frame % 3}")
        harness.store_frames(run, session_id, range(first_frame, first_frame + 10))
        admin.report_frames(session_id, range(first_frame, first_frame + 10), failures=[failure])
        admin.complete_wedges()
        assert count_keys(harness, "frame-log") <= 2 and count_keys(harness, "wedge") <= 3
        harness.restart_coordinator()
    admin.commit_result(held_grant)
    status = admin.get_status(run)
    assert (status.watermark, status.counters, status.saved_bytes) == (30, {"hits": 29}, 300_000)
    assert read_rows(admin, run, range(300)) == create_rows(range(300))


def test_unfinished_run_with_a_failing_wedge_is_packed(harness, admin, run):
    admin.save_frames(run, range(25))
    admin.commit_result(admin.claim_wedge())
    for _ in range(4):
        admin.release_lease(admin.claim_wedge(wait_seconds=60), "failed")
        harness.advance_time(PACK_DELAY / 3)
    assert (count_keys(harness, "frame-log"), count_keys(harness, "wedge")) == (0, 1)
    harness.restart_coordinator()
    status = admin.get_status(run)
    assert (status.is_packed, status.failing_wedges[0].failure_count) == (True, 4)


def test_frames_and_results_that_arrive_during_a_job_stay_in_etcd(harness, admin, run):
    harness.archive_requests = []
    admin.save_frames(run, range(20))
    admin.complete_wedges()
    admin.save_frames(run, range(15, 30))  # Five frames move to another session.
    admin.complete_wedges()
    requests, harness.archive_requests = harness.archive_requests, None
    for request in requests:
        harness.transfer_archive(harness.active_node, request)
    harness.advance_time(0.1)
    assert (count_keys(harness, "frame-log"), count_keys(harness, "wedge")) == (1, 1)
    harness.restart_coordinator()
    assert admin.get_status(run).saved_bytes == 30_000


def test_claim_without_a_wait_gets_a_wedge_whose_rows_are_being_read(harness, admin, packed_run):
    admin.create_run("second", source=packed_run)
    harness.archive_requests = []
    claim = admin.send(admin.format_claim(wait_seconds=0))
    harness.advance_time(0.5)
    harness.transfer_archive(harness.active_node, harness.archive_requests.pop())
    harness.exchange_messages()
    assert unpack_rows(claim.reply.table) == create_rows(range(10))


def test_read_that_needs_more_parts_than_the_cache_holds_ends(harness, admin, run, monkeypatch):
    monkeypatch.setattr(packed_parts, "CACHE_SIZE", 500)
    numbers = random.Random(1).sample(range(200), 200)
    for start in range(0, 200, 20):
        admin.save_frames(run, numbers[start : start + 20])
        harness.advance_time(0.1)
    assert count_keys(harness, "frame-summary") == 10
    assert read_rows(admin, run, range(50, 150)) == create_rows(range(50, 150))


def test_receivers_supply_the_rows_of_an_unreadable_part(harness, admin, packed_run):
    harness.is_archive_reachable = False
    harness.advance_time(1)
    assert read_rows(admin, packed_run, range(5, 8)) == create_rows(range(5, 8))
    admin.create_run("second", source=packed_run)
    assert unpack_rows(admin.claim_wedge().table) == create_rows(range(10))
    harness.restart_coordinator()


def test_lost_part_is_replaced_and_costs_only_the_rows_of_lost_frames(harness, admin, packed_run):
    lose_parts(harness, packed_run.frame_set_id)
    lose_record(harness, next(series for series in harness.receivers[0].rows if series.holds_frames), 7)
    harness.advance_time(5)
    status = admin.get_status(packed_run)
    assert (status.lost_object_count, status.lost_frame_count) == (1, 1)
    harness.restart_coordinator()
    harness.advance_time(1)
    reply = admin.wait_for_reply(control.GetFrameTable(packed_run.run_id, 6, 3))
    assert unpack_rows(reply.table) == [*create_rows([6]), (7, 0, 0), *create_rows([8])]
    assert list(decode_bitmap(reply.lost_frames)) == [7]
    session_id = admin.open_session(packed_run)
    with pytest.raises(FrameConflictError):
        admin.report_frames(session_id, [8], salt=1)
    harness.receivers[2].stop()
    with pytest.raises(UnavailableError, match="frames 7 or their packed records"):
        admin.report_frames(session_id, [7], salt=1)
    with pytest.raises(UnavailableError):
        admin.wait_for_reply(control.GetFrameTable(packed_run.run_id, 7, 1, False, is_for_repeats=True))
    assert read_rows(admin, packed_run, range(7, 9)) == [(7, 0, 0), *create_rows([8])]
    harness.receivers[2].start()
    harness.advance_time(1)
    admin.report_frames(session_id, [7], is_final=True)
    assert read_rows(admin, packed_run, range(50)) == create_rows(range(50))
    harness.advance_time(2)
    harness.restart_coordinator()
    harness.advance_time(1)
    assert admin.get_status(packed_run).lost_object_count == 0


def test_lost_results_are_listed_by_wedge_and_the_others_stay_readable(harness, admin, packed_run):
    pointer = admin.wait_for_reply(control.GetResult(packed_run.run_id, 3)).results[0].pointer
    lose_record(harness, pointer.series, pointer.row[0])
    lose_parts(harness, packed_run.run_id, count=1)
    harness.restart_coordinator()
    harness.advance_time(1)
    status = admin.get_status(packed_run)
    assert (status.is_drained, status.is_complete) == (True, False)
    assert (status.lost_result_count, status.lost_result_wedges) == (3, [0, 1, 3])
    assert admin.wait_for_reply(control.ListResults(packed_run.run_id, 0)).lost_count == 2
    results = admin.wait_for_reply(control.ListResults(packed_run.run_id, 2)).results
    assert [(result.wedge_index, result.is_lost) for result in results] == [(2, False), (3, True)]
    harness.store_object(pointer)
    harness.advance_time(1)
    assert admin.get_status(packed_run).lost_result_wedges == [0, 1]
