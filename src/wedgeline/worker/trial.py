"""`worker --try`: one wedge through the processor, without a lease or a commit."""

import contextlib
import dataclasses

from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import IncompleteRunError, InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.data import BULK_READ_PRIORITY
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.limits import MAX_FRAME_COUNT, validate_range
from wedgeline.protocol.records import decode_bitmap, pack_rows, unpack_rows
from wedgeline.worker import messages
from wedgeline.worker.process import ChildProcess
from wedgeline.worker.settings import WorkerSettings


def try_wedge(
    client: Client, settings: WorkerSettings, run_name: str, wedge_index: int
) -> messages.Completed | messages.Failed:
    """The run may name any processor, and its fingerprint is neither checked nor pinned."""
    run = client.get_run(run_name)
    grant = _create_grant(client, run, wedge_index)
    credential = client.registry.credential
    with contextlib.closing(ChildProcess(dataclasses.replace(settings, hashes_code=False), credential)) as child:
        child.wait_for_reply(lambda: False)
        child.receive_fingerprint()
        membership = client.registry.get_membership()
        child.send_message(messages.Job(run.info, grant, membership, down_names=client.registry.get_down_names()))
        child.wait_for_reply(lambda: False)
        outcome = child.receive_output()
        assert not isinstance(outcome, messages.Skipped)
        return outcome


def _create_grant(client: Client, run: Run, wedge_index: int) -> control.Grant:
    validate_range("the wedge index", wedge_index, 0, (MAX_FRAME_COUNT - 1) // run.wedge_size)
    status = run.get_status()
    frame_numbers = range(wedge_index * run.wedge_size, (wedge_index + 1) * run.wedge_size)
    if status.frame_count is not None:
        frame_numbers = range(status.frame_count)[frame_numbers.start : frame_numbers.stop]
    if not frame_numbers:
        raise InvalidRequestError(f"run {run.name} has {status.wedge_count} wedges, so it has no wedge {wedge_index}")
    request = control.GetFrameTable(run.info.run_id, frame_numbers.start, len(frame_numbers))
    reply = client.registry.call(request, control.FrameTable)
    excluded_frames = get_gap_frames(status.excluded_frames) & BitMap(frame_numbers)
    if reply.archived:  # As in a reprocessed run, the processor gets the frames that `archive --keep hits` has kept.
        excluded_frames |= decode_bitmap(reply.archived.discarded_frames)
    rows = [row for row in unpack_rows(reply.table) if row[0] not in excluded_frames]
    frame_count = len(frame_numbers) - len(excluded_frames)
    if not frame_count:
        raise InvalidRequestError(
            f"every frame of wedge {wedge_index} of run {run.name} is excluded or discarded; try another wedge"
        )
    if len(rows) < frame_count:
        raise IncompleteRunError(
            f"wedge {wedge_index} of run {run.name} has {len(rows)} of its {frame_count} frames; try another wedge"
        )
    return control.Grant(
        run.info.run_id,
        wedge_index,
        BULK_READ_PRIORITY,
        0,
        pack_rows(rows),
        reply.stripe_size,
        excluded_frames.serialize(),
        reply.archived,
        archived_attachments=client.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects),
    )
