"""The `user_data` of a start message as run metadata. No value can fail. The stored start message keeps it whole."""

import base64
import math
from typing import Any

import msgspec

from wedgeline.formats.cbor import MAX_DEPTH, OversizedItem, Tag
from wedgeline.formats.stream_v2 import parse_json_text
from wedgeline.protocol.limits import MAX_METADATA_SIZE

# The limit applies to the JSON encoding. The rest is for the gateway's own keys and for reprocessing.
MAX_USER_DATA_SIZE = MAX_METADATA_SIZE // 2
STORE_ONLY_KEY = "store_only"


class _TooLargeError(Exception):
    pass


class _Converter:
    """Converts decoded CBOR to JSON data, of `MAX_USER_DATA_SIZE` bytes in total."""

    def __init__(self) -> None:
        self.free_size = MAX_USER_DATA_SIZE

    def convert_item(self, item: Any, depth: int = 0) -> Any:
        item = _remove_tags(item)
        if isinstance(item, OversizedItem) or depth > MAX_DEPTH:
            raise _TooLargeError
        if isinstance(item, dict | list | str | memoryview) and len(item) > self.free_size:
            raise _TooLargeError
        if isinstance(item, memoryview):
            item = base64.b64encode(item).decode()
        elif isinstance(item, float) and not math.isfinite(item):
            item = None
        self.free_size -= 3 if isinstance(item, dict | list) else len(msgspec.json.encode(item)) + 1
        if self.free_size < 0:
            raise _TooLargeError
        if isinstance(item, dict):
            return {self.convert_item(key): self.convert_item(value, depth + 1) for key, value in item.items()}
        return [self.convert_item(value, depth + 1) for value in item] if isinstance(item, list) else item

    def convert_entries(self, entries: dict[str, Any]) -> dict[str, Any]:
        """Omit each entry that does not fit."""
        converted = {}
        for key in sorted(entries, key=STORE_ONLY_KEY.__ne__)[:MAX_USER_DATA_SIZE]:
            free_size = self.free_size
            try:
                converted[self.convert_item(key)] = self.convert_item(entries[key], 1)
            except _TooLargeError:
                self.free_size = free_size
        return converted


def _remove_tags(item: Any) -> Any:
    while isinstance(item, Tag):
        item = item.value
    return item


def describe_user_data(user_data: Any) -> dict[str, Any]:
    """Return the metadata `user_data`, and `is_user_data_truncated` if it is incomplete or absent for its size."""
    if (user_data := parse_json_text(_remove_tags(user_data))) is None:
        return {}
    if isinstance(user_data, dict):
        metadata = {"user_data": _Converter().convert_entries(user_data)}
        is_truncated = len(metadata["user_data"]) < len(user_data)
    else:
        metadata = _Converter().convert_entries({"user_data": user_data})
        is_truncated = not metadata
    return {**metadata, "is_user_data_truncated": True} if is_truncated else metadata


def is_store_only(metadata: dict[str, Any]) -> bool:
    user_data = metadata.get("user_data")
    return isinstance(user_data, dict) and str(user_data.get(STORE_ONLY_KEY)).lower() in ("true", "yes", "1", "1.0")
