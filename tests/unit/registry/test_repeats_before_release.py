"""A frame that is sent again before its release is archived whole. Frame 7 is the only hit, and 3 is the repeat."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import commit_hits, get_counts, list_held_frames
from tests.unit.registry.test_retention import overfill_receivers, release_frames
from wedgeline.protocol import control
from wedgeline.protocol.records import Series, decode_bitmap


def assert_repeat_is_archived(harness, admin, run):
    harness.advance_time(1)
    archiver = release_frames(harness, keeps_only_hits=True)
    assert sorted(archiver.files.rows[run.frame_set_id]) == [3, 7]
    assert (get_counts(admin, run), list_held_frames(harness)) == ((2, 10, 8), [])


def discard_non_hits(harness, admin, run):
    commit_hits(admin, [7])
    archiver = ModelArchiver(harness, keeps_only_hits=True)
    archiver.complete_jobs()
    assert get_counts(admin, run) == (1, 0, 9)
    return archiver


@pytest.mark.parametrize("is_same_session", [False, True])
def test_repeat_before_the_discard_is_archived_whole(harness, admin, run, is_same_session):
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10), is_final=not is_same_session)
    if is_same_session:
        admin.report_frames(session_id, [3], is_final=True)
    else:
        admin.save_frames(run, [3])
    harness.restart_coordinator()
    commit_hits(admin, [7])
    assert_repeat_is_archived(harness, admin, run)


def test_repeat_that_is_reported_after_the_release_job_is_archived_whole(harness, admin, run):
    admin.save_frames(run, range(10))
    archiver = discard_non_hits(harness, admin, run)
    session_id = admin.open_session(run)
    overfill_receivers(harness)
    commit = archiver.write_files(archiver.claim_wedge())
    harness.store_frames(run, session_id, [3])
    harness.advance_time(1)
    archiver.client.call(commit)
    harness.advance_time(1)
    admin.report_frames(session_id, [3], is_final=True)
    assert_repeat_is_archived(harness, admin, run)


@pytest.mark.parametrize("is_discarded", [False, True])
def test_repeat_of_a_crashed_sender_is_archived_whole_after_its_trim(harness, admin, run, is_discarded):
    admin.save_frames(run, range(10))
    if is_discarded:
        discard_non_hits(harness, admin, run)
    sender = harness.create_client()
    series = Series(run.frame_set_id, sender.open_session(run))
    harness.store_frames(run, series.origin, [3])
    sender.disconnect()
    harness.wait_until(lambda: not harness.list_holders(series, 3))
    harness.restart_coordinator()
    if not is_discarded:
        commit_hits(admin, [7])
    assert 3 in decode_bitmap(admin.wait_for_reply(control.PlanDeletion(run.run_id)).frames)
    assert_repeat_is_archived(harness, admin, run)


@pytest.mark.parametrize("reports", [[range(10), [3]], [[*range(10), 3]]], ids=["two reports", "one report"])
def test_announced_repeat_of_a_crashed_sender_is_archived_whole(harness, admin, run, reports):
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, range(10))
    for numbers in reports:
        sender.report_frames(session_id, numbers)
    harness.advance_time(1)
    harness.store_frames(run, session_id, [3])
    sender.disconnect()
    harness.advance_time(15)
    commit_hits(admin, [7])
    assert_repeat_is_archived(harness, admin, run)
