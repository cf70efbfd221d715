"""Creating, resuming and finishing a synthetic run that several senders may share."""

from array import array
from collections.abc import Mapping, Sequence

import numpy as np
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, RunExistsError, RunNotFoundError
from wedgeline.protocol.control import GapPolicy
from wedgeline.protocol.gaps import get_gap_frames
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
    on_gap: GapPolicy = "wait",
    group_by: str | Sequence[str] | None = None,
    stages: Sequence[Stage] = (),
    attachments: Mapping[str, bytes] | None = None,
    labels: Mapping[str, str] | None = None,
) -> Run:
    """An existing run keeps its parameters and integration settings, and gets `labels`. It must have these frames."""
    try:
        metadata = frames.to_metadata() | integration.to_metadata()
        image_format = create_image_format(frames)
        return client.create_run(
            name,
            processor,
            wedge_size,
            metadata,
            attachments,
            expected_frame_count=frame_count,
            image_format=image_format,
            on_gap=on_gap,
            stages=stages,
            group_by=group_by,
            labels=labels,
        )
    except RunExistsError as error:
        try:
            run = client.get_run(name)
        except RunNotFoundError as cause:
            raise error from cause  # Another run has the name of a stage.
    if absent_names := [stage.name for stage in stages if stage.name not in run.info.stage_names]:
        raise RunExistsError(f"run {name} was created without the stage {absent_names[0]}; use another name")
    status = run.get_status(gap_limit=0)
    if FrameSettings.METADATA_KEY in run.metadata:
        if (existing := FrameSettings.from_metadata(run.metadata)) != frames:
            options = f" --max-frame-size {existing.max_frame_size}" if existing.max_frame_size else ""
            options += f" --images {existing.images}" if existing.images else ""
            options += " --repeat-crystals" if existing.images and not existing.distinct_crystals else ""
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
    if labels:
        run.set_labels(labels)
    return run


def list_unsaved_frames(status: RunStatus, frame_count: int, partition: Partition) -> "array[int]":
    """Return the frames of `partition` that are missing or lost. `status` must list every gap."""
    unsaved = np.asarray((BitMap(range(frame_count)) - _get_reachable_frames(status)).to_array())
    return array("I", unsaved[_get_partition_indexes(unsaved, partition) == partition.index].tobytes())


def finish_if_last_sender(run: Run, frame_count: int, partition: Partition) -> None:
    """Finish `run` unless another partition is being sent or has not started. Call after closing the sender.

    Of two senders that close at the same time, at least one sees the other closed. Finishing twice is harmless.
    """
    if partition.count > 1:
        status = run.get_status()
        started_count = len(
            np.unique(_get_partition_indexes(np.asarray(_get_reachable_frames(status).to_array()), partition))
        )
        if status.sender_count or started_count < min(partition.count, -(-frame_count // partition.block_size)):
            return
    run.finish(frame_count)


def _get_partition_indexes(frame_numbers: np.ndarray, partition: Partition) -> np.ndarray:
    return np.asarray(frame_numbers // partition.block_size % partition.count)


def _get_reachable_frames(status: RunStatus) -> BitMap:
    """Return the frames that are saved and not lost. `status` must list every gap."""
    frames = BitMap(range(status.saved_frame_count + status.missing_frame_count))
    return frames - get_gap_frames(status.gaps + status.lost_frames)
