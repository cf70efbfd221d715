"""Exports the chunks of added metadata, which are objects in the collection of their frame set.

Only the registry knew whether a chunk was committed. A run's directory or a dump *confirms* that. Any other chunk is a
statement of the timing system too, and is exported unless it contradicts another. Then one of the two calls was
refused, so such a chunk is kept only in a tar file of unassigned objects, and no value is guessed.
"""

from collections.abc import Iterable, Sequence

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.cluster_export.objects import ObjectExporter, ObjectVersion, StoredObjects
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.added_metadata import CHUNK_MAGIC, AddedMetadata, MetadataChunk, decode_chunk
from wedgeline.protocol.records import ObjectPointer


def _find_contradiction(metadata: AddedMetadata, chunk: MetadataChunk) -> str | None:
    try:
        metadata.compare_chunk(chunk)
    except InvalidRequestError as error:
        return str(error)
    return None


def select_chunks(confirmed: dict[int, bytes], stored: dict[int, bytes]) -> tuple[dict[int, bytes], list[str]]:
    """Return the payloads to export by object id, and each contradiction that nothing decides."""
    metadata = AddedMetadata(map(decode_chunk, confirmed.values()))
    chunks = {key: decode_chunk(payload) for key, payload in stored.items() if key not in confirmed}
    chunks = {key: chunk for key, chunk in chunks.items() if not _find_contradiction(metadata, chunk)}
    contradictions: dict[int, str] = {}
    for object_id, chunk in chunks.items():
        if contradiction := _find_contradiction(metadata, chunk):
            contradictions[object_id] = contradiction
        else:
            metadata.add_chunk(chunk)
    opponents = {object_id: AddedMetadata([chunks[object_id]]) for object_id in contradictions}
    selected = {
        object_id: stored[object_id]
        for object_id, chunk in chunks.items()
        if object_id not in opponents and not any(_find_contradiction(each, chunk) for each in opponents.values())
    }
    return confirmed | selected, list(contradictions.values())


def _read_directory_chunks(directories: Iterable[RunDirectory]) -> dict[int, bytes]:
    return {key: payload for directory in directories for key, payload in directory.read_metadata_chunks().items()}


def export_chunks(
    objects: ObjectExporter, directories: Sequence[RunDirectory], dumped_pointers: Sequence[ObjectPointer]
) -> tuple[list[str], int]:
    """Give each of `directories` the chunks of their frame set. Return the problems, and the unassigned count."""
    confirmed = _read_directory_chunks(directories)
    versions = objects.stored.iter_intact(sorted(objects.stored.versions))
    chunks = {version: payload for version, payload in versions if payload.startswith(CHUNK_MAGIC)}
    problems, stored = [], {version.object_id: payload for version, payload in chunks.items()}
    for pointer in dumped_pointers:
        object_id = pointer.object_id
        if payload := confirmed.get(object_id) or stored.get(object_id) or objects.read_object(pointer):
            confirmed[object_id] = payload
        else:
            problems = ["no receiver returned an intact copy of some of its added frame metadata"]
    selected, contradictions = select_chunks(confirmed, stored)
    for directory in directories:
        present_ids = directory.read_metadata_chunks().keys()
        directory.add_metadata_chunks({key: payload for key, payload in selected.items() if key not in present_ids})
    if contradictions:
        problems.append(
            f"calls of add_frame_metadata contradict each other ({contradictions[0]}), and only a dump shows which "
            "one was accepted, so their values are omitted"
        )
    unassigned = {version for version in chunks if version.object_id not in selected}
    return problems, objects.keep_unassigned(objects.stored.versions.keys() - unassigned)


def classify_objects(
    objects: StoredObjects, directories: Iterable[RunDirectory], unassigned: set[ObjectVersion]
) -> tuple[set[ObjectVersion], set[ObjectVersion]]:
    """Return the chunks among a frame set's `objects` that no file holds, and the corrupt objects that may be such."""
    held = {ObjectVersion.from_payload(*item) for item in _read_directory_chunks(directories).items()}
    others = objects.versions.keys() - held - unassigned
    is_chunk = {version: payload.startswith(CHUNK_MAGIC) for version, payload in objects.iter_intact(others)}
    return set(filter(is_chunk.__getitem__, is_chunk)), others - is_chunk.keys()
