"""Simulated crystals, merged, against their known intensities and a plain merge.

See journal/measurements/merge-validation.md.
"""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from tests.support import merge_references as references
from wedgeline import Result
from wedgeline.merging.merger import Merger, get_half_set
from wedgeline.synthetic.crystals import UNIT_CELL
from wedgeline.synthetic.indexer import CELL_SPREAD, STREAM_HEADER, format_chunk, measure_crystal

CRYSTAL_COUNT = 600
RUN = SimpleNamespace(name="simulated", wedge_size=100)
GROUP_FRAMES = {None: range(CRYSTAL_COUNT), "True": range(0, CRYSTAL_COUNT, 2), "False": range(1, CRYSTAL_COUNT, 2)}


@pytest.fixture(scope="module")
def merge(tmp_path_factory):
    crystals = [measure_crystal(number) for number in range(CRYSTAL_COUNT)]
    merger, mtz_path = Merger("P422"), tmp_path_factory.mktemp("merge") / "merged.mtz"
    for wedge_index in range(CRYSTAL_COUNT // RUN.wedge_size):
        numbers = list(range(wedge_index * RUN.wedge_size, (wedge_index + 1) * RUN.wedge_size))
        payload = STREAM_HEADER + b"".join(
            format_chunk("a.h5", number, number, [crystals[number]]) for number in numbers
        )
        groups = {"True": numbers[::2], "False": numbers[1::2]}
        merger.add_result(RUN, Result(wedge_index, 1, "worker", payload, wedge_index + 1, {}, groups=groups))
    merger.write_mtz(mtz_path)
    statistics = merger.get_statistics()
    return SimpleNamespace(
        cell_lengths=np.array([crystal.cell_lengths for crystal in crystals]),
        observations=[
            list(zip(crystal.miller_indexes.tolist(), crystal.intensities.tolist(), strict=True))
            for crystal in crystals
        ],
        statistics=statistics,
        groups={None: statistics.total, **statistics.groups},
        mtz_path=mtz_path,
    )


@pytest.mark.parametrize("group", GROUP_FRAMES)
def test_figures_of_every_shell_equal_those_of_a_plain_merge(merge, group):
    figures, numbers = merge.groups[group], GROUP_FRAMES[group]
    expected = references.merge_crystals(merge.observations[number] for number in numbers)
    references.assert_equal_reflections(references.read_mtz(merge.mtz_path, group), expected)
    half_sets = [
        references.merge_crystals(
            merge.observations[number]
            for number in numbers
            if get_half_set(RUN.name, *divmod(number, RUN.wedge_size)) == half_set
        )
        for half_set in (0, 1)
    ]
    possible = references.list_possible_reflections()
    spacings = references.compute_spacings(possible, merge.cell_lengths.mean(axis=0))
    ranges = [(figures, figures.shells[0].d_max, figures.shells[-1].d_min)]
    for actual, d_max, d_min in ranges + [(shell, shell.d_max, shell.d_min) for shell in figures.shells]:
        keys = [key for key, spacing in zip(possible, spacings, strict=True) if d_min < spacing <= d_max]
        counts = [expected[key][1] for key in keys if key in expected]
        first, second = ({key: half_set[key] for key in keys if key in half_set} for half_set in half_sets)
        assert actual.possible_count == len(keys)
        assert (actual.unique_count, actual.observation_count) == (len(counts), sum(counts))
        assert actual.completeness == pytest.approx(len(counts) / len(keys))
        assert actual.multiplicity == pytest.approx(np.mean(counts))
        assert actual.cc_half == pytest.approx(references.correlate_reflections(first, second), abs=1e-9)
    assert figures.observation_count == sum(len(merge.observations[number]) for number in numbers)
    assert figures.crystal_count == len(numbers)


@pytest.mark.parametrize("laser_on", [False, True])
def test_each_group_has_its_own_known_intensities_and_cc_half_predicts_the_correlation(merge, laser_on):
    reflections = references.read_mtz(merge.mtz_path, laser_on)
    correlation = references.correlate_with_truth(reflections, laser_on)
    assert correlation > 0.9
    assert correlation > references.correlate_with_truth(reflections, not laser_on) + 0.04
    cc_half = merge.groups[str(laser_on)].cc_half
    assert math.sqrt(2 * cc_half / (1 + cc_half)) == pytest.approx(correlation, abs=0.02)  # CC*.


@pytest.mark.parametrize("group", GROUP_FRAMES)
def test_cell_distribution_is_the_known_one(merge, group):
    cell, lengths = merge.groups[group].cell, merge.cell_lengths[GROUP_FRAMES[group]]
    assert cell.mean == pytest.approx([*lengths.mean(axis=0), 90, 90, 90])
    assert cell.standard_deviation == pytest.approx([*lengths.std(axis=0), 0, 0, 0])
    assert cell.mean[:3] == pytest.approx(UNIT_CELL, rel=CELL_SPREAD / 4)
    assert cell.standard_deviation[:3] == pytest.approx(np.multiply(UNIT_CELL, CELL_SPREAD), rel=0.15)
    assert (merge.statistics.warnings, merge.statistics.rejected_crystal_count) == ([], 0)
