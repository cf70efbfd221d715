"""Parses the messages of one port of slsReceiver. No I/O.

An image is a JSON header and then the pixels of that port, which are one *piece* of a frame. The end of an acquisition
is a header alone, with `data` 0 and no frame count.
"""

import contextlib
import functools
import math
import re
import struct
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from wedgeline.errors import ProtocolError
from wedgeline.gateway.messages import MessageRejected
from wedgeline.jungfrau.conversion import RAW_DTYPE
from wedgeline.jungfrau.detector import MODULE_SHAPE, PADDING_VALUE
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Payload, compute_checksum

JUNGFRAU_TYPE = 3
DETECTOR_TYPES = {1: "EIGER", 2: "GOTTHARD", 4: "CHIPTESTBOARD", 5: "MOENCH", 6: "MYTHEN3", 7: "GOTTHARD2"}
MODULE_ROW_COUNT, COLUMN_COUNT = MODULE_SHAPE
ROWS_PER_PACKET = 4
MAX_MODULE_COUNT = 64
MAX_HEADER_SIZE = 64 << 10
PROGRESS_DIGIT_COUNT = 6
# An end message begins with one of these, in slsDetectorPackage 6 to 10.0. No image's header does.
_BLANK_END_PREFIXES = (b'{"jsonversion":4, "bitmode":0', b'{"jsonversion":5, "bitmode":0')
# slsReceiver does not escape these texts, which users choose, so they are not JSON.
_FILE_NAME = re.compile(rb'"fname":".*?", (?="data":)', re.DOTALL)
_PARAMETERS = re.compile(rb', "addJsonHeader": \{"(.*)" \} (?=, "rx_roi"|\}\s*$)', re.DOTALL)

_Unsigned = Annotated[int, msgspec.Meta(ge=0)]


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """The ports of a detector. The stored image is the stack of their pieces, column by column."""

    column_count: int
    row_count: int
    piece_row_count: int

    @property
    def port_count(self) -> int:
        return self.column_count * self.row_count

    @property
    def ports_per_module(self) -> int:
        return MODULE_ROW_COUNT // self.piece_row_count

    @property
    def image_shape(self) -> tuple[int, int, int]:
        return self.port_count // self.ports_per_module, *MODULE_SHAPE


class Header(msgspec.Struct, rename="camel", kw_only=True):
    data: int
    det_type: int
    bitmode: int
    detshape: tuple[_Unsigned, _Unsigned]  # The numbers of ports in x and in y.
    shape: tuple[int, int]  # The numbers of pixels in x and in y.
    size: int
    row: _Unsigned
    column: _Unsigned
    frame_number: _Unsigned
    frame_index: _Unsigned
    packet_number: _Unsigned
    progress: float = 0.0
    timestamp: _Unsigned = 0
    bunch_id: _Unsigned = msgspec.field(default=0, name="detSpec1")
    daq_info: _Unsigned = msgspec.field(default=0, name="detSpec3")
    # Up to slsDetectorPackage 6, those two fields have these names, and `progress` has six decimals.
    old_bunch_id: _Unsigned = msgspec.field(default=0, name="bunchId")
    old_daq_info: _Unsigned | None = msgspec.field(default=None, name="debug")
    exposure_length: _Unsigned = msgspec.field(default=0, name="expLength")
    mod_id: _Unsigned | None = None
    file_index: int = 0
    add_json_header: dict[str, Any] = {}

    @property
    def origin(self) -> int:
        """The first `frameNumber` that this port has received in the acquisition."""
        return self.frame_number - self.frame_index

    @property
    def is_padding(self) -> bool:
        """Whether slsReceiver has made up the image, of which no packet arrived. The detector's fields are then 0."""
        return self.packet_number == 0

    @property
    def layout(self) -> Layout:
        return Layout(*self.detshape, self.shape[1])

    @property
    def port_index(self) -> int:
        return self.column * self.detshape[1] + self.row

    def list_end_prefixes(self) -> tuple[bytes, ...]:
        """Return the prefixes of which one matches the end message of this image's acquisition, and none an image.

        From slsDetectorPackage 10.1 on, the first field in which that message differs from an image is `acqIndex`.
        """
        prefix = (
            f'{{"jsonversion":5, "bitmode":{self.bitmode}, "fileIndex":{self.file_index}, '
            f'"detshape":{list(self.detshape)}, "shape":{list(self.shape)}, "size":{self.size}, "acqIndex":0,'
        )
        return *_BLANK_END_PREFIXES, prefix.encode()

    def find_armed_counts(self) -> tuple[int, int] | None:
        """Return the lowest and the highest armed number of frames that agree with the rounded `progress`."""
        if not 10.0**-PROGRESS_DIGIT_COUNT <= self.progress < math.inf:
            return None
        tolerance = 10.0 ** (math.floor(math.log10(self.progress)) + 1 - PROGRESS_DIGIT_COUNT) / 2
        if self.old_daq_info is not None:
            tolerance = 10.0**-PROGRESS_DIGIT_COUNT / 2
        lowest = math.ceil(100 * (self.frame_index + 1) / (self.progress + tolerance))
        highest = math.floor(100 * (self.frame_index + 1) / (self.progress - tolerance))
        return (lowest, highest) if lowest <= highest <= MAX_FRAME_COUNT else None


class ImageReceived(NamedTuple):
    header: Header
    pixels: Payload
    checksum: int | None = None  # Only a port's first image of an acquisition has one. It identifies the exposure.


class EndReceived(NamedTuple):
    pass


class _MessageKind(msgspec.Struct):
    data: int | None = None
    htype: str | None = None


_decode_header = msgspec.json.Decoder(Header).decode
_decode_kind = msgspec.json.Decoder(_MessageKind).decode
_DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)


def parse_header(part: Payload) -> Header | None:
    """Return None for the end of an acquisition. Raise `ProtocolError` unless it is that or a JUNGFRAU's header."""
    if len(part) > MAX_HEADER_SIZE:
        raise ProtocolError(f"a part of {len(part)} bytes has no header, expected the JSON header of slsReceiver first")
    text, parameters = _FILE_NAME.sub(b"", part, 1), None
    if match := _PARAMETERS.search(text):
        text, parameters = text[: match.start()] + text[match.end() :], _parse_parameters(match[1])
    try:
        header = _decode_header(text)
    except _DECODE_ERRORS as error:
        with contextlib.suppress(*_DECODE_ERRORS):
            if (kind := _decode_kind(text)).data == 0:
                return None
            if kind.htype is not None:
                message = "the header has htype, so it is not from slsReceiver; use the ports that `rx_zmqport` names"
                raise ProtocolError(message) from None
        raise ProtocolError(f"the header is not one of slsReceiver: {error}") from None
    if header.data == 0:
        return None
    if header.old_daq_info is not None:
        header.bunch_id, header.daq_info = header.old_bunch_id, header.old_daq_info
    _validate_header(header)
    header.add_json_header = parameters or header.add_json_header
    return header


@functools.lru_cache(maxsize=4)
def _parse_parameters(entries: bytes) -> dict[str, Any]:
    """`entries` is the content of `addJsonHeader`, without its first and its last quotation mark."""
    try:
        text = entries.decode()
    except UnicodeDecodeError:
        text = entries.decode("latin-1")
    pairs = (entry.partition('":"') for entry in re.split(r'", "(?=[^"]*":")', text))
    return {key: value for key, _, value in pairs}


def _validate_header(header: Header) -> None:
    if header.det_type != JUNGFRAU_TYPE:
        name = DETECTOR_TYPES.get(header.det_type, "unknown")
        raise ProtocolError(f"detType is {header.det_type} ({name}), expected {JUNGFRAU_TYPE} (JUNGFRAU)")
    if header.bitmode != 8 * RAW_DTYPE.itemsize:
        raise ProtocolError(f"bitmode is {header.bitmode}, expected {8 * RAW_DTYPE.itemsize}")
    if header.shape not in ((COLUMN_COUNT, MODULE_ROW_COUNT), (COLUMN_COUNT, MODULE_ROW_COUNT // 2)):
        raise ProtocolError(f"shape is {list(header.shape)}, expected [1024, 512] or [1024, 256]")
    if header.size != (size := math.prod(header.shape) * RAW_DTYPE.itemsize):
        raise ProtocolError(f"size is {header.size}, expected {size} for the shape {list(header.shape)}")
    (column_count, row_count), ports_per_module = header.detshape, MODULE_ROW_COUNT // header.shape[1]
    if row_count % ports_per_module or column_count * row_count > MAX_MODULE_COUNT * ports_per_module:
        raise ProtocolError(
            f"detshape is {list(header.detshape)}, expected the ports of at most {MAX_MODULE_COUNT} whole modules"
        )
    if header.column >= column_count or header.row >= row_count:
        raise ProtocolError(
            f"column is {header.column} and row is {header.row}, expected a position in {list(header.detshape)}"
        )
    if header.frame_index > min(header.frame_number, MAX_FRAME_COUNT - 1):
        raise ProtocolError(
            f"frameIndex is {header.frame_index}, expected at most frameNumber ({header.frame_number}) and "
            f"below {MAX_FRAME_COUNT}"
        )
    values = header.frame_number, header.timestamp, header.exposure_length, header.bunch_id, header.daq_info
    if max(*values, header.mod_id or 0) >> 64:
        raise ProtocolError("frameNumber, timestamp, expLength, detSpec1, detSpec3 or modId exceeds 64 bits")


class PortParser:
    """Joins each header with its pixels. Each invalid message gives one rejection, and costs no other message."""

    def __init__(self) -> None:
        self._header: Header | None = None  # The next part should be the pixels of this header.
        self._follows_rejected_header = False

    def reset(self) -> None:
        """Call when the next part is not the successor of the previous one."""
        self._header, self._follows_rejected_header = None, False

    def parse_part(self, part: Payload) -> list[ImageReceived | EndReceived | MessageRejected]:
        header, follows_rejected_header = self._header, self._follows_rejected_header
        self.reset()
        if header is not None and len(part) == header.size:
            return [ImageReceived(header, part, None if header.frame_index else _compute_identity(header, part))]
        events: list[ImageReceived | EndReceived | MessageRejected] = []
        is_json = len(part) <= MAX_HEADER_SIZE and part[:2] == b'{"'
        if header is not None:
            size = 0 if is_json else len(part)
            error = f"frameNumber {header.frame_number} has {size} bytes of pixels, expected {header.size}"
            events.append(MessageRejected(size, error))
        if (header is not None or follows_rejected_header) and not is_json:
            return events
        try:
            if (header := parse_header(part)) is None:
                events.append(EndReceived())
            self._header = header
        except ProtocolError as error:
            events.append(MessageRejected(len(part), str(error)))
            self._follows_rejected_header = len(part) <= MAX_HEADER_SIZE
        return events


def _compute_identity(header: Header, pixels: Payload) -> int:
    return compute_checksum(struct.pack("<3Q", compute_checksum(pixels), header.timestamp, header.bunch_id))


def count_missing_rows(header: Header, pixels: NDArray[np.uint16]) -> int:
    """Return how many rows of `pixels` are padding, or the number of all rows if the lost ones are unknown.

    With `rx_padding 0`, the rows of a lost packet keep the pixels of an earlier frame, and nothing identifies them.
    """
    row_count = header.shape[1]
    if (lost_row_count := row_count - header.packet_number * ROWS_PER_PACKET) <= 0:
        return 0
    packets = pixels.reshape(row_count // ROWS_PER_PACKET, -1)
    padded_row_count = ROWS_PER_PACKET * int(np.count_nonzero(packets.min(axis=1) == PADDING_VALUE))
    return padded_row_count if padded_row_count >= lost_row_count else row_count
