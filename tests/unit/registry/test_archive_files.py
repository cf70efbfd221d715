"""The registry's view of the archive's files: identity, generations, losses and adoption. Wedges have 10 frames."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from tests.unit.registry.model_archiver import ModelArchiver, ModelFiles
from tests.unit.registry.test_archiving import commit_hits, get_counts
from tests.unit.registry.test_retention import overfill_receivers, release_frames
from wedgeline.errors import StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.registry.archive.planning import RUN_JOB_INTERVAL
from wedgeline.registry.archive.scheduler import MAX_BACKOFF

ARCHIVE_PATH = control.HostPath("host", b"/archive")


def create_finished_run(admin, name="finished", frame_count=20):
    run = admin.create_run(name, processor=None)
    admin.save_frames(run, range(frame_count))
    admin.finish_run(run)
    return run


def complete_all_jobs(harness, archiver):
    for _ in range(2):
        archiver.complete_jobs()
        harness.advance_time(max(RUN_JOB_INTERVAL, MAX_BACKOFF))
    archiver.complete_jobs()


def report_files(client, run, frames=(), absent_frames=()):
    (location,) = client.call(control.GetExports(run.run_id)).frame_locations
    bitmaps = BitMap(frames).serialize(), BitMap(absent_frames).serialize()
    client.call(control.ReportFiles(run.run_id, location.directory_id, *bitmaps))


def create_run_with_directory(admin, archiver):
    """Return a finished run of 20 frames, of which the archive has the directory and no wedge."""
    run = admin.create_run()
    archiver.commit_job(archiver.claim_job())
    admin.save_frames(run, range(20))
    admin.finish_run(run)
    return run


# Identity


def test_path_without_a_marker_gets_one_only_once(admin):
    request = control.OpenArchive(ARCHIVE_PATH, "", False, False)
    assert admin.call(request) == control.MarkerRequest(expects_runs=False)
    for marker_id in ("first", "second", ""):
        assert admin.call(replace(request, marker_id=marker_id)).options.marker_id == "first"


def test_job_on_another_file_system_releases_nothing(harness, admin):
    mounted, unmounted = ModelArchiver(harness), ModelArchiver(harness, files=ModelFiles("under the mount point"))
    run = create_run_with_directory(admin, mounted)
    overfill_receivers(harness)
    with pytest.raises(StaleTokenError, match="another marker"):
        unmounted.commit_job(unmounted.claim_wedge())
    assert get_counts(admin, run) == (0, 0, 0), "recorded in a directory with another marker"


def test_marker_conflict_stops_releases_until_it_is_resolved(harness, admin):
    run = create_finished_run(admin)
    overfill_receivers(harness)
    first, second = ModelArchiver(harness), ModelArchiver(harness)
    job = first.claim_wedge()
    second.marker_conflict = "no marker on host-2"
    second.claim_job()
    first.commit_job(job)
    assert get_counts(admin, run) == (10, 0, 0)
    assert "no marker on host-2. Nothing is released" in admin.get_cluster_status().summary
    second.marker_conflict = ""
    second.complete_jobs()
    assert get_counts(admin, run) == (20, 20, 0)


@pytest.mark.parametrize("interruption", ["takeover", "disconnect"])
def test_marker_conflict_outlasts_the_connection_that_reported_it(harness, admin, interruption):
    run = create_finished_run(admin)
    overfill_receivers(harness)
    first, second = ModelArchiver(harness), ModelArchiver(harness)
    second.marker_conflict = "no marker on host-2"
    second.claim_job()
    second.client.disconnect()
    if interruption == "takeover":
        harness.restart_coordinator()
    harness.advance_time(MAX_BACKOFF)
    first.complete_jobs()
    assert get_counts(admin, run) == (20, 0, 0)
    assert "no marker on host-2. Nothing is released" in admin.get_cluster_status().summary
    harness.advance_time(ARCHIVE_LEASE_DURATION)
    first.complete_jobs()
    assert get_counts(admin, run) == (20, 20, 0)


def test_archive_keeps_its_records_at_another_path(harness, admin):
    run = create_finished_run(admin)
    first = release_frames(harness)
    assert ModelArchiver(harness, path=b"/mnt/archive", files=first.files).complete_jobs() == []
    paths = [location.directory.path for location in admin.call(control.GetExports(run.run_id)).frame_locations]
    assert paths == [b"/mnt/archive/finished", b"/archive/finished"]


def test_earlier_archive_keeps_its_path_until_it_is_forgotten(harness, admin):
    run = create_finished_run(admin)
    release_frames(harness).client.disconnect()
    ModelArchiver(harness, path=b"/other").client.disconnect()
    empty_disk = ModelFiles("empty disk")
    archiver = ModelArchiver(harness, files=empty_disk)
    assert (archiver.settings.options.marker_id, admin.get_status(run).lost_frame_count) == ("/archive", 0)
    archiver.client.disconnect()
    admin.call(control.ForgetArchive(ARCHIVE_PATH))
    assert ModelArchiver(harness, files=empty_disk).settings.options.marker_id == "empty disk"
    assert admin.get_status(run).lost_frame_count == 20


# Generations


def test_run_is_archived_only_when_its_master_and_results_are_current(harness, admin, run):
    archiver = ModelArchiver(harness)
    admin.save_frames(run, range(20))
    complete_all_jobs(harness, archiver)
    assert not admin.get_status(run).is_archived, "archived while open"
    changes = lambda: admin.finish_run(run), lambda: commit_hits(admin, None), lambda: commit_hits(admin, None)
    for change in changes:
        generation = archiver.files.masters[run.run_id][0]
        change()
        assert not admin.get_status(run).is_archived
        complete_all_jobs(harness, archiver)
        assert archiver.files.masters[run.run_id][0] > generation
        assert admin.get_status(run).is_archived == (change is changes[-1])


@pytest.mark.parametrize("has_takeover", [False, True])
def test_master_is_due_after_a_wedge_whichever_job_wrote_it(harness, admin, has_takeover):
    run, archiver = create_finished_run(admin, frame_count=10), ModelArchiver(harness)
    job = archiver.claim_wedge()
    if has_takeover:
        archiver.write_files(job)
        harness.restart_coordinator()
        job = archiver.claim_job()
    archiver.commit_job(job)
    status = admin.get_status(run)
    assert not (status.is_exported or status.is_archived), "current although the master lacks a wedge"
    archiver.complete_jobs()
    assert admin.get_status(run).is_archived and archiver.files.masters[run.run_id][1] == list(range(10))


def test_master_that_was_written_during_a_wedge_job_is_not_current(harness, admin):
    run, first, second = create_finished_run(admin, frame_count=10), ModelArchiver(harness), ModelArchiver(harness)
    wedge_job = second.claim_wedge()
    commit = first.write_files(first.claim_job())
    second.commit_job(wedge_job)
    first.client.call(commit)
    assert (get_counts(admin, run)[0], admin.get_status(run).is_archived) == (10, False)


@pytest.mark.parametrize("is_space_short", [False, True])
def test_wedges_of_many_runs_precede_their_run_jobs(harness, admin, is_space_short):
    for index in range(3):
        create_finished_run(admin, f"run-{index}")
    if is_space_short:
        overfill_receivers(harness)
    jobs = [ModelArchiver(harness).claim_job() for _ in range(9)]
    assert list(map(type, jobs)) == [control.WedgeJob] * 6 + [control.RunJob] * 3


def test_releases_precede_the_run_jobs_of_runs_whose_wedges_are_archived(harness, admin):
    archiver = ModelArchiver(harness)
    for index in range(3):
        admin.finish_run(admin.create_run(f"empty-{index}"))
    run = create_finished_run(admin)
    overfill_receivers(harness)
    for _ in range(2):
        archiver.commit_job(archiver.claim_job())
    assert (get_counts(admin, run)[1], archiver.run_job_count) == (20, 0)


def test_run_jobs_get_a_small_share_of_an_archiver_that_never_catches_up_with_the_releases(harness, admin):
    runs = [create_finished_run(admin, f"run-{index}", frame_count=50) for index in range(10)]
    overfill_receivers(harness)
    archiver = ModelArchiver(harness)
    for _ in range(30):
        job = archiver.claim_job()
        harness.advance_time(0.2)
        archiver.commit_job(job)
    assert archiver.files.masters[runs[0].run_id][1], "frames are released without a master file"
    assert 2 <= archiver.run_job_count <= 3


def test_backlog_of_short_runs_takes_one_run_job_for_each(harness, admin):
    runs = [create_finished_run(admin, f"run-{index}", frame_count=10) for index in range(5)]
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    assert all(admin.get_status(run).is_archived for run in runs) and archiver.run_job_count == len(runs)


def test_long_backlog_gets_a_master_file_after_its_first_wedge(harness, admin):
    run, archiver = create_finished_run(admin, frame_count=100), ModelArchiver(harness)
    archiver.commit_job(archiver.claim_job())
    harness.advance_time(0.2)
    archiver.commit_job(archiver.claim_job())
    assert archiver.files.masters[run.run_id][1] == list(range(10))


# Losses


def test_reported_loss_is_critical_until_the_file_is_back(harness, admin):
    run = create_finished_run(admin)
    archiver = release_frames(harness)
    for index in range(30):
        admin.finish_run(admin.create_run(f"newer-{index}"))
    rows = archiver.files.rows[run.frame_set_id]
    lost_rows = {number: rows.pop(number) for number in range(10)}
    report_files(harness.create_client(), run, absent_frames=range(10))
    harness.restart_coordinator()
    complete_all_jobs(harness, archiver)
    status = admin.get_status(run)
    assert (status.lost_frame_count, status.is_archived, admin.get_cluster_status().health) == (10, False, "critical")
    rows |= lost_rows
    complete_all_jobs(harness, archiver)
    assert (admin.get_status(run).lost_frame_count, admin.get_status(run).is_archived) == (0, True)


def test_report_cannot_mark_a_frame_on_the_receivers_as_archived(harness, admin):
    run = create_run_with_directory(admin, ModelArchiver(harness))
    report_files(admin, run, frames=range(20))
    assert get_counts(admin, run) == (0, 0, 0)


@pytest.mark.parametrize("is_released", [False, True])
def test_scrub_finds_a_file_that_nobody_reads(is_released):
    harness = Harness(scrub_interval=5.0)
    admin = harness.create_client()
    run = create_finished_run(admin)
    archiver = release_frames(harness) if is_released else ModelArchiver(harness)
    complete_all_jobs(harness, archiver)
    master = archiver.files.masters[run.run_id]
    complete_all_jobs(harness, archiver)
    assert archiver.files.masters[run.run_id] == master, "the scrub wrote a current master file again"
    del archiver.files.rows[run.frame_set_id][13]
    for _ in range(3):
        complete_all_jobs(harness, archiver)
    status = admin.get_status(run)
    assert (status.lost_frame_count, status.is_archived) == ((1, False) if is_released else (0, True))


def test_pause_after_slow_wedge_scrubs_does_not_delay_run_scrubs():
    harness = Harness(scrub_interval=5.0)
    admin = harness.create_client()
    runs = [create_finished_run(admin, f"run-{index}") for index in range(5)]
    archiver, checked_run_ids, wedge_job_count = ModelArchiver(harness), [], 0
    complete_all_jobs(harness, archiver)
    while len(checked_run_ids) < 2 * len(runs):
        job = archiver.claim_job()
        if isinstance(job, control.WedgeJob):
            wedge_job_count += 1
            harness.advance_time(3.0)  # Two such jobs cause a pause of 150 s, which is 30 times `scrub_interval`.
        elif job:
            checked_run_ids.append(job.run_id)
        if job:
            archiver.commit_job(job)
    assert sorted(checked_run_ids) == sorted(2 * [run.run_id for run in runs])
    assert wedge_job_count == 2


def test_scrub_reads_unreleased_files_and_resumes_after_a_takeover():
    harness = Harness(scrub_interval=5.0)
    create_finished_run(harness.create_client(), frame_count=50)
    archiver, indexes = ModelArchiver(harness), []
    complete_all_jobs(harness, archiver)
    for _ in range(5):
        harness.restart_coordinator()
        for _ in range(100):
            if job := archiver.claim_wedge():
                break
        indexes.append(job.wedge_index)
        archiver.commit_job(job)
    assert sorted(indexes) == list(range(5))


def test_earlier_archive_is_unreadable_only_if_no_host_can_read_it(harness, admin):
    run = create_finished_run(admin)
    release_frames(harness).client.disconnect()
    complete_all_jobs(harness, ModelArchiver(harness, path=b"/other"))
    (directory_id,) = admin.call(control.GetExports(run.run_id)).earlier_frames
    paths = []
    for host, is_readable in [("first", True), ("second", False), ("first", False), ("second", True)]:
        admin.call(control.ReportScrub(run.run_id, directory_id, host, is_readable))
        paths.append(admin.get_status(run).unreadable_directory)
    assert paths == [None, None, "/archive/finished", None]


# Adoption


def test_failing_run_jobs_leave_the_slot_to_new_wedges(harness, admin):
    failing_ids = {create_finished_run(admin, f"old-{index}", 0).run_id for index in range(10)}
    archiver, run = ModelArchiver(harness), create_finished_run(admin, "new", 200)
    for _ in range(60):
        if isinstance(job := archiver.claim_job(), control.RunJob) and job.run_id in failing_ids:
            archiver.client.call(control.FailArchiveJob(job.token, "cannot read the packed records"))
            harness.advance_time(4)  # The backoff of a slot.
        elif job:
            archiver.commit_job(job)
    assert admin.get_status(run).archived_frame_count == 200
    complete_all_jobs(harness, archiver)
    assert admin.get_status(run).is_archived and failing_ids <= archiver.files.masters.keys()


@pytest.mark.parametrize("is_job_needed", [True, False])
def test_job_that_loses_each_lease_is_a_stall_although_others_commit(harness, admin, is_job_needed):
    run, idle_archiver = create_finished_run(admin, frame_count=0), ModelArchiver(harness)
    start_time = harness.active_node.core.machine.state.clock.service
    for index in range(3):
        assert ModelArchiver(harness).claim_job().run_id == run.run_id
        create_finished_run(admin, f"other-{index}", 0)
        idle_archiver.complete_jobs()
        harness.advance_time(ARCHIVE_LEASE_DURATION + 1)
    elapsed_seconds = harness.active_node.core.machine.state.clock.service - start_time
    assert admin.get_cluster_status().archive.stalled_seconds > elapsed_seconds - 2
    if not is_job_needed:
        admin.call(control.DeleteRun(run.run_id, force=True))
        harness.advance_time(2 * ARCHIVE_LEASE_DURATION)
    idle_archiver.complete_jobs()
    assert admin.get_cluster_status().archive.stalled_seconds < 2


@pytest.mark.parametrize("frame_count", [0, 10], ids=["run job", "wedge job"])
@pytest.mark.parametrize("is_archiver_paused", [False, True])
def test_deletion_awaits_the_jobs_that_write_into_the_directory(harness, admin, frame_count, is_archiver_paused):
    run, archiver = create_finished_run(admin, frame_count=frame_count), ModelArchiver(harness)
    job = archiver.claim_wedge() if frame_count else archiver.claim_job()
    admin.call(control.DeleteRun(run.run_id, force=True))
    if frame_count:
        with pytest.raises(StaleTokenError):
            archiver.client.call(control.RenewArchiveJob(job.token))
    assert admin.wait_for_reply(control.AwaitArchiveJobs(run.run_id, 1)) == control.ArchiveJobCount(1)
    assert admin.call(control.AwaitArchiveJobs(run.run_id + 1, 1)) == control.ArchiveJobCount(0)
    if not is_archiver_paused:
        assert archiver.claim_job() is None
    request = control.AwaitArchiveJobs(run.run_id, ARCHIVE_LEASE_DURATION if is_archiver_paused else 0)
    assert admin.wait_for_reply(request) == control.ArchiveJobCount(0)
