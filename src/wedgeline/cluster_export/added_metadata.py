"""Exports the chunks of added metadata, which are objects in the collection of their frame set.

Only the registry knew whether a call was committed. An archiver's files or a dump *confirm* that. Any other call is a
statement of the timing system too, and is exported unless it contradicts another. Then one of the two was refused, so
all chunks of such a call are kept only in a tar file of unassigned objects, and no value is guessed. If nothing decides
between the two, their frames are listed as lacking values. A chunk that an earlier export has written is *masked*.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from msgspec import UNSET
from msgspec.structs import replace

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.cluster_export.objects import ObjectExporter, ObjectVersion, StoredObjects
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.run_knowledge import get_lost_chunks, replace_lost_chunks
from wedgeline.protocol.added_metadata import BLOCK_SIZE, CHUNK_MAGIC, AddedMetadata, MetadataChunk, decode_chunk
from wedgeline.protocol.control import ChunkEntry

Call = dict[int, MetadataChunk]  # The chunks of one call, by object id.


@dataclass(frozen=True)
class ExportedChunks:
    """What the manifests of one frame set are to say about its chunks. The fields are as in `Manifest`."""

    confirmed_ids: list[int] = field(default_factory=list)
    masked_ids: list[int] = field(default_factory=list)
    lost_chunks: dict[int, list[tuple[int, int]]] = field(default_factory=dict)
    unassigned_count: int = 0

    def update_manifest(self, manifest: Manifest) -> Manifest:
        fields = {"confirmed_chunk_ids": self.confirmed_ids or UNSET, "masked_chunk_ids": self.masked_ids or UNSET}
        return replace_lost_chunks(replace(manifest, **fields), self.lost_chunks)


def _is_contradicted(metadata: AddedMetadata, call: Call) -> bool:
    try:
        for chunk in call.values():
            metadata.compare_chunk(chunk)
    except InvalidRequestError:
        return True
    return False


def _group_calls(chunks: dict[int, MetadataChunk]) -> list[Call]:
    """A call's chunks have consecutive ids and ascending blocks, and the registry skips an id between two calls."""
    calls: list[Call] = []
    for object_id, chunk in sorted(chunks.items()):
        previous = chunks.get(object_id - 1)
        if previous is None or previous.first_frame // BLOCK_SIZE >= chunk.first_frame // BLOCK_SIZE:
            calls.append({})
        calls[-1][object_id] = chunk
    return calls


def select_chunks(confirmed: dict[int, bytes], stored: dict[int, bytes]) -> tuple[dict[int, bytes], list[int]]:
    """Return the payloads to export by object id, and the ids of the calls that contradict each other undecidedly."""
    metadata = AddedMetadata(map(decode_chunk, confirmed.values()))
    calls = _group_calls({key: decode_chunk(payload) for key, payload in stored.items() if key not in confirmed})
    calls = [call for call in calls if not _is_contradicted(metadata, call)]
    opponents: dict[int, AddedMetadata] = {}  # The calls that contradict an earlier one, by their first id.
    for call in calls:
        if _is_contradicted(metadata, call):
            opponents[min(call)] = AddedMetadata(call.values())
        else:
            for chunk in call.values():
                metadata.add_chunk(chunk)
    selected, undecided_ids = dict(confirmed), list[int]()
    for call in calls:
        if min(call) in opponents or any(_is_contradicted(each, call) for each in opponents.values()):
            undecided_ids += call
        else:
            selected |= {object_id: stored[object_id] for object_id in call}
    return selected, undecided_ids


def export_chunks(
    objects: ObjectExporter, directories: Sequence[RunDirectory], dumped_entries: Sequence[ChunkEntry]
) -> ExportedChunks:
    """Give each of `directories`, whose manifests are recovered ones, the chunks of their frame set."""
    manifests = list(filter(None, map(RunDirectory.read_manifest, directories)))
    written = {key: payload for directory in directories for key, payload in directory.read_metadata_chunks().items()}
    chunks = {version: payload for version, payload in objects.iter_objects() if payload.startswith(CHUNK_MAGIC)}
    available = {version.object_id: payload for version, payload in chunks.items()} | written
    lost_chunks = {key: frames for manifest in manifests for key, frames in get_lost_chunks(manifest).items()}
    confirmed_ids = {key for manifest in manifests for key in manifest.confirmed_chunk_ids or ()}
    for entry in dumped_entries:
        confirmed_ids.add(entry.pointer.object_id)
        lost_chunks[entry.pointer.object_id] = [(entry.frame_numbers[0], entry.frame_numbers[-1])]
    selected, undecided_ids = select_chunks(
        {key: available[key] for key in confirmed_ids & available.keys()}, available
    )
    lost_chunks = {key: frames for key, frames in lost_chunks.items() if key not in available}
    for object_id in undecided_ids:
        chunk = decode_chunk(available[object_id])
        lost_chunks[object_id] = [(chunk.first_frame, chunk.first_frame + chunk.frame_count - 1)]
    unassigned = {version for version in chunks if version.object_id not in selected}
    unassigned_count = objects.keep_unassigned(objects.stored.versions.keys() - unassigned)
    exported = ExportedChunks(
        sorted(confirmed_ids), sorted(written.keys() - selected.keys()), lost_chunks, unassigned_count
    )
    for directory in directories:
        if exported.masked_ids:  # The mask comes first, so that the chunks in use never contradict each other.
            directory.update_manifest(lambda manifest: replace(manifest, masked_chunk_ids=exported.masked_ids))
        present_ids = directory.read_metadata_chunks().keys()
        directory.add_metadata_chunks({key: payload for key, payload in selected.items() if key not in present_ids})
    return exported


def classify_objects(
    objects: StoredObjects, directories: Iterable[RunDirectory], unassigned: set[ObjectVersion]
) -> tuple[set[ObjectVersion], set[ObjectVersion]]:
    """Return the chunks among a frame set's `objects` that a directory lacks, and corrupt objects that may be such."""
    held = [{ObjectVersion.from_payload(*item) for item in each.read_metadata_chunks().items()} for each in directories]
    others = objects.versions.keys() - (set.intersection(*held) if held else set()) - unassigned
    is_chunk = {version: payload.startswith(CHUNK_MAGIC) for version, payload in objects.iter_intact(others)}
    return set(filter(is_chunk.__getitem__, is_chunk)), others - is_chunk.keys()
