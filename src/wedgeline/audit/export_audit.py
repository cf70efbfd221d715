"""Reads the recorded exports of a run from the disk, to find out what they still hold."""

import contextlib
import itertools
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.audit.derived_files import list_damaged_derived_files
from wedgeline.audit.former_paths import omit_former_copies
from wedgeline.client.archive_reader import (
    can_confirm_loss,
    describe_unmigrated_directory,
    describe_unusable_file,
    describe_unusable_wedge,
    get_layout,
    is_mounted,
    list_wedge_files,
    restore_lost_rows,
    select_trusted_rows,
    send_reports,
)
from wedgeline.client.run_reader import RunReader
from wedgeline.errors import (
    PreconditionError,
    RunNotFoundError,
    StorageError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.formats.added_metadata_files import read_added_metadata, read_chunk_payloads
from wedgeline.formats.crystfel import InvalidStreamError, parse_stream
from wedgeline.formats.export_layout import ExportLayout, is_run_directory
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest, read_manifest
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.result_batch import ResultBatches
from wedgeline.formats.result_file import ResultFile, get_version_directory, list_result_files
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import WedgeContents, read_contents, verify_wedge_file
from wedgeline.jungfrau.calibration_run import get_calibration_run_name, read_intact_calibration
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import (
    CALIBRATION_ATTACHMENT,
    ObjectPointer,
    Row,
    Series,
    decode_bitmap,
    find_wedges,
    format_numbers,
    unpack_rows,
)
from wedgeline.protocol.status import Gap, RunStatus
from wedgeline.storage.disk_reader import DiskReader, evict_file

MAX_LISTED_PROBLEM_COUNT = 3
TABLE_FRAME_COUNT = 10_000

# `map`, or the `map` of a process pool. Threads would not help: h5py holds one lock for every call into HDF5.
FileMapper = Callable[[Callable[[int], set[Row] | str], Iterable[int]], Iterator[set[Row] | str]]


def create_host_path(path: Path) -> control.HostPath:
    return control.HostPath(socket.gethostname(), os.fsencode(path))


def read_back_file(path: Path) -> tuple[set[Row], WedgeContents | None]:
    """Return the row of each intact frame of a wedge file, and its contents, read from the disk and not the cache."""
    with DiskReader(path) as reader:
        return verify_wedge_file(path, reader.read_ranges)


def read_attachment(path: Path, pointer: ObjectPointer) -> bytes | None:
    """Return None unless the disk has the attachment `pointer` at `path`."""
    if not (path.is_file() and path.stat().st_size == pointer.size):
        return None
    evict_file(path)
    payload = read_unless_damaged(path.read_bytes)
    return payload if payload is not None and pointer.matches_payload(payload) else None


def _read_rows_or_error(layout: ExportLayout, requires_start: bool, wedge_index: int) -> set[Row] | str:
    """Return the union of the wedge's record files. One whose metadata is damaged holds no frame for its readers."""
    try:
        while True:
            paths, rows = list_record_paths(layout, wedge_index), set[Row]()
            for path in paths:
                with contextlib.suppress(FileNotFoundError):
                    file_rows, contents = read_back_file(path)
                    if contents:
                        lacks_start = requires_start and contents.channels and contents.has_start_message is False
                        rows |= set() if lacks_start else file_rows
            if paths == list_record_paths(layout, wedge_index):  # Otherwise a writer has superseded one meanwhile.
                return rows
    except (OSError, WedgelineError) as error:
        return str(error)


def _is_hard_link(path: Path, other_path: Path) -> bool:
    try:
        return os.path.samestat(path.lstat(), other_path.lstat())
    except OSError:
        return False


def _find_unlinked_frames(
    frames: BitMap, location: control.FrameLocation, others: list[control.FrameLocation]
) -> BitMap:
    """Return those of `frames` for which `location` has no record file, or one without a hard link at `others`."""
    unlinked_frames, size = BitMap(), location.wedge_size
    for index in find_wedges(frames, size):
        paths = list_record_paths(get_layout(location), index)
        other_paths = [path for each in others for path in list_record_paths(get_layout(each), index)]
        if not paths or not all(any(_is_hard_link(path, other_path) for other_path in other_paths) for path in paths):
            unlinked_frames.add_range(index * size, (index + 1) * size)
    return frames & unlinked_frames


def _find_replaceable_frames(frames: BitMap, location: control.FrameLocation, linked_frames: BitMap) -> BitMap:
    """Return those of `frames` whose wedge has a record file at a path where another backup can have a link file."""
    layout, size, replaceable_frames = get_layout(location), location.wedge_size, BitMap()
    for index in find_wedges(frames, size) & find_wedges(linked_frames, size):
        if layout.get_wedge_path(index) in list_wedge_files(location, index):
            replaceable_frames.add_range(index * size, (index + 1) * size)
    return frames & replaceable_frames


def _is_stream_part(part: bytes | None, result: bytes) -> bool:
    try:
        stream = parse_stream(result)
    except InvalidStreamError:
        return False
    chunks = b"".join(chunk.text for chunk in stream.chunks)
    return part in (chunks, stream.header + chunks)


def _get_non_hits(excluded_frames: list[Gap]) -> BitMap:
    """Return the frames that are excluded only as non-hits. An import classifies those again, and no others."""
    return get_gap_frames(gap for gap in excluded_frames if gap.reason == control.NON_HIT_REASON)


def _has_current_state(manifest: Manifest, status: RunStatus) -> bool:
    """Return whether `manifest` has the frame count, the exclusions and the pause of `status`."""
    return (
        status.frame_count in (None, manifest.frame_count)
        and manifest.pause_reason == status.pause_reason
        and get_gap_frames(manifest.excluded_frames) == get_gap_frames(status.excluded_frames)
        and _get_non_hits(manifest.excluded_frames) == _get_non_hits(status.excluded_frames)
        and (manifest.is_finished or not status.is_finished)
        and (manifest.is_frame_count_uncertain == status.is_frame_count_uncertain or not status.is_finished)
    )


class ExportAudit:
    def __init__(self, run: RunReader, timeout: float, map_files: FileMapper) -> None:
        self._reader = run
        self._registry = run.registry
        self._run = run.info
        self._timeout = timeout
        self._map_files = map_files
        self._problems: list[str] = []
        self._requested_frames = BitMap()
        self._verified_locations: list[control.FrameLocation] = []  # Each of these has all `_requested_frames`.
        self._is_metadata_requested = False
        self._are_chunks_requested = False

    def _plan_deletion(self) -> control.RunContents:
        return self._registry.call(control.PlanDeletion(self._run.run_id), control.RunContents, self._timeout)

    def is_plan_outdated(self) -> bool:
        """Return whether the deletion would now remove frames or metadata that `verify_contents` did not look for.

        That happens when another run over the same frames is deleted during the verification.
        """
        contents = self._plan_deletion()
        frames = decode_bitmap(contents.frames) | decode_bitmap(contents.non_hits)
        if contents.metadata_chunk_count and not self._are_chunks_requested:
            return True
        return not frames <= self._requested_frames or (contents.has_metadata and not self._is_metadata_requested)

    def verify_contents(self) -> control.RunContents:
        """Return the part of what a deletion would remove that has a whole copy at a recorded location."""
        try:
            return self._verify_contents()
        except OSError as error:
            raise PreconditionError(f"run {self._run.name} is not deleted without --force: {error}") from None

    def _verify_contents(self) -> control.RunContents:
        first_contents = self._plan_deletion()
        self._requested_frames = decode_bitmap(first_contents.frames)
        exports = self._registry.call(control.GetExports(self._run.run_id), control.ExportList, self._timeout)
        exports = omit_former_copies(exports)
        frames = self._verify_directories(self._requested_frames.copy(), exports)
        self._require_shared_files(exports)
        self._require_no_outdated_master(exports)
        if frames == self._requested_frames:  # Otherwise the registry refuses, and names the frames.
            self._require_intact_directory(exports)
        if frames:
            self._require_shared_calibration(exports)
        # The plan is fetched again, because reading the frames can take hours, and a takeover invalidates its id.
        contents = self._plan_deletion()
        if frames == self._requested_frames:
            self._require_current_manifest(exports)
        self._require_own_added_metadata(exports)
        self._requested_frames |= decode_bitmap(contents.non_hits)
        self._is_metadata_requested = contents.has_metadata
        self._are_chunks_requested = contents.metadata_chunk_count > 0
        return control.RunContents(
            frames.serialize(),
            self._verify_results(
                decode_bitmap(contents.result_wedges), exports.result_files, exports.frame_locations
            ).serialize(),
            # All of them, because another run's copy of an attachment can be released before the deletion arrives.
            [
                name
                for name in self._run.attachments
                if self._verify_attachment(name, exports.frame_locations, name in contents.attachments)
            ],
            self.verify_stubs(decode_bitmap(contents.non_hits), exports.frame_locations).serialize(),
            contents.has_metadata and any(map(self._verify_metadata, exports.frame_locations)),
            contents.verification_id,
            self._verify_added_metadata(exports.frame_locations) if contents.metadata_chunk_count else 0,
            first_contents.state_checksum,
        )

    def _verify_added_metadata(self, locations: list[control.FrameLocation]) -> int:
        """Return the number of chunks of added metadata if one directory holds them all, and otherwise 0."""
        request = control.ListChunks(self._run.run_id, 0, MAX_FRAME_COUNT)
        pointers = [each.pointer for each in self._registry.call(request, control.ChunkList, self._timeout).entries]
        for location in locations:
            layout, manifest = get_layout(location), self._read_manifest(location)
            with contextlib.suppress(OSError):
                for path in layout.list_added_metadata_paths():
                    evict_file(path)
                payloads = read_chunk_payloads(layout, manifest.descriptor.creation_time) if manifest else {}
                if all(pointer.matches_payload(payloads.get(pointer.object_id, b"")) for pointer in pointers):
                    return len(pointers)
            self._problems.append(f"{layout.added_metadata_directory} is absent, damaged or out of date")
        return 0

    def _require_shared_files(self, exports: control.ExportList) -> None:
        """Raise if only this run's archive directories hold a released frame or stub that another run needs.

        The user may remove those after the deletion. The registry knows which files were linked, but not whether a link
        has been removed or replaced since. A link to the same inode needs no read.
        """
        locations = [location for location in exports.frame_locations if location.marker_id]
        other_ids = set(filter(self._has_run, {location.run_id for location in locations} - {self._run.run_id}))
        others = [location for location in locations if location.run_id in other_ids]
        released_frames, stub_frames = decode_bitmap(exports.released_frames), decode_bitmap(exports.stub_frames)
        for location in locations if others and released_frames else ():
            if location.run_id != self._run.run_id:
                continue
            unlinked = _find_unlinked_frames(released_frames, location, others)
            frames = self.verify_frames(unlinked - decode_bitmap(exports.discarded_frames), [location])
            stubs = self.verify_stubs(unlinked & stub_frames, [location])
            frames |= stubs - self.verify_stubs(stubs, others)
            if frames := frames - self.verify_frames(frames, others):
                raise PreconditionError(
                    f"run {self._run.name} is not deleted without --force: only its archive directory holds frames "
                    f"{format_numbers(frames)}, which run {others[0].run_name} needs too; "
                    "`wedgeline archive` links them"
                )

    def _require_no_outdated_master(self, exports: control.ExportList) -> None:
        """Raise if a backup has brought back an earlier master file, which no job would replace after the deletion.

        This also covers a directory that the deletion does not rely on, because another one has the frames.
        """
        for location in exports.frame_locations:
            if location.marker_id and location.run_id == self._run.run_id and is_mounted(location):
                layout = get_layout(location)
                lists, manifest = read_frame_lists(layout.master_path), self._read_manifest(location)
                if lists and manifest and lists.generation != manifest.generation:
                    raise PreconditionError(
                        f"run {self._run.name} is not deleted without --force: {layout.master_path} is out of date; "
                        f"an archiver writes it again, and so does `wedgeline migrate {layout.path}`"
                    )

    def _require_intact_directory(self, exports: control.ExportList) -> None:
        """Raise if the run's directory in the present archive has lost a file, since no job repairs it afterwards.

        This holds even if the deletion removes no frame, or if another directory has them all. A directory that this
        host cannot read is not known to be intact.
        """
        locations = [each for each in exports.frame_locations if each.marker_id == exports.present_marker_id]
        own_locations = [each for each in locations if each.run_id == self._run.run_id]
        if not (exports.own_generation and own_locations):
            return
        if (location := next(filter(is_mounted, own_locations), None)) is None:
            directory = get_layout(own_locations[0]).path
            raise PreconditionError(
                f"run {self._run.name} is not deleted without --force: cannot check {directory} on this host; mount "
                f"the archive, or, if it is gone for good, run `wedgeline archive {directory.parent} --forget`"
            )
        damaged_paths = (
            [] if location in self._verified_locations else self._list_damaged_frame_files(location, exports)
        )
        if path := next(itertools.chain(damaged_paths, self._iter_damaged_objects(location, exports)), None):
            raise PreconditionError(
                f"run {self._run.name} is not deleted without --force: {path} is absent, damaged or out of date; an "
                "archiver writes it again"
            )

    def _list_damaged_frame_files(self, location: control.FrameLocation, exports: control.ExportList) -> list[Path]:
        """Check the wedge files, the derived files and the manifest of the run's directory in the present archive."""
        layout, frames = get_layout(location), decode_bitmap(exports.own_frames)
        locations = [each for each in exports.frame_locations if each.marker_id == location.marker_id]
        listed_frames = lists.exported_frames if (lists := read_frame_lists(layout.master_path)) else BitMap()
        frames |= listed_frames  # The registry forgets a frame once its absence is reported.
        # A hard link to a file of another run needs no read, because the jobs of that run go on checking it.
        others = [each for each in locations if each.run_id != self._run.run_id and self._has_run(each.run_id)]
        unread_frames = _find_unlinked_frames(frames, location, others)
        absent_wedges = find_wedges(unread_frames - self.verify_frames(unread_frames, [location]), location.wedge_size)
        damaged_paths = [
            *map(layout.get_wedge_path, absent_wedges),
            *list_damaged_derived_files(layout, location.wedge_size),
        ]
        # A backup and a migration both leave an earlier generation, so the content decides whether it is outdated.
        manifest = self._read_manifest(location)
        is_earlier = manifest is None or manifest.generation < exports.own_generation
        if is_earlier and (frames - listed_frames or not self._read_current_manifest(location)):
            damaged_paths.append(layout.manifest_directory)
        return damaged_paths

    def _iter_damaged_objects(self, location: control.FrameLocation, exports: control.ExportList) -> Iterator[Path]:
        """Check the other record files of that directory. What the run has in an earlier archive may stay there.

        The manifest says what the directory must have, so one that an archiver has yet to update is not damaged.
        """
        if (manifest := self._read_manifest(location)) is None:
            return
        layout, locations = get_layout(location), exports.frame_locations
        own_locations = [each for each in locations if each.run_id == location.run_id and each.marker_id]
        for name in self._run.attachments:
            if not self._verify_attachment(name, own_locations, is_required=False):
                yield layout.attachment_directory / name
        try:
            read_added_metadata(layout, manifest)
        except StorageError:
            yield layout.added_metadata_directory
        results_file = location.directory.join_name(layout.results_path.name)
        if any(each.path != results_file.path for each in exports.result_files):  # Otherwise the deletion needs them.
            wedges = get_interval_numbers(manifest.accepted_wedges) - get_interval_numbers(manifest.earlier_wedges)
            if wedges - self._verify_results(wedges, [results_file], [location], compares_index=False):
                yield layout.batch_directory
            elif wedges - self._verify_results(wedges, [results_file], [], compares_index=False):
                yield layout.results_path
        if others := [each for each in locations if each not in own_locations]:
            stubs = get_interval_numbers(manifest.discarded_frames) & decode_bitmap(exports.discarded_frames)
            stubs = _find_unlinked_frames(stubs, location, others)
            if absent_stubs := self.verify_stubs(stubs - self.verify_stubs(stubs, own_locations), others):
                yield layout.get_wedge_path(absent_stubs.min() // location.wedge_size)

    def _require_shared_calibration(self, exports: control.ExportList) -> None:
        """Raise if the run names a `calibration_run`, and no directory has that calibration.

        The registry does not know the file. After the deletion, nothing keeps the calibration's run in the cluster.
        """
        lacking_paths = []
        for location in exports.frame_locations:
            if (manifest := self._read_manifest(location)) and get_calibration_run_name(manifest.descriptor):
                lacking_paths.append(path := get_layout(location).attachment_directory / CALIBRATION_ATTACHMENT)
                with contextlib.suppress(OSError):
                    evict_file(path)
                    if read_intact_calibration(path, manifest.descriptor) is not None:
                        return
        if lacking_paths:
            raise PreconditionError(
                f"run {self._run.name} is not deleted without --force: its calibration {lacking_paths[0]} is absent or "
                "damaged; repeat `wedgeline export frames`, or restore the file from another run of the scan"
            )

    def _require_current_manifest(self, exports: control.ExportList) -> None:
        """Raise if the run has directories, and all have an outdated manifest, which no job corrects afterwards.

        This also covers a run whose frames stay with another run, so that no frame is read from its directories.
        """
        manifests = {
            get_layout(location).path: manifest
            for location in exports.frame_locations
            if location.run_id == self._run.run_id and (manifest := self._read_manifest(location))
            if manifest.generation
        }
        if not manifests:
            return
        status = self._reader.get_status(timeout=self._timeout)
        labelled_manifests = [each for each in manifests.values() if each.get_labels() == status.labels]
        if not any(_has_current_state(each, status) for each in labelled_manifests):
            facts = "frame count, exclusions or pause" if labelled_manifests else "labels"
            raise PreconditionError(
                f"run {self._run.name} is not deleted without --force: the {facts} in {next(iter(manifests))} are out "
                "of date; wait for the archiver, or repeat `wedgeline export frames`"
            )

    def _require_own_added_metadata(self, exports: control.ExportList) -> None:
        """Raise if the run has directories, and all lack added metadata, which no job writes after the deletion.

        The directory of another run over the frames is no substitute, because a reader uses the run's own.
        """
        locations = [
            location
            for location in exports.frame_locations
            if location.run_id == self._run.run_id and (manifest := self._read_manifest(location))
            if manifest.generation
        ]
        has_chunks = locations and self._reader.get_status(0, self._timeout).metadata_chunk_count
        if has_chunks and not self._verify_added_metadata(locations):
            raise PreconditionError(
                f"run {self._run.name} is not deleted without --force: no directory of it holds all of its added "
                "frame metadata; wait for the archiver, or repeat `wedgeline export frames`"
            )

    def _has_run(self, run_id: int) -> bool:
        try:
            self._registry.call(control.GetRun(run_id), control.RunInfo, self._timeout)
        except RunNotFoundError:
            return False
        return True

    def _verify_directories(self, frames: BitMap, exports: control.ExportList) -> BitMap:
        """Return those of `frames` that are in the files which results name, with current derived files.

        No job regenerates the derived files after the deletion. Those of an earlier archive are exempt if the run's
        directory in the present one is current, because no job writes there either.
        """
        run, verified_frames, locations = self._run, BitMap(), exports.frame_locations
        has_start = bool(frames) and load_start_message(self._read_start_attachment(locations)) is not None
        has_current_directory = bool(frames and exports.earlier_frames) and any(
            self._read_current_manifest(each) for each in locations if each.marker_id and each.run_id == run.run_id
        )
        own = [each for each in locations if (each.marker_id, each.run_id) == (exports.present_marker_id, run.run_id)]
        if own and exports.present_marker_id:  # Another run's directory in that archive is no substitute.
            locations = own + [each for each in locations if each.marker_id != exports.present_marker_id]
        for location in locations:
            layout = get_layout(location)
            has_result_names = (location.data_name, location.wedge_size) == (run.file_run_name, run.file_wedge_size)
            if frames == verified_frames:
                break
            if START_ATTACHMENT in run.attachments and not has_result_names:
                self._problems.append(f"{layout.path} lacks the files {run.file_run_name}_data_*.h5 that results name")
                continue
            requires_start = has_start and location.run_id == run.run_id
            found_frames = self.verify_frames(
                frames - verified_frames, [location], requires_start and layout.has_own_wedge_files
            )
            if found_frames and not (has_current_directory and location.directory_id in exports.earlier_frames):
                found_frames = self._select_derived_frames(found_frames, location, requires_start)
            if frames and found_frames == frames:
                self._verified_locations.append(location)
            verified_frames |= found_frames
        return verified_frames

    def _read_start_attachment(self, locations: list[control.FrameLocation]) -> dict[str, bytes]:
        pointer = self._run.attachments.get(START_ATTACHMENT)
        for location in locations:
            path = get_layout(location).attachment_directory / START_ATTACHMENT
            with contextlib.suppress(OSError):
                if pointer and (payload := read_attachment(path, pointer)):
                    return {START_ATTACHMENT: payload}
        return {}

    def _read_manifest(self, location: control.FrameLocation) -> Manifest | None:
        """Return the newest manifest, read from the disk, if it is that of the location's run."""
        with contextlib.suppress(OSError, WedgelineError):
            for path in get_layout(location).list_manifest_paths():
                with contextlib.suppress(FileNotFoundError):
                    evict_file(path)
            if manifest := read_manifest(get_layout(location)):
                descriptor = manifest.descriptor
                is_same_run = (descriptor.registry_id, descriptor.run_id) == (
                    self._registry.registry_id,
                    location.run_id,
                )
                return manifest if is_same_run or not descriptor.registry_id else None
        return None

    def _read_current_manifest(self, location: control.FrameLocation) -> Manifest | None:
        """The manifest of another run over the frames has that run's exclusions, and may never be written again."""
        manifest = self._read_manifest(location)
        if manifest is None or location.run_id != self._run.run_id:
            return manifest
        return manifest if _has_current_state(manifest, self._reader.get_status(timeout=self._timeout)) else None

    def _select_derived_frames(self, frames: BitMap, location: control.FrameLocation, requires_start: bool) -> BitMap:
        """Return those of `frames` that a current master file lists, and that their primary paths lead to."""
        layout, manifest = get_layout(location), self._read_current_manifest(location)
        with contextlib.suppress(OSError):
            evict_file(layout.master_path)
        lists, listed_frames = read_frame_lists(layout.master_path), BitMap()
        if manifest and lists and (lists.generation, lists.data_name) == (manifest.generation, location.data_name):
            listed_frames = lists.exported_frames if lists.has_start_message or not requires_start else BitMap()
        if frames - listed_frames:
            path = layout.master_path if layout.list_manifest_paths() else layout.manifest_directory
            self._problems.append(f"{path} is absent, damaged or out of date")
        frames = frames & listed_frames
        for index in filter(layout.list_data_paths, find_wedges(frames, location.wedge_size)):
            contents = read_contents(path := layout.get_wedge_path(index))
            wedge_frames = frames & BitMap(range(index * location.wedge_size, (index + 1) * location.wedge_size))
            if unlinked_frames := wedge_frames - BitMap(row[0] for row in (contents.rows if contents else ())):
                self._problems.append(f"{path} is absent, damaged or out of date")
                frames -= unlinked_frames
        is_own = frames and location.run_id == self._run.run_id
        if is_own and (paths := list_damaged_derived_files(layout, location.wedge_size)):
            self._problems.append(f"{paths[0]} is absent, damaged or out of date")
            return BitMap()
        return frames

    def _verify_metadata(self, location: control.FrameLocation) -> bool:
        manifest = self._read_manifest(location)
        if manifest and manifest.descriptor.metadata == msgspec.json.decode(self._run.metadata_json):
            return True
        if location.run_id == self._run.run_id:
            path, host = get_layout(location).manifest_directory, location.directory.host
            self._problems.append(describe_unmigrated_directory(location) or describe_unusable_file(path, host))
        return False

    def verify_stubs(self, frames: BitMap, locations: list[control.FrameLocation]) -> BitMap:
        """Return those of `frames` whose metadata a wedge file holds."""
        missing_frames = frames.copy()
        for location in locations:
            for index in find_wedges(missing_frames, location.wedge_size):
                for path in list_wedge_files(location, index):
                    with contextlib.suppress(OSError):
                        evict_file(path)
                    if contents := read_contents(path):
                        rows = {stub.row for stub in contents.stubs.values()}
                        missing_frames -= next(self._match_wedges(location, [(index, rows)]))[2]
                if missing_frames.range_cardinality(index * location.wedge_size, (index + 1) * location.wedge_size):
                    self._problems.append(describe_unusable_wedge(location, index))
        return frames - missing_frames

    def count_lost_objects(
        self, archived: control.ArchivedObjects, released: dict[Series, BitMap], reports_loss: bool = False
    ) -> int:
        """Count the `released` results and attachments that no file holds."""

        def is_released(pointer: ObjectPointer) -> bool:
            return pointer.row[0] in released.get(pointer.series, ())

        names = [name for name, pointer in self._run.attachments.items() if is_released(pointer)]
        lost_names = [name for name in names if not self._verify_attachment(name, archived.locations)]
        lost_wedges = BitMap()
        if sum(map(len, released.values())) > len(names):
            entries = self._reader.list_accepted_results(self._timeout)
            wedge_indexes = BitMap(entry.wedge_index for entry in entries if is_released(entry.pointer))
            lost_wedges = wedge_indexes - self._verify_results(
                wedge_indexes, archived.result_files, archived.locations, compares_index=False
            )
        for location in archived.locations if reports_loss else ():
            layout = get_layout(location)
            paths = [layout.attachment_directory / name for name in lost_names]
            paths += [layout.batch_directory] if lost_wedges else []
            if any(can_confirm_loss(location, path) for path in paths):
                empty = control.EMPTY_BITMAP
                report = control.ReportFiles(self._run.run_id, location.directory_id, empty, empty, lacks_objects=True)
                send_reports(self._registry, [report])
        return len(lost_names) + len(lost_wedges)

    def describe_problems(self) -> str:
        """Return a clause for each of the first files that lacked something, or an empty string."""
        omitted_count = len(self._problems) - MAX_LISTED_PROBLEM_COUNT
        ending = [f"{omitted_count} more files fail too"] if omitted_count > 0 else []
        return "; ".join(self._problems[:MAX_LISTED_PROBLEM_COUNT] + ending)

    def verify_frames(
        self, frames: BitMap, locations: list[control.FrameLocation], requires_start: bool = False
    ) -> BitMap:
        """Also tell the registry what the directories of an archive hold and lack."""
        verified_frames = BitMap()
        exports = self._registry.call(control.GetExports(self._run.run_id), control.ExportList, self._timeout)
        released_frames = decode_bitmap(exports.released_frames)
        for location in locations:
            wedge_size, found_frames, absent_frames = location.wedge_size, BitMap(), BitMap()
            read_position = self._registry.seen_position
            wedge_indexes = find_wedges(frames - verified_frames, wedge_size)
            if wedge_indexes and (problem := describe_unmigrated_directory(location)):
                self._problems.append(problem)
                continue
            read_rows = partial(_read_rows_or_error, get_layout(location), requires_start)
            wedges = zip(wedge_indexes, self._map_files(read_rows, list(wedge_indexes)), strict=True)
            for index, rows, matching_frames in self._match_wedges(location, wedges):
                found_frames |= matching_frames
                wedge_frames = frames & BitMap(range(index * wedge_size, (index + 1) * wedge_size))
                if wedge_frames - verified_frames - found_frames:
                    if isinstance(rows, str):
                        self._add_problem(get_layout(location).get_wedge_path(index), location.directory.host, rows)
                        continue
                    self._problems.append(describe_unusable_wedge(location, index))
                    if can_confirm_loss(location, *list_wedge_files(location, index)):
                        absent_frames |= wedge_frames - found_frames
            verified_frames |= found_frames
            if location.marker_id == exports.present_marker_id:  # They stay lost until an archiver has copied them.
                found_frames -= _find_replaceable_frames(found_frames, location, decode_bitmap(exports.linked_frames))
            if location.marker_id and is_mounted(location) and (found_frames or absent_frames):
                bitmaps = found_frames.serialize(), absent_frames.serialize()
                report = control.ReportFiles(
                    self._run.run_id,
                    location.directory_id,
                    *bitmaps,
                    unreleased_frames=(absent_frames - released_frames).serialize(),
                    read_position=read_position,
                )
                send_reports(self._registry, [report])
        return verified_frames

    def _match_wedges(
        self, location: control.FrameLocation, wedges: Iterable[tuple[int, set[Row] | str]]
    ) -> Iterator[tuple[int, set[Row] | str, BitMap]]:
        """Add to each wedge the frames whose saved size and checksum are among its rows. A text is an error.

        Neighboring wedges share one table of the registry, which is fetched after their files were read.
        """
        wedge_size = location.wedge_size
        for _, group in itertools.groupby(wedges, lambda wedge: wedge[0] // max(TABLE_FRAME_COUNT // wedge_size, 1)):
            page = list(group)
            file_rows = {index: rows for index, rows in page if rows and not isinstance(rows, str)}
            saved_rows: defaultdict[int, list[Row]] = defaultdict(list)
            if file_rows:
                first_frame, stop_frame = min(file_rows) * wedge_size, (max(file_rows) + 1) * wedge_size
                request = control.GetFrameTable(
                    self._run.run_id, first_frame, stop_frame - first_frame, awaits_reports=False
                )
                table = self._registry.call(request, control.FrameTable, self._timeout).table
                for row in select_trusted_rows(location, unpack_rows(table)):
                    saved_rows[row[0] // wedge_size].append(row)
            for index, rows_or_error in page:
                rows = file_rows.get(index, set())
                matching_rows = rows.intersection(restore_lost_rows(saved_rows[index], rows))
                yield index, rows_or_error, BitMap([row[0] for row in matching_rows])

    def _verify_results(
        self,
        wedge_indexes: BitMap,
        files: list[control.HostPath],
        locations: list[control.FrameLocation],
        compares_index: bool = True,
    ) -> BitMap:
        """Return those of `wedge_indexes` whose result one of `files` holds. Only a deletion needs `compares_index`.

        The joined file of an archive among `locations` is no evidence. Its batches are, and a deletion needs both.
        """
        missing_wedges, status = wedge_indexes.copy(), self._reader.get_status(0, self._timeout)
        archive_locations = {get_layout(each).results_path: each for each in locations if each.marker_id}
        for file in files:
            if not missing_wedges:
                break
            path = Path(os.fsdecode(file.path))
            entries = self._reader.list_accepted_results(self._timeout)
            entries = [entry for entry in entries if entry.wedge_index in missing_wedges]
            try:
                if location := archive_locations.get(path):
                    entries = self._select_batched_results(entries, location, status.creation_time)
                if compares_index or not location:
                    entries = self._select_exported_results(entries, path, file.host, status, compares_index)
            except OSError as error:
                self._add_problem(path, file.host, str(error))
            else:
                missing_wedges -= BitMap(entry.wedge_index for entry in entries)
        return wedge_indexes - missing_wedges

    def _select_batched_results(
        self, entries: list[control.AcceptedResult], location: control.FrameLocation, creation_time: float
    ) -> list[control.AcceptedResult]:
        layout = get_layout(location)
        for path in (paths := layout.list_batch_paths()):
            evict_file(path)
        batches = ResultBatches(paths, creation_time)
        found_entries = [entry for entry in entries if batches.read_result(entry) is not None]
        if len(found_entries) < len(entries):
            problem = describe_unusable_file(layout.batch_directory, location.directory.host)
            self._problems.append(describe_unmigrated_directory(location) or problem)
        return found_entries

    def _select_exported_results(
        self, entries: list[control.AcceptedResult], path: Path, host: str, status: RunStatus, compares_index: bool
    ) -> list[control.AcceptedResult]:
        file = ResultFile(path, status.creation_time)
        if file.index:
            evict_file(path)
            if compares_index and not file.has_intact_index():
                self._add_problem(path, host, "no valid index")
                return []
        found_entries = [
            entry
            for entry in entries
            if (
                file.has_intact_result(entry, status.frame_count)
                if compares_index
                else file.read_part(entry) is not None
            )
        ]
        false_wedges = self._find_false_parts(file, found_entries)
        found_entries = [entry for entry in found_entries if entry.wedge_index not in false_wedges]
        if len(found_entries) < len(entries):
            self._add_problem(path, host, None if file.index or not path.exists() else "no valid index")
        if compares_index and file.index and file.index.generation is None and is_run_directory(path.parent):
            return self._select_versioned_results(found_entries, path, status.creation_time)
        return found_entries

    def _select_versioned_results(
        self, entries: list[control.AcceptedResult], path: Path, creation_time: float
    ) -> list[control.AcceptedResult]:
        """Return those of `entries` that a write-once version of `path` holds, since a backup can replace `path`."""
        directory = get_version_directory(path)
        for version_path in (version_paths := list_result_files(directory)):
            evict_file(version_path)
        versions = [ResultFile(version_path, creation_time) for version_path in version_paths]
        found_entries = [entry for entry in entries if any(each.read_part(entry) is not None for each in versions)]
        if len(found_entries) < len(entries):
            self._problems.append(f"{directory} has no intact, current copy of {path.name}; repeat `export results`")
        return found_entries

    def _find_false_parts(self, file: ResultFile, entries: list[control.AcceptedResult]) -> BitMap:
        """Only its own index describes a part of a stream, so compare it with each result that can still be read."""
        wedge_indexes = BitMap()
        if file.index and file.index.format == "crystfel":
            with contextlib.suppress(UnavailableError):
                for entry, result in zip(entries, self._reader.read_results(entries, self._timeout), strict=True):
                    if not _is_stream_part(file.read_part(entry), result.payload):
                        wedge_indexes.add(entry.wedge_index)
        return wedge_indexes

    def _verify_attachment(self, name: str, locations: list[control.FrameLocation], is_required: bool = True) -> bool:
        for location in locations:
            path = get_layout(location).attachment_directory / name
            try:
                if read_attachment(path, self._run.attachments[name]) is not None:
                    return True
                if is_required and location.run_name == self._run.name:
                    self._add_problem(path, location.directory.host, None)
            except OSError as error:
                if is_required:
                    self._add_problem(path, location.directory.host, str(error))
        return False

    def _add_problem(self, path: Path, host: str, error: str | None) -> None:
        self._problems.append(f"{path} cannot be read ({error})" if error else describe_unusable_file(path, host))
