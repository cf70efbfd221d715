"""Finishing, exclusion, hit frames, pausing and store-only runs, through the public interfaces."""

import secrets
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from wedgeline.cli.frame_numbers import parse_frame_numbers
from wedgeline.protocol import control
from wedgeline.sender.driver import SenderDriver


@pytest.fixture
def name():
    return f"control-{secrets.token_hex(4)}"


def send_frames(run, numbers, **options):
    with run.open_sender(**options) as sender:
        for number in numbers:
            sender.send_frame(number, b"frame %d" % number)


def mark_hits(wedge):
    for frame in wedge.iter_frames():
        if frame.number in (2, 7):
            wedge.hit_frames.add(np.int64(frame.number))
    if wedge.wedge_index == 1:
        wedge.hit_frames.update([])
    return repr((list(wedge.frame_numbers), list(wedge.excluded_frames))).encode()


def test_acknowledged_frame_is_read_at_once_by_another_client(shared_cluster, client, name):
    run = client.create_run(name, name)
    with wedgeline.connect(shared_cluster.config_path) as reader, run.open_sender() as sender:
        reader_run = reader.get_run(name)
        for number in range(0, 10, 2):
            sender.send_frame(number, b"even").result(60)
            assert reader_run.read_frame(number) == b"even"
            sender.send_frame(number + 1, b"odd").result(60)
            assert [frame.number for frame in reader_run.iter_frames(range(200_000))] == list(range(number + 2))
        assert reader_run.read_frame(10) is None


def test_finish_inside_the_with_block_keeps_the_buffered_frames(client, name):
    run = client.create_run(name, None)
    with run.open_sender() as sender:
        sender.send_frames(0, [bytes(100_000)] * 300)
        run.finish()
    assert run.wait_until_complete(60).saved_frame_count == 300


@pytest.mark.parametrize("thread_count", [1, 3])
def test_partitioned_senders_need_no_coordination(shared_cluster, client, name, thread_count):
    def send_partition(index):
        with wedgeline.connect(shared_cluster.config_path) as own_client:
            run = own_client.create_run(name, None, attachments={"geometry": b"1"}, exist_ok=True)
            send_frames(run, range(index, 30, 3), partition=wedgeline.Partition(index, 3))
            run.finish()

    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(send_partition, range(3)))
    status = client.get_run(name).wait_until_complete(60)
    assert (status.frame_count, status.saved_frame_count) == (30, 30)


@pytest.mark.parametrize(
    "change",
    [
        {"processor": "b"},
        {"wedge_size": 5},
        {"metadata": {}},
        {"attachments": {"a": b"2"}},
        {"expected_frame_count": 1},
    ],
)
def test_exist_ok_refuses_a_run_with_other_parameters(client, name, change):
    parameters = {"processor": "a", "metadata": {"x": 1, "y": 2}, "attachments": {"a": b"1"}}
    run = client.create_run(name, **parameters)
    assert client.create_run(name, **parameters | {"metadata": {"y": 2, "x": 1}}, exist_ok=True).info == run.info
    with pytest.raises(wedgeline.RunExistsError, match=next(iter(change))):
        client.create_run(name, **parameters | change, exist_ok=True)


def test_worker_processes_wedges_without_excluded_frames_and_commits_hits(shared_cluster, client, name):
    processor = "tests.integration.test_run_control:mark_hits"
    run = client.create_run(name, processor, wedge_size=4)
    send_frames(run, set(range(10)) - {1})
    run.finish()
    with pytest.raises(wedgeline.InvalidRequestError, match="boolean mask"):
        run.exclude_frames([True, False], "mask")
    run_cli("run", "pause", name, cluster=shared_cluster)
    assert client.claim_wedge(processor, timeout=0) is None
    output = run_cli("run", "exclude", name, "--gaps", "--frames", "7-8", cluster=shared_cluster).stdout
    assert "3 excluded frames: 1, 7-8" in output
    run_cli("run", "resume", name, cluster=shared_cluster)
    run_cli("worker", "--processor", processor, "--exit-when-idle", cluster=shared_cluster)
    assert run.wait_until_complete(60).completed_frame_count == 7
    results = sorted(run.iter_results(), key=lambda result: result.wedge_index)
    assert [(result.payload, result.excluded_frames, result.hit_frames) for result in results] == [
        (b"([0, 2, 3], [1])", [1], [2]),
        (b"([4, 5, 6], [7])", [7], []),
        (b"([9], [8])", [8], None),
    ]


def test_hit_frame_outside_the_lease_is_refused_and_the_commit_can_be_repeated(client, name):
    run = client.create_run(name, name, wedge_size=3)
    send_frames(run, range(3))
    run.exclude_frames([1], "crashes the processor")
    lease = client.claim_wedge(name, lease_duration=600)
    assert (lease.frame_numbers, lease.excluded_frames) == ([0, 2], [1])
    for hit_frames in ([1], [-1], [0.5], 2):
        with pytest.raises(wedgeline.InvalidRequestError, match="hit_frames"):
            lease.commit(b"result", hit_frames=hit_frames)
    lease.commit(b"result", hit_frames=np.array([2, 0]))
    assert run.get_result(0).hit_frames == [0, 2]


@pytest.mark.parametrize("text", ["", "1,", "a", "5-3", "-1", "1-2-3", "0-999999999"])
def test_invalid_list_of_frame_numbers_is_refused(text):
    with pytest.raises(wedgeline.InvalidRequestError, match="--frames"):
        parse_frame_numbers("--frames", text)


def test_wedge_with_a_reported_gap_is_processed_while_the_sender_is_open(client, name):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    with run.open_sender() as sender:
        sender.send_frames(1, [b"frame"] * 6)
        sender.report_gaps([0], "UDP packets lost")
        lease = client.claim_wedge(name, timeout=60)
        assert (list(lease.frame_numbers), lease.excluded_frames) == ([1, 2, 3], [0])
        lease.commit(b"result")
    run.finish(8)
    client.claim_wedge(name, timeout=60).commit(b"result")
    exclusions = run.wait_until_complete(timeout=60).excluded_frames
    assert [(gap.first_frame, gap.reason) for gap in exclusions] == [(0, "UDP packets lost"), (7, "no sender saved it")]
    with pytest.raises(wedgeline.RunExistsError, match="differs in on_gap"):
        client.create_run(name, name, wedge_size=4, exist_ok=True)
    with pytest.raises(wedgeline.InvalidRequestError, match="on_gap is 'skip', expected 'wait' or 'exclude'"):
        client.create_run(name, name, on_gap="skip")


@pytest.mark.timeout(120)
def test_close_of_the_first_sender_excludes_its_unsent_frames_if_it_opened_after_the_finish(client, name):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    run.finish(4)
    send_frames(run, [0, 1, 3])
    assert run.get_status().excluded_frame_count == 1
    assert client.claim_wedge(name, timeout=60).excluded_frames == [2]


def has_declared_count(run):
    status = run.get_status()
    return status.is_finished and not status.is_frame_count_uncertain


def test_optional_frames_of_a_sender_that_opened_after_the_finish_are_processed_from_its_successor(client, name):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    run.finish(4)
    send_frames(run, range(2))
    with run.open_sender() as sender:
        assert client.claim_wedge(name, timeout=0) is None
        sender.send_frame(2, b"frame")
    assert client.claim_wedge(name, timeout=60).excluded_frames == [3]


@pytest.mark.parametrize("has_reopened_session", [False, True])
def test_sender_that_exits_by_an_exception_after_the_finish_excludes_no_frame(client, name, has_reopened_session):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    with pytest.raises(FileNotFoundError), run.open_sender() as sender:
        sender.send_frame(0, b"frame 0").result()
        run.finish(4)
        if has_reopened_session:
            sender.send_frame(1, b"frame 1").result()
        raise FileNotFoundError
    send_frames(run, range(4))
    assert run.get_status().excluded_frame_count == 0
    assert client.claim_wedge(name, timeout=60).excluded_frames == []


@pytest.mark.timeout(300)
def test_partition_sender_that_exits_by_an_exception_after_the_finish_excludes_no_frame(client, name):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    with run.open_sender(partition=wedgeline.Partition(1, 2)) as other_sender:
        for number in (1, 3):
            other_sender.send_frame(number, b"frame").result()
        with pytest.raises(FileNotFoundError), run.open_sender(partition=wedgeline.Partition(0, 2)) as sender:
            sender.send_frame(0, b"frame").result()
            run.finish(4)
            raise FileNotFoundError
    wait_until(lambda: run.get_status().is_finished)
    assert run.get_status().excluded_frame_count == 0
    send_frames(run, [2], partition=wedgeline.Partition(0, 2))
    assert client.claim_wedge(name, timeout=60).excluded_frames == []


def test_partition_sender_that_closes_after_the_finish_excludes_its_unsent_frames(client, name):
    run = client.create_run(name, name, wedge_size=4, on_gap="exclude")
    send_frames(run, [1, 3], partition=wedgeline.Partition(1, 2))
    with run.open_sender(partition=wedgeline.Partition(0, 2)) as sender:
        sender.send_frame(0, b"frame").result()
        run.finish(4)
    assert client.claim_wedge(name, timeout=60).excluded_frames == [2]


@pytest.mark.timeout(300)
@pytest.mark.parametrize("has_retry", [True, False])
def test_stored_finish_declares_no_frame_count_from_a_failed_partition(client, name, has_retry):
    run = client.create_run(name, None, wedge_size=4)
    send_frames(run, range(4), partition=wedgeline.Partition(0, 2, 4))
    with pytest.raises(FileNotFoundError), run.open_sender(partition=wedgeline.Partition(1, 2, 4)) as sender:
        sender.send_frame(4, b"frame").result()
        run.finish()
        raise FileNotFoundError
    run.finish()
    assert not has_declared_count(run)
    if has_retry:
        send_frames(run, range(5, 8), partition=wedgeline.Partition(1, 2, 4))
    else:
        run.finish(stopped_early=True)
    wait_until(lambda: has_declared_count(run))
    assert run.get_status().frame_count == (8 if has_retry else 5)


@pytest.mark.timeout(300)
def test_finish_after_layout_changes_refuses_no_frame(client, name):
    run = client.create_run(name, None)
    for count, numbers, indexes in [(2, range(8), (0, 1)), (4, range(8, 16), (0, 2, 1, 3))]:
        for index in indexes:
            assert not has_declared_count(run)
            send_frames(run, numbers[index::count], partition=wedgeline.Partition(index, count))
            if count == 4:
                run.finish()
    assert run.wait_until_complete(60).frame_count == 16
    run = client.create_run(f"{name}-refill", None, expected_frame_count=4)
    for index, count, numbers in [(0, 2, [2]), (1, 2, [1, 3]), (0, 3, [0])]:
        send_frames(run, numbers, partition=wedgeline.Partition(index, count))
    run.finish()
    assert run.wait_until_complete(60).frame_count == 4


def fail_partition(run, partition, frame_number):
    with pytest.raises(FileNotFoundError), run.open_sender(partition=partition) as sender:
        sender.send_frame(frame_number, b"frame")
        raise FileNotFoundError


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_finished_first", [True, False])
def test_later_finish_excludes_no_frame_of_a_failed_partition(client, name, is_finished_first):
    run = client.create_run(name, name, wedge_size=6, on_gap="exclude")
    send_frames(run, [0, 3], partition=wedgeline.Partition(0, 3))
    if is_finished_first:
        run.finish(6)
    fail_partition(run, wedgeline.Partition(1, 3), 1)
    send_frames(run, [2], partition=wedgeline.Partition(2, 3))
    run.finish(6)
    send_frames(run, [4], partition=wedgeline.Partition(1, 3))
    assert client.claim_wedge(name, timeout=60).excluded_frames == [5]


@pytest.mark.timeout(300)
def test_later_finish_declares_no_frame_count_from_a_failed_partition(client, name):
    run = client.create_run(name, None, wedge_size=4)
    fail_partition(run, wedgeline.Partition(1, 2, 4), 4)
    send_frames(run, range(4), partition=wedgeline.Partition(0, 2, 4))
    run.finish()
    assert not has_declared_count(run)
    send_frames(run, range(5, 8), partition=wedgeline.Partition(1, 2, 4))
    wait_until(lambda: has_declared_count(run))
    assert run.get_status().frame_count == 8


@pytest.mark.timeout(300)
@pytest.mark.parametrize(("expected_frame_count", "is_declared"), [(2, False), (3, True), (4, True)])
def test_count_of_a_failed_partition_is_declared_unless_it_exceeds_the_expected_one(
    client, name, expected_frame_count, is_declared
):
    run = client.create_run(name, None, wedge_size=4, expected_frame_count=expected_frame_count)
    send_frames(run, [0, 2], partition=wedgeline.Partition(0, 2))
    with pytest.raises(SystemExit), run.open_sender(partition=wedgeline.Partition(1, 2)) as sender:
        sender.send_frame(1, b"frame")
        raise SystemExit(0)
    run.finish()
    assert has_declared_count(run) == is_declared


@pytest.mark.timeout(300)
def test_finish_declares_no_count_after_an_interrupted_open_sender(client, name, monkeypatch):
    wait_for_streams = SenderDriver._wait_for_streams

    def raise_interrupt(driver, is_added):
        wait_for_streams(driver, is_added)
        raise KeyboardInterrupt

    run = client.create_run(name, None, wedge_size=4)
    send_frames(run, range(4), partition=wedgeline.Partition(0, 2, 4))
    monkeypatch.setattr(SenderDriver, "_wait_for_streams", raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        run.open_sender(partition=wedgeline.Partition(1, 2, 4))
    wait_until(lambda: not run.get_status().sender_count)
    run.finish()
    assert not has_declared_count(run)


@pytest.mark.timeout(300)
def test_finish_declares_no_count_after_a_failed_retry_of_the_whole_run(client, name):
    run = client.create_run(name, None, wedge_size=4)
    send_frames(run, range(4), partition=wedgeline.Partition(0, 2, 4))
    run.finish()
    fail_partition(run, wedgeline.Partition(1, 2, 4), 4)
    fail_partition(run, wedgeline.Partition(), 5)
    run.finish()
    assert not has_declared_count(run)
    fail_partition(run, wedgeline.Partition(), 6)
    run.finish()
    assert not has_declared_count(run)
    send_frames(run, [7])
    wait_until(lambda: has_declared_count(run))
    assert run.get_status().frame_count == 8


@pytest.mark.timeout(300)
def test_finish_declares_no_count_after_a_crashed_retry_of_the_whole_run(client, shared_cluster, name):
    run = client.create_run(name, None, wedge_size=4)
    fail_partition(run, wedgeline.Partition(0, 2), 0)
    run.finish()
    script = "import os, sys, wedgeline\n"
    script += "wedgeline.connect(sys.argv[1]).get_run(sys.argv[2]).open_sender().send_frame(1, b'frame').result()\n"
    subprocess.run([sys.executable, "-c", script + "os._exit(0)", shared_cluster.config_path, name], check=True)
    wait_until(lambda: (status := run.get_status()).lost_sender_count or status.is_finished, timeout=120)
    run.finish()
    assert not has_declared_count(run)
    with run.open_sender() as sender:
        sender.send_frame(2, b"frame")
        run.finish()  # A live sender of the whole run is not awaited.
        assert run.get_status().frame_count == 3


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_finished_by_sender", [False, True])
def test_stored_frame_count_gives_up_an_unstarted_partition(client, shared_cluster, name, is_finished_by_sender):
    run = client.create_run(name, name, wedge_size=4)
    with wedgeline.connect(shared_cluster.config_path) as sending_client:
        sending_run = sending_client.get_run(name)
        with sending_run.open_sender(partition=wedgeline.Partition(0, 2)) as sender:
            sender.send_frame(0, b"frame").result()
            (sending_run if is_finished_by_sender else run).finish(2)
            sending_run.finish()
    wait_until(lambda: run.get_status().is_finished)
    assert run.exclude_gaps("partition 1 never started") == (0 if is_finished_by_sender else 1)


@pytest.mark.timeout(300)
def test_failed_retry_of_the_whole_run_reopens_no_closed_partition(client, name):
    run = client.create_run(name, None, wedge_size=4)
    send_frames(run, range(4), partition=wedgeline.Partition(0, 2, 4))
    fail_partition(run, wedgeline.Partition(), 4)
    send_frames(run, range(5, 8), partition=wedgeline.Partition(1, 2, 4))
    run.finish()
    assert run.get_status().frame_count == 8


def test_sender_repeats_frames_after_its_reprocessed_original_is_deleted(client, name):
    run = client.create_run(name, name)
    send_frames(run, range(3))
    with run.open_sender() as sender:
        second_run = run.reprocess(f"{name}-second")
        run.delete(force=True)
        for number in range(5):
            sender.send_frame(number, b"frame %d" % number)
    assert second_run.get_status().saved_frame_count == 5


@pytest.mark.timeout(300)
def test_finish_that_timed_out_takes_no_effect_later(client, name):
    run = client.create_run(name, None)
    request = control.OpenSession(run_id=run.info.run_id, request_key=name, partition=wedgeline.Partition())
    opened = client.registry.call(request, control.SessionOpened)
    client.registry.call(control.ReportFrames(opened.session_id), control.ReportReceipt)
    with pytest.raises(wedgeline.UnavailableError):
        run.finish(timeout=0.5)  # It awaits the next report.
    client.registry.call(control.CloseSender(run.info.frame_set_id, opened.session_id, "next"), control.Done)
    send_frames(run, range(3))
    assert not run.get_status().is_finished


@pytest.mark.timeout(300)
def test_report_gaps_of_a_closed_sender_is_refused(client, name):
    with client.create_run(name, None).open_sender() as sender:
        sender.send_frame(1, b"frame")
    with pytest.raises(wedgeline.InvalidRequestError):
        sender.report_gaps([0], "detector veto")
