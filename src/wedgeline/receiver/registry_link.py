"""Reports the inventory to the coordinator, and applies its directives.

Rules:
- The receiver syncs only with the registry that its directories are confirmed to belong to. It asks any other for its
  identity, and restarts under the new id if `storage/binding.py` permits that.
- The position of a directive is durable before any drop or deletion of that directive is executed. A registry that has
  forgotten the decision therefore lacks the position, and halts at this receiver's first call.
"""

import contextlib
import logging
import secrets
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from wedgeline.config import ClusterConfig
from wedgeline.errors import PreconditionError, RegistryMismatchError, StorageError, WedgelineError
from wedgeline.observability import LoggingExecutor
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import RecordTable
from wedgeline.protocol.status import ReceiverHealth
from wedgeline.receiver.context import ReceiverContext
from wedgeline.receiver.hung_records import HungRecordScanner
from wedgeline.receiver.repair import Repairer
from wedgeline.receiver.sync_timer import SyncTimer
from wedgeline.receiver.tasks import TaskTracker
from wedgeline.rpc.registry_client import RegistryClient

logger = logging.getLogger(__name__)

MINIMUM_SYNC_INTERVAL = 0.02
CALL_TIMEOUT = 10.0
RETRY_DELAY = 1.0
POSITION_SAVE_INTERVAL = 5.0
BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class RegistryLink:
    def __init__(
        self, cluster: ClusterConfig, context: ReceiverContext, get_health: Callable[[], ReceiverHealth]
    ) -> None:
        config, binding = context.config, context.store.binding
        self.needs_restart = False
        self._context = context
        self._binding = binding
        self._get_health = get_health
        state = ReceiverState.RETIRED if config.name in binding.retired_names else ReceiverState.ACTIVE
        self._info = ReceiverInfo(config.name, config.host, config.port, config.domain, state)
        self._boot_id = BOOT_ID_PATH.read_text().strip()
        self._registry = RegistryClient(
            cluster.registry_nodes, context.credential, binding.registry_id, binding.seen_position, cluster.get_path()
        )
        self._timer = SyncTimer()
        self._tasks = TaskTracker(context.inventory)
        self._repairer = Repairer(context, self._tasks, self._timer.record_task_end)
        # A slow disk must not delay the next message, or the receiver would count as down.
        self._disk_executor = LoggingExecutor(1, "directives")
        self._deleting_ids: set[int] = set()
        self._applied_position = Position()
        self._save_time = 0.0

    @property
    def seen_position(self) -> Position:
        return self._registry.seen_position

    def run_syncs(self) -> None:
        """Return only once `needs_restart` is set."""
        self._context.store.record_sync(time.monotonic())
        while not self.needs_restart:
            try:
                if self._binding.registry_id is None or not self._binding.is_confirmed:
                    self._check_identity()
                else:
                    self._sync_until_mismatch()
            except WedgelineError as error:
                logger.error("cannot sync with the registry", extra={"error": str(error)})
                if not self._context.admission.is_serving:
                    self._context.admission.refusal = f"{self._info.name} is waiting for the registry: {error}"
                time.sleep(RETRY_DELAY)

    def _sync_until_mismatch(self) -> None:
        try:
            while True:
                self._stream_inventory()
        except RegistryMismatchError:
            self._check_identity()
            if not self.needs_restart:
                raise

    def _check_identity(self) -> None:
        """Bind the directories to the registry that answers, or raise the reason why they must not follow it."""
        binding = self._binding
        identity = self._registry.call(control.GetRegistryIdentity(), control.RegistryIdentity, CALL_TIMEOUT)
        if binding.registry_id is None:
            self.needs_restart = identity.registry_id != self._registry.registry_id
            if not self.needs_restart:
                self._refuse_retired_name()
                # The binding precedes the first write, so that no other registry can delete the written records.
                binding.bind_registry(identity)
        elif identity.registry_id != binding.registry_id or not binding.is_confirmed:
            binding.validate_registry(identity)
            self.needs_restart = binding.follow_registry(identity)

    def _refuse_retired_name(self) -> None:
        if self._is_retired(self._registry.call(control.GetMembership(), control.MembershipReply).membership):
            raise PreconditionError(f"{self._info.name} is the name of a retired receiver; give this one a new name")

    def _is_retired(self, membership: Membership) -> bool:
        return any(
            info.name == self._info.name and info.state == ReceiverState.RETIRED for info in membership.receivers
        )

    def _stream_inventory(self) -> None:
        """Send the whole inventory and then its changes. Return when the coordinator needs a new stream."""
        context = self._context
        context.inventory.restart(context.store.get_inventory)
        stream_key, sequence = secrets.token_hex(16), 0
        descriptions: list[RecordTable] = []
        scanner, is_routine = HungRecordScanner(context.store, context.cache), False
        while True:
            self._timer.start_message()
            request_time = time.monotonic()
            running_task_ids, confirmed_task_ids = self._tasks.take_report()
            # This precedes `take_changes`, so that the stream has the records of every segment that has been recovered.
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
                has_hung_disk=context.store.has_hung_disk,
                hung_records=scanner.take_report(),
                entry_overheads=context.senders.get_entry_overheads(),
                unreadable_collection_ids=unreadable_collection_ids,
                known_disks=self._binding.known_disks,
                lists_failed_disk=context.store.lists_failed_disk,
                known_receivers=self._binding.describe_known_receivers(),
                membership_version=context.admission.membership.version,
                is_deferrable=is_routine,
            )
            directive = self._registry.call(request, control.ReceiverDirective, CALL_TIMEOUT)
            was_serving = context.admission.is_serving
            self._timer.apply_directive(directive, running_task_ids)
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
            is_routine = (
                is_complete
                and was_serving
                and not descriptions
                and self._timer.wait_for_interval(MINIMUM_SYNC_INTERVAL, partial(self._has_lost_copies, request))
            )

    def _has_lost_copies(self, previous: control.SyncReceiver) -> bool:
        """Return whether a record or a disk has become unavailable since the message `previous`."""
        store = self._context.store
        has_changed_disks = store.disk_ids != previous.health.disk_ids or store.has_hung_disk != previous.has_hung_disk
        return has_changed_disks or self._context.inventory.has_unreported_loss

    def _apply_directive(self, directive: control.ReceiverDirective) -> None:
        context, binding = self._context, self._binding
        # This is the position of this directive, because the connection carries no other call.
        position = self._registry.seen_position
        if directive.known_receivers:
            binding.known_receivers, self._save_time = directive.known_receivers, 0.0
        retired_names = binding.retired_names
        if directive.membership and self._is_retired(directive.membership):
            retired_names = sorted({*retired_names, self._info.name})
        if (directive.known_disks, retired_names) != (binding.known_disks, binding.retired_names):
            binding.known_disks, binding.retired_names = directive.known_disks, retired_names
            # The binding is saved before any write to a new disk. The periodic save is the retry.
            with contextlib.suppress(StorageError):
                binding.save_position(position)
        elif position.epoch > self._applied_position.epoch or time.monotonic() > self._save_time:
            self._save_time = time.monotonic() + POSITION_SAVE_INTERVAL
            self._disk_executor.submit(binding.save_position, position)
        if not context.admission.is_serving:
            logger.info("serving", extra={"disk_ids": context.store.disk_ids})
        context.admission.apply_directive(directive)
        self._applied_position = position
        for collection_id in set(directive.deleted_collection_ids) - self._deleting_ids:
            self._deleting_ids.add(collection_id)
            self._disk_executor.submit(self._delete_collection, collection_id, position)
        for task in directive.tasks:
            if self._tasks.accept_task(task, position.epoch):
                self._repairer.start_task(task, position)

    def _delete_collection(self, collection_id: int, position: Position) -> None:
        """After a failure the collection stays in the inventory, so the next directive repeats its deletion."""
        try:
            self._binding.sync_position(position)
            self._context.store.delete_collection(collection_id)
            self._context.inventory.record_deletion(collection_id)
            logger.info("deleted a collection", extra={"collection_id": collection_id})
        finally:
            self._deleting_ids.discard(collection_id)
