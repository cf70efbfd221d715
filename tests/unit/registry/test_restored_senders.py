"""A sender that is open while a restore forgets its run continues with the run that gets its frames."""

import pytest
from msgspec.structs import replace

from tests.unit.registry.harness import REPAIR_DELAY, create_rows
from tests.unit.registry.test_retention import restore_registry
from wedgeline.errors import PreconditionError, RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, pack_rows


def create_forgotten_sender(harness, admin):
    """Return the dump, the run, and the request for its sender's next session."""
    dump = dict(harness.store.values)
    run = admin.create_run()
    session_id = admin.open_session(run)
    harness.store_frames(run, session_id, range(10))
    admin.report_frames(session_id, range(10))
    return dump, run, replace(admin.format_open(run, previous_session_id=session_id), frame_set_id=run.frame_set_id)


def test_open_sender_continues_with_the_recovered_run(harness, admin):
    dump, run, request = create_forgotten_sender(harness, admin)
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    (recovered_run,) = admin.call(control.ListRuns()).runs
    assert recovered_run.run_id != run.run_id
    with pytest.raises(PreconditionError, match="get the run again"):
        admin.wait_for_reply(replace(request, previous_session_id=None))
    opened = admin.wait_for_reply(request)
    assert list(decode_bitmap(opened.saved_frames)) == list(range(10))
    table_request = control.GetFrameTable(run.run_id, 0, 10, False, True, frame_set_id=run.frame_set_id)
    assert admin.wait_for_reply(table_request).table == pack_rows(create_rows(range(10)))
    harness.store_frames(run, opened.session_id, range(10, 20))
    admin.report_frames(opened.session_id, range(10, 20), is_final=True)
    admin.finish_run(recovered_run)
    status = admin.get_status(recovered_run)
    assert (status.frame_count, status.saved_frame_count) == (20, 20)


def test_open_sender_waits_until_its_run_has_returned(harness, admin):
    dump, _, request = create_forgotten_sender(harness, admin)
    for receiver in harness.receivers:
        receiver.stop()
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    with pytest.raises(UnavailableError, match="has not returned yet"):
        admin.wait_for_reply(request)


def test_open_sender_of_a_deleted_recovered_run_is_refused(harness, admin):
    dump, _, request = create_forgotten_sender(harness, admin)
    restore_registry(harness, dump)
    harness.advance_time(REPAIR_DELAY)
    (recovered_run,) = admin.call(control.ListRuns()).runs
    admin.call(control.DeleteRun(recovered_run.run_id, force=True))
    with pytest.raises(RunNotFoundError):
        admin.wait_for_reply(request)
