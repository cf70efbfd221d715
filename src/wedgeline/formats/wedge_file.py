"""One wedge as one HDF5 file, from which every frame can be restored byte for byte.

The pixel bytes of a Stream V2 image become HDF5 chunks as they are, one for each channel, followed by the Fletcher-32
that HDF5 verifies in every read. The rest of the message goes to `BYTES_PATH`. So does the whole of any other frame,
including an image that cannot be parsed or whose channels differ from those of the file. An image that differs only in
compression is stored whole, and also recompressed into the image datasets. Image `i` of a dataset is frame
`first_frame + i`, and an unwritten one reads as the mask value.

| Dataset | Content |
|---|---|
| `/entry/frames/index` | One row of `INDEX_DTYPE` for each frame. `offset` is where its part of `bytes` starts |
| `/entry/frames/chunk_offsets` | For each row and channel, the offset at which the chunk was cut from the frame, or 0 |
| `/entry/frames/stubs` | CBOR: a `FrameStub` for each frame whose pixels were left out. Its metadata has a row too |

The checksums of the frames cover their chunks and `BYTES_PATH`, and the trailer of `file_checksum` covers every other
byte, except the unused end of the last chunk of `BYTES_PATH`. If the trailer does not match, frames and stubs are read
through the file's `FrameMap`. If that is damaged too, HDF5 reads them.
This is safe, because the read touches no variable-length value: HDF5's global heap is its only
structure without a checksum, and HDF5 can loop for ever on a corrupt one.
"""

import contextlib
import io
import math
import os
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

import cbor2
import msgspec
import numpy as np

from wedgeline.errors import ProtocolError, StorageError
from wedgeline.formats.compression import get_address, get_filter
from wedgeline.formats.file_checksum import ChecksumState, append_checksum, verify_checksum
from wedgeline.formats.file_version import is_present_format, require_present_format
from wedgeline.formats.fletcher32 import FLETCHER32, ChunkWriter, compute_fletcher32
from wedgeline.formats.frame_map import Extent, FrameMap, append_frame_map, read_frame_map
from wedgeline.formats.frame_metadata import (
    MetadataCollector,
    MetadataTable,
    read_metadata,
    write_metadata,
)
from wedgeline.formats.hdf5 import create_file, create_group, escape_name, h5py, write_field
from wedgeline.formats.nxmx import Channel, get_array_types, get_channel_path, write_entry, write_times
from wedgeline.formats.stream_v2 import ImageMessage, StartMessage, parse_image
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import ROW_FIELDS, Payload, Row, compute_checksum, pack_rows

if TYPE_CHECKING:
    from numpy.typing import NDArray

FORMAT_VERSION = 2
FRAMES_PATH = "/entry/frames"
BYTES_PATH = f"{FRAMES_PATH}/bytes"
STUBS_PATH = f"{FRAMES_PATH}/stubs"
INDEX_DTYPE = np.dtype([*ROW_FIELDS, ("offset", "<u8"), ("is_image", "u1")])
TIME_FIELDS = ("start_time", "stop_time", "real_time")
BYTES_CHUNK_SIZE = 256 << 10
APPEND_SIZE = 1 << 20  # Smaller parts are joined, because each h5py call costs about 0.1 ms.
MAX_CHUNK_EXPANSION = 255  # HDF5's chunk index gives a chunk's size one byte more than the uncompressed size needs.
# The channels of a file are the most common ones among its first frames, so that one odd image masks no other.
MIN_SAMPLE_FRAME_COUNT = 3
MIN_SAMPLE_SIZE = 32 << 20
MAX_SAMPLE_FRAME_COUNT = 1000
# What h5py and the decoding of an index raise for a truncated or overwritten file.
CORRUPTION_ERRORS = (OSError, RuntimeError, LookupError, ValueError, TypeError, MemoryError, msgspec.DecodeError)
# Reads the chunk with the given index into the start of the array, and returns the size that it has in its frame.
ChunkReader = Callable[[h5py.h5d.DatasetID, tuple[int, ...], "NDArray[np.uint8]"], int]


class FileOrigin(NamedTuple):
    """The frame set, and its cluster, whose frames a file holds."""

    registry_id: str
    frame_set_id: int

    @property
    def group_path(self) -> str:
        """A group that only the files of this origin have. A link through it cannot lead to another run's file."""
        return f"/origin-{escape_name(self.registry_id)}-{self.frame_set_id}"


class FrameStub(NamedTuple):
    """What the archive keeps of a frame that is no hit."""

    number: int
    size: int
    checksum: int
    metadata: object

    @classmethod
    def create(cls, number: int, payload: bytes) -> "FrameStub":
        metadata: object = {}
        with contextlib.suppress(ProtocolError):
            metadata = parse_image(payload).metadata
        return cls(number, len(payload), compute_checksum(payload), metadata)

    @property
    def row(self) -> Row:
        return self.number, self.size, self.checksum


@dataclass(frozen=True)
class WedgeContents:
    first_frame: int
    frame_count: int  # The length of the image datasets, missing frames included.
    channels: list[Channel]  # The list is empty if no frame is an image.
    index: "NDArray[Any]"
    metadata: MetadataTable = field(default_factory=MetadataTable)
    # The origin is None in a scratch file, and if the migrated directory named no cluster.
    origin: FileOrigin | None = None
    stubs: Mapping[int, FrameStub] = field(default_factory=dict)  # The stubs are keyed by frame number.
    has_start_message: bool = False

    @property
    def rows(self) -> list[Row]:
        return [row[:3] for row in self.index.tolist()]

    def compute_rows_checksum(self) -> int:
        """Return a value that depends only on the numbers and the bytes of the frames."""
        return compute_checksum(pack_rows(self.rows))

    def lacks_start_message(self, start: StartMessage | None) -> bool:
        """Whether the images were written without the mask and the geometry of `start`, which was unreachable."""
        return bool(start and self.channels and not self.has_start_message)

    @property
    def image_frame_numbers(self) -> list[int]:
        numbers: list[int] = self.index["number"][self.index["is_image"] == 1].tolist()
        return numbers


class _ParsedFrame(NamedTuple):
    number: int
    payload: bytes
    checksum: int
    image: ImageMessage | None  # The image is None unless the frame is an image message.
    channels: list[Channel]  # The list is empty unless every channel can be decoded.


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
    rows, frame_cuts, times = [], [], []
    collector = MetadataCollector(len(frame_numbers))
    with create_file(path) as file:
        appender, writer = _ByteAppender(file, omits_payloads), None if omits_payloads else ChunkWriter()
        for frame in parsed_frames:
            number, payload, checksum, image, _ = frame
            image_index = number - frame_numbers.start
            if frame.channels and not datasets:
                channels = channels or frame.channels
                datasets = [_create_images(file, *entry, len(frame_numbers)) for entry in enumerate(channels)]
            cuts = _write_image(datasets, channels, image_index, frame, writer)
            rows.append((number, len(payload), checksum, appender.size, cuts is not None))
            frame_cuts.append(cuts or [])
            times.append(_get_seconds(image))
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
            frame_numbers.start,
            len(frame_numbers),
            channels,
            index,
            collector.create_table(),
            origin,
            kept_stubs,
            start is not None,
        )
        write_entry(file, run_name, channels, start)
        if origin:
            file[f"{origin.group_path}/entry"] = h5py.SoftLink("/entry")
        write_metadata(file, contents.frame_count, {0: contents.metadata})
        group = create_group(file, FRAMES_PATH, "NXcollection")
        group.attrs.update(
            format_version=FORMAT_VERSION,
            first_frame=contents.first_frame,
            frame_count=contents.frame_count,
            channels=msgspec.json.encode(channels).decode(),
            has_start_message=int(start is not None),
            **(origin._asdict() if origin else {}),
        )
        encoded_stubs = cbor2.dumps(list(map(tuple, kept_stubs.values())))
        if kept_stubs:
            file.create_dataset(STUBS_PATH, data=np.frombuffer(encoded_stubs, "u1"), fletcher32=True)
        write_field(group, "index", contents.index)
        offset_table = np.array([[cut.start for cut in cuts] or [0] * len(channels) for cuts in frame_cuts], "<u4")
        write_field(group, "chunk_offsets", offset_table)
        if channels:
            write_times(file, start, frame_numbers, datetime.now(UTC))
            for name, seconds in zip(TIME_FIELDS, zip(*times, strict=True), strict=True):
                write_field(group, name, seconds, "s")
        if omits_payloads:
            return contents
        frame_map, payload_ranges = _map_frames(file, contents, frame_cuts, encoded_stubs)
    _append_trailers(path, frame_map, payload_ranges)
    return contents


def _list_chunk_ranges(dataset: h5py.Dataset) -> dict[int, range]:
    """Return the byte range of each chunk in the file, by the chunk's start on the first axis."""
    chunks: list[Any] = []
    dataset.id.chunk_iter(chunks.append)
    return {chunk.chunk_offset[0]: range(chunk.byte_offset, chunk.byte_offset + chunk.size) for chunk in chunks}


def _list_extents(
    frame_size: int, remainder_offset: int, chunks: list[tuple[range, range]], remainder_ranges: Mapping[int, range]
) -> list[Extent]:
    """Return where the parts of a frame are. `chunks` has the range of each chunk in the frame and in the file."""
    extents, position = [], 0
    for cut, chunk_range in [*chunks, (range(frame_size, frame_size), None)]:
        while position < cut.start:
            offset_in_chunk = remainder_offset % BYTES_CHUNK_SIZE
            size = min(cut.start - position, BYTES_CHUNK_SIZE - offset_in_chunk)
            extents.append((remainder_ranges[remainder_offset - offset_in_chunk].start + offset_in_chunk, size))
            position, remainder_offset = position + size, remainder_offset + size
        if chunk_range is not None:
            extents.append((chunk_range.start, len(cut)))
            position = cut.stop
    return extents


def _map_frames(
    file: h5py.File, contents: WedgeContents, frame_cuts: list[list[range]], encoded_stubs: bytes
) -> tuple[FrameMap, list[range]]:
    """Return the map, and the byte ranges of the file that the checksums of the frames cover."""
    remainder_ranges = _list_chunk_ranges(file[BYTES_PATH])
    image_ranges = [_list_chunk_ranges(file[get_channel_path(index)]) for index in range(len(contents.channels))]
    frames, payload_ranges = [], list(remainder_ranges.values())
    for (number, size, checksum, remainder_offset, _), cuts in zip(contents.index.tolist(), frame_cuts, strict=True):
        chunks = [(cut, ranges[number - contents.first_frame]) for cut, ranges in zip(cuts, image_ranges, strict=False)]
        frames.append(((number, size, checksum), _list_extents(size, remainder_offset, chunks, remainder_ranges)))
        payload_ranges += (chunk_range for _, chunk_range in chunks)
    return FrameMap(frames, encoded_stubs), payload_ranges


def _append_trailers(target: Path | BinaryIO, frame_map: FrameMap, payload_ranges: list[range]) -> None:
    try:
        with target.open("r+b") if isinstance(target, Path) else contextlib.nullcontext(target) as file:
            append_frame_map(file, frame_map)
            append_checksum(file, payload_ranges)
    except OSError as error:
        raise StorageError(f"could not write {target}: {error.strerror}") from None


def read_contents(path: Path) -> WedgeContents | None:
    """Return None if the file is absent or is not a wedge file with intact metadata."""
    require_present_format(path)
    try:
        if verify_checksum(path) is not ChecksumState.VALID:
            return None
        with open_wedge_file(path) as file:
            return _read_contents(file)
    except CORRUPTION_ERRORS:
        return None


def _read_map_if_damaged(path: Path) -> FrameMap | None:
    return read_frame_map(path) if verify_checksum(path) is ChecksumState.INVALID else None


def read_stubs(path: Path) -> list[FrameStub]:
    """Return the intact stubs, also of a file whose other metadata is damaged."""
    require_present_format(path)
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if frame_map := _read_map_if_damaged(path):
            return list(_decode_stubs(frame_map.encoded_stubs).values())
        if is_present_format(path):
            with open_wedge_file(path) as file:
                return list(read_file_stubs(file).values())
    return []


def read_stub_rows(path: Path) -> set[Row]:
    return {stub.row for stub in read_stubs(path)}


def iter_intact_frames(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the payload of each frame that can be restored and matches its checksum."""
    return ((row[0], bytes(view)) for row, view in iter_intact_views(path))


def iter_intact_views(
    source: Path | io.FileIO, frame_numbers: Container[int] | None = None, verifies_chunks: bool = True
) -> Iterator[tuple[Row, memoryview]]:
    """Like `iter_intact_frames`, with (number, size, checksum) and a view that the next frame overwrites.

    Without `verifies_chunks`, the Fletcher-32 of the chunks is not computed. The frames are as certain, as each has
    its own checksum, but HDF5 may refuse an image. That suits a reader of frames, and never a verification of the file.
    """

    def read_chunk(dataset: h5py.h5d.DatasetID, chunk_index: tuple[int, ...], output: "NDArray[np.uint8]") -> int:
        stored_chunk = dataset.read_direct_chunk(chunk_index, out=output)[1]
        chunk, checksum = stored_chunk[: -FLETCHER32.size], stored_chunk[-FLETCHER32.size :]
        if verifies_chunks and compute_fletcher32(chunk) != checksum:
            raise ValueError(f"chunk {chunk_index} of {path} fails its Fletcher-32")
        return len(chunk)

    require_present_format(path := source if isinstance(source, Path) else Path(os.fsdecode(source.name)))
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if frame_map := _read_map_if_damaged(path):
            yield from frame_map.iter_frames(path, frame_numbers)
        elif is_present_format(path):
            with open_wedge_file(source) as file:
                yield from iter_file_views(file, int(file[FRAMES_PATH].attrs["first_frame"]), frame_numbers, read_chunk)


def _read_frame_index(file: h5py.File) -> tuple["NDArray[Any]", list[list[int]], list[h5py.Dataset]]:
    """Return the index, the chunk offsets and the image datasets."""
    chunk_offsets = file[FRAMES_PATH]["chunk_offsets"][()]
    datasets = [file[get_channel_path(index)] for index in range(chunk_offsets.shape[-1])]
    return file[FRAMES_PATH]["index"][()], chunk_offsets.tolist(), datasets


def iter_file_views(
    file: h5py.File, first_frame: int, frame_numbers: Container[int] | None, read_chunk: ChunkReader
) -> Iterator[tuple[Row, memoryview]]:
    """Yield the frames of an open file that match their checksums, each as a view that the next one overwrites."""
    index, chunk_offsets, datasets = _read_frame_index(file)
    remainders, dataset_ids = file[BYTES_PATH], [dataset.id for dataset in datasets]
    buffer = np.empty(min(index["size"].max(initial=0), MAX_FRAME_SIZE) + FLETCHER32.size, "u1")
    for (number, size, checksum, remainder_offset, _), offsets in zip(index.tolist(), chunk_offsets, strict=True):
        if frame_numbers is not None and number not in frame_numbers:
            continue
        position, chunks = 0, zip(dataset_ids, offsets, strict=True) if any(offsets) else ()
        try:
            for dataset, offset in [*chunks, (None, size)]:
                for start in range(position, offset, APPEND_SIZE):
                    part_size = min(offset - start, APPEND_SIZE)
                    buffer[start : start + part_size] = remainders[remainder_offset : remainder_offset + part_size]
                    remainder_offset += part_size
                if dataset is not None:
                    chunk_index = (number - first_frame,) + (0,) * (dataset.rank - 1)
                    position = offset + read_chunk(dataset, chunk_index, buffer[offset:])
        except (*CORRUPTION_ERRORS, OverflowError):
            continue
        if compute_checksum(view := buffer[:size].data) == checksum:
            yield (number, size, checksum), view


def open_wedge_file(source: Path | io.RawIOBase) -> h5py.File:
    return h5py.File(source, "r", rdcc_nbytes=0, locking=False)


def _read_contents(file: h5py.File) -> WedgeContents:
    attributes = file[FRAMES_PATH].attrs
    if (version := attributes["format_version"]) != FORMAT_VERSION:
        raise ProtocolError(f"{file.filename} has format version {version}, expected {FORMAT_VERSION}")
    has_origin = "registry_id" in attributes
    return WedgeContents(
        int(attributes["first_frame"]),
        int(attributes["frame_count"]),
        msgspec.json.decode(attributes["channels"], type=list[Channel]),
        file[FRAMES_PATH]["index"][()],
        read_metadata(file),
        FileOrigin(attributes["registry_id"], int(attributes["frame_set_id"])) if has_origin else None,
        read_file_stubs(file),
        bool(attributes["has_start_message"]),
    )


def read_file_stubs(file: h5py.File) -> dict[int, FrameStub]:
    try:
        return _decode_stubs(file[STUBS_PATH][()].tobytes())
    except (*CORRUPTION_ERRORS, cbor2.CBORDecodeError):  # The dataset is absent, or fails its checksum.
        return {}


def _decode_stubs(encoded_stubs: bytes) -> dict[int, FrameStub]:
    return {entry[0]: FrameStub(*entry) for entry in cbor2.loads(encoded_stubs)}


def _parse_frame(number: int, payload: bytes) -> _ParsedFrame:
    """The frame is an image if its pixels can be decoded. The checksum comes last, when the payload is in the cache."""
    image = None
    try:
        image = parse_image(payload)
        for pixels in image.channels.values():
            pixels.validate_chunk()  # A corrupt chunk would fail every read that includes it.
    except ProtocolError:
        return _ParsedFrame(number, payload, compute_checksum(payload), image, [])
    channels = [Channel(name, data.shape, data.dtype.str, data.compression) for name, data in image.channels.items()]
    return _ParsedFrame(number, payload, compute_checksum(payload), image, channels)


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
    datasets: list[h5py.Dataset],
    channels: list[Channel],
    image_index: int,
    frame: _ParsedFrame,
    writer: ChunkWriter | None,
) -> list[range] | None:
    """Return the byte ranges of the payload that became chunks, or None if the image stays masked.

    Without a `writer`, those chunks stay unwritten.
    """
    if frame.image is None or not frame.channels or get_array_types(frame.channels) != get_array_types(channels):
        return None
    channel_pixels = frame.image.channels.values()
    payload_address = get_address(frame.payload)
    offsets = [get_address(pixels.chunk) - payload_address for pixels in channel_pixels]
    is_ordered_slices = offsets == sorted(offsets) and offsets[0] > 0 and offsets[-1] < len(frame.payload)
    fits_chunk_index = all(
        len(pixels.chunk) < MAX_CHUNK_EXPANSION * math.prod(pixels.shape) * pixels.dtype.itemsize
        for pixels in channel_pixels
    )
    if frame.channels == channels and is_ordered_slices and fits_chunk_index:
        if writer is not None:
            for dataset, pixels in zip(datasets, channel_pixels, strict=True):
                writer.write_chunk(dataset.id, (image_index,) + (0,) * len(pixels.shape), pixels.chunk)
        return [range(start, start + len(pixels.chunk)) for start, pixels in zip(offsets, channel_pixels, strict=True)]
    for dataset, pixels in zip(datasets, channel_pixels, strict=True):
        dataset[image_index] = pixels.to_array()
    return []


def _create_images(file: h5py.File, channel_index: int, channel: Channel, frame_count: int) -> h5py.Dataset:
    return file.create_dataset(
        get_channel_path(channel_index),
        (frame_count, *channel.shape),
        channel.dtype,
        chunks=(1, *channel.shape),
        fillvalue=channel.mask_value,
        fill_time="ifset",
        fletcher32=True,
        **get_filter(channel.compression),
    )


def get_image_times(image: ImageMessage | None) -> dict[str, tuple[int, int]]:
    """Return the numerator and the denominator of each valid one of `TIME_FIELDS`."""
    times = {}
    for name in TIME_FIELDS:
        match image and image.fields.get(name):
            case [int(numerator), int(denominator)] if denominator:
                times[name] = numerator, denominator
    return times


def _get_seconds(image: ImageMessage | None) -> list[float]:
    times = get_image_times(image)
    return [times[name][0] / times[name][1] if name in times else math.nan for name in TIME_FIELDS]
