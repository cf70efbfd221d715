"""How a job of the present archive uses the files of earlier ones.

Rules:
- A job reads another mount only after a probe of it has returned, because an earlier archive may hang.
- A run's directory lists the released frames that only earlier archives hold, so that `run import` can name them.
  A discarded frame can be sent again and released into another archive, while the directory keeps its stub. Such
  *repeated* frames have their own list.
"""

import time
from pathlib import Path

import msgspec
from pyroaring import BitMap

from wedgeline.archive.directory import ExportDirectory, write_verified_file
from wedgeline.client.archive_access import PROBE_INTERVAL, PROBE_TIMEOUT, MountProbe
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.run import Run
from wedgeline.errors import StorageError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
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


class _FrameList(msgspec.Struct, frozen=True):
    locations: list[control.FrameLocation] = []
    frames: bytes = control.EMPTY_BITMAP
    repeated_frames: bytes = control.EMPTY_BITMAP


class EarlierFrames:
    def __init__(self, run: Run, directory: ExportDirectory) -> None:
        self._run = run
        self._directory = directory
        self._path = directory.earlier_frames_path

    def update_list(self, whole_frames: BitMap, stub_frames: BitMap) -> None:
        """The wedge files of the directory have `whole_frames` and `stub_frames`."""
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
