"""Status warns of the losses that the gateway of a JUNGFRAU records in a run's metadata."""

import pytest

from wedgeline.protocol import control


def create_run(beamline, metadata_json, name="run", source_run_id=None):
    run_id = beamline.admin.call(control.ReserveRun(name, 0)).run_id
    return beamline.admin.call(control.CreateRun(run_id, name, None, 10, metadata_json, {}, None, source_run_id))


def get_cluster_status(beamline):
    return beamline.admin.call(control.GetClusterStatus()).status


@pytest.mark.parametrize(
    ("numbers", "text"),
    [(b"[1051, 1450]", "400 frames (frameNumber 1051-1450)"), (b"[7, 7]", "1 frame (frameNumber 7)")],
)
def test_skipped_frame_numbers_are_a_warning(beamline, numbers, text):
    create_run(beamline, b'{"source": "sls", "skipped_frame_numbers": %s}' % numbers)
    status = get_cluster_status(beamline)
    assert (status.health, status.runs[0].health) == ("warning", "warning")
    assert status.findings[0].title == "Earlier frames lost" and text in status.summary


@pytest.mark.parametrize(
    "metadata_json",
    [
        b'{"source": "sls"}',
        b'{"skipped_frame_numbers": [1, 2]}',
        b'{"source": "sls", "skipped_frame_numbers": "none"}',
        b'{"source": "\xff"}',
        b'{"nested": ' + b"[" * 10_000,
        b"",
    ],
    ids=range(6),
)
def test_other_metadata_is_no_warning(beamline, metadata_json):
    create_run(beamline, metadata_json)
    assert get_cluster_status(beamline).health == "ok"
