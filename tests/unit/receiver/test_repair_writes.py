"""A copy fetches further batches while earlier ones wait for their sync, and ends only after all of them."""

import queue
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.flow.scheduler import Resource
from wedgeline.protocol.control import Copy
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.receiver.repair import BATCH_BYTES, COPY_POOL_SHARE, THREAD_COUNT, Repairer
from wedgeline.receiver.scheduling import SchedulerDriver

TIMEOUT = 60
BATCH_COUNT = 6
UNSYNCED_BATCH_COUNT = 3


class ModelTarget:
    """Its source answers at once, and the test ends each write."""

    def __init__(self, failing_fetch_index=None):
        self.writes, self.totals, self.fetch_count = queue.Queue(), Counter(), 0
        self._failing_fetch_index, self._is_described = failing_fetch_index, False
        scheduler = SchedulerDriver(lambda: 0)
        self.window = scheduler.core.windows[Resource.INBOUND_LINK]
        self.window.size = 1 << 30
        context = SimpleNamespace(
            credential=None,
            scheduler=scheduler,
            copy_pool=SimpleNamespace(size=UNSYNCED_BATCH_COUNT * BATCH_BYTES * THREAD_COUNT / COPY_POOL_SHARE),
            admission=SimpleNamespace(find_receiver=str),
            store=SimpleNamespace(binding=SimpleNamespace(registry_id="registry")),
            add_total=lambda name, amount: self.totals.update({name: amount}),
        )
        repairer = Repairer(context, None, None)
        repairer._connections = self
        task = Copy(1, "source", RecordSet.create(Series(1, 2), BitMap(range(BATCH_COUNT))))
        self.copy = ThreadPoolExecutor(1).submit(repairer._copy_records, task)

    def run_exchange(self, *_):
        if not self._is_described:
            self._is_described = True
            return [(number, BATCH_BYTES, 0) for number in range(BATCH_COUNT)]
        self.fetch_count += 1
        if self.fetch_count - 1 == self._failing_fetch_index:
            raise ConnectionResetError
        return SimpleNamespace(size=BATCH_BYTES, store_entry=self._store_entry)

    def _store_entry(self, is_repair):
        assert is_repair
        self.writes.put(write := Future())
        return write

    def take_writes(self, count):
        return [self.writes.get(timeout=TIMEOUT) for _ in range(count)]

    def has_ended(self):
        return bool(wait([self.copy], 0.1).done)


def test_fetches_run_ahead_of_the_syncs_up_to_a_limit():
    target = ModelTarget()
    writes = target.take_writes(UNSYNCED_BATCH_COUNT + 1)
    assert (target.has_ended(), target.fetch_count) == (False, UNSYNCED_BATCH_COUNT + 1)
    assert target.window.used_bytes == len(writes) * BATCH_BYTES
    for write in writes:
        write.set_result(None)
    *earlier_writes, last_write = target.take_writes(BATCH_COUNT - len(writes))
    for write in earlier_writes:
        write.set_result(None)
    assert not target.has_ended()
    last_write.set_result(None)
    target.copy.result(TIMEOUT)
    assert (target.totals["repaired_bytes"], target.window.used_bytes) == (BATCH_COUNT * BATCH_BYTES, 0)


@pytest.mark.parametrize("expected_error", [ConnectionResetError, StorageError], ids=["fetch", "write"])
def test_failed_copy_ends_only_after_its_other_writes(expected_error):
    is_fetch_error = expected_error is ConnectionResetError
    target = ModelTarget(failing_fetch_index=2 if is_fetch_error else None)
    writes = target.take_writes(2 if is_fetch_error else UNSYNCED_BATCH_COUNT + 1)
    if not is_fetch_error:
        writes.pop(0).set_exception(StorageError("the disk has failed"))
    assert not target.has_ended()
    for write in writes:
        write.set_result(None)
    with pytest.raises(expected_error):
        target.copy.result(TIMEOUT)
    assert (target.totals["repaired_bytes"], target.window.used_bytes) == (len(writes) * BATCH_BYTES, 0)
