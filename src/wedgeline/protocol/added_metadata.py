"""Added metadata: values for each frame that come from another source than the detector, such as a timing system.

Rules:
- The values belong to a frame set, so every run over it has them. A frame need not exist to have values.
- A value is a boolean, a number or a text. None stands for a value that has not come, and is never stored over one.
- A frame's value of a key never changes. Equal numbers are one value, whatever their types. A boolean is no number.
  A 32-bit float that is not a whole number equals the shortest decimal that rounds to it.
- The values are stored in immutable *chunks*. A chunk lies within one *block* of `BLOCK_SIZE` frame numbers.
- If the image's own metadata has a key too, and the two values name different groups, the frame is in `CONFLICT_GROUP`.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

import msgspec
from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import InvalidRequestError, StorageError
from wedgeline.protocol import groups

BLOCK_SIZE = 4096
MAX_KEY_COUNT = 64  # This limit and the next apply to one frame set.
MAX_CHUNK_COUNT = 200_000
MAX_CALL_CHUNK_COUNT = 16_384
MAX_TEXT_SIZE = 256  # The size of a text value is measured in bytes of UTF-8.
CHUNK_MAGIC = b"WDGLCOL1"

Value = bool | int | float | str
Column = list[Value | None]

_EMPTY_BLOCK: Column = [None] * BLOCK_SIZE
_column_decoder = msgspec.msgpack.Decoder(Column)


class MetadataChunk(msgspec.Struct, frozen=True, array_like=True):
    """Index i of each column belongs to the frame `first_frame + i`. The columns have one length."""

    first_frame: int
    columns: dict[str, Column]

    @property
    def frame_count(self) -> int:
        return max(map(len, self.columns.values()), default=0)


class _EncodedChunk(msgspec.Struct, frozen=True, array_like=True):
    first_frame: int
    columns: dict[str, msgspec.Raw]


def encode_chunk(chunk: MetadataChunk) -> bytes:
    return CHUNK_MAGIC + msgspec.msgpack.encode(chunk)


def decode_chunk(payload: bytes, keys: Collection[str] | None = None) -> MetadataChunk:
    """Decode the columns of `keys`, or by default all of them."""
    try:
        encoded = msgspec.msgpack.decode(payload.removeprefix(CHUNK_MAGIC), type=_EncodedChunk)
        columns = {key: data for key, data in encoded.columns.items() if keys is None or key in keys}
        return MetadataChunk(encoded.first_frame, {key: _column_decoder.decode(data) for key, data in columns.items()})
    except msgspec.DecodeError as error:
        raise StorageError(f"a chunk of added frame metadata cannot be decoded: {error}") from None


def split_columns(first_frame: int, columns: Mapping[str, Column]) -> Iterator[MetadataChunk]:
    """Yield a chunk for each block in which `columns`, which have one length, have a value."""
    start, length = 0, max(map(len, columns.values()), default=0)
    while start < length:
        stop = start + BLOCK_SIZE - (first_frame + start) % BLOCK_SIZE
        slices = {key: column[start:stop] for key, column in columns.items()}
        if slices := {key: values for key, values in slices.items() if _has_value(values)}:
            yield MetadataChunk(first_frame + start, slices)
        start = stop


def trim_chunk(chunk: MetadataChunk) -> MetadataChunk:
    """Return `chunk`, which has a value, without the frames before its first value and after its last."""

    def count_unknown(values: Iterable[Value | None]) -> int:
        return next((index for index, value in enumerate(values) if value is not None), BLOCK_SIZE)

    start = min(map(count_unknown, chunk.columns.values()))
    stop = chunk.frame_count - min(count_unknown(reversed(column)) for column in chunk.columns.values())
    return MetadataChunk(chunk.first_frame + start, {key: column[start:stop] for key, column in chunk.columns.items()})


def _normalize_value(value: Value) -> Value:
    if isinstance(value, float) and not value.is_integer():
        return groups.find_float32_decimal(value) or value
    return value


def are_values_equal(first: Value, second: Value) -> bool:
    """The relation is transitive, so chunks that were accepted in one order can be loaded in any other."""
    is_equal = first == second or _normalize_value(first) == _normalize_value(second)
    return is_equal and (type(first) is bool) == (type(second) is bool)


def _has_value(values: Column) -> bool:
    return values != _EMPTY_BLOCK[: len(values)]


def _join_names(detector_names: Sequence[str], added_names: Sequence[str]) -> str:
    names = []
    for pair in zip(detector_names, added_names, strict=True):
        if len(known_names := set(pair) - {groups.MISSING_GROUP}) > 1:
            return groups.CONFLICT_GROUP
        names.append(known_names.pop() if known_names else groups.MISSING_GROUP)
    return groups.format_joint_name(names)


class AddedMetadata:
    """The union of some chunks of one frame set."""

    def __init__(self, chunks: Iterable[MetadataChunk] = ()) -> None:
        self.chunk_count = 0
        self.lost_frames = BitMap()  # A chunk that covers these frames is lost, so values of theirs may be absent.
        self._blocks: dict[str, dict[int, Column]] = {}  # The blocks are keyed by metadata key, then by block index.
        for chunk in chunks:
            self.add_chunk(chunk)

    @property
    def keys(self) -> list[str]:
        return sorted(self._blocks)

    def compare_chunk(self, chunk: MetadataChunk) -> bool:
        """Return whether `chunk` has a new value. Raise `InvalidRequestError` if it contradicts a present one."""
        block_index, offset = divmod(chunk.first_frame, BLOCK_SIZE)
        has_new_value = False
        for key, values in chunk.columns.items():
            present_values = self._blocks.get(key, {}).get(block_index, _EMPTY_BLOCK)[offset : offset + len(values)]
            if not _has_value(present_values):
                has_new_value |= _has_value(values)
                continue
            if present_values == values and list(map(type, present_values)) == list(map(type, values)):
                continue
            for number, (present, value) in enumerate(zip(present_values, values, strict=True), chunk.first_frame):
                if present is None or value is None:
                    has_new_value |= value is not None
                elif not are_values_equal(present, value):
                    raise InvalidRequestError(
                        f"frame {number} already has the value {present!r} for the key {key!r}, "
                        f"which contradicts {value!r}"
                    )
        return has_new_value

    def add_chunk(self, chunk: MetadataChunk) -> None:
        """Raise `InvalidRequestError`, and change nothing, if `chunk` contradicts a present value."""
        self.compare_chunk(chunk)
        block_index, offset = divmod(chunk.first_frame, BLOCK_SIZE)
        for key, values in chunk.columns.items():
            blocks, index_range = self._blocks.setdefault(key, {}), slice(offset, offset + len(values))
            if (block := blocks.get(block_index)) is None:
                block = blocks[block_index] = _EMPTY_BLOCK.copy()
            if _has_value(present_values := block[index_range]):
                values = [new if old is None else old for old, new in zip(present_values, values, strict=True)]
            block[index_range] = values
        self.chunk_count += 1

    def list_chunks(self) -> list[MetadataChunk]:
        """Return all values, as one chunk for each block."""
        columns: defaultdict[int, dict[str, Column]] = defaultdict(dict)
        for key, blocks in self._blocks.items():
            for block_index, block in blocks.items():
                columns[block_index][key] = block
        return [MetadataChunk(block_index * BLOCK_SIZE, columns[block_index]) for block_index in sorted(columns)]

    def get_values(self, key: str, frame_numbers: Iterable[int]) -> Column:
        """Return the value of each frame, or None if it has not come."""
        get_block = self._blocks.get(key, {}).get
        return [get_block(number // BLOCK_SIZE, _EMPTY_BLOCK)[number % BLOCK_SIZE] for number in frame_numbers]

    def split_groups(self, keys: Sequence[str], detector_groups: Mapping[str, AbstractBitMap]) -> dict[str, BitMap]:
        """Return the frames of `detector_groups`, by the names that they have with the added values of `keys`.

        `detector_groups` has the frames by the names that the images' own metadata gives them for the same `keys`.
        """
        frames_by_name: defaultdict[str, BitMap] = defaultdict(BitMap)
        for name, frames in detector_groups.items():
            if name == groups.OVERFLOW_GROUP or self._blocks.keys().isdisjoint(keys):
                frames_by_name[name] |= frames
                continue
            numbers, detector_names = list(frames), groups.split_joint_name(name, len(keys))
            rows = zip(*(map(groups.format_scalar_name, self.get_values(key, numbers)) for key in keys), strict=True)
            numbers_by_row: defaultdict[tuple[str, ...], list[int]] = defaultdict(list)
            for row, number in zip(rows, numbers, strict=True):
                numbers_by_row[row].append(number)
            for row, row_numbers in numbers_by_row.items():
                frames_by_name[_join_names(detector_names, row)].update(row_numbers)
        return dict(frames_by_name)
