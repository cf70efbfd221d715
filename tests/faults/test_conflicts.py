"""Two versions of one frame after a registry restore, on real receivers."""

import contextlib
import signal
from unittest import mock

import pytest

from tests.faults import test_archive
from tests.faults.test_archive import create_frame, send_frames
from tests.faults.test_archive_files import is_on_receiver, release_run, stop_archiver, wait_until_archived
from tests.support import run_cli, wait_until
from wedgeline.cluster import backup
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol import data
from wedgeline.protocol.records import EPOCH_MARGIN, ID_COUNTER_BITS, Series, compute_checksum, pack_rows
from wedgeline.rpc.connection_pool import receive_reply
from wedgeline.transport.connection import Connection

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver

OTHER_PAYLOAD = b"other bytes"


def restore_with_unreported_version(cluster, run, dump_path):
    """Store `OTHER_PAYLOAD` as frame 3 of a later session while no coordinator can drop it, then restore the dump."""
    names = [node.name for node in cluster.get_nodes() if node.name.startswith("coordinator")]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    wait_until(lambda: not any(node.pid for node in cluster.get_nodes() if node.name in names))
    series = Series(run.info.frame_set_id, run.info.run_id + (EPOCH_MARGIN // 2 << ID_COUNTER_BITS))
    table = pack_rows([(3, len(OTHER_PAYLOAD), compute_checksum(OTHER_PAYLOAD))])
    for receiver in cluster.config.receivers:
        with contextlib.closing(Connection.open(receiver, cluster.config.load_credential(), 120)) as connection:
            connection.send_message(data.OpenWriteStream(is_copy=True))
            connection.send_message(data.WriteBatch(1, series, table), [OTHER_PAYLOAD])
            assert receive_reply(connection, data.CopyOutcome).failure is None
    with mock.patch.object(backup, "ADOPTION_TIMEOUT", 0):  # No coordinator can pass the epoch to the receivers yet.
        backup.restore_registry(cluster.config, dump_path, force=True)
    for name in names:
        cluster.start_node(name)


def list_conflicting_frames(run):
    return [(frame.number, frame.payload) for frame in run.iter_conflicting_frames()]


def test_other_version_is_read_and_moved_to_a_new_run(cluster, client, tmp_path):
    run = client.create_run("run", None, 5, attachments={"cell": b"P 1"})
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    send_frames(run, range(5))
    restore_with_unreported_version(cluster, run, tmp_path / "dump")
    wait_until(lambda: run.get_status().conflicting_frames)
    assert list_conflicting_frames(run) == [(3, create_frame(3))]
    send_frames(run, [5])

    run_cli("run", "resolve", "run", "other", cluster=cluster)
    other_run = client.get_run("other")
    assert (run.read_frame(3), other_run.read_frame(3)) == (OTHER_PAYLOAD, create_frame(3))
    status = other_run.get_status()
    assert (status.saved_frame_count, status.blocking_frame_count, other_run.attachments["cell"]) == (1, 0, b"P 1")
    assert (run.get_status().conflicting_frames, list_conflicting_frames(run)) == ([], [])


@pytest.mark.parametrize("is_released", [True, False])
def test_archived_version_replaces_an_unreported_one(cluster, client, archive, start_archiver, tmp_path, is_released):
    run = client.create_run("run", None, 5)
    run_cli("registry", "dump", tmp_path / "dump", cluster=cluster)
    archiver = start_archiver("--release")
    send_frames(run, range(5))
    run.finish()
    wait_until_archived(run)
    if is_released:
        release_run(client, run)
        wait_until(lambda: not any(is_on_receiver(client, run, number) for number in range(5)))
    stop_archiver(client, archiver)
    restore_with_unreported_version(cluster, run, tmp_path / "dump")
    wait_until(lambda: run.get_status().saved_frame_count == (1 if is_released else 5))

    start_archiver("--release")
    run.finish(timeout=120)
    wait_until_archived(run)
    wait_until(lambda: list_conflicting_frames(run) == [(3, OTHER_PAYLOAD)])
    frames = {number: create_frame(number) for number in range(5)}
    assert {frame.number: frame.payload for frame in run.iter_frames(range(5))} == frames
    assert [dict(iter_intact_frames(path)) for path in archive.glob("run/run_data_*")] == [frames]
