"""A model of `archive.jobs.Slot`, with one file for each wedge. It can pause or crash between any two steps.

tests/unit/archive/test_random_schedules.py runs the real slots on real files.

To test the registry's fences, it commits after its lease is over, and some archivers do not compare markers.
"""

from pyroaring import BitMap

from tests.simulation import records
from tests.simulation.archive_files import ARCHIVE_PATH, MasterFile, ResultsFile, WedgeFile, summarize_status
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from wedgeline.client.archive_reader import restore_lost_rows
from wedgeline.errors import RunNotFoundError, StaleTokenError, StorageError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import RecordSet, decode_bitmap, unpack_rows

CLAIM_WAIT_SECONDS = 3.0
PAUSE_PROBABILITY = 0.012
RETRY_DELAY = 0.3


def collect_row_numbers(rows):
    return BitMap(row[0] for row in rows)


class Archiver(Process):
    def __init__(self, world, name):
        super().__init__(world, name)
        self._archive = world.archive
        self._registry = RegistryClient(self)
        self._inline_pointers = set()  # The registry has returned the payloads of these results.
        self._call = self._registry.call_until_answered
        self._compares_markers = self.scheduler.draw_chance(0.5)
        self.settings = None
        self.start_task(self._run_claims())

    @property
    def _mounted(self):
        return self._archive.get_file_system(self.name)

    def _open_archive(self):
        """The first marker becomes the archive's, so the first archiver starts on a host with the mount."""
        archive = self._archive
        while self.settings is None:
            file_system = self._mounted
            if file_system is archive.files or self.world.store.has_archive_record:
                options = ARCHIVE_PATH, file_system.marker_id, archive.keeps_only_hits, archive.may_release
                reply = yield from self._call(control.OpenArchive(*options))
                if isinstance(reply, control.ArchiveSettings):
                    self.settings = reply
                else:
                    file_system.marker_id = file_system.marker_id or f"marker-{next(self.scheduler.identifiers)}"
            else:
                yield RETRY_DELAY

    def _run_claims(self):
        yield from self._open_archive()
        runners = {control.WedgeJob: self._run_wedge_job, control.RunJob: self._run_run_job}
        while True:
            job = yield from self._call(control.ClaimArchiveJob(self.settings, CLAIM_WAIT_SECONDS))
            if isinstance(job, control.Done):
                continue
            try:
                try:
                    file_system = self._mounted
                    self._validate_mount(file_system)
                    yield from runners[type(job)](job, file_system)
                except (StorageError, UnavailableError) as error:
                    yield from self._call(control.FailArchiveJob(job.token, str(error)))
                    yield RETRY_DELAY
            except StaleTokenError as error:
                self.record_event("archiver: commit refused", error)
                yield RETRY_DELAY
            except RunNotFoundError:
                pass
            self._archive.end_verification(job.token)

    def _validate_mount(self, file_system):
        if self._mounted is not file_system:
            raise StorageError("the archive was unmounted during a job")
        if self._compares_markers and file_system.marker_id != self.settings.options.marker_id:
            raise StorageError("the archive is not mounted")

    def _pause(self):
        yield self.random.expovariate(40)
        if self.scheduler.draw_fault(PAUSE_PROBABILITY):
            self.record_event("fault: archiver crashed")
            self.crash()
            self._archive.call_later(1, Archiver, self.world, self.name)
            yield 1
        elif self.scheduler.draw_fault(PAUSE_PROBABILITY):
            self.record_event("fault: archiver paused")
            yield self.random.choice([1, 2, ARCHIVE_LEASE_DURATION]) * self.random.uniform(0.95, 1.1)

    def _commit_job(self, job, file_system, directories, **fields):
        self._validate_mount(file_system)
        if any(file_system.directories.get(directory.name) is not directory for directory in directories):
            raise StorageError("a directory was removed during a job")
        names = {directory.run.run_id: directory.name for directory in directories}
        request = control.CommitArchiveJob(job.token, file_system.marker_id, names, **fields)
        if file_system is not self._archive.files:
            self.record_event("archiver: commit from another file system", file_system.marker_id)
        yield from self._pause()
        yield from self._call(request)

    def _open_directory(self, file_system, run_id):
        run = yield from self._call(control.GetRun(run_id))
        directory = file_system.open_directory(run)
        if absent_pointers := set(run.attachments.values()) - directory.attachments:
            directory.attachments |= yield from self._fetch_objects(run, absent_pointers)
        return directory

    def _fetch_objects(self, run, pointers):
        """Return the `pointers` that are not lost."""
        lost_records = yield from self._call(control.GetLostRecords(run.run_id))
        archived = yield from self._call(control.GetArchivedObjects(run.run_id))
        fetched_pointers = set()
        for pointer in sorted(pointers, key=lambda pointer: pointer.object_id):
            if pointer in self._inline_pointers:
                fetched_pointers.add(pointer)
            elif records.has_object(archived.objects, pointer):
                fetched_pointers |= {pointer} & self._mounted.collect_objects(run.run_id)
            elif not records.has_object(lost_records.objects, pointer):
                membership = yield from self._registry.get_membership()
                yield from records.read_object(self, pointer, run.primaries, membership)
                fetched_pointers.add(pointer)
        return fetched_pointers

    def _fetch_frames(self, run, job, rows):
        """Return the `rows` that are not lost."""
        if not rows:
            return set()
        lost_frames = decode_bitmap((yield from self._call(control.GetLostRecords(run.run_id))).frames)
        rows = sorted(row for row in rows if row[1] and row[0] not in lost_frames)
        archived = (yield from self._fetch_table(run, job)).archived
        stored_rows, unreadable_rows = yield from self._archive.read_files(
            self._registry, self._mounted, run, archived, rows
        )
        if stored_rows:
            membership = yield from self._registry.get_membership()
            yield from records.read_records(self, run.frame_set_id, None, stored_rows, run.primaries, membership)
        return set(rows) - set(unreadable_rows)

    def _fetch_table(self, run, job):
        frame_count = job.stop_frame - job.first_frame
        return self._call(control.GetFrameTable(run.run_id, job.first_frame, frame_count, False))

    @staticmethod
    def _link_absent_files(file_system, directory, sources, file_key=None):
        for location in sources:
            source = file_system.find_directory(location)
            for key, file in list(source.wedge_files.items()) if source else ():
                if source.run.run_id == location.run_id and key[0] == location.data_name and file_key in (None, key):
                    directory.wedge_files.setdefault(key, file)

    def _export_wedge(self, job, file_system, directory, key, frames, non_hits, others=()):
        run = directory.run
        verification_key = run.frame_set_id, job.first_frame
        while True:
            is_unfenced = directory.fence_writers(key)
            table = yield from self._fetch_table(run, job)
            self._archive.start_verification(verification_key, job.token)
            old_file = directory.wedge_files.get(key, WedgeFile())
            saved_rows = set(restore_lost_rows(unpack_rows(table.table), old_file.rows | old_file.stub_rows))
            other_frames = BitMap(range(job.first_frame, job.stop_frame)) - collect_row_numbers(saved_rows)
            rows, stub_rows = (
                {row for row in old_rows if row in saved_rows or row[0] in other_frames}
                for old_rows in (old_file.rows, old_file.stub_rows)
            )
            old_rows = rows | stub_rows, set(rows)
            for other_file in filter(None, (other.wedge_files.get(key) for other in others)):
                saved_rows = set(restore_lost_rows(sorted(saved_rows), other_file.rows | other_file.stub_rows))
                expected_rows = {row[0]: row for row in (*stub_rows, *rows, *saved_rows)}
                rows |= {row for row in other_file.rows if expected_rows.get(row[0], row) == row}
                stub_rows |= {row for row in other_file.stub_rows if expected_rows.get(row[0], row) == row}
            needs_merge = old_rows != (rows | stub_rows, rows)
            absent_rows = {row for row in saved_rows - rows if row[0] in frames}
            absent_stub_rows = {row for row in saved_rows - rows - stub_rows if row[0] in non_hits}
            new_rows = yield from self._fetch_frames(run, job, absent_rows | absent_stub_rows)
            new_rows |= absent_stub_rows & file_system.collect_rows(run.frame_set_id, "stub_rows")
            rows |= new_rows & absent_rows
            stub_rows = (stub_rows | new_rows) - rows
            if needs_merge:
                self.record_event("archiver: files merged", (directory.name, key))
            elif not new_rows:
                break
            yield from self._pause()
            self._validate_mount(file_system)
            if is_unfenced():
                self._archive.replace_wedge_file(directory, key, WedgeFile(set(rows), set(stub_rows)))
                break
            self.record_event("archiver: writer fenced", key)
            yield self.random.uniform(0, 0.5)
        self.record_event("archiver: file verified", (directory.name, key, sorted(rows), sorted(stub_rows)))
        return rows, stub_rows, saved_rows, absent_rows, new_rows

    def _replace_with_link(self, job, source, directory, key):
        """Return False if the file in `directory` has a row or a stub that the file in `source` lacks."""
        while directory.wedge_files.get(key) is not source.wedge_files.get(key):
            is_unfenced = directory.fence_writers(key)
            yield from self._call(control.RenewArchiveJob(job.token))
            file = source.wedge_files.get(key)
            yield from self._pause()
            if file is None:
                raise StorageError("the file to link is gone")
            old_file = directory.wedge_files.get(key, WedgeFile())
            if not (old_file.rows <= file.rows and old_file.stub_rows <= file.rows | file.stub_rows):
                return False
            if is_unfenced():
                self._archive.replace_wedge_file(directory, key, file)
        return True

    def _run_wedge_job(self, job, file_system):
        directories = []
        for run_id in job.run_ids:
            directories.append((yield from self._open_directory(file_system, run_id)))
        directory, run = directories[0], directories[0].run
        key, verification_key = (run.file_run_name, job.wedge_index), (run.frame_set_id, job.first_frame)
        self._archive.record_grant(verification_key, job.token)
        if key not in directory.wedge_files:
            self._link_absent_files(file_system, directory, job.sources, key)
        rows, stub_rows, saved_rows, absent_rows, new_rows = yield from self._export_wedge(
            job,
            file_system,
            directory,
            key,
            decode_bitmap(job.frames),
            decode_bitmap(job.non_hits),
            others=directories[1:],
        )
        frames, stub_frames = collect_row_numbers(rows), collect_row_numbers(stub_rows)
        for other in directories[1:] if rows or stub_rows else ():
            yield from self._pause()
            if (yield from self._replace_with_link(job, directory, other, key)):
                continue
            self.record_event("archiver: link refused", (other.name, key))
            other_rows, other_stub_rows, *_ = yield from self._export_wedge(
                job, file_system, other, key, frames, stub_frames
            )
            if (frames | (stub_frames - collect_row_numbers(other_stub_rows))) - collect_row_numbers(other_rows):
                raise StorageError(f"could not add the frames of {key} in {directory.name} to {other.name}")
        yield from self._commit_job(
            job,
            file_system,
            directories,
            frames=collect_row_numbers(rows & saved_rows).serialize(),
            stub_frames=collect_row_numbers(stub_rows & saved_rows).serialize(),
            is_complete=absent_rows <= rows,
            has_written_wedge=bool(new_rows),
        )

    def _replace_derived_file(self, job, directory, attribute, create_file):
        while True:
            is_unfenced = directory.fence_writers(attribute)
            yield from self._call(control.RenewArchiveJob(job.token, replaces_file=True))
            file = yield from create_file()
            yield from self._pause()
            if is_unfenced():
                directory.replace_derived_file(attribute, file, self.scheduler.now)
                self.record_event(f"archiver: {attribute} written", (directory.name, file.generation))
                return file
            self.record_event("archiver: writer fenced", attribute)

    def _list_results(self, run):
        pointers = []
        while page := (yield from self._call(control.ListResults(run.run_id, len(pointers)))).results:
            pointers += [result.pointer for result in page]
            self._inline_pointers.update(result.pointer for result in page if result.payload is not None)
        return frozenset(pointers)

    def _run_run_job(self, job, file_system):
        directory = yield from self._open_directory(file_system, job.run_id)
        run, index = directory.run, {}
        self._archive.record_grant((run.run_id, None), job.token)
        self._link_absent_files(file_system, directory, job.sources)

        def scan_wedge_files():
            rows = directory.collect_rows() | directory.collect_rows("damaged_rows")
            index.update(
                frames=collect_row_numbers(rows), stub_frames=collect_row_numbers(directory.collect_rows("stub_rows"))
            )

        def create_master():
            scan_wedge_files()
            yield 0
            return MasterFile(job.generation, frozenset(index["frames"]), summarize_status(status))

        def create_results():
            nonlocal pointers
            pointers = yield from self._list_results(run)
            kept_pointers = pointers & directory.collect_objects()
            new_pointers = (yield from self._fetch_objects(run, pointers - kept_pointers)) if pointers else set()
            return ResultsFile(job.generation, kept_pointers | new_pointers)

        if directory.master and directory.master.generation == job.generation:
            scan_wedge_files()
        else:
            status = (yield from self._call(control.GetRunStatus(run.run_id, 0))).status
            yield from self._pause()
            yield from self._replace_derived_file(job, directory, "master", create_master)
        pointers = yield from self._list_results(run)
        self._archive.start_verification((run.run_id, None), job.token)
        if (results := directory.results) != ResultsFile(job.generation, pointers):
            results = yield from self._replace_derived_file(job, directory, "results", create_results)
        objects = results.pointers | directory.attachments
        yield from self._commit_job(
            job,
            file_system,
            [directory],
            **{name: numbers.serialize() for name, numbers in index.items()},
            objects=[
                RecordSet.create(series, BitMap(pointer.row[0] for pointer in objects if pointer.series == series))
                for series in sorted({pointer.series for pointer in objects})
            ],
            is_complete=objects >= pointers | set(run.attachments.values()),
        )
