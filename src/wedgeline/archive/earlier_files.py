"""How a job of the present archive uses the files of earlier ones.

Rules:
- A job reads another mount only after a probe of it has returned, because an earlier archive may hang.
- A run's directory lists the released frames that only earlier archives hold, because a restore of the registry can
  forget them, and those archives too. Listed frames that the registry does not know as released are *forgotten*. Run
  jobs report them like frames of the directory, so the run awaits adoption until wedge jobs have copied them there.
- A discarded frame can be sent again and released into another archive, while the directory keeps its stub. Such
  *repeated* frames have their own list. One is also forgotten if the registry takes it for discarded.
"""

import os
import time
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.directory import ExportDirectory, read_description, write_verified_file
from wedgeline.client.archive_access import PROBE_INTERVAL, PROBE_TIMEOUT, MountProbe
from wedgeline.client.archive_reader import get_layout, is_mounted
from wedgeline.client.run import Run
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import ExportLayout, list_copy_paths
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, format_numbers
from wedgeline.storage.fenced_file import update_file

_probes: dict[Path, MountProbe] = {}  # By archive or export. One that hangs is kept, so it costs one thread.


def is_hung(location: control.FrameLocation, directory: ExportLayout) -> bool:
    """Whether `location` is outside the archive of `directory`, and its file system does not answer."""
    path = get_layout(location).path
    root = path.parent if location.marker_id else path
    if root == directory.path.parent:
        return False
    probe = _probes.get(root)
    if probe is None or (probe.outcome.done() and time.monotonic() - probe.start_time >= PROBE_INTERVAL):
        probe = _probes[root] = MountProbe([location])
    probe.wait_for_location(max(0.0, probe.start_time + PROBE_TIMEOUT - time.monotonic()))
    return not probe.outcome.done()


def has_probed_since(start_time: float) -> bool:
    """Whether `is_hung` may have permitted a read of another mount since `start_time`."""
    probes = list(_probes.values())  # The job's thread can add one.
    return any(probe.outcome.done() and probe.start_time >= start_time - PROBE_INTERVAL for probe in probes)


def require_responsive_objects(run: Run, directory: ExportLayout, needs_results: bool) -> None:
    """Raise if reading the released attachments of `run`, or its results, could hang."""
    archived = run.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects)
    released = {records.series: records.decode_numbers() for records in archived.objects}
    has_attachments = any(each.row[0] in released.get(each.series, ()) for each in run.info.attachments.values())
    for location in archived.locations if has_attachments or (needs_results and released) else ():
        if location.marker_id and is_hung(location, directory):
            raise StorageError(f"{get_layout(location).path} does not answer, and has records of run {run.name}")


def _has_run_files(location: control.FrameLocation, wedge_index: int) -> bool:
    """An archive of 0.2.0 has no id, and its symbolic links can lead to a later run of the same name."""
    if location.marker_id or not is_mounted(location):
        return is_mounted(location)
    layout = get_layout(location)
    description = read_description(layout.description_path)
    return bool(description and description.run_id == location.run_id) and not (
        layout.get_wedge_path(wedge_index).is_symlink()
    )


class _FrameList(msgspec.Struct, frozen=True):
    locations: list[control.FrameLocation] = []
    frames: bytes = control.EMPTY_BITMAP
    repeated_frames: bytes = control.EMPTY_BITMAP

    def find_forgotten_repeats(self, exports: control.ExportList) -> BitMap:
        known_frames = decode_bitmap(exports.released_frames) - decode_bitmap(exports.discarded_frames)
        return decode_bitmap(self.repeated_frames) - known_frames


class EarlierFrames:
    def __init__(self, run: Run, directory: ExportDirectory) -> None:
        self._run = run
        self._directory = directory
        self._path = directory.earlier_frames_path

    def update_list(self, whole_frames: BitMap, stub_frames: BitMap) -> BitMap:
        """Return the forgotten frames. The wedge files of the directory have `whole_frames` and `stub_frames`."""
        present_frames = whole_frames | stub_frames
        exports, stored = self._fetch_exports(), self._read_list()
        locations = [
            location
            for location in exports.frame_locations
            if (location.marker_id or location.directory_id in exports.earlier_frames)
            and get_layout(location).path.parent != self._directory.path.parent
            and location.wedge_size == self._run.info.file_wedge_size
        ]
        frames = BitMap().union(
            *(decode_bitmap(exports.earlier_frames.get(each.directory_id, control.EMPTY_BITMAP)) for each in locations)
        )
        repeats = (frames & stub_frames) - whole_frames - decode_bitmap(exports.discarded_frames)
        if frames:
            frames |= decode_bitmap(exports.stub_frames)
        frames -= present_frames
        stored_frames, stored_repeats = decode_bitmap(stored.frames), decode_bitmap(stored.repeated_frames)
        is_stored = frames <= stored_frames and repeats <= stored_repeats and set(locations) <= set(stored.locations)
        if (frames or repeats) and not is_stored:
            (frames := frames | stored_frames).run_optimize()
            (repeats := repeats | stored_repeats).run_optimize()
            payload = encode_with_checksum(
                _FrameList(list(dict.fromkeys(locations + stored.locations)), frames.serialize(), repeats.serialize())
            )
            update_file(self._path, lambda staging: write_verified_file(self._path, payload, staging))
        forgotten_repeats = stored.find_forgotten_repeats(exports) - whole_frames
        return (stored_frames - present_frames - decode_bitmap(exports.released_frames)) | forgotten_repeats

    def locate_forgotten_frames(self, wedge_index: int, frame_numbers: range) -> tuple[BitMap, BitMap, list[Path]]:
        """Return those in `frame_numbers`, the repeated ones among them, and their wedge's readable earlier files."""
        stored, repeats = self._read_list(), BitMap()
        if frames := (decode_bitmap(stored.frames) | decode_bitmap(stored.repeated_frames)) & BitMap(frame_numbers):
            exports = self._fetch_exports()
            repeats = frames & stored.find_forgotten_repeats(exports)
            frames = (frames - decode_bitmap(exports.released_frames)) | repeats
        paths = [
            get_layout(location).get_wedge_path(wedge_index)
            for location in (stored.locations if frames else ())
            if not is_hung(location, self._directory) and _has_run_files(location, wedge_index)
        ]
        return frames, repeats, [*paths, *(copy_path for path in paths for copy_path in list_copy_paths(path))]

    def find_forgotten_paths(self) -> dict[str, control.HostPath]:
        """Return, by marker id, each listed path that has an earlier archive which the registry knows elsewhere."""
        if not (locations := self._read_list().locations):
            return {}
        known_locations = self._fetch_exports().frame_locations
        marker_ids = {each.marker_id for each in known_locations if each.marker_id}
        known_paths = {get_layout(each).path.parent for each in known_locations if each.marker_id}
        return {
            location.marker_id: control.HostPath(location.directory.host, os.path.dirname(location.directory.path))
            for location in reversed(locations)
            if location.marker_id in marker_ids and get_layout(location).path.parent not in known_paths
            if not is_hung(location, self._directory) and is_mounted(location)
        }

    def describe_unreadable_frames(self, frames: BitMap) -> str:
        paths = ", ".join(str(get_layout(location).path) for location in self._read_list().locations)
        return (
            f"frames {format_numbers(frames)} of run {self._run.name} are only in {paths}, which the registry has "
            f"forgotten, and cannot be read there; mount it, or remove {self._path} to give them up"
        )

    def _fetch_exports(self) -> control.ExportList:
        return self._run.registry.call(control.GetExports(self._run.info.run_id), control.ExportList)

    def _read_list(self) -> _FrameList:
        try:
            if verify_json_checksum(payload := self._path.read_bytes()) is ChecksumState.INVALID:
                raise msgspec.DecodeError("its checksum does not match")
            return msgspec.json.decode(payload, type=_FrameList)
        except FileNotFoundError:
            return _FrameList()
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise StorageError(f"{self._path} is damaged ({error}); remove it") from None
