"""Compresses the piece of one port, and joins the pieces of a frame into a stored image message.

A piece starts at a multiple of the codec's block size, because the image is a stack of whole rows of modules. So the
blocks of the pieces, in the order of their ports, are the bslz4 chunk of the image.

A piece to which the calibration of its acquisition does not apply stays raw, and has the cause as `conversion_error`.
An image has one pixel type, so the raw pieces of such a frame form an image of their own.
"""

import contextlib
import functools
import threading
from collections import deque
from collections.abc import Iterable
from typing import Any

import numpy as np

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.compression import compress_blocks, get_max_blocks_size
from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.gateway.sls.assembly import Frame
from wedgeline.gateway.sls.header import COLUMN_COUNT, MODULE_ROW_COUNT, Header, Layout, count_missing_rows
from wedgeline.gateway.sls.messages import AcquisitionInfo, Piece, SetCalibration, SideFormat
from wedgeline.gateway.user_data import is_store_only
from wedgeline.jungfrau.calibration import Calibration, decode_calibration, encode_calibration
from wedgeline.jungfrau.conversion import (
    COUNT_DTYPE,
    INVALID_COUNT,
    PHOTON_ENERGY_KEY,
    RAW_DTYPE,
    Converter,
    get_photon_energy,
)
from wedgeline.jungfrau.detector import GAIN_CODES, PADDING_VALUE, ReadoutMode
from wedgeline.jungfrau.stored_run import EXPOSURE_LENGTH_KEY, OTHER_ENERGY_KEY, OTHER_MODE_PORTS_KEY
from wedgeline.protocol.records import Payload, compute_checksum
from wedgeline.sender.pool import FramePool

MAX_BLOCKS_SIZE = get_max_blocks_size(MODULE_ROW_COUNT * COLUMN_COUNT * RAW_DTYPE.itemsize)
# These are the vendor's names of the gain modes, by the bits of `detSpec3` that force or fix a gain stage.
GAIN_MODES = {
    0: "dynamic",
    0x1000: "forceswitchg1",
    0x3000: "forceswitchg2",
    0x02: "fixg1",
    0x06: "fixg2",
    0x10: "fixg0",
}
GAIN_MODE_BITS = 0x3016


class PieceEncoder:
    """The encoder is thread-safe. Its constructor compiles the kernels, for which no image must wait."""

    def __init__(self) -> None:
        planes = np.ones((len(GAIN_CODES), 1, COLUMN_COUNT), np.float32)
        calibration = Calibration(planes, planes, planes, np.zeros(planes.shape[1:], np.uint32))
        Converter(decode_calibration(encode_calibration(calibration)), 1.0)
        load_image_kernels()
        self._payloads: dict[tuple[int, int], bytes] = {}  # The keys are a calibration id and a module index.
        self._lock = threading.Lock()
        self._create_converter = functools.lru_cache(maxsize=2)(self._load_converter)

    def add_calibration(self, message: SetCalibration, needed_ids: set[int | None]) -> None:
        """Forget the earlier calibrations, except those with `needed_ids`."""
        payloads = {key: payload for key, payload in self._payloads.items() if key[0] in needed_ids}
        self._payloads = payloads | {(message.calibration_id, message.module_index): message.payload}

    def encode_piece(
        self, info: AcquisitionInfo, image_id: int, header: Header, pixels: Payload, scratch: memoryview
    ) -> tuple[Piece, bytes]:
        """`scratch` has `MAX_BLOCKS_SIZE` bytes."""
        raw, port_index = np.frombuffer(pixels, RAW_DTYPE), header.port_index
        try:
            converter, conversion_error = self._select_converter(info, header), None
        except InvalidRequestError as error:
            converter, conversion_error = None, f"frameNumber {header.frame_number} on port {port_index}: {error}"
        if (missing_row_count := count_missing_rows(header, raw)) == info.layout.piece_row_count:
            size = 0
        elif converter is None:
            size = compress_blocks(raw, scratch)
        else:
            size = converter.compress_blocks(raw, scratch)
        blocks = bytes(scratch[:size])
        facts = missing_row_count, header.bunch_id, header.timestamp, header.daq_info, conversion_error
        checksum, other_energy = compute_checksum(blocks), _find_other_energy(info, header)
        return Piece(
            info,
            port_index,
            image_id,
            size,
            checksum,
            *facts,
            other_energy=other_energy,
            exposure_length=header.exposure_length,
        ), blocks

    def _select_converter(self, info: AcquisitionInfo, header: Header) -> Converter | None:
        """Return None for a raw acquisition. Raise `InvalidRequestError` if the calibration does not apply."""
        if info.calibration_id is None:
            return None
        _validate_parameters(info, header)
        with self._lock:
            calibration, converter = self._create_converter(
                info.calibration_id, info.photon_energy, info.layout, header.port_index
            )
        calibration.validate_detector(calibration.shape, [header.mod_id])  # The leader has not seen a late port's.
        calibration.validate_readout_mode(header.daq_info)
        calibration.scope.validate_exposure_length(header.exposure_length)
        return converter

    def _load_converter(
        self, calibration_id: int, photon_energy: float, layout: Layout, port_index: int
    ) -> tuple[Calibration, Converter]:
        module_index, piece_index = divmod(port_index, layout.ports_per_module)
        rows = range(piece_index * layout.piece_row_count, (piece_index + 1) * layout.piece_row_count)
        calibration = decode_calibration(self._payloads[calibration_id, module_index])
        return calibration, Converter(calibration.select_rows(rows), photon_energy)


def _get_stated_energy(header: Header) -> str | None:
    return None if (value := header.add_json_header.get(PHOTON_ENERGY_KEY)) is None else str(value)


def _find_other_energy(info: AcquisitionInfo, header: Header) -> float | None:
    """Return the photon energy that `header` states, if it is valid and is not that of the acquisition."""
    if _get_stated_energy(header) != info.stated_energy:
        with contextlib.suppress(InvalidRequestError):
            energy = get_photon_energy(header.add_json_header, None)
            return None if energy == info.photon_energy else energy
    return None


def _validate_parameters(info: AcquisitionInfo, header: Header) -> None:
    """Raise `InvalidRequestError` if `rx_jsonpara` has changed so that the conversion of `info` does not apply."""
    parameters, stated_energy = header.add_json_header, _get_stated_energy(header)
    if is_store_only({"user_data": parameters}):
        raise InvalidRequestError("rx_jsonpara has set store_only within the acquisition")
    if stated_energy != info.stated_energy and (
        stated_energy is None or get_photon_energy(parameters, None) != info.photon_energy
    ):
        raise InvalidRequestError(
            f"{PHOTON_ENERGY_KEY} is {stated_energy or 'no longer set'}, "
            f"but the acquisition is converted with {info.photon_energy:g} keV"
        )


@functools.cache
def _create_image_encoder(layout: Layout, is_converted: bool) -> tuple[ImageEncoder, bytes]:
    """Return the encoder, and the blocks of a piece in which every pixel is invalid."""
    dtype, marker = (COUNT_DTYPE, INVALID_COUNT) if is_converted else (RAW_DTYPE, PADDING_VALUE)
    output = memoryview(bytearray(MAX_BLOCKS_SIZE))
    size = compress_blocks(np.full(layout.piece_row_count * COLUMN_COUNT, marker, dtype), output)
    return ImageEncoder(ImageFormat(layout.image_shape, dtype)), bytes(output[:size])


def load_image_kernels() -> None:
    _create_image_encoder(Layout(1, 1, MODULE_ROW_COUNT), False)


def split_frames(frames: Iterable[Frame]) -> deque[Frame]:
    """Return `frames`, with two in place of each that has pieces both with and without a `conversion_error`."""
    parts: deque[Frame] = deque()
    for frame in frames:
        if raw_pieces := {index: entry for index, entry in frame.pieces.items() if entry[0].conversion_error}:
            converted_pieces = {index: entry for index, entry in frame.pieces.items() if index not in raw_pieces}
            parts.extend(frame._replace(pieces=pieces) for pieces in (converted_pieces, raw_pieces) if pieces)
        else:
            parts.append(frame)
    return parts


def get_conversion_error(frame: Frame) -> str | None:
    """Return why the pieces of `frame`, which `split_frames` has returned, are raw in a converted acquisition."""
    return frame.pieces[min(frame.pieces)][0].conversion_error


def get_side_format(piece: Piece) -> SideFormat:
    info = piece.acquisition
    if info.calibration_id is None or piece.conversion_error:
        return SideFormat(info.layout)
    return SideFormat(info.layout, info.calibration_id, info.photon_energy)


def encode_frame(frame: Frame, pool: FramePool) -> tuple[memoryview, int]:
    """Return the image message of `frame`, in which the absent pieces are masked, and its number of missing rows."""
    info, layout = frame.acquisition, frame.acquisition.layout
    is_converted = info.calibration_id is not None and get_conversion_error(frame) is None
    encoder, masked_blocks = _create_image_encoder(layout, is_converted)
    parts: list[Payload] = [masked_blocks] * layout.port_count
    missing_row_counts = [layout.piece_row_count] * layout.port_count
    for port_index, (piece, blocks) in frame.pieces.items():
        parts[port_index], missing_row_counts[port_index] = blocks or masked_blocks, piece.missing_row_count
    first_piece, _ = frame.pieces[min(frame.pieces)]
    daq_info, missing_row_count = first_piece.daq_info, sum(missing_row_counts)
    metadata: dict[str, Any] = {
        "bunch_id": max(piece.bunch_id for piece, _ in frame.pieces.values()),
        "daq_info": daq_info,
        "detector_frame_number": info.first_frame_number + first_piece.image_id,
        "event_code": daq_info >> 16 & 0xFF,
        "gain_mode": GAIN_MODES.get(daq_info & GAIN_MODE_BITS, "unknown"),
        "missing_row_count": missing_row_count,
        "timestamp": first_piece.timestamp,
    }
    if len({piece.daq_info for piece, _ in frame.pieces.values()}) > 1:
        modes = {index: ReadoutMode.from_daq_info(piece.daq_info) for index, (piece, _) in frame.pieces.items()}
        if other_ports := sorted(index for index, mode in modes.items() if mode != modes[first_piece.port_index]):
            metadata[OTHER_MODE_PORTS_KEY] = other_ports
    if energy := next(filter(None, (piece.other_energy for piece, _ in frame.pieces.values())), None):
        metadata[OTHER_ENERGY_KEY] = energy
    if first_piece.exposure_length:
        metadata[EXPOSURE_LENGTH_KEY] = first_piece.exposure_length
    metadata.update(frame.exposure_metadata)
    if first_piece.side_reason:
        metadata["port_index"], metadata["side_reason"] = first_piece.port_index, first_piece.side_reason
        metadata["first_frame_number"] = info.first_frame_number + first_piece.origin_id
    if first_piece.parameters:
        metadata["rx_jsonpara"] = first_piece.parameters
    if missing_row_count:
        metadata["incomplete_ports"] = [index for index, count in enumerate(missing_row_counts) if count]
    blocks_size = sum(map(len, parts))
    prefix = encoder.create_prefix(encoder.encode_unvalidated_header(frame.image_id, metadata), blocks_size)
    message, offset = pool.allocate_buffer(len(prefix) + blocks_size), 0
    for part in (prefix, *parts):
        message[offset : (offset := offset + len(part))] = part
    return message, missing_row_count
