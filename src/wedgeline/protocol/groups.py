"""The groups of a run: its frames, divided by the values of the metadata keys in `group_by`.

Rules:
- The name of a group is `str(value)`, and equal numbers have one name, whatever their types.
- None and NaN stand for a value that has not come, and give `MISSING_GROUP`.
- A longer name than `MAX_GROUP_NAME_SIZE` ends in a checksum of the whole text.
- No value gives a name in `RESERVED_GROUPS`: such a text gets a backslash in front.
- With several keys, the *joint name* lists the name for each key, separated by commas. A comma or a backslash in one of
  those gets a backslash in front. A frame without a value for any of the keys is in `MISSING_GROUP`.
- The groups of a result partition the frames of its wedge. It names `MAX_RESULT_GROUP_COUNT` values at most.
- Status names the first `MAX_GROUP_COUNT` values in commit order, and sums the others in `OVERFLOW_GROUP`.
  Joint names that lack a value have a limit of their own, because their frames may yet move to other groups.
"""

import ctypes
import functools
import math
import re
import sys
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import validate_range
from wedgeline.protocol.records import Count, compute_checksum

MISSING_GROUP = "(no value)"
OVERFLOW_GROUP = "(other values)"
CONFLICT_GROUP = "(conflicting values)"  # The image's own metadata and the added metadata disagree.
RESERVED_GROUPS = (OVERFLOW_GROUP, MISSING_GROUP, CONFLICT_GROUP)
MAX_GROUP_COUNT = 64
MAX_RESULT_GROUP_COUNT = 256
MAX_GROUP_NAME_SIZE = 128  # The size of a name is measured in bytes of UTF-8.
MAX_GROUP_KEY_LENGTH = 200
MAX_GROUP_KEY_COUNT = 4
MAX_CRYSTAL_COUNT = 1000  # This limit applies to the crystals of one frame.
MAX_EXACT_INTEGER = 2**53
FLOAT32_DIGIT_COUNT = 9  # So many decimal digits identify any 32-bit float.

GroupBy = str | list[str] | None  # A list has at least two keys.

_Value = TypeVar("_Value")
_NAME_PART = re.compile(r"((?:[^\\,]|\\.)*),", re.DOTALL)


class FrameGroup(msgspec.Struct, frozen=True, array_like=True):
    """The frames of one result that are in one group."""

    frames: bytes  # The frames are a roaring bitmap.
    crystal_counts: dict[Count, Count] = {}  # This maps each indexed frame to its number of crystals, which may be 0.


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

    def __sub__(self, other: "GroupStatus") -> "GroupStatus":
        return self + GroupStatus(*(-count for count in msgspec.structs.astuple(other)))


def add_group_counts(totals: dict[str, GroupStatus], counts: Mapping[str, GroupStatus]) -> None:
    for name, status in counts.items():
        totals[name] = totals[name] + status if name in totals else status


def add_limited_counts(
    totals: dict[str, GroupStatus], counts: Mapping[str, GroupStatus], group_by: GroupBy
) -> dict[str, GroupStatus]:
    """Add `counts` to `totals`, those of names past `MAX_GROUP_COUNT` to `OVERFLOW_GROUP`. Return what was added."""

    def lacks_value(name: str) -> bool:
        return isinstance(group_by, list) and MISSING_GROUP in split_joint_name(name, len(group_by))

    added: dict[str, GroupStatus] = {}
    name_counts: Counter[bool] = Counter()
    if counts.keys() - totals.keys():
        name_counts.update(lacks_value(name) for name in totals if name not in RESERVED_GROUPS)
    for name, status in counts.items():
        if name not in totals and name not in RESERVED_GROUPS:
            name_counts[is_partial := lacks_value(name)] += 1
            name = name if name_counts[is_partial] <= MAX_GROUP_COUNT else OVERFLOW_GROUP
        add_group_counts(added, {name: status})
    add_group_counts(totals, added)
    return added


def format_joint_name(names: Sequence[str]) -> str:
    """Return the name of the group whose keys have the `names` of `format_group_name`."""
    if len(names) == 1:
        return names[0]
    if all(name == MISSING_GROUP for name in names):
        return MISSING_GROUP
    return ",".join(name.replace("\\", "\\\\").replace(",", "\\,") for name in names)


def split_joint_name(name: str, key_count: int) -> list[str]:
    """Return the name for each key. This is the inverse of `format_joint_name`."""
    if key_count == 1 or name in RESERVED_GROUPS:
        return [name] * key_count
    parts = _NAME_PART.findall(name + ",")
    return [re.sub(r"\\(.)", r"\1", part, flags=re.DOTALL) if "\\" in part else part for part in parts]


def get_sort_key(name: str) -> tuple[bool, list[tuple[bool, float, str]], str]:
    """Order by each key in turn: numbers by value, then other names as text, and the reserved names last."""
    return name in RESERVED_GROUPS, list(map(_get_value_sort_key, name.split(","))), name


def _get_value_sort_key(name: str) -> tuple[bool, float, str]:
    try:
        number = float(name)
    except ValueError:
        number = math.inf
    return name in RESERVED_GROUPS, math.inf if math.isnan(number) else number, name


def sort_groups(groups: Mapping[str, _Value]) -> dict[str, _Value]:
    return {name: groups[name] for name in sorted(groups, key=get_sort_key)}


def find_float32_decimal(value: float) -> float | None:
    """Return the shortest decimal whose 32-bit float is `value`, or None if `value` is no 32-bit float."""
    if ctypes.c_float(value).value != value:
        return None
    decimals = (float(f"{value:.{digit_count}g}") for digit_count in range(1, FLOAT32_DIGIT_COUNT + 1))
    return next((decimal for decimal in decimals if ctypes.c_float(decimal).value == value), None)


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
        value = find_float32_decimal(value) or float(f"{value:.{sys.float_info.dig}g}")
    return int(value) if value.is_integer() and abs(value) <= MAX_EXACT_INTEGER else value


def is_value_missing(value: object) -> bool:
    """A map without any value is missing too, because no column of a wedge file shows it."""
    if isinstance(value, dict):
        return all(each is None or (isinstance(each, dict) and is_value_missing(each)) for each in value.values())
    return value is None or (isinstance(value, float) and math.isnan(value))


def format_value(value: object) -> str:
    """Return the text by which values are compared. The name of a group is that text, escaped and shortened."""
    return str(_normalize_numbers(value))


def format_group_name(value: object) -> str:
    if is_value_missing(value):
        return MISSING_GROUP
    text = format_value(value)
    data = ("\\" + text if text.lstrip("\\") in RESERVED_GROUPS else text).encode(errors="backslashreplace")
    if len(data) <= MAX_GROUP_NAME_SIZE:
        return data.decode()
    suffix = f"...{compute_checksum(data):016x}"
    return data[: MAX_GROUP_NAME_SIZE - len(suffix)].decode(errors="ignore") + suffix


format_scalar_name = functools.lru_cache(4096, typed=True)(format_group_name)  # The value must be hashable.


def validate_metadata_key(parameter: str, key: str) -> None:
    if not isinstance(key, str) or not key.isprintable():
        raise InvalidRequestError(f"{parameter} is {key!r:.200}, expected a metadata key of printable characters")
    validate_range(f"the length of {parameter}", len(key), 1, MAX_GROUP_KEY_LENGTH)


def list_group_keys(group_by: str | Sequence[str] | None) -> list[str]:
    if group_by is None:
        return []
    return list(group_by) if isinstance(group_by, list | tuple) else [group_by]  # type: ignore[list-item]


def validate_group_key(group_by: str | Sequence[str] | None) -> None:
    keys = list_group_keys(group_by)
    validate_range("the number of keys in group_by", len(keys), 0, MAX_GROUP_KEY_COUNT)
    for key in keys:
        validate_metadata_key("group_by", key)
        if keys.count(key) > 1:
            raise InvalidRequestError(f"group_by has the key {key!r} more than once")


def normalize_group_by(group_by: str | Sequence[str] | None) -> GroupBy:
    """Validate `group_by`, and return it as a run stores it."""
    validate_group_key(group_by)
    keys = list_group_keys(group_by)
    return keys if len(keys) > 1 else next(iter(keys), None)
