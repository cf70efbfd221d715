"""The facts that a gateway knows when it creates a run, and records in the run's metadata."""

import msgspec


class AcquisitionFacts(msgspec.Struct, frozen=True):
    source: str = ""
    skipped_frame_numbers: tuple[int, int] | None = None
    lost_series_ids: list[tuple[int, int]] = []
    geometry_error: str | None = None
    attachment_error: str | None = None
    settings_error: str | None = None
    initial_pause_reason: str | None = None  # A run that a gateway starts from a grant is created paused for it.
    calibration_run: str | None = None  # The run with this name holds the calibration, in place of an attachment.


def decode_acquisition_facts(metadata_json: bytes) -> AcquisitionFacts:
    """Return no facts for a run from another source, whose metadata may use the same keys for anything."""
    try:
        facts = msgspec.json.decode(metadata_json, type=AcquisitionFacts)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return AcquisitionFacts()
    return facts if facts.source in ("stream-v2", "sls") else AcquisitionFacts()
