"""The attachments that hold the calibration of a converted run."""

from collections.abc import Mapping

from wedgeline.protocol.limits import MAX_OBJECT_SIZE
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, Payload


def split_calibration(payload: bytes) -> dict[str, Payload]:
    """Return the attachments that hold a calibration file. The parts of a large one are numbered from 1."""
    if len(payload) <= MAX_OBJECT_SIZE:
        return {CALIBRATION_ATTACHMENT: payload}
    return {
        f"{CALIBRATION_ATTACHMENT}.{number}": memoryview(payload)[offset : offset + MAX_OBJECT_SIZE]
        for number, offset in enumerate(range(0, len(payload), MAX_OBJECT_SIZE), 1)
    }


def list_calibration_parts(attachments: Mapping[str, object]) -> list[str]:
    """Return the names in `attachments` that hold a calibration file, in the order of its bytes."""
    if CALIBRATION_ATTACHMENT in attachments:
        return [CALIBRATION_ATTACHMENT]
    names = (f"{CALIBRATION_ATTACHMENT}.{number}" for number in range(1, len(attachments) + 1))
    return [name for name in names if name in attachments]
