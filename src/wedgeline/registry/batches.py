"""Collects the writes and replies of the state machine into batches. One batch is one etcd transaction.

Rules:
- Writes between two calls of `end_group` are in one batch. The stored state is consistent after each group, and so
  after any prefix of the batches.
- etcd refuses a transaction with a put under a prefix that it deletes. Such a put therefore ends the group.
- A reply is in the batch of the last write before it, or in a later one. It is released when that batch is confirmed.
- A batch that has been taken accepts nothing more, so it began after each of its requests arrived.
"""

from collections import deque
from dataclasses import dataclass, field

from wedgeline.protocol.messages import Position
from wedgeline.registry.schema import MIRROR_TYPES, Record, encode_stored, format_mirror_key

# A batch closes at the first end of a group past these limits. A group has at most about 1,100 operations and
# MAX_GROUP_SIZE bytes, so a transaction stays within etcd's configured 4,096 operations and 8 MiB.
BATCH_OPERATION_LIMIT = 2000
BATCH_SIZE_LIMIT = 2 << 20
MAX_GROUP_SIZE = 4 << 20
MAX_QUEUED_BYTES = 128 << 20  # This limit applies to the writes and answers of all clients together.


@dataclass(slots=True)
class Batch:
    position: Position
    writes: dict[bytes, bytes | None] = field(default_factory=dict)  # The value None deletes the key.
    deleted_prefixes: list[bytes] = field(default_factory=list)  # None of them covers a key in `writes`.
    # Each entry holds a connection id and a framed `Answer`.
    answers: list[tuple[int, bytes]] = field(default_factory=list)
    byte_count: int = 0
    answer_bytes: int = 0
    urgent_answer_count: int = 0  # These answers are due to requests that are not deferrable.


class BatchQueue:
    def __init__(
        self, last_position: Position, operation_limit: int = BATCH_OPERATION_LIMIT, size_limit: int = BATCH_SIZE_LIMIT
    ) -> None:
        self._operation_limit = operation_limit
        self._size_limit = size_limit
        self._closed: deque[Batch] = deque()
        self._closed_bytes = 0  # The writes and answers of `_closed` have this many bytes.
        self.written_ids: set[int] = set()  # `ChangeFeed` takes the `first_id` of each written record from this set.
        self._open_batch(Position(last_position.epoch, last_position.batch + 1))

    def _open_batch(self, position: Position) -> None:
        self.position = position  # The next write or reply goes into the batch with this position.
        self.next_batch_number = position.batch + 1  # The batch after that gets this number, which `History` may raise.
        self._open = Batch(self.position)

    @property
    def is_empty(self) -> bool:
        return not (self._closed or self._open.writes or self._open.deleted_prefixes or self._open.answers)

    @property
    def is_deferrable(self) -> bool:
        """Whether the next batch still has room, and has answers of which none is urgent."""
        return bool(self._open.answers) and not (self._closed or self._open.urgent_answer_count)

    @property
    def is_full(self) -> bool:
        """Whether no further call may be read until a batch has been taken."""
        return self._closed_bytes + self._open.byte_count + self._open.answer_bytes >= MAX_QUEUED_BYTES

    def put_record(self, record: Record) -> None:
        key = record.key
        if self._is_under_deleted_prefix(key):
            self._close_batch()
        self._open.writes[key] = value = encode_stored(record)
        self._open.byte_count += len(value)
        if type(record) in MIRROR_TYPES:
            self._open.writes[format_mirror_key(type(record), key)] = value
            self._open.byte_count += len(value)
        self.written_ids.add(record.first_id)

    def delete_key(self, key: bytes) -> None:
        if not self._is_under_deleted_prefix(key):
            self._open.writes[key] = None

    def _is_under_deleted_prefix(self, key: bytes) -> bool:
        return bool(prefixes := self._open.deleted_prefixes) and key.startswith(tuple(prefixes))

    def delete_prefix(self, prefix: bytes) -> None:
        self._open.writes = {key: value for key, value in self._open.writes.items() if not key.startswith(prefix)}
        self._open.deleted_prefixes.append(prefix)

    def add_answer(self, connection_id: int, data: bytes, is_deferrable: bool = False) -> None:
        self._open.answers.append((connection_id, data))
        self._open.answer_bytes += len(data)
        self._open.urgent_answer_count += not is_deferrable

    def end_group(self) -> None:
        batch = self._open
        if batch.deleted_prefixes or len(batch.writes) >= self._operation_limit or batch.byte_count >= self._size_limit:
            self._close_batch()

    def take_batch(self) -> Batch:
        """Return the oldest batch, which may be empty."""
        if not self._closed:
            self._close_batch()
        batch = self._closed.popleft()
        self._closed_bytes -= batch.byte_count + batch.answer_bytes
        return batch

    def take_heartbeat(self) -> Batch:
        """Return an empty batch that precedes the queued ones, which move to later positions. None may have answers."""
        batches = [*self._closed, self._open]
        heartbeat = Batch(batches[0].position)
        for batch in batches:
            batch.position = Position(batch.position.epoch, batch.position.batch + 1)
        self.position, self.next_batch_number = self._open.position, self.next_batch_number + 1
        return heartbeat

    def _close_batch(self) -> None:
        self._closed.append(self._open)
        self._closed_bytes += self._open.byte_count + self._open.answer_bytes
        self._open_batch(Position(self.position.epoch, self.next_batch_number))
