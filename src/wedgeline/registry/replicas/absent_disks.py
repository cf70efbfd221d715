"""Abandons an absent disk once no record depends on it, so that later faults cause no wait for it.

Safety: every receiver is up, and each kind of acknowledged frame that may be only on absent disks blocks the
abandonment. A required record lacks its two copies. An unreported frame keeps the domain in `disk_loss_domains` of an
active session or a grant, or its session has ended in uncertainty.

An abandoned disk stays in `known_disks`, so its empty mount point is still refused. Its return ends the abandonment.
"""

from pyroaring import BitMap

from wedgeline.protocol.messages import Position
from wedgeline.registry.frame_sets.sessions import Sessions
from wedgeline.registry.model.inventory import Receiver, find_second_copies
from wedgeline.registry.state import State


class AbsentDisks:
    def __init__(self, state: State, sessions: Sessions) -> None:
        self._state = state
        self._sessions = sessions
        self._locations = state.locations
        self._start_position: Position | None = None  # `_may_abandon_disks` has held since this position.
        self._scan_time = 0.0  # Without `_start_position`, the receivers are not examined before this service time.

    def abandon_unneeded_disks(self) -> None:
        if self._start_position is None and self._state.clock.service < self._scan_time:
            return
        self._scan_time = self._state.clock.service + self._locations.pacing_delay
        locations, receivers = self._locations, self._locations.list_absent_receivers()
        if not receivers or not self._may_abandon_disks():
            self._start_position = None
        elif self._start_position is None:
            self._start_position = self._state.batches.position
        elif locations.has_inventories_since(self._start_position):
            self._start_position = None
            if self._may_hold_unreported_frames():
                return
            # A failed disk that is still needed stays awaited, so its copies count for the other receivers' disks.
            if not self._has_all_copies_without(receivers):
                receivers = [receiver for receiver in receivers if not receiver.lists_failed_disk]
                if not receivers or not self._has_all_copies_without(receivers):
                    return
            for receiver in receivers:
                receiver.abandon_absent_disks()
            self._state.save_membership()

    def _may_abandon_disks(self) -> bool:
        locations = self._locations
        return (
            all(receiver.is_up for receiver in locations.list_absent_receivers())
            and not (locations.lost or locations.under_replicated or locations.unreported_single_copies)
            and not any(map(self._sessions.list_absent_disk_receivers, self._sessions.active.values()))
            and not self._state.grants.has_disk_loss()
        )

    def _may_hold_unreported_frames(self) -> bool:
        return self._sessions.has_two_absent_domains() and any(
            record.may_have_lost_frames or record.is_abandoned or record.has_unconfirmed_repeats
            for record in self._sessions.records.values()
        )

    def _has_all_copies_without(self, absent_receivers: list[Receiver]) -> bool:
        """Count anew, because the assessments may lag. An unsettled record was reported after `_start_position`.

        A copy does not count if it may be on a failed disk of `absent_receivers`, which would be abandoned.
        """
        locations = self._locations
        receivers = [
            each for each in locations.receivers.values() if not (each.lists_failed_disk and each in absent_receivers)
        ]
        locations.settle_records()
        return all(
            numbers - locations.unsettled.get(series, BitMap()) <= find_second_copies(series, numbers, receivers)
            for series, numbers in locations.required.items()
        )
