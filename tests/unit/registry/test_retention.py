"""What may leave the receivers, and when: releases, discards, repeats and deletions. Wedges have 10 frames."""

from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, REPAIR_DELAY, create_rows
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import (
    commit_hits,
    fill_receivers,
    get_counts,
    list_held_frames,
    set_free_bytes,
)
from wedgeline.errors import PreconditionError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverState
from wedgeline.protocol.records import Series, decode_bitmap, pack_rows
from wedgeline.registry.frame_sets.sealing import REPEAT_COPY_TIMEOUT
from wedgeline.registry.model.frame_set import parse_rows
from wedgeline.registry.replicas.receivers import QUARANTINE_TIMEOUT
from wedgeline.registry.retention import plans
from wedgeline.registry.retention.policy import LEASE_GRACE_SECONDS, RECLAIM_SECONDS


def overfill_receivers(harness):
    """Releases lag, so unprocessed wedges do not wait for others."""
    set_free_bytes(harness, 10**8)


def release_frames(harness, **options):
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, **options)
    archiver.complete_jobs()
    set_free_bytes(harness, 10**10)
    return archiver


def delete_run(admin, run):
    """Call as if the exports held everything."""
    verified = admin.wait_for_reply(control.PlanDeletion(run.run_id))
    return admin.wait_for_reply(control.DeleteRun(run.run_id, False, verified))


def claim_without_archive(client, run):
    claim = client.format_claim(wait_seconds=0.2)
    return client.wait_for_reply(msgspec.structs.replace(claim, unreadable_run_ids=(run.run_id,)))


def list_titles(admin, run):
    return [finding.title for finding in admin.get_status(run).findings]


# Releases


def test_processed_wedges_are_released_before_unprocessed_ones_and_those_with_gaps(harness, admin, run):
    admin.save_frames(run, set(range(30)) - {5})
    newer_run = admin.create_run("newer", processor=None)
    admin.save_frames(newer_run, range(100, 110))
    commit_hits(admin, None)
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    fill_receivers(harness)
    assert [frames[0] for frames in archiver.complete_jobs()] == [10, 100]
    harness.advance_time(RECLAIM_SECONDS)
    assert [frames[0] for frames in archiver.complete_jobs()] == [0, 20]
    assert list_held_frames(harness) == []
    assert get_counts(admin, run) == (29, 29, 0)


@pytest.mark.parametrize(("is_processed", "free_bytes"), [(True, 9 * 10**8), (False, 10**8)])
@pytest.mark.parametrize(("job_limit", "frame_counts"), [(2, [100, 100, 1, 1, 1]), (3, [1, 1, 1, 100, 100])])
def test_large_wedges_are_released_before_many_tiny_ones_of_older_runs(
    harness, admin, monkeypatch, is_processed, free_bytes, job_limit, frame_counts
):
    monkeypatch.setattr(plans, "MAX_SMALL_JOB_COUNT", job_limit)
    for index in range(3):
        admin.save_frames(admin.create_run(f"short-{index}", processor=None), range(1))
    large_run = admin.create_run("large", 100, processor=None if is_processed else "processor")
    admin.save_frames(large_run, range(200))
    set_free_bytes(harness, free_bytes)
    assert list(map(len, ModelArchiver(harness).complete_jobs())) == frame_counts


def test_wedges_with_pending_gaps_are_released_while_their_sender_is_open(harness, admin, run):
    session_id, frames = admin.open_session(run), sorted(set(range(25)) - {5, 15})
    harness.store_frames(run, session_id, frames)
    admin.report_frames(session_id, frames)
    fill_receivers(harness)
    ModelArchiver(harness).complete_jobs()
    assert list_held_frames(harness) == list(range(20, 25)), "only the wedge that is being written stays"


def test_leased_wedge_is_not_released(harness, admin, run):
    admin.save_frames(run, range(20))
    overfill_receivers(harness)
    archiver = ModelArchiver(harness)
    job = archiver.claim_wedge()
    admin.claim_wedge(duration=100)
    archiver.commit_job(job)
    archiver.complete_jobs()
    assert list_held_frames(harness) == list(range(10)), "released under a worker"
    assert "leased" in admin.get_cluster_status().archive.release_obstacle


@pytest.mark.parametrize(("free_bytes", "held_frames"), [(6 * 10**8, list(range(10))), (10**8, [])])
def test_hung_worker_keeps_its_wedge_on_the_receivers_until_releases_lag(harness, admin, run, free_bytes, held_frames):
    admin.save_frames(run, range(20))
    grant = admin.claim_wedge(duration=100)
    set_free_bytes(harness, free_bytes)
    harness.advance_time(LEASE_GRACE_SECONDS)
    ModelArchiver(harness).complete_jobs()
    assert list_held_frames(harness) == held_frames
    admin.commit_result(grant)


def test_receiver_that_is_down_stops_no_release_and_drops_its_copies_later(harness, admin, run):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    harness.advance_time(1)
    harness.receivers[0].stop()
    release_frames(harness)
    harness.receivers[0].start()
    assert (list_held_frames(harness), get_counts(admin, run)) == ([], (10, 10, 0))


def test_nothing_is_released_before_every_inventory_has_arrived(harness, admin, run):
    admin.save_frames(run, range(10))
    overfill_receivers(harness)
    harness.receivers[2].stop()
    harness.restart_coordinator()
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    assert get_counts(admin, run) == (10, 0, 0)
    assert "have not all listed" in admin.get_cluster_status().archive.release_obstacle
    harness.advance_time(REPAIR_DELAY)
    archiver.complete_jobs()
    assert get_counts(admin, run) == (10, 10, 0)


# Workers and the archive


def test_released_wedges_are_left_to_a_worker_that_can_read_the_archive(harness, admin, run):
    admin.save_frames(run, range(20))
    release_frames(harness)
    admin.save_frames(run, range(20, 30))
    admin.release_lease(admin.claim_wedge(), "it fails once")
    unmounted, mounted = harness.create_client(), harness.create_client()
    harness.advance_time(1)
    grant = claim_without_archive(unmounted, run)
    assert (grant.wedge_index, grant.archived) == (2, None)
    unmounted.commit_result(grant)
    refusal = claim_without_archive(unmounted, run)
    assert (refusal.unfinished_wedge_count, "only in the archive" in refusal.reason) == (0, True)

    unmounted.send(msgspec.structs.replace(unmounted.format_claim(60), unreadable_run_ids=(run.run_id,)))
    harness.advance_time(12)
    assert admin.get_status(run).unreadable_wedge_count == 2
    assert "Archive unreadable" in list_titles(admin, run) and "Not served" not in list_titles(admin, run)
    grant = mounted.claim_wedge()
    assert list(decode_bitmap(grant.archived.frames)) == list(range(10))
    assert "Archive unreadable" not in list_titles(admin, run)


def test_waiting_claim_without_the_archive_blocks_no_claim_behind_it(harness, admin, run):
    admin.save_frames(run, range(9))
    release_frames(harness)
    unmounted, mounted = harness.create_client(), harness.create_client()
    unmounted.send(msgspec.structs.replace(unmounted.format_claim(60), unreadable_run_ids=(run.run_id,)))
    outcome = mounted.send(mounted.format_claim(60))
    admin.save_frames(run, [9])
    assert list(decode_bitmap(outcome.get_reply().archived.frames)) == list(range(9))


# Discards


@pytest.mark.parametrize("is_packed", [False, True])
def test_results_without_a_hit_wait_for_the_first_hit_of_their_run(harness, admin, run, is_packed):
    admin.save_frames(run, range(20))
    commit_hits(admin, [])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    assert archiver.complete_jobs() == []
    commit_hits(admin, [13])
    if is_packed:
        harness.advance_time(PACK_DELAY + 2)
        harness.restart_coordinator()
    assert archiver.complete_jobs() == [[], [13]]
    assert get_counts(admin, run) == (1, 0, 19)


@pytest.mark.parametrize(("hit_frames", "title"), [([], "No hits"), (None, "Hits not marked")])
def test_run_without_a_hit_is_archived_whole_with_a_warning(harness, admin, run, hit_frames, title):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, hit_frames)
    assert title not in list_titles(admin, run)
    release_frames(harness, keeps_only_hits=True)
    assert get_counts(admin, run) == (10, 10, 0), "discarded without a hit"
    assert title in list_titles(admin, run)


def test_hits_of_one_run_do_not_vouch_for_another_run_without_any(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [3])
    admin.create_run("second", source=run)
    commit_hits(admin, [])
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [list(range(10))]


def test_run_over_the_hits_of_another_blocks_no_discard(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [3])
    run_id, non_hits = admin.call(control.ReserveRun("hits", 0)).run_id, BitMap(set(range(10)) - {3}).serialize()
    request = control.CreateRun(run_id, "hits", "processor", 10, b"{}", {}, None, run.run_id, non_hit_frames=non_hits)
    admin.call(request)
    commit_hits(admin, None)
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [[3]]


def test_frame_whose_metadata_the_file_lacks_is_not_discarded(harness, admin, run):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    commit = archiver.write_files(archiver.claim_wedge())
    archiver.client.call(msgspec.structs.replace(commit, stub_frames=BitMap(range(8)).serialize()))
    assert list_held_frames(harness) == [8, 9], "discarded without its metadata"


def test_unprocessed_wedges_are_archived_whole_only_when_space_is_short(harness, admin, run):
    admin.save_frames(run, range(20))
    commit_hits(admin, [3])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    assert archiver.complete_jobs() == [[3]]
    overfill_receivers(harness)
    assert archiver.complete_jobs() == [[3], list(range(10, 20))]
    commit_hits(admin, [13])
    assert (archiver.complete_jobs(), get_counts(admin, run)) == ([], (11, 20, 9))


# Repeats


@pytest.mark.parametrize("keeps_only_hits", [False, True])
@pytest.mark.parametrize("ending", ["report", "silence", "crash", "takeover"])
def test_repeat_in_the_session_that_stored_the_frame_is_a_new_record(harness, admin, run, ending, keeps_only_hits):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    sender.report_frames(session_id, range(10))
    commit_hits(admin, [7])
    archiver = release_frames(harness, keeps_only_hits=keeps_only_hits)
    assert list_held_frames(harness) == []
    harness.store_frames(run, session_id, [3])
    {
        "report": lambda: sender.report_frames(session_id, [3], is_final=True),
        "silence": lambda: None,
        "crash": sender.disconnect,
        "takeover": harness.restart_coordinator,
    }[ending]()
    assert list_held_frames(harness) == [3], "an acknowledged repeat was dropped"
    assert get_counts(admin, run)[1:] == (9, 8 if keeps_only_hits else 0)
    admin.finish_run(run, 10, force=ending == "silence")
    overfill_receivers(harness)
    assert archiver.complete_jobs() == [[3]]
    assert list_held_frames(harness) == []


@pytest.mark.parametrize(("is_corrupt", "holder_count", "discarded_count"), [(False, 2, 8), (True, 0, 9)])
def test_discarded_frame_is_restored_only_with_two_copies(
    harness, admin, run, is_corrupt, holder_count, discarded_count
):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, range(10))
    admin.report_frames(series.origin, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    assert list_held_frames(harness) == []
    holder, *other_receivers = harness.receivers
    for receiver in other_receivers:
        receiver.stop()
    harness.store_frames(run, series.origin, [3], holders=[0])
    assert (list_held_frames(harness), get_counts(admin, run)) == ([3], (1, 10, 9))
    if is_corrupt:
        del holder.rows[series][3]
        holder.quarantined[series] = BitMap([3])
    for receiver in other_receivers:
        receiver.start()
    harness.advance_time(REPAIR_DELAY + 3)
    status = admin.get_status(run)
    assert (status.lost_frame_count, status.discarded_frame_count) == (0, discarded_count)
    assert len(harness.list_holders(series, 3)) == holder_count


def release_open_session(harness, admin, run, keeps_only_hits=False):
    """Release frames 0 to 9, of which 7 is the only hit. Return their series and the archiver."""
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, range(10))
    admin.report_frames(series.origin, range(10))
    commit_hits(admin, [7])
    archiver = release_frames(harness, keeps_only_hits=keeps_only_hits)
    assert list_held_frames(harness) == []
    return series, archiver


def set_accepts_repair(harness, accepts_repair):
    for receiver in harness.receivers:
        receiver.accepts_repair = accepts_repair


def quarantine_repeat(harness, series):
    for receiver in harness.receivers[:2]:
        receiver.quarantined[series] = BitMap([3])


def count_quarantined_copies(harness, series):
    return sum(3 in receiver.quarantined.get(series, ()) for receiver in harness.receivers)


def test_late_copy_cancels_a_release_only_with_a_second_copy(harness, admin, run):
    series, _ = release_open_session(harness, admin, run)
    set_accepts_repair(harness, False)
    harness.store_frames(run, series.origin, [3], holders=[2])
    harness.advance_time(2)
    assert admin.get_status(run).released_frame_count == 10, "a release was cancelled with one copy"
    set_accepts_repair(harness, True)
    harness.wait_until(lambda: admin.get_status(run).released_frame_count == 9, timeout=10)
    assert len(harness.list_holders(series, 3)) >= 2


def test_stale_copy_that_cannot_be_repaired_is_released_again_after_the_timeout(harness, admin, run):
    series, archiver = release_open_session(harness, admin, run)
    set_accepts_repair(harness, False)
    harness.store_frames(run, series.origin, [3], holders=[2])
    harness.advance_time(REPEAT_COPY_TIMEOUT + 2)
    overfill_receivers(harness)
    assert (archiver.complete_jobs(), list_held_frames(harness)) == ([[3]], [])


@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_repair_whose_source_is_quarantined_drops_no_repeat(harness, admin, run, keeps_only_hits):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits)
    source, target, absent_receiver = harness.receivers
    absent_receiver.stop()
    harness.store_frames(run, series.origin, [3], holders=[0])
    harness.wait_until(lambda: 3 in target.rows[series])
    del source.rows[series][3]
    source.quarantined[series] = BitMap([3])
    source.sync()
    target.sync()
    assert harness.list_holders(series, 3) == [1], "the last readable copy of a repeat was dropped"


@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_repeat_that_is_quarantined_before_any_inventory_is_kept(harness, admin, run, keeps_only_hits):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits)
    quarantine_repeat(harness, series)
    for _ in range(round(QUARANTINE_TIMEOUT) + 2):
        harness.advance_time(1)
        admin.report_frames(series.origin)
    assert count_quarantined_copies(harness, series) == 2, "a quarantined repeat was dropped"
    harness.store_frames(run, series.origin, [3])
    assert (list_held_frames(harness), admin.get_status(run).released_frame_count) == ([3], 9)


@pytest.mark.parametrize(("archived_frames", "copy_count"), [(range(10), 0), (set(range(10)) - {3}, 2)])
def test_quarantined_repeat_is_dropped_only_after_its_file_is_verified(
    harness, admin, run, archived_frames, copy_count
):
    series, archiver = release_open_session(harness, admin, run)
    quarantine_repeat(harness, series)
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    assert count_quarantined_copies(harness, series) == 2
    archiver.commit_job(archiver.claim_wedge(), BitMap(archived_frames))
    harness.advance_time(2)
    assert count_quarantined_copies(harness, series) == copy_count


@pytest.mark.parametrize(
    ("archived_frames", "expected_status"),
    [(range(10), (ReceiverState.RETIRED, 0, 0)), (set(range(10)) - {3}, (ReceiverState.DRAINING, 1, 1))],
    ids=["archived", "lost from the archive"],
)
def test_drain_reports_a_quarantined_repeat_that_is_the_last_copy(
    harness, admin, run, archived_frames, expected_status
):
    series, archiver = release_open_session(harness, admin, run)
    quarantine_repeat(harness, series)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.unreadable_frame_count) == (ReceiverState.DRAINING, 0)
    archiver.commit_job(archiver.claim_wedge(), BitMap(archived_frames))
    harness.advance_time(5)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.remaining_record_count, receiver.unreadable_frame_count) == expected_status


def test_quarantined_repeat_of_a_discarded_frame_is_saved_when_it_becomes_readable(harness, admin, run):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits=True)
    quarantine_repeat(harness, series)
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    assert (count_quarantined_copies(harness, series), get_counts(admin, run)) == (2, (1, 10, 9))
    for receiver in harness.receivers:
        receiver.quarantined.pop(series, None)
    harness.store_frames(run, series.origin, [3], holders=[0])
    harness.advance_time(10)
    assert (len(harness.list_holders(series, 3)), admin.get_status(run).released_frame_count) == (2, 9)


@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_quarantined_repeat_blocks_a_deletion_unless_a_file_has_the_frame(harness, admin, run, keeps_only_hits):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits)
    quarantine_repeat(harness, series)
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    admin.finish_run(run, 10, force=True)
    with pytest.raises(PreconditionError, match="frames 3 may have been sent") if keeps_only_hits else nullcontext():
        delete_run(admin, run)


def test_drain_reports_the_quarantined_repeat_of_a_discarded_frame(harness, admin, run):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits=True)
    quarantine_repeat(harness, series)
    admin.call(control.DrainReceiver("receiver-0", is_dead=False))
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    receiver = admin.get_cluster_status().receivers[0]
    assert (receiver.state, receiver.unreadable_frame_count) == (ReceiverState.DRAINING, 1)


@pytest.mark.parametrize("follows_takeover", [False, True])
def test_late_report_of_frames_that_were_released_since_is_no_repeat(harness, admin, run, follows_takeover):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    if follows_takeover:
        harness.restart_coordinator()
    admin.report_frames(session_id, range(10))
    harness.advance_time(2)
    assert (get_counts(admin, run), admin.get_status(run).lost_frame_count) == ((1, 10, 9), 0)


@pytest.mark.parametrize("is_quarantined", [False, True])
@pytest.mark.parametrize("sync_count", [0, 1])
def test_late_report_waits_for_the_drop_of_the_last_released_copy(harness, admin, run, is_quarantined, sync_count):
    series = Series(run.frame_set_id, admin.open_session(run))
    harness.store_frames(run, series.origin, range(10))
    admin.report_frames(series.origin, range(10))
    commit_hits(admin, [7])
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    job = archiver.claim_wedge()
    commit = archiver.write_files(job)
    holder = harness.receivers[0]
    if is_quarantined:
        del holder.rows[series][3]
        holder.quarantined[series] = BitMap([3])
        holder.sync()
    archiver.client.call(commit)
    for _ in range(sync_count):
        holder.sync()
    # As for a report that was parked before the release, the inventories are recent enough for the call.
    machine = harness.active_node.core.machine
    handler, sessions = machine._report_handler, machine.sessions
    call, rows = SimpleNamespace(position=Position()), parse_rows(pack_rows(create_rows([3])))
    assert handler._omit_dropped_rows(call, sessions.active[series.origin], rows) is None
    harness.advance_time(2)
    assert len(handler._omit_dropped_rows(call, sessions.active[series.origin], rows)) == 0
    assert (get_counts(admin, run), admin.get_status(run).lost_frame_count) == ((1, 10, 9), 0)


@pytest.mark.parametrize("keeps_only_hits", [False, True])
@pytest.mark.parametrize("follows_takeover", [False, True])
@pytest.mark.parametrize("is_repeat", [False, True])
def test_report_while_two_domains_are_down_cancels_a_release_only_for_a_repeat(
    harness, admin, run, is_repeat, follows_takeover, keeps_only_hits
):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits)
    for receiver in harness.receivers[:2]:
        receiver.stop()
        if is_repeat:
            receiver.rows[series][3] = create_rows([3])[0]
    admin.report_frames(series.origin, [3], is_final=True)
    if follows_takeover:
        harness.restart_coordinator()
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.advance_time(5)
    status = admin.get_status(run)
    assert (status.lost_frame_count, status.released_frame_count) == (0, 9 if is_repeat else 10)
    assert list_held_frames(harness) == ([3] if is_repeat else [])


@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_late_report_with_an_unreadable_stale_copy_cancels_no_release(harness, admin, run, keeps_only_hits):
    series, _ = release_open_session(harness, admin, run, keeps_only_hits)
    harness.receivers[0].quarantined[series] = BitMap([3])
    admin.report_frames(series.origin, [3], is_final=True)
    harness.advance_time(2 * QUARANTINE_TIMEOUT)
    status = admin.get_status(run)
    assert (status.lost_frame_count, status.released_frame_count) == (0, 10)
    assert count_quarantined_copies(harness, series) == 1, "a possible repeat was dropped"


def test_repeat_whose_copies_are_unreadable_at_its_report_is_kept(harness, admin, run):
    admin.save_frames(run, range(10))
    release_frames(harness)
    series = Series(run.frame_set_id, admin.open_session(run))
    for receiver in harness.receivers[:2]:
        receiver.quarantined[series] = BitMap([3])
    admin.report_frames(series.origin, [3], is_final=True)
    harness.advance_time(2)
    assert [list(receiver.quarantined[series]) for receiver in harness.receivers[:2]] == [[3], [3]]


def test_copy_in_a_session_with_a_final_report_is_no_repeat(harness, admin, run):
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    release_frames(harness)
    harness.restart_coordinator()
    harness.store_frames(run, series.origin, range(10), holders=[2])
    assert (list_held_frames(harness), admin.get_status(run).released_frame_count) == ([], 10)


# Deletions


def test_receiver_that_is_down_blocks_no_deletion_of_reported_frames(harness, admin, run):
    admin.save_frames(run, range(10))
    harness.receivers[0].stop()
    assert delete_run(admin, run) == control.Done()


def test_discards_end_with_their_archive(harness, admin, run):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.complete_jobs()
    verified = admin.call(control.PlanDeletion(run.run_id))
    assert list(decode_bitmap(verified.frames)) == [3]
    archiver.client.disconnect()
    admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    with pytest.raises(PreconditionError, match="9 frames"):
        admin.call(control.DeleteRun(run.run_id, False, verified))
    assert get_counts(admin, run)[2] == 0


def test_deletion_needs_the_metadata_of_discarded_frames(harness, admin, run):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    ModelArchiver(harness, keeps_only_hits=True).complete_jobs()
    verified = admin.call(control.PlanDeletion(run.run_id))
    partly_verified = msgspec.structs.replace(verified, non_hits=BitMap(range(8)).serialize())
    with pytest.raises(PreconditionError, match=r"2 frames \(8-9"):
        admin.call(control.DeleteRun(run.run_id, False, partly_verified))
    assert admin.call(control.DeleteRun(run.run_id, False, verified)) == control.Done()


def test_deletion_waits_until_the_other_run_has_links_to_the_released_frames(harness, admin, run):
    admin.save_frames(run, range(10))
    archiver = release_frames(harness)
    admin.create_run("second", source=run)
    with pytest.raises(PreconditionError, match="frames 0-9, which run second needs too"):
        delete_run(admin, run)
    archiver.complete_jobs()
    assert delete_run(admin, run) == control.Done()


def test_deletion_revokes_the_archive_lease_of_a_wedge_that_another_run_shares(harness, admin, run):
    admin.save_frames(run, range(10))
    second_run = admin.create_run("second", source=run)
    first_archiver, second_archiver = ModelArchiver(harness), ModelArchiver(harness)
    first_job = first_archiver.claim_wedge()
    admin.call(control.DeleteRun(run.run_id, True))
    second_job = second_archiver.claim_wedge()
    assert (second_job.run_ids, second_job.wedge_index) == ([second_run.run_id], first_job.wedge_index)
    with pytest.raises(StaleTokenError, match="no longer owns"):
        first_archiver.client.call(control.RenewArchiveJob(first_job.token))
    second_archiver.commit_job(second_job)
    assert get_counts(admin, second_run)[0] == 10


def test_lost_frame_with_only_an_unreadable_repeat_blocks_no_release_of_its_wedge(harness, admin, run):
    series_list = [Series(run.frame_set_id, admin.save_frames(run, numbers)) for numbers in ([3], range(10))]
    for receiver in harness.receivers[:2]:
        for series in series_list:
            del receiver.rows[series][3]
            receiver.quarantined[series] = BitMap([3])
    harness.advance_time(1)
    release_frames(harness)
    assert admin.get_status(run).released_frame_count == 9
