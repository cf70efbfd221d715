"""Reads the crystals of a result of `worker --format dials`: its integrated experiments and their reflections."""

import functools
import io
import tarfile
from typing import Any

import gemmi
import msgspec
import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.dials import INTEGRATED_SUFFIX, OUTCOME_COUNTERS, InvalidDialsOutputError
from wedgeline.formats.reflection_table import find_table_name, read_columns
from wedgeline.merging.cells import convert_metrics
from wedgeline.merging.crystals import Crystal, Observations

INTEGRATED_SUM_FLAG = 256
COLUMN_DTYPES = {"id": "<i4", "flags": "<u8", "miller_index": "<i4", "intensity.sum.value": "<f8"}


def read_archive(payload: bytes) -> tuple[list[Crystal], Observations]:
    try:
        with tarfile.open(fileobj=io.BytesIO(payload), mode="r:") as archive:
            files = {member.name: memoryview(payload)[member.offset_data :][: member.size] for member in archive}
        return _read_files(files)
    except (tarfile.TarError, msgspec.DecodeError, LookupError, RuntimeError, TypeError, ValueError) as error:
        raise InvalidDialsOutputError(f"it is not valid output of `worker --format dials`: {error!r:.200}") from None


def _read_files(files: dict[str, memoryview]) -> tuple[list[Crystal], Observations]:
    models: list[dict[str, Any]] = []
    images: list[tuple[str, int]] = []
    tables = [Observations.create_empty()]
    for name in sorted(name for name in files if name.endswith(INTEGRATED_SUFFIX)):
        document = msgspec.json.decode(files[name])
        experiments = document["experiment"]
        table_name = find_table_name(name, files)
        columns = read_columns(table_name, bytes(files[table_name]), COLUMN_DTYPES)
        tables.append(_convert_columns(columns, len(models), len(experiments)))
        for experiment in experiments:
            image_set = document["imageset"][experiment["imageset"]]
            images.append((image_set["images"][0], image_set["single_file_indices"][0]))
            models.append(document["crystal"][experiment["crystal"]])
    # The experiments name images of the exported files, which are in frame order, and the worker has checked that
    # their frames are exactly those with the outcome "integrated".
    (outcomes,) = (
        msgspec.json.decode(files[name], type=dict[int, str]) for name in files if name.endswith("frames.json")
    )
    integrated_frames = [number for number, outcome in outcomes.items() if "integrated" in OUTCOME_COUNTERS[outcome]]
    frame_numbers = dict(zip(sorted(set(images)), sorted(integrated_frames), strict=True))
    crystals = [_convert_model(model, frame_numbers[image]) for model, image in zip(models, images, strict=True)]
    return crystals, Observations(
        np.concatenate([table.crystal_indexes for table in tables]),
        np.concatenate([table.miller_indexes for table in tables], axis=1),
        np.concatenate([table.intensities for table in tables]),
    )


def _convert_model(model: dict[str, Any], frame_number: int) -> Crystal:
    axes = np.array([model[f"real_space_{axis}"] for axis in "abc"], np.float64)
    return Crystal(
        frame_number, convert_metrics(axes @ axes.T).tolist(), _find_centering(model["space_group_hall_symbol"])
    )


@functools.lru_cache(16)
def _find_centering(hall_symbol: str) -> str:
    """The first letter does not give it: cctbx writes I2 as C2 with a change of basis."""
    return gemmi.symops_from_hall(hall_symbol).find_centering()


def _convert_columns(columns: dict[str, NDArray[Any]], first_crystal_index: int, experiment_count: int) -> Observations:
    """Return the reflections whose summation succeeded."""
    experiment_indexes = columns["id"].astype(np.int64)
    if experiment_indexes.max(initial=-1) >= experiment_count:
        raise ValueError(
            f"a reflection has id {experiment_indexes.max()}, but there are {experiment_count} experiments"
        )
    is_valid = (experiment_indexes >= 0) & (columns["flags"] & INTEGRATED_SUM_FLAG != 0)
    return Observations(
        first_crystal_index + experiment_indexes[is_valid],
        columns["miller_index"].reshape(-1, 3)[is_valid].T.astype(np.float64),
        columns["intensity.sum.value"][is_valid],
    )
