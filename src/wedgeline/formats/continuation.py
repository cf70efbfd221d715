"""A gateway's continuation run has the start message of its series, but its frame 0 is the image `first_image_id`."""

import functools
from collections.abc import Mapping
from datetime import timedelta
from typing import Annotated, Any, Literal

import msgspec

from wedgeline.formats.stream_v2 import GoniometerAxis, StartMessage
from wedgeline.protocol.limits import MAX_FRAME_COUNT

SIDE_SOURCE = "sls-side"  # A run with this `source` holds the pieces of a JUNGFRAU that have joined no frame.
GATEWAY_SOURCES = ("stream-v2", "sls", SIDE_SOURCE)  # A gateway records its protocol as the metadata `source`.
IMPORTED_KEY = "is_imported"  # No gateway continues or finishes a run that has it in its metadata.


class _GatewayMetadata(msgspec.Struct):
    source: Literal["stream-v2"]
    first_image_id: Annotated[int, msgspec.Meta(ge=0, le=MAX_FRAME_COUNT)]


def get_first_image_id(metadata: Mapping[str, Any] | bytes) -> int:
    """`metadata` is that of a run, or its JSON text. Return 0 unless a gateway has created the run."""
    try:
        if isinstance(metadata, bytes):
            return msgspec.json.decode(metadata, type=_GatewayMetadata).first_image_id
        return msgspec.convert(dict(metadata), _GatewayMetadata).first_image_id
    except (msgspec.DecodeError, RecursionError):
        return 0


def mark_imported(metadata: dict[str, Any]) -> dict[str, Any]:
    """Return the metadata for an import of a run, which a gateway could otherwise not tell from the original."""
    return metadata | {IMPORTED_KEY: True} if metadata.get("source") in GATEWAY_SOURCES else metadata


@functools.lru_cache(maxsize=2)
def advance_start(start: StartMessage, image_id: int) -> StartMessage:
    """Return `start` with the date and the goniometer angles of `image_id`. `fields` keeps the detector's values."""
    if not image_id:
        return start
    goniometer = {
        name: GoniometerAxis(
            None if axis.start is None else axis.start + image_id * (axis.increment or 0), axis.increment
        )
        for name, axis in start.goniometer.items()
    }
    try:
        date = start.arm_date and start.arm_date + timedelta(seconds=image_id * (start.frame_time or 0))
    except OverflowError:
        date = None
    return msgspec.structs.replace(start, goniometer=goniometer, arm_date=date)
