"""Scans CBOR (RFC 8949) by the heads of its items, without decoding them.

A receiver uses this module, so it imports no compiled package that `receiver/interpreter.py` does not list.
"""

from collections.abc import Callable

from wedgeline.errors import ProtocolError

HEADER_READ_SIZE = 2048  # `read_without_long_strings` reads this many bytes at a time.
MAX_HEADER_SIZE = 256 << 10
MAX_KEPT_STRING_SIZE = 1024  # No column of `formats/frame_metadata.py` holds a byte string of this size.
MAX_HEAD_SIZE = 9
UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE = range(8)
BREAK = 0xFF
# The additional information 25 means that the size follows in two bytes.
_PLACEHOLDER = bytes([BYTES << 5 | 25]) + MAX_KEPT_STRING_SIZE.to_bytes(2) + bytes(MAX_KEPT_STRING_SIZE)


def read_head(view: memoryview, offset: int) -> tuple[int, int | None, int]:
    """Return the major type, the argument (None for an indefinite length) and the offset after the head."""
    major_type, argument = divmod(view[offset], 32)
    if argument < 24:
        return major_type, argument, offset + 1
    if argument < 28:
        end = offset + 1 + (1 << argument - 24)
        return major_type, int.from_bytes(view[offset + 1 : end]), end
    if argument == 31 and BYTES <= major_type <= MAP:
        return major_type, None, offset + 1
    raise ProtocolError(f"invalid CBOR: initial byte {view[offset]:#04x} at offset {offset}")


def read_without_long_strings(read_part: Callable[[int, int], bytes], size: int) -> bytes | None:
    """Return a message of `size` bytes with `MAX_KEPT_STRING_SIZE` zeros in place of each longer byte string.

    `read_part(offset, size)` is not called for the content of those strings. The result is empty if the message is no
    CBOR map, because of its first byte or of an invalid item. It is None if it would exceed `MAX_HEADER_SIZE`.
    """
    header, skipped_size, offset = b"", 0, 0  # `offset` is that of the next item in `header`.
    while offset + skipped_size < size:
        while len(header) < min(offset + MAX_HEAD_SIZE, size - skipped_size):
            if len(header) > MAX_HEADER_SIZE:
                return None
            header += read_part(start := len(header) + skipped_size, min(HEADER_READ_SIZE, size - start))
        if header[0] >> 5 not in (MAP, TAG):
            return b""
        if header[offset] == BREAK:
            offset += 1
            continue
        try:
            major_type, argument, end = read_head(memoryview(header), offset)
        except ProtocolError:
            return b""
        if argument and major_type in (BYTES, TEXT):
            end += argument
            if major_type == BYTES and argument > MAX_KEPT_STRING_SIZE:
                header = header[:offset] + _PLACEHOLDER + header[end:]
                skipped_size, end = skipped_size + end - offset - len(_PLACEHOLDER), offset + len(_PLACEHOLDER)
        if (offset := end) + skipped_size > size:
            return b""
    while len(header) < offset:  # The last item is a string that the reads have not reached the end of.
        if offset > MAX_HEADER_SIZE:
            return None
        header += read_part(start := len(header) + skipped_size, min(HEADER_READ_SIZE, size - start))
    return header
