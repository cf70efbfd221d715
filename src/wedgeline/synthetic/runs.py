"""Creating, resuming and finishing a synthetic run that several senders may share."""

import contextlib
from array import array

import numpy as np
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import InvalidRequestError, RunExistsError
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.status import RunStatus
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import create_image_format
from wedgeline.synthetic.integration import SYNTHETIC_PROCESSOR, IntegrationSettings


def create_or_resume_run(
    client: Client,
    name: str,
    processor: str,
    wedge_size: int,
    frame_count: int,
    frames: FrameSettings,
    integration: IntegrationSettings,
) -> Run:
    """An existing run keeps its processor, wedge size and integration settings. Its frames must be these frames."""
    with contextlib.suppress(RunExistsError):
        metadata = frames.to_metadata() | integration.to_metadata()
        image_format = create_image_format(frames)
        return client.create_run(
            name, processor, wedge_size, metadata, expected_frame_count=frame_count, image_format=image_format
        )
    run = client.get_run(name)
    status = run.get_status(gap_limit=0)
    if FrameSettings.METADATA_KEY in run.metadata:
        if (existing := FrameSettings.from_metadata(run.metadata)) != frames:
            options = f" --max-frame-size {existing.max_frame_size}" if existing.max_frame_size else ""
            options += f" --images {existing.images}" if existing.images else ""
            raise RunExistsError(
                f"run {name} was sent with --frame-size {existing.frame_size}{options} --seed {existing.seed}; "
                "repeat these options or use another name"
            )
    elif frames.images:
        raise RunExistsError(f"run {name} was not created with --images; use another name")
    elif status.saved_frame_count and run.processor != SYNTHETIC_PROCESSOR:
        raise RunExistsError(f"run {name} holds frames that are not synthetic; use another name")
    if status.frame_count not in (None, frame_count):
        raise InvalidRequestError(f"run {name} is finished with {status.frame_count} frames, not {frame_count}")
    return run


def list_unsaved_frames(status: RunStatus, frame_count: int, partition: Partition) -> "array[int]":
    """Return the frames of `partition` that are missing or lost. `status` must list every gap."""
    numbers = BitMap()
    numbers.add_range(0, frame_count)
    unsaved = np.asarray((numbers - _get_saved_frames(status)).to_array())
    return array("I", unsaved[_get_partition_indexes(unsaved, partition) == partition.index].tobytes())


def finish_if_last_sender(run: Run, frame_count: int, partition: Partition) -> None:
    """Finish `run` unless another partition is being sent or has not started. Call after closing the sender.

    Of two senders that close at the same time, at least one sees the other closed. Finishing twice is harmless.
    """
    if partition.count > 1:
        status = run.get_status()
        started_count = len(
            np.unique(_get_partition_indexes(np.asarray(_get_saved_frames(status).to_array()), partition))
        )
        if status.sender_count or started_count < min(partition.count, -(-frame_count // partition.block_size)):
            return
    run.finish(frame_count)


def _get_partition_indexes(frame_numbers: np.ndarray, partition: Partition) -> np.ndarray:
    return np.asarray(frame_numbers // partition.block_size % partition.count)


def _get_saved_frames(status: RunStatus) -> BitMap:
    saved_frames = BitMap()
    saved_frames.add_range(0, status.saved_frame_count + status.missing_frame_count)
    for gap in (*status.gaps, *status.lost_frames):
        saved_frames.remove_range(gap.first_frame, gap.last_frame + 1)
    return saved_frames
