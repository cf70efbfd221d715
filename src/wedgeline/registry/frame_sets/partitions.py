"""What the latest session of each partition shows about the frames that are not saved."""

import math

from pyroaring import BitMap

from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.placement import Partition
from wedgeline.registry import bitmaps
from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.schema import SessionRecord, SessionState


def list_latest_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the last session if it has the whole run, or else the last session of each partition since such a one."""
    latest_sessions: dict[Partition, SessionRecord] = {}
    for record in frame_set.sessions.values():
        if record.partition.count == 1 or Partition() in latest_sessions:
            latest_sessions.clear()
        latest_sessions[record.partition if record.partition.count > 1 else Partition()] = record
    return list(latest_sessions.values())


def is_partitioned(frame_set: FrameSet) -> bool:
    return any(record.partition.count > 1 for record in list_latest_sessions(frame_set))


def list_unclosed_sessions(frame_set: FrameSet) -> list[SessionRecord]:
    """Return the latest sessions that were sealed without a final report."""
    records = list_latest_sessions(frame_set)
    return [record for record in records if record.state == SessionState.SEALED and not record.has_final_report]


def select_closed_partitions(
    frame_set: FrameSet, numbers: BitMap, client_ids: tuple[str, ...] = (), first_session_id: int = 0
) -> BitMap:
    """Return the `numbers` whose latest sender has closed, and has a session id of at least `first_session_id`.

    A sender whose session was sealed closes without a report. `client_ids` have shown by a request that they are done.
    """
    return bitmaps.compute_union(
        bitmaps.select_partition(numbers, record.partition)
        for record in list_latest_sessions(frame_set)
        if record.session_id >= first_session_id
        and (record.state == SessionState.ENDED or record.has_final_report or record.client_id in client_ids)
    )


def has_unclosed_partition(frame_set: FrameSet, client_ids: tuple[str, ...]) -> bool:
    """Whether the latest senders were partitioned, and some frame number has no sender among them that closed."""
    periods = [record.partition.count * record.partition.block_size for record in list_latest_sessions(frame_set)]
    numbers = bitmaps.create_range(0, min(math.lcm(*periods), MAX_FRAME_COUNT))
    return is_partitioned(frame_set) and select_closed_partitions(frame_set, numbers, client_ids) != numbers


def get_partition_extent(frame_set: FrameSet, partition: Partition) -> int:
    frames = bitmaps.select_partition(frame_set.saved, partition)
    return frames.max() + 1 if frames else 0


def may_have_lost_last_frames(frame_set: FrameSet) -> bool:
    """Whether acknowledged frames may lie past the saved ones. Once a higher frame is saved, such frames are gaps."""
    return any(
        record.uncertain_extent == get_partition_extent(frame_set, record.partition)
        for record in frame_set.sessions.values()
        if record.uncertain_extent is not None
    )
