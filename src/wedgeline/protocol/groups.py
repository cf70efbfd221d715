"""The groups of a run: its frames, divided by the value of the metadata key `group_by`.

Rules:
- The name of a group is `str(value)`. A longer one than `MAX_GROUP_NAME_SIZE` ends in a checksum of the whole text.
- No value gives the name `MISSING_GROUP` or `OVERFLOW_GROUP`: such a text gets a backslash in front.
- The groups of a result partition the frames of its wedge. It names `MAX_RESULT_GROUP_COUNT` values at most.
- Status names the first `MAX_GROUP_COUNT` values in commit order, and sums the others in `OVERFLOW_GROUP`.
"""

from collections.abc import Mapping

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import Count, compute_checksum

MISSING_GROUP = "(no value)"
OVERFLOW_GROUP = "(other values)"
RESERVED_GROUPS = (OVERFLOW_GROUP, MISSING_GROUP)
MAX_GROUP_COUNT = 64
MAX_RESULT_GROUP_COUNT = 256
MAX_GROUP_NAME_SIZE = 128  # Bytes of UTF-8.
MAX_GROUP_KEY_LENGTH = 200
MAX_CRYSTAL_COUNT = 1000  # In one frame.


class FrameGroup(msgspec.Struct, frozen=True, array_like=True):
    """The frames of one result that are in one group."""

    frames: bytes  # Roaring bitmap.
    indexed_count: Count = 0
    crystal_count: Count = 0


class GroupStatus(msgspec.Struct, frozen=True, gc=False):
    """Sums over accepted results."""

    frame_count: int = 0
    hit_count: int = 0
    indexed_count: int = 0  # Frames.
    crystal_count: int = 0

    @property
    def indexing_rate(self) -> float | None:
        """Indexed frames as a share of hits. None without hits."""
        return self.indexed_count / self.hit_count if self.hit_count else None

    def __add__(self, other: "GroupStatus") -> "GroupStatus":
        return GroupStatus(
            self.frame_count + other.frame_count,
            self.hit_count + other.hit_count,
            self.indexed_count + other.indexed_count,
            self.crystal_count + other.crystal_count,
        )


def add_group_counts(totals: dict[str, GroupStatus], counts: Mapping[str, GroupStatus]) -> None:
    for name, status in counts.items():
        totals[name] = totals[name] + status if name in totals else status


def sort_groups(groups: Mapping[str, GroupStatus]) -> dict[str, GroupStatus]:
    """Order by name, with the reserved groups last."""
    return {name: groups[name] for name in sorted(groups, key=lambda name: (name in RESERVED_GROUPS, name))}


def format_group_name(value: object) -> str:
    if value is None:
        return MISSING_GROUP
    text = str(value)
    data = ("\\" + text if text.lstrip("\\") in RESERVED_GROUPS else text).encode(errors="backslashreplace")
    if len(data) <= MAX_GROUP_NAME_SIZE:
        return data.decode()
    suffix = f"...{compute_checksum(data):016x}"
    return data[: MAX_GROUP_NAME_SIZE - len(suffix)].decode(errors="ignore") + suffix


def validate_group_key(key: str | None) -> None:
    if key is None:
        return
    if not isinstance(key, str) or not key.isprintable():
        raise InvalidRequestError(f"group_by is {key!r:.200}, expected a metadata key of printable characters")
    validate_range("the length of group_by", len(key), 1, MAX_GROUP_KEY_LENGTH)
