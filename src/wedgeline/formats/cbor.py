"""A CBOR (RFC 8949) reader that returns each byte string as a view of the input.

CBOR libraries copy byte strings, which here are the pixels of every image. Tags are not interpreted.
"""

import struct
from typing import Any, NamedTuple

from wedgeline.errors import ProtocolError

MAX_DEPTH = 64
MAX_ITEM_COUNT = 1 << 18
UNSIGNED, NEGATIVE, BYTES, TEXT, ARRAY, MAP, TAG, SIMPLE = range(8)
_BREAK = 0xFF
_FLOAT_FORMATS = {3: ">e", 5: ">f", 9: ">d"}  # By encoded size.
_BOOLEANS = {20: False, 21: True}


class Tag(NamedTuple):
    number: int
    value: Any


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


class _Reader:
    def __init__(self, view: memoryview) -> None:
        self.view = view
        self.offset = 0
        self.item_count = 0

    def read_item(self, depth: int) -> Any:
        self.item_count += 1
        if depth > MAX_DEPTH or self.item_count > MAX_ITEM_COUNT:
            raise ProtocolError(f"the CBOR message exceeds a depth of {MAX_DEPTH} or {MAX_ITEM_COUNT} items")
        start = self.offset
        major_type, argument, self.offset = read_head(self.view, start)
        if major_type == ARRAY:
            return self._read_items(argument, depth)
        if major_type == MAP:
            items = self._read_items(argument and 2 * argument, depth)
            return {key: value for key, value in zip(items[::2], items[1::2], strict=True) if isinstance(key, str)}
        if argument is None:
            parts = self._read_items(None, depth)
            return "".join(parts) if major_type == TEXT else memoryview(b"".join(parts))
        if major_type == UNSIGNED:
            return argument
        if major_type in (BYTES, TEXT):
            content = self.view[self.offset : self.offset + argument]
            self.offset += argument
            return content if major_type == BYTES else str(content, "utf-8", "replace")
        if major_type == TAG:
            return Tag(argument, self.read_item(depth + 1))
        if major_type == NEGATIVE:
            return -1 - argument
        if float_format := _FLOAT_FORMATS.get(self.offset - start):
            return struct.unpack_from(float_format, self.view, start + 1)[0]
        return _BOOLEANS.get(argument)

    def _read_items(self, item_count: int | None, depth: int) -> list[Any]:
        if item_count is not None:
            return [self.read_item(depth + 1) for _ in range(item_count)]
        items = []
        while self.view[self.offset] != _BREAK:
            items.append(self.read_item(depth + 1))
        self.offset += 1
        return items


def decode_cbor(view: memoryview) -> Any:
    """Decode the one item that fills `view`. Map entries whose key is not a text string are omitted."""
    reader = _Reader(view)
    try:
        item = reader.read_item(0)
    except (IndexError, struct.error):
        raise ProtocolError(f"invalid CBOR: truncated at {len(view)} bytes") from None
    except (TypeError, ValueError):
        raise ProtocolError(f"invalid CBOR: malformed indefinite-length item before offset {reader.offset}") from None
    if reader.offset != len(view):
        raise ProtocolError(f"invalid CBOR: the first item has {reader.offset} bytes, the message has {len(view)}")
    return item


def convert_to_builtins(item: Any) -> Any:
    """Return a copy of a decoded `item` with `bytes` for each byte string, and the content of each tag for the tag."""
    if isinstance(item, Tag):
        return convert_to_builtins(item.value)
    if isinstance(item, dict):
        return {key: convert_to_builtins(value) for key, value in item.items()}
    if isinstance(item, list):
        return [convert_to_builtins(value) for value in item]
    return bytes(item) if isinstance(item, memoryview) else item
