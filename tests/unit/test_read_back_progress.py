import contextlib
import os
from types import SimpleNamespace

import pytest

from wedgeline.cli import read_back


def get_process_id(wedge_index):
    return wedge_index, os.getpid()


@pytest.mark.parametrize(("wedge_count", "is_parallel"), [(3, False), (300, True)])
def test_each_file_advances_the_progress_and_many_tiny_ones_are_read_in_processes(
    monkeypatch, wedge_count, is_parallel
):
    reports = []
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    monkeypatch.setattr(
        read_back, "show_progress", lambda _: contextlib.nullcontext(lambda *pair: reports.append(pair))
    )
    with read_back.create_file_mapper(SimpleNamespace(saved_bytes=wedge_count, wedge_count=wedge_count)) as map_files:
        wedge_indexes, process_ids = zip(*map_files(get_process_id, range(wedge_count)), strict=True)
    assert wedge_indexes == tuple(range(wedge_count))
    assert (os.getpid() not in process_ids) == is_parallel
    assert reports == [(count, wedge_count) for count in range(1, wedge_count + 1)]
