"""Damage stays local: whatever has a surviving copy is readable after other records have lost all of theirs."""

import contextlib
import re
import signal

import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.packing import start_packing
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_INLINE_RESULT_SIZE
from wedgeline.protocol.records import compute_checksum, pack_rows
from wedgeline.registry.schema import FORMAT_VERSION
from wedgeline.rpc.connection_pool import receive_reply


def create_payload(number):
    return b"<frame %d>" % number


def create_result(wedge_index):
    """Return a result that is too large to be inline, so that it is a record of its own on the receivers."""
    return (b"<result %d>" % wedge_index).ljust(MAX_INLINE_RESULT_SIZE + 1)


def corrupt_every_copy(cluster, pattern):
    """Flip a bit in each match of `pattern` on the receivers' disks, where a record can be more than once."""
    copy_count = 0
    for receiver in cluster.config.receivers:
        for path in (
            path for directory in receiver.data_directories for path in directory.rglob("*") if path.is_file()
        ):
            with path.open("r+b") as file:
                for match in re.finditer(pattern, file.read(4 << 20), re.DOTALL):
                    file.seek(match.start())
                    file.write(bytes([match[0][0] ^ 1]))
                    copy_count += 1
    assert copy_count >= 2


@pytest.mark.usefixtures("default_registry_timeout")
def test_lost_table_frame_and_result_block_nothing_else(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2, cluster_settings={"pack_delay": "1h"})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=50)  # Its frame table is too large to be inline.
        with run.open_sender() as sender:
            sender.send_frames(0, map(create_payload, range(150)))
        run.finish()
        for _ in range(3):
            lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
            lease.commit(create_result(lease.wedge_index))
        start_packing(cluster)
        wait_until(lambda: run.get_status().is_packed)
        # Both caches must be empty before any copy is corrupt, or repair restores the first one found from the other.
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
            cluster.start_node(name)
        # A part starts with the format version and the MessagePack header of its table. The first one holds frame 0.
        row = pack_rows([(0, len(create_payload(0)), compute_checksum(create_payload(0)))])
        corrupt_every_copy(cluster, re.escape(bytes([FORMAT_VERSION])) + b"\xc5.." + re.escape(row))
        corrupt_every_copy(cluster, create_payload(1))
        corrupt_every_copy(cluster, b"<result 1>")
        for node in cluster.get_nodes():
            if node.role == "coordinator":  # Empties the cache of parts.
                cluster.signal_node(node.name, signal.SIGKILL)
                cluster.start_node(node.name)
        wait_until(lambda: all(receiver.is_up for receiver in client.get_status().receivers))
        run_cli("verify", "run", "--timeout", "60s", cluster=cluster, expected_status=1)
        wait_until(lambda: (status := run.get_status()).lost_frame_count and status.lost_result_wedges == [1])

        assert not run.get_status().is_complete
        with pytest.raises(wedgeline.IncompleteRunError, match="results of wedges 1 "):
            run.wait_until_complete(timeout=1)
        frames, results = [], []
        with pytest.raises(wedgeline.UnavailableError, match="frame 1 "):
            frames.extend(frame.payload for frame in run.iter_frames(range(150)))
        with pytest.raises(wedgeline.UnavailableError, match=r"result of wedge 1 .* after=2 "):
            results.extend(result.payload for result in run.iter_results())
        assert results == [create_result(0)]
        results.extend(result.payload for result in run.iter_results(after=2))
        assert frames == [create_payload(number) for number in (0, *range(2, 150))]
        assert results == [create_result(0), create_result(2)]
        for kind in ("frames", "results"):
            run_cli("export", kind, "run", tmp_path / kind, "--allow-incomplete", cluster=cluster, expected_status=3)
        assert (tmp_path / "results").read_bytes() == create_result(0) + create_result(2)

        with run.open_sender() as sender:
            sender.send_frames(0, map(create_payload, range(150)))
        assert run.read_frame(1) == create_payload(1)


def count_corrupt_copies(client, receiver, collection_id):
    """Have only `receiver` verify its copies, as `verify` does, and return how many of them it has quarantined."""

    def scan_collection(connection):
        connection.send_message(data.VerifyCollection(collection_id))
        steps = [receive_reply(connection, data.VerifyProgress)]
        while not steps[-1].is_done:
            steps.append(receive_reply(connection, data.VerifyProgress))
        return sum(len(records.decode_numbers()) for step in steps for records in step.corrupt)

    return client.records.connections.run_exchange(receiver, 60, scan_collection, client.registry.registry_id)


def test_frame_that_is_corrupt_on_every_disk_is_repaired_from_a_cache_between_two_scans(create_cluster):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=2)
        with run.open_sender() as sender:
            sender.send_frames(0, map(create_payload, range(2)))
        corrupt_every_copy(cluster, create_payload(1))
        for receiver in client.registry.get_membership().receivers:
            assert count_corrupt_copies(client, receiver, run.info.frame_set_id) == 1
            wait_until(lambda name=receiver.name: count_intact_copies(cluster, name, create_payload(1)))
            wait_until(lambda: not run.get_status().under_replicated_frame_count)
        assert run.get_status().lost_frame_count == 0
        run_cli("verify", "run", cluster=cluster)


def count_intact_copies(cluster, receiver_name, payload):
    (receiver,) = (receiver for receiver in cluster.config.receivers if receiver.name == receiver_name)
    copy_count = 0
    for path in (path for directory in receiver.data_directories for path in directory.glob("*.segment")):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            copy_count += file.read(4 << 20).count(payload)
    return copy_count


@contextlib.contextmanager
def create_run_with_unnoticed_losses(create_cluster, is_other_receiver_down):
    """Frame 1 and the result of wedge 1 are corrupt on both receivers."""
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=2)
        with run.open_sender() as sender:
            sender.send_frames(0, map(create_payload, range(8)))
        for _ in range(4):
            lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
            lease.commit(create_result(lease.wedge_index))
        for name in ("receiver-0", "receiver-1"):  # Empties their caches.
            cluster.signal_node(name, signal.SIGKILL)
            cluster.start_node(name)
        if is_other_receiver_down:
            name = cluster.add_receiver()
            wait_until(lambda: sum(receiver.is_up for receiver in client.get_status().receivers) == 3)
            cluster.signal_node(name, signal.SIGKILL)
        wait_until(lambda: sum(receiver.is_up for receiver in client.get_status().receivers) == 2)
        corrupt_every_copy(cluster, create_payload(1))
        corrupt_every_copy(cluster, b"<result 1>")
        yield run


def list_payloads_before_error(iterator, message):
    payloads = []
    with pytest.raises(wedgeline.UnavailableError, match=message):
        payloads.extend(record.payload for record in iterator)
    return payloads


@pytest.mark.usefixtures("default_registry_timeout")
@pytest.mark.parametrize("is_other_receiver_down", [False, True])
def test_iterator_that_finds_a_loss_yields_the_intact_records_first(create_cluster, is_other_receiver_down):
    with create_run_with_unnoticed_losses(create_cluster, is_other_receiver_down) as run:
        frames = list_payloads_before_error(run.iter_frames(range(8), timeout=8), "frame 1 of run")
        assert frames == [create_payload(number) for number in range(8) if number != 1]
        if is_other_receiver_down:  # It might return with the result, which a later cursor would then skip.
            assert list_payloads_before_error(run.iter_results(timeout=8), "object") == [create_result(0)]
        else:
            assert list_payloads_before_error(run.iter_results(timeout=8), "after=2 ") == [create_result(0)]
            assert [result.payload for result in run.iter_results(2)] == [create_result(2), create_result(3)]
