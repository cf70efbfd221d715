"""Finds the frames with one copy whose sender keeps its session, but cannot report them.

Such a sender may have acknowledged any frame that a receiver holds, and may stay cut off for any time.
A frame counts once two successive scans have found it with one copy, which spares those that are still in flight.
After a loss that is too late, because an operator who sees no single copy may erase the next disk. So whenever a copy
may have been lost, each unreported frame with one copy is *suspect*, and counts at once, until its sender reports.

A sender is silent above all while the coordinator is overloaded, and each count costs a pass over the receivers. So
only a loss is counted at once. The counts that can only fall are repeated at `RECOUNT_INTERVAL`, and never for a sync.
"""

from pyroaring import BitMap

from wedgeline.protocol.records import Series
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sessions import ActiveSession, Sessions
from wedgeline.registry.model.inventory import find_copies, find_second_copies
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

SCAN_INTERVAL = 3.0
RECOUNT_INTERVAL = 0.2
SUSPECT_REPAIR_DELAY = 0.5


class UnreportedFrames:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self._scan_time = 0.0
        self._previous_frames: Inventory = {}
        self._confirmed_frames: Inventory = {}  # Two successive scans have found these frames.
        self._suspect_frames: Inventory = {}
        self._loss_time = self._recount_time = 0.0
        self.repairable_frames: Inventory = {}  # Repair is to copy these frames.

    def scan_sessions(self) -> None:
        """Update `Locations.unreported_single_copies`."""
        locations, now = self._state.locations, self._state.clock.service
        if not locations.has_all_inventories():
            return
        is_recount_due = now >= self._recount_time + RECOUNT_INTERVAL
        if is_recount_due and now >= self._scan_time + SCAN_INTERVAL:
            self._confirm_single_copies()
            self._scan_time = now
        if locations.may_have_lost_copies:
            locations.may_have_lost_copies, self._loss_time = False, now
            sessions = self._sessions.active.values()
            self._suspect_frames = {session.series: self._find_single_copies(session) for session in sessions}
        else:
            self._suspect_frames = {
                series: self._select_suspect_frames(series, is_recount_due) for series in self._suspect_frames
            }
        self._suspect_frames = {series: frames for series, frames in self._suspect_frames.items() if frames}
        locations.unreported_single_copies = self._confirmed_frames | {
            series: frames | self._confirmed_frames.get(series, BitMap())
            for series, frames in self._suspect_frames.items()
        }
        if is_recount_due:
            self._recount_time, self.repairable_frames = now, self._find_repairable_frames()

    def record_copies(self, copies: Inventory) -> None:
        """Repair has just made `copies`, and must not make them again before the next count."""
        for series, frames in copies.items():
            bitmaps.remove_numbers(self.repairable_frames, series, frames)

    def _confirm_single_copies(self) -> None:
        previous, self._previous_frames, self._confirmed_frames = self._previous_frames, {}, {}
        for session in self._sessions.active.values():
            if session.record.state == SessionState.OPEN:
                series, frames = session.series, self._find_single_copies(session)
                bitmaps.add_numbers(self._previous_frames, series, frames)
                if session.contact_time <= self._scan_time:
                    bitmaps.add_numbers(self._confirmed_frames, series, frames & previous.get(series, BitMap()))

    def _select_suspect_frames(self, series: Series, needs_recount: bool) -> BitMap:
        session = self._sessions.active.get(series.origin)
        if session is None or (session.record.state == SessionState.OPEN and session.contact_time > self._loss_time):
            return BitMap()
        frames = self._suspect_frames[series]
        return frames & self._find_single_copies(session) if needs_recount else frames

    def _find_single_copies(self, session: ActiveSession) -> BitMap:
        locations, series = self._state.locations, session.series
        locations.assess_series(series)
        if not (frames := locations.find_possibly_unclaimed(series) - session.frame_set.saved):
            return BitMap()
        readable = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        once, twice = find_copies(series, frames, readable)
        if any(receiver.has_hung_disk for receiver in readable):
            twice = find_second_copies(series, once, readable)
        return once - twice

    def _find_repairable_frames(self) -> Inventory:
        """Omit the frames that have been copied since the scan, or whose other receiver may be about to return."""
        locations = self._state.locations
        may_be_in_flight = self._state.clock.service < self._loss_time + SUSPECT_REPAIR_DELAY
        if not (records := self._confirmed_frames if may_be_in_flight else locations.unreported_single_copies):
            return {}
        replicas = [receiver for receiver in locations.receivers.values() if receiver.counts_as_replica]
        single_copies = {
            series: frames - find_copies(series, frames, replicas)[1] for series, frames in records.items()
        }
        return {series: frames for series, frames in single_copies.items() if frames}
