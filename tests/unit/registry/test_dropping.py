"""Surplus copies, superseded frames, discarded frames and orphans."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, REPAIR_DELAY, Harness
from wedgeline.errors import RunNotFoundError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Placement
from wedgeline.protocol.records import ObjectPointer, Series

TRIM_SECONDS = REPAIR_DELAY + 2
RESERVATION_TIMEOUT = 60

pytestmark = pytest.mark.usefixtures("store_every_part")


def list_object_holders(harness, pointer):
    return harness.list_holders(pointer.series, pointer.row[0])


def list_preferred_holders(admin, run):
    placement = Placement(run.frame_set_id, run.primaries, admin.call(control.GetMembership()).membership)
    return [run.primaries.index(info.name) for info in placement.get_preference_list(0)]


def store_attachment(harness, admin):
    """Return the attachment, and the request that creates its run."""
    reservation = admin.call(control.ReserveRun("run", 1))
    pointer = ObjectPointer.create(reservation.run_id, reservation.object_ids[0], b"geometry")
    harness.store_object(pointer)
    return pointer, control.CreateRun(reservation.run_id, "run", "processor", 10, b"{}", {"geometry": pointer})


def test_third_copy_is_dropped_and_the_preferred_two_stay(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10), holders=(0, 1, 2)))
    harness.advance_time(TRIM_SECONDS)
    assert harness.list_holders(series, 9) == sorted(list_preferred_holders(admin, run)[:2])


def test_copies_that_stay_are_in_two_failure_domains():
    harness = Harness(domains="aaab")
    admin = harness.create_client()
    run = admin.create_run()
    series = Series(run.frame_set_id, admin.save_frames(run, range(0, 4096, 1024), holders=range(4)))
    harness.advance_time(TRIM_SECONDS)
    for number in range(0, 4096, 1024):
        assert harness.list_holders(series, number)[1:] == [3]


def test_third_copy_replaces_two_that_are_corrupt_but_still_listed(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, [0], holders=(0, 1, 2)))
    for index in list_preferred_holders(admin, run)[:2]:
        harness.receivers[index].corrupt[series] = BitMap([0])
    harness.advance_time(2 * TRIM_SECONDS)
    assert len(harness.list_holders(series, 0)) == 2
    assert not any(receiver.corrupt or receiver.quarantined.get(series) for receiver in harness.receivers)


def test_quarantined_copy_stays_until_it_is_replaced(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, [0], holders=[1]))
    harness.receivers[0].quarantined[series] = BitMap([0])
    harness.receivers[0].accepts_repair = harness.receivers[2].accepts_repair = False
    harness.advance_time(TRIM_SECONDS)
    assert list(harness.receivers[0].quarantined[series]) == [0]
    harness.receivers[2].accepts_repair = True
    harness.wait_until(lambda: not harness.receivers[0].quarantined[series])
    assert harness.list_holders(series, 0) == [1, 2]


def test_repeat_is_kept_until_its_report_and_then_replaces_the_old_copies(harness, admin, run):
    old = Series(run.frame_set_id, admin.save_frames(run, range(2)))
    new = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, new.origin, [0], holders=(1, 2))
    harness.advance_time(TRIM_SECONDS)
    assert (harness.list_holders(old, 0), harness.list_holders(new, 0)) == ([0, 1], [1, 2])
    admin.report_frames(new.origin, [0])
    harness.advance_time(2)
    assert (harness.list_holders(old, 0), harness.list_holders(new, 0)) == ([], [1, 2])
    assert harness.list_holders(old, 1) == [0, 1]


def test_released_frames_are_dropped_at_every_address_and_from_a_receiver_that_returns(harness, admin, run):
    old = Series(run.frame_set_id, admin.save_frames(run, range(2)))
    new = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, new.origin, [0, 2])
    harness.advance_time(1)
    harness.receivers[0].stop()
    state = harness.active_node.core.machine.state
    state.release_frames(state.frame_sets[run.frame_set_id], BitMap([0]))
    harness.advance_time(1)
    assert harness.list_holders(old, 0) == harness.list_holders(new, 0) == [0]
    harness.receivers[0].start()
    harness.advance_time(1)
    for receiver in harness.receivers[:2]:
        assert {series: list(rows) for series, rows in receiver.rows.items()} == {old: [1], new: [2]}
    assert admin.get_cluster_status().lost_record_count == 0


def test_result_is_dropped_only_when_its_token_is_stale(harness, admin, run):
    admin.save_frames(run, range(30))
    grants = [admin.claim_wedge(duration=100) for _ in range(3)]
    commits = [admin.format_commit(grant) for grant in grants]
    admin.call(commits[0])
    admin.release_lease(grants[1])
    harness.wait_until(lambda: any(b"/orphan/" in key for key in harness.store.values))
    harness.restart_coordinator()
    harness.advance_time(3)
    assert [list_object_holders(harness, commit.result) for commit in commits] == [[0, 1], [], [0, 1]]
    assert not any(b"/orphan/" in key for key in harness.store.values)


def test_object_with_an_id_that_was_never_issued_is_kept(harness, run):
    pointers = [ObjectPointer.create(identifier, run.run_id + 1000, b"") for identifier in (run.run_id, 9 << 32)]
    for pointer in pointers:
        harness.store_object(pointer)
    harness.advance_time(RESERVATION_TIMEOUT + 5)
    assert [list_object_holders(harness, pointer) for pointer in pointers] == [[0, 1]] * 2


def test_unused_reservation_expires_with_its_attachment(harness, admin):
    pointer, creation = store_attachment(harness, admin)
    seconds = harness.wait_until(lambda: not list_object_holders(harness, pointer), timeout=RESERVATION_TIMEOUT + 5)
    assert seconds >= RESERVATION_TIMEOUT
    harness.restart_coordinator()
    with pytest.raises(RunNotFoundError):
        admin.call(creation)


def test_part_is_kept_during_its_job_and_dropped_when_a_takeover_abandons_it(harness, admin, run):
    admin.save_frames(run, range(10))
    pointer = admin.store_first_part(run)
    harness.advance_time(5)
    assert list_object_holders(harness, pointer) == [0, 1]
    harness.restart_coordinator()
    harness.wait_until(lambda: not list_object_holders(harness, pointer), timeout=5)


@pytest.mark.parametrize(("domains", "copy_count"), [("aab", 2), ("aabc", 3), ("abcdefg", 5)])
def test_attachments_and_parts_that_are_loaded_with_two_copies_spread_to_each_domain(domains, copy_count):
    harness = Harness(domains)
    admin = harness.create_client()
    for receiver in harness.receivers:
        receiver.accepts_repair = False
    attachment, creation = store_attachment(harness, admin)
    run = admin.call(creation)
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    result = admin.format_commit(admin.claim_wedge())
    admin.call(result)
    harness.wait_until(lambda: admin.get_status(run).is_packed, timeout=2 * PACK_DELAY)
    harness.restart_coordinator()
    for receiver in harness.receivers:
        receiver.accepts_repair = True
    harness.advance_time(2 * TRIM_SECONDS)
    assert len(list_object_holders(harness, result.result)) == 2
    for pointer in (attachment, *harness.archive_objects):
        holders = list_object_holders(harness, pointer)
        assert len(holders) == len({domains[index] for index in holders}) == copy_count
