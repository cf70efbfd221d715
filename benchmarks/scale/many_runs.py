"""The records of many finished runs, in real etcd under real coordinators.

One run of 13,200 wedges is sent, processed and packed for real. Its keys are then copied under other ids, and the
receivers are replaced by lightweight ones, which report a copy of the real inventory for each run.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import secrets
import signal
import threading
import time

from msgspec.structs import replace

import wedgeline
from benchmarks.harness import Stream
from benchmarks.scale.clients import check_wedge_results
from benchmarks.scale.lightweight_clients import PROCESSOR, LightweightClient, Target, run_clients
from benchmarks.scale.long_run import FRAME_SIZE, measure_milliseconds
from benchmarks.scale.nodes import get_leader, measure_longest_pause, measure_resources, measure_takeovers
from wedgeline.protocol import control, data
from wedgeline.protocol.messages import Position
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.receiver.registry_link import MINIMUM_SYNC_INTERVAL
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.store import ReadPage, Transaction
from wedgeline.rpc.connection_pool import receive_reply

ID_STEP = 100_000  # Between the ids of two copies of the run.
RECEIVER_PROCESS_COUNT = 3


def shift_series(series, offset):
    return Series(series.collection_id + offset, series.origin + offset * series.holds_frames)


def shift_record(record, offset):
    """Return the corresponding record of another run."""
    identifiers = {"frame_set_id", "session_id", "run_id"} & set(record.__struct_fields__)
    changes = {name: getattr(record, name) + offset for name in identifiers}
    if isinstance(record, schema.RunRecord):
        info = record.info
        changes["info"] = replace(
            info, run_id=info.run_id + offset, frame_set_id=info.frame_set_id + offset, name=f"copy-{offset}"
        )
    if hasattr(record, "required"):
        changes["required"] = [
            (RecordSet(shift_series(records.series, offset), records.bitmap), size) for records, size in record.required
        ]
        changes["parts"] = [
            replace(part, pointer=replace(part.pointer, collection_id=part.pointer.collection_id + offset))
            for part in record.parts
        ]
    return replace(record, **changes)


async def copy_run_keys(config, offsets):
    """No coordinator may be running, and the registry must hold one run."""
    store, records = EtcdStore(config), []
    head = await store.read_head()
    for record_type in schema.LOAD_ORDER[schema.LOAD_ORDER.index(schema.FrameSetRecord) :]:
        page = await store.read_page(ReadPage(record_type.format_key(), record_type.format_key(), 1000, head.revision))
        records += [schema.decode_stored(value, record_type) for value in page.values.values()]
    for offset in offsets:
        writes = {copy.key: schema.encode_stored(copy) for copy in (shift_record(record, offset) for record in records)}
        await store.commit_transaction(Transaction(head.value, head.value, writes))
    new_head = schema.encode_stored(replace(schema.decode_stored(head.value, schema.Head), digest=None))
    await store.commit_transaction(Transaction(head.value, new_head))  # The next load computes the digest.
    await store.close()


def read_inventory(client, receiver, run):
    def scan_collections(connection):
        inventory = {}
        for collection_id in (run.frame_set_id, run.run_id):
            connection.send_message(data.VerifyCollection(collection_id))
            while True:
                progress = receive_reply(connection, data.VerifyProgress)
                for records in progress.valid:
                    bitmaps.add_numbers(inventory, records.series, records.decode_numbers())
                if progress.is_done:
                    break
        return [RecordSet(series, bitmaps.serialize_bitmap(numbers)) for series, numbers in inventory.items()]

    return client.records.connections.run_exchange(receiver, 30, scan_collections, client.registry.registry_id)


def sync_inventory(config_path, receiver, health, run_inventory, offsets):
    """Act as a receiver toward the coordinator. A repair task is done at once."""
    inventory = [RecordSet(shift_series(r.series, offset), r.bitmap) for offset in offsets for r in run_inventory]
    registry, position = wedgeline.connect(config_path).registry, Position()
    while True:
        stream_key, added = secrets.token_hex(16), list(inventory)
        for sequence in itertools.count():
            request = control.SyncReceiver(receiver, stream_key, sequence, added, [], True, position, health)
            directive = registry.call(request, control.ReceiverDirective, None)
            if directive.needs_full_inventory:
                break
            position = registry.seen_position
            added = [task.records for task in directive.tasks if isinstance(task, control.Copy)]
            inventory += added
            time.sleep(MINIMUM_SYNC_INTERVAL if added else MIN_SYNC_INTERVAL)


def run_receivers(argument_lists):
    for arguments in argument_lists:
        threading.Thread(target=sync_inventory, args=arguments).start()


@contextlib.contextmanager
def start_receivers(argument_lists):
    process = multiprocessing.get_context("spawn").Process(target=run_receivers, args=[argument_lists])
    process.start()
    try:
        yield process
    finally:
        process.kill()
        process.join()


def create_packed_run(client):
    stream = Stream.create(client, 1_320_000, FRAME_SIZE, processor=PROCESSOR)
    with run_clients(
        Target.create(client, stream.run), [(LightweightClient.run_worker, 0, float("inf"), 0)] * 200, process_count=10
    ):
        stream.send_frames()
    while not stream.run.get_status().is_packed:
        time.sleep(0.2)
    check_wedge_results(stream, 13_200)
    return stream.run


def wait_for_two_copies(client):
    start_time = time.monotonic()
    while (status := client.get_status()).under_replicated_record_count or status.uncounted_record_count:
        time.sleep(0.5)
    return time.monotonic() - start_time


def measure_many_runs(settings, run_count=1000, receiver_count=6):
    options = {
        "receiver_settings": {"buffer_pool": "64MiB"},
        "cluster_settings": {"pack_delay": "1s", "repair_delay": "5s"},
    }
    offsets = range(0, run_count * ID_STEP, ID_STEP)
    with settings.start_cluster(receiver_count=receiver_count, **options) as (cluster, client):
        run = create_packed_run(client)
        healths = {receiver.name: receiver.health for receiver in client.get_status().receivers}
        receivers = [
            (cluster.config_path, receiver, healths[receiver.name], read_inventory(client, receiver, run.info), offsets)
            for receiver in client.registry.get_membership().receivers
        ]
        nodes = [node for node in cluster.get_nodes() if node.role in ("coordinator", "receiver")]
        for node in nodes:
            cluster.signal_node(node.name, signal.SIGKILL)
        asyncio.run(copy_run_keys(cluster.config, offsets[1:]))
        for node in nodes:
            if node.role == "coordinator":
                cluster.start_node(node.name)
        with contextlib.ExitStack() as stack:
            lost_receiver = stack.enter_context(start_receivers(receivers[:1]))
            for index in range(RECEIVER_PROCESS_COUNT):
                stack.enter_context(start_receivers(receivers[1 + index :: RECEIVER_PROCESS_COUNT]))
            time.sleep(20)  # Takeovers in quick succession would lengthen the failure detector's timeout.
            wait_for_two_copies(client)
            figures = measure_resources(cluster, client, 3)
            figures["cluster status ms"] = measure_milliseconds(client.get_status)
            figures["list of runs ms"] = measure_milliseconds(client.list_runs)
            assert client.get_run(f"copy-{offsets[-1]}").get_status().completed_wedge_count == 13_200
            assert client.get_status().run_count == run_count
            assert not client.get_status().lost_record_count
            create_ready_wedges(client, run, "held")
            figures |= measure_takeovers(cluster, client, "held")
            wait_for_two_copies(client)
            lost_receiver.kill()
            start_time, pid = time.monotonic(), get_leader(cluster, "coordinator").pid
            figures["receiver lost: longest pause in grants s"] = measure_longest_pause(client, "held", 10)
            wait_for_two_copies(client)
            figures["receiver lost: s to plan every repair"] = time.monotonic() - start_time - 5
            assert get_leader(cluster, "coordinator").pid == pid, "the repair caused a takeover"
    return figures


def create_ready_wedges(client, source, processor):
    """Create a run over the frames of `source`. It has no descriptor, because the modelled receivers store nothing."""
    run_id = client.registry.call(control.ReserveRun(processor, 0), control.RunReservation).run_id
    request = control.CreateRun(run_id, processor, processor, source.wedge_size, b"{}", {}, None, source.info.run_id)
    client.registry.call(request, control.RunInfo)
