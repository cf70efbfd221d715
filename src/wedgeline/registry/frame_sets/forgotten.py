"""Gives a run to the frames of a frame set that the registry has forgotten through `registry recover`.

The run is open and has no processor. Sealing adopts its frames, like those of any forgotten session. Its name, metadata
and results are lost, but a user can read, export, reprocess and delete it.

The nearest forgotten collection below the frame set is taken to be the run, which is a guess. Attachments are not
guessed. One reservation issues the id of a run, those of its attachments, and then one for its frame set, even if it
will need none. So if each id between a collection and the frame set is an object of that collection, all are from one
reservation. Otherwise the run gets no attachments. Their names are lost, except that of the start message: no other
object has the id of its own collection.
"""

from typing import Any

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol.control import CreateRun, GetFrameTable, OpenSession, RunInfo
from wedgeline.protocol.limits import MAX_ATTACHMENT_COUNT
from wedgeline.protocol.records import (
    ID_COUNTER_BITS,
    START_ATTACHMENT,
    ObjectPointer,
    RecordTable,
    Series,
    split_object_id,
    unpack_rows,
)
from wedgeline.registry import bitmaps
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.schema import FrameSetRecord, RunRecord
from wedgeline.registry.state import State

WEDGE_SIZE = 100


def format_recovered_name(frame_set_id: int) -> str:
    return "recovered-{}-{}".format(*split_object_id(frame_set_id))


def has_recovered_files(run: RunInfo) -> bool:
    """Whether `ForgottenRuns` created `run`, or the run that it reprocesses."""
    return run.file_run_name.rstrip("+") == format_recovered_name(run.frame_set_id)


def is_placeholder(run: RunInfo) -> bool:
    return has_recovered_files(run) and run.original_run is None


def has_guessed_id(run: RunInfo) -> bool:
    """A placeholder without a guess gets a new id, which is higher than that of its frame set."""
    return is_placeholder(run) and run.run_id < run.frame_set_id


def add_placeholder(state: State, record: FrameSetRecord, run_id: int, attachments: dict[str, ObjectPointer]) -> None:
    name = format_recovered_name(record.frame_set_id)
    while name in state.runs_by_name:
        name += "+"
    info = RunInfo(run_id, record.frame_set_id, name, None, WEDGE_SIZE, record.primaries, b"{}", attachments)
    state.batches.put_record(state.add_run(RunRecord(run_id, info, state.clock.wall)).record)


def redirect_sender_request(state: State, request: Any) -> Any:
    """Address the request of a sender that was open at a restore or a deletion to the run that now has its frame set.

    Its frames belong to the frame set, whose id is never guessed. Its detector cannot wait for a new handle.
    """
    is_reopening = isinstance(request, OpenSession) and request.previous_session_id is not None
    if not (is_reopening or (isinstance(request, GetFrameTable) and request.is_for_repeats)):
        return request
    run, frame_set_id = state.runs.get(request.run_id), request.frame_set_id
    if frame_set_id is None or (run and run.info.frame_set_id == frame_set_id):
        return request
    if successor := _find_successor(state, request.run_id, frame_set_id):
        return replace(request, run_id=successor.run_id)
    if run is None and (frame_set := state.frame_sets.get(frame_set_id)) and frame_set.run_ids:
        return replace(request, run_id=min(frame_set.run_ids))
    if _may_be_recovered(state, request.run_id, frame_set_id):
        raise UnavailableError(f"since a registry restore, run_id {request.run_id} has not returned yet")
    return request


def validate_run_id(state: State, request: Any) -> None:
    """Refuse a `RunRequest` whose run id and frame set a restore has separated.

    `RunNotFoundError` would tell the client that the run is deleted, although its frames can still exist.
    """
    run_id = request.source_run_id if isinstance(request, CreateRun) else request.run_id
    if run_id is None or request.frame_set_id is None:
        return
    if run := state.runs.get(run_id):
        if run.info.frame_set_id == request.frame_set_id:
            return
        cause = f"belongs to run {run.info.name}, which has other frames"
    elif successor := _find_successor(state, run_id, request.frame_set_id):
        cause = f"names no run, and its frames belong to run {successor.name}"
    elif _may_be_recovered(state, run_id, request.frame_set_id):
        cause = "names no run yet, but receivers or the archive may still hold its frames"
    else:
        return
    raise PreconditionError(
        f"since a registry restore, run_id {run_id} {cause}; "
        "get the run again by its name, which `wedgeline run list` shows"
    )


def _find_successor(state: State, run_id: int, frame_set_id: int) -> RunInfo | None:
    """Return the run that a restore has given the frames of the absent run `run_id`."""
    frame_set = state.frame_sets.get(frame_set_id)
    if frame_set is None or frame_set_id >> ID_COUNTER_BITS >= state.head.recovery_epoch:
        return None
    if run_id in state.tombstones or run_id in state.damaged_records.collection_ids:
        return None
    # A deleted placeholder can lack a tombstone. A run that reprocesses it is not its successor.
    infos = (run.info for run in state.list_runs(frame_set))
    return next((info for info in infos if is_placeholder(info) or not has_recovered_files(info)), None)


def _may_be_recovered(state: State, run_id: int, frame_set_id: int) -> bool:
    """Whether the forgotten frame set of the absent run `run_id` can still get a run.

    Tombstones expire, so the absence of one does not suffice: a receiver or the archive must be able to have frames.
    """
    locations, archive = state.locations, state.copies.archive
    if not all(map(ForgottenRuns(state).is_forgotten, (run_id, frame_set_id))):
        return False
    if archive and archive.scanned_epoch < state.head.recovery_epoch and run_id > archive.deleted_id_bound:
        return True
    if not locations.has_all_inventories() or locations.list_absent_receivers():
        return True
    # `locations.unclaimed` would not suffice: it lags behind an inventory that has just arrived.
    holders = (each for each in locations.receivers.values() if each.is_up and frame_set_id in each.collection_ids)
    series_list = (series for holder in holders for series in holder.inventory)
    return any(series.holds_frames and series.collection_id == frame_set_id for series in series_list)


class ForgottenRuns:
    def __init__(self, state: State) -> None:
        self._state = state
        self.undescribed_attachments: Inventory = {}
        self._attachments: dict[Series, dict[int, ObjectPointer]] = {}  # The described ones, then by number.

    def create_next_run(self) -> None:
        state = self._state
        self.undescribed_attachments = {}
        if not state.head.recovery_epoch or not state.locations.has_all_inventories():
            return
        forgotten = sorted(series for series in state.locations.unclaimed if self.is_forgotten(series.collection_id))
        run_id = None
        for series in forgotten:
            if not series.holds_frames:
                run_id = series.collection_id if self._may_be_run(series.collection_id) else run_id
            else:
                self._create_run(series.collection_id, run_id)
                return

    def is_forgotten(self, collection_id: int) -> bool:
        state = self._state
        is_known = collection_id in state.frame_sets or collection_id in state.runs or collection_id in state.tombstones
        is_known |= collection_id in state.damaged_records.collection_ids
        return not is_known and collection_id >> ID_COUNTER_BITS < state.head.recovery_epoch

    def _may_be_run(self, collection_id: int) -> bool:
        """A frame set has objects too, and its frames may be on receivers that are down. Its id must not be taken."""
        locations = self._state.locations
        if any(series.holds_frames for series in locations.list_unclaimed_series(collection_id)):
            return False
        origin, number = split_object_id(collection_id)
        numbers = locations.unclaimed.get(Series(collection_id, origin), ())
        has_attachment = number in numbers or number + 1 in numbers
        are_all_up = all(receiver.is_up or receiver.is_retired for receiver in locations.receivers.values())
        return has_attachment or (are_all_up and locations.count_unlisted_domains() <= 1)

    def _create_run(self, frame_set_id: int, run_id: int | None) -> None:
        state = self._state
        if run_id is None or any(run_id < other_id < frame_set_id for other_id in state.frame_sets):
            run_id = state.allocate_id()
        origin, run_number = split_object_id(run_id)
        series = Series(run_id, origin)
        is_adjacent = 0 < frame_set_id - run_id <= MAX_ATTACHMENT_COUNT + 1
        numbers = BitMap(range(run_number + 1, run_number + frame_set_id - run_id) if is_adjacent else ())
        held_numbers = bitmaps.compute_union(
            receiver.inventory.get(series, BitMap())
            for receiver in state.locations.receivers.values()
            if receiver.is_up
        )
        if not numbers <= held_numbers:
            numbers = BitMap()
        elif is_adjacent and run_number in held_numbers:
            numbers.add(run_number)
        if undescribed := numbers - BitMap(self._attachments.get(series, ())):
            self.undescribed_attachments[series] = undescribed
            return
        pointers = self._attachments.pop(series, {})
        attachments = {
            START_ATTACHMENT if number == run_number else f"attachment-{number - run_number}": pointers[number]
            for number in numbers
        }
        record = FrameSetRecord(frame_set_id, state.list_active_receivers())
        state.add_frame_set(record)
        state.batches.put_record(record)
        add_placeholder(state, record, run_id, attachments)
        state.batches.end_group()

    def record_description(self, description: RecordTable) -> None:
        series = description.series
        for number, size, checksum in unpack_rows(description.table):
            if number in self.undescribed_attachments.get(series, ()):
                object_id = series.origin << ID_COUNTER_BITS | number
                pointer = ObjectPointer(series.collection_id, object_id, size, checksum.to_bytes(8, "little"))
                self._attachments.setdefault(series, {})[number] = pointer
