"""The copies, verifications and drops that a receiver has been given and has not finished. No I/O."""

import threading
from collections.abc import Callable

from pyroaring import BitMap

from wedgeline.protocol.control import Copy, Drop, ReplicaTask, Verify
from wedgeline.protocol.records import Series
from wedgeline.receiver.inventory import InventoryChanges


class TaskTracker:
    """Thread-safe."""

    def __init__(self, inventory: InventoryChanges) -> None:
        self._inventory = inventory
        self._lock = threading.Lock()
        self._running_ids: set[int] = set()
        self._confirmed_ids: list[int] = []

    def accept_task(self, task: ReplicaTask, seen_epoch: int) -> bool:
        """Return whether `task` is to be executed. Call this before the next message to the registry is built.

        A copy whose drop is pending is withheld from the inventory and is never confirmed, so that no coordinator
        relies on it. `seen_epoch` is the highest epoch that has answered this receiver.
        """
        series, numbers = task.records.series, task.records.decode_numbers()
        if isinstance(task, Drop):
            if task.epoch < seen_epoch:
                return False
            self._inventory.withhold_records(series, numbers)
        elif isinstance(task, Verify) and self._inventory.is_any_withheld(series, numbers):
            return False
        else:
            with self._lock:
                self._running_ids.add(task.task_id)
        return True

    def finish_task(self, task: Copy | Verify, is_confirmed: bool = False) -> None:
        """`is_confirmed` says that each record of a `Verify` was read from disk, and matched its checksum."""
        with self._lock:
            self._running_ids.discard(task.task_id)
            if is_confirmed:
                self._confirmed_ids.append(task.task_id)

    def finish_drop(self, drop: Drop, select_held: Callable[[Series, BitMap], BitMap]) -> None:
        self._inventory.stop_withholding_records(drop.records.series, drop.records.decode_numbers(), select_held)

    def take_report(self) -> tuple[list[int], list[int]]:
        """Return the ids of the running and of the newly confirmed tasks.

        Call this before the inventory changes are taken, so that the records of each ended copy are among them.
        """
        with self._lock:
            confirmed_ids, self._confirmed_ids = self._confirmed_ids, []
            return sorted(self._running_ids), confirmed_ids
