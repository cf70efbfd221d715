"""The checks of a stage, on the history of `test_checker` with hits.

The parent's wedge 0 has the hit 0, wedge 1 has no hit, wedge 2 has no result, and wedge 3 classifies no frame.
"""

import pytest
from msgspec.structs import replace

from tests.unit.qualification import test_checker
from tests.unit.qualification.test_checker import RUN, RUN_ID, SAVED, compute_digest, create_evidence, pack_frames
from wedgeline.qualification import history
from wedgeline.qualification.checker import check_history
from wedgeline.qualification.history import Outcome, ResultRecord, pack_numbers

STAGE = f"{RUN}.hits"
RESULTS = [ResultRecord(0, 20, 1, 910, None, (1,)), ResultRecord(3, 21, 2, 913)]


def check_stage_history(changes):
    first, second, third = test_checker.RESULTS
    parent_results = [replace(first, hit_frames=(0,)), replace(second, hit_frames=()), third]
    status = history.StatusRead(STAGE, 19, 19.01, 2, 6, 2, 0, 1, [(4, 5)])
    audit = history.Audited(status, True, 0, *pack_frames(SAVED), 60, RESULTS, [], [], 19.5)
    events = {
        ("runner", "audit"): {"results": parent_results},
        ("reader-0", "list"): {"results": parent_results[1:]},
        ("worker", "compute 0"): {"hit_frames": (0,)},
        ("worker", "compute 1"): {"hit_frames": ()},
        ("runner", "create stage"): history.RunCreated(STAGE, 7, 2, RUN_ID + 5, RUN_ID, False, RUN, True),
        ("runner", "audit stage"): replace(audit, excluded_frames=pack_numbers([1, 2, 3])),
    }
    for result, time in zip(RESULTS, (10, 11), strict=True):
        index, key = result.wedge_index, (STAGE, result.wedge_index, result.token)
        digests = compute_digest(2 * index), result.digest
        events |= {
            ("indexer", f"grant {index}"): history.Granted(*key, time, time + 0.1),
            ("indexer", f"compute {index}"): history.Computed(
                STAGE, index, time + 0.2, *digests, None, result.excluded_frames
            ),
            ("indexer", f"invoke {index}"): history.CommitInvoked(*key, result.digest),
            ("indexer", f"commit {index}"): history.CommitCompleted(*key, time + 0.3, Outcome.OK, "worker"),
        }
    for key, fields in changes.items():
        events[key] = replace(events[key], **fields)
    return check_history(create_evidence(events), clock_uncertainty=0)


def test_stage_over_exactly_the_hits_passes():
    report = check_stage_history({})
    assert report.is_passed, report
    assert (report.counts.stage_result_count, report.counts.reprocessed_run_count) == (2, 0)


@pytest.mark.parametrize(
    ("message", "changes"),
    [
        ("token 21 before the parent had a result", {("indexer", "grant 3"): {"start_time": 8, "end_time": 8.1}}),
        ("wedge 2: indexer got token 21 before", {("indexer", "grant 3"): {"wedge_index": 2}}),
        (
            "other frames than the hits",
            {("indexer", "compute 0"): {"frames_digest": compute_digest(0, 1), "excluded_frames": ()}},
        ),
        (
            "wedges 3 have hits in the parent's result, and no result",
            {("runner", "audit stage"): {"results": RESULTS[:1], "excluded_frames": pack_numbers([1, 2, 3, 6])}},
        ),
    ],
)
def test_violation_of_a_stage_is_reported(message, changes):
    assert message in "\n".join(check_stage_history(changes).promises[2].violations)
