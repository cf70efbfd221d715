"""A malformed argument raises `InvalidRequestError`, and NumPy integers work like Python's."""

import ctypes
import math
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from wedgeline.client import client as client_module
from wedgeline.client.creation import build_run_request, register_run

THREAD_PROGRAM = """
import sys, threading, wedgeline

def use_client(client):
    threading.main_thread().join()
    lease = client.claim_wedge("late-thread")
    lease.commit(b"%d" % len(list(lease.iter_frames())))
    run = client.get_run("late-thread")
    print(run.get_result(0).payload.decode())
    run.delete(force=True)
    print("deleted")

threading.Thread(target=use_client, args=[wedgeline.connect(sys.argv[1])]).start()
"""


def create_nested_list(depth):
    value = []
    for _ in range(depth - 1):
        value = [value]
    return value


def create_finished_run(client, name, frame_count=300):
    run = client.create_run(name, name)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame %d" % number for number in range(frame_count)])
    run.finish()
    return run


def test_malformed_arguments_are_refused(client):
    run = create_finished_run(client, "malformed")
    lease, sender = client.claim_wedge("malformed", lease_duration=600), run.open_sender()
    objects = np.array([b"a", b"b"], object)
    calls = [
        lambda: sender.send_frame(0, objects),
        lambda: sender.send_frame(0, np.zeros(2, [("value", "u2"), ("label", "O")])),
        lambda: sender.send_frames(0, None),
        lambda: sender.report_gaps([2**28], "vetoed"),
        lambda: sender.report_gaps([True, False], "vetoed"),
        lambda: lease.commit(objects),
        lambda: lease.commit(b"", counters=[1]),
        lambda: lease.commit(b"", timeout="1"),
        lambda: lease.release(ValueError()),
        lambda: run.finish(300.0),
        lambda: run.finish(reason=1),
        lambda: run.get_status(timeout=math.nan),
        lambda: run.get_status("all"),
        lambda: run.get_result("0"),
        lambda: run.get_result(0.0),
        lambda: run.get_wedge_history(-1),
        lambda: run.read_frame(1.0),
        lambda: run.iter_frames([1, "2"]),
        lambda: list(run.iter_results(after=-1)),
        lambda: run.set_priority("high"),
        lambda: run.wait_until_complete("long"),
        lambda: run.open_sender(partition=(0, 2)),
        lambda: run.open_sender(buffer_bytes="1GiB"),
        lambda: run.reprocess("malformed-2", metadata=[1]),
        lambda: wedgeline.Partition(0, 2.0),
        lambda: wedgeline.Stage("a", "p", attachments=[1]),
        lambda: client.claim_wedge(None),
        lambda: client.claim_wedge("malformed", timeout="1"),
        lambda: client.create_run("malformed-2", ""),
        lambda: client.create_run("malformed-2", "p", wedge_size=1.5),
        lambda: client.create_run("malformed-2", "p", wedge_size="x"),
        lambda: client.create_run("malformed-2", "p", expected_frame_count=-1),
        lambda: client.create_run("malformed-2", "p", attachments=[b"a"]),
        lambda: client.create_run("malformed-2", "p", image_format=(1, 2)),
        lambda: client.create_run("malformed-2", "p", metadata={"a": create_nested_list(200)}),
        lambda: client.create_run("malformed-2", "p", metadata={"a": create_nested_list(100_000)}),
    ]
    for call in calls:
        with pytest.raises(wedgeline.InvalidRequestError):
            call()
    sender.close()
    lease.commit(b"result")
    assert run.read_frame(0) == b"frame 0"


def test_numpy_integers_and_infinite_timeouts_work(client):
    metadata = {"count": np.uint8(255), "nested": create_nested_list(199)}
    run = client.create_run("numpy", "numpy", np.uint8(200), metadata, {"a": b"a"}, timeout=math.inf)
    assert client.get_run("numpy").metadata == metadata
    for index in (np.uint8(0), np.uint8(1)):
        partition = wedgeline.Partition(index, np.uint8(2), np.uint8(200))
        with run.open_sender(np.int32(2**31 - 1), partition=partition, timeout=math.inf) as sender:
            sender.send_frames(np.uint8(200) * index, [np.zeros(1, [("Offset", "u2")])] * 200)
    run.finish(np.int16(400))
    assert run.read_frame(np.uint8(255), timeout=math.inf) == bytes(2)
    for _ in range(2):
        client.claim_wedge("numpy", timeout=math.inf).commit(b"result", timeout=math.inf)
    assert run.wait_until_complete(math.inf).is_complete
    assert run.get_status(np.uint8(255), timeout=math.inf).is_complete
    assert [result.cursor for result in run.iter_results(np.uint8(1), timeout=math.inf)] == [2]


def test_send_frames_takes_a_ctypes_array(client):
    run = client.create_run("ctypes-frames", None)
    with run.open_sender() as sender:
        sender.send_frames(0, (ctypes.c_uint8 * 2 * 2)((1, 2), (3, 4)))
    assert [frame.payload for frame in run.iter_frames(range(2))] == [b"\1\2", b"\3\4"]


def test_stored_metadata_beyond_the_depth_limit_blocks_no_command(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        metadata_json = b'{"a":' + b"[" * 5000 + b"]" * 5000 + b"}"
        request = msgspec.structs.replace(build_run_request("nested", None, 100, {}, None), metadata_json=metadata_json)
        register_run(client.registry, client.records, request, {}, 60)
        assert "nested" in run_cli("run", "list", cluster=cluster).stdout
        run_cli("run", "delete", "nested", "--force", cluster=cluster)
        assert client.list_runs() == []


def test_client_works_on_a_thread_that_outlives_the_main_thread(shared_cluster, client):
    create_finished_run(client, "late-thread", 100)
    command = [sys.executable, "-c", THREAD_PROGRAM, shared_cluster.config_path]
    assert subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=120).stdout == "100\ndeleted\n"


def test_claim_with_a_request_key_waits_for_its_timeout_or_its_cancellation(client, monkeypatch):
    monkeypatch.setattr(client_module, "MAX_WAIT_SECONDS", 0.1)
    start_time = time.monotonic()
    assert client.claim_wedge("keyed", timeout=1, request_key="first") is None
    assert time.monotonic() - start_time >= 0.85
    with ThreadPoolExecutor(1) as executor:
        claim = executor.submit(client.claim_wedge, "keyed", timeout=120, request_key="second")
        while not claim.done():
            client.cancel_claim("second")
            time.sleep(0.05)
        assert claim.result() is None
    assert time.monotonic() - start_time < 120


def test_each_reason_of_a_gap_is_shown_or_refused(client):
    run = client.create_run("gap-reasons", None)
    with run.open_sender() as sender:
        for number in range(200):
            sender.report_gaps([number], f"veto {number}")
        with pytest.raises(wedgeline.InvalidRequestError, match="200 distinct reasons"):
            sender.report_gaps([200], "veto 200")
        sender.report_gaps([201], "veto 0")
    reasons = {gap.first_frame: gap.reason for gap in run.get_status().gaps if gap.first_frame != 200}
    assert reasons == {number: f"veto {number}" for number in range(200)} | {201: "veto 0"}


@pytest.mark.parametrize(
    ("frame_numbers", "expected_numbers"),
    [
        ([2, 9, 19], [2, 9, 19]),
        ((19, 2, 2, 5, 200_000), [2, 19, 200_000]),
        (np.array([200_000, 3]), [3, 200_000]),
        (range(1, 20, 4), [1, 9, 13, 17]),
        (range(18, 10**12), [18, 19, 200_000]),
        ([], []),
    ],
)
def test_iter_frames_takes_any_collection_of_numbers(client, frame_numbers, expected_numbers):
    run = client.create_run(f"selection-{uuid.uuid4().hex}", None)
    with run.open_sender() as sender:
        for number in {*range(20), 200_000} - {5}:
            sender.send_frame(number, b"%d" % number)
    frames = [(frame.number, frame.payload) for frame in run.iter_frames(frame_numbers)]
    assert frames == [(number, b"%d" % number) for number in expected_numbers]
