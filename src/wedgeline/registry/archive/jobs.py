"""What each kind of job asks of a slot, and what its commit changes."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.errors import InvalidRequestError, PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.records import RecordSet, Series, decode_bitmap
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.archive.destinations import Destinations
from wedgeline.registry.archive.generations import compute_version, has_current_files, has_master_version
from wedgeline.registry.archive.planning import JobKey, Planner
from wedgeline.registry.model.copies import compute_bitmap_checksum
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.run import Run
from wedgeline.registry.retention.policy import FilePlan, Retention
from wedgeline.registry.state import State

INCOMPLETE_RESULT_COUNT = -1  # This count marks the version of a directory whose results file may lack a result.


@dataclass
class Job:
    key: JobKey
    message: control.WedgeJob | control.RunJob
    start_time: float
    ends_in_release: bool = False
    is_in_archive: bool = True  # This is False for an export to a directory outside the archive.
    is_last_attempt: bool = False  # Its export does not try the wedge again, whatever the file then lacks.
    plan: FilePlan | None = None  # `plan`, `is_copy` and `has_new_frames` apply to a wedge job.
    is_copy: bool = False  # Its run is not the oldest over the frames.
    has_new_frames: bool = False
    frame_set_version: int = 0  # This field and the next three apply to a run job, and hold the values at its grant.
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

    def create_job(self, key: JobKey, ends_in_release: bool, is_in_archive: bool) -> Job:
        """May raise `PartMissError`."""
        token = self._state.allocate_id()
        run = self._state.runs[key.run_id]
        job = Job(
            key, control.RunJob(token, key.run_id, token, []), self._state.clock.service, ends_in_release, is_in_archive
        )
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
            released_frames = (numbers & copies.released.numbers) - copies.find_frames_elsewhere(
                self._archive.archive_id
            )
            frames = job.plan.frames | (released_frames - copies.discarded.numbers)
        return control.WedgeJob(
            job.message.token,
            [run.run_id for run in runs],
            wedge_index,
            wedge_index * wedge_size,
            wedge_index * wedge_size + len(numbers),
            bitmaps.serialize_bitmap(frames),
            bitmaps.serialize_bitmap(job.plan.non_hits | ((numbers & copies.discarded.numbers) - frames)),
            self._list_sources(run, job.key),
            bitmaps.serialize_bitmap(numbers & copies.links.numbers),
            self._find_table(run, numbers),
        )

    def _find_table(self, run: Run, numbers: BitMap) -> control.FrameTable | None:
        """Return the table that saves the slot two requests, unless it needs more than the rows, or must wait."""
        frame_set, state = run.frame_set, self._state
        released_frames = state.copies.get_frame_copies(frame_set.frame_set_id).released.numbers
        if numbers.intersect(released_frames) or numbers.intersect(
            state.locations.find_lost_frames(frame_set.frame_set_id)
        ):
            return None
        try:
            return control.FrameTable(frame_set.get_rows(numbers).tobytes(), frame_set.record.stripe_size)
        except PartMissError:
            return None

    def record_links(self, job: Job, frames: BitMap) -> None:
        """The reply waits until this is durable, and the slot publishes the link files only then."""
        run = self._state.get_run(job.key.run_id)
        self._state.copies.get_frame_copies(run.info.frame_set_id).links.update_numbers(
            self._state.batches, frames & bitmaps.create_range(0, run.frame_set.extent)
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
        return control.RunJob(
            token,
            run.run_id,
            generation,
            self._list_sources(run, job.key),
            bitmaps.serialize_bitmap(copies.links.numbers),
            [] if job.key.export_id else self._destinations.list_earlier_objects(run, self._archive.archive_id),
        )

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

    def commit_job(self, job: Job, request: control.CommitArchiveJob, ends_in_release: bool) -> bool:
        """Return False if an immediate repeat of the job would be of no use. A `PartMissError` permits a repeat."""
        state = self._state
        run = state.get_run(job.key.run_id)
        frames, stub_frames = decode_bitmap(request.frames), decode_bitmap(request.stub_frames)
        directories = self._open_directories(job, run, request.directory_names)
        if job.plan:
            is_resolved = self._commit_wedge_job(job, job.plan, run, directories, request, ends_in_release)
        else:
            corrupt_frames = decode_bitmap(request.corrupt_frames) & run.frame_set.saved
            self._commit_run_job(job, run, directories[0], frames, corrupt_frames, request.is_complete)
            is_resolved = True
            if job.key.export_id and job.is_in_archive and state.copies.archive:
                self.invalidate_run_files(run)  # An archiver's run job then records what the export has added.
            if not job.key.export_id:
                lost_stubs = self._retention.restore_discards(run.frame_set, job.recorded_stubs - frames - stub_frames)
                self._planner.add_suspects(run, lost_stubs)  # Another directory may have them.
                self._record_objects(run, directories[0], request, ends_in_release, bool(lost_stubs))
        for directory in () if job.key.export_id else directories:
            copies = state.copies.get_frame_copies(directory.frame_set_id)
            copies.get_stubs(directory).update_numbers(state.batches, stub_frames & copies.discarded.numbers)
        self._planner.finish_job(job.key, run, state.clock.service - job.start_time)
        return is_resolved and request.is_complete

    def _open_directories(self, job: Job, run: Run, names: dict[int, str]) -> list[schema.DirectoryRecord]:
        if job.key.export_id:
            return [self.get_export(run, job.key.export_id)]
        run_ids = job.message.run_ids if isinstance(job.message, control.WedgeJob) else [run.run_id]
        if run_ids[0] not in names or not names.keys() <= set(run_ids):
            raise InvalidRequestError(f"directory_names has the runs {list(names)!s:.200}, expected {run_ids}")
        runs = filter(None, (self._state.runs.get(run_id) for run_id in run_ids if run_id in names))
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
        frame_set, numbers = run.frame_set, _select_existing_numbers(run, plan.numbers)
        frames, stub_frames = decode_bitmap(request.frames) & numbers, decode_bitmap(request.stub_frames) & numbers
        for directory in directories:
            self._destinations.record_frames(directory, frames, numbers)
        if job.key.export_id:
            if job.is_last_attempt and job.key.wedge_index is not None:
                bitmaps.add_numbers(self._planner.ended_wedges, job.key.export_id, BitMap([job.key.wedge_index]))
            return True
        if job.is_copy:
            return not numbers.intersect(self._planner.find_absent_frames(run, self._archive))
        self._retention.finish_wedge_job(frame_set, plan, frames & frame_set.saved, stub_frames, ends_in_release)
        return not self._planner.needs_repair(frame_set, self._archive, numbers)

    def _commit_run_job(
        self,
        job: Job,
        run: Run,
        directory: schema.DirectoryRecord,
        frames: BitMap,
        corrupt_frames: BitMap,
        is_complete: bool,
    ) -> None:
        """`frames` are in the indexes of the wedge files, which a run job does not verify."""
        assert job.version is not None and isinstance(job.message, control.RunJob)
        frame_set, copies = run.frame_set, self._state.copies.get_frame_copies(run.info.frame_set_id)
        frames &= frame_set.saved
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
        self._state.batches.put_record(directory)
        if not job.key.export_id:
            self._planner.add_suspects(run, (frames - copies.get_frames(directory)) | corrupt_frames)

    def _record_objects(
        self,
        run: Run,
        directory: schema.DirectoryRecord,
        request: control.CommitArchiveJob,
        ends_in_release: bool,
        lacks_stubs: bool,
    ) -> None:
        """A loss in another archive is cleared only if this directory has every released object."""
        state, archive_id = self._state, self._archive.archive_id
        if ends_in_release:
            old = {series: each.copy() for series, each in state.locations.get_released_objects(run.run_id).items()}
            self._retention.release_objects(run, request.objects)
            new = _subtract_objects(state.locations.get_released_objects(run.run_id), old)
            self._destinations.record_earlier_objects(run, archive_id, new)
        absent = _subtract_objects(state.locations.get_released_objects(run.run_id), _decode_objects(request.objects))
        earlier = _decode_objects(self._destinations.list_earlier_objects(run, archive_id))
        lacks_objects = lacks_stubs or bool(_subtract_objects(absent, earlier))
        if lacks_objects:
            self._destinations.record_object_loss(directory)
        for other in state.copies.get_frame_copies(run.info.frame_set_id).list_archive_directories():
            is_decided = other is directory or (other.run_id == run.run_id and not (absent or lacks_objects))
            if is_decided and other.lacks_objects != lacks_objects:
                other.lacks_objects = lacks_objects
                state.batches.put_record(other)


def _decode_objects(objects: list[RecordSet]) -> dict[Series, BitMap]:
    return {records.series: records.decode_numbers() for records in objects}


def _subtract_objects(objects: Mapping[Series, BitMap], others: Mapping[Series, BitMap]) -> dict[Series, BitMap]:
    return {series: rest for series, numbers in objects.items() if (rest := numbers - others.get(series, BitMap()))}
