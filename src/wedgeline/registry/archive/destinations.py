"""Registers the archive and the exports, and records what jobs and readers have found in their directories.

Rules:
- An archive is identified by the random id in its marker, and not by its path. Once a path has an id, an archiver that
  starts on that path gets that id, whatever its host has mounted there, until the archive is forgotten.
- A directory of an archive is recorded by its name in that archive.
- An export is a directory of one run that belongs to no archive. Nothing is released because of one.
"""

import math
from collections import deque
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import AbstractBitMap, BitMap

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.export_layout import get_export_file_names
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import RecordSet, Series, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.model.copies import NO_FRAMES, FrameCopies
from wedgeline.registry.model.run import Run
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.runs.labels import list_label_records
from wedgeline.registry.state import State

MAX_LOCATION_COUNT = 32  # One frame set or run has at most this many exports. The oldest is forgotten.
MAX_PATH_COUNT = 4  # The record of one archive keeps at most this many paths.
SCRUB_VALIDITY_SECONDS = 3600.0  # One host's successful scrub overrides the failures of other hosts for this long.
# This many loss reports are kept in memory. A read that began before all of them clears no loss.
MAX_LOSS_REPORT_COUNT = 1024


class _LossReport(NamedTuple):
    position: Position
    directory: schema.DirectoryRecord
    frames: AbstractBitMap
    lacks_objects: bool


class Destinations:
    def __init__(self, state: State) -> None:
        self._state = state
        # This holds the time of the last successful scrub by directory id and host, or -inf if the host's last scrub
        # failed.
        self._scrub_times: dict[int, dict[str, float]] = {}
        self._loss_reports: deque[_LossReport] = deque(maxlen=MAX_LOSS_REPORT_COUNT)

    # Archives

    def find_archive(self, path: control.HostPath, marker_id: str = "") -> schema.ArchiveRecord | None:
        """Return the archive that is registered at `path`, or else the one that has `marker_id`."""
        archives = self._state.copies.archives.values()
        matches = [archive for archive in archives if archive.has_path(path) and not archive.is_forgotten]
        matches += [archive for archive in archives if marker_id and archive.marker_id == marker_id]
        return next(iter(matches), None)

    def register_archive(self, archive: schema.ArchiveRecord, path: control.HostPath, is_moved: bool) -> None:
        """Make `archive` the present one. A forgotten archive whose newest path is `path` is gone.

        `is_moved` says that `path` has a copy of the archive, even if the path is the same.
        """
        state = self._state
        for other in list(state.copies.archives.values()):
            if other.archive_id != archive.archive_id and (other.is_present or other.has_path(path)):
                if other.paths[0].path == path.path:
                    for directory in state.copies.list_directories(other.archive_id):
                        self.record_frames(directory, absent_frames=state.frame_sets[directory.frame_set_id].saved)
                self._save_record(replace(other, is_present=False))
        if is_moved or not archive.is_present or archive.paths[0].path != path.path:  # It may lack the latest files.
            for directory in state.copies.list_directories(archive.archive_id):
                self._save_record(replace(directory, version=None, is_unreadable=False))
                state.batches.end_group()
        paths = [path, *(known for known in archive.paths if known.path != path.path)][:MAX_PATH_COUNT]
        self._save_record(replace(archive, paths=paths, is_present=True, is_forgotten=False))

    def forget_archive(self, path: control.HostPath) -> None:
        if archive := self.find_archive(path):
            self._save_record(replace(archive, is_present=False, is_forgotten=True))
        elif present := self._state.copies.archive:
            raise InvalidRequestError(f"the archive is {present.paths[0].format_path()}; name that directory")

    def open_directory(self, run: Run, archive_id: int, name: str) -> schema.DirectoryRecord:
        """Return the record of the run's directory, which an archiver has found to be `name`."""
        info, copies = run.info, self._state.copies.get_frame_copies(run.info.frame_set_id)
        directory = copies.find_directory(info, archive_id)
        if directory is None:
            for other in copies.list_archive_directories(archive_id):
                if other.run_id == run.run_id:  # Format 2 gave its wedge files other names. The master file is shared.
                    self._save_record(replace(other, version=None))
            directory = self._create_directory(run, info.archive_name, info.file_run_name, info.file_wedge_size)
            directory.earlier_objects = self.list_earlier_objects(run, archive_id)
        if directory.name != name:
            directory = replace(directory, archive_id=archive_id, name=name, version=None)
            self._save_record(directory)
        return directory

    def list_earlier_objects(self, run: Run, archive_id: int) -> list[RecordSet]:
        """Return the results and attachments of `run` that were released into other archives than `archive_id`."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        if not any(other.run_id == run.run_id for other in copies.list_other_directories(archive_id)):
            return []
        if directory := copies.find_directory(run.info, archive_id):
            return directory.earlier_objects
        return [RecordSet.create(*item) for item in self._state.locations.get_released_objects(run.run_id).items()]

    def record_earlier_objects(self, run: Run, archive_id: int, objects: dict[Series, BitMap]) -> None:
        """Tell the run's directories in other archives that `objects` were released into `archive_id`."""
        for other in self._state.copies.get_frame_copies(run.info.frame_set_id).list_other_directories(archive_id):
            if other.run_id == run.run_id and any(objects.values()):
                earlier = {records.series: records.decode_numbers() for records in other.earlier_objects}
                for series, numbers in objects.items():
                    bitmaps.add_numbers(earlier, series, numbers)
                other.earlier_objects = [RecordSet.create(*item) for item in earlier.items()]
                self._state.batches.put_record(other)

    # Exports

    def open_export(self, run: Run, path: control.HostPath, is_in_archive: bool) -> schema.DirectoryRecord:
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        exports = [record for record in copies.directories.values() if record.archive_id is None]
        data_name, wedge_size = get_export_file_names(run.info, is_in_archive)
        for record in exports:
            is_same_export = (record.run_id, record.data_name) == (run.run_id, data_name)
            if is_same_export and record.export_path and record.export_path.path == path.path:
                return record
        if len(exports) >= MAX_LOCATION_COUNT:
            self._forget_directory(copies, exports[0])
        directory = self._create_directory(run, run.info.name, data_name, wedge_size)
        directory.export_path = path
        self._save_record(directory)
        return directory

    def _forget_directory(self, copies: FrameCopies, record: schema.DirectoryRecord) -> None:
        batches = self._state.batches
        del copies.directories[record.directory_id]
        batches.delete_key(record.key)
        copies.stored_bitmaps.pop(record.directory_id, None)
        batches.delete_prefix(schema.BitmapBlockRecord.format_key(record.frame_set_id, record.directory_id))
        batches.end_group()

    def record_result_export(self, _: PendingCall, request: control.RecordResultExport) -> control.Reply:
        files = self._state.copies.result_files[self._state.get_run(request.run_id).run_id]
        if request.file not in files:
            files[:] = [*files, request.file][-MAX_LOCATION_COUNT:]
            self._state.batches.put_record(schema.ResultFilesRecord(request.run_id, files))
        return control.Done()

    # Directories

    def _create_directory(self, run: Run, run_name: str, data_name: str, wedge_size: int) -> schema.DirectoryRecord:
        ids = run.info.frame_set_id, self._state.allocate_id(), run.run_id
        return schema.DirectoryRecord(*ids, run_name, data_name, wedge_size)

    def _save_record(self, record: schema.ArchiveRecord | schema.DirectoryRecord) -> None:
        self._state.copies.restore_record(record)
        self._state.batches.put_record(record)

    def record_frames(
        self,
        directory: schema.DirectoryRecord,
        frames: AbstractBitMap = NO_FRAMES,
        absent_frames: AbstractBitMap = NO_FRAMES,
    ) -> None:
        """A frame in both `frames` and `absent_frames` is present."""
        state, frame_set = self._state, self._state.frame_sets[directory.frame_set_id]
        copies = state.copies.get_frame_copies(frame_set.frame_set_id)
        copies.get_bitmap(directory.directory_id).update_numbers(state.batches, frames & frame_set.saved, absent_frames)
        lost_frames = ((absent_frames - frames) & copies.released.numbers) - copies.discarded.numbers
        if lost_frames and directory.archive_id:
            self._loss_reports.append(_LossReport(state.batches.position, directory, lost_frames, False))
        # An export into a directory of the archive verifies the same files. It cannot know that the archive is mounted.
        for other in copies.list_archive_directories() if directory.export_path and frames else ():
            paths = [location.directory.path for location in copies.locate_directory(other)]
            if directory.export_path and directory.export_path.path in paths and other.data_name == directory.data_name:
                self.record_frames(other, frames)

    def record_object_loss(self, directory: schema.DirectoryRecord) -> None:
        """Keep every read that has already begun from clearing `lacks_objects` of the run of `directory`."""
        self._loss_reports.append(_LossReport(self._state.batches.position, directory, NO_FRAMES, True))

    def report_files(self, _: PendingCall, request: control.ReportFiles) -> control.Reply:
        """A report can be wrong, since any credential may send one. It releases nothing, and archivers check it."""
        run = self._state.get_run(request.run_id)
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        frames, absent_frames = decode_bitmap(request.frames), decode_bitmap(request.absent_frames)
        # The job that has released a frame since then has verified its file, which it may have written after the read.
        absent_frames -= decode_bitmap(request.unreleased_frames) & copies.released.numbers
        if (directory := copies.directories.get(request.directory_id)) and directory.archive_id:
            reports = self._list_later_reports(request.read_position)
            for report in reports or ():
                if report.directory.directory_id == directory.directory_id:
                    frames -= report.frames
            may_clear_objects = reports is not None and not any(
                report.lacks_objects and report.directory.run_id == run.run_id for report in reports
            )
            if request.lacks_objects:
                self.record_object_loss(directory)
            found_frames = NO_FRAMES if reports is None else frames & copies.released.numbers
            self.record_frames(directory, found_frames, absent_frames)
            if request.lacks_objects and directory.run_id == run.run_id:
                self._save_record(replace(directory, version=None, lacks_objects=True))
            elif request.verified_objects is not None and may_clear_objects and copies.lacks_objects(run.run_id):
                self._clear_object_loss(run, request.verified_objects, decode_bitmap(request.verified_stubs))
        return control.Done()

    def _list_later_reports(self, read_position: Position | None) -> list[_LossReport] | None:
        """Return the losses reported after `read_position`, or None if some of them may no longer be in memory."""
        if read_position is None:
            return []
        reports = [report for report in self._loss_reports if report.position > read_position]
        is_complete = read_position.epoch == self._state.batches.position.epoch and len(reports) < MAX_LOSS_REPORT_COUNT
        return reports if is_complete else None

    def _clear_object_loss(self, run: Run, objects: list[RecordSet], stub_frames: AbstractBitMap) -> None:
        """Reset `lacks_objects` if `objects` and `stub_frames` cover everything that is released by now."""
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        verified = {records.series: records.decode_numbers() for records in objects}
        released = self._state.locations.get_released_objects(run.run_id)
        if copies.find_released_stubs() - stub_frames or any(
            numbers - verified.get(series, NO_FRAMES) for series, numbers in released.items()
        ):
            return
        for directory in copies.list_archive_directories():
            if directory.run_id == run.run_id and directory.lacks_objects:
                self._save_record(replace(directory, lacks_objects=False))

    def report_scrub(self, _: PendingCall, request: control.ReportScrub) -> control.Reply:
        run, now = self._state.get_run(request.run_id), self._state.clock.service
        directory = self._state.copies.get_frame_copies(run.info.frame_set_id).directories.get(request.directory_id)
        if directory and directory.archive_id and not self._state.copies.archives[directory.archive_id].is_present:
            times = self._scrub_times.setdefault(directory.directory_id, {})
            times[request.host] = now if request.is_readable else -math.inf
            is_unreadable = max(times.values()) < now - SCRUB_VALIDITY_SECONDS
            if is_unreadable != directory.is_unreadable:
                self._save_record(replace(directory, is_unreadable=is_unreadable))
        return control.Done()

    # Queries

    def get_exports(self, _: PendingCall, request: control.GetExports) -> control.Reply:
        run = self._state.get_run(request.run_id)
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        archive = self._state.copies.archive
        own = copies.find_directory(run.info, archive.archive_id) if archive else None
        own_frames = copies.find_archived_frames(own.archive_id) if own else BitMap()
        own_frames -= copies.find_run_frames(run.run_id) - copies.get_frames(own)  # They are in an earlier archive.
        tables = [each.exclusions for each in (run.parent, run) if each]
        return control.ExportList(
            copies.list_locations(),
            self._state.copies.list_result_files(run.info),
            bitmaps.serialize_bitmap(copies.released.numbers),
            bitmaps.serialize_bitmap(copies.discarded.numbers),
            bitmaps.serialize_bitmap(copies.find_released_stubs()),
            {key: bitmaps.serialize_bitmap(frames) for key, frames in copies.find_earlier_frames().items()},
            [key for key, directory in copies.directories.items() if directory.archive_id is None],
            {each.marker_id: each.marker_inode for each in self._state.copies.archives.values()},
            archive.marker_id if archive else "",
            bitmaps.serialize_bitmap(own_frames),
            own.generation if own else 0,
            bitmaps.serialize_bitmap(copies.links.numbers),
            list_label_records(self._state, run),
            bitmaps.serialize_bitmap(bitmaps.compute_union(table.frames - table.gaps for table in tables)),
        )

    def get_lost_records(self, _: PendingCall, request: control.GetLostRecords) -> control.Reply:
        """Frames whose archive file is reported as lost are omitted. A read is quick, and the file may be back."""
        run, locations = self._state.get_run(request.run_id), self._state.locations
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        frames = locations.find_lost_frames(run.info.frame_set_id) - copies.find_archived_frames()
        frames |= copies.released.numbers & copies.discarded.numbers
        objects = []
        frame_set_series = [each for each in locations.list_series(run.info.frame_set_id) if not each.holds_frames]
        for series in locations.list_series(run.run_id) + frame_set_series:
            locations.assess_series(series)
            if series in locations.lost:
                objects.append(RecordSet(series, bitmaps.serialize_bitmap(locations.lost[series])))
        is_final = locations.is_loss_final and locations.has_all_inventories()
        return control.LostRecordList(bitmaps.serialize_bitmap(frames), objects, is_final)
