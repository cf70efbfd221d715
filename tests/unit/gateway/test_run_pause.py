"""The pause of a series' runs while the registry does not answer."""

from concurrent.futures import Future
from unittest.mock import Mock

from wedgeline.gateway.run_pause import RunPause


def test_unanswered_pause_delays_the_images_only_once():
    run, pause = Mock(), RunPause()
    run.info.run_id, run.registry.start_call.return_value = 7, Future()
    pause.add_run(run, None)
    pause.set_reason("doubt")
    assert [pause.wait_for_registry(0), pause.wait_for_registry(0)] == [False, True]
    (call,) = run.registry.start_call.call_args_list
    assert (call.args[0].is_paused, call.args[0].reason) == (True, "doubt")
    assert not run.registry.start_call.return_value.cancelled()
