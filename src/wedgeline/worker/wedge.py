"""The argument of a processor."""

import contextlib
import functools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from wedgeline.client.lease import Frame
from wedgeline.errors import ProtocolError
from wedgeline.formats.export_layout import get_wedge_file_name

if TYPE_CHECKING:
    from numpy.typing import NDArray


class MarkedFrames(set[int]):
    """The frames that a processor marks. `update([])` states that there are none."""

    is_updated = False

    def update(self, *frame_numbers: Iterable[int]) -> None:
        super().update(*frame_numbers)
        self.is_updated = True

    def reset(self) -> None:
        """Return to the state in which no frame is marked either way."""
        self.clear()
        self.is_updated = False

    def get_marked_frames(self) -> set[int] | None:
        """Return None if the processor has marked no frame either way."""
        return self if self or self.is_updated else None


@dataclass(frozen=True, kw_only=True)
class Wedge:
    """Consecutive frames of one run, less the excluded ones.

    To test a processor without a cluster, construct one directly.
    """

    run_name: str
    wedge_index: int
    frame_numbers: Sequence[int]  # Ascending. A range, unless frames in the middle are excluded.
    iter_frames: Callable[[], Iterator[Frame]]  # Each call streams the frames from the first, in order.
    metadata: Mapping[str, Any] = field(default_factory=dict)
    attachments: Mapping[str, bytes] = field(default_factory=dict)
    counters: Counter[str] = field(default_factory=Counter)  # Committed with the result, as are `hit_frames`.
    hit_frames: MarkedFrames = field(default_factory=MarkedFrames)
    processed_frames: MarkedFrames = field(default_factory=MarkedFrames)  # If marked, it must have every frame.
    # The processor could not tell whether these frames are hits. Stages get them, and the archive keeps them.
    unclassified_frames: set[int] = field(default_factory=set)
    # The counts are keyed by frame number, and feed the groups of the run.
    crystal_counts: Counter[int] = field(default_factory=Counter)
    # The set is needed only for indexed frames that yield no crystal.
    indexed_frames: set[int] = field(default_factory=set)
    excluded_frames: Sequence[int] = ()  # The excluded frames are in ascending order.
    # For a reprocessed run, this holds the name and the wedge size of the original run.
    original_run: tuple[str, int] | None = None

    @property
    def frame_range(self) -> range:
        """The numbers of the wedge, the excluded ones included."""
        bounds = [self.frame_numbers[0], self.frame_numbers[-1], *self.excluded_frames]
        return range(min(bounds), max(bounds) + 1)

    def locate_exported_image(self, frame_number: int) -> tuple[str, int]:
        """Return the name of the frame's file in an export of the original run, and its index in that file."""
        if self.original_run is None:
            return get_wedge_file_name(self.run_name, self.wedge_index), frame_number - self.frame_range.start
        run_name, wedge_size = self.original_run
        return get_wedge_file_name(run_name, frame_number // wedge_size), frame_number % wedge_size

    def find_valid_pixels(self, image: "NDArray[Any]", channel: str | None = None) -> "NDArray[Any]":
        """Return booleans that are false where the run's pixel mask, or the value in `image`, marks a pixel invalid.

        The default `channel` is that of `Frame.to_array`. Raises `InvalidRequestError` for raw JUNGFRAU values.
        """
        from wedgeline.formats.nxmx import load_start_message  # Imports NumPy, which opaque frames do not need.
        from wedgeline.formats.pixel_validity import find_valid_pixels, require_photon_counts

        start = load_start_message(self.attachments)
        if image.dtype == "uint16":  # Another type shows that the caller has converted raw values.
            require_photon_counts(start)
        if channel is None and start and start.pixel_mask and len({*start.channels, *start.pixel_mask}) > 1:
            channel = self._default_channel
        return find_valid_pixels(image, start, channel)

    @functools.cached_property
    def _default_channel(self) -> str | None:
        """The order of the channels in an image message can differ from that in the start message."""
        from wedgeline.formats.stream_v2 import parse_image

        for frame in self.iter_frames():
            with contextlib.suppress(ProtocolError):
                return parse_image(frame.payload).default_channel
        return None


Processor = Callable[[Wedge], bytes]
