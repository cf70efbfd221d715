"""`wedgeline simulate`, and the synthetic processor on its runs."""

import json
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import zmq

import wedgeline
from tests.support import run_cli
from wedgeline.formats.stream_v2 import parse_image
from wedgeline.synthetic.frames import FrameSettings, FrameSource
from wedgeline.synthetic.integration import compute_result


@pytest.fixture
def run_name():
    return f"simulated-{secrets.token_hex(4)}"


@pytest.fixture
def simulate(shared_cluster, run_name):
    def run_simulate(*options, **keywords):
        arguments = "simulate", run_name, "--processor", run_name, "--json", *options
        return run_cli(*arguments, cluster=shared_cluster, **keywords)

    return run_simulate


def assert_frames_are_synthetic(run, frame_count):
    source = FrameSource(FrameSettings.from_metadata(run.metadata))
    frames = [(frame.number, frame.payload) for frame in run.iter_frames(range(frame_count + 1))]
    assert frames == [(number, source.get_frame(number)) for number in range(frame_count)]
    assert run.get_status().frame_count == frame_count


def test_synthetic_results_can_be_recomputed_and_share_a_run_with_a_bare_lease(cluster):
    options = "--frames", 101, "--frame-size", "2kB", "--max-frame-size", "1MB", "--wedge-size", 10, "--hit-rate", 0.5
    output = run_cli("simulate", "mixed", *options, "--rate", 1000, "--burst-size", 20, cluster=cluster).stdout
    assert "saved 101 frames" in output and "run mixed is finished" in output
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("mixed")
        assert_frames_are_synthetic(run, 101)
        client.claim_wedge("synthetic").release()
        run_cli("worker", "--processor", "synthetic", "--exit-when-idle", cluster=cluster)
        status = run.wait_until_complete(timeout=60)
        source = FrameSource(FrameSettings.from_metadata(run.metadata))
        results = list(run.iter_results())
    assert len(results) == 11
    for result in results:
        frames = [(number, source.get_frame(number)) for number in range(101)[result.wedge_index * 10 :][:10]]
        assert result.payload == compute_result(frames, run.metadata)
    assert status.counters["hits"] == sum(json.loads(result.payload)["hit_count"] for result in results) > 0


def test_empty_run_is_finished(simulate, client, run_name):
    assert json.loads(simulate("--frames", 0).stdout)["is_finished"]
    assert client.get_run(run_name).wait_until_complete(timeout=60).wedge_count == 0


def test_refused_frames_are_gaps_that_a_repeat_fills(simulate, client, run_name):
    options = "--frames", 200, "--frame-size", "10kB"
    overload = "--rate", 1000, "--burst-size", 100, "--buffer", "10kB", "--on-overflow", "refuse"
    summary = json.loads(simulate(*options, *overload, expected_status=3).stdout)
    run = client.get_run(run_name)
    reported = [number for gap in summary["gaps"] for number in range(gap["first_frame"], gap["last_frame"] + 1)]
    assert reported == [
        number for gap in run.get_status().gaps for number in range(gap.first_frame, gap.last_frame + 1)
    ]
    assert summary["failed_frame_count"] == len(reported) == 200 - summary["acknowledged_frame_count"]

    assert json.loads(simulate(*options).stdout)["sent_frame_count"] == len(reported)
    assert_frames_are_synthetic(run, 200)


def test_concurrent_partitions_create_and_finish_one_run(simulate, client, run_name):
    options = "--frames", 100, "--frame-size", 1000, "--partition-block-size", 7, "--partition"
    with ThreadPoolExecutor(3) as executor:
        outputs = list(executor.map(lambda index: simulate(*options, f"{index}/3").stdout, range(3)))
    assert [json.loads(output)["sent_frame_count"] for output in outputs] == [35, 35, 30]
    assert_frames_are_synthetic(client.get_run(run_name), 100)


def test_run_stays_open_until_every_partition_has_been_sent(simulate):
    options = "--frames", 10, "--frame-size", 1, "--partition"
    assert [json.loads(simulate(*options, share).stdout)["is_finished"] for share in ("1/2", "0/2")] == [False, True]


def test_resuming_with_other_frames_is_refused(simulate):
    simulate("--frames", 3, "--frame-size", 100)
    assert "--seed 0" in simulate("--frames", 3, "--frame-size", 100, "--seed", 1, expected_status=1).stderr
    assert "finished with 3 frames" in simulate("--frames", 4, "--frame-size", 100, expected_status=2).stderr


def test_gaps_of_a_real_run_are_not_filled(simulate, client, run_name):
    run = client.create_run(run_name, "indexer")
    with run.open_sender() as sender:
        sender.send_frame(1, b"measured")
    assert "not synthetic" in simulate("--frames", 2, "--frame-size", 100, expected_status=1).stderr
    assert run.read_frame(0) is None


def test_stream_v2_series_needs_no_cluster():
    endpoint = f"ipc://@wedgeline-test-{secrets.token_hex(8)}"
    with zmq.Context() as context, context.socket(zmq.PULL) as consumer:
        consumer.rcvtimeo, consumer.linger = 60_000, 0
        consumer.connect(endpoint)
        report = json.loads(run_cli("simulate", "--frames", 3, "--stream-v2", endpoint, "--json").stdout)
        _start, *images, _end = (consumer.recv() for _ in range(5))
    assert report["sent_frame_count"] == 3
    assert [parse_image(image).image_id for image in images] == [0, 1, 2]


def test_sls_acquisitions_continue_the_frame_numbers():
    endpoint = f"ipc://@wedgeline-test-{secrets.token_hex(8)}"
    with zmq.Context() as context, context.socket(zmq.SUB) as subscriber:
        subscriber.rcvtimeo, subscriber.linger = 60_000, 0
        subscriber.subscribe(b"")
        subscriber.connect(endpoint)
        options = "--sls", endpoint, "--frames", 2, "--acquisitions", "dark-g1", "beam", "--first-frame-number", 7
        report = json.loads(run_cli("simulate", *options, "--json").stdout)
        headers = [json.loads(subscriber.recv_multipart()[0]) for _ in range(6)]
    assert [acquisition["sent_image_count"] for acquisition in report["acquisitions"]] == [2, 2]
    assert [header["frameNumber"] for header in headers] == [7, 8, 0, 9, 10, 0]
    assert (headers[0]["detSpec3"], headers[0]["addJsonHeader"]) == (1 << 12, {"store_only": "true"})
    assert headers[3]["addJsonHeader"]["photon_energy_kev"] == "9.5372"


def test_sls_partition_publishes_only_its_ports():
    endpoints = [f"ipc://@wedgeline-test-{secrets.token_hex(8)}" for _ in range(2)]
    with zmq.Context() as context, context.socket(zmq.SUB) as subscriber:
        subscriber.rcvtimeo, subscriber.linger = 60_000, 0
        subscriber.subscribe(b"")
        for endpoint in endpoints:
            subscriber.connect(endpoint)
        options = "--sls", *endpoints, "--frames", 2, "--partition", "1/2", "--rate", 100, "--start-time", time.time()
        run_cli("simulate", *options)
        headers = [json.loads(subscriber.recv_multipart()[0]) for _ in range(3)]
    assert [(header["row"], header["detshape"]) for header in headers] == [(1, [1, 2]), (1, [1, 2]), (0, [0, 0])]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--interfaces", 2), "expected 2 for each module"),
        (("--start-time", "nan"), "--start-time is nan"),
        (("--partition", "0/2"), "needs --rate, --start-time"),
        (("--acquisitions", "pedestal"), "a multiple of 4"),
        (("--images", "raw"), "do not apply to --sls"),
    ],
)
def test_invalid_sls_option_is_a_usage_error(options, message):
    result = run_cli("simulate", "--sls", "tcp://127.0.0.1:*", "--frames", 1, *options, expected_status=2)
    assert message in result.stderr


@pytest.mark.parametrize(
    "options",
    [("--rate", "0"), ("--rate", "nan"), ("--frame-size", "1GB"), ("--partition", "2/2"), ("--hit-rate", "2")],
)
def test_invalid_option_is_a_usage_error(options):
    result = run_cli("simulate", "run", "--frames", 1, *options, expected_status=2)
    assert len(result.stderr.splitlines()) == 1


def test_attachment_reaches_the_run_and_its_stage(shared_cluster, client, tmp_path):
    (tmp_path / "cell").write_bytes(b"a = 79.1 A")
    options = ("--frames", 1, "--frame-size", "1kB", "--processor", "attach-finder", "--stage", "index=attach-indexer")
    run_cli("simulate", "attached", *options, "--attach", f"sample.cell={tmp_path / 'cell'}", cluster=shared_cluster)
    for name in ("attached", "attached.index"):
        assert client.get_run(name).attachments["sample.cell"] == b"a = 79.1 A"
