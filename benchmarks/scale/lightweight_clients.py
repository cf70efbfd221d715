"""Lightweight workers and readers: hundreds of coroutines in a process.

Each has a `ControlDriver`, and so a connection to the coordinator, of its own. Those of a process share their
connections to the receivers. Each returns its samples as (kind, end time, seconds).
"""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import random
import resource
import secrets
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np
import uvloop

from benchmarks.scale.record_streams import RecordStreams, open_data_stream
from wedgeline.client.client import DEFAULT_LEASE_DURATION
from wedgeline.config import ClusterConfig
from wedgeline.errors import StaleTokenError
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.placement import Membership, Placement
from wedgeline.protocol.records import ObjectPointer, compute_checksum
from wedgeline.rpc.control_driver import ControlDriver
from wedgeline.rpc.record_client import RecordClient
from wedgeline.worker.settings import RENEWALS_PER_LEASE_DURATION
from wedgeline.worker.slot import choose_batch_size

CLIENTS_PER_PROCESS = 125
MAX_PROCESS_COUNT = 20
THREADS_PER_PROCESS = 32
GC_THRESHOLD = 50_000
PROCESSOR = "checksum"
CLAIM_TIMEOUT = 5
RENEWAL_INTERVAL = DEFAULT_LEASE_DURATION / RENEWALS_PER_LEASE_DURATION
SLOW_READ_BYTES_PER_SECOND = 1_000_000


def compute_wedge_result(payloads):
    return b"%d" % compute_checksum(b"".join(payloads))


@dataclass
class Target:
    config: ClusterConfig
    membership: Membership
    run: control.RunInfo
    reads_frames: bool  # Otherwise a result depends on the table of its grant, and the workers load only the registry.

    @classmethod
    def create(cls, client, run, reads_frames=True):
        return cls(client.config, client.registry.get_membership(), run.info, reads_frames)


class LightweightClient:
    def __init__(self, target, credential, records, streams):
        self._target = target
        self._run = target.run
        self._credential = credential
        self._records = records
        self._streams = streams
        self._registry = ControlDriver(target.config.registry_nodes, credential)
        self._samples = []
        self._started_tokens = set()

    def _record_sample(self, kind, start_time):
        self._samples.append((kind, time.monotonic(), time.monotonic() - start_time))

    async def _renew_leases(self):
        while True:
            await asyncio.sleep(RENEWAL_INTERVAL)
            if self._started_tokens:  # A lease that is lost shows in the refusal of its commit.
                start_time = time.monotonic()
                await self._registry.call(control.UpdateLeases([], list(self._started_tokens), is_deferrable=True))
                self._record_sample("renewal", start_time)

    async def _commit_results(self, results):
        """`results` are pairs of a grant and its payload."""
        commit_time, requests = time.monotonic(), []
        for grant, payload in results:
            pointer = ObjectPointer.create(grant.run_id, grant.token, payload)
            requests.append(control.CommitResult(grant.wedge_index, pointer, {"wedges": 1}, payload=payload))
            self._started_tokens.remove(grant.token)
        for reply in (await self._registry.call(control.UpdateLeases(requests, is_deferrable=True))).replies:
            assert reply == control.Done() or reply.error_type == StaleTokenError.__name__, reply
            self._record_sample("commit" if reply == control.Done() else "refused commit", commit_time)

    async def _compute_result(self, grant):
        if not self._target.reads_frames:
            return compute_wedge_result([grant.table])
        read_time, payloads = time.monotonic(), await self._streams.read_frames(grant)
        self._record_sample("read", read_time)
        return compute_wedge_result(payloads)

    async def _run_slot(self, worker_id, end_time, wedge_seconds):
        """As a `Slot`, until `end_time` or idle: claim, read the frames, sleep, and commit in the background."""
        kind, batch_size, committing = "connect and claim", 1, asyncio.create_task(asyncio.sleep(0))
        while (claim_time := time.monotonic()) < end_time:
            terms = secrets.token_hex(16), worker_id, PROCESSOR, PROCESSOR, DEFAULT_LEASE_DURATION, CLAIM_TIMEOUT
            first_grant = await self._registry.call(control.ClaimWedge(*terms, wedge_count=batch_size))
            if not isinstance(first_grant, control.Grant):
                break
            self._record_sample(kind, claim_time)
            kind, start_time, results = "claim", time.monotonic(), []
            for grant in (first_grant, *first_grant.further_grants):
                self._started_tokens.add(grant.token)
                results.append((grant, await self._compute_result(grant)))
                await asyncio.sleep(wedge_seconds * random.uniform(0.5, 1.5))
            batch_size = choose_batch_size(batch_size, (time.monotonic() - start_time) / len(results))
            await committing
            committing = asyncio.create_task(self._commit_results(results))
        await committing

    async def run_worker(self, end_time, wedge_seconds, slot_count=1):
        """As a worker: its slots share this client's connection, and one message renews all their leases."""
        name, renewals = secrets.token_hex(8), asyncio.create_task(self._renew_leases())
        await asyncio.gather(
            *(self._run_slot(f"{name}/{index}", end_time, wedge_seconds) for index in range(slot_count))
        )
        renewals.cancel()

    async def poll_status(self, end_time, run_id, interval):
        """Poll the status of a run, or of the cluster if `run_id` is None. No watermark may fall."""
        watermark = 0
        while (call_time := time.monotonic()) < end_time:
            request = control.GetClusterStatus() if run_id is None else control.GetRunStatus(run_id, 100)
            status = (await self._registry.call(request)).status
            self._record_sample("status", call_time)
            if run_id is not None:
                assert watermark <= status.watermark <= status.completed_wedge_count
                watermark = status.watermark
            await asyncio.sleep(interval * random.uniform(0.5, 1.5))

    async def follow_results(self, end_time):
        """Wait for each new result and read it."""
        cursor = 0
        while time.monotonic() < end_time:
            page = await self._registry.call(control.ListResults(self._run.run_id, cursor, 1))
            for result in page.results:
                cursor += 1
                assert result.cursor == cursor
                if result.payload is None:
                    await asyncio.to_thread(self._records.read_object, result.pointer, self._run.primaries)
            if page.is_drained:
                return

    async def read_slowly(self, end_time, run):
        """Request frame 0 of `run` over and over, and receive it as over a slow link."""
        table = (await self._registry.call(control.GetFrameTable(run.run_id, 0, 1))).table
        receiver = Placement(run.frame_set_id, run.primaries, self._target.membership).get_preference_list(0)[0]
        reader, writer = await open_data_stream(receiver, self._credential, self._target.membership.registry_id)
        writer.write(encode_message(data.ReadRecords(run.frame_set_id, None, table)) * 100)
        with contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while time.monotonic() < end_time:
                await reader.readexactly(SLOW_READ_BYTES_PER_SECOND // 4)
                await asyncio.sleep(0.25)
        writer.transport.abort()

    async def run_until(self, close_time, method, start_time, *arguments):
        """Connect at `start_time`, run `method`, and stay connected until `close_time`."""
        await asyncio.sleep(start_time - time.monotonic())
        connection = asyncio.create_task(self._registry.run_forever())
        await method(self, *arguments)
        await asyncio.sleep(close_time - time.monotonic())
        connection.cancel()
        return self._samples


def _run_process(target, close_time, calls):
    async def run_calls():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(THREADS_PER_PROCESS))
        streams = RecordStreams(target.run, target.membership, credential)
        return await asyncio.gather(
            *(LightweightClient(target, credential, records, streams).run_until(close_time, *call) for call in calls)
        )

    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    gc.set_threshold(GC_THRESHOLD)  # A full collection would count as latency of every client of this process.
    credential = target.config.load_credential()
    with contextlib.closing(RecordClient(credential, lambda: target.membership)) as records:
        return [sample for samples in uvloop.run(run_calls()) for sample in samples]


@contextlib.contextmanager
def run_clients(target, calls, close_time=0, process_count=None):
    """Run one client for each (method, *arguments) of `calls`. The yielded dictionary gets their samples at the exit.

    It maps each kind to an array of rows (end time, seconds).
    """
    process_count = process_count or min(-(-len(calls) // CLIENTS_PER_PROCESS), MAX_PROCESS_COUNT)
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
