"""`series_date` as evidence that two series with the same ids differ. No I/O.

Some detector software omits the field, or sets it to the time of each image.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime

from wedgeline.formats.cbor import Tag
from wedgeline.formats.stream_v2 import ImageMessage, StartMessage

MAX_ARM_DELAY = 1.0  # Seconds by which `arm_date`, which is approximate, may follow the `series_date` of its series.


def format_series_date(image: ImageMessage) -> str | None:
    """Return a text that is equal for equal dates."""
    date = image.fields.get("series_date")
    return f"{date.value if isinstance(date, Tag) else date!s:.200}" if date else None


@dataclass(slots=True)
class SeriesDate:
    """The dates of the images of one series."""

    text: str | None = None  # None if the images have no date, or several.
    image_count: int = 0

    def add_images(self, date: str | None, image_count: int) -> None:
        self.text = date if date == self.text or not self.image_count else None
        self.image_count += image_count

    def matches(self, date: str | None) -> bool:
        return date is not None and date == self.text

    def contradicts(self, date: str | None) -> bool:
        return self.image_count > 1 and self.text is not None and date is not None and date != self.text

    def precedes(self, start: StartMessage, max_arm_delay: float) -> bool:
        """Tell whether the series began before the detector was armed for `start`."""
        return _compute_arm_delay(self.text, start) > max_arm_delay

    def is_nearest(self, start: StartMessage, other_dates: Iterable[str | None]) -> bool:
        """Tell whether `start.arm_date` is nearer to this date than to each valid one of `other_dates`."""
        distance = abs(_compute_arm_delay(self.text, start))
        return not any(abs(_compute_arm_delay(date, start)) <= distance for date in other_dates)


def follows_arm_date(date: str | None, start: StartMessage) -> bool:
    """Tell whether `date` is within `MAX_ARM_DELAY` after `start.arm_date`."""
    return -MAX_ARM_DELAY <= _compute_arm_delay(date, start) <= 0


def _compute_arm_delay(date: str | None, start: StartMessage) -> float:
    """Return the seconds from `date` to `start.arm_date`, or NaN if either is unknown."""
    if date is None or start.arm_date is None:
        return math.nan
    try:
        return (start.arm_date - datetime.fromisoformat(date)).total_seconds()
    except (TypeError, ValueError):  # It has no time zone, or is no date.
        return math.nan
