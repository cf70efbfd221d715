"""The latency and CPU time of one small etcd transaction after another, through each member in turn.

python -m experiments.etcd_transaction_cost DIRECTORY. etcd inherits the environment, such as GOMAXPROCS. See
journal/decisions/cost-of-small-frames-in-receivers.md.
"""

import asyncio
import sys
import time

from aetcd.rpc import rpc_pb2

from benchmarks import harness
from wedgeline.registry.etcd import EtcdStore

TRANSACTION_COUNT = 300


async def measure_members(cluster):
    nodes = [node for node in cluster.get_nodes() if node.role == "etcd"]
    pids = [node.pid for node in nodes]
    async with EtcdStore(cluster.config) as store:
        for node, member in zip(nodes, store._members, strict=True):
            request = rpc_pb2.TxnRequest()
            for index in range(8):
                request.success.add(request_put={"key": b"experiment/%d" % index, "value": bytes(100)})
            await member.key_value.Txn(request)
            starts = time.monotonic(), harness.get_cpu_seconds(pids), time.process_time()
            for _ in range(TRANSACTION_COUNT):
                await member.key_value.Txn(request)
            ends = time.monotonic(), harness.get_cpu_seconds(pids), time.process_time()
            values = [(end - start) / TRANSACTION_COUNT * 1e3 for start, end in zip(starts, ends, strict=True)]
            print(
                "{}: {:.2f} ms; CPU of etcd {:.2f}, of the client {:.2f}".format(
                    "leader" if node.is_leader else "follower", *values
                )
            )


if __name__ == "__main__":
    with harness.start_cluster(sys.argv[1], 2, receiver_settings={"buffer_pool": "16MiB"}) as (local_cluster, _):
        asyncio.run(measure_members(local_cluster))
