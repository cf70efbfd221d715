"""The main job through the Python interface."""

import random
import secrets
import threading
import time

import numpy as np
import pytest

import wedgeline
from wedgeline.protocol.limits import MAX_FRAME_SIZE


def create_payload(number, size=1000):
    return random.Random(number).randbytes(size)


@pytest.fixture
def create_run(client):
    def create(**options):
        name = f"run-{secrets.token_hex(4)}"
        return client.create_run(name, processor=name, **options)

    return create


def send_frames(run, numbers, size=1000, **options):
    with run.open_sender(**options) as sender:
        futures = [sender.send_frame(number, create_payload(number, size)) for number in numbers]
    assert all(future.result(0) is None for future in futures)


def process_wedges(client, run, size=1000):
    """Commit every claimable wedge, and return their indexes."""
    indexes = []
    while lease := client.claim_wedge(run.processor, timeout=0):
        frames = [(frame.number, frame.payload) for frame in lease.iter_frames()]
        assert frames == [(number, create_payload(number, size)) for number in lease.frame_numbers]
        lease.commit(b"wedge %d" % lease.wedge_index)
        indexes.append(lease.wedge_index)
    return indexes


def list_gaps(run):
    return [(gap.first_frame, gap.last_frame) for gap in run.get_status().gaps]


@pytest.mark.parametrize(("frame_count", "wedge_count"), [(0, 0), (1, 1), (99, 1), (100, 1), (101, 2), (601, 7)])
def test_each_wedge_gets_one_result(client, create_run, frame_count, wedge_count):
    run = create_run()
    send_frames(run, range(frame_count))
    run.finish(frame_count=frame_count)
    assert process_wedges(client, run) == list(range(wedge_count))
    status = run.wait_until_complete(timeout=60)
    assert (status.saved_frame_count, status.wedge_count, status.watermark) == (frame_count, wedge_count, wedge_count)
    results = list(run.iter_results(follow=True))
    assert [result.payload for result in results] == [b"wedge %d" % index for index in range(wedge_count)]
    for index, result in enumerate(results):
        assert list(run.iter_results(after=result.cursor)) == results[index + 1 :]
    assert run.get_result(wedge_count) is None
    assert run.read_frame(frame_count) is None


def test_frames_from_one_byte_to_the_limit(create_run):
    sizes = [1, 2, 4095, 4096, 8191, 8192, 65_536, 524_288, 9_000_000, MAX_FRAME_SIZE]
    payloads = [np.random.default_rng(size).bytes(size) for size in sizes]
    run = create_run()
    with run.open_sender(timeout=120) as sender:
        sender.send_frames(0, payloads)
        for payload in (b"", bytes(MAX_FRAME_SIZE + 1)):
            with pytest.raises(wedgeline.InvalidRequestError, match="size of a frame"):
                sender.send_frame(len(sizes), payload)
    assert [frame.payload for frame in run.iter_frames(range(100))] == payloads
    run.delete(force=True)


def test_out_of_order_and_duplicate_sends(client, create_run):
    run = create_run()
    numbers = [*range(250), *range(0, 250, 3)]
    random.Random(1).shuffle(numbers)
    send_frames(run, numbers)
    send_frames(run, range(240, 300))
    assert run.get_status().saved_frame_count == 300
    assert process_wedges(client, run) == [0, 1, 2]


@pytest.mark.parametrize("stage", ["in flight", "reported", "next session"])
def test_conflicting_duplicate_is_refused(create_run, stage):
    run = create_run()
    sender = run.open_sender()
    original = sender.send_frame(5, b"original")
    if stage == "reported":
        sender.flush()
    elif stage == "next session":
        sender.close()
        sender = run.open_sender()
    with pytest.raises(wedgeline.FrameConflictError, match="frame 5"):
        sender.send_frame(5, b"modified").result(60)
    assert sender.send_frame(5, b"original").result(60) is original.result(60) is None
    with pytest.raises(wedgeline.UnsavedFramesError) as raised:
        sender.close()
    assert raised.value.ranges == [range(5, 6)]
    assert run.read_frame(5) == b"original"


def test_watermark_waits_at_a_gap_until_it_is_filled(client, create_run):
    run = create_run()
    send_frames(run, [number for number in range(400) if number not in (150, 151, 199)])
    run.finish(frame_count=400)
    assert process_wedges(client, run) == [0, 2, 3]
    assert list_gaps(run) == [(150, 151), (199, 199)]
    assert run.wait_until_complete(timeout=60, allow_gaps=True).watermark == 1
    assert run.get_result(1) is None
    with pytest.raises(wedgeline.IncompleteRunError, match="150-151, 199"):
        run.wait_until_complete(timeout=60)
    send_frames(run, [150, 151, 199])
    assert process_wedges(client, run) == [1]
    assert run.wait_until_complete(timeout=60).watermark == 4


def test_stale_commit_is_refused_and_winning_commit_can_be_repeated(client, create_run):
    run = create_run()
    send_frames(run, range(100))
    stale = client.claim_wedge(run.processor, lease_duration=0.2)
    winner = client.claim_wedge(run.processor, timeout=60, lease_duration=120)
    assert winner.token > stale.token
    with pytest.raises(wedgeline.StaleTokenError):
        stale.commit(b"stale")
    assert run.get_result(0) is None
    winner.commit(b"winner")
    winner.commit(b"winner")
    with pytest.raises(wedgeline.InvalidRequestError, match="different bytes"):
        winner.commit(b"second thoughts")
    for operation in (stale.renew, lambda: stale.commit(b"stale"), lambda: stale.commit(b"other")):
        with pytest.raises(wedgeline.StaleTokenError):
            operation()
    assert [(result.token, result.payload) for result in run.iter_results()] == [(winner.token, b"winner")]


def test_empty_result_and_attachments(client, create_run):
    attachments = {"geometry": b"clen = 0.1", "empty": b"", "mask": create_payload(0, 3_000_000)}
    run = create_run(wedge_size=1, metadata={"sample": "lysozyme"}, attachments=attachments)
    send_frames(run, [0])
    client.claim_wedge(run.processor).commit(b"", counters={"hits": np.int64(3)})
    reopened = client.get_run(run.name)
    assert (reopened.metadata, dict(reopened.attachments)) == ({"sample": "lysozyme"}, attachments)
    assert (reopened.get_result(0).payload, reopened.get_status().counters) == (b"", {"hits": 3})


def test_several_senders_share_a_run(client, create_run):
    run = create_run()
    partitions = [wedgeline.Partition(index, 3, block_size=7) for index in range(3)]
    with run.open_sender(partition=partitions[0]) as holder:
        with pytest.raises(wedgeline.PartitionHeldError):
            run.open_sender()
        with pytest.raises(wedgeline.InvalidRequestError, match="outside"):
            holder.send_frame(7, b"x")
    threads = [
        threading.Thread(target=send_frames, args=(run, [n for n in range(300) if n in p]), kwargs={"partition": p})
        for p in partitions
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert sorted(process_wedges(client, run)) == [0, 1, 2]


def test_caller_may_reuse_its_buffer(create_run):
    run, buffer = create_run(), np.zeros(50_000, np.uint16)
    with run.open_sender() as sender:
        for number in range(50):
            buffer[:] = number
            sender.send_frame(number, buffer)
    assert all(
        frame.payload == np.full(50_000, frame.number, np.uint16).tobytes() for frame in run.iter_frames(range(50))
    )
    assert run.get_status().saved_frame_count == 50


def test_refused_frames_become_gaps(create_run):
    run, payload = create_run(), create_payload(0, 1_000_000)
    sender = run.open_sender(buffer_bytes=2_000_000, on_overflow="refuse")
    futures = sender.send_frames(0, [payload] * 200)
    with pytest.raises(wedgeline.UnsavedFramesError) as raised:
        sender.close()
    refused = [n for n, future in enumerate(futures) if isinstance(future.exception(0), wedgeline.FrameRefusedError)]
    run.finish()
    status = run.get_status()
    assert refused == [number for numbers in raised.value.ranges for number in numbers]
    assert refused == [number for gap in status.gaps for number in range(gap.first_frame, gap.last_frame + 1)]
    assert all("buffer is full" in gap.reason for gap in status.gaps)
    assert status.saved_frame_count == 200 - len(refused)


def test_blocking_sender_stays_within_its_buffer(create_run):
    run, payload = create_run(), create_payload(0, 1_000_000)
    with run.open_sender(buffer_bytes=3_000_000) as sender:
        for number in range(50):
            sender.send_frame(number, payload)
            assert sender.get_status().buffered_bytes <= 3_000_000
    assert run.get_status().saved_frame_count == 50


def test_finishing_a_run_with_frames_in_flight(client, create_run):
    run = create_run()
    sender, futures = run.open_sender(), []
    finisher = threading.Thread(target=run.finish)
    while finisher.ident is None or finisher.is_alive():
        futures.append(sender.send_frame(len(futures), create_payload(len(futures))))
        if len(futures) == 150:
            futures[-1].result(60)
            finisher.start()
        time.sleep(0.001)
    futures.append(sender.send_frame(len(futures), b"too late"))
    with pytest.raises(wedgeline.UnsavedFramesError, match="is finished"):
        sender.close()
    status = run.get_status()
    assert [future.exception(0) is None for future in futures] == [n < status.frame_count for n in range(len(futures))]
    assert status.saved_frame_count == status.frame_count >= 150
    process_wedges(client, run)
    assert run.wait_until_complete(timeout=60).is_complete


def test_run_drains_while_its_sealed_sender_is_still_open(client, create_run):
    run = create_run()
    with run.open_sender() as sender:
        sender.send_frame(0, create_payload(0)).result(60)
        run.finish()
        assert process_wedges(client, run) == [0]
        assert run.wait_until_complete(timeout=60).watermark == 1


@pytest.mark.parametrize("name", ["", "../x", "a b", "-rf", "x" * 129, "a\n", None])
def test_invalid_run_name_is_refused(client, name):
    with pytest.raises(wedgeline.InvalidRequestError, match="run name"):
        client.create_run(name, processor="p")


def test_invalid_arguments_are_refused(client, create_run):
    run = create_run()
    with pytest.raises(wedgeline.RunExistsError):
        client.create_run(run.name, processor="p")
    with pytest.raises(wedgeline.RunNotFoundError):
        client.get_run("absent")
    for options in ({"wedge_size": 0}, {"metadata": {"a": object()}}, {"metadata": {"a": "x" * 70_000}}):
        with pytest.raises(wedgeline.InvalidRequestError):
            create_run(**options)
    with run.open_sender() as sender:
        for number, payload in ((-1, b"x"), (2**40, b"x"), (1.5, b"x"), (0, "text"), (0, np.zeros((4, 4))[:, 0])):
            with pytest.raises(wedgeline.InvalidRequestError):
                sender.send_frame(number, payload)
        sender.send_frame(np.int64(9), b"x")
    with pytest.raises(wedgeline.InvalidRequestError):
        run.finish(frame_count=9)
    assert run.read_frame(9) == b"x"


@pytest.mark.parametrize("as_list", [False, True])
def test_consecutive_small_frames_stop_at_the_first_invalid_one(create_run, as_list):
    run = create_run()
    with run.open_sender(partition=wedgeline.Partition(0, 2, block_size=1500)) as sender:
        for first_frame, payloads, message in (
            (0, [b"%d" % number for number in range(2000)], "frame 1500 is outside"),
            (3000, [b"3000", memoryview(b"3001"), b"", b"3003"], "size of a frame"),
        ):
            with pytest.raises(wedgeline.InvalidRequestError, match=message):
                sender.send_frames(first_frame, payloads if as_list else iter(payloads))
    frames = [(frame.number, frame.payload) for frame in run.iter_frames(range(4000))]
    assert frames == [(number, b"%d" % number) for number in (*range(1500), 3000, 3001)]
