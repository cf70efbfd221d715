"""How long one kill of the coordinator stops a registry that keeps many processed runs of the main job with a stage.

One run is processed in a coordinator without I/O. Its records are then copied into real etcd, with other ids and names.
"""

import asyncio
import signal
import tempfile
import time
from unittest import mock

import msgspec
import numpy as np

import wedgeline
from benchmarks.harness import get_cpu_seconds
from benchmarks.scale.nodes import get_leader
from tests.unit.registry import harness as harness_module
from tests.unit.registry import large_states
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol.records import ID_COUNTER_BITS
from wedgeline.registry import schema
from wedgeline.registry.etcd import EtcdStore, retry_until_available
from wedgeline.registry.store import Transaction

FIRST_ID = 1 << ID_COUNTER_BITS
ID_STRIDE = 1 << 16  # The template uses fewer ids than this.
RUNS_PER_TRANSACTION = 10
SHARED_RECORD_TYPES = (schema.EpochRecord, schema.SkipRecord, schema.MembershipRecord, schema.MembershipMirrorRecord)


def create_template_records():
    """Return the records of one processed and packed run, and of its stage."""
    with (
        mock.patch.object(harness_module, "check_invariants"),
        mock.patch.object(harness_module, "ModelReceiver", large_states.BulkReceiver),
    ):
        harness = harness_module.Harness()
        admin = harness.create_client()
        run = large_states.create_staged_run(admin, 1, "template", wedge_size=100)
        large_states.save_frames(admin, run, np.arange(large_states.RUN_FRAME_COUNT))
        admin.finish_run(run)
        large_states.commit_wedges(admin, large_states.mark_hits)
        large_states.commit_wedges(admin, lambda _: {}, "stage-0")
        harness.advance_time(2 * harness_module.PACK_DELAY)
    return [
        schema.decode_stored(value, record_type)
        for record_type in schema.LOAD_ORDER
        for key, value in harness.store.values.items()
        if key.startswith(record_type.format_key()) and record_type not in SHARED_RECORD_TYPES
    ]


def copy_record(record, index):
    def copy_value(value):
        if isinstance(value, dict):
            return {copy_value(key): copy_value(item) for key, item in value.items()}
        if isinstance(value, list | tuple):
            return list(map(copy_value, value))
        if isinstance(value, str):
            return value.replace("template", f"run-{index}")
        return value + index * ID_STRIDE if isinstance(value, int) and 0 <= value - FIRST_ID < ID_STRIDE else value

    values = copy_value(msgspec.msgpack.decode(msgspec.msgpack.encode(record)))
    return msgspec.msgpack.decode(msgspec.msgpack.encode(values), type=type(record))


async def store_runs(config, run_count):
    """Add the runs while no coordinator is running. The next one computes the digest again."""
    records = create_template_records()
    async with EtcdStore(config) as store:
        head = (await retry_until_available(store.read_head)).value
        new_head = schema.encode_stored(msgspec.structs.replace(schema.decode_stored(head, schema.Head), digest=None))
        for start in range(0, run_count, RUNS_PER_TRANSACTION):
            indexes = range(start, min(start + RUNS_PER_TRANSACTION, run_count))
            copies = [copy_record(record, 1 + index) for index in indexes for record in records]
            writes = {record.key: schema.encode_stored(record) for record in copies}
            head = (await retry_until_available(store.commit_transaction, Transaction(head, new_head, writes))).value


def measure_kept_runs(settings, run_count=1000, kill_count=3):
    with tempfile.TemporaryDirectory(dir=settings.directory, prefix="wedgeline-benchmark-") as directory:
        cluster = LocalCluster.create(directory, 3)
        try:
            cluster.start_registry_nodes()
            with wedgeline.connect(cluster.config_path) as client:
                client.registry.get_membership()
                for node in cluster.get_nodes():
                    if node.role == "coordinator":
                        cluster.signal_node(node.name, signal.SIGKILL)
                asyncio.run(store_runs(cluster.config, run_count))
                return measure_kills(cluster, client, run_count, kill_count)
        finally:
            cluster.stop()


def measure_kills(cluster, client, run_count, kill_count):
    figures = {}
    for index in range(kill_count):
        cluster.start_registry_nodes()
        epoch, leader = client.get_status().epoch, get_leader(cluster, "coordinator")
        pids = [node.pid for node in cluster.get_nodes() if node.role == "coordinator" and node.name != leader.name]
        time.sleep(5)
        start_time, start_seconds = time.monotonic(), get_cpu_seconds(pids)
        cluster.signal_node(leader.name, signal.SIGKILL)
        run = client.get_run(f"run-{run_count}")
        figures[f"kill {index}: s without an answer"] = time.monotonic() - start_time
        figures[f"kill {index}: CPU s of the standbys"] = get_cpu_seconds(pids) - start_seconds
        status = client.get_status()
        assert status.run_count == 2 * run_count
        assert run.get_status(gap_limit=0).watermark == large_states.RUN_FRAME_COUNT // run.wedge_size
        figures[f"kill {index}: takeovers"] = status.epoch - epoch
    return figures
