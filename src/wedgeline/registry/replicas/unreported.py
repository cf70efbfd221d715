"""Finds the frames with one copy whose sender keeps its session, but cannot report them.

Such a sender may have acknowledged any frame that a receiver holds, and may stay cut off for any time.
A frame counts only once two successive scans have found it with one copy, which spares those that are still in flight.
"""

from pyroaring import BitMap

from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.inventory import find_copies
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.schema import SessionState
from wedgeline.registry.state import State

SCAN_INTERVAL = 3.0


class UnreportedFrames:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self._scan_time = 0.0
        self._previous_frames: Inventory = {}

    def scan_sessions(self) -> None:
        """Update `Locations.unreported_single_copies`."""
        locations, now = self._state.locations, self._state.clock.service
        if now < self._scan_time + SCAN_INTERVAL or not locations.has_all_inventories():
            return
        readable = [receiver for receiver in locations.receivers.values() if receiver.is_readable]
        previous, self._previous_frames = self._previous_frames, {}
        locations.unreported_single_copies = {}
        for session in self._sessions.active.values():
            if session.record.state == SessionState.OPEN and session.series in locations.unclaimed:
                series = session.series
                once, twice = find_copies(series, locations.unclaimed[series] - session.frame_set.saved, readable)
                bitmaps.add_numbers(self._previous_frames, series, once - twice)
                if session.contact_time <= self._scan_time:
                    frames = (once - twice) & previous.get(series, BitMap())
                    bitmaps.add_numbers(locations.unreported_single_copies, series, frames)
        self._scan_time = now

    def find_repairable_frames(self) -> Inventory:
        """Omit the frames that have been copied since the scan, or whose other receiver may be about to return."""
        locations = self._state.locations
        if not locations.unreported_single_copies:
            return {}
        replicas = [receiver for receiver in locations.receivers.values() if receiver.counts_as_replica]
        return {
            series: frames - find_copies(series, frames, replicas)[1]
            for series, frames in locations.unreported_single_copies.items()
        }
