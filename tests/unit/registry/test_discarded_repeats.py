"""A discarded frame that is sent again exists from its acknowledgment on, which precedes its report."""

import pytest

from tests.unit.registry.test_archiving import commit_hits
from tests.unit.registry.test_retention import release_frames
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import decode_bitmap


@pytest.mark.parametrize("is_sender_paused", [False, True])
@pytest.mark.parametrize("operation", ["read", "reprocess"])
def test_unreported_repeat_does_not_count_as_discarded(harness, admin, run, operation, is_sender_paused):
    admin.save_frames(run, range(10))
    commit_hits(admin, [7])
    release_frames(harness, keeps_only_hits=True)
    sender = harness.create_client()
    session_id = sender.open_session(run)
    harness.store_frames(run, session_id, [3])
    request = control.GetFrameTable(run.run_id, 0, 10)
    if operation == "reprocess":
        run_id = admin.call(control.ReserveRun("second", 0)).run_id
        request = control.CreateRun(run_id, "second", "processor", 10, b"{}", {}, None, run.run_id)
    outcome = admin.send(request)
    if not is_sender_paused:
        sender.confirm_reports(session_id, numbers=[3])
    harness.wait_until(lambda: outcome.reply is not None, 30)
    if operation == "reprocess":
        frames = get_gap_frames(admin.get_status(outcome.get_reply()).excluded_frames)
    else:
        frames = decode_bitmap(outcome.get_reply().archived.discarded_frames)
    assert list(frames) == [0, 1, 2, 4, 5, 6, 8, 9]
