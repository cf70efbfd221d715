"""Finds the group of each frame of a wedge. Frames that the processor did not read are read after it."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING
from urllib.parse import unquote

import msgspec
from pyroaring import BitMap

from wedgeline.protocol import groups
from wedgeline.protocol.control import Grant
from wedgeline.protocol.records import pack_rows, unpack_rows

if TYPE_CHECKING:
    from wedgeline.client.lease import Frame


def find_metadata_value(metadata: object, key: str) -> object:
    """Return None if there is no value. `key` is a top-level key, or a dataset name of formats/frame_metadata.py."""
    value = metadata if isinstance(metadata, dict) else {"user_data": metadata}
    for part in [key] if key in value else map(unquote, key.split(".")):
        if not isinstance(value, dict) or part not in value:
            return None
        value = value[part]
    return value


def find_group_name(metadata: object, keys: Sequence[str]) -> str:
    return groups.format_joint_name([groups.format_group_name(find_metadata_value(metadata, key)) for key in keys])


class GroupCollector:
    """Belongs to one grant of a run that has `group_by`."""

    def __init__(self, group_by: groups.GroupBy, grant: Grant) -> None:
        self._keys = groups.list_group_keys(group_by)
        self._grant = grant
        self._names: dict[int, str] = {}  # This maps a frame number to the name of its group.

    def add_frame(self, frame: "Frame") -> None:
        if frame.number not in self._names:
            self._names[frame.number] = find_group_name(frame.metadata, self._keys)

    def read_remaining_frames(self, fetch_frames: Callable[[Grant], Iterator["Frame"]]) -> None:
        if table := pack_rows(row for row in unpack_rows(self._grant.table) if row[0] not in self._names):
            for frame in fetch_frames(msgspec.structs.replace(self._grant, table=table)):
                self.add_frame(frame)

    def create_groups(self, counts: Mapping[int, int], indexed: BitMap) -> dict[str, groups.FrameGroup]:
        """Call after `read_remaining_frames`, with the values of `validate_crystals`."""
        frames_by_name: dict[str, BitMap] = {}
        value_count = 0
        for number, name in sorted(self._names.items()):
            is_new_value = name not in frames_by_name and name != groups.MISSING_GROUP
            value_count += is_new_value
            is_omitted = is_new_value and value_count > groups.MAX_RESULT_GROUP_COUNT
            frames_by_name.setdefault(groups.OVERFLOW_GROUP if is_omitted else name, BitMap()).add(number)
        return {
            name: groups.FrameGroup(frames.serialize(), {number: counts.get(number, 0) for number in frames & indexed})
            for name, frames in frames_by_name.items()
        }
