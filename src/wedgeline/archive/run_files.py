"""Writes the files of one run in one directory.

The master and results files carry a generation. They are written if it differs from that of the job, or if they are
damaged, and are otherwise only verified.
"""

import contextlib
import dataclasses
import itertools
import operator
import os
from collections.abc import Callable, Iterable
from pathlib import Path

from pyroaring import BitMap

from wedgeline.archive import links
from wedgeline.archive.directory import ExportDirectory, RunDescription
from wedgeline.archive.earlier_files import EarlierFrames, require_responsive_objects
from wedgeline.archive.master import MasterContents, MasterWriter
from wedgeline.archive.results import ResultExporter
from wedgeline.archive.wedges import WedgeExporter, WedgeOutcome
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.protocol.gaps import get_gap_frames, list_intervals
from wedgeline.protocol.records import RecordSet, Series, split_object_id
from wedgeline.protocol.status import Gap, RunStatus
from wedgeline.storage.fenced_file import name_path_in_errors
from wedgeline.storage.files import open_descriptor

UNREADABLE_REASON = "no receiver and no archive file returned a valid copy"


def _create_run_directory(path: Path) -> None:
    """Create `path` only beside a marker. With one descriptor for both steps, an unmount cannot come between them."""
    with open_descriptor(path.parent, os.O_PATH | os.O_DIRECTORY) as descriptor:
        os.stat(MARKER_NAME, dir_fd=descriptor)
        with contextlib.suppress(FileExistsError):
            os.mkdir(path.name, dir_fd=descriptor)


class RunFiles:
    def __init__(
        self,
        client: Client,
        run: Run,
        description: RunDescription,
        directory: ExportDirectory,
        is_archive: bool,
        awaits_receivers: bool = False,
    ) -> None:
        self._awaits_receivers = awaits_receivers
        self._is_archive = is_archive
        self.run = run
        self.directory = directory
        self._client = client
        self._description = description
        self._skipped_frames = BitMap()
        self.earlier_frames = EarlierFrames(run, directory)
        self.prepare_directory()

    @property
    def is_claimed(self) -> bool:
        return self.directory.is_claimed_by(self._description)

    def prepare_directory(self) -> None:
        with name_path_in_errors("create", self.directory.path):
            if self._is_archive:
                _create_run_directory(self.directory.path)
                require_responsive_objects(self.run, self.directory, needs_results=False)
            else:
                self.directory.path.mkdir(exist_ok=True)
        self.lost_attachments = self.directory.prepare(
            self._client, self.run, self._description, self._awaits_receivers
        )
        self.exporter = WedgeExporter(
            self._client, self.run.info, self.directory, self._is_archive, self._awaits_receivers
        )
        self.master_writer = MasterWriter(
            self.directory, self.exporter.start, self.exporter.origin, self.exporter.fetch_expected_rows
        )

    def update_attachments(self) -> None:
        """Also write the description again if it has changed, because it has the run's metadata."""
        is_intact = self.directory.has_description(self._description) and not self.lost_attachments
        if not is_intact or len(self.directory.read_attachments(self.run.info)) < len(self.run.attachments):
            self.prepare_directory()

    def add_outcome(self, outcome: WedgeOutcome) -> None:
        self._skipped_frames = (self._skipped_frames - outcome.verified_frames) | outcome.skipped_frames
        if summary := outcome.summary:
            # All slots of the archive must list the same frames for one file, and only this one has read it.
            if not self._is_archive and (corrupt_frames := summary.frames - outcome.verified_frames):
                summary = dataclasses.replace(
                    summary,
                    frames=summary.frames - corrupt_frames,
                    image_frames=summary.image_frames - corrupt_frames,
                    corrupt_frames=corrupt_frames,
                )
            self.master_writer.add_summary(outcome.wedge_index, summary)

    def list_outdated_frames(self) -> BitMap:
        """Return the frames of the wedge files that the next job for them rewrites, as of the last scan."""
        summaries = filter(self.exporter.is_outdated, self.master_writer.summaries)
        return BitMap().union(*(summary.frames for summary in summaries))

    def link_absent_files(self, sources: Iterable[ExportDirectory], wedge_indexes: list[int] | None = None) -> None:
        for source in sources:
            if source.path != self.directory.path:
                links.link_absent_files(source, self.directory, wedge_indexes or source.list_wedge_indexes())

    def update_master(
        self, generation: int, validate_lease: Callable[[], None]
    ) -> tuple[MasterContents, RunStatus] | None:
        """Return what the master file shows, if it was written."""
        written = None
        if self._is_archive and self.run.info.original_run:
            links.replace_symbolic_links(self.directory)
        if self._is_archive:
            lost_frames = self.run.get_status().lost_frames if self.run.get_status(0).lost_frame_count else []
            self.master_writer.update_corrupt_frames(get_gap_frames(lost_frames))
        if self.master_writer.read_generation() == generation:
            self.master_writer.scan_wedge_files()
        else:
            status, discarded_frames = self.run.get_status(), BitMap(self.run.get_discarded_frames())
            unlisted_frames = self._skipped_frames - discarded_frames - get_gap_frames(status.lost_frames)
            status.lost_frames += [Gap(*bounds, UNREADABLE_REASON) for bounds in list_intervals(unlisted_frames)]
            contents = self.master_writer.write_master(status, discarded_frames, generation, validate_lease)
            written = contents, status
        links.write_linked_files(self.directory, self.master_writer.wedge_indexes, self.exporter.start, not written)
        return written

    def update_results(self, generation: int, validate_lease: Callable[[], None]) -> tuple[list[RecordSet], bool]:
        """Return the results and attachments that were read back from the disk, and whether those are all."""
        info = self.run.info
        require_responsive_objects(self.run, self.directory, needs_results=True)
        index = ResultExporter(self._client, self.run, self.directory.results_path).update_archive(
            generation, validate_lease
        )
        names = self.directory.read_attachments(info)
        object_ids = [part.token for part in index.results] + [info.attachments[name].object_id for name in names]
        objects = [
            RecordSet.create(Series(info.run_id, origin), BitMap(number for _, number in group))
            for origin, group in itertools.groupby(map(split_object_id, sorted(object_ids)), operator.itemgetter(0))
        ]
        return objects, not index.lost_wedges and len(names) == len(info.attachments)
