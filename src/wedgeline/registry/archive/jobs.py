"""What each kind of job asks of a slot, and what its commit changes."""

from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.destinations import Destinations
from wedgeline.registry.archive.generations import compute_version, has_current_files, has_master_version
from wedgeline.registry.archive.planning import JobKey, Planner
from wedgeline.registry.model.copies import compute_bitmap_checksum
from wedgeline.registry.model.frame_set import parse_rows, sort_unique_rows
from wedgeline.registry.model.run import Run
from wedgeline.registry.retention.policy import FilePlan, Retention
from wedgeline.registry.state import State

INCOMPLETE_RESULT_COUNT = -1  # In the version of a directory whose results file may lack a result.


@dataclass
class Job:
    key: JobKey
    message: control.WedgeJob | control.RunJob
    start_time: float
    ends_in_release: bool = False
    is_last_attempt: bool = False  # Its export does not try the wedge again, whatever the file then lacks.
    plan: FilePlan | None = None  # This and the next two are for a wedge job.
    is_copy: bool = False  # Its run is not the oldest over the frames.
    has_new_frames: bool = False
    frame_set_version: int = 0  # This and the next three are for a run job, as they were at its grant.
    version: schema.FileVersion | None = None
    recorded_frames: BitMap = field(default_factory=BitMap)
    recorded_stubs: BitMap = field(default_factory=BitMap)


def _select_existing_numbers(run: Run, numbers: BitMap) -> BitMap:
    frame_count = run.frame_set.record.frame_count
    return numbers if frame_count is None else numbers & bitmaps.create_range(0, frame_count)


class Jobs:
    def __init__(self, state: State, destinations: Destinations, retention: Retention, planner: Planner) -> None:
        self._state = state
        self._destinations = destinations
        self._retention = retention
        self._planner = planner

    @property
    def _archive(self) -> schema.ArchiveRecord:
        assert self._state.copies.archive is not None  # It changes only while there is no archiver.
        return self._state.copies.archive

    def get_export(self, run: Run, directory_id: int) -> schema.DirectoryRecord:
        directory = self._state.copies.get_frame_copies(run.info.frame_set_id).directories.get(directory_id)
        if directory is None or directory.archive_id or directory.run_id != run.run_id:
            raise PreconditionError(f"the registry has forgotten this export of run {run.info.name}; repeat it")
        return directory

    # Grants

    def create_job(self, key: JobKey, ends_in_release: bool) -> Job:
        """May raise `PartMissError`."""
        token = self._state.allocate_id()
        run = self._state.runs[key.run_id]
        job = Job(key, control.RunJob(token, key.run_id, token, []), self._state.clock.service, ends_in_release)
        if key.wedge_index is None:
            job.message = self._plan_run_job(job, run)
        else:
            job.message = self._plan_wedge_job(job, run, key.wedge_index)
        return job

    def _list_sources(self, run: Run, key: JobKey) -> list[control.FrameLocation]:
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        directories = [] if key.export_id else copies.list_archive_directories(self._archive.archive_id)
        return [copies.locate_directory(directory)[0] for directory in directories if directory.has_names_of(run.info)]

    def _plan_wedge_job(self, job: Job, run: Run, wedge_index: int) -> control.WedgeJob:
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        wedge_size = (
            self.get_export(run, job.key.export_id).wedge_size if job.key.export_id else run.info.file_wedge_size
        )
        numbers = _select_existing_numbers(run, bitmaps.expand_blocks(BitMap([wedge_index]), wedge_size))
        if job.key.export_id:
            non_hits = numbers & copies.discarded.numbers & copies.released.numbers
            job.plan = FilePlan(numbers, (numbers & frame_set.saved) - non_hits, non_hits)
            runs, frames = [run], job.plan.frames
        elif run is not self._planner.get_owner(frame_set):
            frames = numbers & self._planner.find_stored_frames(frame_set, self._archive)
            job.plan, job.is_copy = FilePlan(numbers, frames, BitMap()), True
            runs = self._planner.list_sharing_runs(run)
        else:
            job.plan = self._retention.plan_file(frame_set, numbers)
            job.has_new_frames = bool(job.plan.frames - copies.find_archived_frames(self._archive.archive_id))
            runs = self._planner.list_sharing_runs(run)
            frames = job.plan.frames | ((numbers & copies.released.numbers) - copies.discarded.numbers)
        return control.WedgeJob(
            job.message.token,
            [run.run_id for run in runs],
            wedge_index,
            wedge_index * wedge_size,
            wedge_index * wedge_size + len(numbers),
            bitmaps.serialize_bitmap(frames),
            bitmaps.serialize_bitmap(job.plan.non_hits | ((numbers & copies.discarded.numbers) - frames)),
            self._list_sources(run, job.key),
            {} if job.key.export_id else {each.run_id: self._get_file_history(each, numbers) for each in runs},
        )

    def _get_file_history(self, run: Run, numbers: BitMap) -> control.FileHistory:
        copies = self._state.copies.get_frame_copies(run.info.frame_set_id)
        # The file that another run has lost, even a deleted one, can be put into this run's directory.
        lost_frames = bitmaps.compute_union(
            numbers & copies.get_losses(each).numbers
            for each in copies.list_archive_directories(self._archive.archive_id)
            if each.has_names_of(run.info)
        )
        # So can a file of an archive that had the same path, whose file system was replaced, if its frames were
        # released. A repeat moves a frame from `released` to `protected`.
        for each in copies.list_archive_directories():
            archive = self._state.copies.archives[each.archive_id or 0]
            if archive.is_forgotten and each.has_names_of(run.info) and any(map(archive.has_path, self._archive.paths)):
                for frames in (
                    copies.get_frames(each),
                    copies.get_stubs(each).numbers,
                    copies.get_losses(each).numbers,
                ):
                    lost_frames |= numbers & frames & (copies.released.numbers | copies.protected.numbers)
        if (directory := copies.find_directory(run.info, self._archive.archive_id)) is None:
            return control.FileHistory(bitmaps.serialize_bitmap(lost_frames), has_recorded_loss=bool(lost_frames))
        return control.FileHistory(
            bitmaps.serialize_bitmap(lost_frames | (numbers & copies.get_frames(directory))),
            bitmaps.serialize_bitmap(numbers & copies.get_stubs(directory).numbers),
            bool(lost_frames),
        )

    def _plan_run_job(self, job: Job, run: Run) -> control.RunJob:
        """The generation is the token, unless the archive's files are current and are only to be verified."""
        state, token = self._state, job.message.token
        copies, generation = state.copies.get_frame_copies(run.info.frame_set_id), token
        if job.key.export_id:
            directory = copies.directories.get(job.key.export_id)
        elif (directory := copies.find_directory(run.info, self._archive.archive_id)) is not None:
            generation = (has_current_files(state, run, directory) and directory.generation) or token
            job.recorded_stubs = copies.get_stubs(directory).numbers & copies.discarded.numbers
        job.frame_set_version = run.frame_set.version
        job.version, job.recorded_frames = compute_version(state, run, directory), copies.get_frames(directory).copy()
        return control.RunJob(token, run.run_id, generation, self._list_sources(run, job.key))

    # Commits

    def invalidate_run_files(self, run: Run) -> None:
        """Call before a run job replaces a file. The new one can lack a lost result, and the job may never commit."""
        state = self._state
        directory = state.copies.get_frame_copies(run.info.frame_set_id).find_directory(
            run.info, self._archive.archive_id
        )
        if directory and directory.version and directory.version.result_count != INCOMPLETE_RESULT_COUNT:
            directory.version = replace(directory.version, result_count=INCOMPLETE_RESULT_COUNT)
            state.batches.put_record(directory)
            state.batches.end_group()
            state.changed_run_ids.add(run.run_id)

    def commit_job(self, job: Job, request: control.CommitArchiveJob, ends_in_release: bool) -> bool:
        """Return False if an immediate repeat of the job would be of no use. A `PartMissError` permits a repeat."""
        state = self._state
        run = state.get_run(job.key.run_id)
        frames, stub_frames = decode_bitmap(request.frames), decode_bitmap(request.stub_frames)
        outdated_frames = (
            BitMap() if job.key.export_id else decode_bitmap(request.outdated_frames) & run.frame_set.saved
        )
        directories = self._open_directories(job, run, request.directory_names)
        if job.plan:
            is_resolved = self._commit_wedge_job(job, job.plan, run, directories, request, ends_in_release)
        else:
            is_complete = request.is_complete and not outdated_frames
            corrupt_frames = decode_bitmap(request.corrupt_frames) & run.frame_set.saved
            is_resolved = self._commit_run_job(
                job, run, directories[0], frames, stub_frames, corrupt_frames, is_complete
            )
            if not job.key.export_id:
                self._planner.add_suspects(run, outdated_frames)
                is_resolved &= not outdated_frames
                lost_stubs = self._retention.restore_discards(run.frame_set, job.recorded_stubs - frames - stub_frames)
                self._planner.add_suspects(run, lost_stubs)  # Another directory or an export may have them.
                self._record_objects(run, request, ends_in_release, bool(lost_stubs))
        for directory in () if job.key.export_id else directories:
            copies = state.copies.get_frame_copies(directory.frame_set_id)
            copies.get_stubs(directory).update_numbers(state.batches, stub_frames & copies.discarded.numbers)
        self._planner.finish_job(job.key, run, state.clock.service - job.start_time)
        return is_resolved and request.is_complete

    def _open_directories(self, job: Job, run: Run, names: dict[int, str]) -> list[schema.DirectoryRecord]:
        if job.key.export_id:
            return [self.get_export(run, job.key.export_id)]
        run_ids = job.message.run_ids if isinstance(job.message, control.WedgeJob) else [run.run_id]
        if names.keys() != set(run_ids):
            raise InvalidRequestError(f"directory_names has the runs {list(names)!s:.200}, expected {run_ids}")
        runs = filter(None, map(self._state.runs.get, run_ids))
        return [self._destinations.open_directory(each, self._archive.archive_id, names[each.run_id]) for each in runs]

    def _commit_wedge_job(
        self,
        job: Job,
        plan: FilePlan,
        run: Run,
        directories: list[schema.DirectoryRecord],
        request: control.CommitArchiveJob,
        ends_in_release: bool,
    ) -> bool:
        frame_set, unsaved_rows = run.frame_set, sort_unique_rows(parse_rows(request.unsaved_table))
        numbers = _select_existing_numbers(run, plan.numbers)
        frames, stub_frames = decode_bitmap(request.frames) & numbers, decode_bitmap(request.stub_frames) & numbers
        # The slot could not compare these with the registry's checksums. One that was saved since may differ.
        unchecked_frames = bitmaps.convert_to_bitmap(unsaved_rows["number"]) & frame_set.saved
        frames, stub_frames = frames - unchecked_frames, stub_frames - unchecked_frames
        for directory in directories:
            self._destinations.record_frames(directory, frames, numbers)
        if job.key.export_id:
            if job.is_last_attempt and job.key.wedge_index is not None:
                bitmaps.add_numbers(self._planner.ended_wedges, job.key.export_id, BitMap([job.key.wedge_index]))
            return True
        copies = self._state.copies.get_frame_copies(frame_set.frame_set_id)
        if job.is_copy:
            return not numbers.intersect(self._planner.find_absent_frames(run, self._archive))
        # A file that lacks released stubs is replaced when the user puts the lost one back. That would erase the new
        # frames, but not those that were sent again and had been archived whole.
        recorded_stubs = bitmaps.compute_union(copies.get_stubs(each).numbers & numbers for each in directories)
        lost_stubs = (recorded_stubs & copies.find_released_stubs()) - stub_frames - frames
        new_frames = (frames | stub_frames) - copies.released.numbers - (copies.protected.numbers - recorded_stubs)
        is_blocked = ends_in_release and bool(lost_stubs and new_frames)
        ends_in_release &= not is_blocked
        self._retention.finish_wedge_job(frame_set, plan, frames & frame_set.saved, stub_frames, ends_in_release)
        return not (is_blocked or self._planner.needs_repair(frame_set, self._archive, numbers))

    def _commit_run_job(
        self,
        job: Job,
        run: Run,
        directory: schema.DirectoryRecord,
        frames: BitMap,
        stub_frames: BitMap,
        corrupt_frames: BitMap,
        is_complete: bool,
    ) -> bool:
        """`frames` and `stub_frames` are in the indexes of the wedge files, which a run job does not verify."""
        assert job.version is not None and isinstance(job.message, control.RunJob)
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        frames |= stub_frames - frame_set.saved
        frames = frames & frame_set.saved if job.key.export_id else _select_existing_numbers(run, frames)
        # A file that has become a hard link since is as verified as its source.
        sources = (
            copies.directories[source.directory_id] for source in job.message.sources if source.run_id != run.run_id
        )
        linked_frames = frames & bitmaps.compute_union(map(copies.get_frames, sources))
        self._destinations.record_frames(directory, linked_frames, job.recorded_frames - frames)
        version = replace(
            job.version,
            # A run can open and close again during the job, whose files then show it as open.
            is_closed=job.version.is_closed and job.frame_set_version == run.frame_set.version,
            frames_checksum=compute_bitmap_checksum(frames - corrupt_frames),
            result_count=job.version.result_count if is_complete else INCOMPLETE_RESULT_COUNT,
        )
        is_verification = job.message.generation != job.message.token
        # A verification that finds other frames leaves it unknown which of them the master file lists.
        directory.version = None if is_verification and not has_master_version(directory, version) else version
        directory.generation = job.message.generation
        unrecorded_frames = frames - copies.get_frames(directory)
        self._state.batches.put_record(directory)
        if job.key.export_id:
            return True
        self._planner.add_suspects(run, unrecorded_frames | corrupt_frames)
        return not unrecorded_frames - frame_set.saved

    def _record_objects(
        self, run: Run, request: control.CommitArchiveJob, ends_in_release: bool, lacks_stubs: bool
    ) -> None:
        if ends_in_release:
            self._retention.release_objects(run, request.objects)
        verified = {records.series: records.decode_numbers() for records in request.objects}
        released = self._state.locations.get_released_objects(run.run_id)
        lacks_objects = lacks_stubs or any(
            numbers - verified.get(series, BitMap()) for series, numbers in released.items()
        )
        for other in self._state.copies.get_frame_copies(run.info.frame_set_id).list_archive_directories():
            if other.run_id == run.run_id and lacks_objects:
                self._destinations.record_object_loss(other)
            if other.run_id == run.run_id and other.lacks_objects != lacks_objects:
                other.lacks_objects = lacks_objects
                self._state.batches.put_record(other)
