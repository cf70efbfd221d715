"""The `Drop` of a release can reach a receiver long after that receiver has acknowledged a repeat."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import commit_hits, list_held_frames
from tests.unit.registry.test_retention import overfill_receivers


@pytest.mark.parametrize("is_reported_before_restart", [True, False])
def test_repeat_before_its_drop_survives_a_restart_of_both_holders(harness, admin, run, is_reported_before_restart):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    commit_hits(admin, [7])
    overfill_receivers(harness)
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.client.call(archiver.write_files(archiver.claim_wedge()))
    harness.store_frames(run, session_id, [3])
    for receiver in harness.receivers[:2]:
        receiver.stop()
    if is_reported_before_restart:
        admin.report_frames(session_id, [3], is_final=True)
    for receiver in harness.receivers[:2]:
        receiver.start()
    harness.advance_time(2)
    admin.report_frames(session_id, [3], is_final=True)
    harness.advance_time(5)
    # Before the report, each copy may be a repeat.
    expected = ([3], 8) if is_reported_before_restart else (list(range(10)), 0)
    assert (list_held_frames(harness), admin.get_status(run).discarded_frame_count) == expected
