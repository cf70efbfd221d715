"""Makes a JUNGFRAU's calibration from stored dark runs."""

import itertools
import os
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
from pyroaring import BitMap

from wedgeline.client.lease import Frame
from wedgeline.client.run_reader import RunReader
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.nxmx import load_start_message
from wedgeline.jungfrau.calibration import Calibration
from wedgeline.jungfrau.conversion import RAW_DTYPE
from wedgeline.jungfrau.darks import DarkStatistics, create_calibration, validate_modules
from wedgeline.jungfrau.detector import ReadoutMode, describe_exposure_time, have_other_exposure_times
from wedgeline.jungfrau.gain_files import read_gain_files
from wedgeline.jungfrau.stored_run import get_daq_info, get_exposure_length, get_module_ids
from wedgeline.protocol.gaps import get_gap_frames


def calibrate_from_runs(
    runs: Sequence[RunReader],
    gain_paths: Sequence[Path],
    masked_modules: Collection[int],
    report_progress: Callable[[int, int], None],
    timeout: float,
) -> Calibration:
    """Read every saved frame of `runs` that is not excluded. `report_progress` gets the frames read and their total."""
    if not runs:
        raise InvalidRequestError("name at least one dark run")
    frame_numbers = [_list_frame_numbers(run, timeout) for run in runs]
    statistics, module_ids = DarkStatistics(_get_shape(runs)), _merge_module_ids(runs)

    def iter_frames() -> Iterator[tuple[str, Frame]]:
        for run, numbers in zip(runs, frame_numbers, strict=True):
            yield from (
                (f"frame {frame.number} of run {run.name}", frame) for frame in run.iter_frames(numbers, timeout)
            )

    frames, frame_count = iter_frames(), sum(map(len, frame_numbers))
    if (first_item := next(frames, None)) is None:
        raise InvalidRequestError("the frames of the dark runs have been discarded")
    first_name, readout_mode = first_item[0], _get_readout_mode(first_item[1])
    exposure_length = 0
    modules = read_gain_files(gain_paths, readout_mode.is_high_gain)
    validate_modules(statistics.module_count, modules, masked_modules)
    with ThreadPoolExecutor(1) as executor:  # It adds one image while this thread fetches and decodes the next.
        addition = executor.submit(lambda: None)
        for read_count, (name, frame) in enumerate(itertools.chain([first_item], frames), 1):
            if (frame_mode := _get_readout_mode(frame)) != readout_mode:
                raise InvalidRequestError(
                    f"{name} was taken with {frame_mode.describe()}, but {first_name} with {readout_mode.describe()}"
                )
            if have_other_exposure_times(frame_length := get_exposure_length(frame.metadata), exposure_length):
                raise InvalidRequestError(
                    f"{name} has an exposure time of {describe_exposure_time(frame_length)}, "
                    f"but the darks before it have {describe_exposure_time(exposure_length)}"
                )
            exposure_length = exposure_length or frame_length
            image = frame.to_array()
            addition.result()
            addition = executor.submit(statistics.add_image, image)
            report_progress(read_count, frame_count)
        addition.result()
    provenance = {
        "creation_time": datetime.now(UTC).isoformat(),
        "dark_runs": [run.name for run in runs],
        "sample_counts": statistics.get_sample_counts(),
        "gain_files": [os.fsencode(module.path).decode(errors="backslashreplace") for module in modules],
    }
    calibration = create_calibration(statistics, modules, masked_modules, readout_mode, module_ids, provenance)
    return replace(calibration, exposure_length=exposure_length)


def _list_frame_numbers(run: RunReader, timeout: float) -> BitMap:
    status = run.get_status(timeout=timeout)
    if not status.is_finished:
        raise InvalidRequestError(f"run {run.name} is not finished; wait for it, or use `wedgeline run finish`")
    unread_frames = get_gap_frames([*status.gaps, *status.lost_frames, *status.excluded_frames])
    if not (numbers := BitMap(range(status.frame_count or 0)) - unread_frames):
        raise InvalidRequestError(f"run {run.name} has no frames")
    return numbers


def _get_shape(runs: Sequence[RunReader]) -> tuple[int, ...]:
    shapes = []
    for run in runs:
        if (image_format := run.image_format) is None:
            raise InvalidRequestError(f"run {run.name} has no images")
        if (dtype := np.dtype(image_format.dtype)) != RAW_DTYPE:
            raise InvalidRequestError(
                f"run {run.name} has pixels of {dtype}, expected raw values of {RAW_DTYPE}; "
                "a gateway with --calibration stores raw values after `rx_jsonpara store_only true`"
            )
        shapes.append(image_format.shape)
        if shapes[-1] != shapes[0]:
            raise InvalidRequestError(f"run {run.name} has the shape {shapes[-1]}, but {runs[0].name} has {shapes[0]}")
    return shapes[0]


def _merge_module_ids(runs: Sequence[RunReader]) -> tuple[int | None, ...]:
    """Return for each module the id on which all runs that recorded one agree."""
    id_lists, module_ids = [get_module_ids(load_start_message(run.attachments)) for run in runs], []
    for index, ids in enumerate(itertools.zip_longest(*id_lists)):
        if len(known_ids := sorted({value for value in ids if value is not None})) > 1:
            raise InvalidRequestError(f"the dark runs are of different detectors: module {index} has modId {known_ids}")
        module_ids.append(known_ids[0] if known_ids else None)
    return tuple(module_ids)


def _get_readout_mode(frame: Frame) -> ReadoutMode:
    return ReadoutMode.from_daq_info(get_daq_info(frame.metadata))
