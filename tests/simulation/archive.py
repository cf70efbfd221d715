"""A model of the archive's files and of its archivers, with their faults.

Each release is checked at the moment at which it becomes durable: the frame must be in a file, or every run must have
judged it to be no hit, and no run may still need it. Until then the checks of `CopyLedger` require its two copies.
"""

from collections import defaultdict

from pyroaring import BitMap

from tests.simulation import records
from tests.simulation.registry_client import RegistryClient
from tests.simulation.scheduler import Process
from wedgeline.errors import RunNotFoundError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.protocol.records import decode_bitmap, unpack_rows

CLAIM_WAIT_SECONDS = 3.0


def create_location(run_name=""):
    return control.HostPath("host", f"/archive/{run_name}".encode())


class Archive(Process):
    def __init__(self, world):
        super().__init__(world, "archive")
        self.is_used = self.scheduler.draw_chance(0.3)
        self.keeps_only_hits = self.scheduler.draw_chance(0.5)
        self.is_space_needed = False
        self.is_mounted = True
        self.grant_count = 0
        self.files = defaultdict(set)  # Rows, by (frame set id, run name, wedge index).
        self._latest_tokens = {}  # By file.
        self._verified_tokens = {}  # By file: a verification that may still lead to a release.
        self._judgments = {}  # Whether the frame is a hit, or None if its result does not say, by (run id, number).
        if self.is_used:
            for index in range(self.random.choice([1, 2, 2])):
                Archiver(world, f"archiver-{index}")
            self.start_task(self._inject_faults())

    def _inject_faults(self):
        while self.history.healing_time is None:
            self.is_space_needed = self.scheduler.draw_chance(0.5)
            self.is_mounted = not self.scheduler.draw_fault(0.1)
            if self.files and self.scheduler.draw_chance(0.5):
                self._damage_file(self.random.choice(list(self.files)))
            yield self.random.expovariate(1)
        self.is_space_needed = self.is_mounted = True

    def _damage_file(self, key):
        """Damage after the last verification cannot be survived, and is not injected."""
        released = self.history.frame_sets[key[0]].released
        rows = sorted(row for row in self.files[key] if row[0] not in released)
        if rows and self._verified_tokens.get(key) != self._latest_tokens.get(key):
            self.files[key].remove(row := self.random.choice(rows))
            self.record_event("fault: archive file damaged", (key, row))

    def record_grant(self, key, token):
        self.grant_count += 1
        if token > self._latest_tokens.get(key, 0):
            self._latest_tokens[key] = token
            if self._verified_tokens.pop(key, None):  # Its stale holder may yet commit what it saw.
                self._damage_file(key)

    def verify_file(self, key, token):
        self._verified_tokens[key] = max(token, self._verified_tokens.get(key, 0))
        return BitMap(row[0] for row in self.files[key])

    def end_verification(self, key, token):
        if self._verified_tokens.get(key) == token:
            del self._verified_tokens[key]

    def judge_frames(self, grant):
        """Return the `hit_frames` of the result for `grant`. Runs over the same frames disagree."""
        numbers = [row[0] for row in unpack_rows(grant.table)]
        marks_hits = (grant.run_id + grant.wedge_index) % 4 > 0
        hits = BitMap(number for number in numbers if (grant.run_id + number) % 3 == 0)
        self._judgments |= {(grant.run_id, number): number in hits if marks_hits else None for number in numbers}
        return hits.serialize() if marks_hits else None

    def list_frames(self, frame_set_id):
        return {row[0] for key, rows in self.files.items() if key[0] == frame_set_id for row in rows}

    def check_release(self, frame_set_id, numbers):
        frame_set, archived = self.history.frame_sets[frame_set_id], self.list_frames(frame_set_id)
        run_ids = [run.run_id for run in self.history.list_live_runs() if run.frame_set_id == frame_set_id]
        for number in sorted(set(numbers) - frame_set.released):
            for run_id in run_ids:
                is_done = (run_id, number) in self._judgments or number in self.history.runs[run_id].excludable
                assert is_done, f"release: frame {number} is released before run {run_id} has its result"
                is_kept = number in archived or self._judgments.get((run_id, number)) is False
                assert is_kept, f"release: frame {number} is in no file, and run {run_id} has not marked it as no hit"
            frame_set.released.add(number)
            # The registry does not know of a file whose commit it has refused.
            if all(self._judgments.get((run_id, number)) is False for run_id in run_ids):
                frame_set.discarded.add(number)
            self.record_event(f"registry: frame {'released' if number in archived else 'discarded'}", number)

    def read_frames(self, run, source):
        """Read the frames of a grant or frame table that are in the archive, and return the rows of the others."""
        rows = unpack_rows(source.table)
        if source.archived is None:
            return rows
        frames, discarded = decode_bitmap(source.archived.frames), decode_bitmap(source.archived.discarded_frames)
        assert not (discarded and isinstance(source, control.Grant)), f"release: the discarded {discarded} are granted"
        for row in rows:
            keys = [(run.frame_set_id, each.run_name, row[0] // each.wedge_size) for each in source.archived.locations]
            stored_rows = [stored for key in keys for stored in self.files.get(key, ()) if stored[0] == row[0]]
            is_stored = row in stored_rows if row[1] else bool(stored_rows)  # With size 0, the file's checksum is used.
            is_readable = row[0] not in frames - discarded or is_stored
            if not is_readable and row[0] not in self.history.frame_sets[run.frame_set_id].released:
                raise UnavailableError(f"the receivers of {row} are down, and its file is damaged")
            assert is_readable, f"release: {row} is at none of the locations {keys}"
        self.record_event("check: frames read from the archive")
        return [row for row in rows if row[0] not in frames]


class Archiver(Process):
    """Commits even when its lease is over, to test the fence."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._registry = RegistryClient(self)
        self.start_task(self._run_claims())

    def _run_claims(self):
        request = control.OpenArchive(create_location(), self.world.archive.keeps_only_hits, may_release=True)
        settings = yield from self._registry.call_until_answered(request)
        while True:
            job = yield from self._registry.call_until_answered(control.ClaimArchiveJob(settings, CLAIM_WAIT_SECONDS))
            if isinstance(job, control.Done):
                continue
            try:
                run = yield from self._registry.call_until_answered(control.GetRun(job.run_id))
                if isinstance(job, control.WedgeJob):
                    yield from self._run_wedge_job(run, job)
                else:
                    yield from self._commit_job(run, job, BitMap())
            except StaleTokenError:
                self.record_event("archiver: commit refused", job.token)
            except RunNotFoundError:
                self.history.check_deletion(job.run_id)

    def _run_wedge_job(self, run, job):
        archive, key = self.world.archive, (run.frame_set_id, run.name, job.wedge_index)
        archive.record_grant(key, job.token)
        request = control.GetFrameTable(run.run_id, job.wedge_index * run.wedge_size, job.frame_count, False)
        saved_rows = unpack_rows((yield from self._registry.call_until_answered(request)).table)
        rows = [row for row in saved_rows if row[0] in decode_bitmap(job.frames) and row not in archive.files[key]]
        try:
            if not archive.is_mounted:
                raise UnavailableError("the archive is full or not mounted")
            if rows:
                membership = yield from self._registry.get_membership()
                yield from records.read_records(self, run.frame_set_id, None, rows, run.primaries, membership)
                archive.files[key].update(rows)
        except UnavailableError as error:
            if not archive.is_mounted or self.scheduler.draw_chance(0.5):  # Otherwise it skips the frames as lost.
                yield from self._registry.call_until_answered(control.FailArchiveJob(job.token, str(error)))
                return
        frames = archive.verify_file(key, job.token)
        self.record_event("archiver: file verified", (key, list(frames)))
        yield self.random.expovariate(10)
        if self.scheduler.draw_fault(0.03):
            self.record_event("fault: archiver crashed")
            archive.call_later(0, self.crash)
            archive.call_later(1, Archiver, self.world, self.name)
            yield 1
        elif self.scheduler.draw_fault(0.03):
            self.record_event("fault: archiver outlasts its lease")
            yield ARCHIVE_LEASE_DURATION * self.random.uniform(0.95, 1.1)
        yield from self._commit_job(run, job, frames)
        archive.end_verification(key, job.token)

    def _commit_job(self, run, job, frames):
        is_complete = isinstance(job, control.RunJob) or decode_bitmap(job.frames) <= frames
        request = control.CommitArchiveJob(job.token, create_location(run.name), frames.serialize(), is_complete)
        yield from self._registry.call_until_answered(request)
