"""Pauses runs, for an operator or for a check.

Rules:
- An operator's pause has no reason, and applies to one run.
- A reason is a doubt about the frames. It pauses every run over them, and a new run takes that of its source.
- A resume with a reason ends that pause on every run over the frames. An operator's resume applies to one run, and ends
  the same reason on its stages.
- A gateway's reason replaces its previous one. Only an operator ends the reason that another run has the same frames.
- A gateway whose pause gets no answer stores a *doubt marker* on the receivers before it sends a further frame. That is
  an object in the collection of its run, whose id is that of the frame set. The first listing of a marker pauses the
  frames, unless the gateway has withdrawn a doubt by then.

Safety. A doubtful frame is saved by a report or by adoption. A report follows the gateway's `SetPaused`, because the
calls of a client are handled in order. Adoption waits until at most one failure domain has not answered the seal, so a
receiver then lists the marker, which is in two. A listed marker pauses the frames before each adoption, whatever has
happened to an earlier doubt.
"""

from wedgeline.protocol.duplicates import DUPLICATE_REASON, is_duplicate_reason
from wedgeline.protocol.pause_reasons import join_reasons, split_reasons
from wedgeline.protocol.records import Series, split_object_id
from wedgeline.registry.model.frame_set import FrameSet, Rows
from wedgeline.registry.model.run import Run
from wedgeline.registry.state import State

# This is the only reason that concerns one run, and not its frames.
INCOMPLETE_REASON = "its creation was interrupted before its non-hits were excluded, so delete it and create it again"
MARKER_REASON = (
    "its gateway found that frames may have pieces of two exposures, while the registry did not answer; the event "
    "ambiguous_series in the gateway's log has the cause, and frames can name ports in other_exposure_ports"
)


def get_doubt(run: Run) -> str | None:
    """Return the reason that a new run over the frames of `run` takes. Version 0.4.2 or earlier paused no stage."""
    reasons = (each.record.pause_reason for each in (run, run.parent) if each)
    return next((reason for reason in reasons if reason not in (None, INCOMPLETE_REASON)), None)


def store_pause(state: State, run: Run, is_paused: bool, reason: str | None) -> None:
    """A resume with a reason ends only the pause for that reason, and not that of an operator."""
    record = run.record
    is_by_operator = record.is_paused_by_operator or (record.is_paused and record.pause_reason is None)
    record.is_paused_by_operator = is_paused if reason is None else is_by_operator
    record.is_paused = is_paused or record.is_paused_by_operator
    record.pause_reason = (reason or record.pause_reason) if is_paused else None
    run.idle_start_time = state.clock.service
    state.batches.put_record(record)
    state.notify_run_waiters(run)


def set_paused(state: State, run: Run, is_paused: bool, reason: str | None) -> None:
    """The writes are in several groups, because a frame set has any number of runs. A repeat completes them."""
    if reason is None:
        if not is_paused and (doubt := run.record.pause_reason):
            _end_doubt(state, run.stages, doubt)
        store_pause(state, run, is_paused, None)
    elif is_paused:
        _start_doubt(state, state.list_runs(run.frame_set), reason)
    else:
        _end_doubt(state, state.list_runs(run.frame_set), reason)
        _settle_marker(state, run.frame_set)


def apply_doubt_marker(state: State, frame_set: FrameSet, is_adopting: bool = False) -> None:
    """Pause the runs of `frame_set` that have no reason, if a receiver lists a marker that applies."""
    if frame_set.record.is_doubt_marker_settled and not is_adopting:
        return
    (origin, number), receivers = split_object_id(frame_set.frame_set_id), state.locations.receivers.values()
    series = Series(min(frame_set.run_ids), origin)
    if any(number in each.get(series, ()) for other in receivers for each in (other.inventory, other.quarantined)):
        _start_doubt(state, [run for run in state.list_runs(frame_set) if not run.record.pause_reason], MARKER_REASON)
        _settle_marker(state, frame_set)


def pause_before_duplicates(state: State, frame_set: FrameSet, rows: Rows) -> None:
    """Call before the sorted `rows` are saved. Pause the runs of `frame_set` if another run has one of those frames."""
    if (continuation := frame_set.record.continuation) and len(rows) and rows["number"][-1] >= continuation[1]:
        if other := state.runs.get(continuation[0]):
            for run in state.list_runs(frame_set):
                reasons = DUPLICATE_REASON.format(other.info.name), *split_reasons(run.record.pause_reason)
                store_pause(state, run, True, join_reasons(reasons))
                state.batches.end_group()
        frame_set.record.continuation = None
        state.batches.put_record(frame_set.record)


def is_doubt_marker_needed(frame_set: FrameSet) -> bool:
    return bool(frame_set.active_sessions) or not frame_set.record.is_doubt_marker_settled


def _start_doubt(state: State, runs: list[Run], reason: str) -> None:
    for run in runs:
        duplicate_reasons = filter(is_duplicate_reason, split_reasons(run.record.pause_reason))
        store_pause(state, run, True, join_reasons([*duplicate_reasons, *split_reasons(reason)]))
        state.batches.end_group()


def _end_doubt(state: State, runs: list[Run], reason: str) -> None:
    for run in runs:
        present_reasons, ended_reasons = split_reasons(run.record.pause_reason), split_reasons(reason)
        if set(ended_reasons).intersection(present_reasons):
            remainder = join_reasons(each for each in present_reasons if each not in ended_reasons)
            store_pause(state, run, remainder is not None, remainder or reason)
            state.batches.end_group()


def _settle_marker(state: State, frame_set: FrameSet) -> None:
    if not frame_set.record.is_doubt_marker_settled:
        frame_set.record.is_doubt_marker_settled = True
        state.batches.put_record(frame_set.record)
        state.batches.end_group()
