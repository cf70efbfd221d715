"""Reads the Raft log in an etcd data directory, and commits its last entries, without running etcd.

A WAL file is a sequence of frames: a little-endian 64-bit word, a `Record` and padding. The low 56 bits of the word are
the record's size; if the top bit is set, the next-lower byte's low 3 bits are the padding's size. Each record carries
the CRC-32C of all record data so far, and each file starts with a record that repeats the previous file's last CRC.
A snapshot file holds its own CRC-32C, and the membership and the cluster version as JSON.
"""

import itertools
import json
import os
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
import msgspec
from aetcd.rpc import rpc_pb2
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError

from wedgeline.cluster.etcd_binary import Version, parse_version
from wedgeline.cluster.launch_policy import LogSummary
from wedgeline.errors import RegistryMismatchError
from wedgeline.registry.schema import HEAD_KEY, Head, SkipRecord, decode_stored

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = range(1, 6)
_CONFIGURATION_ENTRY = 1
_ADD_VOTER, _REMOVE_MEMBER, _UPDATE_MEMBER, _ADD_LEARNER = range(4)
_WORD_SIZE = 8
_UNDECIDED_VERSION = (3, 0, 0)  # A new cluster records this version until its leader has reached every member.
_VERSION_PATH = b"/0/version"
_EXAMINED_TRANSACTION_COUNT = 5000


def _define_message(name: str, numbers: Iterable[int] = (), **fields: type) -> Any:
    """Return a protobuf class whose fields are unsigned integers or bytes. Without `numbers`, they count from 1."""
    file = descriptor_pb2.FileDescriptorProto(name=name)
    message = file.message_type.add(name=name)
    for number, (field_name, field_type) in zip(numbers or range(1, len(fields) + 1), fields.items(), strict=True):
        wire_type = "TYPE_UINT64" if field_type is int else "TYPE_BYTES"
        message.field.add(name=field_name, number=number, type=wire_type, label="LABEL_OPTIONAL")
    pool = descriptor_pool.DescriptorPool()
    pool.Add(file)
    return message_factory.GetMessageClass(pool.FindMessageTypeByName(name))


_Record = _define_message("Record", type=int, crc=int, data=bytes)
_Metadata = _define_message("Metadata", member_id=int)
_Entry = _define_message("Entry", type=int, term=int, index=int, data=bytes)
_HardState = _define_message("HardState", term=int, vote=int, commit=int)
_SnapshotMark = _define_message("SnapshotMark", index=int, term=int)
_ConfigurationChange = _define_message("ConfigurationChange", id=int, type=int, member_id=int, context=bytes)
_SnapshotFile = _define_message("SnapshotFile", crc=int, data=bytes)
_Snapshot = _define_message("Snapshot", data=bytes)
# The data of an ordinary entry is an `InternalRaftRequest`. Up to etcd 3.5, the cluster version is set by a request of
# the older API instead, whose first four fields are these.
_RaftRequest = _define_message("InternalRaftRequest", (6, 1300), transaction=bytes, version_change=bytes)
_VersionChange = _define_message("ClusterVersionSetRequest", version=bytes)
_StoreRequest = _define_message("Request", id=int, method=bytes, path=bytes, value=bytes)


class _Frame(NamedTuple):
    record: Any
    path: Path
    end_offset: int


class _Transaction(NamedTuple):
    entry_index: int
    expected_head: bytes  # The expected head is empty for the transaction that creates a registry.
    new_head: bytes


class _Member(NamedTuple):
    peer_url: str
    is_voter: bool


def _encode_frame(record: Any) -> bytes:
    encoded: bytes = record.SerializeToString()
    padding_size = -len(encoded) % _WORD_SIZE
    word = len(encoded) | ((0x80 | padding_size) << 56 if padding_size else 0)
    return word.to_bytes(_WORD_SIZE, "little") + encoded + bytes(padding_size)


def _iter_frames(etcd_directory: Path) -> Iterator[_Frame]:
    """Yield frames up to the first that is torn or corrupt, or that follows missing data."""
    crc = 0
    for path in sorted(etcd_directory.glob("member/wal/*.wal")):
        with path.open("rb") as file:
            file_size = os.fstat(file.fileno()).st_size
            while word := int.from_bytes(file.read(_WORD_SIZE), "little"):
                size = word & (1 << 56) - 1
                try:
                    record = _Record.FromString(file.read(min(size, file_size)))
                except DecodeError:
                    return
                if record.type != _CRC_RECORD:
                    crc = google_crc32c.extend(crc, record.data)
                elif not crc:  # etcd has purged the files before the first.
                    crc = record.crc
                if crc != record.crc or not record.type:
                    return
                yield _Frame(record, path, file.seek(word >> 56 & 7, os.SEEK_CUR))


def _read_snapshot(path: Path) -> tuple[dict[int, _Member], Version] | None:
    """Return the members and the cluster version, or None if the file is missing or corrupt."""
    try:
        snapshot_file = _SnapshotFile.FromString(path.read_bytes())
    except (FileNotFoundError, DecodeError):
        return None
    if not snapshot_file.data or snapshot_file.crc != google_crc32c.value(snapshot_file.data):
        return None
    cluster = json.loads(_Snapshot.FromString(snapshot_file.data).data)["Root"]["Children"]["0"]["Children"]
    members = {}
    for member_id, node in cluster["members"]["Children"].items():
        attributes = json.loads(node["Children"]["raftAttributes"]["Value"])
        members[int(member_id, 16)] = _Member(attributes["peerURLs"][0], not attributes.get("isLearner"))
    return members, parse_version(cluster["version"]["Value"]) if "version" in cluster else ()


def _apply_change(members: dict[int, _Member], change: Any) -> None:
    """A learner that etcd refused when it applied the entry is added too. It is never promoted."""
    if change.type == _REMOVE_MEMBER:
        members.pop(change.member_id, None)
        return
    context = json.loads(change.context)
    if change.type != _UPDATE_MEMBER and not context.get("isPromote"):
        members[change.member_id] = _Member(context["peerURLs"][0], change.type == _ADD_VOTER)
    elif member := members.get(change.member_id):
        fields = {"peer_url": context["peerURLs"][0]} if change.type == _UPDATE_MEMBER else {"is_voter": True}
        members[change.member_id] = member._replace(**fields)


def _get_voters(members: dict[int, _Member]) -> dict[str, int]:
    return {member.peer_url: member_id for member_id, member in members.items() if member.is_voter}


def _parse_transaction(entry_index: int, data: bytes) -> _Transaction | None:
    """Return None unless the entry is a transaction whose last operation writes the head, as the registry's do."""
    request = rpc_pb2.TxnRequest.FromString(_RaftRequest.FromString(data).transaction)
    if not request.success or (put := request.success[-1].request_put).key != HEAD_KEY:
        return None
    expected_head = next((comparison.value for comparison in request.compare if comparison.key == HEAD_KEY), b"")
    return _Transaction(entry_index, expected_head, put.value)


def _parse_cluster_version(data: bytes) -> Version | None:
    """Return the cluster version that the entry sets, or None if it is another kind of entry."""
    if change := _RaftRequest.FromString(data).version_change:
        return parse_version(_VersionChange.FromString(change).version.decode())
    request = _StoreRequest.FromString(data)
    return parse_version(request.value.decode()) if (request.method, request.path) == (b"PUT", _VERSION_PATH) else None


def _decode_head(value: bytes) -> Head | None:
    try:
        return decode_stored(value, Head)
    except (IndexError, msgspec.DecodeError, RegistryMismatchError):
        return None


def _summarize_transactions(
    transactions: Iterable[_Transaction],
) -> tuple[Head | None, Head | None, list[Head], list[SkipRecord]]:
    """Return the `head`, `newest_head`, `epoch_heads` and `skips` of a `LogSummary`, from the successful transactions.

    The log does not record outcomes, and it also has refused transactions: those of deposed coordinators, and those of
    another registry, whose coordinators use the same addresses. But each successful one expects the head that the
    previous one wrote, so they form one chain. A coordinator stops at its first refusal, so that chain is the longest.
    """
    chains: dict[bytes, list[_Transaction]] = {}  # Each chain is keyed by the head that it writes last.
    for transaction in transactions:
        chain = chains.pop(transaction.expected_head, [])
        if len(chain) >= len(chains.get(transaction.new_head, [])):  # A late duplicate must not shorten a chain.
            chain.append(transaction)
            chains[transaction.new_head] = chain
    if not chains:
        return None, None, [], []
    chain = max(chains.values(), key=len)
    confirmed_heads = [_decode_head(transaction.expected_head) for transaction in chain]
    heads_by_epoch = {head.position.epoch: head for head in confirmed_heads if head}
    newest_head = _decode_head(chain[-1].new_head)
    skips = [
        SkipRecord(earlier.position.epoch, earlier.position.batch, later.position.batch)
        for earlier, later in itertools.pairwise([*confirmed_heads, newest_head])
        if earlier and later and later.position.epoch == earlier.position.epoch
        if later.position.batch > earlier.position.batch + 1
    ]
    return confirmed_heads[-1], newest_head, list(heads_by_epoch.values()), skips


def read_log_summary(etcd_directory: Path) -> LogSummary | None:
    """Return None if the directory holds no log, or none that etcd could start from."""
    try:
        return _read_log_summary(etcd_directory)
    except (DecodeError, ValueError, KeyError):
        return None


def _read_log_summary(etcd_directory: Path) -> LogSummary | None:
    member_id = commit_index = 0
    transactions = deque[_Transaction](maxlen=_EXAMINED_TRANSACTION_COUNT)
    first_index, last_position = 1, (0, 0)  # The WAL holds every entry in this range.
    snapshots: list[tuple[int, int]] = []
    changes: list[tuple[int, Any]] = []
    versions: dict[int, Version] = {}  # Each version is keyed by the index of the entry that sets it.
    for record, _, _ in _iter_frames(etcd_directory):
        if record.type == _ENTRY_RECORD:
            entry = _Entry.FromString(record.data)
            if not first_index <= entry.index <= last_position[1] + 1:
                first_index = entry.index
                transactions.clear()  # The leader has sent a snapshot, so their chain does not lead to the last head.
            last_position = (entry.term, entry.index)
            while changes and changes[-1][0] >= entry.index:  # An entry replaces those at and after its index.
                changes.pop()
            while transactions and transactions[-1].entry_index >= entry.index:
                transactions.pop()
            versions.pop(entry.index, None)
            if entry.type == _CONFIGURATION_ENTRY:
                changes.append((entry.index, _ConfigurationChange.FromString(entry.data)))
            elif transaction := _parse_transaction(entry.index, entry.data):
                transactions.append(transaction)
            elif version := _parse_cluster_version(entry.data):
                versions[entry.index] = version
        elif record.type == _STATE_RECORD:
            commit_index = _HardState.FromString(record.data).commit
        elif record.type == _METADATA_RECORD:
            member_id = _Metadata.FromString(record.data).member_id
        elif record.type == _SNAPSHOT_RECORD:
            mark = _SnapshotMark.FromString(record.data)
            snapshots.append((mark.term, mark.index))
    if not member_id:
        return None

    # etcd starts from the newest valid snapshot that the WAL both names and commits.
    members: dict[int, _Member] = {}
    snapshot_index = 0
    for term, index in sorted(snapshots, reverse=True):
        path = etcd_directory / f"member/snap/{term:016x}-{index:016x}.snap"
        if index <= commit_index and (snapshot := _read_snapshot(path)):
            members, versions[index] = snapshot
            snapshot_index = index
            if (term, index) > last_position:
                last_position = (term, index)
                transactions.clear()
            break
    if first_index > snapshot_index + 1 or commit_index > last_position[1]:
        return None  # Entries are missing, so the voters are unknown.
    configurations = [_get_voters(members)]
    for index, change in changes:
        if index > snapshot_index:
            _apply_change(members, change)
            if index <= commit_index:
                configurations.clear()
            configurations.append(_get_voters(members))
    cluster_version = versions.get(max((index for index in versions if index <= commit_index), default=0), ())
    if cluster_version == _UNDECIDED_VERSION:
        cluster_version = ()
    configurations = [voters for voters in configurations if voters]
    return LogSummary(member_id, last_position, configurations, cluster_version, *_summarize_transactions(transactions))


def commit_whole_log(etcd_directory: Path, summary: LogSummary) -> None:
    """Append a Raft state that commits every entry. etcd must not be running.

    `--force-new-cluster` discards the entries after the stored commit index. etcd does not sync that index, so it
    trails the acknowledged writes.
    """
    term = summary.position[0]
    for frame in _iter_frames(etcd_directory):
        if frame.record.type == _STATE_RECORD:
            term = max(term, _HardState.FromString(frame.record.data).term)
    data = _HardState(term=term + 1, vote=0, commit=summary.position[1]).SerializeToString()
    record = _Record(type=_STATE_RECORD, crc=google_crc32c.extend(frame.record.crc, data), data=data)
    with frame.path.open("r+b") as file:
        file.truncate(frame.end_offset)
        file.seek(frame.end_offset)
        file.write(_encode_frame(record))
        file.flush()
        os.fsync(file.fileno())
