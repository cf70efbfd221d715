"""When a standby takes over, and the head that it writes.

An active coordinator writes the head several times a second. A standby takes over after it has read the same head, at
the same revision, many times in a row. A failed read starts the count again, so an etcd outage causes no takeover, and
an overloaded host slows the standby as much as the active coordinator.

Busy is not dead. While one step keeps a coordinator's loop computing, another thread *touches* the head: it writes the
same value again, which raises only its revision. That needs a running process with a path to etcd, so a coordinator
that is killed, paused or partitioned is replaced as fast as an idle one. The touches end once no batch has been
confirmed for `BUSY_TIMEOUT`, so a loop that never returns is replaced too.

Safety depends on none of this, only on the comparison of the head's value, which a touch does not change.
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
TOUCH_INTERVAL = 0.05
BUSY_DELAY = 0.1  # A loop is busy once one of its turns has taken this long.
BUSY_TIMEOUT = 10.0
BUSY_TIMEOUT_MEMORY = 3600.0  # A timeout that a long step has raised returns to `BUSY_TIMEOUT` after this long.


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
        self._revision = 0
        self._unchanged_count = 0
        self._takeover_times: list[float] = []

    def record_failed_read(self) -> None:
        self._unchanged_count = 0

    def observe_head(self, head: Head | None, revision: int, now: float) -> bool:
        """Return whether to take over from `head`, which was written at `revision`."""
        self._takeover_times = [time for time in self._takeover_times if now - time < CHURN_WINDOW]
        if head and self._head and head.position.epoch != self._head.position.epoch:
            self._takeover_times.append(now)
        self._unchanged_count = self._unchanged_count + 1 if (head, revision) == (self._head, self._revision) else 0
        self._head, self._revision = head, revision
        doubling_count = min(max(len(self._takeover_times) - TOLERATED_TAKEOVER_COUNT, 0), MAX_DOUBLING_COUNT)
        is_vacant = head is None or head.node_name in (None, self._node_name)
        return (is_vacant and not doubling_count) or self._unchanged_count >= UNCHANGED_READ_COUNT << doubling_count


class BusyMonitor:
    """Decides when a coordinator's head is touched. Another thread than the loop's calls `select_heads`."""

    def __init__(self) -> None:
        # etcd holds one of these heads unless this coordinator was deposed. The tuple is empty for a standby.
        self._heads: tuple[bytes, ...] = ()
        self._write_time = self._turn_time = 0.0
        self._timeout, self._timeout_deadline = BUSY_TIMEOUT, 0.0
        self._cpu_seconds = 0.0

    def record_transaction(self, transaction: Transaction, now: float) -> None:
        """`transaction` starts, so every earlier one is confirmed. A takeover has no head of its own to compare."""
        self._heads = (*self._heads[-1:], transaction.new_head)
        self._write_time = now

    def record_step_down(self) -> None:
        self._heads = ()

    def record_turn(self, now: float) -> None:
        """A loop that returns after the timeout was not stuck, and its next load may need the same time again."""
        if now >= self._timeout_deadline:
            self._timeout = BUSY_TIMEOUT
        if self._heads and now - self._turn_time >= BUSY_DELAY and now - self._write_time >= self._timeout:
            self._timeout, self._timeout_deadline = 2 * self._timeout, now + BUSY_TIMEOUT_MEMORY
        self._turn_time = now

    def select_heads(self, now: float, cpu_seconds: float) -> tuple[bytes, ...]:
        """Return the heads to touch now, if any. `cpu_seconds` is the CPU time of the loop's thread."""
        has_computed, self._cpu_seconds = cpu_seconds > self._cpu_seconds, cpu_seconds
        is_busy = has_computed and now - self._turn_time >= BUSY_DELAY
        return self._heads if is_busy and now - self._write_time < self._timeout else ()
