"""The thread that keeps a busy coordinator's epoch, against real etcd. The simulation tests when standbys act on it."""

import asyncio
import contextlib
import signal
import time

import grpc
from aetcd.rpc import rpc_pb2, rpc_pb2_grpc

from wedgeline.registry import election, etcd
from wedgeline.registry.coordinator import Coordinator, GuardFindings
from wedgeline.registry.schema import HEAD_KEY


def test_head_keeps_its_value_and_gets_new_revisions_while_the_loop_computes(cluster, monkeypatch):
    monkeypatch.setattr(election, "BUSY_TIMEOUT", 600.0)
    for node in cluster.get_nodes():
        if node.role == "coordinator":
            cluster.signal_node(node.name, signal.SIGKILL)
    address = etcd.format_client_address(cluster.config.registry_nodes[0])

    def collect_revisions():
        """Block the loop until one value of the head has had three revisions."""
        revisions, deadline = {}, time.monotonic() + 60
        with grpc.secure_channel(address, etcd.load_tls_credentials(cluster.config), etcd.CHANNEL_OPTIONS) as channel:
            while max(map(len, revisions.values()), default=0) < 3:
                assert time.monotonic() < deadline, "the head is not touched"
                [entry] = rpc_pb2_grpc.KVStub(channel).Range(rpc_pb2.RangeRequest(key=HEAD_KEY, serializable=True)).kvs
                revisions.setdefault(entry.value, set()).add(entry.mod_revision)

    async def serve_and_block():
        coordinator = Coordinator(cluster.config, cluster.config.registry_nodes[0].name)
        task, core = asyncio.create_task(coordinator.serve_forever(lambda: GuardFindings({}, 0))), coordinator._core
        try:
            async with asyncio.timeout(120):
                while not core.is_active:
                    await asyncio.sleep(0.05)
            position = core.head.position
            collect_revisions()
            async with asyncio.timeout(120):
                while core.head.position.batch < position.batch + 3:
                    await asyncio.sleep(0.05)
            assert core.head.position.epoch == position.epoch
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    asyncio.run(serve_and_block())
