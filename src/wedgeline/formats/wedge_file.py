"""One wedge as one HDF5 file, from which every frame can be restored byte for byte.

The pixel bytes of a Stream V2 image become HDF5 chunks as they are, one for each channel, followed by the Fletcher-32
that HDF5 verifies in every read. The rest of the message goes to `BYTES_PATH`. So does the whole of any other frame,
including an image that cannot be parsed or whose channels differ
from those of the file. An image that differs only in compression is stored whole, and also recompressed into the image
datasets. Image `i` of a dataset is frame `first_frame + i`, and an unwritten one reads as the mask value.

| Dataset | Content |
|---|---|
| `/entry/frames/index` | One row of `INDEX_DTYPE` for each frame. `offset` is where its part of `bytes` starts |
| `/entry/frames/chunk_offsets` | For each row and channel, the offset at which the chunk was cut from the frame, or 0 |
| `/entry/frames/stubs` | CBOR: a `FrameStub` for each frame whose pixels were left out. Its metadata has a row too |

The checksums of the frames cover their chunks and `BYTES_PATH`. In a file with an origin, `file_checksum` covers every
other byte. HDF5 parses a file without a valid checksum only after `hdf5_probe` has tried the same read. Frames and
stubs are read without any variable-length value, so they survive damage to HDF5's global heap.
"""

import contextlib
import io
import math
import os
from collections import Counter, deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

import cbor2
import msgspec
import numpy as np

from wedgeline.errors import ProtocolError, StorageError
from wedgeline.formats.compression import get_address, get_filter
from wedgeline.formats.file_checksum import ChecksumState, append_checksum, verify_checksum
from wedgeline.formats.fletcher32 import FLETCHER32, compute_fletcher32
from wedgeline.formats.frame_metadata import (
    METADATA_PATH,
    MetadataCollector,
    MetadataTable,
    read_metadata,
    write_metadata,
)
from wedgeline.formats.hdf5 import create_file, create_group, h5py, write_field
from wedgeline.formats.hdf5_probe import run_probe
from wedgeline.formats.nxmx import DATA_PATH, Channel, get_array_types, get_channel_path, write_entry, write_times
from wedgeline.formats.stream_v2 import ImageMessage, StartMessage, parse_image
from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.records import ROW_FIELDS, Payload, Row, compute_checksum, pack_rows

if TYPE_CHECKING:
    from numpy.typing import NDArray

FORMAT_VERSION = 2
HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"
SUPERBLOCK_VERSION = 3  # The byte after the signature, in the file format of HDF5 1.10.
FRAMES_PATH = "/entry/frames"
BYTES_PATH = f"{FRAMES_PATH}/bytes"
STUBS_PATH = f"{FRAMES_PATH}/stubs"
INDEX_DTYPE = np.dtype([*ROW_FIELDS, ("offset", "<u8"), ("is_image", "u1")])
TIME_FIELDS = ("start_time", "stop_time", "real_time")
BYTES_CHUNK_SIZE = 256 << 10
CHANNELS_PATH = "/entry/channels"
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
    channels: list[Channel]  # Empty if no frame is an image.
    index: "NDArray[Any]"
    metadata: MetadataTable = field(default_factory=MetadataTable)
    origin: FileOrigin | None = None  # None in a file of version 0.2.0 or earlier.
    stubs: Mapping[int, FrameStub] = field(default_factory=dict)  # By frame number.
    has_start_message: bool | None = None  # None where `origin` is.

    @property
    def rows(self) -> list[Row]:
        return [row[:3] for row in self.index.tolist()]

    def compute_rows_checksum(self) -> int:
        """Return a value that depends only on the numbers and the bytes of the frames."""
        return compute_checksum(pack_rows(self.rows))

    def lacks_start_message(self, start: StartMessage | None) -> bool:
        """Whether the images were written without the mask and the geometry of `start`, which was unreachable."""
        return bool(start and self.channels and self.has_start_message is False)

    @property
    def image_frame_numbers(self) -> list[int]:
        numbers: list[int] = self.index["number"][self.index["is_image"] == 1].tolist()
        return numbers


class _ParsedFrame(NamedTuple):
    number: int
    payload: bytes
    image: ImageMessage | None  # None unless the frame is an image message.
    channels: list[Channel]  # Empty unless every channel can be decoded.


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
    legacy_contents: WedgeContents | None = None,
) -> WedgeContents:
    """Write `frames`, pairs of number and payload from `frame_numbers` in ascending order. Does not sync.

    With `omits_payloads`, the images and `BYTES_PATH` stay unwritten. Such an *outline* is for comparisons.
    `legacy_contents` are those of a file of version 0.2.0 or earlier, whose channels and images the outline keeps.
    """
    if legacy_contents is None:
        channels, parsed_frames = _sample_channels(_parse_frame(*frame) for frame in frames)
    else:
        channels, image_numbers = legacy_contents.channels, set(legacy_contents.image_frame_numbers)
        parsed_frames = (_parse_frame(*frame, is_image=frame[0] in image_numbers) for frame in frames)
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
            times.append(_get_seconds(image))
            if image is not None:
                collector.add_row(image_index, image.metadata if legacy_contents is None else image.raw_metadata)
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
            start is not None if legacy_contents is None else None,
        )
        write_entry(file, run_name, channels, start)
        write_metadata(file, contents.frame_count, {0: contents.metadata})
        group = create_group(file, FRAMES_PATH, "NXcollection")
        group.attrs.update(
            format_version=FORMAT_VERSION,
            first_frame=contents.first_frame,
            frame_count=contents.frame_count,
            channels=msgspec.json.encode(channels).decode(),
            **({"has_start_message": int(start is not None)} if legacy_contents is None else {}),
            **(origin._asdict() if origin else {}),
        )
        if kept_stubs:
            data = cbor2.dumps(list(map(tuple, kept_stubs.values())))
            file.create_dataset(STUBS_PATH, data=np.frombuffer(data, "u1"), fletcher32=True)
        write_field(group, "index", contents.index)
        offset_table = np.array([offsets or [0] * len(channels) for offsets in chunk_offsets], "<u4")
        write_field(group, "chunk_offsets", offset_table)
        if channels:
            write_times(file, start, frame_numbers, datetime.now(UTC))
            for name, seconds in zip(TIME_FIELDS, zip(*times, strict=True), strict=True):
                write_field(group, name, seconds, "s")
        cut_indexes = {row[0] - frame_numbers.start for row, cuts in zip(rows, chunk_offsets, strict=True) if cuts}
        payload_ranges = _list_chunk_ranges(file[BYTES_PATH])
        for dataset in datasets:
            payload_ranges += _list_chunk_ranges(dataset, cut_indexes)
    if not omits_payloads:
        _append_checksum(path, payload_ranges)
    return contents


def _list_chunk_ranges(dataset: h5py.Dataset, indexes: Container[int] | None = None) -> list[range]:
    """Return the byte ranges of the chunks that start at `indexes` of the first axis, by default of all."""
    chunks: list[Any] = []
    dataset.id.chunk_iter(chunks.append)
    return [
        range(chunk.byte_offset, chunk.byte_offset + chunk.size)
        for chunk in chunks
        if indexes is None or chunk.chunk_offset[0] in indexes
    ]


def _append_checksum(path: Path | BinaryIO, omitted_ranges: Iterable[range] = ()) -> None:
    try:
        append_checksum(path, omitted_ranges)
    except OSError as error:
        raise StorageError(f"could not write {path}: {error.strerror}") from None


def write_linked_file(path: Path, run_name: str, target: Path, start: StartMessage | None) -> None:
    """Write a wedge file with the geometry in `start`, whose frames are external links to its neighbor `target`."""
    with open_wedge_file(target) as file:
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
    _append_checksum(path)


def may_hold_frames(path: Path) -> bool:
    """Return False only for a file of `write_linked_file`."""
    try:
        if not _may_read_frames(path):
            return True
        with open_wedge_file(path) as file:
            return not isinstance(file.get(FRAMES_PATH, getlink=True), h5py.ExternalLink)
    except CORRUPTION_ERRORS:
        return True


def read_contents(path: Path) -> WedgeContents | None:
    """Return None if the file is absent or is not a wedge file with intact metadata."""
    try:
        if not has_readable_metadata(path):
            return None
        with open_wedge_file(path) as file:
            return replace(_read_contents(file), metadata=read_metadata(file), stubs=read_file_stubs(file))
    except CORRUPTION_ERRORS:
        return None


def has_readable_metadata(path: Path) -> bool:
    """Return whether a wedge or master file has a valid checksum, or is from before 0.3.0 and can be read."""
    state = verify_checksum(path)
    return state is ChecksumState.VALID or (state is ChecksumState.ABSENT and run_probe(_read_all_metadata, path))


def _read_all_metadata(path: Path) -> None:
    """Raise if an object cannot be read, or if the file must have a checksum."""

    def read_object(name: str, item: h5py.HLObject) -> None:
        dict(item.attrs)
        if isinstance(item, h5py.Dataset) and not item.is_virtual:
            _ = item.fillvalue, item.compression, item.external
            if not f"/{name}".startswith((DATA_PATH, CHANNELS_PATH, BYTES_PATH)):
                item[()]

    with open_wedge_file(path) as file:
        attributes = file[FRAMES_PATH].attrs
        if "registry_id" in attributes or "has_start_message" in attributes or attributes.get("format_version", 1) != 1:
            raise ValueError(f"{path} has lost its checksum")
        file.visititems_links(lambda *_: None)  # Only this visit decodes the names.
        file.visititems(read_object)


def _may_read_frames(path: Path) -> bool:
    """Return whether HDF5 can be asked for the frames and stubs, which have checksums of their own."""
    state = verify_checksum(path)
    if state is ChecksumState.VALID:
        return True
    return run_probe(_read_chunk_indexes if state is ChecksumState.ABSENT else _read_all_frames, path)


def _read_chunk_indexes(path: Path) -> None:
    """Reading every frame twice would halve the rate of all files of version 0.2.0."""
    with open_wedge_file(path) as file:
        read_file_stubs(file)
        with contextlib.suppress(*CORRUPTION_ERRORS):
            for dataset in (file[BYTES_PATH], *_read_frame_index(file)[2]):
                _list_chunk_ranges(dataset)


def _read_all_frames(path: Path) -> None:
    with open_wedge_file(path) as file:
        read_file_stubs(file)
        with contextlib.suppress(*CORRUPTION_ERRORS):
            deque(_iter_views(file, None, False), 0)


def read_stubs(path: Path) -> list[FrameStub]:
    """Return the intact stubs, also of a file whose other metadata is damaged."""
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if _may_read_frames(path):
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
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if _may_read_frames(source if isinstance(source, Path) else Path(os.fsdecode(source.name))):
            with open_wedge_file(source) as file:
                yield from _iter_views(file, frame_numbers, verifies_chunks)


def _read_frame_index(file: h5py.File) -> tuple["NDArray[Any]", list[list[int]], list[h5py.Dataset]]:
    """Return the index, the chunk offsets and the image datasets."""
    chunk_offsets = file[FRAMES_PATH]["chunk_offsets"][()]
    datasets = [file[get_channel_path(index)] for index in range(chunk_offsets.shape[-1])]
    return file[FRAMES_PATH]["index"][()], chunk_offsets.tolist(), datasets


def _iter_views(
    file: h5py.File, frame_numbers: Container[int] | None, verifies_chunks: bool
) -> Iterator[tuple[Row, memoryview]]:
    def read_chunk(dataset: h5py.h5d.DatasetID, chunk_index: tuple[int, ...], output: "NDArray[np.uint8]") -> int:
        stored_chunk = dataset.read_direct_chunk(chunk_index, out=output)[1]
        if file[FRAMES_PATH].attrs["format_version"] == 1:
            return len(stored_chunk)
        chunk, checksum = stored_chunk[: -FLETCHER32.size], stored_chunk[-FLETCHER32.size :]
        if verifies_chunks and compute_fletcher32(chunk) != checksum:
            raise ValueError(f"chunk {chunk_index} of {file.filename} fails its Fletcher-32")
        return len(chunk)

    return iter_file_views(file, int(file[FRAMES_PATH].attrs["first_frame"]), frame_numbers, read_chunk)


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


def _read_superblock_version(path: Path) -> int | None:
    """Return None unless `path` is a file that starts with HDF5's signature."""
    try:
        with path.open("rb", buffering=0) as file:
            head = file.read(len(HDF5_SIGNATURE) + 1)
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
        return None
    return head[-1] if head[:-1] == HDF5_SIGNATURE else None


def is_present_format(path: Path) -> bool:
    """Return whether `path` is an HDF5 file whose structures have checksums, as all from version 0.4.0 on are."""
    return _read_superblock_version(path) == SUPERBLOCK_VERSION


def is_earlier_format(path: Path) -> bool:
    """Return whether `path` is an HDF5 file of a version before 0.4.0. No single flipped bit makes another look so."""
    return _read_superblock_version(path) == 0


def open_wedge_file(source: Path | io.RawIOBase) -> h5py.File:
    return h5py.File(source, "r", rdcc_nbytes=0, locking=False)


def _read_contents(file: h5py.File) -> WedgeContents:
    group = file[FRAMES_PATH]
    if (version := group.attrs["format_version"]) not in (1, FORMAT_VERSION):
        raise ProtocolError(f"{file.filename} has format version {version}, expected {FORMAT_VERSION}")
    channels = msgspec.json.decode(group.attrs["channels"], type=list[Channel])
    first_frame, frame_count = int(group.attrs["first_frame"]), int(group.attrs["frame_count"])
    origin, has_start_message = None, None
    if "registry_id" in group.attrs:
        origin = FileOrigin(group.attrs["registry_id"], int(group.attrs["frame_set_id"]))
    if "has_start_message" in group.attrs:
        has_start_message = bool(group.attrs["has_start_message"])
    index = group["index"][()]
    return WedgeContents(first_frame, frame_count, channels, index, origin=origin, has_start_message=has_start_message)


def read_file_stubs(file: h5py.File) -> dict[int, FrameStub]:
    try:
        return {entry[0]: FrameStub(*entry) for entry in cbor2.loads(file[STUBS_PATH][()].tobytes())}
    except (*CORRUPTION_ERRORS, cbor2.CBORDecodeError):  # The dataset is absent, or fails its checksum.
        return {}


def _parse_frame(number: int, payload: bytes, is_image: bool | None = None) -> _ParsedFrame:
    """If `is_image` is None, the frame is an image if its pixels can be decoded."""
    image = None
    try:
        image = parse_image(payload)
        if is_image is False:
            return _ParsedFrame(number, payload, image, [])
        for pixels in image.channels.values():
            if pixels.compression and not is_image:  # A corrupt chunk would fail every read that includes it.
                pixels.to_array()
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
    fits_chunk_index = all(
        len(pixels.chunk) < MAX_CHUNK_EXPANSION * math.prod(pixels.shape) * pixels.dtype.itemsize
        for pixels in channel_pixels
    )
    if frame.channels == channels and is_ordered_slices and fits_chunk_index:
        for dataset, pixels in () if omits_payloads else zip(datasets, channel_pixels, strict=True):
            stored_chunk = b"".join((pixels.chunk, compute_fletcher32(pixels.chunk)))
            dataset.id.write_direct_chunk((image_index,) + (0,) * len(pixels.shape), stored_chunk)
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
