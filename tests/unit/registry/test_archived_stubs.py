"""A run's directory also needs the wedge files that hold only the metadata of discarded frames."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs
from tests.unit.registry.test_archiving import commit_hits
from tests.unit.registry.test_retention import delete_run, release_frames
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.placement import Partition


def test_original_is_not_deleted_while_only_its_directory_has_stubs(harness, admin, run):
    admin.save_frames(run, range(20))
    admin.finish_run(run)
    commit_hits(admin, [1])
    commit_hits(admin, [])
    first_files = release_frames(harness, keeps_only_hits=True).files
    assert admin.get_status(run).released_frame_count == 20
    harness.advance_time(10 * ARCHIVE_LEASE_DURATION)
    archiver = ModelArchiver(harness, keeps_only_hits=True, path=b"/second")
    rows, stub_rows = first_files.rows[run.frame_set_id], first_files.stub_rows[run.frame_set_id]
    archiver.files.rows[run.frame_set_id] |= rows
    archiver.files.stub_rows[run.frame_set_id] |= {number: row for number, row in stub_rows.items() if number < 10}
    successor = admin.create_run("again", source=run)
    commit_hits(admin, [1])
    complete_all_jobs(harness, archiver)
    assert admin.get_status(successor).is_archived  # The other stubs stay in the first archive.
    with pytest.raises(PreconditionError, match="only its archive directory holds frames 10-19,"):
        delete_run(admin, run)
    archiver.files.stub_rows[run.frame_set_id] |= stub_rows
    export_path = control.HostPath("host", b"/second/again")  # As `export frames` into the archive ends.
    directory_id = admin.call(control.OpenExport(successor.run_id, export_path, None, True)).directory_id
    settings = control.ExportSettings(successor.run_id, directory_id, Partition(), 20, False, False, True, True)
    admin.call(control.CommitArchiveJob(admin.wait_for_reply(control.ClaimArchiveJob(settings, 1)).token, "", {}))
    complete_all_jobs(harness, archiver)
    assert admin.get_status(successor).is_archived
    delete_run(admin, run)
