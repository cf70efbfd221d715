"""A model of the file systems that an archiver can find at the archive's path."""

import os
from dataclasses import dataclass, field
from typing import NamedTuple

from wedgeline.protocol import control

ARCHIVE_PATH = control.HostPath("host", b"/archive")


@dataclass(eq=False)
class WedgeFile:
    """An inode. The directories that have a hard link to it share the object."""

    rows: set = field(default_factory=set)
    stub_rows: set = field(default_factory=set)  # Frames of which it has only the metadata.
    damaged_rows: set = field(default_factory=set)  # Still in its index, which is all that a run job reads.


class MasterFile(NamedTuple):
    generation: int
    frames: frozenset
    summary: tuple  # From `summarize_status`.


class ResultsFile(NamedTuple):
    generation: int
    pointers: frozenset


def summarize_status(status):
    """Return what a master file shows of a status, besides its frames."""
    return status.frame_count, status.saved_frame_count, status.missing_frame_count, status.excluded_frame_count


@dataclass(eq=False)
class Directory:
    name: str
    run: control.RunInfo
    wedge_files: dict = field(default_factory=dict)  # By data name and wedge index.
    attachments: set = field(default_factory=set)
    master: MasterFile | None = None
    results: ResultsFile | None = None
    versions: list = field(default_factory=list)  # (start time, files by attribute), without the removals by faults.
    writers: dict = field(default_factory=dict)  # By file: the one writer that is not fenced.

    def fence_writers(self, file_key):
        """Return a function that tells whether the caller may still replace the file."""
        writer = self.writers[file_key] = object()
        return lambda: self.writers[file_key] is writer

    def replace_derived_file(self, attribute, file, now):
        self.versions.append((now, (self.versions[-1][1] if self.versions else {}) | {attribute: file}))
        setattr(self, attribute, file)

    def list_derived_files(self, start_time):
        """Return each pair of a master file and a results file that the archivers have left since `start_time`."""
        first_index = max(sum(time < start_time for time, _ in self.versions) - 1, 0)
        return [(files["master"], files["results"]) for _, files in self.versions[first_index:] if len(files) == 2]

    def list_wedge_files(self):
        """Return the files that the master file of the directory's run can show."""
        return [file for (data_name, _), file in self.wedge_files.items() if data_name == self.run.file_run_name]

    def collect_rows(self, attribute="rows"):
        return {row for file in self.list_wedge_files() for row in getattr(file, attribute)}

    def collect_objects(self):
        return self.attachments | (self.results.pointers if self.results else frozenset())


class FileSystem:
    def __init__(self, marker_id=""):
        self.marker_id = marker_id
        self.directories = {}  # By name.

    def open_directory(self, run):
        directory = self.directories.get(name := run.name)
        if directory and directory.run.run_id != run.run_id:
            name = f"{run.name}@{run.run_id}"
        return self.directories.setdefault(name, Directory(name, run))

    def find_directory(self, location):
        return self.directories.get(os.path.basename(location.directory.path).decode())

    def find_file(self, location, number):
        directory = self.find_directory(location)
        return directory and directory.wedge_files.get((location.data_name, number // location.wedge_size))

    def list_directories(self, frame_set_id):
        return [directory for directory in self.directories.values() if directory.run.frame_set_id == frame_set_id]

    def collect_rows(self, frame_set_id, attribute="rows"):
        return {row for directory in self.list_directories(frame_set_id) for row in directory.collect_rows(attribute)}

    def collect_objects(self, run_id):
        directories = [directory for directory in self.directories.values() if directory.run.run_id == run_id]
        return {pointer for directory in directories for pointer in directory.collect_objects()}
