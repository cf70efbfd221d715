"""The pause of a series' runs while the registry does not answer."""

from concurrent.futures import Future
from unittest.mock import Mock

import pytest

from wedgeline.errors import UnavailableError
from wedgeline.gateway import run_pause
from wedgeline.gateway.run_pause import RunPause


def create_run(is_answered):
    run = Mock()
    run.info.run_id, run.info.frame_set_id, run.registry.start_call.return_value = 7, 8, (call := Future())
    if is_answered:
        call.set_result(None)
    return run


@pytest.mark.parametrize(("is_answered", "expected_addresses"), [(True, []), (False, [(7, 8)] * 2)])
def test_unanswered_pause_is_stored_on_the_receivers_before_a_further_image(
    monkeypatch, is_answered, expected_addresses
):
    monkeypatch.setattr(run_pause, "ANSWER_TIMEOUT", 0.01)
    run, records, pause = create_run(is_answered), Mock(), RunPause()
    records.write_object.side_effect = [UnavailableError("no receiver answers"), None]
    pause.add_run(run, records, None)
    pause.set_reason("doubt")
    pause.wait_until_durable()
    assert [call.args[:2] for call in records.write_object.call_args_list] == expected_addresses
    (call,) = run.registry.start_call.call_args_list
    assert (call.args[0].is_paused, call.args[0].reason) == (True, "doubt")
    assert not run.registry.start_call.return_value.cancelled()


def test_doubt_that_a_successor_withdraws_leaves_the_pause_of_its_predecessor():
    run, pause = create_run(is_answered=True), RunPause()
    pause.fixed_reason = "earlier"
    pause.add_run(run, Mock(), "earlier")
    pause.set_reason("doubt")
    pause.set_reason(None)
    requests = [call.args[0] for call in run.registry.start_call.call_args_list]
    assert [(each.is_paused, each.reason) for each in requests] == [(True, "earlier; also, doubt"), (True, "earlier")]
