"""One scenario for each race around archiving, discarding and releasing. Wedges have 10 frames."""

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY, Harness
from tests.unit.registry.model_archiver import ModelArchiver
from wedgeline.errors import PreconditionError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.archive.scheduler import MAX_BACKOFF


def set_free_bytes(harness, free_bytes):
    """Each receiver uses 1 GB."""
    for receiver in harness.receivers:
        receiver.used_bytes = 10**9
        receiver.free_bytes = free_bytes
    harness.advance_time(0.5)


def fill_receivers(harness):
    set_free_bytes(harness, 9 * 10**8)


def list_held_frames(harness):
    harness.advance_time(3)
    rows = [rows for receiver in harness.receivers for series, rows in receiver.rows.items() if series.holds_frames]
    return sorted(set().union(*rows))


def commit_hits(admin, hit_frames):
    data = None if hit_frames is None else BitMap(hit_frames).serialize()
    admin.call(msgspec.structs.replace(admin.format_commit(admin.claim_wedge(wait_seconds=1)), hit_frames=data))


def get_counts(admin, run):
    status = admin.get_status(run)
    return status.archived_frame_count, status.released_frame_count, status.discarded_frame_count


def test_filling_wedge_waits_until_its_sender_closes(harness, admin):
    archiver, run = ModelArchiver(harness), admin.create_run()
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(15))
    admin.report_frames(session_id, range(15))
    assert archiver.complete_jobs() == [list(range(10))]
    admin.report_frames(session_id, is_final=True)
    assert archiver.complete_jobs() == [list(range(10, 15))]


def test_finished_work_is_not_repeated_after_a_takeover(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    admin.complete_wedges()
    ModelArchiver(harness).complete_jobs()
    harness.restart_coordinator()
    archiver = ModelArchiver(harness)
    assert (archiver.complete_jobs(), archiver.run_job_count) == ([], 0)


def test_release_needs_the_option_and_a_lack_of_space(harness, admin, run):
    set_free_bytes(harness, 10**10)
    admin.save_frames(run, range(30))
    for _ in range(2):
        commit_hits(admin, None)
    ModelArchiver(harness).complete_jobs()
    assert get_counts(admin, run) == (30, 0, 0), "released while there was space"
    fill_receivers(harness)
    assert ModelArchiver(harness, may_release=False).complete_jobs() == []
    assert ModelArchiver(harness).complete_jobs() == [list(range(10)), list(range(10, 20))]
    assert list_held_frames(harness) == list(range(20, 30))
    assert admin.get_status(run).lost_frame_count == 0


def test_release_takes_the_oldest_run_first_and_stops_once_there_is_space(harness, admin, run):
    newer_run, archiver = admin.create_run("newer"), ModelArchiver(harness)
    for each in (newer_run, run):
        admin.save_frames(each, range(20))
    admin.complete_wedges()
    archiver.complete_jobs()
    fill_receivers(harness)
    archiver.commit_job(archiver.claim_wedge())
    set_free_bytes(harness, 10**10)
    assert archiver.complete_jobs() == []
    assert [get_counts(admin, each)[1] for each in (run, newer_run)] == [10, 0]


def test_frame_that_the_file_has_lost_is_not_released(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    fill_receivers(harness)
    archiver.commit_job(archiver.claim_wedge(), frames=range(9))
    assert list_held_frames(harness) == [9], "released without a verified copy"


def test_slow_job_that_skipped_frames_is_repeated_soon(harness, admin, run):
    admin.save_frames(run, range(10))
    archiver = ModelArchiver(harness)
    job = archiver.claim_wedge()
    harness.advance_time(ARCHIVE_LEASE_DURATION / 2)
    archiver.commit_job(job, frames=range(9), has_written_wedge=True, is_complete=False)
    harness.advance_time(1)
    assert archiver.claim_wedge().wedge_index == 0


def test_paused_archiver_releases_nothing_when_it_wakes(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    fill_receivers(harness)
    paused, other = ModelArchiver(harness), ModelArchiver(harness)
    job = paused.claim_wedge()
    assert other.claim_wedge() is None
    harness.advance_time(ARCHIVE_LEASE_DURATION)
    with pytest.raises(StaleTokenError):
        paused.commit_job(job)
    assert get_counts(admin, run) == (0, 0, 0)
    assert other.claim_wedge().token > job.token


@pytest.mark.parametrize("keeps_only_hits", [False, True])
def test_reprocess_that_begins_during_a_release_keeps_the_frames(harness, admin, run, keeps_only_hits):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    fill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=keeps_only_hits)
    job = archiver.claim_wedge()
    admin.create_run("second", wedge_size=5, source=run)
    archiver.commit_job(job)
    assert list_held_frames(harness) == list(range(10)), "released before every run had its result"
    assert get_counts(admin, run)[2] == 0, "discarded before every run had classified"


def test_grant_of_a_later_reprocess_names_the_archive(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [3, 4])
    fill_receivers(harness)
    ModelArchiver(harness, keeps_only_hits=True).complete_jobs()
    harness.advance_time(PACK_DELAY + 2)
    harness.restart_coordinator()
    assert admin.get_status(run).saved_frame_count == 10
    admin.create_run("second", source=run)
    grant = admin.claim_wedge(wait_seconds=1)
    assert set(decode_bitmap(grant.excluded_frames)) == set(range(10)) - {3, 4}
    assert list(decode_bitmap(grant.archived.frames)) == [3, 4]
    assert [location.run_name for location in grant.archived.locations] == ["run"]


def test_gap_that_is_filled_after_archiving_is_archived_before_its_release(harness, admin):
    run, archiver = admin.create_run(processor=None), ModelArchiver(harness)
    admin.save_frames(run, range(9))
    fill_receivers(harness)
    job = archiver.claim_wedge()
    admin.save_frames(run, [9])
    archiver.commit_job(job)
    assert list_held_frames(harness) == [9]
    archiver.commit_job(archiver.claim_wedge(), frames=range(10))
    assert get_counts(admin, run) == (10, 10, 0)


def test_only_frames_that_a_result_classified_are_discarded(harness, admin, run):
    admin.save_frames(run, range(45))
    admin.finish_run(run, 50)
    admin.call(control.ExcludeFrames(run.run_id, BitMap([25]).serialize(), "it crashes the processor"))
    for hit_frames in (None, [], [21]):
        commit_hits(admin, hit_frames)
    frame_lists = ModelArchiver(harness, keeps_only_hits=True).complete_jobs()
    assert frame_lists == [list(range(10)), [], [21, 25], list(range(40, 45))], "discarded without a classification"
    assert get_counts(admin, run) == (17, 0, 18)


def test_incomplete_result_makes_no_frame_a_non_hit(harness, admin, run):
    admin.save_frames(run, range(20))
    for is_complete, hit_frame in ((False, 3), (True, 13)):
        commit = admin.format_commit(admin.claim_wedge(wait_seconds=1))
        admin.call(msgspec.structs.replace(commit, hit_frames=BitMap([hit_frame]).serialize(), is_complete=is_complete))
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [list(range(10)), [13]]


def test_new_run_classifies_discarded_frames_again_until_they_are_released(harness, admin, run):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.complete_jobs()
    admin.create_run("second", source=run)
    assert get_counts(admin, run) == (1, 0, 0), "a hit of the new run stayed discarded"
    commit_hits(admin, [7])
    assert archiver.complete_jobs() == [[3, 7]]


def test_hit_of_a_run_that_is_deleted_before_the_archiving_is_kept(harness, admin, run):
    admin.save_frames(run, range(10))
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    commit_hits(admin, [3])
    admin.create_run("second", source=run)
    admin.call(control.DeleteRun(run.run_id, False, admin.call(control.PlanDeletion(run.run_id))))
    commit_hits(admin, [7])
    assert archiver.complete_jobs() == [list(range(10))]


def test_hit_of_a_run_that_is_deleted_before_the_archive_is_opened_is_kept(harness, admin, run):
    admin.save_frames(run, range(10))
    commit_hits(admin, [3])
    admin.create_run("second", source=run)
    admin.call(control.DeleteRun(run.run_id, False, admin.call(control.PlanDeletion(run.run_id))))
    commit_hits(admin, [7])
    assert ModelArchiver(harness, keeps_only_hits=True).complete_jobs() == [list(range(10))]


@pytest.mark.parametrize("failing_count", [1, 2])
def test_failing_wedges_stop_no_release_of_a_verified_wedge(harness, admin, run, failing_count):
    admin.save_frames(run, range(10 + 10 * failing_count))
    admin.complete_wedges()
    archiver = ModelArchiver(harness)
    archiver.commit_job(archiver.claim_wedge(), has_written_wedge=True)
    for attempt_index in range(10):
        if attempt_index == failing_count:
            fill_receivers(harness)
        if (job := archiver.claim_wedge()) and job.wedge_index:
            archiver.client.call(control.FailArchiveJob(job.token, "No space left on device"))
        elif job:
            archiver.commit_job(job)
    assert get_counts(admin, run) == (10, 10, 0)
    harness.advance_time(MAX_BACKOFF)
    archiver.complete_jobs()
    assert get_counts(admin, run)[1] == 10 + 10 * failing_count


def test_settings_change_only_while_no_archiver_runs(harness, admin, run):
    admin.save_frames(run, range(10))
    first = ModelArchiver(harness)
    first.complete_jobs()
    with pytest.raises(PreconditionError, match="/archive and --keep all"):
        ModelArchiver(harness, keeps_only_hits=True)
    first.client.disconnect()
    assert ModelArchiver(harness, path=b"/other").complete_jobs() == [list(range(10))]
    with pytest.raises(PreconditionError, match="changed the directory"):
        first.claim_wedge()


def test_status_warns_while_the_archive_fails_or_has_no_archiver(harness, admin, run):
    def find_warning():
        return next((text for text in admin.get_cluster_status().problems if "archive /archive" in text), "")

    archiver, session_id = ModelArchiver(harness), admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    archiver.client.call(control.FailArchiveJob(archiver.claim_wedge().token, "No space left on device"))
    assert "the receivers are full in" in find_warning() and "No space left" in find_warning()
    assert any("the receivers are full in" in finding.detail for finding in admin.get_status(run).findings)
    admin.report_frames(session_id, is_final=True)
    harness.advance_time(1)
    archiver.complete_jobs()
    assert not find_warning()
    archiver.client.disconnect()
    harness.wait_until(lambda: "no archiver is running" in find_warning())
    admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    assert not find_warning()


@pytest.mark.parametrize("is_reported", [True, False])
def test_released_frame_that_is_sent_again_stays_until_its_file_is_verified_again(harness, admin, run, is_reported):
    admin.save_frames(run, range(10))
    admin.complete_wedges()
    fill_receivers(harness)
    ModelArchiver(harness).complete_jobs()
    assert list_held_frames(harness) == []
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [3])
    harness.restart_coordinator()
    assert list_held_frames(harness) == [3]
    if is_reported:
        sender.report_frames(session_id, [3], is_final=True)
    admin.finish_run(run)
    harness.restart_coordinator()
    assert (list_held_frames(harness), admin.get_status(run).released_frame_count) == ([3], 9)
    assert ModelArchiver(harness).complete_jobs() == [[3]]
    assert (list_held_frames(harness), admin.get_status(run).released_frame_count) == ([], 10)


@pytest.mark.parametrize("ending", ["commit", "incomplete commit", "takeover"])
def test_run_is_not_archived_while_a_verification_replaces_its_file(ending):
    harness = Harness(scrub_interval=100.0)
    admin = harness.create_client()
    run = admin.create_run("run")
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, None)
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    harness.advance_time(101)
    job = archiver.claim_job()
    assert isinstance(job, control.RunJob) and job.generation != job.token
    archiver.client.call(control.RenewArchiveJob(job.token))
    assert admin.get_status(run).is_archived
    archiver.client.call(control.RenewArchiveJob(job.token, replaces_file=True))
    assert not admin.get_status(run).is_archived
    if ending == "takeover":
        harness.restart_coordinator()
    else:
        archiver.commit_job(job, is_complete=ending == "commit")
    assert admin.get_status(run).is_archived == (ending == "commit")
    harness.advance_time(MAX_BACKOFF)
    archiver.complete_jobs()
    assert admin.get_status(run).is_archived
