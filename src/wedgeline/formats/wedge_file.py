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
through the file's `FrameMap`. If that is damaged too, HDF5 locates them.
This is safe, because the read touches no variable-length value: HDF5's global heap is its only
structure without a checksum, and HDF5 can loop for ever on a corrupt one.
"""

import contextlib
import dataclasses
import math
from collections import Counter, deque
from collections.abc import Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, NamedTuple

import cbor2
import msgspec
import numpy as np

from wedgeline.errors import ProtocolError, StorageError
from wedgeline.formats.compression import get_address, get_filter
from wedgeline.formats.file_checksum import ChecksumState, append_checksum, verify_checksum
from wedgeline.formats.file_version import is_present_format, require_present_format
from wedgeline.formats.fletcher32 import ChunkWriter
from wedgeline.formats.frame_layout import FrameLayout, RemainderWriter
from wedgeline.formats.frame_map import (
    FrameMap,
    MappedFrame,
    RangeReader,
    append_frame_map,
    iter_intact_parts,
    read_cached_ranges,
    read_frame_map,
)
from wedgeline.formats.frame_metadata import (
    EncodedTable,
    MetadataCollector,
    MetadataTable,
    find_ambiguous_rows,
    read_metadata,
    restore_original_values,
    write_metadata,
)
from wedgeline.formats.hdf5 import create_group, escape_name, h5py, read_field, write_attributes, write_field
from wedgeline.formats.link_stamp import read_file_stamp
from wedgeline.formats.nxmx import (
    Channel,
    create_entry_file,
    get_array_types,
    get_channel_path,
    write_entry,
    write_times,
)
from wedgeline.formats.read_errors import open_retrying_file
from wedgeline.formats.stream_v2 import ImageMessage, StartMessage, parse_image
from wedgeline.protocol.records import ROW, ROW_FIELDS, Row, compute_checksum

if TYPE_CHECKING:
    from numpy.typing import NDArray

FORMAT_VERSION = 2
FRAMES_PATH = "/entry/frames"
STUBS_PATH = f"{FRAMES_PATH}/stubs"
INDEX_DTYPE = np.dtype([*ROW_FIELDS, ("offset", "<u8"), ("is_image", "u1")])
TIME_FIELDS = ("start_time", "stop_time", "real_time")
MAX_CHUNK_EXPANSION = 255  # HDF5's chunk index gives a chunk's size one byte more than the uncompressed size needs.
# The channels of a file are the most common ones among its first frames, so that one odd image masks no other.
MIN_SAMPLE_FRAME_COUNT = 3
MIN_SAMPLE_SIZE = 32 << 20
MAX_SAMPLE_FRAME_COUNT = 1000
# What h5py and the decoding of an index raise for a truncated or overwritten file.
CORRUPTION_ERRORS = (OSError, RuntimeError, LookupError, ValueError, TypeError, MemoryError, msgspec.DecodeError)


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
        return compute_checksum(self.index.view("u1").reshape(-1, INDEX_DTYPE.itemsize)[:, : ROW.size].tobytes())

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


class _EncodedContents(msgspec.Struct, frozen=True, array_like=True):
    """`WedgeContents` as the `FrameMap` stores it, which has the stubs already."""

    format_version: int
    first_frame: int
    frame_count: int
    channels: list[Channel]
    index: bytes
    metadata: EncodedTable
    origin: FileOrigin | None
    has_start_message: bool


def encode_contents(contents: WedgeContents) -> bytes:
    """Return bytes that are equal for equal contents, stubs aside."""
    return msgspec.msgpack.encode(
        _EncodedContents(
            FORMAT_VERSION,
            contents.first_frame,
            contents.frame_count,
            contents.channels,
            contents.index.tobytes(),
            EncodedTable.create(contents.metadata),
            contents.origin,
            contents.has_start_message,
        )
    )


def _decode_contents(frame_map: FrameMap[Any]) -> WedgeContents:
    encoded = msgspec.msgpack.decode(frame_map.encoded_contents, type=_EncodedContents)
    if encoded.format_version != FORMAT_VERSION:
        raise ValueError(f"the contents have format version {encoded.format_version}, expected {FORMAT_VERSION}")
    return WedgeContents(
        encoded.first_frame,
        encoded.frame_count,
        encoded.channels,
        np.frombuffer(encoded.index, INDEX_DTYPE),
        encoded.metadata.decode_table(),
        encoded.origin,
        _decode_stubs(frame_map.encoded_stubs),
        encoded.has_start_message,
    )


def write_wedge_file(
    path: Path | BinaryIO,
    run_name: str,
    frame_numbers: range,
    frames: Iterable[tuple[int, bytes]],
    start: StartMessage | None,
    origin: FileOrigin | None = None,
    stubs: Iterable[FrameStub] = (),
    omits_payloads: bool = False,
    known_rows: Iterable[Row] = (),
) -> WedgeContents:
    """Write `frames`, pairs of number and payload from `frame_numbers` in ascending order. Does not sync.

    With `omits_payloads`, the images and `BYTES_PATH` stay unwritten. Such an *outline* is for comparisons.
    The checksums in `known_rows` are not computed again. With a wrong one, the file has that frame as a corrupt one.
    """
    checksums = {number: checksum for number, _, checksum in known_rows}
    channels, parsed_frames = _sample_channels(_parse_frame(*frame, checksums.get(frame[0])) for frame in frames)
    datasets: list[h5py.Dataset] = []
    rows, frame_cuts, times = [], [], []
    collector = MetadataCollector(len(frame_numbers))
    with create_entry_file(path, channels, start) as file:
        remainders, writer = RemainderWriter(file, omits_payloads), None if omits_payloads else ChunkWriter()
        for frame in parsed_frames:
            number, payload, checksum, image, _ = frame
            image_index = number - frame_numbers.start
            if frame.channels and not datasets:
                channels = channels or frame.channels
                datasets = [_create_images(file, *entry, len(frame_numbers)) for entry in enumerate(channels)]
            cuts = _write_image(datasets, channels, image_index, frame, writer)
            rows.append((number, len(payload), checksum, remainders.size, cuts is not None))
            frame_cuts.append(cuts or [])
            times.append(_get_seconds(image))
            if image is not None:
                collector.add_row(image_index, image.metadata)
            position = 0
            for cut in cuts or ():
                remainders.append_part(payload[position : cut.start])
                position = cut.stop
            remainders.append_part(payload[position:])
        remainders.finish_dataset()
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
        write_attributes(
            group,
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
        cut_offsets = [[cut.start for cut in cuts] or [0] * len(channels) for cuts in frame_cuts]
        write_field(group, "chunk_offsets", np.array(cut_offsets, "<u4"))
        if channels:
            write_times(file, start, frame_numbers, datetime.now(UTC))
            for name, seconds in zip(TIME_FIELDS, zip(*times, strict=True), strict=True):
                write_field(group, name, seconds, "s")
        if omits_payloads:
            return contents
        layout = FrameLayout(file, len(channels))
    mapped_frames = layout.map_frames(index, cut_offsets, frame_numbers.start)
    image_indexes = [row[0] - frame_numbers.start for row, cuts in zip(rows, frame_cuts, strict=True) if cuts]
    frame_map = FrameMap(mapped_frames, encoded_stubs, encode_contents(contents))
    _append_trailers(path, frame_map, layout.list_payload_ranges(image_indexes))
    return contents


def _append_trailers(
    target: Path | BinaryIO, frame_map: FrameMap[list[MappedFrame]], payload_ranges: list[range]
) -> None:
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
        with _open_with_retries(path) as file:
            return _read_contents(file)
    except CORRUPTION_ERRORS:
        return None


def read_stored_contents(path: Path) -> WedgeContents | None:
    """Like `read_contents`, but from the file's `FrameMap` if that has the contents, which takes a tenth of the time.

    That suits the writer of a derived file. It does not show that HDF5 can read the file.
    """
    with contextlib.suppress(*CORRUPTION_ERRORS):
        frame_map = read_frame_map(path, FrameMap[msgspec.Raw]) if is_present_format(path) else None
        if frame_map and frame_map.encoded_contents and verify_checksum(path) is ChecksumState.VALID:
            return _decode_contents(frame_map)
    return read_contents(path)


def read_mapped_contents(path: Path, restores_types: bool = False) -> WedgeContents | None:
    """Like `read_stored_contents`, but only the checksum of the `FrameMap` is verified, so nothing else is read.

    That suits a reader of the frames' metadata, and never a verification of the file. A map from before version 0.4.1
    lacks the contents. With `restores_types`, the frames whose values the datasets may have converted are then read.
    """
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if (frame_map := read_frame_map(path, FrameMap[msgspec.Raw])) and frame_map.encoded_contents:
            return _decode_contents(frame_map)
    if (contents := read_contents(path)) is None or not restores_types:
        return contents
    numbers = {contents.first_frame + index for index in find_ambiguous_rows(contents.metadata)}
    payloads = iter_intact_payloads(path, numbers, verifies_chunks=False) if numbers else ()
    stubs = [*contents.stubs.values(), *(FrameStub.create(row[0], payload) for row, payload in payloads)]
    rows = {stub.number - contents.first_frame: stub.metadata for stub in stubs if stub.number in numbers}
    return dataclasses.replace(contents, metadata=restore_original_values(contents.metadata, rows))


def _read_map_if_damaged(path: Path, state: ChecksumState) -> FrameMap[list[MappedFrame]] | None:
    return read_frame_map(path, FrameMap[list[MappedFrame]]) if state is ChecksumState.INVALID else None


def read_stubs(path: Path) -> list[FrameStub]:
    """Return the intact stubs, also of a file whose other metadata is damaged."""
    require_present_format(path)
    with contextlib.suppress(*CORRUPTION_ERRORS):
        if frame_map := _read_map_if_damaged(path, verify_checksum(path)):
            return list(_decode_stubs(frame_map.encoded_stubs).values())
        if is_present_format(path):
            with _open_with_retries(path) as file:
                return list(read_file_stubs(file).values())
    return []


def read_stub_rows(path: Path) -> set[Row]:
    return {stub.row for stub in read_stubs(path)}


def iter_intact_frames(path: Path) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the payload of each frame that can be restored and matches its checksum."""
    return ((row[0], payload) for row, payload in iter_intact_payloads(path))


def iter_intact_payloads(
    path: Path,
    frame_numbers: Container[int] | None = None,
    verifies_chunks: bool = True,
    read_ranges: RangeReader | None = None,
) -> Iterator[tuple[Row, bytes]]:
    """Like `iter_intact_frames`, with (number, size, checksum) in place of the number.

    Without `verifies_chunks`, the Fletcher-32 of the chunks is not computed. The frames are as certain, as each has
    its own checksum, but HDF5 may refuse an image. That suits a reader of frames, and never a verification of the file.
    By default, the frames are read through the page cache.
    """
    require_present_format(path)
    with contextlib.suppress(*CORRUPTION_ERRORS):
        located = _locate_frames(path, reads_contents=False)
        frames = [frame for frame in located.frames if frame_numbers is None or frame[0][0] in frame_numbers]
        with located.path.open("rb", buffering=0) as file:
            read_ranges = read_ranges or partial(read_cached_ranges, file.fileno())
            for row, parts in iter_intact_parts(frames, read_ranges, located.image_offsets if verifies_chunks else ()):
                yield row, b"".join(parts)


def verify_wedge_file(path: Path, read_ranges: RangeReader) -> tuple[set[Row], WedgeContents | None]:
    """Return the rows that `iter_intact_payloads` yields and what `read_contents` returns, without copying a frame."""
    require_present_format(path)
    with contextlib.suppress(*CORRUPTION_ERRORS):
        _, frames, image_offsets, contents = _locate_frames(path, reads_contents=True)
        return {row for row, _ in iter_intact_parts(frames, read_ranges, image_offsets)}, contents
    return set(), None


class _LocatedFrames(NamedTuple):
    path: Path  # The extents of `frames` refer to this file.
    frames: list[MappedFrame]
    image_offsets: Container[int] = ()
    contents: WedgeContents | None = None  # The contents are None if they are damaged or were not requested.


def _locate_frames(path: Path, reads_contents: bool) -> _LocatedFrames:
    state, contents = verify_checksum(path), None
    if frame_map := _read_map_if_damaged(path, state):
        return _LocatedFrames(path, frame_map.frames)
    if not is_present_format(path):
        return _LocatedFrames(path, [])
    with _open_with_retries(path) as file:
        if reads_contents and state is ChecksumState.VALID:
            with contextlib.suppress(*CORRUPTION_ERRORS):
                contents = _read_contents(file)
        index = contents.index if contents else read_field(file, f"{FRAMES_PATH}/index", INDEX_DTYPE)
        first_frame = contents.first_frame if contents else int(file[FRAMES_PATH].attrs["first_frame"])
        cut_offsets = read_field(file, f"{FRAMES_PATH}/chunk_offsets", np.dtype("<u4"))
        layout = FrameLayout(file, cut_offsets.shape[-1])
        record_path = path if file.driver == "fileobj" else layout.path
    frames = layout.map_frames(index, cut_offsets.tolist(), first_frame)
    return _LocatedFrames(record_path, frames, layout.image_offsets, contents)


def open_wedge_file(path: Path | BinaryIO) -> h5py.File:
    return h5py.File(path, "r", rdcc_nbytes=0, locking=False)


@contextlib.contextmanager
def _open_with_retries(path: Path) -> Iterator[h5py.File]:
    """HDF5 repeats no read that fails, so it reads through a file object. To follow a link file, it needs the path."""
    with (
        open_retrying_file(path, is_buffered=False) as file_object,
        open_wedge_file(file_object if read_file_stamp(file_object) is None else path) as file,
    ):
        yield file


def _read_contents(file: h5py.File) -> WedgeContents:
    attributes = file[FRAMES_PATH].attrs
    if (version := attributes["format_version"]) != FORMAT_VERSION:
        raise ProtocolError(f"{file.filename} has format version {version}, expected {FORMAT_VERSION}")
    has_origin = "registry_id" in attributes
    return WedgeContents(
        int(attributes["first_frame"]),
        int(attributes["frame_count"]),
        msgspec.json.decode(attributes["channels"], type=list[Channel]),
        read_field(file, f"{FRAMES_PATH}/index", INDEX_DTYPE),
        read_metadata(file),
        FileOrigin(attributes["registry_id"], int(attributes["frame_set_id"])) if has_origin else None,
        _read_stubs_dataset(file),  # A file that seemed to have no stubs could be replaced by one without them.
        bool(attributes["has_start_message"]),
    )


def read_file_stubs(file: h5py.File) -> dict[int, FrameStub]:
    try:
        return _read_stubs_dataset(file)
    except (*CORRUPTION_ERRORS, cbor2.CBORDecodeError):  # The dataset fails its checksum.
        return {}


def _read_stubs_dataset(file: h5py.File) -> dict[int, FrameStub]:
    return _decode_stubs(file[STUBS_PATH][()].tobytes()) if STUBS_PATH in file else {}


def _decode_stubs(encoded_stubs: bytes) -> dict[int, FrameStub]:
    return {entry[0]: FrameStub(*entry) for entry in cbor2.loads(encoded_stubs)}


def _parse_frame(number: int, payload: bytes, checksum: int | None) -> _ParsedFrame:
    """The frame is an image if its pixels can be decoded. The checksum comes last, when the payload is in the cache."""
    image = None
    try:
        image = parse_image(payload)
        for pixels in image.channels.values():
            pixels.validate_chunk()  # A corrupt chunk would fail every read that includes it.
        channels = [Channel(key, data.shape, data.dtype.str, data.compression) for key, data in image.channels.items()]
    except ProtocolError:
        channels = []
    return _ParsedFrame(number, payload, compute_checksum(payload) if checksum is None else checksum, image, channels)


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
