"""A report of absent frames that predates their archiving does not make them lost."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import commit_hits
from tests.unit.registry.test_retention import release_frames
from wedgeline.protocol import control


@pytest.mark.timeout(300)
def test_report_from_before_a_release_marks_no_frame_as_lost(harness, admin):
    run = admin.create_run(processor=None)
    archiver = ModelArchiver(harness)
    admin.save_frames(run, range(10))
    archiver.complete_jobs()
    admin.save_frames(run, range(10, 20))
    admin.finish_run(run)
    (location,) = admin.call(control.GetExports(run.run_id)).frame_locations
    absent_frames = BitMap(range(10, 20)).serialize()
    stale_report = control.ReportFiles(
        run.run_id, location.directory_id, BitMap().serialize(), absent_frames, unreleased_frames=absent_frames
    )
    release_frames(harness)
    status = admin.get_status(run)
    if (status.released_frame_count, status.lost_frame_count) != (20, 0):
        pytest.fail(f"the setup did not release 20 intact frames: {status}")
    admin.call(stale_report)
    assert admin.get_status(run).lost_frame_count == 0
    admin.call(control.ReportFiles(run.run_id, location.directory_id, BitMap().serialize(), absent_frames))
    assert admin.get_status(run).lost_frame_count == 10


def test_verified_objects_do_not_make_a_forgotten_archive_current(harness, admin):
    run = admin.create_run(processor=None)
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    release_frames(harness).client.disconnect()
    harness.advance_time(60)
    admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    assert admin.get_status(run).is_archived
    (location,) = admin.call(control.GetExports(run.run_id)).frame_locations
    arguments = run.run_id, location.directory_id, control.EMPTY_BITMAP, control.EMPTY_BITMAP
    admin.call(control.ReportFiles(*arguments, lacks_objects=True))
    admin.call(control.ReportFiles(*arguments, verified_objects=[]))
    status = admin.get_status(run)
    assert (status.lacks_archived_objects, status.is_archived) == (False, False)


@pytest.mark.parametrize("is_stub", [False, True])
def test_slow_verify_clears_no_loss_that_a_job_has_recorded(is_stub):
    def has_recorded_loss():
        status = admin.get_status(run)
        return status.lacks_archived_objects if is_stub else status.lost_frame_count > 0

    def create_report():
        frames, stubs = BitMap([7]).serialize(), BitMap(range(10)).serialize()
        fields = {"verified_objects": [], "verified_stubs": stubs, "read_position": admin.seen_position}
        return control.ReportFiles(run.run_id, location.directory_id, frames, control.EMPTY_BITMAP, **fields)

    harness = Harness(scrub_interval=5.0)
    run = (admin := harness.create_client()).create_run()
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [7])
    archiver = release_frames(harness, keeps_only_hits=True)
    (location,) = admin.call(control.GetExports(run.run_id)).frame_locations
    stale_report = create_report()
    (archiver.files.stub_rows if is_stub else archiver.files.rows).clear()
    for _ in range(200):
        if has_recorded_loss():
            break
        if job := archiver.claim_job():
            archiver.commit_job(job)
    assert has_recorded_loss()
    admin.call(stale_report)
    assert has_recorded_loss()
    admin.call(create_report())
    assert not has_recorded_loss()
