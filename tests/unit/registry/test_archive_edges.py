"""Archives that move, lose files or meet a restored registry. Wedges have 10 frames."""

import pytest
from msgspec.structs import replace

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs, create_finished_run, report_files
from tests.unit.registry.test_archiving import commit_hits, get_counts, list_held_frames
from tests.unit.registry.test_retention import release_frames
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION


def test_archiver_that_was_paused_during_a_move_to_a_copy_gets_no_job(harness, admin):
    def open_archive(path, marker_inode):
        client = harness.create_client()
        settings = client.call(control.OpenArchive(control.HostPath("host", path), "id", False, True, marker_inode))
        return lambda: client.wait_for_reply(control.ClaimArchiveJob(settings, 0))

    claim_in_original = open_archive(b"/old", 1)
    claim_in_original()
    harness.advance_time(2 * ARCHIVE_LEASE_DURATION)
    claim_in_copy, claim_at_other_mount = open_archive(b"/new", 2), open_archive(b"/mount/new", 2)
    create_finished_run(admin)
    harness.restart_coordinator()
    with pytest.raises(PreconditionError, match="changed the directory"):
        claim_in_original()
    assert all(
        isinstance(claim(), control.RunJob | control.WedgeJob) for claim in (claim_in_copy, claim_at_other_mount)
    )


def test_lost_wedge_file_blocks_no_release_of_its_wedge(harness, admin):
    run = admin.create_run(processor=None)
    admin.save_frames(run, range(5))
    files = release_frames(harness).files
    lost_rows = files.rows.pop(run.frame_set_id)
    report_files(admin, run, absent_frames=range(5))
    admin.save_frames(run, range(5, 10))
    release_frames(harness)
    assert list_held_frames(harness) == []
    files.rows[run.frame_set_id] |= lost_rows
    report_files(admin, run, frames=range(5))
    complete_all_jobs(harness, release_frames(harness))
    assert sorted(files.rows[run.frame_set_id]) == list(range(10))


def discard_frames(harness, admin, run, archiver):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [1])
    complete_all_jobs(harness, archiver)
    assert get_counts(admin, run) == (1, 0, 9)


def test_first_archiver_cancels_the_discards_of_format_2(harness, admin, run):
    discard_frames(harness, admin, run, ModelArchiver(harness, may_release=False, keeps_only_hits=True))
    copies = harness.active_node.core.machine.state.copies
    copies.restore_record(replace(copies.archive, marker_id=""))
    ModelArchiver(harness, may_release=False, keeps_only_hits=True)
    assert get_counts(admin, run) == (1, 0, 0)
