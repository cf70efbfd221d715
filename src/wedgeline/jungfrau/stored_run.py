"""What a stored run records about its detector, and the conversion of the messages of a raw run."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.cbor import convert_to_builtins, replace_map_entries
from wedgeline.formats.compression import compress_array
from wedgeline.formats.image_format import CHANNEL_NAME, ImageEncoder, ImageFormat
from wedgeline.formats.pixel_validity import ENCODING_FIELD, require_pixel_mask
from wedgeline.formats.pixels import create_array_item, is_unsigned
from wedgeline.formats.stream_v2 import StartMessage, parse_image, parse_start
from wedgeline.formats.wedge_file import get_image_times
from wedgeline.jungfrau.calibration import Calibration
from wedgeline.jungfrau.conversion import COUNT_DTYPE, PHOTON_ENERGY_KEY, Converter, get_photon_energy
from wedgeline.protocol.records import Payload

MODULE_IDS_FIELD = "module_ids"  # In the start message.
DAQ_INFO_KEY = "daq_info"  # In the metadata of a frame.
EXPOSURE_LENGTH_KEY = "exposure_length"  # In the metadata of a frame.
OTHER_MODE_PORTS_KEY = "other_mode_ports"  # These ports of a frame have another readout mode than its `daq_info`.
OTHER_ENERGY_KEY = "other_photon_energy_kev"  # The header of a frame has stated this energy, which its run has not.


def get_module_ids(start: StartMessage | None) -> list[int | None]:
    """Return the `modId` of each module, with None for an unknown one."""
    values = start and start.fields.get(MODULE_IDS_FIELD)
    return [value if is_unsigned(value) else None for value in values] if isinstance(values, list) else []


def get_daq_info(frame_metadata: object) -> int:
    """Return the `detSpec3` of a frame. A frame without it has the detector's default settings, for which it is 0.

    Raise `InvalidRequestError` if the ports of the frame differ in their readout mode, since no calibration applies.
    """
    if isinstance(frame_metadata, Mapping) and (ports := frame_metadata.get(OTHER_MODE_PORTS_KEY)):
        raise InvalidRequestError(
            f"the ports {ports!r:.100} of the frame have another gain setting or storage cell than its first port"
        )
    value = frame_metadata.get(DAQ_INFO_KEY, 0) if isinstance(frame_metadata, Mapping) else 0
    if not is_unsigned(value):
        raise InvalidRequestError(f"{DAQ_INFO_KEY} of the frame's metadata is {value!r:.100}, expected an integer")
    return value


def get_exposure_length(frame_metadata: object) -> int:
    """Return the `expLength` of a frame, or 0 if it is unknown."""
    value = frame_metadata.get(EXPOSURE_LENGTH_KEY) if isinstance(frame_metadata, Mapping) else None
    return value if is_unsigned(value) else 0


def merge_user_data(metadata: Mapping[str, Any]) -> dict[str, Any]:
    """Return the entries of a run's metadata, and those of its `user_data` that they do not override."""
    user_data = metadata.get("user_data")
    return {**(user_data if isinstance(user_data, Mapping) else {}), **metadata}


def get_run_photon_energy(metadata: Mapping[str, Any], start: StartMessage | None) -> float:
    """Return keV from the run's metadata, or else from its `user_data`, or else from the start message's wavelength."""
    return get_photon_energy(merge_user_data(metadata), start.incident_wavelength if start else None)


class MessageConverter:
    """Turns the messages of a raw run into those of a run of photon counts."""

    def __init__(self, calibration: Calibration, photon_energy_kev: float) -> None:
        self._converter = Converter(calibration, photon_energy_kev)
        self._scope, self._pixel_mask = calibration.scope, calibration.pixel_mask
        self._photon_energy = photon_energy_kev

    def convert_start(self, payload: bytes) -> bytes:
        """Return the start message with the type of the counts, and with the calibration's mask added to its own."""
        start = parse_start(payload)
        stored_format = convert_to_builtins(start.fields.get("image_format"))
        shape = tuple(stored_format["shape"]) if stored_format else (start.image_size_y or 0, start.image_size_x or 0)
        self._scope.validate_detector(shape, get_module_ids(start))
        run_mask = require_pixel_mask(start, None, shape)
        mask = self._pixel_mask if run_mask is None else self._pixel_mask | run_mask
        mask_item = create_array_item(shape, mask.dtype, "bslz4", compress_array(mask))
        fields = dict.fromkeys([ENCODING_FIELD, "saturation_value", "underload_value", "error_value"])
        return replace_map_entries(
            memoryview(payload),
            {
                **fields,
                "image_dtype": COUNT_DTYPE.name,
                "image_format": stored_format and stored_format | {"dtype": COUNT_DTYPE.name, "compression": "bslz4"},
                "pixel_mask": {next(iter(start.channels), CHANNEL_NAME): mask_item},
                "pixel_mask_enabled": False,
            },
        )

    def convert_image(self, payload: Payload) -> bytes:
        message = parse_image(payload)
        pixels = message.get_channel()
        self._scope.validate_detector(pixels.shape)
        self._scope.validate_readout_mode(get_daq_info(message.metadata))
        self._scope.validate_exposure_length(get_exposure_length(message.metadata))
        self._validate_photon_energy(message.metadata)
        encoder = ImageEncoder(ImageFormat(pixels.shape, COUNT_DTYPE, channel=message.default_channel))
        header = encoder.encode_unvalidated_header(message.image_id, message.raw_metadata, **get_image_times(message))
        output = np.empty(encoder.get_max_message_size(header), np.uint8).data
        size = self._converter.compress_blocks(pixels.to_array(), output)
        return encoder.create_prefix(header, size) + output[:size]

    def _validate_photon_energy(self, frame_metadata: object) -> None:
        """The gateway records the energy in each frame whose header states another one than its run."""
        energy = frame_metadata.get(OTHER_ENERGY_KEY) if isinstance(frame_metadata, Mapping) else None
        if energy not in (None, self._photon_energy):
            raise InvalidRequestError(
                f"the frame was taken at {energy!r:.100} keV, but the run has {self._photon_energy:g} keV; reprocess "
                f"the run with that {PHOTON_ENERGY_KEY} and wavelength, and exclude the frames of other energies"
            )
