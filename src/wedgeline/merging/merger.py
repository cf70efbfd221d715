"""Merges results one at a time. It reads nothing from a cluster or an archive.

Rules:
- The statistics are a function of the set of results, not of their order. Whether a crystal is merged, and into which
  half-set, depends on that crystal alone. The sums are exact, and reflections are evaluated in the order of their keys.
- A wedge is added at most once, and a result that is invalid changes nothing.
- The first `MAX_GROUP_COUNT` values in sorted order have their own sums, and the others share `OVERFLOW_GROUP`.
- The merged intensity is the plain mean of the observations, without scaling or any correction.
"""

import hashlib
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import NamedTuple, Protocol

import gemmi
import msgspec
import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.client.readable_run import Result
from wedgeline.errors import IncompleteRunError, InvalidRequestError
from wedgeline.formats.crystfel import FORMAT_LINE, InvalidStreamError
from wedgeline.formats.dials import InvalidDialsOutputError, is_archive
from wedgeline.merging.cells import CellMismatchError, CellSums, compare_cells, format_cell
from wedgeline.merging.crystals import Crystal, Floats, Integers, InvalidResultError, Observations
from wedgeline.merging.crystfel_reader import read_stream
from wedgeline.merging.dials_reader import read_archive
from wedgeline.merging.mtz import encode_mtz
from wedgeline.merging.shells import LIMIT_MARGIN, Shells
from wedgeline.merging.statistics import GroupStatistics, MergeStatistics
from wedgeline.merging.sums import IntensitySums, ReflectionIndex
from wedgeline.merging.symmetry import MAX_MILLER_INDEX, Symmetry, decode_keys
from wedgeline.protocol.groups import MAX_GROUP_COUNT, OVERFLOW_GROUP, RESERVED_GROUPS, get_sort_key, sort_groups
from wedgeline.storage.fenced_file import Staging, update_file

# The mean cells of two runs must agree within these.
RUN_LENGTH_TOLERANCE = 0.03
RUN_ANGLE_TOLERANCE = 2.0
MIN_CHECKED_CRYSTAL_COUNT = 20  # While results still arrive, a few misindexed crystals must not refuse a run.
MIN_MEAN_CRYSTAL_COUNT = 5  # Fewer crystals do not show the standard error of their mean cell.


class RunIdentity(Protocol):
    @property
    def name(self) -> str: ...

    @property
    def wedge_size(self) -> int: ...


@dataclass
class _RunState:
    wedges: BitMap = field(default_factory=BitMap)
    cells: CellSums = field(default_factory=CellSums)
    rejected_count: int = 0
    rejected_example: Crystal | None = None
    validated_counts: tuple[int, int, int] | None = None  # The run has passed `_validate_cells` with these counts.


@dataclass
class _GroupSums:
    cells: CellSums = field(default_factory=CellSums)
    intensities: IntensitySums = field(default_factory=IntensitySums)


class _IndexedResult(NamedTuple):
    """The crystals of one result. The last four arrays have an item for each observation that is merged."""

    crystals: list[Crystal]
    is_fitting: NDArray[np.bool_]  # The crystal fits the space group, so it is merged.
    crystal_indexes: Integers
    rows: Integers
    half_sets: Integers
    intensities: Floats


def get_half_set(run_name: str, wedge_index: int, crystal_index: int) -> int:
    """Return 0 or 1. `crystal_index` counts the crystals of the wedge's result from 0."""
    plain_name = run_name.partition("@")[0]  # An archive adds "@ID" to a name that several runs have had.
    return hashlib.blake2b(f"{plain_name}/{wedge_index}/{crystal_index}".encode(), digest_size=8).digest()[0] & 1


class Merger:
    def __init__(self, space_group: str, d_min: float | None = None) -> None:
        """`d_min` is the resolution limit in angstroms. The default is that of the highest observed reflection."""
        if d_min is not None and not 0.1 <= d_min < math.inf:
            raise InvalidRequestError(f"d_min is {d_min}, expected at least 0.1 angstroms")
        self._symmetry = Symmetry(space_group)
        self._d_min = d_min
        self.clear()

    def clear(self) -> None:
        """Forget every result."""
        self._index = ReflectionIndex()
        self._runs: defaultdict[str, _RunState] = defaultdict(_RunState)
        self._total = _GroupSums()
        self._empty_crystal_count = 0  # This counts the merged crystals that have no observation.
        self._groups: defaultdict[str, _GroupSums] = defaultdict(_GroupSums)

    @property
    def crystal_count(self) -> int:
        return self._total.cells.count

    @property
    def can_move_crystals(self) -> bool:
        """If groups overflow, a move can change which values have their own sums, so all results are needed again."""
        return OVERFLOW_GROUP not in self._groups

    def add_result(self, run: RunIdentity, result: Result) -> None:
        """Add the crystals of `result`, unless its wedge has been added."""
        state = self._runs[run.name]
        if result.wedge_index in state.wedges:
            return
        indexed, group_values = self._index_result(run, result)
        state.wedges.add(result.wedge_index)
        if indexed is None:
            return
        for crystal, is_merged in zip(indexed.crystals, indexed.is_fitting, strict=True):
            if is_merged:
                state.cells.add_cell(crystal.cell)
                self._total.cells.add_cell(crystal.cell)
            else:
                state.rejected_count += 1
                state.rejected_example = crystal
        self._empty_crystal_count += int(
            indexed.is_fitting.sum() - np.count_nonzero(np.bincount(indexed.crystal_indexes))
        )
        self._total.intensities.add_observations(indexed.rows, indexed.half_sets, indexed.intensities)
        self._add_to_groups(indexed, group_values, 1)

    def move_crystals(self, run: RunIdentity, result: Result, old_groups: Mapping[str, Iterable[int]]) -> None:
        """Move the crystals of a result that was added with `old_groups` to `result.groups`."""
        assert self.can_move_crystals and result.wedge_index in self._runs[run.name].wedges
        indexed, group_values = self._index_result(run, result)
        if indexed is not None:
            self._add_to_groups(indexed, _find_groups(indexed.crystals, old_groups, result, run.wedge_size), -1)
            self._add_to_groups(indexed, group_values, 1)

    def _index_result(self, run: RunIdentity, result: Result) -> tuple[_IndexedResult | None, list[str | None]]:
        """Return the crystals of `result`, or None if it has none, and the group of each."""
        try:
            crystals, observations = _read_crystals(result.payload)
            group_values = _find_groups(crystals, result.groups, result, run.wedge_size)
        except (InvalidResultError, InvalidStreamError, InvalidDialsOutputError) as error:
            raise InvalidResultError(
                f"the result of wedge {result.wedge_index} of run {run.name} cannot be merged: {error}"
            ) from None
        if not crystals:
            return None, []
        is_fitting = self._symmetry.check_crystals(crystals)
        is_valid = is_fitting[observations.crystal_indexes] & np.isfinite(observations.intensities)
        crystal_indexes, intensities = observations.crystal_indexes[is_valid], observations.intensities[is_valid]
        rows = self._index.assign_rows(self._symmetry.compute_keys(observations.miller_indexes)[is_valid])
        half_sets = np.array([get_half_set(run.name, result.wedge_index, index) for index in range(len(crystals))])
        indexed = _IndexedResult(crystals, is_fitting, crystal_indexes, rows, half_sets[crystal_indexes], intensities)
        return indexed, group_values

    def _add_to_groups(self, indexed: _IndexedResult, group_values: list[str | None], weight: int) -> None:
        """A `weight` of -1 removes the crystals, and then each group that has none left."""
        crystals, is_fitting, crystal_indexes, rows, half_sets, intensities = indexed
        overflow_values = self._limit_groups(set(itertools.compress(group_values, is_fitting)))
        group_values = [OVERFLOW_GROUP if value in overflow_values else value for value in group_values]
        for crystal, value in itertools.compress(zip(crystals, group_values, strict=True), is_fitting):
            if value is not None:
                self._groups[value].cells.add_cell(crystal.cell, weight)
        for value in self._groups.keys() & group_values:
            members = np.flatnonzero(np.array([other == value for other in group_values])[crystal_indexes])
            sums = self._groups[value]
            sums.intensities.add_observations(rows[members], half_sets[members], intensities[members], weight)
            if not sums.cells.count:
                del self._groups[value]

    def get_statistics(self, is_final: bool = True) -> MergeStatistics:
        """Raise `CellMismatchError` for runs that must not be merged. Unless `is_final`, only for large enough ones."""
        self._validate_cells(1 if is_final else MIN_CHECKED_CRYSTAL_COUNT)
        shells, rows, operators = None, self._index.rows, []
        if self.crystal_count:
            cell = self._get_cell()
            operators = self._symmetry.find_ambiguities(cell)
            _, rows, resolutions = self._select_reflections(cell)
            if len(rows):
                possible = self._symmetry.list_possible_resolutions(cell, self._d_min or resolutions.max() ** -0.5)
                shells = Shells(resolutions, possible, self._d_min)
        total = _compute_group_statistics(self._total, shells, rows)
        rejected_count = sum(state.rejected_count for state in self._runs.values())
        return MergeStatistics(
            space_group=self._symmetry.symbol,
            total=total,
            groups={
                value: _compute_group_statistics(sums, shells, rows)
                for value, sums in sort_groups(self._groups).items()
            },
            rejected_crystal_count=rejected_count,
            ambiguity_operators=operators,
            warnings=self._list_warnings(total, operators, rejected_count),
        )

    def write_mtz(self, path: Path, is_final: bool = True) -> None:
        """Replace `path` atomically. `is_final` is as in `get_statistics`."""
        self._validate_cells(1 if is_final else MIN_CHECKED_CRYSTAL_COUNT)
        if not len(self._index.keys):
            raise IncompleteRunError(f"no result has an integrated reflection, so {path} was not written")
        cell = self._get_cell()
        keys, rows, _ = self._select_reflections(cell)
        groups = {value: sums.intensities.select_rows(rows) for value, sums in sort_groups(self._groups).items()}
        total = self._total.intensities.select_rows(rows)
        content = encode_mtz(self._symmetry.space_group, cell, decode_keys(keys), total, groups)
        update_file(path, partial(_publish_content, path, content))

    def _limit_groups(self, new_values: set[str | None]) -> list[str]:
        """Return the values beyond the limit, after adding the sums of those that had any to `OVERFLOW_GROUP`."""
        values = sorted(
            {value for value in (*new_values, *self._groups) if value is not None} - {*RESERVED_GROUPS},
            key=get_sort_key,
        )
        for value in self._groups.keys() & values[MAX_GROUP_COUNT:]:
            sums, overflow_sums = self._groups.pop(value), self._groups[OVERFLOW_GROUP]
            overflow_sums.cells.add_sums(sums.cells)
            overflow_sums.intensities.add_sums(sums.intensities)
        return values[MAX_GROUP_COUNT:]

    def _get_cell(self) -> gemmi.UnitCell:
        return self._symmetry.constrain_cell(self._total.cells.get_mean())

    def _select_reflections(self, cell: gemmi.UnitCell) -> tuple[Integers, Integers, Floats]:
        """Return the key, row and 1/d^2 of each observed reflection that is within `d_min` and is no absence."""
        miller_indexes = decode_keys(self._index.keys)
        resolutions = np.asarray(cell.calculate_1_d2_array(miller_indexes), np.float64)
        is_selected = ~self._symmetry.find_absences(miller_indexes)
        if self._d_min is not None:
            is_selected &= resolutions <= self._d_min**-2 * (1 + LIMIT_MARGIN)
        return self._index.keys[is_selected], self._index.rows[is_selected], resolutions[is_selected]

    def _validate_cells(self, min_crystal_count: int) -> None:
        runs = sorted(self._runs.items())
        for name, state in runs:
            if state.validated_counts == (counts := (state.cells.count, state.rejected_count, min_crystal_count)):
                continue
            if (example := state.rejected_example) and state.rejected_count >= max(
                state.cells.count, min_crystal_count
            ):
                raise CellMismatchError(
                    f"{state.rejected_count} of {state.rejected_count + state.cells.count} crystals of run {name} do "
                    f"not fit space group {self._symmetry.symbol}, such as one with cell {format_cell(example.cell)} "
                    f"and centering {example.centering or 'unknown'}"
                    f"{f', with unique axis {example.unique_axis}' if example.unique_axis else ''}; "
                    "check the space group and its axis setting"
                )
            if state.cells.count >= max(min_crystal_count, MIN_MEAN_CRYSTAL_COUNT):
                self._validate_mean_cell(name, state.cells)
            state.validated_counts = counts
        means = {name: state.cells.get_mean() for name, state in runs if state.cells.count >= min_crystal_count}
        # If any two runs disagree in a parameter, the runs with its lowest and its highest value do.
        names, cells = list(means), np.array(list(means.values()))
        for indexes in zip(cells.argmin(0), cells.argmax(0), strict=True) if means else ():
            first, second = (names[index] for index in sorted(indexes))
            if not compare_cells(means[first], means[second], RUN_LENGTH_TOLERANCE, RUN_ANGLE_TOLERANCE):
                raise CellMismatchError(
                    f"the mean cells of runs {first} ({format_cell(means[first])}) and {second} "
                    f"({format_cell(means[second])}) disagree by more than {RUN_LENGTH_TOLERANCE:.0%} or "
                    f"{RUN_ANGLE_TOLERANCE:g} degrees; merge them separately"
                )

    def _validate_mean_cell(self, run_name: str, cells: CellSums) -> None:
        mean = cells.get_mean()
        if not self._symmetry.check_mean_cell(mean, cells.get_standard_deviation() / math.sqrt(cells.count - 1)):
            raise CellMismatchError(
                f"the mean cell of the {cells.count} crystals of run {run_name}, {format_cell(mean)}, does not have "
                f"the symmetry of space group {self._symmetry.symbol}; check the space group and its axis setting"
            )

    def _list_warnings(self, total: GroupStatistics, operators: list[str], rejected_count: int) -> list[str]:
        symbol, warnings = self._symmetry.symbol, []
        if operators:
            warnings.append(
                f"space group {symbol} has an indexing ambiguity with this cell ({'; '.join(operators)}). It is not "
                "resolved here, so the intensities are twinned; use ambigator or dials.cosym before the final merge"
            )
        if rejected_count:
            warnings.append(f"{rejected_count} crystals are not merged, because their cells do not fit {symbol}")
        if self._empty_crystal_count:
            warnings.append(
                f"{self._empty_crystal_count} of {total.crystal_count} crystals have no integrated reflection; "
                "indexamajig omits them with --no-refls-in-stream or --integration=none"
            )
        if total.cell:
            mean, deviation = np.array(total.cell.mean), np.array(total.cell.standard_deviation)
            if not compare_cells(mean, mean + deviation, RUN_LENGTH_TOLERANCE, RUN_ANGLE_TOLERANCE):
                warnings.append(
                    f"the cell has a standard deviation of {format_cell(deviation)}, so the crystals may have several "
                    "forms or axis settings; index with a target cell"
                )
        if OVERFLOW_GROUP in self._groups:
            warnings.append(f"there are over {MAX_GROUP_COUNT} groups, so some are merged as {OVERFLOW_GROUP}")
        ungrouped_count = total.crystal_count - sum(sums.cells.count for sums in self._groups.values())
        if self._groups and ungrouped_count:
            warnings.append(f"{ungrouped_count} crystals have no group, and are only in the total")
        return warnings


def _read_crystals(payload: bytes) -> tuple[list[Crystal], Observations]:
    if not payload:
        return [], Observations.create_empty()
    if payload.startswith(FORMAT_LINE):
        crystals, observations = read_stream(payload)
    elif is_archive(payload):
        crystals, observations = read_archive(payload)
    else:
        raise InvalidResultError(
            f"it starts with {payload[:30]!r}, and is neither a CrystFEL stream nor DIALS output; name a run or stage "
            "whose workers have --format crystfel or --format dials"
        )
    if (largest_index := np.abs(observations.miller_indexes).max(initial=0)) > MAX_MILLER_INDEX:
        raise InvalidResultError(f"it has the Miller index {largest_index:.0f}, expected at most {MAX_MILLER_INDEX}")
    return crystals, observations


def find_crystal_frames(run: RunIdentity, result: Result) -> set[int]:
    """Return the frames that have a crystal. Any frame of the wedge can have one that names no frame of it."""
    wedge_frames = range(result.wedge_index * run.wedge_size, (result.wedge_index + 1) * run.wedge_size)
    try:
        numbers = {crystal.frame_number for crystal in _read_crystals(result.payload)[0]}
    except (InvalidResultError, InvalidStreamError, InvalidDialsOutputError):
        return set()  # `add_result` refuses the result, and names the cause.
    return set(wedge_frames).intersection(numbers) if numbers.issubset(wedge_frames) else set(wedge_frames)


def _find_groups(
    crystals: list[Crystal], groups: Mapping[str, Iterable[int]], result: Result, wedge_size: int
) -> list[str | None]:
    """Return the group of each crystal's frame."""
    values: dict[int | None, str] = {number: value for value, numbers in groups.items() for number in numbers}
    for crystal in crystals if values else ():
        if crystal.frame_number is None or crystal.frame_number // wedge_size != result.wedge_index:
            raise InvalidResultError(
                f"a crystal names frame {crystal.frame_number}, which is not in the wedge, so its group is unknown; "
                "'Image serial number' must be the frame number plus 1, as `worker --format crystfel` sets it"
            )
    return [values.get(crystal.frame_number) for crystal in crystals]


def _compute_group_statistics(sums: _GroupSums, shells: Shells | None, rows: Integers) -> GroupStatistics:
    if shells is None:
        return GroupStatistics(crystal_count=sums.cells.count, cell=sums.cells.get_distribution())
    reflections = sums.intensities.select_rows(rows)
    return GroupStatistics(
        crystal_count=sums.cells.count,
        cell=sums.cells.get_distribution(),
        shells=shells.compute_shells(reflections),
        **msgspec.structs.asdict(shells.compute_total(reflections)),
    )


def _publish_content(path: Path, content: bytes, staging: Staging) -> None:
    staging.get_temporary_path(path).write_bytes(content)
    staging.publish_file(path)
