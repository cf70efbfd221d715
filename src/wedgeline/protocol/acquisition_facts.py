"""The facts that a gateway knows when it creates a run, and records in the run's metadata."""

import msgspec

from wedgeline.protocol.control import RunInfo


class AcquisitionFacts(msgspec.Struct, frozen=True):
    source: str = ""
    skipped_frame_numbers: tuple[int, int] | None = None
    lost_series_ids: list[tuple[int, int]] = []
    geometry_error: str | None = None
    attachment_error: str | None = None
    settings_error: str | None = None
    initial_pause_reason: str | None = None  # A run that a gateway starts from a grant is created paused for it.
    calibration_run: str | None = None  # The run with this name holds the calibration, in place of an attachment.
    start_message: str | None = None
    refused_by: str | None = None
    unconverted_part_of: str | None = None

    def describe_missing_processor(self) -> str | None:
        """Return the fault of the stream for which the gateway has given the run no processor, if there is one."""
        if self.refused_by:
            return f"run {self.refused_by} has refused these images"
        if self.unconverted_part_of:
            return "the gateway's calibration or photon energy does not fit these pieces, which are raw"
        if self.start_message == "missing":
            return "its start message, with the mask and the geometry, was lost"
        return None


def decode_acquisition_facts(metadata_json: bytes) -> AcquisitionFacts:
    """Return no facts for a run from another source, whose metadata may use the same keys for anything."""
    try:
        facts = msgspec.json.decode(metadata_json, type=AcquisitionFacts)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return AcquisitionFacts()
    return facts if facts.source in ("stream-v2", "sls") else AcquisitionFacts()


def get_settings_error(info: RunInfo) -> str | None:
    """Return why a gateway's run, or a stage of it, may have the wrong settings. A reprocessed run has been checked."""
    parent_name = info.name.rpartition(".")[0] if info.parent_run_id else None
    is_reprocessed = info.original_run is not None and info.original_run[0] != parent_name
    return None if is_reprocessed else decode_acquisition_facts(info.metadata_json).settings_error
