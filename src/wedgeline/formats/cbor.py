"""A CBOR (RFC 8949) reader that returns each byte string as a view of the input.

CBOR libraries copy byte strings, which here are the pixels of every image. Tags are not interpreted.
"""

import struct
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import cbor2

from wedgeline.errors import ProtocolError
from wedgeline.formats.cbor_heads import ARRAY, BREAK, BYTES, MAP, NEGATIVE, TAG, TEXT, UNSIGNED, read_head

MAX_DEPTH = 64
MAX_ITEM_COUNT = 1 << 18
_FLOAT_FORMATS = {3: ">e", 5: ">f", 9: ">d"}  # The formats are keyed by the encoded size of the float.
_MAP_HEAD = struct.Struct(">BI")  # With the additional information 26, the entry count has four bytes.
_BOOLEANS = {20: False, 21: True}


class Tag(NamedTuple):
    number: int
    value: Any


class OversizedItem(NamedTuple):
    """Stands for user data that exceeds `MAX_DEPTH` or `MAX_ITEM_COUNT`."""

    encoding: memoryview


class _LimitError(Exception):
    pass


def _skip_item(view: memoryview, offset: int) -> int:
    """Return the offset after the item at `offset`, without recursion."""
    remaining_count = 1  # Items until the next one that belongs directly to the innermost indefinite-length item.
    outer_counts: list[int] = []
    while remaining_count or outer_counts:
        if not remaining_count and view[offset] == BREAK:
            remaining_count = outer_counts.pop()
            offset += 1
            continue
        major_type, argument, offset = read_head(view, offset)
        remaining_count = max(remaining_count - 1, 0)
        if argument is None:
            outer_counts.append(remaining_count)
            remaining_count = 0
        elif major_type in (BYTES, TEXT):
            offset += argument
        elif major_type in (ARRAY, MAP, TAG):
            remaining_count += {ARRAY: argument, MAP: 2 * argument, TAG: 1}[major_type]
    return offset


class _Reader:
    def __init__(self, view: memoryview, user_key: str | None) -> None:
        self.user_key = user_key
        # This is the nesting depth of the value of `user_key`, while that value is being read.
        self.user_depth: int | None = None
        self.view = view
        self.offset = 0
        self.item_count = 0

    def read_item(self, depth: int) -> Any:
        self.item_count += 1
        if depth > MAX_DEPTH or self.item_count > MAX_ITEM_COUNT:
            raise _LimitError
        start = self.offset
        major_type, argument, self.offset = read_head(self.view, start)
        if major_type == ARRAY:
            return self._read_items(argument, depth)
        if major_type == MAP:
            return self._read_map(argument, depth)
        if argument is None:
            parts = self._read_items(None, depth)
            return "".join(parts) if major_type == TEXT else memoryview(b"".join(parts))
        if major_type == UNSIGNED:
            return argument
        if major_type in (BYTES, TEXT):
            content = self.view[self.offset : self.offset + argument]
            self.offset += argument
            if len(content) < argument:  # Random bytes often start such a string, and decoding megabytes of it is slow.
                raise IndexError
            return content if major_type == BYTES else str(content, "utf-8", "replace")
        if major_type == TAG:
            return Tag(argument, self.read_item(depth + 1))
        if major_type == NEGATIVE:
            return -1 - argument
        if float_format := _FLOAT_FORMATS.get(self.offset - start):
            return struct.unpack_from(float_format, self.view, start + 1)[0]
        return _BOOLEANS.get(argument)

    def _read_items(self, item_count: int | None, depth: int) -> list[Any]:
        return [self.read_item(depth + 1) for _ in self._iter_entries(item_count)]

    def _read_map(self, entry_count: int | None, depth: int) -> dict[str, Any]:
        entries = {}
        for _ in self._iter_entries(entry_count):
            key = self.read_item(depth + 1)
            if depth == self.user_depth:
                value = self._read_or_skip_item(depth + 1)
            elif self.user_depth is None and depth <= 1 and isinstance(key, str) and key == self.user_key:
                value = self._read_user_data(depth + 1)
            else:
                value = self.read_item(depth + 1)
            if isinstance(key, str):
                entries[key] = value
        return entries

    def _iter_entries(self, entry_count: int | None) -> Iterable[object]:
        return self._iter_until_break() if entry_count is None else range(entry_count)

    def _iter_until_break(self) -> Iterable[None]:
        while self.view[self.offset] != BREAK:
            yield None
        self.offset += 1

    def _read_user_data(self, depth: int) -> Any:
        """Its items have a count of their own, so that they cannot push the other fields over the limit."""
        item_count, self.item_count = self.item_count, 0
        self.user_depth = depth
        item = self._read_or_skip_item(depth)
        self.user_depth = None
        self.item_count = item_count
        return item

    def _read_or_skip_item(self, depth: int) -> Any:
        start, item_count = self.offset, self.item_count
        try:
            return self.read_item(depth)
        except _LimitError:
            self.offset = _skip_item(self.view, start)
            self.item_count = item_count
            return OversizedItem(self.view[start : self.offset])


def decode_cbor(view: memoryview, user_key: str | None = None) -> Any:
    """Decode the one item that fills `view`. Map entries whose key is not a text string are omitted.

    The limits cause no error in the value of `user_key` in the outermost map: that value, or each of its entries that
    exceeds them, becomes an `OversizedItem`.
    """
    reader = _Reader(view, user_key)
    try:
        item = reader.read_item(0)
    except _LimitError:
        raise ProtocolError(f"the CBOR message exceeds a depth of {MAX_DEPTH} or {MAX_ITEM_COUNT} items") from None
    except (IndexError, struct.error):
        raise ProtocolError(f"invalid CBOR: truncated at {len(view)} bytes") from None
    except (TypeError, ValueError):
        raise ProtocolError(f"invalid CBOR: malformed indefinite-length item before offset {reader.offset}") from None
    if reader.offset != len(view):
        raise ProtocolError(f"invalid CBOR: the first item has {reader.offset} bytes, the message has {len(view)}")
    return item


def replace_map_entries(view: memoryview, values: Mapping[str, Any]) -> bytes:
    """Return the map that `view` encodes with `values`, of which None removes an entry. Other entries keep their bytes.

    `decode_cbor` must have accepted `view`.
    """
    start_offset = 0
    while (head := read_head(view, start_offset))[0] == TAG:
        start_offset = head[2]
    offset = head[2]
    entries = []
    while offset < len(view) and view[offset] != BREAK:
        value_offset = _skip_item(view, offset)
        end_offset = _skip_item(view, value_offset)
        if not (isinstance(key := decode_cbor(view[offset:value_offset]), str) and key in values):
            entries.append(bytes(view[offset:end_offset]))
        offset = end_offset
    entries += [cbor2.dumps(key) + cbor2.dumps(value) for key, value in values.items() if value is not None]
    return b"".join([view[:start_offset], _MAP_HEAD.pack(MAP << 5 | 26, len(entries)), *entries])


def convert_to_builtins(item: Any) -> Any:
    """Return a copy of a decoded `item` with `bytes` for each byte string, and the content of each tag for the tag."""
    if isinstance(item, Tag):
        return convert_to_builtins(item.value)
    if isinstance(item, OversizedItem):
        return bytes(item.encoding)
    if isinstance(item, dict):
        return {key: convert_to_builtins(value) for key, value in item.items()}
    if isinstance(item, list):
        return [convert_to_builtins(value) for value in item]
    return bytes(item) if isinstance(item, memoryview) else item
