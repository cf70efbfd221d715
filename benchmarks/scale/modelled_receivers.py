"""Receivers that keep bitmaps in place of records, so that one process can load a registry with hundreds of them."""

import asyncio
import contextlib
import itertools
import secrets
from collections import defaultdict

from pyroaring import BitMap

from wedgeline.protocol import control, data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.messages import Position
from wedgeline.protocol.pacing import MIN_SYNC_INTERVAL
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.receiver.inventory import InventoryChanges
from wedgeline.receiver.registry_link import MINIMUM_SYNC_INTERVAL
from wedgeline.rpc.control_driver import ControlDriver
from wedgeline.rpc.framing import read_message
from wedgeline.transport.listener import Listener

FRAME_SIZE = 1_580_000
COPY_BYTES_PER_SECOND = 15e6
VERIFY_BYTES_PER_SECOND = 200e6


class ModelledReceiver:
    """Sends the messages of `RegistryLink` on a connection of its own, and accepts the coordinator's packed parts."""

    def __init__(self, info, config, credential):
        self.info = info
        self.inventory = defaultdict(BitMap)
        self.is_running = True
        self.is_serving = False
        self.sync_count = self.copied_bytes = self.written_bytes = 0
        self.session_ids = []
        self._registry = ControlDriver(config.registry_nodes, credential)
        self._listener = Listener(info.name, info.host, info.port, credential, self._serve_connection)
        self._changes = InventoryChanges()
        self._tasks = asyncio.Queue()
        self._running_task_ids, self._confirmed_task_ids = set(), []
        self._sync_requested = asyncio.Event()
        self._sync_interval = MIN_SYNC_INTERVAL

    def store_numbers(self, series, numbers):
        self.inventory[series] |= numbers
        self.written_bytes += len(numbers) * FRAME_SIZE * series.holds_frames
        self._changes.record_change(series, numbers, True)

    async def run_forever(self):
        await asyncio.gather(
            self._registry.run_forever(), self._listener.serve_forever(), self._run_tasks(), self._run_syncs()
        )

    async def _serve_connection(self, tcp_socket, _role):
        reader, writer = await asyncio.open_connection(sock=tcp_socket.dup())
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            while True:
                request, reply = await read_message(reader.read, data.data_request_decoder), data.RegistrySelected()
                if isinstance(request, data.WriteObjects):
                    await reader.readexactly(sum(pointer.size for pointer in request.pointers))
                    self.store_numbers(request.pointers[0].series, BitMap(each.row[0] for each in request.pointers))
                    reply = data.CopyOutcome(0, self.info.name)
                if self.is_running:
                    writer.write(encode_message(reply))

    async def _run_tasks(self):
        while True:
            task = await self._tasks.get()
            series, numbers = task.records.series, task.records.decode_numbers()
            byte_count = len(numbers) * FRAME_SIZE * series.holds_frames
            if isinstance(task, control.Copy):
                await asyncio.sleep(byte_count / COPY_BYTES_PER_SECOND)
                self.store_numbers(series, numbers)
                self.copied_bytes += byte_count
            else:
                await asyncio.sleep(byte_count / VERIFY_BYTES_PER_SECOND)
                self._confirmed_task_ids += [task.task_id] if numbers <= self.inventory[series] else []
            self._running_task_ids.discard(task.task_id)
            if isinstance(task, control.Copy) or self._sync_interval <= MIN_SYNC_INTERVAL:
                self._sync_requested.set()

    def _start_task(self, task):
        if isinstance(task, control.Drop):
            self.inventory[task.records.series] -= task.records.decode_numbers()
            self._changes.record_change(task.records.series, task.records.decode_numbers(), False)
        else:
            self._running_task_ids.add(task.task_id)
            self._tasks.put_nowait(task)

    def _describe_health(self):
        return ReceiverHealth(
            disk_ids=[f"disk-{self.info.name}"],
            used_bytes=self.written_bytes,
            free_bytes=(1 << 36) - self.written_bytes,
            written_bytes=self.written_bytes,
            read_bytes=0,
            repaired_bytes=self.copied_bytes,
            corrupt_record_count=0,
            connection_count=0,
            problem=None,
        )

    async def _run_syncs(self):
        while self.is_running:
            await self._stream_inventory()

    async def _stream_inventory(self):
        self._changes.restart(lambda: self.inventory)
        stream_key, membership_version, known_disks = secrets.token_hex(16), -1, control.KnownDisks()
        known_receivers, applied_position = control.KnownReceivers(), Position()
        for sequence in itertools.takewhile(lambda _: self.is_running, itertools.count()):
            is_routine = not self._sync_requested.is_set()
            self._sync_requested.clear()
            confirmed_task_ids, self._confirmed_task_ids = self._confirmed_task_ids, []
            request = control.SyncReceiver(
                self.info,
                stream_key,
                sequence,
                *self._changes.take_changes(),
                applied_position,
                self._describe_health(),
                running_task_ids=list(self._running_task_ids),
                confirmed_task_ids=confirmed_task_ids,
                heard_session_ids=self.session_ids,
                mount_points={f"disk-{self.info.name}": "/data"},
                boot_id=self.info.name,
                has_configured_domain=True,
                entry_overheads={series.collection_id: (1, 4096) for series in itertools.islice(self.inventory, 1)},
                known_disks=known_disks,
                known_receivers=known_receivers,
                membership_version=membership_version,
                is_deferrable=is_routine,
            )
            directive = await self._registry.call(request)
            self.sync_count, self.is_serving, self._sync_interval = self.sync_count + 1, True, directive.sync_interval
            applied_position, known_disks = self._registry.channel.seen_position, directive.known_disks
            membership_version = directive.membership.version if directive.membership else membership_version
            if known := directive.known_receivers:
                known_receivers = control.KnownReceivers(known.registry_id, known.generation, known.version)
            for task in directive.tasks:
                self._start_task(task)
            if directive.needs_full_inventory:
                return
            await asyncio.sleep(MINIMUM_SYNC_INTERVAL)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._sync_interval - MINIMUM_SYNC_INTERVAL):
                    await self._sync_requested.wait()
