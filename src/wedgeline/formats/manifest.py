"""The manifest of a run directory: the run's descriptor, and what its record files cannot say about it.

Each version is a file of its own, whose name starts with its generation. The intact file with the highest generation
counts, so copying a backup over the directory never brings back an earlier state.

Only a registry issues generations. A *recovered* manifest, which `export cluster` has written without one, can be older
or newer than any other, and can know less. So the manifests of a directory that has one are merged, fact by fact.
"""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import verify_json_checksum
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.limits import validate_name
from wedgeline.protocol.messages import Position
from wedgeline.protocol.status import Gap

FORMAT_VERSION = 1


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    """An interval is a pair of the first and the last number, inclusive."""

    format_version: int = FORMAT_VERSION
    descriptor: RunDescriptor
    generation: int = 0
    data_name: str = ""  # The run after which the wedge files are named. `RunDirectory` sets this and the next.
    file_wedge_size: int = 0  # The number of frames in a wedge file.
    frame_count: int = 0  # For an open run, the count is one more than the highest known frame number.
    is_finished: bool = False
    finish_reason: str | None = None
    is_frame_count_uncertain: bool = False  # Frames from `frame_count` on may have been sent.
    gaps: list[Gap] = []  # These frames were never saved.
    lost_frames: list[Gap] = []  # These frames were saved, but the cluster could not supply them.
    earlier_frames: list[Gap] = []  # These frames were released into an earlier archive, which `reason` names.
    excluded_frames: list[Gap] = []
    late_frames: list[tuple[int, int]] = []  # These saved frames are excluded only because they arrived after a result.
    discarded_frames: list[tuple[int, int]] = []
    accepted_wedges: list[tuple[int, int]] = []  # The wedges that are known to have an accepted result.
    earlier_wedges: list[tuple[int, int]] = []  # The results of these wedges were released into an earlier archive.
    pause_reason: str | None = None  # The reason says why an operator must check the run before it is processed.
    # Frames of which `export cluster` has seen several versions. A version in the wedge files is not to be used.
    conflicting_frames: list[tuple[int, int]] = []
    # Frames whose version in the wedge files is known to be the saved one. None, which means all, until the first
    # `export cluster`: every other writer compares a frame with the registry's checksum.
    confirmed_frames: list[tuple[int, int]] | None = None
    labels: dict[str, str] | None = None  # These include inherited labels. None means `descriptor.initial_labels`.
    label_version: int = 0  # Of two statements about the labels of one run, that with the higher version is newer.
    metadata_chunk_count: int = 0  # The directory has had this many chunks of added metadata.
    # The next two are unset if they are empty. The cluster could not supply a chunk of added metadata of these frames.
    lost_metadata_frames: list[tuple[int, int]] | msgspec.UnsetType = msgspec.UNSET
    # These saved frames have never been in a wedge file of the directory, so their absence from it is not a loss.
    pending_frames: list[tuple[int, int]] | msgspec.UnsetType = msgspec.UNSET
    code_difference: str | msgspec.UnsetType = msgspec.UNSET  # It is that of the run's status, if that has one.
    # The following fields are unset before version 0.4.2, and while they are empty.
    # These are the frames of each chunk behind `lost_metadata_frames`, keyed by object id. The id 0 is an unknown one.
    lost_chunks: dict[int, list[tuple[int, int]]] | msgspec.UnsetType = msgspec.UNSET
    # In a recovered manifest, these chunks are known to have been committed. In any other, all are.
    confirmed_chunk_ids: list[int] | msgspec.UnsetType = msgspec.UNSET
    masked_chunk_ids: list[int] | msgspec.UnsetType = msgspec.UNSET  # Readers skip these chunks of the files.
    # The registry had the count and `pause_reason` at some position from the first of these to the second.
    status_positions: tuple[Position, Position] | msgspec.UnsetType = msgspec.UNSET
    # An operator has excluded these `gaps` for their content, so they stay excluded if they are found.
    rejected_gaps: list[tuple[int, int]] | msgspec.UnsetType = msgspec.UNSET
    migration_warnings: list[str] | msgspec.UnsetType = msgspec.UNSET  # Each says what a migration could not verify.
    # `labels` follows from these records of the run and its ancestors, nearest first. They are unset before 0.4.3.
    label_records: list[LabelRecord] | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_recovered(self) -> bool:
        return self.confirmed_frames is not None

    @property
    def successor_generation(self) -> int:
        """The generation of a recovered manifest that follows. It stays 0 for one that only claims its directory."""
        return self.generation + 1 if self.generation or self.is_finished else 0

    def get_labels(self) -> dict[str, str]:
        return self.descriptor.initial_labels if self.labels is None else self.labels

    def get_saved_frames(self) -> BitMap:
        return BitMap(range(self.frame_count)) - get_gap_frames(self.gaps)

    def get_pending_frames(self) -> BitMap:
        return get_interval_numbers(self.pending_frames or ())

    def find_gap_exclusions(self) -> BitMap:
        """Return the excluded frames that a new run would process if it had them, since nobody has rejected them."""
        unsaved_frames = get_gap_frames(self.gaps) | get_interval_numbers(self.late_frames)
        return (get_gap_frames(self.excluded_frames) & unsaved_frames) - get_interval_numbers(self.rejected_gaps or ())

    def describes_run(self, descriptor: RunDescriptor) -> bool:
        """A directory from before 0.3.0 names no registry, so the creation time identifies its run."""
        if not (self.descriptor.registry_id and descriptor.registry_id):
            return self.descriptor.creation_time == descriptor.creation_time
        return (self.descriptor.registry_id, self.descriptor.run_id) == (descriptor.registry_id, descriptor.run_id)


class _Versioned(msgspec.Struct):
    format_version: int


def iter_manifests(layout: ExportLayout, skips_unreadable: bool = False) -> Iterator[tuple[Path, Manifest]]:
    """Yield the intact manifests, highest generation first.

    Only a caller that has the run's state from a registry may pass `skips_unreadable`: the next manifest is outdated.
    """
    seen_paths: set[Path] = set()
    paths = layout.list_manifest_paths()
    while paths:
        seen_paths.add(path := paths.pop(0))
        try:
            payload = read_unless_damaged(path.read_bytes) if skips_unreadable else path.read_bytes()
        except FileNotFoundError:  # A writer has published a successor since the listing.
            paths = [each for each in layout.list_manifest_paths() if each not in seen_paths]
            continue
        if payload and verify_json_checksum(payload) is ChecksumState.VALID:
            yield path, _decode_manifest(path, payload)


def read_manifest(layout: ExportLayout) -> Manifest | None:
    return select_manifest([manifest for _, manifest in iter_manifests(layout)])


def find_damaged_manifest(layout: ExportLayout) -> Path | None:
    """Return a damaged manifest with a higher generation than each intact one, which may therefore be outdated."""
    damaged_path = None
    for path in layout.list_manifest_paths():
        if damaged_path and path.name.partition("-")[0] != damaged_path.name.partition("-")[0]:
            break
        with contextlib.suppress(FileNotFoundError):
            if verify_json_checksum(path.read_bytes()) is ChecksumState.VALID:
                return None
            damaged_path = path
    return damaged_path


def describe_damaged_manifest(layout: ExportLayout) -> str | None:
    """Return why the intact manifests may be outdated, if the directory has a newer one that is damaged."""
    if len(layout.list_manifest_paths()) < 2 or (path := find_damaged_manifest(layout)) is None:
        return None
    return (
        f"{path} is damaged, and is the newest manifest; restore it from a backup, or delete it to accept the count, "
        "labels and exclusions of an earlier one"
    )


def select_manifest(manifests: Sequence[Manifest]) -> Manifest | None:
    """Return what counts of `manifests`, which are in the order of `iter_manifests`."""
    manifests = [each for each in manifests if each.describes_run(manifests[0].descriptor)]
    if len(manifests) > 1 and any(each.is_recovered for each in manifests):
        from wedgeline.formats.run_knowledge import merge_manifests  # That module imports this one.

        return merge_manifests(manifests)
    return next(iter(manifests), None)


def _decode_manifest(path: Path, payload: bytes) -> Manifest:
    try:
        if (version := msgspec.json.decode(payload, type=_Versioned).format_version) != FORMAT_VERSION:
            raise StorageError(f"{path} has format version {version}, expected {FORMAT_VERSION}; upgrade wedgeline")
        manifest = msgspec.json.decode(payload, type=Manifest)
    except msgspec.DecodeError as error:
        raise StorageError(f"{path} is not a valid manifest: {error}") from None
    manifest.descriptor.validate_names()
    validate_name("run name", manifest.data_name)
    return manifest
