"""The one decision that permits the receivers to give up the last copy of a record.

A release, a discard and the deletion of a run without `force` all ask `select_removable_records`. Its caller persists
the decision in the same step, and the reconciler performs it.

Rules:
- The evidence was read from the files for this decision. The registry's record of an earlier verification is none.
- Nothing is removable while the registry may not know all that the receivers hold.
- A frame that no file holds is removable only if it is a non-hit (`discards`), and a file holds its metadata.
"""

from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.migration.restored_frames import describe_leftover_frames
from wedgeline.protocol.records import format_numbers
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.sealing import Sealer
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.retention.discards import DiscardPolicy
from wedgeline.registry.state import State


@dataclass(frozen=True)
class Evidence:
    verified: BitMap  # The bytes of these records were read back.
    described: BitMap = field(default_factory=BitMap)  # The metadata of these frames was read back.


class LastCopyGuard:
    def __init__(self, state: State, sealer: Sealer, discards: DiscardPolicy) -> None:
        self._state = state
        self._sealer = sealer
        self._discards = discards

    def select_removable_records(
        self, frame_set: FrameSet, scope: BitMap | None, numbers: BitMap, evidence: Evidence
    ) -> BitMap:
        """Return those of `numbers` whose last copy may go. May raise `PartMissError`.

        `numbers` are frames of `frame_set`, or objects of a run over it. `scope` is as for `find_obstacle`.
        """
        if self.find_obstacle(frame_set, scope):
            return BitMap()
        non_hits = self._discards.find_non_hits(frame_set, (numbers & evidence.described) - evidence.verified)
        return (numbers & evidence.verified) | non_hits

    def find_obstacle(self, frame_set: FrameSet, scope: BitMap | None) -> str | None:
        """Return why the registry may not know every frame of `scope`, with the remedy, or None if it does.

        A release names the frame numbers of one wedge. It removes only records that it lists, so a receiver that is
        down must not stop it, and with it acquisition. A deletion passes None, because it also removes every record
        that the registry does not know.
        """
        if obstacle := self._state.damaged_records.find_obstacle(frame_set.frame_set_id):
            return obstacle
        if not self._state.locations.has_all_inventories():
            return "the receivers have not all listed their records since the registry's outage; wait for them"
        frames = self._sealer.find_unadopted_frames(frame_set)
        if frames := frames if scope is None else frames & scope:
            return (
                f"frames {format_numbers(frames)} await adoption, which needs a copy in two failure "
                "domains; start every receiver"
            )
        if scope is not None:
            return None
        if obstacle := describe_leftover_frames(self._state, frame_set.frame_set_id):
            return obstacle
        if frames := self._find_unreadable_repeats(frame_set):
            return (
                f"the discarded frames {format_numbers(frames)} may have been sent again, and a receiver cannot read "
                "those copies; repair its disk"
            )
        is_final = frame_set.is_closed and frame_set.record.frame_count is not None
        if frame_set.active_sessions or (frame_set.awaited_sessions and not is_final):
            return "it has an open sender, whose frames may be unreported; close it, or see `wedgeline status`"
        if names := [receiver.info.name for receiver in self._list_possible_holders(frame_set)]:
            return (
                f"{', '.join(names)} may hold frames that await adoption; start every receiver with all its disks, "
                "repair any with read errors, or run `wedgeline receiver accept-disks NAME` if a disk is gone"
            )
        return None

    def _find_unreadable_repeats(self, frame_set: FrameSet) -> BitMap:
        """Return the frames that no file holds, and that have a quarantined copy which may be an acknowledged one."""
        locations, copies = self._state.locations, self._state.copies.get_frame_copies(frame_set.frame_set_id)
        frames = copies.discarded.numbers & copies.released.numbers
        return bitmaps.compute_union(
            (frames & numbers) - locations.get_droppable_records(series)
            for receiver in locations.receivers.values()
            for series, numbers in receiver.quarantined.items()
            if series.collection_id == frame_set.frame_set_id and series.holds_frames
        )

    def _list_possible_holders(self, frame_set: FrameSet) -> list[Receiver]:
        """Return the absent receivers that may hold acknowledged frames of `frame_set` which are not saved.

        The absent disks of a single failure domain are no obstacle: a seal waits for such a disk, unless the
        inventories list a copy of every acknowledged frame.
        """
        locations = self._state.locations
        receivers = locations.list_absent_receivers(frame_set.frame_set_id)
        is_uncertain = locations.count_unlisted_domains(frame_set.frame_set_id) > 1 or not all(
            receiver.is_up for receiver in receivers
        )
        return receivers if is_uncertain and self._sealer.may_have_unreported_frames(frame_set) else []
