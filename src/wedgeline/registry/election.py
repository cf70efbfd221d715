"""When a standby takes over, and the head that it writes.

An active coordinator changes the head several times a second. A standby takes over after it has read the same head
many times in a row. A failed read starts the count again, so an etcd outage causes no takeover, and an overloaded
host slows the standby as much as the active coordinator. Safety depends on none of this, only on the comparison.
"""

from collections.abc import Sequence

import msgspec
import xxhash

from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.registry.digest import DIGEST_MODULUS, hash_record
from wedgeline.registry.schema import RESET_HINT, EpochRecord, Head, MembershipRecord, decode_stored, encode_stored
from wedgeline.registry.store import Transaction

POLL_INTERVAL = 0.1
UNCHANGED_READ_COUNT = 8
CHURN_WINDOW = 20.0
TOLERATED_TAKEOVER_COUNT = 2  # Each further takeover within CHURN_WINDOW doubles UNCHANGED_READ_COUNT.
MAX_DOUBLING_COUNT = 3
FIRST_BATCH_LIMIT = 1 << 40


def decode_head(value: bytes | None) -> Head | None:
    return None if value is None else decode_stored(value, Head)


def create_first_head(previous: Head | None, epoch: int, writer_id: str, node_name: str | None) -> Head:
    """Return the head that starts `epoch`. `writer_id` is random, and also names a new registry."""
    first_batch = xxhash.xxh3_64_intdigest(writer_id.encode()) % FIRST_BATCH_LIMIT
    return Head(
        previous.registry_id if previous else xxhash.xxh3_128_hexdigest(writer_id.encode()),
        Position(epoch, first_batch),
        first_batch,
        writer_id,
        node_name,
        previous.first_intact_epoch if previous else 1,
        digest=previous.digest if previous else 0,
        generation=previous.generation if previous else 0,
        earlier_registry_ids=previous.earlier_registry_ids if previous else [],
    )


def create_reset_head(writer_id: str, generation: int, earlier_registry_ids: Sequence[str] = ()) -> Head:
    """Return the head of the empty registry that a reset starts. `writer_id` is random, and determines its id."""
    head = create_first_head(None, 1, writer_id, None)
    return msgspec.structs.replace(head, generation=generation, earlier_registry_ids=list(earlier_registry_ids))


def create_reset(head: Head, receivers: Sequence[ReceiverInfo]) -> Transaction:
    """Return the first transaction of the registry with the reset `head`.

    It stores `receivers`, because a coordinator knows only those that its cluster file had when it started, and one
    that is down may hold the only copies of earlier records.
    """
    record = MembershipRecord(1, [(info, None) for info in receivers])
    value = encode_stored(record)
    head = msgspec.structs.replace(head, digest=hash_record(record.key, value))
    return Transaction(None, encode_stored(head), {record.key: value})


def describe_rollback(witness: str, position: Position) -> str:
    """Return why the registry halts after `witness` has seen `position`, with the remedies."""
    return (
        f"the registry has lost confirmed writes: {witness} has seen batch {position.batch} of epoch {position.epoch}, "
        f"which is not in its history; put back the newest data directories of the registry nodes, or {RESET_HINT}"
    )


def create_takeover(previous_value: bytes | None, head: Head) -> Transaction:
    """Return the transaction that records where the previous epoch ended, and writes `head` with the new digest."""
    writes: dict[bytes, bytes | None] = {}
    if previous := decode_head(previous_value):
        record = EpochRecord(previous.position.epoch, previous.first_batch, previous.position.batch)
        writes[record.key] = value = encode_stored(record)
        if head.digest is not None:
            head = msgspec.structs.replace(head, digest=(head.digest + hash_record(record.key, value)) % DIGEST_MODULUS)
    return Transaction(previous_value, encode_stored(head), writes)


class FailureDetector:
    def __init__(self, node_name: str) -> None:
        self._node_name = node_name
        self._head: Head | None = None
        self._unchanged_count = 0
        self._takeover_times: list[float] = []

    def record_failed_read(self) -> None:
        self._unchanged_count = 0

    def observe_head(self, head: Head | None, now: float) -> bool:
        """Return whether to take over from `head`."""
        self._takeover_times = [time for time in self._takeover_times if now - time < CHURN_WINDOW]
        if head and self._head and head.position.epoch != self._head.position.epoch:
            self._takeover_times.append(now)
        self._unchanged_count = self._unchanged_count + 1 if head == self._head else 0
        self._head = head
        doubling_count = min(max(len(self._takeover_times) - TOLERATED_TAKEOVER_COUNT, 0), MAX_DOUBLING_COUNT)
        is_vacant = head is None or head.node_name in (None, self._node_name)
        return (is_vacant and not doubling_count) or self._unchanged_count >= UNCHANGED_READ_COUNT << doubling_count
