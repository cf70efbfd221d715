"""Takes the place of a sender that ended without a final report.

An acknowledged frame is in two failure domains. Once all domains but one refuse the session and have listed what they
hold, the session can get no further acknowledgment, and each acknowledged frame is in some list, unless a disk was
lost meanwhile. Every listed frame is adopted, because the sender may have had its acknowledgment.

A frame is adopted only when it has two copies, never into the partition of another active session, and never at or past
a fixed frame count. The series of a sealed session is examined again whenever a receiver shows more of it.

A saved frame that is lost at its address is *restored* from any other session that holds the same bytes: one whose
sender repeated it and stopped before its report, or one that the repeat had superseded. One copy is enough for that.
The unreported repeat of a released frame is restored in the same way.
"""

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import ID_COUNTER_BITS, RecordSet, RecordTable, Series
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.forgotten import ForgottenRuns
from wedgeline.registry.frame_sets.frame_set import Rows, parse_rows, select_rows, sort_unique_rows
from wedgeline.registry.frame_sets.sessions import ActiveSession, Sessions
from wedgeline.registry.packed_parts import PartMissError
from wedgeline.registry.replicas.inventory import Receiver, find_copies
from wedgeline.registry.replicas.policy import Inventory
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

LAST_DOMAIN_TIMEOUT = 2.0  # How long sealing waits for a last failure domain that seems to be up.
SECOND_COPY_TIMEOUT = 10.0  # How long it waits for second copies of frames that cannot have been acknowledged.


class Sealer:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self._forgotten_runs = ForgottenRuns(state)
        self.single_copy_frames: Inventory = {}  # To be adopted after repair has copied them.
        self._adoptable_frames: Inventory = {}  # To be adopted when a receiver has described them.
        self._restorable_frames: Inventory = {}  # Likewise, to be restored.
        self._conflicting_frames: Inventory = {}  # They have the number of a lost frame, but other bytes.

    def _list_readable_receivers(self) -> list[Receiver]:
        return [receiver for receiver in self._state.locations.receivers.values() if receiver.is_readable]

    def _is_adoptable(self, series: Series) -> bool:
        if not series.holds_frames or series.collection_id not in self._state.frame_sets:
            return False
        record = self._sessions.records.get(series.origin)
        if record and (record.state == SessionState.OPEN or record.frame_set_id != series.collection_id):
            return False
        may_have_forgotten_reports = series.origin >> ID_COUNTER_BITS < self._state.head.recovery_epoch
        return may_have_forgotten_reports or (record is not None and record.state != SessionState.ENDED)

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

    def _find_restorable_frames(self) -> Inventory:
        locations = self._state.locations
        lost_frames: dict[int, BitMap] = {}
        for series, numbers in locations.lost.items():
            if series.holds_frames:
                bitmaps.add_numbers(lost_frames, series.collection_id, numbers)
        restorable: Inventory = {}
        if not lost_frames and not locations.resendable:
            self._conflicting_frames = {}
            return restorable
        open_session_ids = set(self._sessions.list_open_session_ids())
        for series, numbers in locations.unclaimed.items():
            if series.holds_frames and series.origin not in open_session_ids:
                released = numbers & locations.resendable.get(series, BitMap())
                released &= locations.get_discarded_frames(series.collection_id)
                frames = released | (numbers & lost_frames.get(series.collection_id, BitMap()))
                bitmaps.add_numbers(restorable, series, frames - self._conflicting_frames.get(series, BitMap()))
        return restorable

    def _has_quarantined_frames(self, session: ActiveSession) -> bool:
        """Whether a frame that may have been acknowledged has no readable copy, but one that is still being retried."""
        for receiver in self._list_readable_receivers():
            if receiver.is_retrying_reads:
                frames = receiver.quarantined.get(session.series, BitMap()) - session.frame_set.saved
                if frames != find_copies(session.series, frames, self._list_readable_receivers())[0]:
                    return True
        return False

    def list_unanswered_receivers(self, session: ActiveSession) -> list[Receiver]:
        return [
            receiver
            for receiver in self._state.locations.receivers.values()
            if receiver.disk_ids is not None
            and not receiver.is_retired
            and not (receiver.is_up and receiver.applied_position > session.seal_position)
        ]

    def advance_sealing(self) -> None:
        self._sessions.adoption_series |= dict.fromkeys(self._forgotten_runs.create_next_run())
        sealing = [session for session in self._sessions.active.values() if session.record.state != SessionState.OPEN]
        examined_series = self._sessions.adoption_series | dict.fromkeys(session.series for session in sealing)
        self.single_copy_frames = {}
        self._adoptable_frames = {}
        for series in examined_series:
            single_copy_frames, adoptable_frames = self._find_candidates(series)
            bitmaps.add_numbers(self.single_copy_frames, series, single_copy_frames)
            bitmaps.add_numbers(self._adoptable_frames, series, adoptable_frames)
        self._sessions.adoption_series = dict.fromkeys([*self.single_copy_frames, *self._adoptable_frames])
        self._restorable_frames = self._find_restorable_frames()
        for session in sealing:
            if self._is_sealing_complete(session):
                self._sessions.end_session(session, SessionState.SEALED)

    def _is_sealing_complete(self, session: ActiveSession) -> bool:
        elapsed = self._state.clock.service - session.contact_time
        is_adopted = session.unreported_frames is not None and session.unreported_frames <= session.frame_set.saved
        if (session.record.has_final_report or is_adopted) and elapsed >= LAST_DOMAIN_TIMEOUT:
            return True  # Every acknowledged frame is saved, and the other frames can still be adopted later.
        if session.series in self._adoptable_frames or self._has_quarantined_frames(session):
            return False
        unanswered = self.list_unanswered_receivers(session)
        unanswered_domains = {receiver.info.failure_domain for receiver in unanswered}
        uncertain_domains = unanswered_domains | set(session.record.disk_loss_domains)
        if session.series in self._restorable_frames and elapsed < LAST_DOMAIN_TIMEOUT:
            return False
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
        inventories = (self._forgotten_runs.undescribed_attachments, self._adoptable_frames, self._restorable_frames)
        for series, frames in (item for inventory in inventories for item in inventory.items()):
            if held := bitmaps.take_lowest(frames & receiver.inventory.get(series, BitMap()), remaining_count):
                record_sets.append(RecordSet.create(series, held))
                remaining_count -= len(held)
        return record_sets

    def adopt_frames(self, descriptions: list[RecordTable]) -> None:
        # If two forgotten sessions wrote one frame, the later session is the one that may have had an acknowledgment.
        for description in sorted(descriptions, key=lambda description: description.series, reverse=True):
            series = description.series
            if not series.holds_frames:
                self._forgotten_runs.record_description(description)
                continue
            rows = sort_unique_rows(parse_rows(description.table))[:MAX_REPORT_ROW_COUNT]
            if frames := bitmaps.convert_to_bitmap(rows["number"]) & self._find_candidates(series)[1]:
                frame_set = self._state.frame_sets[series.collection_id]
                self._state.save_frames(frame_set, series.origin, select_rows(rows, frames), [])
                self._state.batches.end_group()
                bitmaps.remove_numbers(self._adoptable_frames, series, frames)
            if series in self._restorable_frames:
                self._restore_frames(series, rows)

    def _restore_frames(self, series: Series, rows: Rows) -> None:
        numbers = bitmaps.convert_to_bitmap(rows["number"]) & self._find_restorable_frames().get(series, BitMap())
        if not numbers:
            return
        frame_set, rows = self._state.frame_sets[series.collection_id], select_rows(rows, numbers)
        try:
            saved_rows = frame_set.get_rows(numbers)
        except (PartMissError, UnavailableError):
            return  # The saved rows are in a packed part. The receiver is asked again.
        # If the saved row is lost too, only a later session may have had an acknowledgment for the bytes that it holds.
        addresses = self._state.locations.iter_current_addresses(series, numbers)
        repeats = bitmaps.compute_union(frames for current, frames in addresses if current.origin < series.origin)
        is_equal = (saved_rows == rows) | ((saved_rows["size"] == 0) & np.isin(rows["number"], repeats.to_array()))
        bitmaps.add_numbers(self._conflicting_frames, series, bitmaps.convert_to_bitmap(rows["number"][~is_equal]))
        if is_equal.any():
            self._state.save_frames(frame_set, series.origin, rows[is_equal], [])
            self._state.batches.end_group()
