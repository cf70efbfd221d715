"""What a reprocessed run takes from its source: non-hits, stages, and metadata that is not geometry."""

import warnings
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from pyroaring import BitMap

from wedgeline.client.run_reader import RunReader
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, Payload, decode_bitmap, decode_optional_bitmap
from wedgeline.protocol.status import RunStatus

GEOMETRY_KEY_PARTS = ("distance", "clen", "wavelength", "beamcenter", "beamcentre", "pixelsize")


def find_non_hits(status: RunStatus, wedge_size: int, results: Iterable[control.AcceptedResult]) -> BitMap:
    """Return the frames that the run has shown not to be hits. Warns if it has not classified all of its frames."""
    non_hits, classified_count = BitMap(), 0
    for result in results:
        if result.is_complete and result.hit_frames is not None:
            first_frame = result.wedge_index * wedge_size
            frames = BitMap(range(first_frame, min(first_frame + wedge_size, MAX_FRAME_COUNT)))
            if result.excluded_frames is not None:
                frames -= decode_bitmap(result.excluded_frames)
            non_hits |= frames - decode_bitmap(result.hit_frames) - decode_optional_bitmap(result.unclassified_frames)
            classified_count += 1
    if not (classified_count or status.non_hit_frame_count):
        raise PreconditionError(
            f"run {status.name} has no complete result with hit_frames, so its hits are unknown; "
            "an external program must report processed_frames too"
        )
    if classified_count and (not status.is_drained or classified_count < status.completed_wedge_count):
        warnings.warn(
            f"only {classified_count:,} wedges of run {status.name} have a complete result with hit_frames, "
            "so the new run has every frame of the other wedges",
            stacklevel=3,
        )
    return non_hits | get_gap_frames(gap for gap in status.excluded_frames if gap.reason == control.NON_HIT_REASON)


def describe_stage(
    parent: RunReader, stage: RunReader, replaced_keys: Collection[str], replaced_attachments: Collection[str]
) -> Stage:
    """Return what `stage` adds to `parent`, less the metadata keys and attachments that the new run replaces."""
    assert stage.processor is not None
    checksums = {name: pointer.row[1:] for name, pointer in parent.info.attachments.items()}
    return Stage(
        stage.name.removeprefix(control.format_stage_run_name(parent.name, "")),
        stage.processor,
        attachments={
            name: stage.attachments[name]
            for name, pointer in stage.info.attachments.items()
            if checksums.get(name) != pointer.row[1:] and name not in replaced_attachments
        },
        metadata={key: value for key, value in stage.metadata.items() if key not in replaced_keys},
    )


def validate_calibration(
    source: RunReader, metadata: Mapping[str, Any], attachments: Mapping[str, Payload], has_new_file: bool
) -> None:
    """Refuse a JUNGFRAU calibration that no worker could apply, or that would have no effect.

    `metadata` has the overrides, and `attachments` has all those of the new run.
    """
    from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_start
    from wedgeline.jungfrau.calibration import decode_calibration  # Imports NumPy, as do the next lines.
    from wedgeline.jungfrau.conversion import PHOTON_ENERGY_KEY, RAW_DTYPE
    from wedgeline.jungfrau.stored_run import get_module_ids, get_run_photon_energy

    if not (has_new_file or PHOTON_ENERGY_KEY in metadata):
        return
    if (image_format := source.image_format) is None or image_format.dtype != RAW_DTYPE:
        raise InvalidRequestError(
            f"run {source.name} has no raw JUNGFRAU values, "
            f"so a new {CALIBRATION_ATTACHMENT} or {PHOTON_ENERGY_KEY} cannot change its frames"
        )
    start = parse_start(attachments[START_ATTACHMENT])
    get_run_photon_energy({**source.metadata, **metadata}, start)
    if has_new_file:
        calibration = decode_calibration(attachments[CALIBRATION_ATTACHMENT], f"attachment {CALIBRATION_ATTACHMENT}")
        calibration.validate_detector(image_format.shape, get_module_ids(start))


def update_photon_energy(
    source: RunReader, metadata: Mapping[str, Any] | None, start_payload: Payload
) -> Mapping[str, Any] | None:
    """Return the overrides `metadata`, with the photon energy of a corrected wavelength if the frames are raw.

    The inherited energy would otherwise take precedence over the wavelength in `start_payload`.
    """
    from wedgeline.formats.pixel_validity import has_raw_pixels  # Imports NumPy, as do the next lines.
    from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_start
    from wedgeline.jungfrau.conversion import PHOTON_ENERGY_KEY, get_photon_energy
    from wedgeline.jungfrau.stored_run import merge_user_data

    if PHOTON_ENERGY_KEY not in merge_user_data(source.metadata) or PHOTON_ENERGY_KEY in (metadata or {}):
        return metadata
    old_start = parse_start(source.attachments[START_ATTACHMENT])
    wavelength = parse_start(start_payload).incident_wavelength
    if old_start.incident_wavelength in (None, wavelength) or wavelength is None:
        return metadata
    if has_raw_pixels(old_start):
        return {**(metadata or {}), PHOTON_ENERGY_KEY: get_photon_energy({}, wavelength)}
    if "calibration_checksum" in source.metadata:
        warnings.warn(
            f"the frames of run {source.name} keep the photon counts of {source.metadata.get(PHOTON_ENERGY_KEY)} keV, "
            "so the new wavelength changes only the geometry",
            stacklevel=3,
        )
    return metadata


def warn_about_geometry_keys(metadata: Mapping[str, object]) -> None:
    for key in metadata:
        if any(part in "".join(filter(str.isalpha, str(key).lower())) for part in GEOMETRY_KEY_PARTS):
            warnings.warn(
                f"the metadata key {key!r:.100} does not change the geometry that programs and exports get; "
                "use --distance, --beam-center, --wavelength or `geometry=`",
                stacklevel=3,
            )
