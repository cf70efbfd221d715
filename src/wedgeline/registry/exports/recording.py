"""Records and lists the locations of exports."""

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.records import RecordSet, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.exports.copies import FrameCopies
from wedgeline.registry.parking import PendingCall
from wedgeline.registry.state import State

MAX_LOCATION_COUNT = 32  # Of one frame set or run. The oldest is forgotten.


class ExportRecorder:
    def __init__(self, state: State) -> None:
        self._state = state

    def record_export(self, _: PendingCall, request: control.RecordExport) -> control.Reply:
        self.record_frames(
            request.run_id, request.directory, decode_bitmap(request.frames), decode_bitmap(request.absent_frames)
        )
        return control.Done()

    def record_frames(
        self,
        run_id: int,
        directory: control.HostPath,
        frames: BitMap,
        absent_frames: BitMap,
        archive_id: int | None = None,
    ) -> None:
        """A frame in both `frames` and `absent_frames` is present."""
        state, run = self._state, self._state.get_run(run_id)
        copies = state.copies.get_frame_copies(run.info.frame_set_id)

        def list_records() -> list[schema.ExportDirectoryRecord]:
            return [
                record
                for record in copies.directories.values()
                if (record.run_id, record.location.directory.path) == (run_id, directory.path)
            ]

        if not any(archive_id in (None, record.archive_id) for record in list_records()):
            self._forget_oldest_directory(copies)
            location = control.FrameLocation(directory, run.info.name, run.info.wedge_size)
            record = schema.ExportDirectoryRecord(
                copies.frame_set_id, state.allocate_id(), run_id, location, archive_id
            )
            copies.directories[record.directory_id] = record
            state.batches.put_record(record)
        for record in list_records():
            copies.get_bitmap(record.directory_id).update_numbers(
                state.batches, frames & run.frame_set.saved, absent_frames
            )
        state.changed_run_ids.add(run_id)

    def _forget_oldest_directory(self, copies: FrameCopies) -> None:
        """Only at the limit, and never a directory of an archive, in which reads must find the released frames."""
        records = [record for record in copies.directories.values() if record.archive_id is None]
        if len(records) >= MAX_LOCATION_COUNT:
            record, batches = copies.directories.pop(records[0].directory_id), self._state.batches
            copies.stored_bitmaps.pop(record.directory_id, None)
            batches.delete_key(record.key)
            batches.delete_prefix(schema.BitmapBlockRecord.format_key(record.frame_set_id, record.directory_id))
            batches.end_group()

    def record_result_export(self, _: PendingCall, request: control.RecordResultExport) -> control.Reply:
        files = self._state.copies.result_files[self._state.get_run(request.run_id).run_id]
        if request.file not in files:
            files[:] = [*files, request.file][-MAX_LOCATION_COUNT:]
            self._state.batches.put_record(schema.ResultFilesRecord(request.run_id, files))
        return control.Done()

    def get_exports(self, _: PendingCall, request: control.GetExports) -> control.Reply:
        run = self._state.get_run(request.run_id)
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        return control.ExportList(
            copies.list_locations(),
            self._state.copies.result_files[run.run_id][::-1],
            bitmaps.serialize_bitmap(copies.released.numbers),
            bitmaps.serialize_bitmap(copies.discarded.numbers),
        )

    def get_lost_records(self, _: PendingCall, request: control.GetLostRecords) -> control.Reply:
        run, locations = self._state.get_run(request.run_id), self._state.locations
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        frames = locations.find_lost_frames(run.info.frame_set_id) - copies.find_archived_frames()
        frames |= copies.find_lost_frames() | (copies.released.numbers & copies.discarded.numbers)
        objects = []
        for series in locations.list_series(run.run_id):
            locations.assess_series(series)
            if series in locations.lost:
                objects.append(RecordSet(series, bitmaps.serialize_bitmap(locations.lost[series])))
        return control.LostRecordList(bitmaps.serialize_bitmap(frames), objects)
