"""A parked call whose handler notifies its own topic does not keep the coordinator in one step for ever."""

import pytest

from wedgeline.protocol import control
from wedgeline.registry.parking import INVENTORY_TOPIC
from wedgeline.registry.runs.finishing import Finisher


@pytest.fixture(autouse=True)
def finish_calls(monkeypatch):
    def count_call(*arguments):
        calls.append(arguments)
        assert len(calls) < 5000, "the handler runs without end"
        return finish_run(*arguments)

    calls, finish_run = [], Finisher.finish_run
    monkeypatch.setattr(Finisher, "finish_run", count_call)
    return calls


@pytest.mark.parametrize("caller_count", [1, 2])
def test_forced_finish_with_a_declared_count_waits_for_the_seal(finish_calls, harness, admin, run, caller_count):
    admin.save_frames(run, range(5))
    admin.finish_run(run, 10)
    sender = harness.create_client()
    sender.open_session(run)
    for receiver in harness.receivers[:2]:
        receiver.stop()
    sender.disconnect()
    harness.wait_until(lambda: not admin.get_status(run).sender_count)
    outcomes = [
        harness.create_client().send(control.FinishRun(run.run_id, 10, force=True)) for _ in range(caller_count)
    ]
    harness.advance_time(1)
    call_count = len(finish_calls)
    harness.advance_time(1)
    assert [outcome.reply for outcome in outcomes] == [None] * caller_count
    assert len(finish_calls) - call_count <= 25 * caller_count
    harness.wait_until(lambda: all(outcome.reply == control.Done() for outcome in outcomes))
    assert admin.get_status(run).pending_frame_count == 0


def test_handler_that_always_notifies_itself_leaves_the_coordinator_serving(harness, admin, run):
    def notify_and_park(*_):
        calls.append(None)
        assert len(calls) < 5000, "the handler runs without end"
        machine.state.parked.notify_topic(INVENTORY_TOPIC.kind, INVENTORY_TOPIC.key)
        return INVENTORY_TOPIC

    calls, machine = [], harness.active_node.core.machine
    machine._handlers[control.FinishRun] = notify_and_park
    harness.create_client().send(control.FinishRun(run.run_id, None))
    harness.advance_time(0.5)
    assert admin.call(control.GetRun(run.run_id)) == run
