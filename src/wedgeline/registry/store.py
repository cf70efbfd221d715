"""The three operations that the coordinator needs from a store, and their results."""

from dataclasses import dataclass, field


@dataclass(frozen=True, eq=False, slots=True)
class ReadHead:
    """Result: `HeadValue`. It may be stale: only the timing of takeovers depends on it."""


@dataclass(frozen=True, eq=False, slots=True)
class Transaction:
    """If the head is `expected_head` (None: absent), replace it and apply the rest, atomically.

    Result: the `HeadValue` after that step. It is `new_head` if this attempt or an earlier one was applied and nobody
    has written since, so the same transaction can be sent any number of times.
    """

    expected_head: bytes | None
    new_head: bytes
    writes: dict[bytes, bytes | None] = field(default_factory=dict)  # The value None deletes the key.
    deleted_prefixes: list[bytes] = field(default_factory=list)


@dataclass(frozen=True, eq=False, slots=True)
class ReadPage:
    """Result: `Page`, with at most `limit` keys under `prefix` from `start_key` on, as they were at `revision`."""

    prefix: bytes
    start_key: bytes
    limit: int
    revision: int  # Revision 0 stands for the member's latest revision.
    member_index: int | None = None  # Only this member is asked. None stands for any member.


@dataclass(frozen=True, slots=True)
class HeadValue:
    value: bytes | None
    revision: int  # `value` was written at this revision.


@dataclass(frozen=True, slots=True)
class Page:
    values: dict[bytes, bytes]  # The values are in key order.
    next_key: bytes | None  # The next key is None after the last page.
    revision: int = 0  # This is the member's latest revision.


StoreRequest = ReadHead | Transaction | ReadPage
StoreResult = HeadValue | Page
