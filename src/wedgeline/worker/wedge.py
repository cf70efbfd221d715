"""The argument of a processor."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from wedgeline.client.lease import Frame

if TYPE_CHECKING:
    from numpy.typing import NDArray


@dataclass(frozen=True, kw_only=True)
class Wedge:
    """Consecutive frames of one run. To test a processor without a cluster, construct one directly."""

    run_name: str
    wedge_index: int
    frame_numbers: range
    iter_frames: Callable[[], Iterator[Frame]]  # Each call streams the frames from the first, in order.
    metadata: Mapping[str, Any] = field(default_factory=dict)
    attachments: Mapping[str, bytes] = field(default_factory=dict)
    counters: Counter[str] = field(default_factory=Counter)  # Committed with the result.

    def find_valid_pixels(self, image: "NDArray[Any]", channel: str | None = None) -> "NDArray[Any]":
        """Return booleans that are false where the run's pixel mask, or the value in `image`, marks a pixel invalid."""
        from wedgeline.formats.nxmx import load_start_message  # Imports NumPy, which opaque frames do not need.
        from wedgeline.formats.pixel_validity import find_valid_pixels

        return find_valid_pixels(image, load_start_message(self.attachments), channel)


Processor = Callable[[Wedge], bytes]
