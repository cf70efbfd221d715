"""A change of `is_frame_count_uncertain` schedules a run job without waiting for the scrub."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs, create_finished_run
from tests.unit.registry.test_finish_evidence import format_reopen, start_sender
from wedgeline.errors import SessionSealedError


@pytest.mark.parametrize("is_uncertain", [False, True])
def test_run_is_archived_again_after_the_uncertainty_changes(harness, admin, is_uncertain):
    for index in range(10):  # The scrub reaches these runs first.
        create_finished_run(admin, f"old-{index}", 1)
    run = admin.create_run(processor=None)
    sender, session_id = start_sender(harness, run, range(10), 10)
    harness.advance_time(15)
    with pytest.raises(SessionSealedError):
        sender.report_frames(session_id, frame_extent=10)
    admin.finish_run(run, 10, may_lack_last_frames=not is_uncertain)
    archiver = ModelArchiver(harness, may_release=False)
    complete_all_jobs(harness, archiver)
    assert admin.get_status(run).is_archived
    if is_uncertain:
        sender.wait_for_reply(format_reopen(sender, run, session_id, frame_extent=25))
    else:
        admin.finish_run(run, 10)
    complete_all_jobs(harness, archiver)
    status = admin.get_status(run)
    assert (status.is_frame_count_uncertain, status.is_archived) == (is_uncertain, True)
