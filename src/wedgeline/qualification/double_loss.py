"""What a user does after two disks are lost at once: read what is left, and send the lost frames again."""

import contextlib
import math
from collections.abc import Iterator

from pyroaring import BitMap

from wedgeline import Partition, Run, UnavailableError
from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.placement import ReceiverState
from wedgeline.qualification import history
from wedgeline.qualification.archive_audit import get_removed_frames
from wedgeline.qualification.context import Context, poll_until_no_error, retry_call
from wedgeline.qualification.copy_audit import verify_run
from wedgeline.qualification.evidence import unite_ranges, unpack_bitmap
from wedgeline.qualification.sender import RecordingSender
from wedgeline.synthetic.images import load_source


def recover_lost_frames(context: Context, receiver_names: list[str]) -> None:
    for name in receiver_names:
        _accept_disks(context, name)
    lost_frames = {run: _observe_loss(context, run) for run in context.list_data_runs()}
    for run, frames in lost_frames.items():
        source = load_source(run.metadata)
        sender = RecordingSender(context, run, Partition(), source)  # Waits until the other senders have closed.
        for number in frames | _find_copyless_frames(context, run):  # Their last reports can add lost frames.
            sender.send_batch([(number, source.get_frame(number), math.nan)])
        sender.close()


def _accept_disks(context: Context, name: str) -> None:
    def describe_refusal() -> str | None:
        try:
            context.client.registry.call(control.AcceptDisks(name), control.Done)
        except (PreconditionError, UnavailableError) as error:
            return str(error)
        return None

    if refusal := poll_until_no_error(describe_refusal, context.scenario.checks.timeout):
        raise UnavailableError(f"cannot accept the new disk of {name}: {refusal}")


def _find_copyless_frames(context: Context, run: Run) -> BitMap:
    return unite_ranges((first, last + 1) for first, last in retry_call(lambda: verify_run(context, run)).lost_frames)


def _iter_readable_frames(context: Context, run: Run) -> Iterator[tuple[int, bytes]]:
    with contextlib.suppress(UnavailableError):
        for frame in run.iter_frames(range(context.scenario.load.frame_count)):
            yield frame.number, frame.payload


def _observe_loss(context: Context, run: Run) -> BitMap:
    """Record what can be read, once that agrees with status and the disks or at the timeout. Return the lost frames."""
    events = []

    def describe_disagreement() -> str | None:
        receivers = context.client.get_status().receivers
        if not all(receiver.is_up or receiver.state == ReceiverState.RETIRED for receiver in receivers):
            return "a receiver is down"
        status = run.get_status()
        saved_frames = BitMap(range(status.saved_frame_count + status.missing_frame_count)) - get_gap_frames(
            status.gaps
        )
        copyless_frames = _find_copyless_frames(context, run)
        numbers, digests = history.digest_frames(_iter_readable_frames(context, run))
        unreadable_frames = saved_frames - unpack_bitmap(numbers) - get_removed_frames(context, run)[1]
        listed_frames = get_gap_frames(run.get_status().lost_frames)
        packed_frames = map(history.pack_numbers, (unreadable_frames, copyless_frames, listed_frames))
        events.append(history.LossObserved(run.name, numbers, digests, *packed_frames))
        return None if unreadable_frames <= copyless_frames & listed_frames else "frames cannot be read"

    problem = poll_until_no_error(describe_disagreement, context.scenario.checks.timeout)
    if not events:
        raise UnavailableError(f"cannot read run {run.name} after the loss of two disks: {problem}")
    context.recorder.record(events[-1])
    return unpack_bitmap(events[-1].listed_frames)
