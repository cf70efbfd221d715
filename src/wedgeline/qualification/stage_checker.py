"""Checks that a stage processes exactly the hits of its parent's accepted results, and only after each is computed."""

import math
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline.qualification import history
from wedgeline.qualification.evidence import RunEvidence, report_numbers
from wedgeline.qualification.final_state import FinalState


def check_stage(stage: RunEvidence, state: FinalState, parent: RunEvidence, clock_uncertainty: float) -> Iterator[str]:
    if parent.audit is None:
        return
    parent_state = FinalState(parent.list_events(history.RunCreated)[0], parent.audit, parent.get_sends())
    expected_frames = {
        index: parent_state.get_included_frames(index) if result.hit_frames is None else BitMap(result.hit_frames)
        for index, result in parent_state.results.items()
    }
    expected_wedges = BitMap(index for index, frames in expected_frames.items() if frames)
    yield from report_numbers(
        "wedges {} have hits in the parent's result, and no result in the stage",
        expected_wedges - BitMap(state.results),
    )
    for process, attempt in stage.list_entries(history.Computed):
        frames = expected_frames.get(attempt.wedge_index, BitMap())
        if attempt.frames_digest != state.compute_digest(frames):
            yield f"wedge {attempt.wedge_index}: {process} was given other frames than the hits of the parent's result"
    attempt_times = {attempt.result_digest: attempt.time for attempt in parent.list_events(history.Computed)}
    result_times = {index: attempt_times.get(result.digest, 0.0) for index, result in parent_state.results.items()}
    for process, grant in stage.list_entries(history.Granted):
        if grant.end_time + clock_uncertainty < result_times.get(grant.wedge_index, math.inf):
            yield f"wedge {grant.wedge_index}: {process} got token {grant.token} before the parent had a result"
