"""The log of `indexamajig`, which is the only record of some errors of an image.

After most errors the program writes no chunk for the image. After those in `_IMAGE_ERROR` it can write an ordinary one.
In particular, the chunk of a failed peak search equals that of a blank image: `hit = 0` and `num_peaks = 0`. The exit
status is 0 in all these cases. See journal/decisions/image-errors.md for the paths in CrystFEL's source.
"""

import re

MAX_ERROR_LENGTH = 300
# The messages were checked against the source of these versions. Another version may report an error in other words.
KNOWN_VERSIONS = frozenset((0, minor) for minor in range(9, 14))

_IMAGE_ERROR = re.compile(
    rb"(?:Peak search failed"
    rb"|Failed to find peaks in image|Failed to get peaks from"  # Versions up to 0.11.0 say this instead.
    rb"|Failed to convert \S+ to panel-relative coordinates"  # A peak of a stored list is dropped.
    rb"|Failed to load saturation map data"
    rb"|Failed to allocate|Allocation failed"  # A filter, a crystal or reflections are skipped.
    rb"|Failed to initialise integration"
    rb"|Error writing stream file"
    rb"|Couldn't read image)[^\n]*"  # The chunk is absent too, but only this line gives the cause.
)
_SUMMARY = re.compile(rb"Final: ([0-9]{1,10}) images processed")


class IndexamajigLog:
    def __init__(self) -> None:
        self.first_error: str | None = None
        self.summarized_image_count = 0  # The images of the executions whose log has arrived up to its last line.

    def add_lines(self, text: bytes) -> None:
        if self.first_error is None and (match := _IMAGE_ERROR.search(text)):
            self.first_error = match[0][:MAX_ERROR_LENGTH].decode(errors="replace").strip()
        self.summarized_image_count += sum(map(int, _SUMMARY.findall(text)))
