"""Handles the requests that add and list chunks of added metadata. `client/added_metadata.py` describes the protocol.

A reservation lives only in memory. While it exists, its objects are no orphans, and only then can they be committed.
So after a takeover, or after `RESERVATION_TIMEOUT`, the objects are dropped and their writer starts again.
"""

from typing import NamedTuple

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import added_metadata, control
from wedgeline.protocol.groups import validate_metadata_key
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_OBJECT_SIZE, validate_range
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.state import State

RESERVATION_TIMEOUT = 600.0


class Reservation(NamedTuple):
    frame_set_id: int
    object_ids: range
    deadline: float  # The deadline is a service time.


def _validate_growth(frame_set: FrameSet, chunk_count: int, keys: list[str]) -> None:
    log = frame_set.chunks
    for key in keys:
        validate_metadata_key("a key of added metadata", key)
    validate_range("the run's number of added keys", len(log.keys.union(keys)), 1, added_metadata.MAX_KEY_COUNT)
    if len(log.entries) + chunk_count > added_metadata.MAX_CHUNK_COUNT:
        raise InvalidRequestError(
            f"the run would have over {added_metadata.MAX_CHUNK_COUNT:,} chunks of added metadata; each call adds at "
            "least one, so pass the values of many frames in one call"
        )


def _validate_entries(entries: list[control.ChunkEntry], reservation: Reservation) -> None:
    addresses = [(entry.pointer.collection_id, entry.pointer.object_id) for entry in entries]
    if addresses != [(reservation.frame_set_id, object_id) for object_id in reservation.object_ids]:
        raise InvalidRequestError(f"the chunks do not have the reserved object ids {reservation.object_ids}")
    for entry in entries:
        validate_range("the size of a chunk", entry.pointer.size, 1, MAX_OBJECT_SIZE)
        validate_range("first_frame of a chunk", entry.first_frame, 0, MAX_FRAME_COUNT - 1)
        max_frame_count = added_metadata.BLOCK_SIZE - entry.first_frame % added_metadata.BLOCK_SIZE
        validate_range("frame_count of a chunk", entry.frame_count, 1, max_frame_count)


class ChunkRequests:
    def __init__(self, state: State) -> None:
        self._state = state
        self._reservations: dict[int, Reservation] = {}  # They are keyed by their first object id, oldest first.

    def has_reservation(self, frame_set_id: int) -> bool:
        return any(frame_set_id == reservation.frame_set_id for reservation in self._reservations.values())

    def expire_reservations(self) -> None:
        reservations = self._reservations
        while reservations and reservations[first_id := next(iter(reservations))].deadline <= self._state.clock.service:
            del reservations[first_id]

    def reserve_chunks(self, _: PendingCall, request: control.ReserveChunks) -> control.Reply:
        state, frame_set = self._state, self._state.get_run(request.run_id).frame_set
        validate_range("the number of chunks in one call", request.chunk_count, 1, added_metadata.MAX_CALL_CHUNK_COUNT)
        _validate_growth(frame_set, request.chunk_count, request.keys)
        first_id, *_other_ids = (state.allocate_id() for _ in range(request.chunk_count))
        object_ids, deadline = range(first_id, state.next_id), state.clock.service + RESERVATION_TIMEOUT
        state.allocate_id()  # This unused id shows `export cluster` where the chunks of the call end.
        self._reservations[first_id] = Reservation(frame_set.frame_set_id, object_ids, deadline)
        return control.ChunkReservation(first_id)

    def commit_chunks(self, _: PendingCall, request: control.CommitChunks) -> control.Reply:
        state, frame_set = self._state, self._state.get_run(request.run_id).frame_set
        later_entries = [
            later_entry
            for entry in request.entries
            for later_entry in frame_set.chunks.find_overlapping_entries(entry.frame_numbers, request.compared_count)
        ]
        if request.entries and request.entries[0] in later_entries:
            return control.ChunkCommit("stored")
        reservation = self._reservations.get(request.first_object_id)
        if reservation is None or reservation.frame_set_id != frame_set.frame_set_id or not request.entries:
            self._reservations.pop(request.first_object_id, None)
            return control.ChunkCommit("ended")
        validate_range("compared_count", request.compared_count, 0, len(frame_set.chunks.entries))
        _validate_entries(request.entries, reservation)
        _validate_growth(frame_set, len(request.entries), request.keys)
        if later_entries:
            return control.ChunkCommit("outdated")
        del self._reservations[request.first_object_id]
        frame_set.chunks.append_entries(state.batches, request.entries, request.keys)
        state.locations.require_metadata((entry.pointer for entry in request.entries), state.batches.position)
        return control.ChunkCommit("stored")

    def list_chunks(self, _: PendingCall, request: control.ListChunks) -> control.Reply:
        locations, log = self._state.locations, self._state.get_run(request.run_id).frame_set.chunks
        frame_numbers = range(request.first_frame, min(request.stop_frame, MAX_FRAME_COUNT))
        entries = log.find_overlapping_entries(frame_numbers, request.after)
        pointers = [entry.pointer for entry in entries] if locations.lost else []
        lost_pointers = list(filter(locations.is_object_lost, pointers))
        lost_ids = [pointer.object_id for pointer in lost_pointers]
        quarantined_ids = [pointer.object_id for pointer in lost_pointers if locations.is_object_quarantined(pointer)]
        is_loss_final = bool(lost_ids) and locations.may_abandon_parts and locations.has_all_inventories()
        return control.ChunkList(entries, len(log.entries), lost_ids, is_loss_final, quarantined_ids)
