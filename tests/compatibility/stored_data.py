"""Archives of a small cluster's stored data, which every later version must open.

`python -m tests.compatibility` writes the fixtures of the present version. Add them when a stored format changes, and
never replace those of a released version. `0.1.0-0490d7a` is from the last commit of 0.1.0, on etcd 3.4.16.

An archive holds the receivers' data directories, etcd's keys and values in `REGISTRY_FILE`, and since 0.2.0 the
directory of `wedgeline archive`. It holds no credential. Its registry has `STORED_ROOT` for the cluster's directory.
"""

import asyncio
import io
import shutil
import signal
import socket
import tarfile
import tempfile
from pathlib import Path

import msgspec
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc
from pyroaring import BitMap
from xxhash import xxh3_64_digest

import wedgeline
from tests.compatibility.archived_run import ARCHIVE_NAME, write_archived_run
from tests.support import run_cli, wait_until
from wedgeline.client.commits import Commit, commit_results
from wedgeline.cluster.etcd_member import EtcdMember
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import control
from wedgeline.protocol.records import ObjectPointer
from wedgeline.registry.dump import describe_corruption, update_digest
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.schema import CHECKSUM_FORMAT_VERSION, CHECKSUM_SIZE, HEAD_KEY
from wedgeline.registry.store import Transaction

ARCHIVE_DIRECTORY = Path(__file__).with_name("archives")
REGISTRY_FILE = "registry.msgpack"
DIRECTORY_NAMES = (ARCHIVE_NAME, "earlier", "export")
STORED_ROOT = Path("/cluster")
WEDGE_SIZE = 4
METADATA = {"sample": "lysozyme"}
LABELS = {"sample": "007", "note": "Å=1e3"}  # The run "open" has them from version 0.4.1 on.
ATTACHMENTS = {"geometry": b"clen = 0.12\n"}
PACKED_FRAMES = range(10)
OPEN_FRAMES = [*range(12), 13]
FAILURE_REASON = "no crystal"


def create_frame(run_name, number):
    """Frame 1 is large enough to be a batch of its own."""
    return f"{run_name} frame {number};".encode() * (50_000 if number == 1 else number + 1)


def create_result(run_name, wedge_index):
    return f"{run_name} result {wedge_index}".encode()


def create_cluster(directory, pack_delay):
    """Repair is delayed, so that nothing is sent to an address in restored data before its receiver has a new one."""
    receiver_settings = {"buffer_pool": "64MiB", "result_reserve": "16MiB", "capacity": "80MiB"}
    return LocalCluster.create(directory, 3, 0, receiver_settings, {"pack_delay": pack_delay, "repair_delay": "1h"})


def write_run(client, name, frame_numbers):
    run = client.create_run(name, name, WEDGE_SIZE, METADATA, ATTACHMENTS)
    with run.open_sender() as sender:
        for number in frame_numbers:
            sender.send_frame(number, create_frame(name, number))
    return run


def commit_wedges(client, run, wedge_count):
    for _ in range(wedge_count):
        lease = client.claim_wedge(run.processor, timeout=60, worker_id="worker")
        lease.commit(create_result(run.name, lease.wedge_index), {"hits": 1})


def commit_unclassified_wedge(client, run):
    """Commit as a worker does. The run "open" has such a result from version 0.4.2 on."""
    lease, payload = client.claim_wedge(run.processor, timeout=60, worker_id="worker"), create_result(run.name, 0)
    request = control.CommitResult(
        lease.wedge_index,
        ObjectPointer.create(run.info.run_id, lease.token, payload),
        {"hits": 1},
        BitMap([0]).serialize(),
        is_complete=True,
        unclassified_frames=BitMap([1]).serialize(),
    )
    commit_results(client.registry, client.records, run.info, [commit := Commit(request, payload)], 60)
    assert commit.is_accepted


def write_runs(cluster, client):
    write_archived_run(cluster, client)
    packed_run = write_run(client, "packed", PACKED_FRAMES)
    packed_run.finish(reason="the shutter closed")
    commit_wedges(client, packed_run, 3)
    with tempfile.TemporaryDirectory() as directory:
        run_cli("export", "frames", packed_run.name, directory, cluster=cluster)
    wait_until(lambda: packed_run.get_status().is_packed)
    packed_run.reprocess("reprocessed", "reprocessed", wedge_size=5).set_priority(7)
    open_run = write_run(client, "open", OPEN_FRAMES)
    open_run.set_labels(LABELS)
    commit_unclassified_wedge(client, open_run)
    client.claim_wedge(open_run.processor, timeout=60, worker_id="worker").release(FAILURE_REASON)
    write_run(client, "deleted", range(1)).delete(force=True)


def write_archive(path, write_contents=write_runs):
    """`write_contents` may also fill the other directories of `DIRECTORY_NAMES`."""
    with tempfile.TemporaryDirectory() as directory, tarfile.open(path, "x:xz") as archive:
        with create_cluster(directory, pack_delay="1s") as cluster:
            with wedgeline.connect(cluster.config_path) as client:
                write_contents(cluster, client)
            for node in cluster.get_nodes():
                if node.role != "etcd" and node.pid:  # Killed, so that the newest segments are left unsealed.
                    cluster.signal_node(node.name, signal.SIGKILL)
            records = asyncio.run(read_registry(cluster.config))
            records = relocate_archive(records, cluster, cluster.directory, STORED_ROOT)
        records = msgspec.msgpack.encode(replace_field(records, socket.gethostname(), "archiver"))
        entry = tarfile.TarInfo(REGISTRY_FILE)
        entry.size = len(records)
        archive.addfile(entry, io.BytesIO(records))
        for receiver in cluster.config.receivers:
            archive.add(receiver.data_directories[0], receiver.name, filter=remove_owner)
        for each in list_directories(cluster):
            archive.add(each, each.name, filter=remove_owner)


def list_directories(cluster):
    return [cluster.directory / name for name in DIRECTORY_NAMES if (cluster.directory / name).exists()]


def replace_field(records, old_value, new_value):
    """The length may change, because a MessagePack array counts its items and not its bytes."""
    old_bytes, new_bytes = map(msgspec.msgpack.encode, (old_value, new_value))
    changed = {key: value.replace(old_bytes, new_bytes) for key, value in records.items() if old_bytes in value}
    if records[HEAD_KEY][0] < CHECKSUM_FORMAT_VERSION:
        return records | changed
    assert describe_corruption(records) is None
    bodies = {key: value[1:-CHECKSUM_SIZE] for key, value in changed.items()}
    return update_digest(
        records | {key: changed[key][:1] + body + xxh3_64_digest(body) for key, body in bodies.items()}
    )


def relocate_archive(records, cluster, old_root, new_root):
    paths = (path for directory in list_directories(cluster) for path in (directory, *directory.rglob("*")))
    for name in (path.relative_to(cluster.directory) for path in paths):
        records = replace_field(records, bytes(old_root / name), bytes(new_root / name))
    return records


def remove_owner(entry):
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
    return entry


async def read_registry(config):
    request = rpc_pb2.RangeRequest(key=b"\0", range_end=b"\0")
    reply = await EtcdMember(config, config.registry_nodes[0]).call(rpc_pb2_grpc.KVStub, "Range", request, 60)
    return {entry.key: entry.value for entry in reply.kvs}


async def write_registry(config, records):
    store, head = EtcdStore(config), records.pop(HEAD_KEY)
    assert (await store.commit_transaction(Transaction(None, head, records))).value == head
    await store.close()


def restore_archive(path, cluster):
    """Put the data of the archive into `cluster`, which must never have run, and start its etcd members."""
    shutil.unpack_archive(path, cluster.directory)
    for name in ("etcd-0", "etcd-1", "etcd-2"):
        cluster.start_node(name)
    records = msgspec.msgpack.decode((cluster.directory / REGISTRY_FILE).read_bytes())
    asyncio.run(write_registry(cluster.config, relocate_archive(records, cluster, STORED_ROOT, cluster.directory)))
