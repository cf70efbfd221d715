"""The active coordinator's CPU time and latencies under the messages of the main job at full size.

The coordinators and etcd are real processes. The receivers, senders, workers and readers are coroutines of this one,
each with a connection of its own. They send the registry what the real ones do, and move no frame.
"""

import asyncio
import contextlib
import gc
import itertools
import os
import random
import secrets
import signal
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass

import numpy as np
import uvloop
from pyroaring import BitMap

import wedgeline
from benchmarks.harness import get_cpu_seconds
from benchmarks.scale.lightweight_clients import GC_THRESHOLD, PROCESSOR, RENEWAL_INTERVAL
from benchmarks.scale.modelled_receivers import FRAME_SIZE, ModelledReceiver
from benchmarks.scale.nodes import get_leader
from wedgeline.client.client import DEFAULT_LEASE_DURATION
from wedgeline.cluster.local import LocalCluster
from wedgeline.protocol import control, limits
from wedgeline.protocol.messages import Position
from wedgeline.protocol.pacing import compute_report_interval
from wedgeline.protocol.placement import Partition, Placement, ReceiverInfo
from wedgeline.protocol.records import ObjectPointer, Series, count_overlaps, pack_rows
from wedgeline.registry import bitmaps
from wedgeline.rpc.control_driver import ControlDriver
from wedgeline.sender.core import KEEPALIVE_INTERVAL, SenderSettings

DOMAIN_COUNT = 6
FRAME_RATE = 1100
WEDGE_SIZE = 100
BACKLOG_WEDGE_COUNT = 600
ACKNOWLEDGMENT_SECONDS = (0.05, 0.3)  # A frame is acknowledged within this range of times after its emission.
READER_COUNT = 2
READER_INTERVAL = 0.25
WARM_UP_SECONDS = 12
REPAIR_TIMEOUT = 600
OVERLOAD_CLIENT_COUNT = 150
OVERLOAD_DUTY_CYCLE = (0.01, 0.04)  # An overloaded coordinator alternately runs and is stopped for these seconds.


@dataclass(frozen=True)
class MainJobShape:
    receiver_count: int = 192
    sender_count: int = 16
    worker_count: int = 200
    start_seconds: float = 280  # The run has the frames and results of this much time when the measurement begins.
    measured_seconds: float = 20
    surplus_share: float = 0.02  # This share of the frames gets a third copy, as after a failover.
    loses_domain: bool = True
    pauses_overloaded_coordinator: bool = False


class ModelledSender:
    """Reports acknowledged frames by the rules of `SenderCore`."""

    def __init__(self, registry, session_id, partition):
        self.session_id, self.report_count = session_id, 0
        self._registry, self._partition = registry, partition
        self._unreported_numbers, self._receipt_position = [], Position()
        self._is_urgent, self._has_backlog, self._frame_extent = False, False, 0
        self._saved_frames = BitMap()
        self._report_interval = compute_report_interval(SenderSettings.report_interval, partition.count)
        self._changed = asyncio.Event()

    def acknowledge_frame(self, number):
        self._unreported_numbers.append(number)
        self._frame_extent = max(self._frame_extent, number + 1)
        self._saved_frames.add(number)
        bounds = number // WEDGE_SIZE * WEDGE_SIZE, (number // WEDGE_SIZE + 1) * WEDGE_SIZE
        if not self._has_backlog:
            self._is_urgent |= self._saved_frames.range_cardinality(*bounds) == self._partition.count_frames(*bounds)
        self._changed.set()

    async def send_report(self):
        numbers, self._unreported_numbers, self._is_urgent = self._unreported_numbers, [], False
        table = pack_rows((number, FRAME_SIZE, number) for number in numbers)
        fields = {"receipt_position": self._receipt_position, "frame_extent": self._frame_extent, "stripe_size": 1}
        receipt = await self._registry.call(control.ReportFrames(self.session_id, table, is_deferrable=True, **fields))
        self._receipt_position, self._is_urgent = receipt.position, self._is_urgent or receipt.is_report_awaited
        self.report_count, self._has_backlog = self.report_count + 1, receipt.has_backlog

    async def run_forever(self):
        while True:
            report_time = time.monotonic()
            await self.send_report()
            while not self._is_urgent:
                interval = self._report_interval if self._unreported_numbers else KEEPALIVE_INTERVAL
                if (delay := report_time + interval - time.monotonic()) <= 0:
                    break
                self._changed.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay):
                        await self._changed.wait()


class MainJobLoad:
    def __init__(self, shape, cluster, client, task_group):
        self._shape, self._client, self._task_group = shape, client, task_group
        self._config = config = cluster.config
        self._credential = config.load_credential()
        self._coordinator_pid = get_leader(cluster, "coordinator").pid
        self._random = random.Random(0)
        self._tasks, self._senders, self._channels, self._latencies = [], [], [], defaultdict(list)
        self._frame_count = self._commit_count = 0
        self._receivers = {
            entry.name: ModelledReceiver(
                ReceiverInfo(entry.name, entry.host, entry.port, f"rack-{index % DOMAIN_COUNT}"),
                config,
                self._credential,
            )
            for index, entry in enumerate(config.receivers)
        }
        self._admin = self._connect_client()

    def _start_task(self, coroutine):
        self._tasks.append(self._task_group.create_task(coroutine))

    def _connect_client(self):
        registry = ControlDriver(self._config.registry_nodes, self._credential)
        self._start_task(registry.run_forever())
        self._channels.append(registry.channel)
        return registry

    async def _measure_call(self, kind, registry, request):
        start_time = time.monotonic()
        reply = await registry.call(request)
        self._latencies[kind].append(time.monotonic() - start_time)
        return reply

    def _select_holders(self, index, copy_count=2):
        holders = {}
        for info in self._placement.get_preference_list(index):
            if self._receivers[info.name].is_running:
                holders.setdefault(info.failure_domain, self._receivers[info.name])
            if len(holders) == copy_count:
                break
        return holders.values()

    def _get_series(self, number):
        return Series(self._run.frame_set_id, self._senders[number % len(self._senders)].session_id)

    async def _start_run(self):
        for receiver in self._receivers.values():
            self._start_task(receiver.run_forever())
            await asyncio.sleep(1 / len(self._receivers))
        while not all(receiver.is_serving for receiver in self._receivers.values()):
            await asyncio.sleep(0.1)
        self._run = run = (await asyncio.to_thread(self._client.create_run, "run", PROCESSOR)).info
        membership = (await self._admin.call(control.GetMembership())).membership
        self._placement = Placement(run.frame_set_id, run.primaries, membership)
        for index in range(self._shape.sender_count):
            registry, partition = self._connect_client(), Partition(index, self._shape.sender_count)
            opened = await registry.call(control.OpenSession(secrets.token_hex(16), run.run_id, partition, None))
            self._senders.append(ModelledSender(registry, opened.session_id, partition))
        for receiver in self._receivers.values():
            receiver.session_ids = [sender.session_id for sender in self._senders]

    async def _add_earlier_frames(self):
        """Save the frames of `start_seconds`, and commit all their wedges but the backlog."""
        self._frame_count = int(self._shape.start_seconds * FRAME_RATE)
        for numbers in np.array_split(np.arange(self._frame_count), self._frame_count // 20_000 + 1):
            held_numbers = defaultdict(BitMap)
            for number in numbers.tolist():
                self._senders[number % len(self._senders)].acknowledge_frame(number)
                for receiver in self._select_holders(number):
                    held_numbers[receiver, self._get_series(number)].add(number)
                if not number % WEDGE_SIZE:
                    await asyncio.sleep(0)  # The receivers must keep syncing.
            for (receiver, series), held in held_numbers.items():
                receiver.store_numbers(series, held)
            await asyncio.gather(*(sender.send_report() for sender in self._senders))
            while self._commit_count < int(numbers[-1]) // WEDGE_SIZE - BACKLOG_WEDGE_COUNT:
                grant = await self._admin.call(self._format_claim("earlier", limits.MAX_CLAIM_WEDGE_COUNT))
                await asyncio.gather(*(self._commit(self._admin, each) for each in (grant, *grant.further_grants)))

    def _save_frame(self, number):
        for receiver in self._select_holders(number, 2 + (self._random.random() < self._shape.surplus_share)):
            receiver.store_numbers(self._get_series(number), BitMap([number]))
        self._senders[number % len(self._senders)].acknowledge_frame(number)

    async def _emit_frames(self):
        loop, start_time = asyncio.get_running_loop(), time.monotonic() - self._frame_count / FRAME_RATE
        while True:
            while self._frame_count < (time.monotonic() - start_time) * FRAME_RATE:
                loop.call_later(self._random.uniform(*ACKNOWLEDGMENT_SECONDS), self._save_frame, self._frame_count)
                self._frame_count += 1
            await asyncio.sleep(0.01)

    @staticmethod
    def _format_claim(worker_id, wedge_count=1):
        terms = PROCESSOR, PROCESSOR, DEFAULT_LEASE_DURATION, 5
        return control.ClaimWedge(secrets.token_hex(16), worker_id, *terms, wedge_count=wedge_count)

    async def _commit(self, registry, grant):
        """The result is an object on two receivers, so it needs a permit."""
        start_time, pointer = time.monotonic(), ObjectPointer.create(grant.run_id, grant.token, bytes(20_000))
        await registry.call(control.UpdateLeases([control.PermitResult(grant.wedge_index, pointer)], [], True))
        for receiver in self._select_holders(grant.wedge_index // 64):
            receiver.store_numbers(pointer.series, BitMap([pointer.row[0]]))
        commit = control.CommitResult(grant.wedge_index, pointer, {"wedges": 1})
        assert (await registry.call(control.UpdateLeases([commit], [], True))).replies == [control.Done()]
        self._latencies["commit"].append(time.monotonic() - start_time)
        self._commit_count += 1

    async def _run_worker(self, worker_id):
        registry, mean_seconds = self._connect_client(), self._shape.worker_count * WEDGE_SIZE / FRAME_RATE
        await asyncio.sleep(self._random.uniform(0, 2))
        wedge_seconds = self._random.uniform(0, mean_seconds)
        while True:
            grant = await self._measure_call("claim", registry, self._format_claim(worker_id))
            end_time = time.monotonic() + wedge_seconds
            while end_time - time.monotonic() > RENEWAL_INTERVAL:
                await asyncio.sleep(RENEWAL_INTERVAL)
                await registry.call(control.UpdateLeases([], [grant.token], is_deferrable=True))
            await asyncio.sleep(end_time - time.monotonic())
            await self._commit(registry, grant)
            wedge_seconds = mean_seconds * self._random.uniform(0.5, 1.5)

    async def _run_reader(self):
        """Make the registry calls of a reader of the qualification scenarios."""
        registry, run_id, cursor = self._connect_client(), self._run.run_id, self._commit_count
        while True:
            status = (await self._measure_call("status", registry, control.GetRunStatus(run_id, 100))).status
            await registry.call(control.GetResult(run_id, status.watermark))
            cursor += len((await registry.call(control.ListResults(run_id, cursor, 0))).results)
            await registry.call(control.GetFrameTable(run_id, status.saved_frame_count - 2 * FRAME_RATE, 1))
            await asyncio.sleep(READER_INTERVAL * self._random.uniform(0.5, 1.5))

    def _sample_counters(self):
        return np.array(
            [
                time.monotonic(),
                get_cpu_seconds([self._coordinator_pid]),
                sum(receiver.sync_count for receiver in self._receivers.values()),
                sum(sender.report_count for sender in self._senders),
                self._commit_count,
            ]
        )

    async def _measure_phase(self, label, phase):
        self._latencies.clear()
        counters = self._sample_counters()
        print(f"measuring {label}; the coordinator has the pid {self._coordinator_pid}", flush=True)
        await phase
        seconds, *counts = self._sample_counters() - counters
        names = "coordinator cores", "syncs/s", "reports/s", "commits/s"
        figures = {"seconds": seconds} | {name: count / seconds for name, count in zip(names, counts, strict=True)}
        figures |= {f"{kind} p99 ms": 1000 * np.percentile(rows, 99) for kind, rows in sorted(self._latencies.items())}
        return {f"{label}: {name}": value for name, value in figures.items()}

    def _count_single_copies(self, frame_count):
        """Count the frames below `frame_count` that the running receivers do not hold in two failure domains."""
        frames_by_domain = {}
        for receiver in filter(lambda receiver: receiver.is_running, self._receivers.values()):
            for series, numbers in receiver.inventory.items():
                if series.holds_frames:
                    bitmaps.add_numbers(frames_by_domain, receiver.info.failure_domain, numbers)
        return frame_count - count_overlaps(frames_by_domain.values(), 2)[1].range_cardinality(0, frame_count)

    async def _lose_domain(self):
        """Silence one failure domain, and return when repair has restored the second copy of every frame."""
        for receiver in itertools.islice(self._receivers.values(), 0, None, DOMAIN_COUNT):
            receiver.is_running = False
        frame_count = self._frame_count
        async with asyncio.timeout(REPAIR_TIMEOUT):
            while self._count_single_copies(frame_count):
                await asyncio.sleep(5)

    def _throttle_coordinator(self):
        """Leave the coordinator a fifth of a core for `measured_seconds`, and then leave it stopped."""
        end_time = time.monotonic() + self._shape.measured_seconds
        while time.monotonic() < end_time:
            for signal_number, seconds in zip((signal.SIGCONT, signal.SIGSTOP), OVERLOAD_DUTY_CYCLE, strict=True):
                os.kill(self._coordinator_pid, signal_number)
                time.sleep(seconds)

    async def _pause_overloaded_coordinator(self):
        """Return the figures of the overload, and the times that the clients with a call need to find the successor."""
        for _ in range(OVERLOAD_CLIENT_COUNT):
            self._start_task(self._run_reader())
        figures = await self._measure_phase("overload", asyncio.to_thread(self._throttle_coordinator))
        start_time, epoch, seconds = time.monotonic(), self._admin.channel.route.epoch, []
        channels = [channel for channel in self._channels if channel._calls and channel.route]
        figures["overload: busy delay s"] = np.median([channel.route.busy_delay for channel in channels])
        figures["overload: routes per client"] = np.mean([next(each._route_numbers) - 1 for each in self._channels])
        while channels:
            await asyncio.sleep(0.02)
            waiting_channels = [channel for channel in channels if not channel.route or channel.route.epoch == epoch]
            seconds += [time.monotonic() - start_time] * (len(channels) - len(waiting_channels))
            channels = waiting_channels
        os.kill(self._coordinator_pid, signal.SIGCONT)
        return figures | {
            f"pause: s until {share}% of clients": np.percentile(seconds, share) for share in (0, 50, 100)
        }

    async def measure_phases(self):
        await self._start_run()
        await self._add_earlier_frames()
        workers = (self._run_worker(f"worker-{index}") for index in range(self._shape.worker_count))
        senders = (sender.run_forever() for sender in self._senders)
        for coroutine in (self._emit_frames(), *senders, *workers, *(self._run_reader() for _ in range(READER_COUNT))):
            self._start_task(coroutine)
        await asyncio.sleep(WARM_UP_SECONDS)
        figures = await self._measure_phase("no fault", asyncio.sleep(self._shape.measured_seconds))
        if self._shape.loses_domain:
            figures |= await self._measure_phase("repair", self._lose_domain())
        if self._shape.pauses_overloaded_coordinator:
            figures |= await self._pause_overloaded_coordinator()
        assert not self._count_single_copies(self._frame_count - FRAME_RATE)
        status = (await self._admin.call(control.GetClusterStatus())).status
        assert not status.lost_record_count
        figures["takeovers"] = status.epoch - 1
        for task in self._tasks:
            task.cancel()
        return figures


def measure_coordinator_load(settings, **shape_options):
    async def run_load():
        async with asyncio.TaskGroup() as task_group:
            return await MainJobLoad(shape, cluster, client, task_group).measure_phases()

    shape = MainJobShape(**shape_options)
    gc.set_threshold(GC_THRESHOLD)
    with tempfile.TemporaryDirectory(dir=settings.directory, prefix="wedgeline-benchmark-") as directory:
        cluster = LocalCluster.create(directory, shape.receiver_count)
        try:
            cluster.start_registry_nodes()
            with wedgeline.connect(cluster.config_path) as client:
                client.registry.get_membership()
                return uvloop.run(run_load())
        finally:
            cluster.stop()
