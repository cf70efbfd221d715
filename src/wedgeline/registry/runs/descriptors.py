"""Stores the descriptor of each run that has none: a run of an earlier version, or one whose descriptor is lost.

The creator of a run stores its descriptor. The registry holds every field of it, so it can store the descriptor again.
The object id is the coordinator's epoch, because one address never has two contents, and another coordinator may run a
version that encodes the same run in other bytes.
"""

import itertools

from wedgeline.formats.run_descriptor import RunDescriptor, encode_descriptor
from wedgeline.protocol.records import DESCRIPTOR_ORIGIN, ObjectPointer
from wedgeline.registry.model.packed_parts import WritePart
from wedgeline.registry.state import State

MAX_WRITE_COUNT = 4  # At most this many writes are in progress at once.
RETRY_DELAY = 1.0
# The interval is long enough for the inventories to show a descriptor that was just stored again.
LOSS_SCAN_INTERVAL = 5.0


class DescriptorWriter:
    def __init__(self, state: State) -> None:
        self._state = state
        self._writing_run_ids: set[int] = set()
        self._retry_time = 0.0
        self._loss_scan_time = 0.0

    def start_writes(self) -> None:
        state = self._state
        self._find_lost_descriptors()
        if state.clock.service < self._retry_time:
            return
        for run_id in list(itertools.islice(state.undescribed_run_ids, MAX_WRITE_COUNT - len(self._writing_run_ids))):
            # The id is removed first, so that a run that cannot be encoded blocks no other.
            state.undescribed_run_ids.remove(run_id)
            record = state.runs[run_id].record
            payload = encode_descriptor(RunDescriptor.create(state.head.registry_id, record.info, record.creation_time))
            pointer = ObjectPointer.create(run_id, state.head.position.epoch, payload)
            self._writing_run_ids.add(run_id)
            state.part_cache.requests.append(WritePart(pointer, record.info.primaries, payload))

    def finish_write(self, pointer: ObjectPointer, is_stored: bool) -> None:
        state = self._state
        self._writing_run_ids.remove(pointer.collection_id)
        if (run := state.runs.get(pointer.collection_id)) is None:
            return
        if not is_stored:
            state.undescribed_run_ids.add(run.run_id)
            self._retry_time = state.clock.service + RETRY_DELAY
            return
        if run.record.descriptor:
            state.locations.stop_requiring_object(run.record.descriptor)
        run.record.descriptor, run.record.needs_descriptor = pointer, False
        state.locations.require_metadata([pointer], state.batches.position)
        state.batches.put_record(run.record)
        state.batches.end_group()
        self.start_writes()

    def _find_lost_descriptors(self) -> None:
        state = self._state
        if state.clock.service < self._loss_scan_time:
            return
        self._loss_scan_time = state.clock.service + LOSS_SCAN_INTERVAL
        run_ids = {series.collection_id for series in state.locations.lost if series.origin == DESCRIPTOR_ORIGIN}
        state.undescribed_run_ids |= (run_ids & state.runs.keys()) - self._writing_run_ids
