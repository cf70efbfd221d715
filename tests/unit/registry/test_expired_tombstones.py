import copy

import pytest

from wedgeline.errors import RunNotFoundError
from wedgeline.protocol import control
from wedgeline.protocol.records import Series
from wedgeline.registry.replicas import orphans


def test_deleted_frames_that_return_on_an_old_disk_are_deleted_again(harness, admin, run, monkeypatch):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    harness.restart_coordinator()
    series, receiver = Series(run.frame_set_id, admin.save_frames(run, range(10))), harness.receivers[0]
    old_rows = copy.deepcopy(receiver.rows)
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.wait_until(lambda: not harness.active_node.core.machine.state.tombstones)
    receiver.rows = old_rows
    receiver.start()
    harness.advance_time(90)
    assert harness.list_holders(series, 0) == []


def test_repeated_creation_does_not_revive_a_run_whose_tombstone_has_expired(harness, admin, monkeypatch):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    harness.restart_coordinator()
    run_id = admin.wait_for_reply(control.ReserveRun("late", 0)).run_id
    admin.call(request := control.CreateRun(run_id, "late", None, 10, b"{}", {}))
    admin.call(control.DeleteRun(run_id, force=True))
    harness.wait_until(lambda: not harness.active_node.core.machine.state.tombstones)
    with pytest.raises(RunNotFoundError, match="has expired"):
        admin.call(request)
    assert admin.create_run("late").run_id > run_id
