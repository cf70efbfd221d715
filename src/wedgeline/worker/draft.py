"""Writes the frames that a processor reads to a *draft* in the archive, which archive/drafts.py verifies."""

import contextlib
import os
import queue
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from wedgeline.client.lease import Frame, get_frame_numbers
from wedgeline.formats.export_layout import get_draft_path
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file
from wedgeline.protocol.columns import list_sizes
from wedgeline.storage.disk_reader import limit_page_cache
from wedgeline.storage.files import sync_file
from wedgeline.worker.messages import Job

DRAFT_TIMEOUT = 10.0  # The processor waits for one draft for this long in all, before the draft is abandoned.
QUEUE_BYTES = 64 << 20


class DraftWriter(threading.Thread):
    """A thread, because `write_wedge_file` pulls its frames, and a file system can hang."""

    def __init__(self, job: Job, path: Path, attachments: Mapping[str, bytes]) -> None:
        super().__init__(name="draft", daemon=True)
        self.job, self._path, self._attachments = job, path, attachments
        self._numbers, self._added_count = get_frame_numbers(job.grant), 0
        self._frames: queue.SimpleQueue[Frame | None] = queue.SimpleQueue()
        self._queue_space = threading.Semaphore(QUEUE_BYTES // max(1, *list_sizes(job.grant.table)) + 1)
        self._remaining_seconds = DRAFT_TIMEOUT
        self._timeout_error = f"writing {path} delayed the processor for {DRAFT_TIMEOUT:g} s"
        self.error: str | None = None

    def add_frame(self, frame: Frame) -> None:
        """Ignore a frame that was added before, since a processor can iterate several times."""
        if self.error or self._added_count == len(self._numbers) or frame.number != self._numbers[self._added_count]:
            return
        start_time = time.monotonic()
        if self._queue_space.acquire(timeout=max(self._remaining_seconds, 0)):
            self._added_count += 1
            self._frames.put(frame)
        else:
            self._abandon_draft(self._timeout_error)
        self._remaining_seconds -= time.monotonic() - start_time

    def finish_draft(self) -> None:
        if self._added_count < len(self._numbers):
            self._abandon_draft("the processor ended or forked before it had read every frame")
        self.join(max(self._remaining_seconds, 0))
        self._remaining_seconds = 0
        if self.is_alive():
            self._abandon_draft(self._timeout_error)

    def _abandon_draft(self, reason: str) -> None:
        self.error = self.error or reason
        self._frames.put(None)
        self._queue_space.release()

    def _iter_frames(self) -> Iterator[tuple[int, bytes]]:
        for _ in self._numbers:
            if (frame := self._frames.get()) is None:
                return
            self._queue_space.release()
            yield frame.number, frame.payload

    def run(self) -> None:
        temporary_path = get_draft_path(self._path, self.job.grant.token)
        try:
            self._write_file(temporary_path)
            with contextlib.suppress(FileNotFoundError):  # An archiver has removed it, because the wedge has a file.
                if not self.error:
                    temporary_path.rename(get_draft_path(self._path))
        except Exception as error:
            self._abandon_draft(str(error))
        with contextlib.suppress(OSError):
            temporary_path.unlink()

    def _write_file(self, path: Path) -> None:
        if path.parent.stat().st_uid != os.geteuid():
            raise PermissionError(f"{path.parent} belongs to another account")
        run, first_frame = self.job.run, self.job.grant.wedge_index * self.job.run.wedge_size
        numbers = range(first_frame, first_frame + run.wedge_size)
        start = load_start_message(self._attachments, run.metadata_json)
        with path.open("x+b") as file:  # HDF5's own writes would hold the GIL.
            frames = limit_page_cache(self._iter_frames(), file.fileno())
            write_wedge_file(file, run.name, numbers, frames, start, FileOrigin(self.job.registry_id, run.frame_set_id))
            file.flush()
            sync_file(file.fileno())


def _finish_drafts() -> None:
    """A fork would inherit the open file, and could write to it after its verification."""
    for thread in threading.enumerate():
        if isinstance(thread, DraftWriter):
            thread.finish_draft()


# The hook is registered after the import of h5py, so it runs before h5py takes its lock.
os.register_at_fork(before=_finish_drafts)
