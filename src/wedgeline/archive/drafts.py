"""Turns the draft that a worker wrote into a wedge file, which saves fetching its frames.

See journal/decisions/transfers.md.

Rules:
- A draft only ever becomes a first file, in the fenced update of an archiver. It replaces nothing.
- The archiver takes it out of the worker's reach before it reads it. It must have no other name, and belong to the
  archiver's account, since an owner can change a file at any time.
- Its frames must have the pinned checksums, and all else must be what the archiver would write for them.
- Any other draft is removed, and the frames are fetched. So a draft is never a last copy.
"""

import contextlib
import io
import logging
import os
import stat
from pathlib import Path

from wedgeline.archive.wedge_store import WedgeStore
from wedgeline.errors import WedgelineError
from wedgeline.formats.export_layout import DRAFT_SUFFIX, ExportLayout, get_draft_path
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.nxmx import get_template
from wedgeline.formats.wedge_comparison import find_difference
from wedgeline.formats.wedge_file import (
    CORRUPTION_ERRORS,
    WedgeContents,
    encode_contents,
    iter_intact_payloads,
    read_contents,
    read_stored_contents,
    write_wedge_file,
)
from wedgeline.protocol.records import Row
from wedgeline.storage.disk_reader import DiskReader

logger = logging.getLogger(__name__)


def take_draft(
    store: WedgeStore, wedge_index: int, frame_numbers: range, expected_rows: list[Row], temporary_path: Path
) -> WedgeContents | None:
    """Move the wedge's draft to `temporary_path`. Return its contents, or None if there is no valid draft."""
    path = store.layout.get_wedge_path(wedge_index)
    if not expected_rows:
        return None
    try:
        get_draft_path(path).rename(temporary_path)
    except FileNotFoundError:
        return None
    problem: str | None = "it is not a regular file of the archiver's account with one name"
    status, outline = temporary_path.lstat(), io.BytesIO()
    if stat.S_ISREG(status.st_mode) and (status.st_uid, status.st_nlink) == (os.geteuid(), 1):
        try:
            with DiskReader(temporary_path) as reader:
                if verify_checksum(temporary_path) is not ChecksumState.VALID:
                    raise ValueError("it has no valid checksum")
                records = iter_intact_payloads(temporary_path, read_ranges=reader.read_ranges)
                # A worker does not know where the run ends, so its last wedge has the full length.
                if (draft := read_contents(temporary_path)) and draft.frame_count == store.wedge_size:
                    frame_numbers = store.get_frame_numbers(wedge_index)
                name, frames = store.layout.data_name or "", ((row[0], payload) for row, payload in records)
                contents = write_wedge_file(
                    outline, name, frame_numbers, frames, store.record_start, store.origin, omits_payloads=True
                )
            problem = "its frames differ"
            if contents.rows == expected_rows:
                problem = find_difference(temporary_path, outline, get_template(contents.channels, store.record_start))
            stored_contents = read_stored_contents(temporary_path)
            if not (stored_contents and encode_contents(stored_contents) == encode_contents(contents)):
                problem = problem or "its frame map describes other contents"
        except (*CORRUPTION_ERRORS, WedgelineError) as error:
            problem = str(error)
        if problem is None:
            return contents
    logger.warning("the draft of %s is not used: %s", path, problem, extra={"event": "draft_refused"})
    temporary_path.rename(f"{temporary_path}.refused")  # The refused file is removed with the staging directory.
    return None


def remove_unneeded_drafts(directory: ExportLayout) -> None:
    """Remove the drafts, complete or not, of the wedge files that exist."""
    for draft_path in directory.path.glob(f"*{DRAFT_SUFFIX}"):
        if (directory.path / f"{draft_path.name.rpartition('.h5.')[0]}.h5").exists():
            with contextlib.suppress(OSError):  # The worker may have renamed the draft.
                draft_path.unlink()
