"""An older dump undoes a deletion or a finish, the run takes frames, and a newer dump is restored."""

import signal

import pytest

import wedgeline
from tests.faults.test_recovery_evidence import wipe_registry
from tests.support import wait_until
from wedgeline.cluster.backup import dump_registry, restore_registry

pytestmark = pytest.mark.timeout(300)

JOURNAL_PATH = "journal/bug-newer-dump-excludes-later-frames.md"
NO_REFUSAL_MARK = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=JOURNAL_PATH)
NO_EVIDENCE_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason=JOURNAL_PATH)


def send_frame(run, number):
    with run.open_sender() as sender:
        sender.send_frame(number, b"frame %d" % number)


def restore_older_dump(cluster, client, directory, operation):
    """Return the run, which has no frame in either dump, and is deleted or finished in `newer.dump`."""
    run = client.create_run("run", None)
    dump_registry(cluster.config, directory / "older.dump", force=False)
    if operation == "delete":
        run.delete(force=True)
    else:
        run.finish(frame_count=1)
    dump_registry(cluster.config, directory / "newer.dump", force=False)
    restore_registry(cluster.config, directory / "older.dump", force=True)
    return client.get_run("run")


def wait_for_saved_frame(client):
    wait_until(lambda: any(run.get_status().saved_frame_count for run in client.list_runs()))


@pytest.mark.parametrize(
    ("operation", "effect"), [("delete", "erase"), pytest.param("finish", "hide", marks=NO_REFUSAL_MARK)]
)
def test_restore_refuses_a_dump_that_excludes_later_frames(create_cluster, tmp_path, operation, effect):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = restore_older_dump(cluster, client, tmp_path, operation)

        def assert_refusal():
            with pytest.raises(wedgeline.PreconditionError, match=f"has run run as .* would {effect} those frames"):
                restore_registry(cluster.config, tmp_path / "newer.dump", force=True)

        with run.open_sender() as sender:
            sender.send_frame(1, b"frame 1")
            wait_for_saved_frame(client)
            assert_refusal()
        assert_refusal()
        restore_registry(cluster.config, tmp_path / "older.dump", force=True)
        wait_for_saved_frame(client)
        assert_refusal()  # The adopted frame has no session record.
        assert run.read_frame(1) == b"frame 1"
        while runs := client.list_runs():
            runs[0].delete(force=True)
        restore_registry(cluster.config, tmp_path / "newer.dump", force=True)
        assert [run.name for run in client.list_runs()] == ([] if operation == "delete" else ["run"])


@pytest.mark.parametrize("operation", ["delete", "finish"])
def test_restore_accepts_a_newer_dump_that_excludes_no_frame(create_cluster, tmp_path, operation):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = restore_older_dump(cluster, client, tmp_path, operation)
        if operation == "finish":
            send_frame(run, 0)
        for _ in range(2):
            restore_registry(cluster.config, tmp_path / "newer.dump", force=True)
            assert [run.name for run in client.list_runs()] == ([] if operation == "delete" else ["run"])
        if operation == "finish":
            wait_for_saved_frame(client)
            assert run.read_frame(0) == b"frame 0"


@NO_EVIDENCE_MARK
def test_restore_keeps_later_frames_that_the_replaced_registry_has_not_adopted(create_cluster, tmp_path):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        send_frame(restore_older_dump(cluster, client, tmp_path, "delete"), 0)
        cluster.signal_node("receiver-1", signal.SIGKILL)  # Adoption needs two copies.
        for name in ("older.dump", "newer.dump"):
            restore_registry(cluster.config, tmp_path / name, force=True)
        cluster.start_node("receiver-1")
        wait_for_saved_frame(client)
        assert client.list_runs()[0].read_frame(0) == b"frame 0"


@NO_EVIDENCE_MARK
@pytest.mark.parametrize("operation", ["delete", "finish"])
def test_restore_on_empty_disks_keeps_later_frames(create_cluster, tmp_path, operation):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = restore_older_dump(cluster, client, tmp_path, operation)
        for number in range(2):
            send_frame(run, number)
        wipe_registry(cluster)
        restore_registry(cluster.config, tmp_path / "newer.dump", force=False)
        wait_for_saved_frame(client)
        (run,) = client.list_runs()
        assert run.get_status().frame_count in (None, 2)
        wait_until(lambda: run.get_status().saved_frame_count == 2)
        assert run.read_frame(1) == b"frame 1"
