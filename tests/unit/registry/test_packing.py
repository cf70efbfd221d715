import msgspec
import pytest

from tests.unit.registry.harness import PACK_DELAY, create_rows
from wedgeline.errors import FrameConflictError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import unpack_rows

FRAMES = sorted(set(range(35)) - {12})

pytestmark = pytest.mark.usefixtures("store_every_part")


@pytest.fixture
def drained_run(admin, run):
    admin.save_frames(run, FRAMES)
    admin.finish_run(run)
    admin.complete_wedges()
    return run


def read_everything(admin, run):
    requests = [
        control.GetFrameTable(run.run_id, 0, 100),
        control.ListResults(run.run_id, 0),
        control.ListResults(run.run_id, 2),
        control.GetGaps(run.run_id, 0, 10),
        control.GetWedgeMap(run.run_id),
        *[control.GetResult(run.run_id, index) for index in range(5)],
        *[control.GetWedgeHistory(run.run_id, index) for index in range(5)],
    ]
    status = admin.get_status(run)
    return [*map(admin.wait_for_reply, requests), status.watermark, status.counters, status.saved_bytes]


def wait_until_packed(harness, admin, run):
    harness.advance_time(PACK_DELAY - 1)
    harness.wait_until(lambda: admin.get_status(run).is_packed)
    assert not [key for key in harness.store.values if b"/wedge/" in key or b"/frame-log/" in key]


def test_packed_run_answers_every_read_as_before(harness, admin, drained_run):
    expected = read_everything(admin, drained_run)
    wait_until_packed(harness, admin, drained_run)
    assert read_everything(admin, drained_run) == expected
    harness.restart_coordinator()
    assert read_everything(admin, drained_run) == expected


def test_run_with_several_parts_is_listed_once_in_commit_order(harness, admin):
    run = admin.create_run(wedge_size=1)
    admin.save_frames(run, range(2500))
    admin.finish_run(run)
    grants = [admin.claim_wedge() for _ in range(2500)]
    for grant in reversed(grants):
        admin.commit_result(grant)
    for receiver in harness.receivers:
        receiver.is_running = False  # Skips the invariant checks of 300 syncs.
    harness.advance_time(PACK_DELAY + 1)
    harness.restart_coordinator()
    assert admin.get_cluster_status().runs[0].is_packed
    results = []
    while not (page := admin.wait_for_reply(control.ListResults(run.run_id, len(results)))).is_drained:
        results += page.results
    assert [result.wedge_index for result in results + page.results] == list(reversed(range(2500)))
    assert admin.commit_result(grants[7]) == control.Done()


def test_gap_in_a_packed_run_is_filled_and_packed_again(harness, admin, drained_run):
    wait_until_packed(harness, admin, drained_run)
    session_id = admin.open_session(drained_run)
    with pytest.raises(FrameConflictError):
        admin.report_frames(session_id, [11], salt=1)
    harness.store_frames(drained_run, session_id, [11, 12])
    admin.report_frames(session_id, [11, 12], is_final=True)
    harness.restart_coordinator()
    grant = admin.claim_wedge(wait_seconds=5)
    assert unpack_rows(grant.table) == create_rows(range(10, 20))
    admin.commit_result(grant)
    assert admin.get_status(drained_run).watermark == 4
    expected = read_everything(admin, drained_run)
    wait_until_packed(harness, admin, drained_run)
    harness.restart_coordinator()
    assert read_everything(admin, drained_run) == expected


def test_packed_run_is_reprocessed_and_then_deleted(harness, admin, drained_run):
    wait_until_packed(harness, admin, drained_run)
    second = admin.create_run("second", wedge_size=5, source=drained_run)
    admin.call(control.DeleteRun(drained_run.run_id, force=True))
    harness.advance_time(1)
    admin.complete_wedges()
    status = admin.get_status(second)
    assert (status.completed_wedge_count, status.is_drained, status.lost_object_count) == (6, True, 0)


def test_archive_objects_are_repaired(harness, admin, drained_run):
    wait_until_packed(harness, admin, drained_run)
    harness.restart_coordinator()
    harness.receivers[0].start(is_wiped=True)
    harness.advance_time(3)
    assert [len(harness.list_holders(pointer.series, pointer.row[0])) for pointer in harness.archive_objects] == [3, 3]


def test_unreachable_receivers_postpone_packing_and_fail_only_archive_reads(harness, admin, drained_run):
    harness.is_archive_reachable = False
    harness.advance_time(PACK_DELAY + 5)
    assert not admin.get_status(drained_run).is_packed
    harness.is_archive_reachable = True
    harness.wait_until(lambda: admin.get_status(drained_run).is_packed, timeout=100)
    harness.restart_coordinator()  # Empties the cache.
    harness.is_archive_reachable = False
    assert admin.get_status(drained_run).completed_wedge_count == 3
    with pytest.raises(UnavailableError, match="packed records"):
        admin.wait_for_reply(control.GetResult(drained_run.run_id, 0))


@pytest.mark.parametrize("change", ["fill", "delete", "takeover"])
def test_run_changes_while_its_parts_are_being_written(harness, admin, drained_run, change):
    harness.archive_requests = []
    harness.advance_time(PACK_DELAY + 1)
    requests, harness.archive_requests = harness.archive_requests, None
    assert len(requests) == 2
    if change == "fill":
        admin.save_frames(drained_run, [12])
    elif change == "delete":
        admin.call(control.DeleteRun(drained_run.run_id, force=True))
    else:
        harness.restart_coordinator()
    for request in requests:
        harness.transfer_archive(harness.active_node, request)
    harness.advance_time(1)
    assert sum(b"summary" in key for key in harness.store.values) == (2 if change == "fill" else 0)
    if change == "fill":
        assert unpack_rows(admin.claim_wedge().table) == create_rows(range(10, 20))
    harness.restart_coordinator()


def test_status_counts_incomplete_results_before_and_after_packing(harness, admin, run):
    admin.save_frames(run, range(30))
    admin.finish_run(run)
    for is_complete in (True, False, False):
        admin.call(msgspec.structs.replace(admin.format_commit(admin.claim_wedge()), is_complete=is_complete))
    assert "2 results not known to cover every frame" in admin.get_status(run).summary
    harness.advance_time(PACK_DELAY + 1)
    harness.restart_coordinator()
    assert (admin.get_status(run).is_packed, admin.get_status(run).unverified_result_count) == (True, 2)
