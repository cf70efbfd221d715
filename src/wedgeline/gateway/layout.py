"""Recognizes an image message by the layout of an earlier one, several times faster than parsing it."""

import re

from wedgeline.formats import cbor
from wedgeline.formats.stream_v2 import ImageMessage, SeriesKey
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload

MAX_PATTERN_SIZE = 4096
_VARIABLE_FIELDS = (b"real_time", b"start_time", b"stop_time")


def _create_head_pattern(major_type: int) -> bytes:
    """Return a pattern for every definite-length head of `major_type`."""
    base = major_type << 5
    wide_heads = b"|".join(b"\\x%02x.{%d}" % (base + 24 + index, 1 << index) for index in range(4))
    return b"[\\x%02x-\\x%02x]|%s" % (base, base + 23, wide_heads)


_UNSIGNED_HEAD = _create_head_pattern(cbor.UNSIGNED)
_BYTES_HEAD = _create_head_pattern(cbor.BYTES)


class ImageLayout:
    """Matches the messages that equal the example except for `image_id`, the times and the content of byte strings.

    Such a message is well-formed CBOR of the same series, so a match is as strict as `parse_message`.
    """

    def __init__(self, series: SeriesKey, segments: list[bytes], trailer: bytes) -> None:
        self.series = series
        # Each segment ends with the head of a byte string. The first one captures `image_id` before that.
        self._match_first, *self._other_matchers = [re.compile(segment, re.DOTALL).match for segment in segments]
        self._match_trailer = re.compile(trailer, re.DOTALL).fullmatch

    def find_image_ids(self, payloads: list[Payload], first_index: int) -> list[int]:
        """Return the valid ids of the payloads from `first_index` on, up to the first that does not match."""
        image_ids: list[int] = []
        match_first, match_trailer, decode = self._match_first, self._match_trailer, int.from_bytes
        for index in range(first_index, len(payloads)):
            if (match := match_first(payload := payloads[index])) is None:
                break
            id_head, size_head = match.groups()
            offset = match.end() + (decode(size_head[1:]) if len(size_head) > 1 else size_head[0] & 31)
            for match_segment in self._other_matchers:
                if offset > len(payload) or (match := match_segment(payload, offset)) is None:
                    return image_ids
                offset = match.end() + (decode(match[1][1:]) if len(match[1]) > 1 else match[1][0] & 31)
            image_id = decode(id_head[1:]) if len(id_head) > 1 else id_head[0]
            if offset > len(payload) or match_trailer(payload, offset) is None or image_id >= MAX_FRAME_COUNT:
                break
            image_ids.append(image_id)
        return image_ids


def create_layout(payload: Payload, image: ImageMessage) -> ImageLayout | None:
    """Return the layout of `payload`, which parsed as `image`, or None if it is unusual."""
    view = memoryview(payload)
    segments: list[bytes] = []
    pattern, previous_text, offset, id_count, pattern_size = b"", b"", 0, 0, 0
    while offset < len(view):
        start = offset
        if view[offset] & 31 == 31:  # An indefinite length.
            return None
        major_type, argument, offset = cbor.read_head(view, offset)
        if major_type == cbor.BYTES:
            segments.append(pattern + b"(%s)" % _BYTES_HEAD)
            pattern_size += offset - start
            pattern, previous_text, offset = b"", b"", offset + (argument or 0)
            continue
        if major_type == cbor.TEXT:
            previous_text = bytes(view[offset : offset + min(argument or 0, MAX_PATTERN_SIZE)])
            offset += argument or 0
        if (pattern_size := pattern_size + offset - start) > MAX_PATTERN_SIZE:
            return None
        if major_type == cbor.UNSIGNED and previous_text == b"image_id" and not segments:
            pattern += b"(%s)" % _UNSIGNED_HEAD
            id_count += 1
        elif major_type == cbor.UNSIGNED and previous_text in _VARIABLE_FIELDS:
            pattern += b"(?:%s)" % _UNSIGNED_HEAD
        else:
            pattern += re.escape(bytes(view[start:offset]))
        if previous_text == b"image_id" and segments:
            return None
    return ImageLayout(image.series, segments, pattern) if segments and id_count == 1 else None
