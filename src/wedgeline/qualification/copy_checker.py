"""Checks acknowledgments, drops and losses against the writes and syncs that the receivers' hooks recorded."""

import bisect
import collections
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from wedgeline.protocol.records import Series, count_overlaps, split_object_id
from wedgeline.qualification import history
from wedgeline.qualification.evidence import Evidence, Sends, report_numbers, unpack_bitmap, unpack_numbers
from wedgeline.qualification.release_log import ReleaseLog, ReleaseState

DROP_RACE_SECONDS = 20.0  # A drop that was decided before the loss of a disk can take effect this long after it.


class _Copies(NamedTuple):
    receiver: str
    origin: int
    numbers: bytes
    write_time: float
    sync_time: float  # Infinite if they were never synced.


_CopyEvent = _Copies | history.CopiesDropped | history.DisksLost | history.ReleaseChanged


class CopyLedger:
    """Empty unless the history comes from a temporary cluster."""

    def __init__(self, evidence: Evidence) -> None:
        start_times = collections.defaultdict(list)
        for receiver, start in sorted(evidence.list_entries(history.ReceiverStarted), key=lambda entry: entry[1].time):
            start_times[receiver].append(start.time)
        self.is_recorded = bool(start_times)
        syncs = evidence.list_events(history.CopiesSynced)
        sync_times = {write_id: sync.time for sync in syncs for write_id in sync.write_ids}
        # `_copies` and `_drops` are keyed by collection id.
        self._copies: dict[int, list[_Copies]] = collections.defaultdict(list)
        for receiver, write in evidence.list_entries(history.CopiesWritten):
            # A receiver syncs its open segments when it starts.
            restart_times = (start_time for start_time in start_times[receiver] if start_time > write.time)
            sync_time = sync_times.get(write.write_id) or next(restart_times, math.inf)
            copies = _Copies(receiver, write.origin, write.numbers, write.time, sync_time)
            self._copies[write.collection_id].append(copies)
        self._drops = collections.defaultdict(list)
        for receiver, drop in evidence.list_entries(history.CopiesDropped):
            if Series(drop.collection_id, drop.origin).holds_frames:
                self._drops[drop.collection_id].append((receiver, drop))
        self.releases = ReleaseLog(evidence)
        self._losses = sorted(evidence.list_events(history.DisksLost), key=lambda loss: loss.time)

    def _list_frame_copies(self, frame_set_id: int) -> list[_Copies]:
        return [copies for copies in self._copies[frame_set_id] if Series(frame_set_id, copies.origin).holds_frames]

    def _find_doubly_lost(self, all_copies: list[_Copies]) -> BitMap:
        numbers = BitMap()
        for loss in self._losses:
            by_receiver: dict[str, BitMap] = collections.defaultdict(BitMap)
            for copies in all_copies if len(loss.receivers) > 1 else ():
                if copies.receiver in loss.receivers and copies.write_time < loss.time:
                    by_receiver[copies.receiver] |= unpack_bitmap(copies.numbers)
            numbers |= count_overlaps(by_receiver.values())[1]
        return numbers

    def find_doubly_lost_frames(self, frame_set_id: int) -> BitMap:
        """Return the frames that were on two disks that were lost together. Only those may lose every copy."""
        return self._find_doubly_lost(self._list_frame_copies(frame_set_id))

    def is_result_doubly_lost(self, run_id: int, token: int) -> bool:
        origin, number = split_object_id(token)
        return number in self._find_doubly_lost([copies for copies in self._copies[run_id] if copies.origin == origin])

    def check_acknowledgments(self, frame_set_id: int, sends: Sends) -> Iterator[str]:
        """A copy counts if it was synced before the acknowledgment, on a disk that still existed at the send."""
        loss_times = collections.defaultdict(list)
        for loss in self._losses:
            for receiver in () if loss.is_rollback else loss.receivers:
                loss_times[receiver].append(loss.time)
        disks = collections.defaultdict(list)
        for copies in self._list_frame_copies(frame_set_id):
            disks[copies.receiver, bisect.bisect(loss_times[copies.receiver], copies.write_time)].append(copies)
        has_copy = {receiver: np.zeros(len(sends), np.bool_) for receiver, _ in disks}
        for (receiver, disk_index), disk_copies in disks.items():
            numbers = unpack_numbers(b"".join(copies.numbers for copies in disk_copies))
            counts = [len(copies.numbers) // numbers.itemsize for copies in disk_copies]
            sync_times = np.full(max(numbers.max(), sends["number"].max(initial=0)) + 1, np.inf)
            np.minimum.at(sync_times, numbers, np.repeat([copies.sync_time for copies in disk_copies], counts))
            is_present = sends["send_time"] < [*loss_times[receiver], math.inf][disk_index]
            has_copy[receiver] |= is_present & (sync_times[sends["number"]] <= sends["completion_time"])
        copy_counts = sum(has_copy.values(), np.zeros(len(sends), np.int64))
        yield from report_numbers(
            "frames {} were acknowledged without a synced copy on two receivers",
            BitMap(sends["number"][copy_counts < 2].tolist()),
        )

    def check_drops(self, frame_set_id: int, sends: Sends, end_time: float, may_be_released: bool) -> Iterator[str]:
        """Replay the copies until `end_time`. Only a release in effect permits a drop that leaves fewer than two."""
        release_changes = self.releases.iter_changes(frame_set_id) if may_be_released else ()
        events: list[tuple[float, str, _CopyEvent]] = [
            *((change.time, "", change) for change in release_changes),
            *((copies.sync_time, copies.receiver, copies) for copies in self._list_frame_copies(frame_set_id)),
            *((drop.time, receiver, drop) for receiver, drop in self._drops[frame_set_id]),
            *((loss.time, receiver, loss) for loss in self._losses for receiver in loss.receivers),
        ]
        held: dict[str, dict[int, BitMap]] = collections.defaultdict(lambda: collections.defaultdict(BitMap))
        dropped: dict[str, list[history.CopiesDropped]] = collections.defaultdict(list)
        lost_frames: list[tuple[float, BitMap]] = []
        release_state = ReleaseState()
        for event_time, receiver, event in sorted(events, key=lambda entry: entry[0]):
            if event_time >= end_time:
                return
            if isinstance(event, _Copies):
                held[receiver][event.origin] |= unpack_bitmap(event.numbers)
            elif isinstance(event, history.ReleaseChanged):
                release_state.apply_change(event)
            elif isinstance(event, history.CopiesDropped):
                held[receiver][event.origin] -= unpack_bitmap(event.numbers)
                dropped[receiver].append(event)
                holdings = [BitMap.union(BitMap(), *by_origin.values()) for by_origin in held.values()]
                holdings += [frames for loss_time, frames in lost_frames if loss_time > event_time - DROP_RACE_SECONDS]
                required_frames = unpack_bitmap(event.numbers) - release_state.released_frames
                if frames := required_frames - count_overlaps(holdings)[1]:
                    yield from report_numbers(
                        f"{receiver} dropped frames {{}} at {event_time:.3f}, which left fewer than two copies",
                        frames & BitMap(sends["number"][sends["completion_time"] < event_time].tolist()),
                    )
            elif event.is_rollback:  # The old disk may have any copy that was dropped since.
                for drop in dropped[receiver]:
                    held[receiver][drop.origin] |= unpack_bitmap(drop.numbers)
            else:
                lost_frames.append((event_time, BitMap.union(BitMap(), *held.pop(receiver, {}).values())))
                dropped[receiver].clear()
