import contextlib
import sys
from collections import defaultdict
from types import SimpleNamespace

import gemmi
import numpy as np
import pytest

import wedgeline.merging
from tests.support.crystals import CELL, Crystal, create_random_crystals, encode_dials_archive, encode_stream
from wedgeline.errors import IncompleteRunError, InvalidRequestError, WedgelineError
from wedgeline.merging import CellMismatchError, InvalidResultError, Merger, get_half_set
from wedgeline.merging.crystfel_reader import read_stream
from wedgeline.merging.dials_reader import read_archive

WEDGE_SIZE = 100
HEXAGONAL_CELL = (20.0, 20.0, 30.0, 90.0, 90.0, 120.0)


def add_payload(merger, payload, wedge_index=0, run_name="a", groups=None):
    result = SimpleNamespace(wedge_index=wedge_index, payload=payload, groups=groups or {})
    merger.add_result(SimpleNamespace(name=run_name, wedge_size=WEDGE_SIZE), result)


def merge_crystals(crystals, space_group="P43212", groups=None, encode=encode_stream, d_min=None):
    merger = Merger(space_group, d_min)
    add_payload(merger, encode(crystals), groups=groups)
    return merger


def read_mtz_rows(merger, path, *labels):
    merger.write_mtz(path)
    mtz = gemmi.read_mtz_file(str(path))
    columns = np.array([mtz.column_with_label(label).array for label in labels]).T
    return dict(zip(map(tuple, mtz.make_miller_array().tolist()), columns.tolist(), strict=True))


@pytest.mark.parametrize(
    ("symbol", "cell", "centering"),
    [
        ("P1", (20, 23, 30, 80, 85, 100), "P"),
        ("C2", (20, 23, 30, 90, 105, 90), "C"),
        ("P212121", (20, 23, 30, 90, 90, 90), "P"),
        ("P43212", CELL, "P"),
        ("P3121", HEXAGONAL_CELL, "P"),
        ("P3112", HEXAGONAL_CELL, "P"),
        ("H3", HEXAGONAL_CELL, "H"),
        ("R3:R", (20, 20, 20, 80, 80, 80), "R"),
        ("P61", HEXAGONAL_CELL, "P"),
        ("I213", (20, 20, 20, 90, 90, 90), "I"),
    ],
)
def test_figures_and_mtz_equal_a_merge_of_one_reflection_at_a_time(symbol, cell, centering, tmp_path):
    crystals = create_random_crystals(range(50), cell=cell)
    space_group = gemmi.SpaceGroup(symbol)
    operations, asymmetric_unit = space_group.operations(), gemmi.ReciprocalAsu(space_group)
    observations = defaultdict(lambda: ([], []))
    for index, crystal in enumerate(crystals):
        crystal.centering = centering
        for *miller_index, intensity in crystal.reflections:
            if any(miller_index) and not operations.is_systematically_absent(miller_index):
                unique_index = tuple(asymmetric_unit.to_asu(miller_index, operations)[0])
                observations[unique_index][get_half_set("a", 0, index)].append(intensity)
    merger = merge_crystals(crystals, symbol)
    total = merger.get_statistics().total
    assert (total.crystal_count, total.unique_count) == (50, len(observations))
    assert total.observation_count == sum(len(first + second) for first, second in observations.values())
    pairs = np.array([(np.mean(first), np.mean(second)) for first, second in observations.values() if first and second])
    assert total.cc_half == pytest.approx(np.corrcoef(pairs.T)[0, 1])
    assert total.cell.mean == pytest.approx(np.mean([crystal.cell for crystal in crystals], axis=0))
    assert total.cell.standard_deviation == pytest.approx(np.std([crystal.cell for crystal in crystals], axis=0))
    assert sum(shell.unique_count for shell in total.shells) == total.unique_count
    assert all(shell.unique_count <= shell.possible_count for shell in total.shells)
    rows = read_mtz_rows(merger, tmp_path / "out.mtz", "IMEAN", "N", "SIGIMEAN")
    assert rows.keys() == observations.keys()
    for index, (first, second) in observations.items():
        values = first + second
        error = np.std(values, ddof=1) / np.sqrt(len(values)) if len(values) > 1 else 0
        assert rows[index] == pytest.approx([np.mean(values), len(values), error], abs=1e-3)
    assert [path.name for path in tmp_path.iterdir()] == ["out.mtz"]


def test_completeness_counts_the_possible_reflections_up_to_d_min():
    indexes = gemmi.make_miller_array(gemmi.UnitCell(*CELL), gemmi.SpaceGroup("P43212"), 3.0).tolist()
    crystals = [Crystal(0, [(*index, 1.0) for index in indexes])]
    total = merge_crystals(crystals).get_statistics().total
    assert (total.possible_count, total.multiplicity, total.cc_half) == (len(indexes), 1, None)
    assert [shell.completeness for shell in total.shells] == [1] * 10
    for d_min in (2.1, 4.1):
        possible_count = gemmi.count_reflections(gemmi.UnitCell(*CELL), gemmi.SpaceGroup("P43212"), d_min)
        total = merge_crystals(crystals, d_min=d_min).get_statistics().total
        assert (total.unique_count, total.possible_count) == (min(len(indexes), possible_count), possible_count)


def test_statistics_do_not_depend_on_the_order_or_repetition_of_results():
    results = [(encode_stream(create_random_crystals(range(10), seed)), seed // 2, "ab"[seed % 2]) for seed in range(8)]
    first, second = Merger("P43212"), Merger("96")
    for result in results:
        add_payload(first, *result)
    for result in results[::-1] + results:
        add_payload(second, *result)
        second.get_statistics()
    assert first.get_statistics() == second.get_statistics()


@pytest.mark.parametrize("encode", [encode_stream, encode_dials_archive])
def test_each_crystal_is_merged_into_the_group_of_its_frame(encode, tmp_path):
    crystals = [Crystal(number, [(1, 2, 3, value)]) for number, value in [(7, 40), (2, 10), (2, 20), (5, 100), (9, 5)]]
    merger = merge_crystals(crystals, groups={"True": [1, 2], "laser off": [5, 7], "unused": [3]}, encode=encode)
    statistics = merger.get_statistics()
    assert {value: group.crystal_count for value, group in statistics.groups.items()} == {"True": 2, "laser off": 2}
    assert statistics.warnings == ["1 crystals have no group, and are only in the total"]
    assert read_mtz_rows(merger, tmp_path / "out.mtz", "IMEAN", "IMEAN_True", "IMEAN_~2") == {(2, 1, 3): [35, 15, 70]}
    mtz = gemmi.read_mtz_file(str(tmp_path / "out.mtz"))
    assert [column.dataset.dataset_name for column in mtz.columns_with_type("J")] == [
        "merged",
        "merged_True",
        "merged_laser%20off",
    ]


def test_groups_past_the_limit_are_summed_in_any_order():
    crystals = create_random_crystals(range(80))
    results = [
        (
            encode_stream([Crystal(index * WEDGE_SIZE, crystal.reflections)]),
            index,
            "a",
            {f"{index:02}": [index * WEDGE_SIZE]},
        )
        for index, crystal in enumerate(crystals)
    ]
    first, second = Merger("P43212"), Merger("P43212")
    for first_result, second_result in zip(results, reversed(results), strict=True):
        add_payload(first, *first_result)
        add_payload(second, *second_result)
    statistics = first.get_statistics()
    assert second.get_statistics() == statistics
    assert [group.crystal_count for group in statistics.groups.values()] == [1] * 64 + [16]
    assert sum(group.observation_count for group in statistics.groups.values()) == statistics.total.observation_count
    assert statistics.warnings == ["there are over 64 groups, so some are merged as (other values)"]


def test_serial_number_outside_the_wedge_is_refused_if_the_run_has_groups():
    with pytest.raises(InvalidResultError, match="names frame 100, which is not in the wedge"):
        merge_crystals([Crystal(100, [])], groups={"True": [0]})


def test_dials_and_crystfel_results_give_the_same_statistics():
    crystals = create_random_crystals(range(20))
    expected = merge_crystals(crystals).get_statistics()
    assert merge_crystals(crystals, encode=encode_dials_archive).get_statistics() == expected


def test_lines_outside_the_fixed_columns_are_read():
    lines = [
        (-999, 0, 12, -0.05),
        (1, 2, 3, 123456789.25),
        (-1000, 2, 3, -999999.99),
        "1 2 3 4e2",
        (1, 1, 1, 9999999.99),
    ]
    _, observations = read_stream(encode_stream([Crystal(0, lines[:2]), Crystal(0, []), Crystal(1, lines[2:])]))
    assert observations.crystal_indexes.tolist() == [0, 0, 2, 2, 2]
    assert observations.miller_indexes.T.tolist() == [[-999, 0, 12], [1, 2, 3], [-1000, 2, 3], [1, 2, 3], [1, 1, 1]]
    assert observations.intensities.tolist() == [-0.05, 123456789.25, -999999.99, 400, 9999999.99]


def test_intensity_that_is_not_finite_is_skipped():
    merger = merge_crystals([Crystal(0, [(1, 2, 3, np.nan), (1, 2, 3, np.inf), (1, 2, 3, 4.0)])])
    assert merger.get_statistics().total.observation_count == 1


@pytest.mark.parametrize(
    ("payload", "message"),
    [
        (b'{"hits": 3}', "neither a CrystFEL stream nor DIALS output"),
        (encode_stream([Crystal(0, [(1, 2, 3, 4)])])[:-30], "no end marker"),
        (encode_stream([Crystal(0, [(1, 2, 3, 4), "   1  2-2    3      10.00 1"])]), "does not start with h, k, l"),
        (encode_stream([Crystal(0, [(1, 2, 3, 4), ""])]), "empty line"),
        (encode_stream([Crystal(0, [(1, 2, 5000, 4)])]), "Miller index 5000"),
        (encode_stream([Crystal(0, [], (np.nan, *CELL[1:]))]), "Cell parameters"),
        (encode_dials_archive([Crystal(0, [(1, 2, 3, 4)])])[:-500], "not valid output"),
    ],
    ids=["json", "truncated", "field", "empty line", "index", "cell", "truncated archive"],
)
def test_invalid_result_is_named_and_changes_nothing(payload, message):
    merger = merge_crystals(create_random_crystals(range(3)))
    expected = merger.get_statistics()
    with pytest.raises(InvalidResultError, match=f"wedge 4 of run a cannot be merged: .*{message}"):
        add_payload(merger, payload, 4)
    assert merger.get_statistics() == expected


def test_stream_that_lacks_any_line_is_merged_or_refused():
    lines = encode_stream([Crystal(0, [(1, 2, 3, 4)]), Crystal(0, []), Crystal(1, [(1, 2, 3, 4)])]).splitlines(True)
    for index, line in enumerate(lines):
        for payload in (b"".join(lines[: index + 1]), b"".join(lines[:index] + lines[index + 1 :])):
            with contextlib.suppress(InvalidResultError):
                add_payload(Merger("P43212"), payload)
        if line.startswith((b"---", b"Reflections", b"End of", b"   h")):
            with pytest.raises(InvalidResultError):
                add_payload(Merger("P43212"), payload)


@pytest.mark.parametrize("payload", [b"", encode_stream([]), encode_stream([Crystal(0, [])])], ids=range(3))
def test_results_without_reflections_give_zeros_and_no_mtz(payload, tmp_path):
    merger = Merger("P43212")
    add_payload(merger, payload)
    total = merger.get_statistics().total
    assert (total.completeness, total.cc_half, total.shells) == (0, None, [])
    with pytest.raises(IncompleteRunError, match="no result has an integrated reflection"):
        merger.write_mtz(tmp_path / "out.mtz")


@pytest.mark.parametrize(
    ("symbol", "cell", "operator_count"),
    [("P43212", CELL, 0), ("P43", CELL, 1), ("P3", HEXAGONAL_CELL, 3), ("P222", CELL, 1)],
)
def test_indexing_ambiguity_is_reported(symbol, cell, operator_count):
    statistics = merge_crystals([Crystal(0, [(1, 2, 3, 4)], cell)], symbol).get_statistics()
    assert len(statistics.ambiguity_operators) == operator_count
    assert any("indexing ambiguity" in warning for warning in statistics.warnings) == bool(operator_count)


def test_runs_whose_cells_disagree_are_refused(tmp_path):
    merger = merge_crystals(create_random_crystals(range(20)))
    add_payload(merger, encode_stream(create_random_crystals(range(19), cell=(20, 20, 32, 90, 90, 90))), run_name="b")
    merger.get_statistics(is_final=False)
    for operation in (merger.get_statistics, lambda: merger.write_mtz(tmp_path / "out.mtz")):
        with pytest.raises(CellMismatchError, match=r"runs a \(.*\) and b \(.*\) disagree"):
            operation()
    add_payload(merger, encode_stream([Crystal(100, [], (20, 20, 32, 90, 90, 90))]), 1, "b")
    with pytest.raises(CellMismatchError):
        merger.get_statistics(is_final=False)


@pytest.mark.parametrize(
    ("cell", "centering"), [((20, 30, 20, 90, 90, 90), "P"), (HEXAGONAL_CELL, "P"), (CELL, "I"), ((0,) * 6, "P")]
)
def test_crystal_that_does_not_fit_is_rejected_and_a_run_of_them_is_refused(cell, centering):
    crystals, outlier = create_random_crystals(range(3)), Crystal(5, [(9, 9, 9, 1.0)], cell, centering)
    statistics = merge_crystals([*crystals, outlier]).get_statistics()
    assert statistics.rejected_crystal_count == 1
    assert statistics.total == merge_crystals(crystals).get_statistics().total
    with pytest.raises(CellMismatchError, match="1 of 1 crystals of run a do not fit space group P 43 21 2"):
        merge_crystals([outlier]).get_statistics()


def test_several_axis_settings_in_one_run_are_reported():
    crystals = [Crystal(0, [], (20, 25, 30, 90, 90, 90)), Crystal(1, [], (30, 20, 25, 90, 90, 90))]
    assert "several forms or axis settings" in merge_crystals(crystals, "P222").get_statistics().warnings[-1]


@pytest.mark.parametrize("symbol", ["", "0", "231", "4/mmm", "P5", "Ä"])
def test_unknown_space_group_is_refused(symbol):
    with pytest.raises(InvalidRequestError, match="is not a space group"):
        Merger(symbol)


def test_missing_extra_is_named(monkeypatch):
    monkeypatch.setitem(sys.modules, "gemmi", None)
    with pytest.raises(WedgelineError, match=r"pip install 'wedgeline\[merge\]'"):
        wedgeline.merging.Merger("P1")


@pytest.mark.parametrize(
    ("hall_symbol", "centering"), [(" C 2y (x,y,-x+z)", "I"), (" R 3 (-y+z,x+z,-x+y+z)", "P"), ("-R 3", "R")]
)
def test_centering_of_a_dials_crystal_follows_its_change_of_basis(hall_symbol, centering):
    crystals, _ = read_archive(encode_dials_archive(create_random_crystals([0]), hall_symbol))
    assert [crystal.centering for crystal in crystals] == [centering]


@pytest.mark.parametrize(
    ("symbol", "cell"),
    [
        ("P43212", (20, 20.6, 30, 90, 90, 90)),
        ("P212121", (20, 23, 30, 90, 92, 90)),
        ("P1121", (20, 23, 30, 90, 92, 90)),
    ],
)
def test_space_group_that_each_crystal_nearly_fits_and_their_mean_does_not_is_refused(symbol, cell):
    merger = merge_crystals(create_random_crystals(range(30), cell=cell), symbol)
    with pytest.raises(CellMismatchError, match=r"the mean cell of the 30 crystals .* does not have the symmetry"):
        merger.get_statistics()


@pytest.mark.parametrize("crystal_count", [1, 5, 30])
def test_scatter_of_the_cells_refuses_no_right_space_group(crystal_count):
    generator = np.random.default_rng(0)
    for _ in range(50):
        cells = CELL + generator.normal(0, [0.15, 0.15, 0.2, 0.4, 0.4, 0.4], (crystal_count, 6))
        crystals = [Crystal(number, [(1, 2, 3, 1.0)], cell.round(3).tolist()) for number, cell in enumerate(cells)]
        assert merge_crystals(crystals).get_statistics().total.crystal_count == crystal_count


def test_space_group_with_another_unique_axis_than_the_crystals_declare_is_refused():
    crystals = create_random_crystals(range(30), cell=(20, 23, 30, 90, 90.3, 90))
    for crystal in crystals:
        crystal.lattice_lines = "lattice_type = monoclinic\nunique_axis = b\n"
    assert merge_crystals(crystals, "P1211").get_statistics().total.crystal_count == 30
    with pytest.raises(CellMismatchError, match="with unique axis b"):
        merge_crystals(crystals, "P1121").get_statistics()


def test_crystals_without_reflections_are_reported():
    statistics = merge_crystals([Crystal(0, []), Crystal(1, [(1, 2, 3, 1.0)]), Crystal(2, [])]).get_statistics()
    assert [warning.partition(";")[0] for warning in statistics.warnings] == [
        "2 of 3 crystals have no integrated reflection"
    ]


def test_groups_are_in_the_order_of_their_values():
    groups = {"100": [0], "20": [1], "-5": [2]}
    statistics = merge_crystals(create_random_crystals(range(3)), groups=groups).get_statistics()
    assert list(statistics.groups) == ["-5", "20", "100"]
