"""The registry's bookkeeping does not grow with the age of a cluster."""

import ctypes
import gc
import itertools
from collections import Counter

import pytest

from tests.support.containers import count_entries
from tests.unit.registry import harness as harness_module
from tests.unit.registry.harness import PACK_DELAY
from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs
from wedgeline.protocol import control
from wedgeline.protocol.records import Series
from wedgeline.registry import history, position_proofs, schema
from wedgeline.registry.packing import FREE_SMALL_PART_COUNT
from wedgeline.registry.replicas import orphans

# Each of these attributes has a limit.
BOUNDED_ATTRIBUTES = (
    "RateMeter.",
    "SpaceHistory.",
    "ClaimHandler._credits",
)  # Each has a limit.


def count_keys(harness, record_type):
    return sum(key.startswith(record_type.format_key()) for key in harness.store.values)


def test_tombstone_stays_until_every_receiver_has_deleted_its_records(harness, admin, run, monkeypatch):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 5.0)
    harness.restart_coordinator()
    series = Series(run.frame_set_id, admin.save_frames(run, range(10)))
    harness.receivers[0].stop()
    admin.call(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(20)
    assert count_keys(harness, schema.TombstoneRecord) == 2
    harness.receivers[0].start()
    harness.advance_time(20)
    assert (harness.list_holders(series, 0), count_keys(harness, schema.TombstoneRecord)) == ([], 0)
    harness.restart_coordinator()


def test_only_the_latest_epochs_are_kept_and_a_client_of_an_older_one_is_served(harness, admin, run, monkeypatch):
    monkeypatch.setattr(history, "MAX_EPOCH_COUNT", 3)
    for receiver in harness.receivers:
        receiver.stop()
    for _ in range(6):
        harness.restart_coordinator()
    assert count_keys(harness, schema.EpochRecord) == 3
    assert admin.call(control.GetRun(run.run_id)) == run


def test_trickle_adds_no_summary_at_each_pause_and_is_packed_once_it_has_ended(harness, admin, run):
    for index in range(FREE_SMALL_PART_COUNT + 3):
        admin.save_frames(run, range(10 * index, 10 * index + 10))
        admin.complete_wedges()
        harness.advance_time(PACK_DELAY + 2)
    summary_types = schema.FrameSummaryRecord, schema.RunSummaryRecord
    assert [count_keys(harness, record_type) for record_type in summary_types] == [FREE_SMALL_PART_COUNT] * 2
    admin.finish_run(run)
    harness.advance_time(1)
    assert admin.get_status(run).is_packed


@pytest.mark.parametrize("is_archived", [False, True])
def test_deleted_runs_leave_nothing_in_memory_or_in_etcd(harness, admin, monkeypatch, is_archived):
    monkeypatch.setattr(orphans, "TOMBSTONE_SECONDS", 1.0)
    harness.restart_coordinator()
    archiver = ModelArchiver(harness) if is_archived else None

    def create_and_delete_runs(names):
        runs = [admin.create_run(name) for name in names]
        for run in runs:
            admin.save_frames(run, range(20))
            admin.finish_run(run)
        worker = harness.create_client()
        worker.release_lease(worker.claim_wedge())
        worker.complete_wedges()
        worker.disconnect()
        harness.advance_time(PACK_DELAY + 2)
        if archiver:
            complete_all_jobs(harness, archiver)
        for run in runs:
            admin.get_status(run)
            admin.call(control.DeleteRun(run.run_id, force=True))
        harness.advance_time(15)
        return count_entries(harness.active_node.core) + Counter(etcd=len(harness.store.values))

    first_counts = create_and_delete_runs("ab")
    growth = create_and_delete_runs("cdefgh") - first_counts
    assert not {name: count for name, count in growth.items() if not name.startswith(BOUNDED_ATTRIBUTES)}


def test_only_the_latest_skips_are_kept_and_clients_of_every_range_are_served(harness, monkeypatch):
    monkeypatch.setattr(history, "MAX_SKIP_COUNT", 3)
    clients = []
    for index in range(6):
        (harness.receivers[0].start if index % 2 else harness.receivers[0].stop)()
        clients.append(harness.create_client(f"client-{index}"))
        harness.advance_time(3)
        clients[-1].call(control.GetMembership())
    assert count_keys(harness, schema.SkipRecord) == 3
    harness.restart_coordinator()
    assert all(client.call(control.GetMembership()) for client in clients)


def test_idle_coordinator_with_an_archive_leaks_no_iterator_of_a_bitmap(harness, admin, run, monkeypatch):
    """An iterator of pyroaring that yields nothing is never freed, and no Python object shows that."""

    class MallocInfo(ctypes.Structure):
        _fields_ = [
            ("other_counts", ctypes.c_size_t * 7),
            ("used_bytes", ctypes.c_size_t),
            ("rest", ctypes.c_size_t * 2),
        ]

    def measure_heap_after_polls():
        for _ in range(300):
            archiver.client.call(control.ClaimArchiveJob(archiver.settings, 0))
            admin.get_status(run)
        gc.collect()
        return get_malloc_info().used_bytes

    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)
    monkeypatch.setattr(position_proofs, "MAX_NONCE_COUNT", 16)  # The nonces would still be growing to their limit.
    get_malloc_info = ctypes.CDLL(None).mallinfo2
    get_malloc_info.restype = MallocInfo
    archiver = ModelArchiver(harness)
    complete_all_jobs(harness, archiver)
    # Another thread of this process can allocate during a measurement, whereas a leak shows in each.
    used_bytes = [measure_heap_after_polls() for _ in range(5)]
    assert min(later - earlier for earlier, later in itertools.pairwise(used_bytes)) < 300 * 16
