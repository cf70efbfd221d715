"""A consistent copy of the registry's keys, and putting one back.

A dump file is `MAGIC`, the XXH3-128 of the rest, and a MessagePack map of the keys to their stored values.

A restore is a chain of conditional transactions, like a coordinator's. The first deposes the active coordinator and
marks the head, so that none takes over from a partial registry. The last removes the mark, and starts a recovery epoch.
"""

import contextlib
import secrets
from collections.abc import Mapping

import msgspec
import xxhash

from wedgeline.config import ClusterConfig
from wedgeline.errors import InvalidRequestError, PreconditionError, RegistryMismatchError, UnavailableError
from wedgeline.protocol.control import MAX_SUPERSEDED_RUN_COUNT, merge_superseded_run_ids
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.protocol.records import EPOCH_MARGIN, ID_COUNTER_BITS
from wedgeline.registry import migration, schema
from wedgeline.registry.batches import BATCH_OPERATION_LIMIT, BATCH_SIZE_LIMIT
from wedgeline.registry.damaged_records import DamagedRecords, LoadError
from wedgeline.registry.digest import DIGEST_MODULUS, compute_digest, hash_record
from wedgeline.registry.election import RESTORE_HALT_REASON, create_first_head, decode_head
from wedgeline.registry.etcd import EtcdStore
from wedgeline.registry.recovery import retry_until_available
from wedgeline.registry.restore_conflicts import validate_later_frames
from wedgeline.registry.store import Transaction
from wedgeline.registry.verification import DIGEST_MISMATCH, describe_corrupt_value

MAGIC = b"wedgeline registry dump 1\n"
KEY_PREFIX = b"wedgeline/"
MEMBERSHIP_KEY = schema.MembershipRecord.format_key()
_HEADER_SIZE = len(MAGIC) + 16

Dump = dict[bytes, bytes]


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


def create_empty_dump(registry_id: str) -> Dump:
    """Return a dump from before the first run. Its restore adopts all that the receivers and the archive hold."""
    return {schema.HEAD_KEY: schema.encode_stored(schema.Head(registry_id, Position(), 0, "", None, digest=0))}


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
    prefixes = tuple(record_type.format_key() for record_type in migration.LOAD_ORDER)
    return {key: value for key, value in dump.items() if key.startswith(prefixes)}


def update_digest(dump: Dump) -> Dump:
    """Return `dump` with a head that accepts its present records."""
    head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    head = msgspec.structs.replace(head, digest=compute_digest(_select_records(dump)))
    return dump | {schema.HEAD_KEY: schema.encode_stored(head)}


def omit_damaged_records(dump: Dump) -> Dump:
    """Return `dump` without the records that cannot be decoded, and without those that a load skips with them."""
    damaged_records, records = DamagedRecords(logs_tracebacks=False), {}
    record_types = {
        key: record_type
        for record_type in migration.LOAD_ORDER
        for prefix in [record_type.format_key()]
        for key in dump
        if key.startswith(prefix)
    }
    omitted_keys = set()
    for key, record_type in record_types.items():
        damaged_keys = [key]  # A changed key leaves its own run without the record, and may hide one of another run.
        try:
            records[key] = record = schema.decode_stored(dump[key], record_type)
            if record.key != key:
                damaged_keys.append(record.key)
                raise ValueError(f"its key was {record.key.decode()}")
        except Exception as error:
            omitted_keys.add(key)
            try:
                for damaged_key in damaged_keys:
                    with contextlib.suppress(ValueError):  # The id in the key is not hexadecimal, so it names no run.
                        damaged_records.add_error(damaged_key, record_type, error)
            except LoadError as load_error:
                raise PreconditionError(f"cannot omit {load_error}; restore an earlier dump") from error
        else:
            if isinstance(record, schema.RunRecord):
                damaged_records.add_run(record)
    frame_set_ids = [record.frame_set_id for record in records.values() if isinstance(record, schema.FrameSetRecord)]
    with contextlib.suppress(LoadError):
        damaged_records.validate_load(frame_set_ids)
    omitted_keys |= {
        key for key in record_types.keys() - omitted_keys if damaged_records.is_skipped(key, record_types[key])
    }
    remainder = {key: value for key, value in dump.items() if key not in omitted_keys}
    for key, record in records.items() if damaged_records.collection_ids else ():
        if isinstance(record, schema.ArchiveRecord):  # An archiver must not take the omitted runs for deleted ones.
            record.deleted_id_bound = min(record.deleted_id_bound, min(damaged_records.collection_ids) - 1)
            remainder[key] = schema.encode_stored(record)
    return update_digest(remainder)


async def read_dump(config: ClusterConfig) -> Dump:
    """Return the records of a member that has them intact, or if there is none, those of any member."""
    async with EtcdStore(config) as store:
        dump = await retry_until_available(store.read_prefix, KEY_PREFIX)
        for member_index in range(len(config.registry_nodes)) if describe_corruption(dump) else ():
            with contextlib.suppress(UnavailableError):
                if not describe_corruption(member_dump := await store.read_prefix(KEY_PREFIX, member_index)):
                    dump = member_dump
                    break
    head = decode_head(dump.get(schema.HEAD_KEY))
    if head is None or head.halt_reason == RESTORE_HALT_REASON:
        raise UnavailableError(RESTORE_HALT_REASON if head else "the registry is empty: no coordinator has run yet")
    return dump


def validate_dump(dump: Dump, file_name: str, registry_ids: Mapping[str, str]) -> None:
    """Refuse a dump that no coordinator would serve. `registry_ids` has the one that each receiver belongs to."""
    registry_id = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head).registry_id
    if registry_ids and registry_id not in registry_ids.values():
        name = min(registry_ids)
        raise PreconditionError(
            f"{file_name} is a dump of registry {registry_id}, but {name} belongs to registry {registry_ids[name]}; "
            "restore a dump of this cluster"
        )
    if describe_corruption(dump) == DIGEST_MISMATCH:
        raise PreconditionError(
            f"{file_name} is a dump of a corrupt registry: {DIGEST_MISMATCH}; restore an earlier dump, or pass "
            "--omit-damaged to accept the records as they are"
        )


def encode_marked_head(dump: Dump) -> bytes:
    """Return the first head of an etcd that is created for the restore of `dump`."""
    dumped_head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    return schema.encode_stored(_create_marked_head(dumped_head, dumped_head.position.epoch + 1))


async def restore_dump(config: ClusterConfig, dump: Dump, seen_epoch: int, force: bool) -> int:
    """Replace the registry, and return its epoch. `seen_epoch` is the highest that any other node reported."""
    dumped_head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
    async with EtcdStore(config) as store:
        stored = await retry_until_available(store.read_prefix, MEMBERSHIP_KEY)
        previous = decode_head((await retry_until_available(store.read_head)).value)
        is_same_registry = previous is not None and previous.registry_id == dumped_head.registry_id
        seen_epoch = max(seen_epoch, dump_epoch := dumped_head.position.epoch)
        if previous and is_same_registry and stored and previous.recovery_epoch > dump_epoch:
            await validate_later_frames(store, dump, dump_epoch)
        dump = _add_members(dump, stored if is_same_registry else {}, config, seen_epoch)
        dumped_head = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head)
        # The membership is written with the mark, so that the repetition of an interrupted restore finds it.
        membership_writes = dict.fromkeys(stored) | {MEMBERSHIP_KEY: dump.get(MEMBERSHIP_KEY)}
        head = await _mark_head(store, dumped_head, seen_epoch, force, membership_writes)
        *first_writes, last_writes = _split_writes(dump)
        for writes in first_writes:
            head = await _write_records(store, head, writes, RESTORE_HALT_REASON)
        return (await _write_records(store, head, last_writes, None)).position.epoch


def _decode_membership(records: Dump) -> schema.MembershipRecord | None:
    """Return an empty record if `records` has none, and None if its record is damaged or has a later format."""
    if MEMBERSHIP_KEY not in records:
        return schema.MembershipRecord(0, [])
    try:
        return schema.decode_stored(records[MEMBERSHIP_KEY], schema.MembershipRecord)
    except (msgspec.DecodeError, RegistryMismatchError, IndexError):
        return None


def list_draining_receivers(dump: Dump) -> list[str]:
    record = _decode_membership(dump)
    return [info.name for info, _ in record.receivers if info.state == ReceiverState.DRAINING] if record else []


def _add_members(dump: Dump, replaced_records: Dump, config: ClusterConfig, seen_epoch: int) -> Dump:
    """Return `dump` with the receivers that only the replaced registry or `config` knows, so that they are awaited.

    It also gets the `superseded_run_ids` of the replaced registry, which every receiver may have missed.
    Its drains are cancelled, because `dump` may predate their cancellation and a retirement is irreversible.
    """
    if (record := _decode_membership(dump)) is None:
        return dump
    replaced = _decode_membership(replaced_records) or schema.MembershipRecord(0, [])
    entries = {entry[0].name: entry for entry in record.receivers}
    for name in list_draining_receivers(dump):
        info, disk_ids = entries[name]
        entries[name] = msgspec.structs.replace(info, state=ReceiverState.ACTIVE), disk_ids
    for info, disk_ids in replaced.receivers:
        is_unknown = info.name not in entries or entries[info.name][1] is None
        if is_unknown and (disk_ids is not None or info.state == ReceiverState.RETIRED):
            entries[info.name] = info, disk_ids
            if info.name in replaced.identities:
                record.identities[info.name] = replaced.identities[info.name]
                record.abandoned_disk_ids[info.name] = replaced.abandoned_disk_ids.get(info.name, [])
    for node in config.receivers:
        entries.setdefault(node.name, (ReceiverInfo(node.name, node.host, node.port, node.domain), []))
    run_ids = merge_superseded_run_ids(record.superseded_run_ids, replaced.superseded_run_ids)
    if not replaced.receivers:  # Its records are lost, so any run may have been superseded, and any receiver has run.
        first_id = (seen_epoch + EPOCH_MARGIN - 1) << ID_COUNTER_BITS  # Unused. A full list stands for all lower ids.
        run_ids = list(range(first_id, first_id + MAX_SUPERSEDED_RUN_COUNT))
        for name, (_, disk_ids) in entries.items():
            boot_id, known_disks = record.identities.get(name, ("", {}))
            if not (disk_ids or known_disks):
                record.identities[name] = boot_id, {UNKNOWN_DISK_ID: ""}
    if (list(entries.values()), run_ids) == (record.receivers, record.superseded_run_ids):
        return dump
    record.superseded_run_ids = run_ids
    if list(entries.values()) != record.receivers:
        record.receivers, record.version = list(entries.values()), 0  # The first coordinator then issues a new version.
    head, value = schema.decode_stored(dump[schema.HEAD_KEY], schema.Head), schema.encode_stored(record)
    if head.digest is not None:  # `update_digest` would also accept the damage of any other record.
        old_hash = hash_record(MEMBERSHIP_KEY, dump[MEMBERSHIP_KEY]) if MEMBERSHIP_KEY in dump else 0
        digest = (head.digest - old_hash + hash_record(MEMBERSHIP_KEY, value)) % DIGEST_MODULUS
        head = msgspec.structs.replace(head, digest=digest)
    return dump | {schema.HEAD_KEY: schema.encode_stored(head), MEMBERSHIP_KEY: value}


def _create_marked_head(dumped_head: schema.Head, epoch: int) -> schema.Head:
    """Return a head that keeps coordinators from taking over. Its digest is that of the complete dump."""
    head = create_first_head(dumped_head, epoch, secrets.token_hex(16), None)
    return msgspec.structs.replace(head, recovery_epoch=epoch, halt_reason=RESTORE_HALT_REASON)


async def _mark_head(
    store: EtcdStore,
    dumped_head: schema.Head,
    seen_epoch: int,
    force: bool,
    membership_writes: dict[bytes, bytes | None],
) -> schema.Head:
    """Delete every record but the membership, and return the head that keeps coordinators from taking over."""
    value = (await retry_until_available(store.read_head)).value
    previous = decode_head(value)
    if not force and not (previous and previous.halt_reason == RESTORE_HALT_REASON):
        runs = await retry_until_available(store.read_prefix, schema.RunRecord.format_key())
        if runs:
            raise PreconditionError(
                f"the registry is not empty (its run count is {len(runs)}), and a restore discards everything since "
                "the dump; save it with `wedgeline registry dump`, then pass --force"
            )
    prefixes = [record_type.format_key() for record_type in migration.LOAD_ORDER]
    prefixes.remove(MEMBERSHIP_KEY)
    while True:  # A transaction that is refused returns the present head.
        previous = decode_head(value)
        epoch = max(seen_epoch, previous.position.epoch if previous else 0) + EPOCH_MARGIN
        head = _create_marked_head(dumped_head, epoch)
        transaction = Transaction(value, schema.encode_stored(head), membership_writes, deleted_prefixes=prefixes)
        value = (await retry_until_available(store.commit_transaction, transaction)).value
        if value == transaction.new_head:
            return head


def _split_writes(dump: Dump) -> list[dict[bytes, bytes | None]]:
    batches: list[dict[bytes, bytes | None]] = [{}]
    byte_count = 0
    for key, value in dump.items():
        if len(batches[-1]) >= BATCH_OPERATION_LIMIT or byte_count >= BATCH_SIZE_LIMIT:
            batches.append({})
            byte_count = 0
        if key != schema.HEAD_KEY:
            batches[-1][key] = value
            byte_count += len(value)
    return batches


async def _write_records(
    store: EtcdStore, head: schema.Head, writes: dict[bytes, bytes | None], halt_reason: str | None
) -> schema.Head:
    position = Position(head.position.epoch, head.position.batch + 1)
    next_head = msgspec.structs.replace(head, position=position, halt_reason=halt_reason)
    transaction = Transaction(schema.encode_stored(head), schema.encode_stored(next_head), writes)
    if (await retry_until_available(store.commit_transaction, transaction)).value != transaction.new_head:
        raise UnavailableError("another `wedgeline registry restore` has started, and replaces this one")
    return next_head
