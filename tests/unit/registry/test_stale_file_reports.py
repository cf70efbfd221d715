"""A report of absent frames that predates their archiving does not make them lost."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.model_archiver import ModelArchiver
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
