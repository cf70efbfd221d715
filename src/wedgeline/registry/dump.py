"""A consistent copy of the registry's keys.

A dump file is `MAGIC`, the XXH3-128 of the rest, and a MessagePack map of the keys to their stored values.
"""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from wedgeline.config import ClusterConfig
from wedgeline.errors import InvalidRequestError, UnavailableError
from wedgeline.migration import registry_state
from wedgeline.registry import schema
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.clock import Clock
from wedgeline.registry.damaged_records import DamagedRecords, LoadError
from wedgeline.registry.digest import compute_digest
from wedgeline.registry.election import decode_head
from wedgeline.registry.etcd import EtcdStore, retry_until_available
from wedgeline.registry.history import DumpHistory
from wedgeline.registry.machine import StateMachine
from wedgeline.registry.state import Settings, State, StoreStatus
from wedgeline.registry.verification import DIGEST_MISMATCH, describe_corrupt_value

MAGIC = b"wedgeline registry dump 1\n"
KEY_PREFIX = b"wedgeline/"
_HEADER_SIZE = len(MAGIC) + 16

Dump = dict[bytes, bytes]
_Record = TypeVar("_Record", bound=schema.Record)


def encode_dump(dump: Dump) -> bytes:
    body = msgspec.msgpack.encode(dump)
    return MAGIC + xxhash.xxh3_128_digest(body) + body


def decode_dump(content: bytes, file_name: str) -> Dump:
    if not content.startswith(MAGIC):
        raise InvalidRequestError(f"{file_name} was not written by `wedgeline registry dump`")
    body = memoryview(content)[_HEADER_SIZE:]
    if content[len(MAGIC) : _HEADER_SIZE] != xxhash.xxh3_128_digest(body):
        raise InvalidRequestError(f"{file_name} is truncated or corrupt: its checksum does not match")
    return msgspec.msgpack.decode(body, type=Dump)


def count_runs(dump: Dump) -> int:
    prefix = schema.RunRecord.format_key()
    return sum(key.startswith(prefix) for key in dump)


def describe_corruption(dump: Dump) -> str | None:
    if problem := describe_corrupt_value(dump):
        return problem
    head = decode_head(dump.get(schema.HEAD_KEY))
    is_intact = head.digest in (None, compute_digest(_select_records(dump))) if head else not dump
    return None if is_intact else DIGEST_MISMATCH


def _select_records(dump: Dump) -> Dump:
    prefixes = tuple(record_type.format_key() for record_type in registry_state.LOAD_ORDER)
    return {key: value for key, value in dump.items() if key.startswith(prefixes)}


def read_history(dump: Dump) -> DumpHistory | None:
    """Return None if the head is damaged. Another damaged record only makes the history include fewer positions."""

    def iter_records(record_type: type[_Record]) -> Iterator[_Record]:
        prefix = record_type.format_key()
        for key in sorted(key for key in dump if key.startswith(prefix)):
            with contextlib.suppress(msgspec.DecodeError):
                yield schema.decode_stored(dump[key], record_type)

    try:
        head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    except (KeyError, msgspec.DecodeError):
        return None
    return DumpHistory(head, list(iter_records(schema.EpochRecord)), list(iter_records(schema.SkipRecord)))


def update_digest(dump: Dump) -> Dump:
    """Return `dump` with a head that accepts its present records."""
    head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    head = msgspec.structs.replace(head, digest=compute_digest(_select_records(dump)))
    return dump | {schema.HEAD_KEY: schema.encode_stored(head)}


def load_dump(path: Path) -> State:
    """Return the state that the dump file at `path`, of any format, holds. No change to that state is stored anywhere.

    It omits each run that has a damaged record, and `State.damaged_records` names those. The rows and results that
    are packed raise `PartMissError` until the caller has read the parts in `State.part_cache.requests` from the
    receivers, and has passed them to `PartCache.store_payload`.
    """
    dump = decode_dump(path.read_bytes(), str(path))
    try:
        head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    except (KeyError, msgspec.DecodeError):
        raise InvalidRequestError(f"{path} is corrupt: its head, which names the registry, cannot be decoded") from None
    damaged_records = DamagedRecords(logs_tracebacks=False)
    while True:  # Each load skips the records that the one before it has found to be damaged.
        error_count = len(damaged_records.errors)
        state = State(head, Settings([], math.inf, math.inf, b""), Clock(), BatchQueue(head.position))
        state.damaged_records, machine = damaged_records, StateMachine(state, StoreStatus())
        try:
            for record_type in registry_state.LOAD_ORDER:
                prefix = record_type.format_key()
                keys = sorted(key for key in dump if key.startswith(prefix))
                machine.restore_page(record_type, {key: dump[key] for key in keys}, is_retry=error_count > 0)
            for _ in machine.iter_restore_steps():
                pass
        except LoadError as error:
            if len(damaged_records.errors) == error_count:
                raise InvalidRequestError(f"{path} is corrupt: {error}") from None
        else:
            return state


async def read_dump(config: ClusterConfig) -> Dump:
    """Return the records of a member that has them intact, or if there is none, those of any member."""
    async with EtcdStore(config) as store:
        dump = await retry_until_available(store.read_prefix, KEY_PREFIX)
        for member_index in range(len(config.registry_nodes)) if describe_corruption(dump) else ():
            with contextlib.suppress(UnavailableError):
                if not describe_corruption(member_dump := await store.read_prefix(KEY_PREFIX, member_index)):
                    dump = member_dump
                    break
    if schema.HEAD_KEY not in dump:
        raise UnavailableError("the registry is empty: no coordinator has run yet")
    return dump
