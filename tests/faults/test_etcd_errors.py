"""A corrupt etcd database and a refused transaction are reported with their cause."""

import asyncio

import pytest
from aetcd.rpc import rpc_pb2

import wedgeline
from tests.support import wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.schema import EpochRecord
from wedgeline.registry.store import Transaction


def test_status_names_a_corrupt_database(create_cluster):
    cluster = create_cluster(receiver_count=2)
    members = EtcdMembers(cluster)
    members.call(0, "Put", rpc_pb2.PutRequest(key=EpochRecord.format_key(1 << 20), value=b""))
    members.kill(2)
    members.wipe(2)
    members.start(2)  # A new voter is verified at once, and no member has an intact database to replace its own.
    wait_until(lambda: (report := members.get_reports()[2]) and report.corruption, 120)
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: "database of registry-2 is corrupt" in " ".join(client.get_status().problems), 60)


def test_permanent_refusal_is_not_reported_as_an_outage(create_cluster):
    async def commit_writes(writes):
        async with EtcdStore(cluster.config) as store:
            await store.commit_transaction(Transaction(b"another head", b"head", writes))

    cluster = create_cluster(receiver_count=0)
    for writes, cause in (
        ({b"test/large": bytes((8 << 20) + 1000)}, "request is too large"),
        ({b"test/large": bytes(9 << 20)}, "larger than max"),
        ({b"test/%d" % index: b"" for index in range(5000)}, "too many operations"),
    ):
        with pytest.raises(wedgeline.InvalidRequestError, match=cause):
            asyncio.run(commit_writes(writes))
