"""Interrupts, callbacks that exit, and closing a client that is in use."""

import itertools
import subprocess
import sys
import threading
from concurrent.futures import wait

import pytest

import wedgeline
from tests.support import wait_until


def call_with_interrupt(event_index, function, *arguments):
    """Raise KeyboardInterrupt at one of the points where a signal handler can run."""
    event_indexes = itertools.count()

    def interrupt_call(_frame, event, _argument):
        if event in ("call", "c_return") and next(event_indexes) == event_index:
            raise KeyboardInterrupt

    sys.setprofile(interrupt_call)
    try:
        function(*arguments)
    except KeyboardInterrupt:
        return True
    finally:
        sys.setprofile(None)
    return False


def check_call_ends(function):
    thread = threading.Thread(target=function, daemon=True)
    thread.start()
    thread.join(30)
    assert not thread.is_alive()


@pytest.mark.parametrize("earlier_frame_count", [0, 1, 3])
def test_interrupt_anywhere_in_send_frame_loses_no_other_frame(client, earlier_frame_count):
    run = client.create_run(f"interrupt-{earlier_frame_count}", processor="interrupt")
    sender = run.open_sender()
    interruptions = []
    # The path of a frame depends on timing, so one call without an interrupt is not the end.
    for event_index in range(60):
        number = event_index * 10 + earlier_frame_count
        futures = sender.send_frames(event_index * 10, [b"earlier"] * earlier_frame_count)
        interruptions.append(call_with_interrupt(event_index, sender.send_frame, number, b"interrupted"))
        futures.append(sender.send_frame(number + 1, b"later"))
        check_call_ends(sender.flush)
        assert [future.exception(0) for future in futures] == [None] * len(futures)
        status = sender.get_status()
        assert (status.buffered_bytes, status.buffered_frame_count) == (0, 0)
        assert run.read_frame(number) in (None, b"interrupted")
    sender.close()
    assert all(interruptions[:5])
    assert not any(interruptions[-10:])


@pytest.mark.parametrize("is_reported", [False, True])
def test_interrupt_anywhere_in_a_conflicting_send_keeps_the_first_frame(client, is_reported):
    run = client.create_run(f"interrupt-conflict-{is_reported}", processor="interrupt")
    sender = run.open_sender()
    for event_index in itertools.count():
        number = event_index * 10
        sender.send_frame(number, b"first")
        if is_reported:
            sender.flush()
        is_interrupted = call_with_interrupt(event_index, sender.send_frame, number, b"other bytes")
        check_call_ends(sender.flush)
        status = sender.get_status()
        assert (status.buffered_bytes, status.buffered_frame_count) == (0, 0)
        assert run.read_frame(number) == b"first"
        if not is_interrupted:
            break
    with pytest.raises(wedgeline.UnsavedFramesError):
        sender.close()
    assert event_index > 10


@pytest.mark.timeout(120)
@pytest.mark.parametrize("operation", ["call", "read", "write"])
def test_interrupt_anywhere_in_a_request_is_raised_and_blocks_no_later_request(client, operation):
    run = client.create_run(f"interrupt-{operation}", processor=None, attachments={"cell": b"content"})
    pointer, primaries = run.info.attachments["cell"], run.info.primaries
    request, expected = {
        "call": (lambda: client.get_run(run.name).name, run.name),
        "read": (lambda: client.records.read_object(pointer, primaries), b"content"),
        "write": (
            lambda: client.records.write_object(pointer.collection_id, pointer.object_id, b"content", primaries),
            pointer,
        ),
    }[operation]
    interruptions = []
    for event_index in range(600):
        interruptions.append(call_with_interrupt(event_index, request))
        assert request() == expected
        if not any(interruptions[-20:]):
            break
    assert interruptions[0]
    assert not any(interruptions[-20:])


def test_callback_that_exits_does_not_stop_the_sender(client):
    sender = client.create_run("exiting-callback", processor="exiting-callback").open_sender()
    sender_thread = threading.current_thread()
    futures = []
    for number in range(200):
        futures.append(sender.send_frame(number, b"frame"))
        futures[-1].add_done_callback(lambda _: threading.current_thread() is sender_thread or sys.exit(1))
    assert not wait(futures, 30).not_done
    assert sender.send_frame(200, b"frame").exception(30) is None
    sender.close()


def test_closing_the_client_ends_the_threads_of_its_senders(shared_cluster):
    earlier_threads = set(threading.enumerate())
    with wedgeline.connect(shared_cluster.config_path) as client:
        sender = client.create_run("closed-client", processor="closed-client").open_sender()
        sender.send_frame(0, b"frame").result(60)
    wait_until(lambda: set(threading.enumerate()) <= earlier_threads, 30)
    assert isinstance(sender.send_frame(1, b"frame").exception(30), wedgeline.UnavailableError)
    with pytest.raises(wedgeline.UnsavedFramesError):
        sender.close()


def test_lease_of_a_closed_client_raises_unavailable_error(shared_cluster):
    with wedgeline.connect(shared_cluster.config_path) as client:
        run = client.create_run("closed-lease", processor="closed-lease", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        lease = client.claim_wedge("closed-lease", timeout=60)
    with pytest.raises(wedgeline.UnavailableError, match="closed"):
        list(lease.iter_frames())
    with pytest.raises(wedgeline.UnavailableError, match="closed"):
        lease.commit(b"result")


def test_caller_may_release_its_memoryview_after_send_frame(client):
    run = client.create_run("released-view", processor="released-view")
    sender = run.open_sender(timeout=10)
    futures = []
    for number in range(20):
        with memoryview(b"frame %d" % number) as view:
            futures.append(sender.send_frame(number, view))
    assert [future.exception(20) for future in futures] == [None] * 20
    sender.close()
    assert run.read_frame(19) == b"frame 19"


@pytest.mark.parametrize(
    "method",
    ["failover.FailoverPolicy.start_batch", "ledger.FrameLedger.create_report", "streams.StreamSet.send_batch"],
)
def test_internal_error_on_a_thread_of_the_sender_fails_its_frames(client, monkeypatch, method):
    sender = client.create_run(method, processor="internal-error").open_sender()
    monkeypatch.setattr(f"wedgeline.sender.{method}", None)
    numbers = itertools.count()
    error = wait_until(lambda: sender.send_frame(next(numbers), b"frame").exception(20), 20)
    assert "internal error" in str(error)
    with pytest.raises(wedgeline.UnsavedFramesError):
        sender.close()


def test_senders_of_one_client_share_their_threads(client):
    runs = [client.create_run(f"shared-threads-{index}", processor="shared-threads") for index in range(10)]
    senders = [runs[0].open_sender()]
    senders[0].send_frame(1, b"frame").result(60)
    thread_count = threading.active_count()
    senders += [run.open_sender() for run in runs[1:]]
    assert threading.active_count() < thread_count + len(runs) - 1
    for run, sender in zip(runs, senders, strict=True):
        sender.send_frame(0, run.name.encode())
    for run, sender in zip(runs, senders, strict=True):
        sender.close()
        assert run.read_frame(0) == run.name.encode()


@pytest.mark.timeout(120)
def test_first_import_in_an_exit_handler_succeeds():
    script = "import atexit, threading; atexit.register(lambda: print(__import__('wedgeline').connect.__name__))"
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, check=True).stdout == b"connect\n"


@pytest.mark.timeout(120)
@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(
            "atexit.register(send_frame)",
            marks=pytest.mark.skipif(sys.version_info >= (3, 12), reason="An exit handler cannot start a thread"),
        ),
        "threading.Thread(target=lambda: (threading.main_thread().join(), send_frame())).start()",
    ],
)
def test_first_use_after_the_end_of_the_main_thread_saves_a_frame(shared_cluster, statement):
    script = (
        "import atexit, secrets, sys, threading\n"
        "def send_frame():\n"
        "    import wedgeline\n"
        "    run = wedgeline.connect(sys.argv[1]).create_run(secrets.token_hex(8), None)\n"
        "    with run.open_sender() as sender:\n"
        "        sender.send_frame(0, b'frame')\n"
        "    print(bytes(run.read_frame(0)).decode())\n"
    )
    command = [sys.executable, "-c", script + statement, shared_cluster.config_path]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (process.returncode, process.stdout, process.stderr) == (0, "frame\n", "")
