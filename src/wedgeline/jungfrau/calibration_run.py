"""Identifies the calibration that a short run names as its `calibration_run`, in place of an attachment."""

from pathlib import Path

from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.jungfrau.attachments import list_calibration_parts
from wedgeline.protocol.records import compute_checksum


def get_calibration_run_name(descriptor: RunDescriptor) -> str | None:
    """Return the name of the run that holds the calibration of this run, or None if this run needs no other."""
    name = descriptor.metadata.get("calibration_run") if descriptor.metadata.get("source") == "sls" else None
    return name if isinstance(name, str) and not list_calibration_parts(descriptor.attachments) else None


def has_calibration_checksum(payload: bytes, descriptor: RunDescriptor) -> bool:
    return bool(descriptor.metadata.get("calibration_checksum") == f"{compute_checksum(payload):016x}")


def read_intact_calibration(path: Path, descriptor: RunDescriptor) -> bytes | None:
    payload = read_unless_damaged(path.read_bytes) if path.is_file() else None
    return payload if payload and has_calibration_checksum(payload, descriptor) else None
