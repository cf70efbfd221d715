"""The groups of a run: its frames, divided by the value of the metadata key `group_by`.

Rules:
- The name of a group is `str(value)`, and equal numbers have one name, whatever their types.
- A longer name than `MAX_GROUP_NAME_SIZE` ends in a checksum of the whole text.
- No value gives the name `MISSING_GROUP` or `OVERFLOW_GROUP`: such a text gets a backslash in front.
- The groups of a result partition the frames of its wedge. It names `MAX_RESULT_GROUP_COUNT` values at most.
- Status names the first `MAX_GROUP_COUNT` values in commit order, and sums the others in `OVERFLOW_GROUP`.
"""

import ctypes
import math
import sys
from collections.abc import Mapping
from typing import TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import Count, compute_checksum

MISSING_GROUP = "(no value)"
OVERFLOW_GROUP = "(other values)"
RESERVED_GROUPS = (OVERFLOW_GROUP, MISSING_GROUP)
MAX_GROUP_COUNT = 64
MAX_RESULT_GROUP_COUNT = 256
MAX_GROUP_NAME_SIZE = 128  # The size of a name is measured in bytes of UTF-8.
MAX_GROUP_KEY_LENGTH = 200
MAX_CRYSTAL_COUNT = 1000  # This limit applies to the crystals of one frame.
MAX_EXACT_INTEGER = 2**53
FLOAT32_DIGIT_COUNT = 9  # So many decimal digits identify any 32-bit float.

_Value = TypeVar("_Value")


class FrameGroup(msgspec.Struct, frozen=True, array_like=True):
    """The frames of one result that are in one group."""

    frames: bytes  # The frames are a roaring bitmap.
    indexed_count: Count = 0
    crystal_count: Count = 0


class GroupStatus(msgspec.Struct, frozen=True, gc=False):
    """Sums over accepted results."""

    frame_count: int = 0
    hit_count: int = 0
    indexed_count: int = 0  # This counts indexed frames, not crystals.
    crystal_count: int = 0
    # This counts the frames of results that do not name their hits. `hit_count` omits those hits.
    unmarked_frame_count: int = 0

    @property
    def hit_rate(self) -> float | None:
        """Hits as a share of frames. None without frames, or if the hits of some are unknown."""
        return self.hit_count / self.frame_count if self.frame_count and not self.unmarked_frame_count else None

    @property
    def indexing_rate(self) -> float | None:
        """Indexed frames as a share of hits. None without hits, or if the hits of some frames are unknown."""
        return self.indexed_count / self.hit_count if self.hit_count and not self.unmarked_frame_count else None

    def __add__(self, other: "GroupStatus") -> "GroupStatus":
        return GroupStatus(
            self.frame_count + other.frame_count,
            self.hit_count + other.hit_count,
            self.indexed_count + other.indexed_count,
            self.crystal_count + other.crystal_count,
            self.unmarked_frame_count + other.unmarked_frame_count,
        )


def add_group_counts(totals: dict[str, GroupStatus], counts: Mapping[str, GroupStatus]) -> None:
    for name, status in counts.items():
        totals[name] = totals[name] + status if name in totals else status


def get_sort_key(name: str) -> tuple[bool, float, str]:
    """Order numbers by value, then other names as text, and the reserved groups last."""
    try:
        number = float(name)
    except ValueError:
        number = math.inf
    return name in RESERVED_GROUPS, math.inf if math.isnan(number) else number, name


def sort_groups(groups: Mapping[str, _Value]) -> dict[str, _Value]:
    return {name: groups[name] for name in sorted(groups, key=get_sort_key)}


def _normalize_numbers(value: object) -> object:
    """Give each float the value that its author wrote, and a whole one the type `int`.

    A 32-bit 0.1 arrives as 0.10000000149011612, and 0.1 + 0.2 as 0.30000000000000004. Both get the shortest decimal
    that their precision cannot tell from them.
    """
    if isinstance(value, list):
        return list(map(_normalize_numbers, value))
    if not isinstance(value, float) or not math.isfinite(value):
        return value
    if not (value.is_integer() and abs(value) <= MAX_EXACT_INTEGER):
        decimals = (float(f"{value:.{digit_count}g}") for digit_count in range(1, FLOAT32_DIGIT_COUNT + 1))
        float32_decimals = (decimal for decimal in decimals if ctypes.c_float(decimal).value == value)
        value = next(float32_decimals, float(f"{value:.{sys.float_info.dig}g}"))
    return int(value) if value.is_integer() and abs(value) <= MAX_EXACT_INTEGER else value


def format_group_name(value: object) -> str:
    if value is None:
        return MISSING_GROUP
    text = str(_normalize_numbers(value))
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
