"""Takes the place of a sender that ended without a final report.

An acknowledged frame is in two failure domains. Once all domains but one refuse the session and have listed what they
hold, the session can get no further acknowledgment, and each acknowledged frame is in some list, unless a disk was
lost meanwhile. Every listed frame is adopted, because the sender may have had its acknowledgment.

A frame is adopted only when it has two copies, never into the partition of another active session, and never at or past
a fixed frame count. The series of a sealed session is examined again whenever a receiver shows more of it.
"""

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import ID_COUNTER_BITS, RecordSet, RecordTable, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.frame_set import parse_rows, select_rows, sort_unique_rows
from wedgeline.registry.frame_sets.sessions import ActiveSession, Sessions
from wedgeline.registry.replicas.inventory import Inventory, Receiver, find_copies
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

LAST_DOMAIN_TIMEOUT = 2.0  # How long sealing waits for a last failure domain that seems to be up.
SECOND_COPY_TIMEOUT = 10.0  # How long it waits for second copies of frames that cannot have been acknowledged.


class Sealer:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state, self._sessions = state, sessions
        self.single_copy_frames: Inventory = {}  # To be adopted after repair has copied them.
        self._adoptable_frames: Inventory = {}  # To be adopted when a receiver has described them.

    def _list_readable_receivers(self) -> list[Receiver]:
        return [receiver for receiver in self._state.locations.receivers.values() if receiver.is_readable]

    def _is_adoptable(self, series: Series) -> bool:
        if not series.holds_frames or series.collection_id not in self._state.frame_sets:
            return False
        if record := self._sessions.records.get(series.origin):
            is_sealed = record.state in (SessionState.SEALING, SessionState.SEALED)
            return is_sealed and record.frame_set_id == series.collection_id
        return series.origin >> ID_COUNTER_BITS < self._state.head.recovery_epoch

    def _find_candidates(self, series: Series) -> tuple[BitMap, BitMap]:
        """Return the frames that may be adopted from `series`: those with one copy, and those with two."""
        if not self._is_adoptable(series):
            return BitMap(), BitMap()
        frame_set = self._state.frame_sets[series.collection_id]
        frame_count = frame_set.record.frame_count
        unsaved = bitmaps.create_range(0, MAX_FRAME_COUNT if frame_count is None else frame_count) - frame_set.saved
        once, twice = find_copies(series, unsaved, self._list_readable_receivers())
        for session_id, record in frame_set.active_sessions.items():
            if session_id != series.origin:
                once -= bitmaps.select_partition(once, record.partition)
        return once - twice, once & twice

    def list_unanswered_receivers(self, session: ActiveSession) -> list[Receiver]:
        return [
            receiver
            for receiver in self._state.locations.receivers.values()
            if receiver.disk_ids is not None
            and not receiver.is_retired
            and not (receiver.is_up and receiver.applied_position > session.seal_position)
        ]

    def advance_sealing(self) -> None:
        sealing = [session for session in self._sessions.active.values() if session.record.state != SessionState.OPEN]
        examined_series = self._sessions.adoption_series | dict.fromkeys(session.series for session in sealing)
        self.single_copy_frames, self._adoptable_frames = {}, {}
        for series in examined_series:
            single_copy_frames, adoptable_frames = self._find_candidates(series)
            bitmaps.add_numbers(self.single_copy_frames, series, single_copy_frames)
            bitmaps.add_numbers(self._adoptable_frames, series, adoptable_frames)
        self._sessions.adoption_series = dict.fromkeys([*self.single_copy_frames, *self._adoptable_frames])
        for session in sealing:
            if self._is_sealing_complete(session):
                self._sessions.end_session(session, SessionState.SEALED)

    def _is_sealing_complete(self, session: ActiveSession) -> bool:
        if session.series in self._adoptable_frames:
            return False
        unanswered = self.list_unanswered_receivers(session)
        unanswered_domains = {receiver.info.failure_domain for receiver in unanswered}
        uncertain_domains = unanswered_domains | set(session.record.disk_loss_domains)
        elapsed = self._state.clock.service - session.contact_time
        if session.series in self.single_copy_frames:
            # Full disks must not block a run for ever. If no copy can be hidden or lost, these had no acknowledgment.
            return not uncertain_domains and elapsed >= SECOND_COPY_TIMEOUT
        if not unanswered:
            return True
        may_answer = any(receiver.is_up or receiver.is_awaited for receiver in unanswered)
        return len(uncertain_domains) == 1 and (not may_answer or elapsed >= LAST_DOMAIN_TIMEOUT)

    def list_frames_to_describe(self, receiver: Receiver) -> list[RecordSet]:
        record_sets = []
        remaining_count = MAX_REPORT_ROW_COUNT
        for series, frames in self._adoptable_frames.items():
            if held := bitmaps.take_lowest(frames & receiver.inventory.get(series, BitMap()), remaining_count):
                record_sets.append(RecordSet.create(series, held))
                remaining_count -= len(held)
        return record_sets

    def adopt_frames(self, descriptions: list[RecordTable]) -> None:
        # If two forgotten sessions wrote one frame, the later session is the one that may have had an acknowledgment.
        for description in sorted(descriptions, key=lambda description: description.series, reverse=True):
            series = description.series
            rows = sort_unique_rows(parse_rows(description.table))[:MAX_REPORT_ROW_COUNT]
            if frames := bitmaps.convert_to_bitmap(rows["number"]) & self._find_candidates(series)[1]:
                frame_set = self._state.frame_sets[series.collection_id]
                self._state.save_frames(frame_set, series.origin, select_rows(rows, frames), [])
                self._state.batches.end_group()
                bitmaps.remove_numbers(self._adoptable_frames, series, frames)
