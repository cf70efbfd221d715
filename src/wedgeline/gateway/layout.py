"""Recognizes an image message by the layout of an earlier one, several times faster than parsing it."""

import re

from wedgeline.formats import cbor_heads
from wedgeline.formats.stream_v2 import ImageMessage
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload

MAX_PATTERN_SIZE = 4096
# At most this many scalars may vary between images. Each adds to the time to compile the pattern.
MAX_SCALAR_COUNT = 64
_ID_FIELDS = (b"series_id", b"series_unique_id", b"series_date", b"image_id")


def _create_head_pattern(major_type: int) -> bytes:
    """Return a pattern for every definite-length head of `major_type`."""
    base = major_type << 5
    wide_heads = b"|".join(b"\\x%02x.{%d}" % (base + 24 + index, 1 << index) for index in range(4))
    return b"[\\x%02x-\\x%02x]|%s" % (base, base + 23, wide_heads)


_UNSIGNED_HEAD = _create_head_pattern(cbor_heads.UNSIGNED)
_BYTES_HEAD = _create_head_pattern(cbor_heads.BYTES)
# This pattern matches an integer, a Boolean, null, or a float of any width.
_SCALAR = rb"(?:%s|%s|[\xf4-\xf6]|\xf9.{2}|\xfa.{4}|\xfb.{8})" % (
    _UNSIGNED_HEAD,
    _create_head_pattern(cbor_heads.NEGATIVE),
)
# Each mask selects the argument of a CBOR head. The index is the size of the head.
_MASKS = [0, 31, *((1 << 8 * size) - 1 for size in range(1, 9))]


class ImageLayout:
    """Matches the messages that equal the example except in `image_id`, scalars of other fields, and byte strings.

    Such a message is well-formed CBOR with the same ids and date, so a match is as strict as `parse_message`.
    """

    def __init__(self, image: ImageMessage, segments: list[bytes], trailer: bytes) -> None:
        self.series, self.series_date = image.series, image.series_date
        # Each segment ends with the head of a byte string. The first one captures `image_id` before that.
        self._match_first, *self._other_matchers = [re.compile(segment, re.DOTALL).match for segment in segments]
        self._match_trailer = re.compile(trailer, re.DOTALL).fullmatch

    def find_image_ids(self, payloads: list[Payload], first_index: int) -> list[int]:
        """Return the valid ids of the payloads from `first_index` on, up to the first that does not match."""
        image_ids: list[int] = []
        match_first, other_matchers, decode, masks = self._match_first, self._other_matchers, int.from_bytes, _MASKS
        matched_trailer = None
        for index in range(first_index, len(payloads)):
            if (match := match_first(payload := payloads[index])) is None:
                break
            id_head, size_head = match.groups()
            offset = match.end() + (decode(size_head) & masks[len(size_head)])
            for match_segment in other_matchers:
                if offset > len(payload) or (match := match_segment(payload, offset)) is None:
                    return image_ids
                offset = match.end() + (decode(match[1]) & masks[len(match[1])])
            if offset > len(payload) or (image_id := decode(id_head) & masks[len(id_head)]) >= MAX_FRAME_COUNT:
                break
            if (trailer := payload[offset:]) != matched_trailer:
                if self._match_trailer(trailer) is None:
                    break
                matched_trailer = trailer
            image_ids.append(image_id)
        return image_ids


def create_layout(payload: Payload, image: ImageMessage) -> ImageLayout | None:
    """Return the layout of `payload`, which parsed as `image`, or None if it is unusual."""
    view = memoryview(payload)
    segments: list[bytes] = []
    pattern, previous_text, offset, id_count, pattern_size = b"", b"", 0, 0, 0
    scalar_count = 0
    while offset < len(view):
        start = offset
        if view[offset] & 31 == 31:  # The item has an indefinite length.
            return None
        major_type, argument, offset = cbor_heads.read_head(view, offset)
        if major_type == cbor_heads.BYTES:
            segments.append(pattern + b"(%s)" % _BYTES_HEAD)
            pattern_size += offset - start
            pattern, previous_text, offset = b"", b"", offset + (argument or 0)
            continue
        if major_type == cbor_heads.TEXT:
            previous_text = bytes(view[offset : offset + min(argument or 0, MAX_PATTERN_SIZE)])
            offset += argument or 0
        if (pattern_size := pattern_size + offset - start) > MAX_PATTERN_SIZE:
            return None
        if major_type == cbor_heads.UNSIGNED and previous_text == b"image_id" and not segments:
            pattern += b"(%s)" % _UNSIGNED_HEAD
            id_count += 1
        elif (
            previous_text not in _ID_FIELDS
            and scalar_count < MAX_SCALAR_COUNT
            and re.match(_SCALAR, view[start:], re.DOTALL)
        ):
            pattern += _SCALAR
            scalar_count += 1
        else:
            pattern += re.escape(bytes(view[start:offset]))
        if previous_text == b"image_id" and segments:
            return None
    return ImageLayout(image, segments, pattern) if segments and id_count == 1 else None
