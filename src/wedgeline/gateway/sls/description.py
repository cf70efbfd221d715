"""Describes an acquisition as a start message, and decides whether its pixels are converted. No I/O but the log."""

import functools
import logging
import secrets
from datetime import UTC, datetime
from typing import Any

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.cbor import replace_map_entries
from wedgeline.formats.continuation import SIDE_SOURCE
from wedgeline.formats.geometry import Geometry
from wedgeline.formats.geometry_correction import ENERGY_WAVELENGTH_PRODUCT
from wedgeline.formats.image_format import ImageFormat
from wedgeline.formats.pixel_validity import ENCODING_FIELD, RAW_JUNGFRAU_ENCODING
from wedgeline.formats.stream_v2 import SeriesKey, parse_start
from wedgeline.gateway.series import FIRST_RECEIVED_ID_KEY, UNCONVERTED_PART_KEY, SeriesStart
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.sls.calibration_store import CalibrationStore, get_run_name
from wedgeline.gateway.sls.continuation import EarlierRunLookup, continue_acquisition
from wedgeline.gateway.sls.detector_files import DetectorFiles, LoadedCalibration, WatchedFile, validate_geometry_shape
from wedgeline.gateway.sls.messages import AcquisitionInfo, ReserveSideIds
from wedgeline.gateway.sls.sequences import Acquisition
from wedgeline.gateway.sls.tracker import Description
from wedgeline.gateway.user_data import STORE_ONLY_KEY, is_store_only
from wedgeline.jungfrau.attachments import split_calibration
from wedgeline.jungfrau.calibration import Calibration
from wedgeline.jungfrau.conversion import COUNT_DTYPE, PHOTON_ENERGY_KEY, RAW_DTYPE, get_photon_energy
from wedgeline.protocol.duplicates import FIRST_CHECKSUMS_KEY
from wedgeline.protocol.records import Payload, compute_checksum, format_ranges

logger = logging.getLogger(__name__)


def _validate_calibration(
    loaded: LoadedCalibration, acquisition: Acquisition, module_ids: list[int | None]
) -> LoadedCalibration:
    loaded.calibration.validate_detector(acquisition.layout.image_shape, module_ids)
    for member in acquisition.members.values():
        loaded.calibration.validate_readout_mode(member.start.daq_info)
        loaded.calibration.scope.validate_exposure_length(member.start.exposure_length)
    return loaded


@functools.lru_cache(maxsize=4)
def _encode_format(shape: tuple[int, ...], calibration: Calibration | None, geometry: Geometry | None) -> bytes:
    dtype, pixel_mask = (COUNT_DTYPE, calibration.pixel_mask) if calibration else (RAW_DTYPE, None)
    return ImageFormat(shape, dtype, pixel_mask=pixel_mask, geometry=geometry).encode_start()


def _describe_unconverted_part(
    shape: tuple[int, ...], geometry: Geometry | None, start_fields: dict[str, Any], energy: float | None, error: str
) -> SeriesStart:
    """Describe the series for the raw pieces of the converted acquisition that has `start_fields`."""
    unique_id = secrets.token_hex(8)
    own_fields = {"series_unique_id": unique_id, "number_of_images": None, ENCODING_FIELD: RAW_JUNGFRAU_ENCODING}
    payload = replace_map_entries(memoryview(_encode_format(shape, None, geometry)), start_fields | own_fields)
    metadata = {
        UNCONVERTED_PART_KEY: start_fields["series_unique_id"],
        "conversion_error": error,
        PHOTON_ENERGY_KEY: energy,
    }
    fields = {"event": "not_converted", "series_id": start_fields["series_id"], "error": error}
    logger.error("pieces that the calibration does not fit are stored raw, in a run of their own", extra=fields)
    return SeriesStart(parse_start(payload), payload, unique_id, metadata)


def describe_side_run(request: ReserveSideIds, calibration: LoadedCalibration | None) -> SeriesStart:
    layout, key = request.format.layout, SeriesKey(secrets.token_hex(8), request.first_frame_number)
    start_fields = {
        **key._asdict(),
        "arm_date": datetime.now(UTC),
        "detector_description": "JUNGFRAU",
        "port_shape": [layout.column_count, layout.row_count],
        "user_data": {STORE_ONLY_KEY: True},
        ENCODING_FIELD: None if calibration else RAW_JUNGFRAU_ENCODING,
    }
    format_payload = _encode_format(layout.image_shape, calibration and calibration.calibration, None)
    payload = replace_map_entries(memoryview(format_payload), start_fields)
    metadata: dict[str, Any] = {"source": SIDE_SOURCE}
    if calibration:
        metadata["calibration_checksum"] = f"{calibration.checksum:016x}"
        metadata[PHOTON_ENERGY_KEY] = request.format.photon_energy
    attachments = split_calibration(calibration.payload) if calibration else {}
    return SeriesStart(parse_start(payload), payload, str(key.series_unique_id), metadata, attachments)


class AcquisitionDescriber:
    def __init__(
        self,
        settings: GatewaySettings,
        lookup: EarlierRunLookup,
        store: CalibrationStore,
        calibration_file: WatchedFile[LoadedCalibration] | None,
        geometry_file: WatchedFile[Geometry] | None,
    ) -> None:
        self._settings, self._calibration_file, self._geometry_file = settings, calibration_file, geometry_file
        self._lookup, self._store, self._gateway_id = lookup, store, secrets.token_hex(8)
        self.skipped_number_count = 0
        files = self.get_files()
        if files.calibration:  # This checks the files against each other, and compiles the kernels.
            calibration = files.calibration.get_content().calibration
            geometry = files.geometry and validate_geometry_shape(files.geometry.get_content(), calibration.shape)
            _encode_format(calibration.shape, calibration, geometry)
        _encode_format((1, 1, 1), None, None)
        if PHOTON_ENERGY_KEY in settings.metadata:
            get_photon_energy(settings.metadata, None)

    def get_files(self) -> DetectorFiles:
        calibration_file, geometry_file = self._calibration_file, self._geometry_file
        return DetectorFiles(
            calibration_file.get_snapshot() if calibration_file else None,
            geometry_file.get_snapshot() if geometry_file else None,
        )

    def describe_acquisition(self, acquisition: Acquisition) -> Description:
        files = min(acquisition.members.values(), key=lambda member: member.arrival_time).files
        members = sorted(acquisition.members.values(), key=lambda member: member.start.port_index)
        layout, first_frame_number = acquisition.layout, acquisition.first_frame_number
        if 2 * len(members) <= layout.port_count:
            message = "an acquisition begins on at most half of the ports; the others are dead, late or unmatched"
            endpoints = [member.port.endpoint for member in members]
            logger.warning(
                message, extra={"event": "few_ports", "series_id": first_frame_number, "endpoints": endpoints}
            )
        parameters = {key: value for member in reversed(members) for key, value in member.start.parameters.items()}
        armed_count = next(filter(None, (member.start.armed_count for member in members)), None)
        module_ids: list[int | None] = [None] * layout.image_shape[0]
        for member in members:
            module_ids[member.start.port_index // layout.ports_per_module] = member.start.module_id
        checksums = {each.start.port_index: f"{each.start.checksum:016x}" for each in members if each.start.checksum}
        metadata: dict[str, Any] = {
            "may_repeat_frame_numbers": any(member.may_repeat_numbers for member in members),
            "gateway_id": self._gateway_id,
            "earlier_run_id": self._lookup.earlier_run_id,
            FIRST_CHECKSUMS_KEY: [checksums.get(index) for index in range(layout.port_count)],
        }
        if numbers := acquisition.skipped_numbers:
            metadata["skipped_frame_numbers"] = [numbers[0], numbers[-1]]
            self.skipped_number_count += len(numbers)
            message = "frames before this acquisition have reached no port, unless nextframenumber skipped them"
            logger.error(message, extra={"event": "skipped_frame_numbers", "frame_numbers": format_ranges([numbers])})
        geometry, calibration, energy = _select_geometry(files, layout.image_shape, metadata), None, None
        is_processed = not is_store_only({"user_data": parameters})
        try:
            energy, geometry = self._select_energy(parameters, geometry)
            if files.calibration and is_processed:
                calibration = _validate_calibration(files.calibration.get_content(), acquisition, module_ids)
                metadata["calibration_checksum"] = f"{calibration.checksum:016x}"
        except InvalidRequestError as error:
            if is_processed:
                metadata["conversion_error"] = str(error)
                fields = {"event": "not_converted", "series_id": first_frame_number, "error": str(error)}
                logger.error("the acquisition is stored with raw pixels", extra=fields)
        if energy is not None:
            metadata[PHOTON_ENERGY_KEY] = energy
        checksum = calibration and calibration.checksum
        stated_energy = parameters.get(PHOTON_ENERGY_KEY)
        identity = first_frame_number, layout, checksum, energy, geometry, parameters, members[0].start.file_index
        fingerprint = f"{compute_checksum(msgspec.msgpack.encode(identity)):016x}"
        first_image_id = min(member.start.first_frame_number for member in members) - first_frame_number
        key, is_resumed, clocks = SeriesKey(secrets.token_hex(8), first_frame_number), False, None
        if first_image_id > 0 and all(member.ordinal == 1 for member in members):  # It has preceded the subscription.
            is_complete = self._lookup.is_complete  # It is read first, because the lookup sets it last.
            earlier_runs = self._lookup.find_continued_runs(acquisition)
            clocks = continue_acquisition(acquisition, parameters, next(iter(earlier_runs.values()), None), is_complete)
            if earlier_runs:  # Their gateways may still be running.
                metadata["earlier_run_id"] = min(metadata["earlier_run_id"], min(earlier_runs) - 1)
            if earlier_runs or not acquisition.number:
                metadata[FIRST_RECEIVED_ID_KEY] = first_image_id
            run = None if acquisition.number else self._lookup.resumable_run
            if run and run.is_continued_by(fingerprint, first_image_id):
                key, is_resumed = run.key, True
        info = AcquisitionInfo(
            acquisition.number, first_frame_number, layout, checksum, energy or 0.0, stated_energy, armed_count, clocks
        )
        start_fields = {
            **key._asdict(),
            "arm_date": datetime.now(UTC),
            "number_of_images": armed_count,
            "detector_description": "JUNGFRAU",
            "module_ids": module_ids,
            "port_shape": [layout.column_count, layout.row_count],
            "user_data": parameters or None,
            ENCODING_FIELD: None if calibration else RAW_JUNGFRAU_ENCODING,
        }
        describe_raw = functools.partial(_describe_unconverted_part, layout.image_shape, geometry, start_fields, energy)
        format_payload = _encode_format(layout.image_shape, calibration and calibration.calibration, geometry)
        payload = replace_map_entries(memoryview(format_payload), start_fields)
        attachments: dict[str, Payload] = {}
        on_created = None
        if calibration and self._store.needs_attachment(calibration, armed_count):
            attachments = split_calibration(calibration.payload)
        elif calibration:
            metadata["calibration_run"] = get_run_name(calibration)
            on_created = functools.partial(self._store.request_check, calibration)
        start = SeriesStart(parse_start(payload), payload, fingerprint, metadata, attachments, on_created)
        return Description(info, key, start, armed_count, calibration, describe_raw, is_resumed)

    def _select_energy(
        self, parameters: dict[str, Any], geometry: Geometry | None
    ) -> tuple[float | None, Geometry | None]:
        """Return the photon energy, unless it is neither known nor needed, and `geometry` with its wavelength."""
        if PHOTON_ENERGY_KEY in (entries := {**self._settings.metadata, **parameters}):
            energy = get_photon_energy(entries, None)
            wavelength = ENERGY_WAVELENGTH_PRODUCT / 1000 / energy
            return energy, geometry and msgspec.structs.replace(geometry, wavelength=wavelength)
        if geometry or self._calibration_file:
            return get_photon_energy({}, geometry.wavelength if geometry else None), geometry
        return None, None


def _select_geometry(files: DetectorFiles, shape: tuple[int, ...], metadata: dict[str, Any]) -> Geometry | None:
    """If the geometry file is unusable for `shape`, return None and add the cause to `metadata`."""
    try:
        return validate_geometry_shape(files.geometry.get_content(), shape) if files.geometry else None
    except InvalidRequestError as error:
        metadata["geometry_error"] = str(error)
        message = "the run is saved without a geometry; add one with `wedgeline run reprocess`"
        logger.error(message, extra={"event": "wrong_geometry", "error": str(error)})
        return None
