"""Hands the list of receivers and their disks from one registry to the next, through the receivers.

Only a registry knows all its receivers, because a cluster file can be an outdated copy. So each receiver stores the
list, and shows it to the registry that a reset has started, until its first directive from there.

Rules:
- The new registry has every receiver of each list that it is shown, so `export cluster` asks them all. One that was
  retired stays retired, and only `drain --dead` gives up any other. If it has joined before a list showed that, it
  can hold new records, so it is drained.
- A receiver's own disk can be outdated, such as the files that a mount usually hides. So its known disks come from the
  newest list, whichever receiver has shown that. `identity.inherit_disks` then compares them with the present ones.
"""

import msgspec

from wedgeline.protocol import control, limits
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID, find_absent_disks, select_needed_disks
from wedgeline.protocol.placement import ReceiverState
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.state import State

MAX_RECEIVER_COUNT = 512


class KnownReceiverExchange:
    def __init__(self, state: State) -> None:
        self._state = state
        self._present_list = control.KnownReceivers()
        self._inherited_list = control.KnownReceivers()  # This is the newest list that this coordinator has been shown.
        self._inheriting_names: set[str] = set()  # This coordinator has given these receivers the disks of a list.
        # The receivers that have joined under this coordinator, with their disks then. A newer list can still show that
        # those were outdated, unless the operator has accepted them.
        self.joined_disks: dict[str, dict[str, str]] = {}

    def create_update(self, stored: control.KnownReceivers | None) -> control.KnownReceivers | None:
        """Return the present list, unless it is the one that a receiver has `stored`."""
        head, version = self._state.head, self._state.membership.version
        if stored is None or (stored.registry_id, stored.version) == (head.registry_id, version):
            return None
        if self._present_list.version != version:
            entries = [
                (receiver.info, control.KnownDisks(receiver.known_disks, sorted(receiver.abandoned_disk_ids)))
                for receiver in self._state.locations.receivers.values()
            ]
            self._present_list = control.KnownReceivers(head.registry_id, head.generation, version, entries)
        return self._present_list

    def inherit_receivers(self, earlier: control.KnownReceivers | None) -> list[Receiver]:
        """Apply the list that a receiver has stored, if that is of an earlier registry. Return those to drain."""
        if earlier is None or not earlier.receivers or earlier.generation >= self._state.head.generation:
            return []
        limits.validate_range("receiver count", len(earlier.receivers), 1, MAX_RECEIVER_COUNT)
        is_newest = earlier.sort_key > self._inherited_list.sort_key
        receivers, is_changed, revived_receivers = self._state.locations.receivers, False, []
        for info, disks in earlier.receivers:
            if info.name not in receivers and len(receivers) < MAX_RECEIVER_COUNT:
                state = ReceiverState.RETIRED if info.state == ReceiverState.RETIRED else ReceiverState.ACTIVE
                receivers[info.name], is_changed = Receiver(msgspec.structs.replace(info, state=state)), True
            if (receiver := receivers.get(info.name)) is None or receiver.is_retired:
                continue
            if info.state != ReceiverState.RETIRED:
                is_changed |= is_newest and self._inherit_disks(receiver, disks)
            elif receiver.disk_ids is None:
                receiver.info, is_changed = msgspec.structs.replace(receiver.info, state=ReceiverState.RETIRED), True
            elif receiver.info.state == ReceiverState.ACTIVE:
                revived_receivers.append(receiver)
        self._inherited_list = earlier if is_newest else self._inherited_list
        if is_changed:
            self._state.save_membership()
        return revived_receivers

    def _inherit_disks(self, receiver: Receiver, disks: control.KnownDisks) -> bool:
        """Return whether `receiver` has changed. An inherited disk is abandoned, as in `identity.inherit_disks`."""
        if receiver.disk_ids is None:
            if receiver.known_disks and receiver.info.name not in self._inheriting_names:
                return False  # An earlier coordinator has taken them from a list that may have been newer.
            self._inheriting_names.add(receiver.info.name)
            receiver.known_disks = select_needed_disks(disks)
            receiver.abandoned_disk_ids = set(receiver.known_disks)
            return True
        present_disks = self.joined_disks.get(receiver.info.name)
        if present_disks is None or not (absent_disks := find_absent_disks(disks, present_disks)):
            return False
        receiver.known_disks = receiver.known_disks | absent_disks | {UNKNOWN_DISK_ID: ""}
        receiver.abandoned_disk_ids |= {*absent_disks, UNKNOWN_DISK_ID}
        return True
