"""Adoption from the archive in combination with the operator's other actions."""

import pytest

from tests.unit.registry.harness import create_rows
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import ARCHIVE_PATH, complete_all_jobs, create_finished_run, read_rows
from tests.unit.registry.test_archiving import commit_hits, get_counts, list_held_frames
from tests.unit.registry.test_retention import overfill_receivers, release_frames, restore_registry
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.archive import planning
from wedgeline.registry.replicas import orphans


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("is_archive_in_dump", [False, True])
def test_restore_before_the_run_jobs_of_a_new_archive_adopts_the_earlier_one(
    harness, admin, is_archive_in_dump, is_running
):
    if is_archive_in_dump:
        ModelArchiver(harness).client.disconnect()
    dump, run = dict(harness.store.values), create_finished_run(admin)
    release_frames(harness).client.disconnect()
    second = ModelArchiver(harness, path=b"/other")
    assert list_held_frames(harness) == []
    restore_registry(harness, dump)
    with pytest.raises(PreconditionError, match="/archive may hold frames"):
        second.claim_job() if is_running else ModelArchiver(harness, path=b"/other")
    complete_all_jobs(harness, ModelArchiver(harness))
    assert read_rows(admin, run) == create_rows(range(20))


@pytest.mark.parametrize("does_run_job_fail", [False, True])
def test_new_archive_releases_nothing_until_the_receivers_can_store_it(harness, admin, does_run_job_fail):
    old_run = create_finished_run(admin, "old")
    release_frames(harness).client.disconnect()
    dump, run = dict(harness.store.values), create_finished_run(admin, "new")
    overfill_receivers(harness)
    first, second = (ModelArchiver(harness, path=b"/other") for _ in range(2))
    job = first.claim_job()
    assert job.run_id == old_run.run_id
    second.complete_jobs()
    assert get_counts(admin, run) == (20, 0, 0)
    if does_run_job_fail:
        first.client.call(control.FailArchiveJob(job.token, "the earlier archive does not answer"))
    else:
        first.commit_job(job)
    while get_counts(admin, run) != (20, 20, 0):
        job = first.claim_job()
        if does_run_job_fail and isinstance(job, control.RunJob):
            first.client.call(control.FailArchiveJob(job.token, "the earlier archive does not answer"))
        else:
            first.commit_job(job)
    assert list_held_frames(harness) == []
    restore_registry(harness, dump)
    complete_all_jobs(harness, ModelArchiver(harness, path=b"/other"))
    assert read_rows(admin, run) == create_rows(range(20))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the archive of the latest release is adopted")
@pytest.mark.timeout(60)
def test_restore_returns_a_run_whose_jobs_failed_in_the_new_archive(harness, admin):
    dump, old_run = dict(harness.store.values), create_finished_run(admin, "old")
    release_frames(harness).client.disconnect()
    run, archiver = create_finished_run(admin, "new"), ModelArchiver(harness, path=b"/other")
    overfill_receivers(harness)
    while get_counts(admin, run) != (20, 20, 0):
        if isinstance(job := archiver.claim_job(), control.RunJob):
            archiver.client.call(control.FailArchiveJob(job.token, "the earlier archive does not answer"))
        else:
            archiver.commit_job(job)
    list_held_frames(harness)
    restore_registry(harness, dump)
    complete_all_jobs(harness, archiver)
    assert old_run in admin.call(control.ListRuns()).runs


@pytest.mark.parametrize("changes_directory", [False, True])
def test_unadopted_run_returns_after_a_later_run_is_deleted(harness, admin, monkeypatch, changes_directory):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    dump, run = dict(harness.store.values), create_finished_run(admin)
    archiver = release_frames(harness)
    list_held_frames(harness)
    restore_registry(harness, dump)
    description = archiver.files.runs.pop(run.run_id)
    job, undescribed = archiver.claim_job(), {run.name: run.frame_set_id}
    archiver.client.call(control.CommitArchiveJob(job.token, "/archive", {}, undescribed_directories=undescribed))
    archiver.client.disconnect()
    if changes_directory:
        complete_all_jobs(harness, other := ModelArchiver(harness, path=b"/other"))
        other.client.disconnect()
    admin.call(control.DeleteRun(create_finished_run(admin, "trial").run_id, force=True))
    harness.advance_time(10)
    archiver.files.runs[run.run_id] = description
    complete_all_jobs(harness, ModelArchiver(harness))
    assert admin.call(control.ListRuns()).runs == [run]
    assert read_rows(admin, run) == create_rows(range(20))
    harness.wait_until(lambda: not harness.active_node.core.machine.state.tombstones)


def test_archive_that_is_forgotten_during_adoption_excludes_the_discarded_frames(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [3])
    archiver = release_frames(harness, keeps_only_hits=True)
    dump = dict(harness.store.values)
    admin.create_run("second", source=run)
    archiver.complete_jobs()
    restore_registry(harness, dump)
    archiver.commit_job(archiver.claim_job())  # The scan.
    archiver.client.disconnect()
    admin.call(control.ForgetArchive(ARCHIVE_PATH))
    assert set(decode_bitmap(admin.claim_wedge().excluded_frames)) == set(range(10)) - {3}


def test_deleted_run_stays_deleted_while_an_earlier_archive_has_an_unadopted_run(harness, admin, monkeypatch):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    deleted_run = create_finished_run(admin, "deleted")
    dump, run = dict(harness.store.values), create_finished_run(admin)
    archiver = ModelArchiver(harness)
    complete_all_jobs(harness, archiver)
    restore_registry(harness, dump)
    description = archiver.files.runs.pop(run.run_id)
    job, undescribed = archiver.claim_job(), {run.name: run.frame_set_id}
    archiver.client.call(control.CommitArchiveJob(job.token, "/archive", {}, undescribed_directories=undescribed))
    complete_all_jobs(harness, archiver)
    admin.call(control.DeleteRun(deleted_run.run_id, force=True))
    archiver.client.disconnect()
    complete_all_jobs(harness, other := ModelArchiver(harness, path=b"/other"))
    harness.advance_time(10)
    other.client.disconnect()
    archiver.files.runs[run.run_id] = description
    complete_all_jobs(harness, ModelArchiver(harness))
    assert admin.call(control.ListRuns()).runs == [run]


def test_run_job_pause_of_the_earlier_archive_does_not_delay_releases(harness, admin, monkeypatch):
    monkeypatch.setattr(planning, "RUN_JOB_INTERVAL", 3600.0)
    run = admin.create_run("open", processor=None)
    admin.save_frames(run, range(20))
    release_frames(harness).client.disconnect()
    assert list_held_frames(harness) == []
    admin.save_frames(run, range(20, 40))
    release_frames(harness, path=b"/other")
    assert list_held_frames(harness) == []
