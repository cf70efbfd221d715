"""An archiver for the harness, over a model of the archive's files."""

from collections import defaultdict
from dataclasses import dataclass, field

from pyroaring import BitMap

from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, unpack_rows


@dataclass
class ModelFiles:
    """The directories of one frame set's runs have the same files."""

    marker_id: str
    rows: defaultdict = field(default_factory=lambda: defaultdict(dict))  # By frame set id, then by number.
    stub_rows: defaultdict = field(default_factory=lambda: defaultdict(dict))
    masters: dict = field(default_factory=dict)  # The generation and the frames, by run id.
    runs: dict = field(default_factory=dict)


class ModelArchiver:
    def __init__(self, harness, may_release=True, keeps_only_hits=False, path=b"/archive", files=None):
        """`files` is what this host has at `path`. The default is one file system for each path."""
        self.files = files or harness.archives.setdefault(path, ModelFiles(path.decode()))
        self.client = harness.create_client()
        self.settings = self.client.wait_for_reply(
            control.OpenArchive(control.HostPath("host", path), self.files.marker_id, keeps_only_hits, may_release)
        )
        self.run_job_count = 0
        self.marker_conflict = ""

    def claim_job(self):
        job = self.client.wait_for_reply(control.ClaimArchiveJob(self.settings, 0.5, self.marker_conflict))
        return None if isinstance(job, control.Done) else job

    def claim_wedge(self):
        """Do the other jobs that come first, and return a wedge job or None."""
        while (job := self.claim_job()) and not isinstance(job, control.WedgeJob):
            self.commit_job(job)
        return job

    def write_files(self, job, frames=None, **fields):
        """Do `job`, and return its commit. `frames` replaces those that a wedge file gets."""
        is_wedge_job = isinstance(job, control.WedgeJob)
        runs = [self.client.call(control.GetRun(run_id)) for run_id in (job.run_ids if is_wedge_job else [job.run_id])]
        self.files.runs |= {run.run_id: run for run in runs}
        rows, stub_rows = self.files.rows[runs[0].frame_set_id], self.files.stub_rows[runs[0].frame_set_id]
        if is_wedge_job:
            numbers = BitMap(range(job.first_frame, job.stop_frame))
            fields |= self._write_wedge(job, runs[0], numbers, decode_bitmap(job.frames) if frames is None else frames)
        else:
            numbers = BitMap([*rows, *stub_rows])
            self.run_job_count += 1
            if self.files.masters.get(job.run_id, [None])[0] != job.generation:
                self.files.masters[job.run_id] = job.generation, sorted(rows)
        bitmaps = (BitMap(rows) & numbers).serialize(), ((BitMap(stub_rows) - BitMap(rows)) & numbers).serialize()
        names = {run.run_id: run.name for run in runs}
        return control.CommitArchiveJob(job.token, self.files.marker_id, names, *bitmaps, **fields)

    def _write_wedge(self, job, run, numbers, frames):
        rows, stub_rows = self.files.rows[run.frame_set_id], self.files.stub_rows[run.frame_set_id]
        request = control.GetFrameTable(run.run_id, job.first_frame, len(numbers), False)
        table = self.client.wait_for_reply(request)
        saved_rows = {row[0]: row for row in unpack_rows(table.table)}
        absent_frames = decode_bitmap(table.archived.frames) if table.archived else BitMap()
        absent_frames |= decode_bitmap(self.client.call(control.GetLostRecords(run.run_id)).frames)
        for number in decode_bitmap(job.frames) - BitMap(frames):
            rows.pop(number, None)
        rows |= {number: saved_rows[number] for number in BitMap(frames) - absent_frames}
        stub_rows |= {number: saved_rows[number] for number in decode_bitmap(job.non_hits) - absent_frames}
        return {"is_complete": BitMap(frames) <= BitMap(rows)}

    def commit_job(self, job, frames=None, **fields):
        self.client.wait_for_reply(self.write_files(job, frames, **fields))

    def complete_jobs(self):
        """Return the frames of each wedge job that are not released."""
        frame_lists = []
        while job := self.claim_wedge():
            released_frames = decode_bitmap(self.client.call(control.GetExports(job.run_ids[0])).released_frames)
            self.commit_job(job)
            frame_lists.append(list(decode_bitmap(job.frames) - released_frames))
        return frame_lists
