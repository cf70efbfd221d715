"""Gives a run to the frames of a frame set that the registry has forgotten through `registry recover`.

The run is open and has no processor. Sealing adopts its frames, like those of any forgotten session. Its name, metadata
and results are lost, but a user can read, export, reprocess and delete it.

A run's id is issued directly before those of its attachments, and the id of its frame set follows when they are
stored. The nearest forgotten collection below the frame set is therefore taken to be the run, and its first objects
are kept as attachments.
"""

from pyroaring import BitMap

from wedgeline.protocol.control import RunInfo
from wedgeline.protocol.limits import MAX_ATTACHMENT_COUNT
from wedgeline.protocol.records import (
    ID_COUNTER_BITS,
    ObjectPointer,
    RecordTable,
    Series,
    split_object_id,
    unpack_rows,
)
from wedgeline.registry import bitmaps
from wedgeline.registry.replicas.policy import Inventory
from wedgeline.registry.schema import FrameSetRecord, RunRecord
from wedgeline.registry.state import State

WEDGE_SIZE = 100


class ForgottenRuns:
    def __init__(self, state: State) -> None:
        self._state = state
        self.undescribed_attachments: Inventory = {}
        self._attachments: dict[Series, dict[int, ObjectPointer]] = {}  # The described ones, then by number.

    def create_next_run(self) -> list[Series]:
        """Return the series of the run that was created, if one was."""
        state = self._state
        self.undescribed_attachments = {}
        if not state.head.recovery_epoch or not state.locations.has_all_inventories():
            return []
        forgotten = sorted(series for series in state.locations.unclaimed if self._is_forgotten(series.collection_id))
        run_id = None
        for series in forgotten:
            if not series.holds_frames:
                run_id = series.collection_id if self._may_be_run(series.collection_id) else run_id
            else:
                self._create_run(series.collection_id, run_id)
                return state.locations.list_unclaimed_series(series.collection_id)
        return []

    def _is_forgotten(self, collection_id: int) -> bool:
        state = self._state
        is_known = collection_id in state.frame_sets or collection_id in state.runs or collection_id in state.tombstones
        return not is_known and collection_id >> ID_COUNTER_BITS < state.head.recovery_epoch

    def _may_be_run(self, collection_id: int) -> bool:
        return not any(series.holds_frames for series in self._state.locations.list_unclaimed_series(collection_id))

    def _create_run(self, frame_set_id: int, run_id: int | None) -> None:
        state = self._state
        if run_id is None or any(run_id < other_id < frame_set_id for other_id in state.frame_sets):
            run_id = state.allocate_id()
        origin, run_number = split_object_id(run_id)
        series = Series(run_id, origin)
        numbers = bitmaps.create_range(run_number, run_number + min(frame_set_id - run_id, MAX_ATTACHMENT_COUNT + 1))
        numbers &= bitmaps.compute_union(
            receiver.inventory.get(series, BitMap())
            for receiver in state.locations.receivers.values()
            if receiver.is_up
        )
        if undescribed := numbers - BitMap(self._attachments.get(series, ())):
            self.undescribed_attachments[series] = undescribed
            return
        pointers = self._attachments.pop(series, {})
        attachments = {f"attachment-{number - run_number}": pointers[number] for number in sorted(pointers)}
        name = "recovered-{}-{}".format(*split_object_id(frame_set_id))
        while name in state.runs_by_name:
            name += "+"
        record = FrameSetRecord(frame_set_id, state.list_active_receivers())
        state.add_frame_set(record)
        info = RunInfo(run_id, frame_set_id, name, None, WEDGE_SIZE, record.primaries, b"{}", attachments)
        state.batches.put_record(record)
        state.batches.put_record(state.add_run(RunRecord(run_id, info, state.clock.wall)).record)
        state.batches.end_group()

    def record_description(self, description: RecordTable) -> None:
        series = description.series
        for number, size, checksum in unpack_rows(description.table):
            if number in self.undescribed_attachments.get(series, ()):
                object_id = series.origin << ID_COUNTER_BITS | number
                pointer = ObjectPointer(series.collection_id, object_id, size, checksum.to_bytes(8, "little"))
                self._attachments.setdefault(series, {})[number] = pointer
