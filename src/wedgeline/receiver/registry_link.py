"""Reports the inventory to the coordinator, and applies its directives."""

import contextlib
import itertools
import logging
import secrets
import threading
import time
from collections.abc import Callable
from pathlib import Path

from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, StorageError, WedgelineError
from wedgeline.observability import LoggingExecutor
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import RecordTable
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.hung_records import HungRecordScanner
from wedgeline.receiver.repair import Repairer
from wedgeline.receiver.tasks import TaskTracker
from wedgeline.rpc.registry_client import RegistryClient

logger = logging.getLogger(__name__)

SYNC_INTERVAL = 0.2
MINIMUM_SYNC_INTERVAL = 0.02
CALL_TIMEOUT = 10.0
RETRY_DELAY = 1.0
POSITION_SAVE_INTERVAL = 5.0
MAX_RETIRED_NAMES_SIZE = 1024  # Bytes of JSON in the metadata block.
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def select_retired_names(own_name: str, membership: Membership, stored_names: list[str]) -> list[str]:
    """Return the retirements to store. If not all fit, `own_name` is kept, and then the receivers added last."""
    names = [info.name for info in reversed(membership.receivers) if info.state == ReceiverState.RETIRED]
    names = sorted(dict.fromkeys(names + stored_names), key=lambda name: name != own_name)
    sizes = itertools.accumulate(len(name) + len('"",') for name in names)
    return [name for name, size in zip(names, sizes, strict=True) if size <= MAX_RETIRED_NAMES_SIZE]


class RegistryLink:
    def __init__(
        self, cluster: ClusterConfig, context: ReceiverContext, get_health: Callable[[], ReceiverHealth]
    ) -> None:
        config, store = context.config, context.store
        self._context = context
        self._get_health = get_health
        self._info = ReceiverInfo(config.name, config.host, config.port, config.domain)
        self._boot_id = BOOT_ID_PATH.read_text().strip()
        self._registry = RegistryClient(
            cluster.registry_nodes, context.credential, store.registry_id, store.seen_position, cluster.get_path()
        )
        self._sync_requested = threading.Event()
        self._tasks = TaskTracker(context.inventory)
        self._repairer = Repairer(context, self._tasks, self._sync_requested.set)
        # A slow disk must not delay the next message, or the receiver would count as down.
        self._disk_executor = LoggingExecutor(1, "directives")
        self._deleting_ids: set[int] = set()
        self._applied_position = Position()
        self._save_time = 0.0

    @property
    def seen_position(self) -> Position:
        return self._registry.seen_position

    def run_syncs(self) -> None:
        """Never returns."""
        self._context.store.record_sync(time.monotonic())
        while True:
            try:
                self._stream_inventory()
            except WedgelineError as error:
                logger.error("cannot sync with the registry", extra={"error": str(error)})
                if not self._context.admission.is_serving:
                    self._context.admission.refusal = f"{self._info.name} is waiting for the registry: {error}"
                time.sleep(RETRY_DELAY)

    def _stream_inventory(self) -> None:
        """Send the whole inventory and then its changes. Return when the coordinator needs a new stream."""
        context = self._context
        context.inventory.restart(context.store.get_inventory)
        stream_key, sequence = secrets.token_hex(16), 0
        descriptions: list[RecordTable] = []
        scanner = HungRecordScanner(context.store, context.cache)
        while True:
            self._sync_requested.clear()
            request_time = time.monotonic()
            running_task_ids, confirmed_task_ids = self._tasks.take_report()
            # Before `take_changes`, so that the stream has the records of every segment that has been recovered.
            unreadable_collection_ids = context.store.list_unreadable_collection_ids()
            added, removed, is_complete = context.inventory.take_changes()
            request = control.SyncReceiver(
                self._info,
                stream_key,
                sequence,
                added,
                removed,
                is_complete,
                self._applied_position,
                self._get_health(),
                descriptions,
                running_task_ids,
                confirmed_task_ids,
                context.inventory.list_quarantined(context.store.get_quarantined),
                heard_session_ids=context.senders.take_session_ids(),
                mount_points=context.store.mount_points,
                boot_id=self._boot_id,
                has_configured_domain=context.config.failure_domain is not None,
                retired_names=context.store.retired_names,
                has_hung_disk=context.store.has_hung_disk,
                hung_records=scanner.take_report(),
                entry_overheads=context.senders.get_entry_overheads(),
                members=context.store.members if sequence == 0 else [],
                unreadable_collection_ids=unreadable_collection_ids,
                known_disks=context.store.known_disks,
                lists_failed_disk=context.store.lists_failed_disk,
            )
            directive = self._registry.call(request, control.ReceiverDirective, CALL_TIMEOUT)
            was_serving = context.admission.is_serving
            self._apply_directive(directive)
            if directive.needs_full_inventory:
                return
            if is_complete:  # Only then does the directive have tasks.
                context.store.record_sync(request_time)
            sequence += 1
            descriptions = []
            for records in directive.describe:
                numbers = records.decode_numbers()
                table = context.store.describe(records.series, numbers, len(numbers))
                descriptions.append(RecordTable(records.series, table))
            time.sleep(MINIMUM_SYNC_INTERVAL)
            if is_complete and was_serving and not descriptions:
                self._sync_requested.wait(SYNC_INTERVAL - MINIMUM_SYNC_INTERVAL)

    def _apply_directive(self, directive: control.ReceiverDirective) -> None:
        context, registry_id = self._context, self._registry.registry_id
        position = self._registry.seen_position  # That of this directive: the connection carries no other call.
        assert registry_id is not None
        retired_names = select_retired_names(self._info.name, directive.membership, context.store.retired_names)
        if context.store.registry_id is None and self._info.name in retired_names:
            raise PreconditionError(f"{self._info.name} is the name of a retired receiver; give this one a new name")
        has_new_retirement = set(retired_names) != set(context.store.retired_names)
        context.store.retired_names = retired_names
        members = [info for info in directive.membership.receivers if info.state != ReceiverState.RETIRED]
        # A coordinator that needs a new stream has not received the stored members, and may have forgotten some.
        if members != context.store.members and not directive.needs_full_inventory:
            context.store.members, self._save_time = members, 0.0
        has_changed_disks = directive.known_disks != context.store.known_disks
        context.store.known_disks = directive.known_disks
        if context.store.registry_id is None:  # Before the first write, so that no other registry can delete it.
            context.store.save_registry_state(registry_id, position)
        elif has_new_retirement or has_changed_disks:
            # Before any write to a new disk.
            with contextlib.suppress(StorageError):  # The periodic save is the retry.
                context.store.save_registry_state(registry_id, position)
        elif position.epoch > self._applied_position.epoch or time.monotonic() > self._save_time:
            self._save_time = time.monotonic() + POSITION_SAVE_INTERVAL
            self._disk_executor.submit(context.store.save_registry_state, registry_id, position)
        if not context.admission.is_serving:
            logger.info("serving", extra={"disk_ids": context.store.disk_ids})
        context.admission.apply_directive(directive, self._deleting_ids.copy())
        self._applied_position = position
        for collection_id in set(directive.deleted_collection_ids) - self._deleting_ids:
            self._deleting_ids.add(collection_id)
            self._disk_executor.submit(self._delete_collection, collection_id)
        for task in directive.tasks:
            if self._tasks.accept_task(task, position.epoch):
                self._repairer.start_task(task)

    def _delete_collection(self, collection_id: int) -> None:
        try:
            self._context.store.delete_collection(collection_id)
            self._context.inventory.record_deletion(collection_id)
            logger.info("deleted a collection", extra={"collection_id": collection_id})
        finally:
            self._deleting_ids.discard(collection_id)
