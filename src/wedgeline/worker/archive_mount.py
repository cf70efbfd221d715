"""Saves the receivers one transfer of each frame, where this host has the archive. See journal/decisions/transfers.md.

A wedge that is archived already is read from its file. Any other is written to a draft while the processor reads it.
The receivers have the frames in both cases, so a missing, full or damaged archive fails no wedge.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import TYPE_CHECKING

from msgspec.structs import replace

from wedgeline.client.archive_access import PROBE_TIMEOUT, MountProbe
from wedgeline.client.archive_reader import get_layout, iter_archived_frames
from wedgeline.client.lease import Frame
from wedgeline.errors import WedgelineError
from wedgeline.protocol import control
from wedgeline.protocol.records import ROW, unpack_rows
from wedgeline.worker.messages import Job

if TYPE_CHECKING:
    from wedgeline.worker.draft import DraftWriter


class ArchiveMount:
    def __init__(self) -> None:
        self._probe: MountProbe | None = None
        self._draft: DraftWriter | None = None
        self.draft_error: str | None = None  # The error says why the latest wedge that needed a draft has none.

    def iter_frames(
        self, job: Job, attachments: Mapping[str, bytes], fetch_frames: Callable[[control.Grant], Iterator[Frame]]
    ) -> Iterator[Frame]:
        grant, offer, read_count = job.grant, job.grant.archive_offer, 0
        if offer and (location := self._find_location(offer)):
            if offer.has_wedge:
                archived = control.ArchivedFrames(control.EMPTY_BITMAP, control.EMPTY_BITMAP, [location])
                with contextlib.suppress(WedgelineError):
                    for number, payload in iter_archived_frames(archived, unpack_rows(grant.table)):
                        read_count += 1
                        yield Frame(number, payload)
                    return
            elif not (self._draft and (self._draft.job is job or self._draft.is_alive())):
                from wedgeline.worker.draft import DraftWriter  # Imports h5py, which takes 0.1 s.

                self._draft = DraftWriter(job, get_layout(location).get_wedge_path(grant.wedge_index), attachments)
                self._draft.start()
        for frame in fetch_frames(replace(grant, table=grant.table[read_count * ROW.size :])):
            if self._draft and self._draft.job is job:
                self._draft.add_frame(frame)
            yield frame

    def finish_job(self, job: Job) -> None:
        """Call before the lease ends, which makes the wedge due for an archiver."""
        if self._draft and self._draft.job is job:
            self._draft.finish_draft()
            self.draft_error = self._draft.error
        elif job.grant.archive_offer and not job.grant.archive_offer.has_wedge:
            self.draft_error = "the archive is not mounted on this host or hangs, or the processor read no frame"

    def _find_location(self, offer: control.ArchiveOffer) -> control.FrameLocation | None:
        if self._probe and not self._probe.is_repeat_due(0):
            return None
        self._probe = MountProbe(offer.locations, self._probe)
        return self._probe.wait_for_location(PROBE_TIMEOUT)
