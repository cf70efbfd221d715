"""The write-once files of added metadata in a run's directory: `MAGIC`, MessagePack, and the XXH3-64 of both.

Each file holds the chunks that one job has added, as the receivers store them. The directory has their union.
"""

import contextlib
from pathlib import Path

import msgspec
import xxhash

from wedgeline.errors import InvalidRequestError, StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.run_knowledge import get_lost_chunks
from wedgeline.protocol.added_metadata import AddedMetadata, decode_chunk
from wedgeline.protocol.gaps import get_interval_numbers

MAGIC = b"WDGLCLS1"
CHECKSUM_SIZE = 8


class _ChunkFile(msgspec.Struct, frozen=True):
    creation_time: float  # The creation time of the run distinguishes it from another run of the same name.
    chunks: dict[int, bytes]  # The payloads are keyed by object id.


def encode_chunk_file(creation_time: float, payloads: dict[int, bytes]) -> bytes:
    data = MAGIC + msgspec.msgpack.encode(_ChunkFile(creation_time, payloads))
    return data + xxhash.xxh3_64_digest(data)


def _read_chunk_file(path: Path) -> _ChunkFile | None:
    """Return None for a file that is absent or damaged."""
    with contextlib.suppress(FileNotFoundError):
        data = memoryview(read_unless_damaged(path.read_bytes) or b"")
        if data[: len(MAGIC)] == MAGIC and xxhash.xxh3_64_digest(data[:-CHECKSUM_SIZE]) == data[-CHECKSUM_SIZE:]:
            return msgspec.msgpack.decode(data[len(MAGIC) : -CHECKSUM_SIZE], type=_ChunkFile)
    return None


def read_chunk_payloads(layout: ExportLayout, creation_time: float | None = None) -> dict[int, bytes]:
    """Return the chunks by object id. Without the run's `creation_time`, the caller must compare their checksums."""
    files = filter(None, map(_read_chunk_file, layout.list_added_metadata_paths()))
    return {
        object_id: payload
        for file in files
        if creation_time in (None, file.creation_time)
        for object_id, payload in file.chunks.items()
    }


def read_added_metadata(layout: ExportLayout, manifest: Manifest) -> AddedMetadata:
    """Raise `StorageError` if the files lack a chunk that `manifest` counts."""
    payloads, path = read_chunk_payloads(layout, manifest.descriptor.creation_time), layout.added_metadata_directory
    if len(payloads) < manifest.metadata_chunk_count:
        raise StorageError(
            f"{path} has {len(payloads)} intact chunks of added frame metadata, expected "
            f"{manifest.metadata_chunk_count}; restore that directory from a backup"
        )
    object_ids = sorted(payloads.keys() - set(manifest.masked_chunk_ids or ()))
    try:
        metadata = AddedMetadata(decode_chunk(payloads[object_id]) for object_id in object_ids)
    except InvalidRequestError as error:
        raise StorageError(f"the files in {path} contradict each other: {error}") from None
    lost_chunks = get_lost_chunks(manifest)  # A backup may have restored some of them since.
    lost_ids = lost_chunks.keys() - object_ids
    metadata.lost_frames = get_interval_numbers(interval for key in lost_ids for interval in lost_chunks[key])
    return metadata
