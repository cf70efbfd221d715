"""Looks up and changes the labels of runs.

Rules:
- A stage inherits the labels of its parent, and a reprocessed run those of its source. That is a lookup, so a
  correction of the source reaches them.
- The record of a run has only its own labels, which take precedence. The value None hides an inherited label.
- The deletion of a run changes the labels of no other run, because its dependents first take over its own labels.
- The limits of `protocol/labels.py` hold for each run together with what it inherits.
"""

import itertools
from collections.abc import Iterator, Mapping

from wedgeline.protocol import control
from wedgeline.protocol.labels import (
    LabelRecord,
    apply_label_changes,
    match_labels,
    validate_label_changes,
    validate_labels,
)
from wedgeline.protocol.limits import validate_range
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.state import State

MAX_OWN_KEY_COUNT = 1024  # A key stays hidden after its source has removed it, so hidden keys can accumulate.
MAX_LISTED_RECORD_COUNT = 8  # This bounds a reply. The records of further ancestors are in their own directories.


def _get_label_source(state: State, run: Run) -> Run | None:
    """A stage has the `source_run_id` of its parent, which applies after the deletion of that parent."""
    return state.runs.get(run.info.parent_run_id or 0) or state.runs.get(run.record.source_run_id or 0)


def _iter_label_chain(state: State, run: Run | None) -> Iterator[Run]:
    """Yield `run` and the runs from which it inherits, nearest first."""
    while run:
        yield run
        run = _get_label_source(state, run)


def get_labels(state: State, run: Run | None) -> dict[str, str]:
    labels: dict[str, str | None] = {}
    for member in _iter_label_chain(state, run):
        labels = member.record.labels | labels
    return apply_label_changes({}, labels)


def get_label_version(state: State, run: Run) -> int:
    """Return a number that rises with each change to the labels of `run`, also one that restores earlier labels."""
    return max(member.record.label_version for member in _iter_label_chain(state, run))


def list_label_records(state: State, run: Run) -> list[LabelRecord]:
    """Return the records from which `get_labels` follows, nearest first, up to `MAX_LISTED_RECORD_COUNT`."""
    return [
        LabelRecord(each.run_id, each.record.label_version, source.run_id if source else None, dict(each.record.labels))
        for each in itertools.islice(_iter_label_chain(state, run), MAX_LISTED_RECORD_COUNT)
        for source in [_get_label_source(state, each)]
    ]


def has_labels(state: State, run: Run, where: Mapping[str, str]) -> bool:
    return not where or match_labels(get_labels(state, run), where)


def iter_matching_runs(state: State, after_run_id: int, where: Mapping[str, str]) -> Iterator[Run]:
    """Yield the runs that match `where` and have a higher id than `after_run_id`, oldest first."""
    return (run for run in state.iter_runs(after_run_id) if has_labels(state, run, where))


def transfer_labels(state: State, run: Run) -> None:
    """Call before the deletion of `run`. Each write by itself changes no labels, so it needs no shared transaction."""
    for other in state.list_runs(run.frame_set) if run.record.labels or run.record.label_version else ():
        if _get_label_source(state, other) is run:
            other.record.labels = run.record.labels | other.record.labels
            other.record.label_version = max(other.record.label_version, run.record.label_version)
            state.batches.put_record(other.record)
            state.batches.end_group()


class LabelRequests:
    def __init__(self, state: State) -> None:
        self._state = state

    def get_labels(self, _: PendingCall, request: control.GetLabels) -> control.Reply:
        return control.RunLabels(get_labels(self._state, self._state.get_run(request.run_id)))

    def set_labels(self, _: PendingCall, request: control.SetLabels) -> control.Reply:
        state, run = self._state, self._state.get_run(request.run_id)
        changes = run.record.labels | validate_label_changes(request.changes)
        inherited_labels = get_labels(state, _get_label_source(state, run))
        hidden_keys = inherited_labels.keys() | {key for key, value in run.record.labels.items() if value is None}
        own_labels = {key: value for key, value in changes.items() if value is not None or key in hidden_keys}
        validate_range("the number of a run's own and hidden labels", len(own_labels), 0, MAX_OWN_KEY_COUNT)
        if own_labels != run.record.labels:
            self._validate_limits(run, own_labels)
            run.record.labels, run.record.label_version = own_labels, state.allocate_id()
            state.batches.put_record(run.record)
        return control.RunLabels(get_labels(state, run))

    def _validate_limits(self, run: Run, own_labels: dict[str, str | None]) -> None:
        """Raise `InvalidRequestError` if a run would exceed a limit once `run` has `own_labels`."""
        labels: dict[Run | None, dict[str, str]] = {None: {}}
        for other in sorted(self._state.list_runs(run.frame_set), key=lambda other: other.run_id):
            changes = own_labels if other is run else other.record.labels
            labels[other] = apply_label_changes(labels[_get_label_source(self._state, other)], changes)
            validate_labels(labels[other], f"the label set of run {other.info.name}")
