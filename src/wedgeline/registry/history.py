"""The positions that this registry has issued. A node that has seen any other position proves a rollback.

A rolled-back registry must not issue the lost positions again before such a witness reaches it. Two rules prevent that:
- Each epoch begins at a random batch number. That covers every rollback after which the coordinator restarts.
- The batch numbers skip a pseudorandom range whenever a receiver goes up or down. That covers a snapshot that includes
  the coordinator's memory. The lost history gave a receiver its position in a range throughout which the receiver was
  up. The reverted coordinator either never enters that range, or leaves it as soon as the receiver times out.

Until then, the reverted coordinator does issue lost positions again. `position_proofs` tells those apart.

A needless skip costs one small record, and a forgotten record only makes the check accept more positions.
"""

import msgspec
import xxhash

from wedgeline.protocol.messages import Position
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import EpochRecord, Head, SkipRecord

MAX_EPOCH_COUNT = 1000  # This many epoch records are kept. A position in an older epoch is accepted without a check.
MAX_SKIP_COUNT = 1000
SKIP_LENGTH_LIMIT = 1 << 36  # The batch numbers of an epoch stay below 2^63 for at least 100 million skips.


class History:
    def __init__(self, head: Head, batches: BatchQueue) -> None:
        self._head = head
        self._batches = batches
        self._epochs: dict[int, EpochRecord] = {}
        self._skips: list[SkipRecord] = []  # The skips are in the order of their positions, as their keys are.

    def restore_record(self, record: EpochRecord | SkipRecord) -> None:
        if isinstance(record, EpochRecord):
            self._epochs[record.epoch] = record
        else:
            self._skips.append(record)

    def finish_load(self) -> None:
        for epoch in sorted(self._epochs)[:-MAX_EPOCH_COUNT]:
            self._batches.delete_key(self._epochs.pop(epoch).key)
            self._batches.end_group()

    def skip_positions(self) -> None:
        """Leave out a range of batch numbers after the open batch, which records that range."""
        position = self._batches.position
        if self._skips and (self._skips[-1].epoch, self._skips[-1].batch) == (position.epoch, position.batch):
            return
        # A random generator would be reverted with the memory, but two histories rarely skip at the same position.
        length = xxhash.xxh3_64_intdigest(f"{self._head.writer_id} {position.batch}".encode()) % SKIP_LENGTH_LIMIT
        self._skips.append(SkipRecord(position.epoch, position.batch, position.batch + length + 1))
        self._batches.put_record(self._skips[-1])
        self._batches.next_batch_number = self._skips[-1].next_batch
        if len(self._skips) > MAX_SKIP_COUNT:
            self._batches.delete_key(self._skips.pop(0).key)

    def has_position(self, position: Position) -> bool:
        """Return whether `position` is in this registry's history, or precedes the part of it that is recorded."""
        head = self._head
        if position.epoch < head.first_intact_epoch:
            return True
        if self._is_skipped(position):
            return False
        if position.epoch == head.position.epoch:
            return head.first_batch <= position.batch < self._batches.position.batch
        if epoch := self._epochs.get(position.epoch):
            return epoch.first_batch <= position.batch <= epoch.last_batch
        return len(self._epochs) >= MAX_EPOCH_COUNT and position.epoch < min(self._epochs)

    def _is_skipped(self, position: Position) -> bool:
        for skip in reversed(self._skips):  # Nearly every caller has seen a position after the latest skip.
            if (skip.epoch, skip.batch) < (position.epoch, position.batch):
                return skip.has_position(position)
        return False


class DumpHistory(msgspec.Struct, frozen=True):
    """The records of a dump that say which positions have led to it. Only those order the dumps of one registry."""

    head: Head
    epochs: list[EpochRecord]
    skips: list[SkipRecord]  # The skips are in the order of their positions.

    def has_position(self, registry_id: str | None, position: Position) -> bool:
        """Return whether the dump has every write that the registry `registry_id` had at `position`."""
        history = History(self.head, BatchQueue(self.head.position))
        records: list[EpochRecord | SkipRecord] = [*self.epochs, *self.skips]
        for record in records:
            history.restore_record(record)
        return registry_id == self.head.registry_id and history.has_position(position)

    def includes_dump(self, other: "DumpHistory") -> bool:
        return other.head.position <= self.head.position and self.has_position(
            other.head.registry_id, other.head.position
        )
