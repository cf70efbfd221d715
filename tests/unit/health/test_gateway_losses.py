"""The lasting warning for the frames of a gateway's run that `on_gap` has excluded."""

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from wedgeline.protocol import control
from wedgeline.protocol.status import UNCONVERTED_GAP_REASON, UNVERIFIED_EXPOSURE_REASON


@pytest.mark.parametrize(
    ("metadata_json", "reason", "is_warning_expected"),
    [
        (b'{"source": "sls"}', "no port delivered the frame", True),
        (b'{"source": "stream-v2"}', "the buffer was full", True),
        (b'{"source": "sls"}', UNCONVERTED_GAP_REASON, False),
        (b"{}", "the buffer was full", False),
    ],
)
def test_warning_outlasts_the_loss(metadata_json, reason, is_warning_expected):
    harness = Harness()
    client = harness.create_client()
    run_id = client.call(control.ReserveRun("run", 0)).run_id
    run = client.call(control.CreateRun(run_id, "run", None, 10, metadata_json, {}, on_gap="exclude"))
    session_id, numbers = client.open_session(run), [0, 1, 5]
    harness.store_frames(run, session_id, numbers)
    failure = control.FailedFrames(BitMap([2, 3, 4]).serialize(), reason)
    client.report_frames(session_id, numbers, failures=[failure], is_final=True)
    client.finish_run(run)
    harness.advance_time(30)
    status = client.get_status(run)
    assert status.is_complete and status.health == ("warning" if is_warning_expected else "ok")
    assert status.summary.startswith("Frames lost: 3 frames lost" if is_warning_expected else "Complete")


@pytest.mark.parametrize("is_unverified", [False, True])
def test_finish_with_unverified_exposures_gives_a_warning(is_unverified):
    harness = Harness()
    client = harness.create_client()
    run_id = client.call(control.ReserveRun("run", 0)).run_id
    run = client.call(control.CreateRun(run_id, "run", None, 10, b'{"source": "sls"}', {}))
    harness.store_frames(run, session_id := client.open_session(run), [0])
    client.report_frames(session_id, [0], is_final=True)
    client.finish_run(run, reason=f"the series ended; {UNVERIFIED_EXPOSURE_REASON} 1" if is_unverified else "ended")
    harness.advance_time(30)
    titles = [finding.title for finding in client.get_status(run).findings]
    assert ("Exposures not verified" in titles) == is_unverified
