"""The health of a run whose crystals fail, too few in each wedge for the worker to refuse it."""

import pytest


@pytest.mark.parametrize(
    ("counters", "expected_title"),
    [
        ({"indexed": 2, "integrated": 0, "failed": 2}, "Nothing integrated"),
        ({"indexed": 0, "integrated": 0, "failed": 2}, "Nothing integrated"),
        ({"indexed": 1, "integrated": 0, "failed": 1}, None),
        ({"indexed": 3, "integrated": 1, "failed": 2}, None),
        ({"indexed": 9, "integrated": 0, "failed": 2}, None),
        ({"failed": 2}, None),
    ],
)
def test_run_in_which_every_crystal_fails_needs_action(harness, admin, run, counters, expected_title):
    admin.save_frames(run, range(30))
    worker = harness.create_client("worker")
    for _ in range(3):
        worker.commit_result(worker.claim_wedge(), counters=counters)
    findings = [finding for finding in admin.get_status(run).findings if "integrat" in finding.detail]
    assert [(finding.title, finding.is_problem) for finding in findings] == [(expected_title, True)] * bool(
        expected_title
    )
