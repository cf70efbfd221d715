"""Damaged etcd directories. The tests of the launch guard cover those that a real etcd writes."""

import itertools
import json

import google_crc32c
import pytest
from aetcd.rpc import rpc_pb2
from google.protobuf.wrappers_pb2 import BytesValue

from wedgeline.cluster import etcd_log
from wedgeline.cluster.etcd_log import commit_whole_log, read_log_summary
from wedgeline.protocol.messages import Position
from wedgeline.registry.schema import HEAD_KEY, Head, SkipRecord, encode_stored

TERM = 2
VOTERS = {f"https://host-{member_id}": member_id for member_id in (1, 2, 3)}


class LogWriter:
    """Writes the log of member 1. Entries 1 to 3 add the voters."""

    def __init__(self, directory):
        self.directory, self.segment_paths, self.snapshot_paths = directory, [], []
        self.crc = self.last_index = 0
        for name in ("wal", "snap"):
            (directory / "member" / name).mkdir(parents=True)
        self.start_segment()
        self.append_record(etcd_log._SNAPSHOT_RECORD, etcd_log._SnapshotMark(index=0, term=0))
        for url, member_id in VOTERS.items():
            self.append_change(etcd_log._ADD_VOTER, member_id, peerURLs=[url])
        self.append_entries(7)

    def append_record(self, record_type, message=None):
        data = message.SerializeToString() if message else b""
        self.crc = google_crc32c.extend(self.crc, data)
        with self.segment_paths[-1].open("ab") as file:
            file.write(etcd_log._encode_frame(etcd_log._Record(type=record_type, crc=self.crc, data=data)))

    def start_segment(self):
        name = f"{len(self.segment_paths):016x}-{self.last_index + 1:016x}.wal"
        self.segment_paths.append(self.directory / "member/wal" / name)
        self.append_record(etcd_log._CRC_RECORD)
        self.append_record(etcd_log._METADATA_RECORD, etcd_log._Metadata(member_id=1))

    def append_entries(self, count, is_committed=True, **fields):
        for _ in range(count):
            self.last_index += 1
            self.append_record(etcd_log._ENTRY_RECORD, etcd_log._Entry(term=TERM, index=self.last_index, **fields))
        if is_committed:
            self.append_record(etcd_log._STATE_RECORD, etcd_log._HardState(term=TERM, commit=self.last_index))

    def append_change(self, change_type, member_id, is_committed=True, **context):
        change = etcd_log._ConfigurationChange(
            type=change_type, member_id=member_id, context=json.dumps(context).encode()
        )
        self.append_entries(1, is_committed, type=etcd_log._CONFIGURATION_ENTRY, data=change.SerializeToString())

    def append_transaction(self, expected_head, new_head, is_committed=True):
        request = rpc_pb2.TxnRequest()
        request.compare.add(key=HEAD_KEY, target="VALUE", result="EQUAL", value=encode_stored(expected_head))
        request.success.add(request_put={"key": HEAD_KEY, "value": encode_stored(new_head)})
        # The transaction is field 6 of an `InternalRaftRequest`. A `BytesValue` supplies the size after that tag.
        data = b"\x32" + BytesValue(value=request.SerializeToString()).SerializeToString()[1:]
        self.append_entries(1, is_committed, data=data)

    def save_snapshot(self):
        members = {
            f"{member_id:x}": {"Children": {"raftAttributes": {"Value": json.dumps({"peerURLs": [url]})}}}
            for url, member_id in VOTERS.items()
        }
        store = {"Root": {"Children": {"0": {"Children": {"members": {"Children": members}}}}}}
        data = etcd_log._Snapshot(data=json.dumps(store).encode()).SerializeToString()
        path = self.directory / f"member/snap/{TERM:016x}-{self.last_index:016x}.snap"
        path.write_bytes(etcd_log._SnapshotFile(crc=google_crc32c.value(data), data=data).SerializeToString())
        self.snapshot_paths.append(path)
        self.append_record(etcd_log._SNAPSHOT_RECORD, etcd_log._SnapshotMark(index=self.last_index, term=TERM))

    def get_state(self):
        summary = read_log_summary(self.directory)
        return summary and (summary.position[1], summary.configurations)


@pytest.fixture
def log(tmp_path):
    return LogWriter(tmp_path)


def test_torn_record_ends_the_log_and_a_dump_commits_what_precedes_it(log):
    log.append_change(etcd_log._REMOVE_MEMBER, 3, is_committed=False)
    log.append_entries(1, is_committed=False, data=b"x" * 100)
    log.segment_paths[0].write_bytes(log.segment_paths[0].read_bytes()[:-50])
    remaining_voters = {url: member_id for url, member_id in VOTERS.items() if member_id != 3}
    assert log.get_state() == (11, [VOTERS, remaining_voters])
    commit_whole_log(log.directory, read_log_summary(log.directory))
    assert log.get_state() == (11, [remaining_voters])


def test_missing_segment_ends_the_log(log):
    for _ in range(2):
        log.start_segment()
        log.append_entries(10)
    assert log.get_state() == (30, [VOTERS])
    log.segment_paths[1].unlink()
    assert log.get_state() == (10, [VOTERS])


@pytest.mark.parametrize(
    "damage", [lambda data: data.replace(b"host-2", b"host-6"), lambda data: data[:-9], bytes.upper]
)
def test_corrupt_snapshot_gives_way_to_an_older_one(log, damage):
    log.start_segment()
    for _ in range(2):
        log.append_entries(10)
        log.save_snapshot()
    log.segment_paths[0].unlink()
    log.snapshot_paths[1].write_bytes(damage(log.snapshot_paths[1].read_bytes()))
    assert log.get_state() == (30, [VOTERS])


@pytest.mark.parametrize("entry_count", [0, 10])
def test_log_whose_start_is_in_a_missing_snapshot_is_unreadable(log, entry_count):
    log.last_index = 5000  # The leader sent a snapshot.
    log.save_snapshot()
    log.append_entries(entry_count)
    assert log.get_state() == (5000 + entry_count, [VOTERS])
    log.snapshot_paths[0].unlink()
    assert log.get_state() is None


def test_purged_log_without_its_snapshot_is_unreadable(log):
    log.start_segment()
    log.append_entries(10)
    log.save_snapshot()
    log.segment_paths[0].unlink()
    assert log.get_state() == (20, [VOTERS])
    log.snapshot_paths[0].unlink()
    assert log.get_state() is None


def test_update_changes_the_peer_url_of_a_voter(log):
    log.append_change(etcd_log._UPDATE_MEMBER, 3, peerURLs=["https://moved"])
    assert log.get_state() == (11, [{"https://host-1": 1, "https://host-2": 2, "https://moved": 3}])


def test_cluster_version_is_the_last_committed_one(log):
    log.append_entries(1, data=b"\x08\x80\x01\x12\x03PUT\x1a\x0a/0/version\x22\x053.0.0\x28\x00")
    assert read_log_summary(log.directory).cluster_version == ()
    log.append_entries(1, data=b"\x08\x81\x01\x12\x03PUT\x1a\x0a/0/version\x22\x053.5.0\x28\x00")
    log.append_entries(1, is_committed=False, data=b"\xa2\x06\x03\x08\x81\x01\xa2\x51\x07\x0a\x053.6.0")
    assert read_log_summary(log.directory).cluster_version == (3, 5, 0)
    log.append_entries(1)
    assert read_log_summary(log.directory).cluster_version == (3, 6, 0)


def create_head(epoch, batch, **fields):
    return Head("registry", Position(epoch, batch), 0, "writer", "node", **fields)


@pytest.mark.parametrize(
    "refused_heads",
    [
        (create_head(1, 2, generation=5), create_head(2, 0, generation=5)),
        (create_head(50, 7), create_head(50, 8)),
        (create_head(2, 7, generation=9), create_head(2, 8, generation=9)),
    ],
    ids=["late takeover", "earlier registry", "later registry"],
)
def test_refused_transaction_does_not_change_the_newest_head(log, refused_heads):
    heads = [create_head(1, 1, generation=5), create_head(1, 2, generation=5)]
    heads.append(create_head(1, 3, generation=5, halt_reason="a rollback " * 30))
    for expected_head, new_head in (heads[:2], heads[1:], refused_heads, heads[1:], heads[:2]):
        log.append_transaction(expected_head, new_head)
    summary = read_log_summary(log.directory)
    assert [summary.head, summary.newest_head] == heads[1:]


def test_transaction_that_a_later_leader_has_replaced_does_not_count(log):
    log.append_transaction(create_head(1, 1), create_head(1, 2))
    log.append_transaction(create_head(1, 2), create_head(1, 3), is_committed=False)
    log.last_index -= 1
    log.append_transaction(create_head(1, 2), create_head(2, 0))
    assert read_log_summary(log.directory).newest_head == create_head(2, 0)


def test_summary_has_the_last_confirmed_head_of_each_epoch(log):
    heads = [create_head(*position) for position in [(1, 1), (1, 2), (2, 0), (3, 0), (3, 1), (3, 2)]]
    for expected_head, new_head in itertools.pairwise(heads):
        log.append_transaction(expected_head, new_head)
    assert read_log_summary(log.directory).epoch_heads == [heads[1], heads[2], heads[4]]


def test_summary_has_the_skipped_ranges_of_batch_numbers(log):
    heads = [create_head(*position) for position in [(1, 1), (1, 2), (1, 50), (2, 70), (2, 71), (2, 73)]]
    for expected_head, new_head in itertools.pairwise(heads):
        log.append_transaction(expected_head, new_head)
    assert read_log_summary(log.directory).skips == [SkipRecord(1, 2, 50), SkipRecord(2, 71, 73)]


def test_transactions_before_a_snapshot_from_the_leader_do_not_count(log):
    for batch in range(3):
        log.append_transaction(create_head(1, batch), create_head(1, batch + 1))
    log.last_index = 5000
    log.save_snapshot()
    log.append_entries(0)
    assert read_log_summary(log.directory).newest_head is None
    log.append_transaction(create_head(1, 4990), create_head(1, 4991))
    assert read_log_summary(log.directory).newest_head == create_head(1, 4991)
