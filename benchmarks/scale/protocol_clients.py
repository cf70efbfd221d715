"""Lightweight clients: coroutines with their own connections, hundreds to a process.

They use the library's registry client, but read and write records without failover.
Each returns its samples as (kind, end time, seconds).
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import random
import resource
import secrets
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import msgspec
import numpy as np
import uvloop

from wedgeline.config import ClusterConfig, RegistryNodeConfig
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import encode_message, encode_value
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Membership, Placement, get_object_stripe, get_stripe
from wedgeline.protocol.records import ObjectPointer, compute_checksum, pack_rows, unpack_rows
from wedgeline.rpc.control_driver import ControlDriver
from wedgeline.rpc.framing import open_stream, read_message

CLIENTS_PER_PROCESS = 250
PROCESSOR = "checksum"
CLAIM_TIMEOUT = 5
SLOW_READ_BYTES_PER_SECOND = 1_000_000


def compute_wedge_result(payloads):
    return b"%d" % compute_checksum(b"".join(payloads))


@dataclass
class Target:
    config: ClusterConfig
    coordinator: RegistryNodeConfig
    membership: Membership
    run: control.RunInfo

    @classmethod
    def create(cls, client, run):
        coordinator = client.config.get_registry_node(client.get_status().coordinator)
        return cls(client.config, coordinator, client.registry.get_membership(), run.info)


class ProtocolClient:
    def __init__(self, target, credential):
        self._target, self._credential = target, credential
        self._streams, self._samples = {}, []
        self._worker_id = secrets.token_hex(8)
        self._registry = ControlDriver(target.config.registry_nodes, credential)
        self._registry_task = None  # Started by the first call, which therefore includes the time to connect.

    def _record_sample(self, kind, start_time):
        self._samples.append((kind, time.monotonic(), time.monotonic() - start_time))

    async def _get_streams(self, node):
        if node.name not in self._streams:
            self._streams[node.name] = await open_stream(node, self._credential)
        return self._streams[node.name]

    async def _exchange_messages(self, node, message, decoder, payload=b""):
        reader, writer = await self._get_streams(node)
        writer.write(encode_message(message) + payload)
        while True:
            if not isinstance(reply := await read_message(reader.read, decoder), data.Queued):
                return reply

    async def _call_registry(self, request):
        self._registry_task = self._registry_task or asyncio.create_task(self._registry.run_forever())
        return await self._registry.call(request)

    def _list_holders(self, collection_id, stripe_index):
        placement = Placement(collection_id, self._target.run.primaries, self._target.membership)
        return placement.get_preference_list(stripe_index)

    async def _read_wedge(self, table):
        payloads, collection_id = [], self._target.run.frame_set_id
        for (_, stripe_index), group in itertools.groupby(unpack_rows(table), lambda row: get_stripe(*row[:2])):
            rows = list(group)
            request = data.ReadRecords(collection_id, None, pack_rows(rows))
            for receiver in self._list_holders(collection_id, stripe_index):
                reply = await self._exchange_messages(receiver, request, data.data_reply_decoder)
                size = sum(row[1] for row in unpack_rows(reply.table))
                body = await self._streams[receiver.name][0].readexactly(size)
                if reply.table == request.table:
                    payloads.append(body)
                    break
        return payloads

    async def _write_result(self, pointer, payload):
        writes = [
            self._exchange_messages(receiver, data.WriteObject(pointer), data.data_reply_decoder, payload)
            for receiver in self._list_holders(pointer.collection_id, get_object_stripe(*pointer.row[:2])[1])[:2]
        ]
        assert not any(outcome.failure for outcome in await asyncio.gather(*writes))

    async def run_worker(self, start_time, end_time, wedge_seconds, is_connected_to_all=False):
        """Claim, read the frames, sleep, store two copies of the result and commit, until `end_time` or idle."""
        for receiver in self._target.membership.receivers if is_connected_to_all else ():
            await self._get_streams(receiver)
        await asyncio.sleep(start_time - time.monotonic())
        kind = "connect and claim"
        while (claim_time := time.monotonic()) < end_time:
            request = control.ClaimWedge(secrets.token_hex(8), self._worker_id, PROCESSOR, PROCESSOR, 60, CLAIM_TIMEOUT)
            if not isinstance(grant := await self._call_registry(request), control.Grant):
                break
            self._record_sample(kind, claim_time)
            kind, read_time = "claim", time.monotonic()
            payload = compute_wedge_result(await self._read_wedge(grant.table))
            self._record_sample("read", read_time)
            await asyncio.sleep(wedge_seconds * random.uniform(0.5, 1.5))
            commit_time, pointer = time.monotonic(), ObjectPointer.create(grant.run_id, grant.token, payload)
            await self._write_result(pointer, payload)
            await self._call_registry(control.CommitResult(grant.wedge_index, pointer, {"wedges": 1}))
            self._record_sample("commit", commit_time)

    async def poll_status(self, start_time, end_time, run_id, interval):
        """Poll the status of a run, or of the cluster if `run_id` is None. No watermark may fall."""
        await asyncio.sleep(start_time - time.monotonic())
        watermark = 0
        while (call_time := time.monotonic()) < end_time:
            request = control.GetClusterStatus() if run_id is None else control.GetRunStatus(run_id, 100)
            status = (await self._call_registry(request)).status
            self._record_sample("status", call_time)
            if run_id is not None:
                assert watermark <= status.watermark <= status.completed_wedge_count
                watermark = status.watermark
            await asyncio.sleep(interval * random.uniform(0.5, 1.5))

    async def follow_results(self, start_time, end_time):
        """Wait for each new result and read it."""
        await asyncio.sleep(start_time - time.monotonic())
        cursor = 0
        while time.monotonic() < end_time:
            page = await self._call_registry(control.ListResults(self._target.run.run_id, cursor, 1))
            for result in page.results:
                cursor, pointer = cursor + 1, result.pointer
                assert result.cursor == cursor
                request = data.ReadRecords(pointer.collection_id, pointer.series.origin, pack_rows([pointer.row]))
                receiver = self._list_holders(pointer.collection_id, get_object_stripe(*pointer.row[:2])[1])[0]
                if (await self._exchange_messages(receiver, request, data.data_reply_decoder)).table:
                    payload = await self._streams[receiver.name][0].readexactly(pointer.size)
                    assert compute_checksum(payload) == pointer.row[2]
            if page.is_drained:
                return

    async def read_slowly(self, start_time, end_time, run):
        """Request frame 0 of `run` over and over, as over a slow link; and request status without reading an answer."""
        await asyncio.sleep(start_time - time.monotonic())
        request = data.ReadRecords(
            run.frame_set_id, None, (await self._call_registry(control.GetFrameTable(run.run_id, 0, 1))).table
        )
        status_call = control.Call(1, None, Position(), msgspec.Raw(encode_value(control.GetClusterStatus())))
        _, status_writer = await self._get_streams(self._target.coordinator)
        hello = msgspec.Raw(encode_value(control.Hello(self._worker_id)))
        status_writer.write(encode_message(msgspec.structs.replace(status_call, request=hello)))
        reader, writer = await self._get_streams(self._list_holders(run.frame_set_id, 0)[0])
        writer.write(encode_message(request) * 100)
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while time.monotonic() < end_time:
                if not status_writer.is_closing():  # The coordinator resets it once it has been full for 10 s.
                    status_writer.write(encode_message(status_call))
                await reader.readexactly(SLOW_READ_BYTES_PER_SECOND // 4)
                await asyncio.sleep(0.25)

    async def run_until(self, close_time, method, *arguments):
        """The connections stay open until `close_time`."""
        await method(self, *arguments)
        await asyncio.sleep(close_time - time.monotonic())
        if self._registry_task:
            self._registry_task.cancel()
        for _, writer in self._streams.values():
            writer.transport.abort()
        return self._samples


def _run_process(target, close_time, calls):
    async def run_calls():
        credential = target.config.load_credential()
        return await asyncio.gather(*(ProtocolClient(target, credential).run_until(close_time, *c) for c in calls))

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    return [sample for samples in uvloop.run(run_calls()) for sample in samples]


@contextlib.contextmanager
def run_clients(target, calls, close_time=0, process_count=None):
    """Run one client for each (method, *arguments) of `calls`. The yielded dictionary gets their samples at the exit.

    It maps each kind to an array of rows (end time, seconds).
    """
    process_count = process_count or -(-len(calls) // CLIENTS_PER_PROCESS)
    samples = {}
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(_run_process, target, close_time, calls[index::process_count])
            for index in range(process_count)
        ]
        yield samples
        for kind, *row in itertools.chain.from_iterable(future.result() for future in futures):
            samples.setdefault(kind, []).append(row)
    samples.update({kind: np.array(rows) for kind, rows in samples.items()})


def get_p99_milliseconds(rows):
    return np.percentile(rows[:, 1], 99) * 1000
