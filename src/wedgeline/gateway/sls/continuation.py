"""What a gateway that starts during an acquisition learns from the run that an earlier gateway has stored for it.

A module's timestamps show a missed trigger only in comparison with a frame from before it. The saved frames have
those timestamps in their metadata, so they are the record, and it survives a kill of their gateway.

Rules:
- Only the latest runs of these endpoints can be continued, and only while their frame counts are not declared.
- An acquisition *continues* such a run if it has the same first `frameNumber`, and begins past the run's frames.
  If the numbers can repeat and the `rx_jsonpara` values differ, that is unknown, because those can change within an
  acquisition. It then takes nothing from the run, and is paused as if the lookup had failed.
- It then takes the run's pause and shifted ports, and its clocks are compared with those of the run's last frames.
  That does not depend on whether it resumes the run, or gets one of its own.
- If the lookup has failed or is not complete when such an acquisition opens, its run is paused, unless it has one
  module or bunch ids, or resumes a run whose gateway has saved a whole one of its frames, and so has checked it.
"""

import contextlib
import math
import threading
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import WedgelineError
from wedgeline.formats.continuation import SIDE_SOURCE
from wedgeline.gateway.earlier_runs import (
    EarlierRun,
    describe_earlier_run,
    get_original_run_id,
    get_saved_ids,
    list_gateway_runs,
    read_frame_metadata,
    shares_endpoint,
    wait_for_earlier_runs,
)
from wedgeline.gateway.run_pause import UncheckedStart
from wedgeline.gateway.runs import is_declared
from wedgeline.gateway.series import FIRST_RECEIVED_ID_KEY, UNCONVERTED_PART_KEY
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.gateway.sls.doubts import OTHER_PARAMETERS_REASON, UNREAD_FRAMES_REASON
from wedgeline.gateway.sls.exposures import SHIFTED_PORTS_KEY, TIMESTAMP_OFFSETS_KEY
from wedgeline.gateway.sls.messages import EarlierClocks
from wedgeline.gateway.sls.sequences import Acquisition
from wedgeline.protocol.duplicates import is_duplicate_reason
from wedgeline.protocol.pause_reasons import join_reasons, split_reasons

# The frames at these distances from an end of the saved ones are read, until one has the pieces of all ports.
PROBE_DISTANCES = (0, *(1 << exponent for exponent in range(13)))
MAX_OPEN_RUN_COUNT = 8  # Each gateway, and each module with a numbering of its own, can have a run for one acquisition.

MetadataReader = Callable[[int], Mapping[str, Any] | None]  # It returns None for a frame that cannot be read.


@dataclass(frozen=True)
class EarlierAcquisition:
    first_frame_number: int
    extent: int
    pause_reason: str | None
    clocks: EarlierClocks | None = None  # It is None if the saved frames have not been read.
    parameters: Mapping[str, Any] | None = None  # These `rx_jsonpara` values are None if the numbers identify the run.

    def is_continued_by(self, acquisition: Acquisition) -> bool:
        first_number = max(member.start.first_frame_number for member in acquisition.members.values())
        return (
            acquisition.first_frame_number == self.first_frame_number
            and first_number - self.first_frame_number >= self.extent
        )


def continue_acquisition(
    acquisition: Acquisition,
    parameters: Mapping[str, Any],
    earlier: EarlierAcquisition | None,
    is_lookup_complete: bool,
) -> EarlierClocks | None:
    """Give `acquisition`, during which the gateway has started, its doubts. Return the clocks for its assemblers.

    `earlier` is None unless `acquisition` continues it.
    """
    starts = [member.start for member in acquisition.members.values()]
    has_other_parameters = earlier is not None and earlier.parameters not in (None, parameters)
    if earlier and not has_other_parameters:
        reasons = (each for each in split_reasons(earlier.pause_reason) if not is_duplicate_reason(each))
        acquisition.doubts.pause.fixed_reason = join_reasons(reasons)
    if has_other_parameters or not (earlier and (clocks := earlier.clocks)):
        is_unknown = earlier is not None or not is_lookup_complete
        if is_unknown and acquisition.layout.image_shape[0] > 1 and not all(start.bunch_id for start in starts):
            image_id = max(start.first_frame_number for start in starts) - acquisition.first_frame_number
            reason = OTHER_PARAMETERS_REASON if has_other_parameters else UNREAD_FRAMES_REASON
            acquisition.doubts.pause.unchecked_start = UncheckedStart(image_id, reason)
        return None
    # Each start of the detector begins its timestamps anew, with other differences between the modules.
    first = min(starts, key=lambda start: start.first_frame_number)
    lowest_count, highest_count = first.armed_counts or (0, 0)
    image_id = first.first_frame_number - acquisition.first_frame_number
    is_past_armed_count = (
        0 < lowest_count == highest_count and image_id // lowest_count > clocks.image_id // lowest_count
    )
    has_fallen = all(start.timestamp < max(clocks.timestamps, default=0) for start in starts)
    return replace(clocks, timestamps=()) if is_past_armed_count or has_fallen else clocks


def read_clocks(saved_ids: BitMap, armed_count: int | None, read_metadata: MetadataReader) -> EarlierClocks | None:
    """Return the clocks of the last saved frames, or None if none of those can be read."""
    if not saved_ids:
        return EarlierClocks()
    frames = _probe_frames([saved_ids[-1 - each] for each in _list_distances(saved_ids)], read_metadata, math.inf)
    if not frames:
        return None
    shifted_ports = tuple(sorted({port for each in frames.values() for port in each.get(SHIFTED_PORTS_KEY, ())}))
    image_id, timestamps = _select_timestamps(frames)
    first_id = image_id - image_id % armed_count if armed_count else 0
    earlier_ids = saved_ids & BitMap(range(first_id, image_id if timestamps else first_id))
    image_ids = [earlier_ids[each] for each in _list_distances(earlier_ids)]
    frames = _probe_frames(image_ids, read_metadata, sum(map(bool, timestamps)))
    return EarlierClocks(shifted_ports, image_id, timestamps, *_select_timestamps(frames))


def _list_distances(image_ids: BitMap) -> list[int]:
    return sorted({min(each, len(image_ids) - 1) for each in PROBE_DISTANCES}) if image_ids else []


def _probe_frames(
    image_ids: list[int], read_metadata: MetadataReader, port_count: float
) -> dict[int, Mapping[str, Any]]:
    """Return the metadata of `image_ids`, up to the first frame that has every port, or `port_count` timestamps."""
    frames = {}
    for image_id in image_ids:
        if (metadata := read_metadata(image_id)) is not None:
            frames[image_id] = metadata
            offsets = metadata.get(TIMESTAMP_OFFSETS_KEY, [None])
            timestamp_count = len(offsets) - offsets.count(None)
            if "incomplete_ports" not in metadata or timestamp_count >= min(port_count, len(offsets)):
                break
    return frames


def _select_timestamps(frames: Mapping[int, Mapping[str, Any]]) -> tuple[int, tuple[int, ...]]:
    """Return the id of the first of `frames` that has the most timestamps, and those by port index."""
    selection: tuple[int, tuple[int, ...]] = 0, ()
    for image_id, metadata in frames.items():
        offsets = metadata.get(TIMESTAMP_OFFSETS_KEY, ())
        timestamps = tuple(0 if offset is None else metadata["timestamp"] + offset for offset in offsets)
        if sum(map(bool, timestamps)) > sum(map(bool, selection[1])):
            selection = image_id, timestamps
    return selection


class EarlierRunLookup(threading.Thread):
    """Sets each attribute once it is known, so that a slow read of frames does not prevent resuming their run."""

    def __init__(self, get_client: Callable[[], Client], settings: GatewaySettings) -> None:
        super().__init__(name="wedgeline-lookup", daemon=True)
        self._get_client, self._settings = get_client, settings
        # The caller sets this before the readers subscribe. A status from after that can cover their frames.
        self.is_late = False
        self.earlier_run_id = 0  # This was the latest run of these endpoints before the readers subscribed.
        self.resumable_run: EarlierRun | None = None
        self.acquisitions: dict[int, EarlierAcquisition] = {}  # The keys are run ids.
        self.is_complete = False

    def find_continued_runs(self, acquisition: Acquisition) -> dict[int, EarlierAcquisition]:
        """Return by id the runs that `acquisition` continues. The latest is first."""
        return {run_id: each for run_id, each in list(self.acquisitions.items()) if each.is_continued_by(acquisition)}

    def run(self) -> None:
        with contextlib.suppress(WedgelineError):
            wait_for_earlier_runs(client := self._get_client())
            runs = [run for run in list_gateway_runs(client) if shares_endpoint(run, self._settings)]
            runs = [run for run in runs if not {UNCONVERTED_PART_KEY, "refused_by"} & run.metadata.keys()]
            if runs := [run for run in runs if run.metadata["source"] != SIDE_SOURCE]:
                self._describe_runs(runs[::-1][:MAX_OPEN_RUN_COUNT])
            self.is_complete = True

    def _describe_runs(self, runs: list[Run]) -> None:
        """The latest run is first."""
        for run in runs:
            status, metadata, is_late = run.get_status(None, NO_TIMEOUT), run.metadata, self.is_late
            if run is runs[0] and not is_late:
                self.earlier_run_id = get_original_run_id(run)
            if is_declared(status):
                if FIRST_RECEIVED_ID_KEY in metadata:  # The gateway that has its first frames may still be running.
                    continue
                return
            description = describe_earlier_run(run, status)
            if run is runs[0]:
                self.resumable_run = description
            parameters = None if description else metadata.get("user_data", {})
            extent = 0 if is_late else status.saved_frame_count + status.missing_frame_count
            facts = metadata.get("series_id", -1), extent, status.pause_reason
            self.acquisitions[run.info.run_id] = EarlierAcquisition(*facts, None, parameters)
            clocks = read_clocks(
                get_saved_ids(status), run.info.expected_frame_count, partial(read_frame_metadata, run)
            )
            self.acquisitions[run.info.run_id] = EarlierAcquisition(*facts, clocks, parameters)
