"""Sizes and durations with units."""

import re
from decimal import Decimal

from wedgeline.errors import InvalidRequestError

_QUANTITY = re.compile(r"\s*(\d+\.?\d*|\.\d+)\s*([a-z]*)\s*", re.ASCII)
_SIZE_UNITS = {"": 1, "b": 1} | {
    prefix + suffix: base**exponent
    for exponent, prefix in enumerate("kmgtp", start=1)
    for suffix, base in (("", 1000), ("b", 1000), ("ib", 1024))
}
_MILLISECONDS_PER_UNIT = {"ms": 1, "": 1000, "s": 1000, "m": 60_000, "min": 60_000, "h": 3_600_000, "d": 86_400_000}


def _parse_quantity(text: str, units: dict[str, int], expected: str) -> Decimal:
    match = _QUANTITY.fullmatch(text.lower())
    if match is None or match[2] not in units:
        raise InvalidRequestError(f"{text!r} is not {expected}")
    return Decimal(match[1]) * units[match[2]]


def parse_size(value: str | int) -> int:
    """Return the number of bytes in a value such as `9MB` or `2GiB`."""
    return int(_parse_quantity(str(value), _SIZE_UNITS, "a size such as 4096, 9MB or 2GiB"))


def parse_duration(value: str | float) -> float:
    """Return the number of seconds in a value such as `500ms` or `20min`."""
    return float(_parse_quantity(str(value), _MILLISECONDS_PER_UNIT, "a duration such as 500ms, 10s or 20min") / 1000)


def format_size(byte_count: float) -> str:
    for unit in ("B", "kB", "MB", "GB", "TB"):
        if abs(byte_count) < 999.5:
            return f"{byte_count:.3g} {unit}"
        byte_count /= 1000
    return f"{byte_count:.3g} PB"


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_duration(seconds: float) -> str:
    for unit, unit_seconds in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * unit_seconds:
            return f"{seconds / unit_seconds:.0f} {unit}"
    return f"{seconds:.3g} s" if seconds >= 1 else f"{seconds * 1000:.0f} ms"
