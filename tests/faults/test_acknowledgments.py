"""Conditions of an acknowledgment that no client history on one machine shows."""

import concurrent.futures
import contextlib
import sys

import wedgeline
from tests.support import wait_until
from wedgeline.client.connection_pool import receive_reply
from wedgeline.errors import SessionSealedError
from wedgeline.protocol import data
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.transport.connection import Connection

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
    cluster = create_cluster(receiver_count=2)
    names = ["receiver-0", "receiver-1"]
    cluster.stop()
    cluster.receiver_command = [sys.executable, "-c", GATED_RECEIVER_PROGRAM, str(tmp_path), "receiver", "serve"]
    cluster.start()
    with wedgeline.connect(cluster.config_path) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        run = client.create_run("run", processor="run", wedge_size=1)
        with run.open_sender(timeout=120) as sender:
            for number, name in enumerate(names):
                check_operation_waits_for_sync(tmp_path / name, lambda number=number: sender.send_frame(number, b"a"))
                lease = client.claim_wedge("run", timeout=60, lease_duration=120)
                check_operation_waits_for_sync(tmp_path / name, lambda lease=lease: executor.submit(lease.commit, b"b"))


def test_receiver_refuses_frames_of_an_ended_session(shared_cluster, client):
    def write_frame():
        config = shared_cluster.config
        with contextlib.closing(Connection.open(config.receivers[0], config.load_credential(), 30)) as connection:
            connection.send_message(data.OpenWriteStream(is_copy=True))
            connection.send_message(data.WriteBatch(1, series, pack_rows([(0, 1, compute_checksum(b"a"))])), [b"a"])
            return receive_reply(connection, data.CopyOutcome).failure

    run = client.create_run("ended-session", processor="ended-session")
    with run.open_sender() as sender:
        series = Series(run.info.frame_set_id, sender._session.session_id)
        sender.send_frame(0, b"a").result(60)
        assert write_frame() is None
    failure = wait_until(write_frame, interval=0.2, description="the refusal of the ended session")
    assert isinstance(failure.to_error(), SessionSealedError)
