"""The listing of a frame set is sorted into wedges through a temporary file."""

import random

import numpy as np

from wedgeline.cluster.local import LocalCluster
from wedgeline.cluster_export import source
from wedgeline.cluster_export.source import COPY_DTYPE, RecordSource
from wedgeline.cluster_export.survey import Survey


def test_each_copy_is_in_its_wedge_whatever_the_order_of_the_segments(tmp_path, monkeypatch):
    monkeypatch.setattr(source, "BLOCK_FRAME_COUNT", 50)
    monkeypatch.setattr(source, "MAX_SPOOL_SIZE", 1000)
    copies = np.zeros(2000, COPY_DTYPE)
    copies["number"], copies["offset"] = random.Random(0).choices(range(3000), k=len(copies)), range(len(copies))
    copies["origin"][100:] = 1 << 32  # The others are objects.
    with RecordSource(LocalCluster.create(tmp_path, 2).config, "registry", Survey()) as records:
        monkeypatch.setattr(records, "iter_copies", lambda _: np.array_split(copies, 7))
        wedges = [(index, sorted(each["offset"].tolist())) for index, each in records.iter_wedge_copies(1, 7)]
    expected_wedges = {}
    for copy in copies[100:]:
        expected_wedges.setdefault(copy["number"] // 7, []).append(copy["offset"])
    assert (wedges, records.listed_wedge_count) == (sorted(expected_wedges.items()), len(expected_wedges))
