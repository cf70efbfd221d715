"""One wedge as one HDF5 file, from which every frame can be restored byte for byte.

The pixel bytes of a Stream V2 image become HDF5 chunks as they are, one for each channel. The rest of the message goes
to `BYTES_PATH`. So does the whole of any other frame, including an image that cannot be parsed or whose channels differ
from those of the file. An image that differs only in compression is stored whole, and also recompressed into the image
datasets. Image `i` of a dataset is frame `first_frame + i`, and an unwritten one reads as the mask value.

| Dataset | Content |
|---|---|
| `/entry/frames/index` | One row of `INDEX_DTYPE` for each frame. `offset` is where its part of `bytes` starts |
| `/entry/frames/chunk_offsets` | For each row and channel, the offset at which the chunk was cut from the frame, or 0 |
| `/entry/frames/stubs` | CBOR: a `FrameStub` for each frame whose pixels were left out. Its metadata has a row too |
"""

import io
import math
from collections import Counter, deque
from collections.abc import Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

import cbor2
import msgspec
import numpy as np

from wedgeline.errors import ProtocolError
from wedgeline.formats.compression import get_address, get_filter
from wedgeline.formats.frame_metadata import (
    METADATA_PATH,
    MetadataCollector,
    MetadataTable,
    read_metadata,
    write_metadata,
)
from wedgeline.formats.hdf5 import create_file, create_group, h5py, write_field
from wedgeline.formats.nxmx import Channel, get_array_types, get_channel_path, write_entry, write_times
from wedgeline.formats.stream_v2 import ImageMessage, StartMessage, parse_image
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import ROW_FIELDS, Payload, Row, compute_checksum

if TYPE_CHECKING:
    from numpy.typing import NDArray

FORMAT_VERSION = 1
FRAMES_PATH = "/entry/frames"
BYTES_PATH = f"{FRAMES_PATH}/bytes"
STUBS_PATH = f"{FRAMES_PATH}/stubs"
INDEX_DTYPE = np.dtype([*ROW_FIELDS, ("offset", "<u8"), ("is_image", "u1")])
TIME_FIELDS = ("start_time", "stop_time", "real_time")
BYTES_CHUNK_SIZE = 256 << 10
APPEND_SIZE = 1 << 20  # Smaller parts are joined, because each h5py call costs about 0.1 ms.
# The channels of a file are the most common ones among its first frames, so that one odd image masks no other.
MIN_SAMPLE_FRAME_COUNT = 3
MIN_SAMPLE_SIZE = 32 << 20
MAX_SAMPLE_FRAME_COUNT = 1000
# What h5py and the decoding of an index raise for a truncated or overwritten file.
CORRUPTION_ERRORS = (OSError, RuntimeError, LookupError, ValueError, TypeError, msgspec.DecodeError)


class FileOrigin(NamedTuple):
    """The frame set, and its cluster, whose frames a file holds."""

    registry_id: str
    frame_set_id: int


class FrameStub(NamedTuple):
    """What the archive keeps of a frame that is no hit."""

    number: int
    size: int
    checksum: int
    metadata: object

    @classmethod
    def create(cls, number: int, payload: bytes) -> "FrameStub":
        image = _parse_frame(number, payload).image
        return cls(number, len(payload), compute_checksum(payload), image.metadata if image else {})

    @property
    def row(self) -> Row:
        return self.number, self.size, self.checksum


@dataclass(frozen=True)
class WedgeContents:
    first_frame: int
    frame_count: int  # The length of the image datasets, missing frames included.
    channels: list[Channel]  # Empty if no frame is an image.
    index: "NDArray[Any]"
    metadata: MetadataTable = field(default_factory=MetadataTable)
    origin: FileOrigin | None = None  # None in a file of version 0.2.0 or earlier.
    stubs: Mapping[int, FrameStub] = field(default_factory=dict)  # By frame number.

    @property
    def rows(self) -> list[Row]:
        return [row[:3] for row in self.index.tolist()]

    @property
    def image_frame_numbers(self) -> list[int]:
        numbers: list[int] = self.index["number"][self.index["is_image"] == 1].tolist()
        return numbers


class _ParsedFrame(NamedTuple):
    number: int
    payload: bytes
    image: ImageMessage | None  # None unless the frame is an image message.
    channels: list[Channel]  # Empty unless every channel is well-formed.


class _ByteAppender:
    def __init__(self, file: h5py.File, omits_payloads: bool) -> None:
        self._omits_payloads = omits_payloads
        self._dataset = file.create_dataset(
            BYTES_PATH, (0,), "u1", maxshape=(None,), chunks=(BYTES_CHUNK_SIZE,), fill_time="never"
        )
        self._buffer = bytearray()
        self.size = 0

    def append(self, part: Payload) -> None:
        if len(part) >= APPEND_SIZE:
            self.flush()
            self.size += len(part)
            self._write_tail(part)
        else:
            self.size += len(part)
            self._buffer += part
            if len(self._buffer) >= APPEND_SIZE:
                self.flush()

    def flush(self) -> None:
        if self._buffer:
            self._write_tail(self._buffer)
            self._buffer = bytearray()

    def _write_tail(self, data: Payload) -> None:
        self._dataset.resize((self.size,))
        if not self._omits_payloads:
            self._dataset[self.size - len(data) :] = np.frombuffer(data, "u1")


def write_wedge_file(
    path: Path | BinaryIO,
    run_name: str,
    frame_numbers: range,
    frames: Iterable[tuple[int, bytes]],
    start: StartMessage | None,
    origin: FileOrigin | None = None,
    stubs: Iterable[FrameStub] = (),
    omits_payloads: bool = False,
) -> WedgeContents:
    """Write `frames`, pairs of number and payload from `frame_numbers` in ascending order. Does not sync.

    With `omits_payloads`, the images and `BYTES_PATH` stay unwritten. Such an *outline* is for comparisons.
    """
    channels, parsed_frames = _sample_channels(_parse_frame(*frame) for frame in frames)
    datasets: list[h5py.Dataset] = []
    rows, chunk_offsets, times = [], [], []
    collector = MetadataCollector(len(frame_numbers))
    with create_file(path) as file:
        appender = _ByteAppender(file, omits_payloads)
        for frame in parsed_frames:
            number, payload, image, _ = frame
            image_index = number - frame_numbers.start
            if frame.channels and not datasets:
                channels = channels or frame.channels
                datasets = [_create_images(file, *entry, len(frame_numbers)) for entry in enumerate(channels)]
            cuts = _write_image(datasets, channels, image_index, frame, omits_payloads)
            rows.append((number, len(payload), compute_checksum(payload), appender.size, cuts is not None))
            chunk_offsets.append([cut.start for cut in cuts or ()])
            times.append([_get_seconds(image, name) for name in TIME_FIELDS])
            if image is not None:
                collector.add_row(image_index, image.metadata)
            position = 0
            for cut in cuts or ():
                appender.append(payload[position : cut.start])
                position = cut.stop
            appender.append(payload[position:])
        appender.flush()
        index = np.array(rows, INDEX_DTYPE)
        stored_numbers = {row[0] for row in rows}
        kept_stubs = {stub.number: stub for stub in stubs if stub.number not in stored_numbers}
        for stub in kept_stubs.values():
            collector.add_row(stub.number - frame_numbers.start, stub.metadata)
        contents = WedgeContents(
            frame_numbers.start, len(frame_numbers), channels, index, collector.create_table(), origin, kept_stubs
        )
        write_entry(file, run_name, channels, start)
        write_metadata(file, contents.frame_count, {0: contents.metadata})
        group = create_group(file, FRAMES_PATH, "NXcollection")
        group.attrs.update(
            format_version=FORMAT_VERSION,
            first_frame=contents.first_frame,
            frame_count=contents.frame_count,
            channels=msgspec.json.encode(channels).decode(),
            **(origin._asdict() if origin else {}),
        )
        if kept_stubs:
            data = cbor2.dumps(list(map(tuple, kept_stubs.values())))
            file.create_dataset(STUBS_PATH, data=np.frombuffer(data, "u1"), fletcher32=True)
        group["index"] = contents.index
        group["chunk_offsets"] = np.array([offsets or [0] * len(channels) for offsets in chunk_offsets], "<u4")
        if channels:
            write_times(file, start, frame_numbers, datetime.now(UTC))
            for name, seconds in zip(TIME_FIELDS, zip(*times, strict=True), strict=True):
                write_field(group, name, seconds, "s")
    return contents


def write_linked_file(path: Path, run_name: str, target: Path, start: StartMessage | None) -> None:
    """Write a wedge file with the geometry in `start`, whose frames are external links to its neighbor `target`."""
    with _open_file(target) as file:
        contents, has_metadata = _read_contents(file), METADATA_PATH in file
    channel_paths = list(map(get_channel_path, range(len(contents.channels))))
    with create_file(path) as file:
        for channel_path in channel_paths:  # `write_entry` must not set attributes through the links.
            file.create_group(channel_path)
        write_entry(file, run_name, contents.channels, start)
        frame_numbers = range(contents.first_frame, contents.first_frame + contents.frame_count)
        write_times(file, start, frame_numbers, datetime.fromtimestamp(target.stat().st_mtime, UTC))
        for channel_path in channel_paths:
            del file[channel_path]
        for link_path in (*channel_paths, FRAMES_PATH, *([METADATA_PATH] if has_metadata else [])):
            file[link_path] = h5py.ExternalLink(target.name, link_path)


def may_hold_frames(path: Path) -> bool:
    """Return False only for a file of `write_linked_file`."""
    try:
        with _open_file(path) as file:
            return not isinstance(file.get(FRAMES_PATH, getlink=True), h5py.ExternalLink)
    except CORRUPTION_ERRORS:
        return True


def read_contents(path: Path) -> WedgeContents | None:
    """Return None if the file is absent or is not a readable wedge file."""
    try:
        with _open_file(path) as file:
            return replace(_read_contents(file), metadata=read_metadata(file), stubs=_read_stubs(file))
    except CORRUPTION_ERRORS:
        return None


def read_stub_rows(path: Path) -> set[Row]:
    contents = read_contents(path)
    return {stub.row for stub in contents.stubs.values()} if contents else set()


def iter_intact_frames(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the payload of each frame that can be restored and matches its checksum."""
    return ((row[0], bytes(view)) for row, view in iter_intact_views(path))


def iter_intact_views(
    source: Path | io.RawIOBase, frame_numbers: Container[int] | None = None
) -> Iterator[tuple[Row, memoryview]]:
    """Like `iter_intact_frames`, with (number, size, checksum) and a view that the next frame overwrites."""
    try:
        with _open_file(source) as file:
            contents = _read_contents(file)
            datasets = [file[get_channel_path(index)].id for index in range(len(contents.channels))]
            remainders = file[BYTES_PATH]
            buffer = np.empty(min(contents.index["size"].max(initial=0), MAX_FRAME_SIZE), "u1")
            chunk_offsets = file[FRAMES_PATH]["chunk_offsets"][()].tolist()
            for row, offsets in zip(contents.index.tolist(), chunk_offsets, strict=True):
                number, size, checksum, remainder_offset, _ = row
                if frame_numbers is not None and number not in frame_numbers:
                    continue
                chunks = zip(datasets, offsets, strict=True) if any(offsets) else ()
                try:
                    _restore_frame(buffer[:size], remainders, remainder_offset, number - contents.first_frame, chunks)
                except CORRUPTION_ERRORS:
                    continue
                if compute_checksum(view := buffer[:size].data) == checksum:
                    yield (number, size, checksum), view
    except CORRUPTION_ERRORS:
        return


def _open_file(source: Path | io.RawIOBase) -> h5py.File:
    return h5py.File(source, "r", rdcc_nbytes=0, locking=False)


def _read_contents(file: h5py.File) -> WedgeContents:
    group = file[FRAMES_PATH]
    if (version := group.attrs["format_version"]) != FORMAT_VERSION:
        raise ProtocolError(f"{file.filename} has format version {version}, expected {FORMAT_VERSION}")
    channels = msgspec.json.decode(group.attrs["channels"], type=list[Channel])
    first_frame, frame_count = int(group.attrs["first_frame"]), int(group.attrs["frame_count"])
    origin = None
    if "registry_id" in group.attrs:
        origin = FileOrigin(group.attrs["registry_id"], int(group.attrs["frame_set_id"]))
    return WedgeContents(first_frame, frame_count, channels, group["index"][()], origin=origin)


def _read_stubs(file: h5py.File) -> dict[int, FrameStub]:
    try:
        return {entry[0]: FrameStub(*entry) for entry in cbor2.loads(file[STUBS_PATH][()].tobytes())}
    except CORRUPTION_ERRORS:  # The dataset is absent, or fails its checksum.
        return {}


def _restore_frame(
    frame: "NDArray[np.uint8]",
    remainders: h5py.Dataset,
    remainder_offset: int,
    image_index: int,
    chunks: Iterable[tuple[h5py.h5d.DatasetID, int]],
) -> None:
    """Overwrite all of `frame`. `chunks` has the dataset of each channel and the offset of its chunk in the frame."""
    position = 0
    for dataset, offset in [*chunks, (None, len(frame))]:
        for part_offset in range(position, offset, APPEND_SIZE):
            size = min(offset - part_offset, APPEND_SIZE)
            frame[part_offset : part_offset + size] = remainders[remainder_offset : remainder_offset + size]
            remainder_offset += size
        if dataset is not None:
            chunk_index = (image_index,) + (0,) * (dataset.rank - 1)
            position = offset + len(dataset.read_direct_chunk(chunk_index, out=frame[offset:])[1])


def _parse_frame(number: int, payload: bytes) -> _ParsedFrame:
    image = None
    try:
        image = parse_image(payload)
        for pixels in image.channels.values():
            pixels.validate_chunk()
    except ProtocolError:
        return _ParsedFrame(number, payload, image, [])
    channels = [Channel(name, data.shape, data.dtype.str, data.compression) for name, data in image.channels.items()]
    return _ParsedFrame(number, payload, image, channels)


def _sample_channels(frames: Iterator[_ParsedFrame]) -> tuple[list[Channel], Iterator[_ParsedFrame]]:
    """Return the most common channels among the first of `frames`, and an iterator over all of `frames`."""
    sample: deque[_ParsedFrame] = deque()
    size = 0
    for frame in frames:
        sample.append(frame)
        size += len(frame.payload)
        if len(sample) >= (MIN_SAMPLE_FRAME_COUNT if size >= MIN_SAMPLE_SIZE else MAX_SAMPLE_FRAME_COUNT):
            break
    counts = Counter(tuple(frame.channels) for frame in sample if frame.channels)

    def iter_frames() -> Iterator[_ParsedFrame]:
        while sample:
            yield sample.popleft()
        yield from frames

    return list(max(counts, key=counts.__getitem__, default=())), iter_frames()


def _write_image(
    datasets: list[h5py.Dataset], channels: list[Channel], image_index: int, frame: _ParsedFrame, omits_payloads: bool
) -> list[range] | None:
    """Return the byte ranges of the payload that became chunks, or None if the image stays masked."""
    if frame.image is None or not frame.channels or get_array_types(frame.channels) != get_array_types(channels):
        return None
    channel_pixels = frame.image.channels.values()
    offsets = [get_address(pixels.chunk) - get_address(frame.payload) for pixels in channel_pixels]
    is_ordered_slices = offsets == sorted(offsets) and offsets[0] > 0 and offsets[-1] < len(frame.payload)
    if frame.channels == channels and is_ordered_slices:
        for dataset, pixels in () if omits_payloads else zip(datasets, channel_pixels, strict=True):
            dataset.id.write_direct_chunk((image_index,) + (0,) * len(pixels.shape), pixels.chunk)
        return [range(start, start + len(pixels.chunk)) for start, pixels in zip(offsets, channel_pixels, strict=True)]
    try:
        arrays = [pixels.to_array() for pixels in channel_pixels]
    except ProtocolError:
        return None
    for dataset, array in zip(datasets, arrays, strict=True):
        dataset[image_index] = array
    return []


def _create_images(file: h5py.File, channel_index: int, channel: Channel, frame_count: int) -> h5py.Dataset:
    return file.create_dataset(
        get_channel_path(channel_index),
        (frame_count, *channel.shape),
        channel.dtype,
        chunks=(1, *channel.shape),
        fillvalue=channel.mask_value,
        fill_time="ifset",
        **get_filter(channel.compression),
    )


def _get_seconds(image: ImageMessage | None, field_name: str) -> float:
    match image and image.fields.get(field_name):
        case [int(numerator), int(denominator)] if denominator:
            return numerator / denominator
    return math.nan
