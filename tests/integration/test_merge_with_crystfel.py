"""`Merger` against process_hkl, check_hkl and compare_hkl in several lattices.

See journal/measurements/merge-validation.md.
"""

import re
import shutil
from types import SimpleNamespace

import pytest

from tests.support.merge_references import compare_with_crystfel
from wedgeline import Result
from wedgeline.synthetic.indexer import format_stream

pytestmark = pytest.mark.skipif(shutil.which("process_hkl") is None, reason="process_hkl is not on PATH")

RUN = SimpleNamespace(name="simulated", wedge_size=100)


@pytest.fixture(scope="module")
def payloads():
    return [format_stream("images.h5", range(first, first + RUN.wedge_size)) for first in (0, 100, 200)]


@pytest.mark.parametrize(
    ("space_group", "point_group", "cell"),
    [
        ("P422", "4/mmm", "7.91 7.91 3.8 nm, 90 90 90"),
        ("P4", "4/m", "7.91 7.91 3.8 nm, 90 90 90"),
        ("P1", "-1", "7.81 8.01 3.8 nm, 88 93 95"),
        ("P121", "2/m_uab", "7.81 8.01 3.8 nm, 90 97 90"),
        ("P222", "mmm", "7.81 8.01 3.8 nm, 90 90 90"),
        ("P321", "-3m1_H", "7.91 7.91 3.8 nm, 90 90 120"),
        ("P312", "-31m_H", "7.91 7.91 3.8 nm, 90 90 120"),
        ("P622", "6/mmm", "7.91 7.91 3.8 nm, 90 90 120"),
        ("P23", "m-3", "7.91 7.91 7.91 nm, 90 90 90"),
    ],
)
def test_figures_equal_those_of_crystfel(payloads, tmp_path, space_group, point_group, cell):
    """Outside P422 the intensities lack the symmetry, so a wrong choice of symmetry mates changes every mean."""
    cell_line = f"Cell parameters {cell} deg".encode()
    results = [
        Result(index, 1, "worker", re.sub(rb"Cell parameters .*", cell_line, payload), index + 1, {})
        for index, payload in enumerate(payloads)
    ]
    differences = compare_with_crystfel(tmp_path, RUN, results, space_group, point_group)
    assert max(differences.values()) < 1e-4, differences
