"""Which runs of a lost registry count as deleted."""

import pytest

from wedgeline.cluster_export.catalog import find_replaced_runs
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.protocol.control import RunInfo


@pytest.mark.parametrize(
    ("dumped_count", "stored_ids", "expected_ids"),
    [(0, {2, 4}, {1}), (2, {2}, {1}), (1, {2, 4}, {1}), (0, {2}, set())],
    ids=["frames", "dump", "older dump", "refused creation"],
)
def test_only_a_run_that_has_existed_replaces_an_earlier_one(dumped_count, stored_ids, expected_ids):
    infos = [RunInfo(run_id, run_id + 1, "run", "processor", 4, [], b"{}", {}) for run_id in (1, 3)]
    runs = [RunDescriptor.create("registry", info, 0.0) for info in infos]
    assert find_replaced_runs(runs, runs[:dumped_count], stored_ids) == expected_ids
