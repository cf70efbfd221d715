"""Takes the place of a sender that ended without a final report.

An acknowledged frame is in two failure domains. Once all domains but one refuse the session and have listed what they
hold, the session can get no further acknowledgment, and each acknowledged frame is in some list, unless a disk was
lost meanwhile. Every listed frame is adopted, because the sender may have had its acknowledgment.

A frame is adopted only when it has two copies, never into the partition of a later active session, and never at or past
a fixed frame count. The series of a sealed session is examined again whenever a receiver shows more of it.

A saved frame that is lost at its address is *restored* from any other session that holds the same bytes: one whose
sender repeated it and stopped before its report, or one that the repeat had superseded. One copy is enough for that.

The unreported repeat of a released frame is restored too, also from a session that is still open, but only once it has
two copies. A single copy may be stale, and receivers may still be executing the drops of the release, which no
coordinator can cancel. If that copy is corrupt, restoring it would also turn a discard into a loss. One copy is enough
for a frame that the archive has lost. It is also enough for an archived frame after `REPEAT_COPY_TIMEOUT`, because only
a restoration and a further release can free the space of a stale copy.
"""

import math

import numpy as np
from pyroaring import BitMap

from wedgeline.errors import UnavailableError
from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_REPORT_ROW_COUNT
from wedgeline.protocol.records import RecordSet, RecordTable, Series, count_overlaps, format_numbers
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.pauses import apply_doubt_marker, pause_before_duplicates
from wedgeline.registry.frame_sets.report_barrier import request_frame_reports
from wedgeline.registry.frame_sets.sessions import ActiveSession, Sessions
from wedgeline.registry.model.frame_set import FrameSet, Rows, parse_rows, select_rows, sort_unique_rows
from wedgeline.registry.model.inventory import Receiver, find_copies, find_readable_copies
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.parking import NotReadyError, PendingCall, Topic, TopicKind
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

LAST_DOMAIN_TIMEOUT = 2.0  # Sealing waits this long for a last failure domain that seems to be up.
SECOND_COPY_TIMEOUT = 10.0  # Sealing waits this long for second copies of frames that cannot have been acknowledged.
REPEAT_COPY_TIMEOUT = 30.0  # The restoration of an archived frame waits this long for its second copy.
BLOCKED_SEAL_TIMEOUT = 10.0  # After this long, a seal that awaits two failure domains fails calls on discarded frames.
# One directive asks for at most this many series, because the reply is adopted in one step.
MAX_DESCRIBED_SERIES_COUNT = 256
COMPARISON_INTERVAL = 30.0  # A conflicting frame is compared again, because its saved row may have been unreadable.


class Sealer:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self.single_copy_frames: Inventory = {}  # These frames are adopted after repair has copied them.
        self.single_copy_repeats: Inventory = {}  # These repeats are restored after repair has copied them.
        # `REPEAT_COPY_TIMEOUT` expires for each series at this service time.
        self._repeat_deadlines: dict[Series, float] = {}
        self._adoptable_frames: Inventory = {}  # These frames are adopted when a receiver has described them.
        self._restorable_frames: Inventory = {}  # These frames are restored when a receiver has described them.
        self._conflicting_frames: Inventory = {}  # They have the number of a lost frame, but other bytes.
        self._comparison_time = 0.0

    def _list_readable_receivers(self) -> list[Receiver]:
        return [receiver for receiver in self._state.locations.receivers.values() if receiver.is_readable]

    def _is_adoptable(self, series: Series) -> bool:
        if not series.holds_frames or series.collection_id not in self._state.frame_sets:
            return False
        record = self._sessions.records.get(series.origin)
        if record is None or record.frame_set_id != series.collection_id:
            return False
        return record.state in (SessionState.SEALING, SessionState.SEALED)

    def _find_candidates(self, series: Series) -> tuple[BitMap, BitMap]:
        """Return the frames that may be adopted from `series`: those with one copy, and those with two."""
        if not self._is_adoptable(series):
            return BitMap(), BitMap()
        frame_set = self._state.frame_sets[series.collection_id]
        frame_count, receivers = frame_set.record.frame_count, self._list_readable_receivers()
        unsaved = bitmaps.compute_union(other.inventory.get(series, BitMap()) for other in receivers) - frame_set.saved
        unsaved.remove_range(MAX_FRAME_COUNT if frame_count is None else frame_count, 1 << 32)
        once, twice = find_copies(series, unsaved, receivers)
        if series.origin not in frame_set.active_sessions:  # Active sessions have disjoint partitions.
            later_records = (record for key, record in frame_set.active_sessions.items() if key > series.origin)
            once -= bitmaps.select_partitions(once, (record.partition for record in later_records))
        return once - twice, once & twice

    def _find_restorable_frames(self) -> Inventory:
        locations = self._state.locations
        lost_frames: dict[int, BitMap] = {}
        for series, numbers in locations.lost.items():
            if series.holds_frames:
                bitmaps.add_numbers(lost_frames, series.collection_id, numbers)
        restorable: Inventory = {}
        open_session_ids = set(self._sessions.list_open_session_ids())
        for series, numbers in locations.unclaimed.items():
            if series.holds_frames:
                bitmaps.add_numbers(restorable, series, locations.find_repeated_frames(series))
                if series.collection_id in lost_frames and series.origin not in open_session_ids:
                    # An unreadable copy restores nothing, and must not hold up the release of its wedge.
                    receivers = [receiver for receiver in locations.receivers.values() if receiver.is_up]
                    frames = find_readable_copies(series, numbers & lost_frames[series.collection_id], receivers)
                    bitmaps.add_numbers(restorable, series, frames)
        if self._state.clock.service >= self._comparison_time:
            self._comparison_time = self._state.clock.service + COMPARISON_INTERVAL
            self._conflicting_frames = {}
        for series, numbers in self._conflicting_frames.items():
            bitmaps.remove_numbers(restorable, series, numbers)
        return restorable

    def _select_single_copy_repeats(self, series: Series, frames: BitMap) -> BitMap:
        """Return the released `frames` whose restoration waits for a readable copy in a second failure domain."""
        copies = self._state.copies.get_frame_copies(series.collection_id)
        frames = frames & copies.released.numbers
        if self._state.clock.service >= self._repeat_deadlines.get(series, math.inf):
            frames &= copies.discarded.numbers
        elif frames:
            frames -= copies.find_lost_frames()
        return frames - find_copies(series, frames, self._list_readable_receivers())[1]

    def _update_single_copy_repeats(self) -> None:
        previous_deadlines, new_deadline = self._repeat_deadlines, self._state.clock.service + REPEAT_COPY_TIMEOUT
        self.single_copy_repeats, deadlines = {}, {}
        for series, frames in self._restorable_frames.items():
            bitmaps.add_numbers(self.single_copy_repeats, series, self._select_single_copy_repeats(series, frames))
            if frames - self._state.copies.get_frame_copies(series.collection_id).discarded.numbers:
                deadlines[series] = previous_deadlines.get(series, new_deadline)
        self._repeat_deadlines = deadlines

    def find_unadopted_frames(self, frame_set: FrameSet) -> BitMap:
        """Return the frames that receivers hold, and that will be adopted or restored, or may be after a read error."""
        retried_frames = bitmaps.compute_union(
            numbers - frame_set.saved
            for receiver in self._list_readable_receivers()
            if receiver.is_retrying_reads
            for series, numbers in receiver.quarantined.items()
            if series.collection_id == frame_set.frame_set_id and self._is_adoptable(series)
        )
        return retried_frames | bitmaps.compute_union(
            bitmaps.compute_union([*self._find_candidates(series), self._restorable_frames.get(series, BitMap())])
            for series in self._sessions.adoption_series | self._restorable_frames
            if series.collection_id == frame_set.frame_set_id
        )

    def find_unrestored_repeats(self, frame_set: FrameSet) -> BitMap:
        """Return the discarded and released frames that may have been acknowledged again, and that no report saves."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = copies.discarded.numbers & copies.released.numbers
        if not frames:
            return frames
        repeats = bitmaps.compute_union(
            receiver.select_repeats(series, frames) - self._conflicting_frames.get(series, BitMap())
            for session_id in frame_set.sessions
            if (series := Series(frame_set.frame_set_id, session_id)) not in self._state.locations.reported_series
            for receiver in self._list_readable_receivers()
        )
        if self._state.locations.count_unlisted_domains() > 1:
            partitions = (record.partition for record in frame_set.sessions.values() if record.has_unconfirmed_repeats)
            return repeats | bitmaps.select_partitions(frames, partitions)
        return repeats

    def await_discarded_repeats(self, call: PendingCall, frame_set: FrameSet, numbers: BitMap) -> None:
        """Park `call` while a discarded frame among `numbers` may have an acknowledged repeat that is not saved."""
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = numbers & copies.discarded.numbers & copies.released.numbers
        late_sessions = request_frame_reports(call, frame_set, frames)
        for record in late_sessions if late_sessions and self._sessions.has_two_absent_domains() else ():
            elapsed = self._state.clock.service - self._sessions.active[record.session_id].contact_time
            if record.state == SessionState.SEALING and elapsed >= BLOCKED_SEAL_TIMEOUT:
                names = ", ".join(receiver.info.name for receiver in self._state.locations.list_absent_receivers())
                raise UnavailableError(
                    f"a sender that ended without its final report may have sent discarded frames "
                    f"{format_numbers(frames)} again, and {names} may hold every copy; start those receivers "
                    "with all their disks, or retire them with `wedgeline drain NAME --dead`"
                )
        if late_sessions or (frames and frames.intersect(self.find_unrestored_repeats(frame_set))):
            raise NotReadyError(Topic(TopicKind.REPORT, frame_set.frame_set_id))

    def may_have_unreported_frames(self, frame_set: FrameSet) -> bool:
        """Whether a sender may have had an acknowledgment that the registry was never told of."""
        frame_set_id, reported_series = frame_set.frame_set_id, self._state.locations.reported_series
        return any(Series(frame_set_id, session_id) not in reported_series for session_id in frame_set.sessions)

    def _has_quarantined_frames(self, session: ActiveSession) -> bool:
        """Whether a frame that may have been acknowledged has no readable copy, but one that is still being retried."""
        for receiver in self._list_readable_receivers():
            if receiver.is_retrying_reads:
                frames = receiver.quarantined.get(session.series, BitMap()) - session.frame_set.saved
                if frames != find_copies(session.series, frames, self._list_readable_receivers())[0]:
                    return True
        return False

    def find_blocking_frames(self, session: ActiveSession) -> BitMap:
        """Return the unsaved frames of a sealing session that receivers list, and that may have been acknowledged.

        That takes two failure domains, each of which has a copy, readable or not, or is uncertain.
        """
        if session.record.has_final_report:
            return BitMap()
        series, frames_by_domain = session.series, dict[str, BitMap]()
        for receiver in self._list_readable_receivers():
            held = receiver.inventory.get(series, BitMap()) | receiver.quarantined.get(series, BitMap())
            bitmaps.add_numbers(frames_by_domain, receiver.info.failure_domain, held - session.frame_set.saved)
        frames = session.frame_set.select_unsaved_frames(bitmaps.compute_union(frames_by_domain.values()))
        if session.unreported_frames is not None:
            frames &= session.unreported_frames
        frames_by_domain |= dict.fromkeys(self._sessions.get_evidence(session).find_uncertain_domains(), frames)
        return frames & count_overlaps(frames_by_domain.values(), 2)[1]

    def _save_listed_frames(self, session: ActiveSession) -> None:
        """Save the frames that cannot be adopted, but whose acknowledgment and row their sender has stated.

        Status then counts their copies, as after a report, and the sender need not wait for a disk with its buffer.
        """
        rows, elapsed = session.unreported_rows, self._state.clock.service - session.contact_time
        if rows is None or elapsed < SECOND_COPY_TIMEOUT or session.series in self._adoptable_frames:
            return
        if frames := self.find_blocking_frames(session) & bitmaps.convert_to_bitmap(rows["number"]):
            pause_before_duplicates(self._state, session.frame_set, rows := select_rows(rows, frames))
            self._state.save_frames(session.frame_set, session.series.origin, rows, [])
            self._state.batches.end_group()

    def list_unanswered_receivers(self, session: ActiveSession) -> list[Receiver]:
        return self._sessions.get_evidence(session).list_unanswered_receivers()

    def advance_sealing(self) -> None:
        self._sessions.clear_resolved_repeats()
        sealing = [session for session in self._sessions.active.values() if session.record.state != SessionState.OPEN]
        examined_series = self._sessions.adoption_series | dict.fromkeys(session.series for session in sealing)
        self.single_copy_frames = {}
        self._adoptable_frames = {}
        for series in filter(self._is_adoptable, examined_series):
            self._state.retain_unreported_repeats(series, self._state.frame_sets[series.collection_id].saved)
            single_copy_frames, adoptable_frames = self._find_candidates(series)
            bitmaps.add_numbers(self.single_copy_frames, series, single_copy_frames)
            bitmaps.add_numbers(self._adoptable_frames, series, adoptable_frames)
        self._sessions.adoption_series = dict.fromkeys([*self.single_copy_frames, *self._adoptable_frames])
        self._restorable_frames = self._find_restorable_frames()
        self._update_single_copy_repeats()
        for session in sealing:
            self._save_listed_frames(session)
            is_listed = self._are_frames_listed(session)
            if (is_listed and not self.find_blocking_frames(session)) or self._is_abandonment_due(session):
                self._sessions.end_session(session, SessionState.SEALED)
            elif is_listed:
                self._state.parked.notify_topic(TopicKind.FINISH, session.frame_set.frame_set_id)

    def has_unlisted_frames(self, frame_set: FrameSet) -> bool:
        """Whether an active session may have a frame that neither a report nor an inventory names."""
        return any(
            session.record.state == SessionState.OPEN
            or self.list_unanswered_receivers(session)
            or not self._are_frames_listed(session)
            for session in map(self._sessions.active.__getitem__, frame_set.active_sessions)
        )

    def _is_abandonment_due(self, session: ActiveSession) -> bool:
        """An operator gives up only what is unreachable, so every frame that can be adopted now still is."""
        elapsed = self._state.clock.service - session.contact_time
        unanswered = self.list_unanswered_receivers(session)
        return (
            session.record.is_abandoned
            and elapsed >= SECOND_COPY_TIMEOUT
            and session.series not in self._adoptable_frames
            and not any(receiver.is_up or receiver.is_awaited for receiver in unanswered)
        )

    def _are_frames_listed(self, session: ActiveSession) -> bool:
        """Return whether each acknowledged frame of `session` is saved, or is among its `find_blocking_frames`.

        If the sender has listed its acknowledged frames, and they are saved, the inventories add nothing. Otherwise
        the argument rests on the two copies of an acknowledged frame. A receiver has *answered* once it refuses the
        session and has sent an inventory after that. A failure domain is *uncertain* if one of its receivers has not
        answered, or may have lost records. With at most one uncertain domain, no write can get two confirmations any
        more, and each acknowledged frame has a copy in some inventory. The session therefore ends once nothing in the
        inventories is left to adopt. If every receiver has answered, and no disk that the session could write to is
        absent, no further copy can appear, so lost disks are no reason to wait.

        A listed frame that may have been acknowledged blocks the session without a timeout, until it has two readable
        copies. Any other had no acknowledgment, and `SECOND_COPY_TIMEOUT` or `QUARANTINE_TIMEOUT` ends the wait for it.
        `LAST_DOMAIN_TIMEOUT` is not needed for safety: it gives a slow domain time to list its frames, so that they
        are saved before the session ends, and not afterwards.
        """
        elapsed = self._state.clock.service - session.contact_time
        is_adopted = session.unreported_frames is not None and session.unreported_frames <= session.frame_set.saved
        if (session.record.has_final_report or is_adopted) and elapsed >= LAST_DOMAIN_TIMEOUT:
            return True  # Every acknowledged frame is saved, and the other frames can still be adopted later.
        if session.series in self._adoptable_frames or self._has_quarantined_frames(session):
            return False
        if session.series in self._restorable_frames and elapsed < LAST_DOMAIN_TIMEOUT:
            return False
        # Repair cannot make the second copies on full disks, which must not block a run for ever.
        if session.series in self.single_copy_frames and elapsed < SECOND_COPY_TIMEOUT:
            return False
        if (evidence := self._sessions.get_evidence(session)).is_complete():
            return True
        may_answer = any(receiver.is_up or receiver.is_awaited for receiver in evidence.list_unanswered_receivers())
        return evidence.is_sufficient() and (not may_answer or elapsed >= LAST_DOMAIN_TIMEOUT)

    def list_frames_to_describe(self, receiver: Receiver) -> list[RecordSet]:
        record_sets = []
        remaining_count = MAX_REPORT_ROW_COUNT
        inventories = (self._adoptable_frames, self._restorable_frames)
        for series, frames in (item for inventory in inventories for item in inventory.items()):
            held = (frames & receiver.inventory.get(series, BitMap())) - self.single_copy_repeats.get(series, BitMap())
            if held := bitmaps.take_lowest(held, remaining_count):
                record_sets.append(RecordSet.create(series, held))
                remaining_count -= len(held)
                if len(record_sets) == MAX_DESCRIBED_SERIES_COUNT:
                    break
        return record_sets

    def adopt_frames(self, descriptions: list[RecordTable]) -> None:
        # If two sealed sessions wrote one frame, the later session is the one that may have had an acknowledgment.
        for description in sorted(descriptions, key=lambda description: description.series, reverse=True):
            series = description.series
            rows = sort_unique_rows(parse_rows(description.table))[:MAX_REPORT_ROW_COUNT]
            adoptable_frames = self._find_candidates(series)[1]
            frames = bitmaps.convert_to_bitmap(rows["number"]) & adoptable_frames
            if frames and self._check_doubt_marker(series):
                frame_set = self._state.frame_sets[series.collection_id]
                pause_before_duplicates(self._state, frame_set, adopted_rows := select_rows(rows, frames))
                self._state.save_frames(frame_set, series.origin, adopted_rows, [])
                self._state.batches.end_group()
                bitmaps.remove_numbers(self._adoptable_frames, series, frames)
            if series in self._restorable_frames:
                self._restore_frames(series, rows)

    def _check_doubt_marker(self, series: Series) -> bool:
        """Apply a gateway's doubt marker. Return False while `series` may have one that no inventory lists yet."""
        frame_set, session = self._state.frame_sets[series.collection_id], self._sessions.active.get(series.origin)
        apply_doubt_marker(self._state, frame_set, is_adopting=True)
        if session is None or session.record.is_abandoned or session.unreported_frames is not None:
            return True  # In the last case, the sender has called the registry since.
        run = self._state.runs[min(frame_set.run_ids)]
        may_be_doubted = run.acquisition_facts.source == "sls" and run.record.pause_reason is None
        return not may_be_doubted or self._sessions.get_evidence(session).is_sufficient()

    def _restore_frames(self, series: Series, rows: Rows) -> None:
        numbers = bitmaps.convert_to_bitmap(rows["number"]) & self._find_restorable_frames().get(series, BitMap())
        if numbers:
            numbers -= self._select_single_copy_repeats(series, numbers)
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
