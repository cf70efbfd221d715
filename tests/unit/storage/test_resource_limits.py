import threading

import pytest

from tests.unit.storage.harness import FRAMES, TIMEOUT, RecordingStore, create_records, get_segment_paths
from wedgeline.errors import DiskFullError, StorageError

RECORDS = create_records(range(4))


def test_repeat_completes_once_if_its_thread_cannot_start(store, monkeypatch):
    store.write_records(FRAMES, RECORDS)

    def fail_start(_):
        raise RuntimeError("can't start new thread")

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", fail_start)
        assert isinstance(store.submit_records(FRAMES, RECORDS).result(TIMEOUT), StorageError)
    claimed_series, claim_records = [], store._catalog.claim_records

    def record_claim(series, numbers, is_repeat):
        claimed_series.extend([series] * is_repeat)
        return claim_records(series, numbers, is_repeat)

    monkeypatch.setattr(store._catalog, "claim_records", record_claim)
    store.write_records(FRAMES, RECORDS)
    store.finish_appends()
    assert claimed_series == [FRAMES]


def test_preallocation_counts_towards_the_capacity(tmp_path):
    capacity = 32 << 20
    with RecordingStore(tmp_path / "data", capacity=capacity) as store:
        with pytest.raises(DiskFullError):
            for collection_id in range(1, 100):  # Each stays open, and would preallocate as much as it holds.
                store.write_records(FRAMES._replace(collection_id=collection_id), create_records([0], 1 << 19))
        paths = get_segment_paths(store.directory)
        assert sum(path.stat().st_size for path in paths) <= capacity + 4096 * len(paths)
