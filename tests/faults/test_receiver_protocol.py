"""Rules of the data protocol that no client history on one machine shows reliably."""

import concurrent.futures
import contextlib
import sys

import wedgeline
from tests.support import wait_until
from tests.support.receivers import connect_to_receiver
from wedgeline.errors import SessionSealedError
from wedgeline.protocol import data
from wedgeline.protocol.limits import MAX_INLINE_RESULT_SIZE
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.rpc.connection_pool import receive_reply

# A receiver whose fdatasync blocks while the file DIRECTORY/NAME exists. Arguments: DIRECTORY receiver serve ...
GATED_RECEIVER_PROGRAM = """
import os, pathlib, sys, time
from wedgeline.cli.main import main

gate_path, fdatasync = pathlib.Path(sys.argv.pop(1), sys.argv[sys.argv.index("--name") + 1]), os.fdatasync

def sync_after_gate(descriptor):
    while gate_path.exists():
        gate_path.with_suffix(".blocked").touch()
        time.sleep(0.02)
    fdatasync(descriptor)

os.fdatasync = sync_after_gate
main()
"""

# receiver-0 flips a bit in each payload that it sends to a reader, after its own verification.
CORRUPTING_RECEIVER_PROGRAM = """
import sys
from wedgeline.cli.main import main
from wedgeline.receiver import reads

send_from_memory = reads._send_from_memory

def send_corrupt_payloads(connection, reply, payloads, *arguments):
    if "receiver-0" in sys.argv:
        payloads = [bytes([payload[0] ^ 1]) + bytes(payload[1:]) for payload in payloads]
    return send_from_memory(connection, reply, payloads, *arguments)

reads._send_from_memory = send_corrupt_payloads
main()
"""


def start_cluster(create_cluster, receiver_program, *arguments):
    cluster = create_cluster(receiver_count=2)
    cluster.stop()
    cluster.receiver_command = [sys.executable, "-c", receiver_program, *map(str, arguments), "receiver", "serve"]
    cluster.start()
    return cluster


def write_frame(cluster, series):
    """Write frame 1 to receiver-0 directly, and return the failure or None."""
    with contextlib.closing(connect_to_receiver(cluster.config, timeout=120)) as connection:
        connection.send_message(data.OpenWriteStream(is_copy=True))
        connection.send_message(data.WriteBatch(1, series, pack_rows([(1, 1, compute_checksum(b"a"))])), [b"a"])
        return receive_reply(connection, data.CopyOutcome).failure


def check_operation_waits_for_sync(gate_path, start_operation):
    blocked_path = gate_path.with_suffix(".blocked")
    blocked_path.unlink(missing_ok=True)
    gate_path.touch()
    try:
        future = start_operation()
        wait_until(lambda: blocked_path.exists() or future.done())
        concurrent.futures.wait([future], 1)
        assert not future.done(), f"acknowledged before fdatasync returned on {gate_path.name}: {future.exception()}"
    finally:
        gate_path.unlink()
    future.result(60)


def test_acknowledgment_waits_for_fdatasync_of_each_copy(create_cluster, tmp_path):
    result = bytes(MAX_INLINE_RESULT_SIZE + 1)
    cluster = start_cluster(create_cluster, GATED_RECEIVER_PROGRAM, tmp_path)
    with wedgeline.connect(cluster.config_path) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        run = client.create_run("run", processor="run", wedge_size=1)
        with run.open_sender(timeout=120) as sender:
            for number, name in enumerate(["receiver-0", "receiver-1"]):
                check_operation_waits_for_sync(tmp_path / name, lambda number=number: sender.send_frame(number, b"a"))
                lease = client.claim_wedge("run", timeout=60, lease_duration=120)
                check_operation_waits_for_sync(
                    tmp_path / name, lambda lease=lease: executor.submit(lease.commit, result)
                )


def test_receiver_refuses_frames_of_an_ended_session(shared_cluster, client):
    run = client.create_run("ended-session", processor="ended-session")
    with run.open_sender() as sender:
        series = Series(run.info.frame_set_id, sender._driver.core.session_id)
        sender.send_frame(0, b"a").result(60)
        assert write_frame(shared_cluster, series) is None
    failure = wait_until(
        lambda: write_frame(shared_cluster, series), 30, interval=0.2, description="the refusal of the ended session"
    )
    assert isinstance(failure.to_error(), SessionSealedError)


def test_session_that_ends_during_fdatasync_gets_no_acknowledgment(create_cluster, tmp_path):
    def is_refused_before_sync():
        """A write that the receiver admits blocks in fdatasync instead."""
        return concurrent.futures.wait([executor.submit(write_frame, cluster, series)], 1).done

    cluster, gate_path = start_cluster(create_cluster, GATED_RECEIVER_PROGRAM, tmp_path), tmp_path / "receiver-0"
    with wedgeline.connect(cluster.config_path) as client, concurrent.futures.ThreadPoolExecutor(64) as executor:
        run = client.create_run("run", processor="run")
        try:
            with run.open_sender() as sender:
                series = Series(run.info.frame_set_id, sender._driver.core.session_id)
                sender.send_frame(0, b"a").result(60)
                gate_path.touch()
                outcome = executor.submit(write_frame, cluster, series)
                wait_until(gate_path.with_suffix(".blocked").exists)
            wait_until(is_refused_before_sync)
        finally:
            gate_path.unlink(missing_ok=True)
        failure = outcome.result(60)
    assert failure, "acknowledged after the end of the session"
    assert isinstance(failure.to_error(), SessionSealedError)


def test_reader_rejects_a_copy_that_is_corrupted_in_transit(create_cluster):
    cluster = start_cluster(create_cluster, CORRUPTING_RECEIVER_PROGRAM)
    payloads = [bytes([number]) * 600_000 for number in range(6)]  # One stripe each, so both receivers are primaries.
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with run.open_sender(timeout=120) as sender:
            sender.send_frames(0, payloads)
        corrupt_numbers = [number for number, payload in enumerate(payloads) if run.read_frame(number) != payload]
    assert not corrupt_numbers, "read with corrupt bytes"
