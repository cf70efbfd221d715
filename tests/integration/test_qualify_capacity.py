"""`wedgeline qualify capacity` on a running cluster. No test needs a rate to hold within a time limit."""

import contextlib
import json
import signal
import subprocess

import pytest

import wedgeline
from tests.support import late_archiver, run_cli, slow_disk_receiver, wait_until
from wedgeline.cluster.local import WEDGELINE_COMMAND
from wedgeline.protocol.records import compute_checksum
from wedgeline.qualification.capacity.scratch import METADATA_KEY, RUN_PREFIX, ScratchRuns
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.pooled_frames import PooledFrameSource

CAPACITY = "qualify", "capacity", "--frame-size", "300kB", "--slots", 2


@contextlib.contextmanager
def start_command(cluster, *arguments, program=WEDGELINE_COMMAND):
    command = [*program, *map(str, arguments), "--cluster", cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def run_trial(cluster, *options):
    process = run_cli(*CAPACITY, "--json", *options, cluster=cluster, expected_status=None)
    report = json.loads(process.stdout)
    assert process.returncode == (0 if report["holds"] else 1)
    return report


def create_stored_run(client, name):
    run = client.create_run(name, None)
    with run.open_sender() as sender:
        sender.send_frame(0, b"real")
    run.finish()
    return run


def list_run_names(client):
    return [run.name for run in client.list_runs()]


def has_trial_frames(client):
    return any(run.name.startswith(RUN_PREFIX) and run.saved_bytes > 10**6 for run in client.get_status().runs)


def test_trial_reports_its_figures_and_deletes_only_its_own_run(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_stored_run(client, RUN_PREFIX + "real")
        [trial] = run_trial(cluster, "--rate", 10, "--duration", 4)["trials"]
        assert list_run_names(client) == [run.name] and run.read_frame(0) == b"real"
    assert trial["gap_frame_count"] == 0 and trial["lag_growth"].keys() == {"ingest", "workers"}
    assert trial["acknowledgment_seconds"]["p50"] > 0 and trial["result_delay_seconds"]["p50"] > 0


def test_rate_that_only_the_buffer_absorbs_does_not_hold(cluster):
    cluster.receiver_command = slow_disk_receiver.COMMAND
    for receiver in cluster.config.receivers:
        cluster.signal_node(receiver.name, signal.SIGKILL)
    cluster.start()
    roofline = 3 * slow_disk_receiver.BYTES_PER_SECOND / 2 / 300e3
    [trial] = run_trial(cluster, "--rate", 1.5 * roofline, "--duration", 4)["trials"]
    assert trial["gap_frame_count"] == 0 and "the backlog of ingest grew" in trial["failure"]
    [trial] = run_trial(cluster, "--rate", 3 * roofline, "--duration", 4, "--buffer", "3MB")["trials"]
    assert trial["gap_frame_count"] > 0 and "in gaps, with a buffer of 3 MB" in trial["failure"]


def test_rate_that_the_workers_do_not_process_does_not_hold(cluster):
    report = run_trial(cluster, "--rate", 40, "--duration", 4, "--wedge-size", 4, "--wedge-time", "0.5s")
    assert not report["holds"] and report["trials"][0]["lag_growth"]["workers"] > 0.2


def test_trial_that_would_fill_the_disks_is_not_run(create_cluster):
    cluster = create_cluster(receiver_settings={"capacity": "100MB"})
    report = run_trial(cluster, "--rate", 1000)
    assert not report["holds"] and report["limit"]["resource"] == "receiver space"
    assert report["trials"][0]["seconds"] == 0


def test_search_stays_within_the_free_space(create_cluster):
    cluster = create_cluster(receiver_settings={"capacity": "40MB"})
    report = run_trial(cluster, "--duration", 2)
    assert all(trial["rate"] * 300e3 * 2 <= 3 * 40e6 / 4 for trial in report["trials"])
    confirmed_rates = [trial["rate"] for trial in report["trials"] if trial["holds"] and trial["is_full"]]
    assert report["rate"] in (confirmed_rates if report["holds"] else [0])


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_trial_leaves_nothing_in_the_cluster_or_the_archive(cluster, tmp_path, signal_number):
    with wedgeline.connect(cluster.config_path) as client, start_command(cluster, "archive", tmp_path, "--slots", 1):
        create_stored_run(client, "real")
        wait_until(lambda: (tmp_path / "real").exists())
        with start_command(cluster, *CAPACITY, "--rate", 10, "--duration", 100, "--wedge-size", 2) as process:
            wait_until(lambda: list(tmp_path.glob(f"{RUN_PREFIX}*/*_data_*.h5")))
            process.send_signal(signal_number)
            assert process.wait(120) == (130 if signal_number == signal.SIGINT else -signal.SIGKILL)
        if signal_number == signal.SIGKILL:
            wait_until(lambda: not any(run.sender_count for run in client.get_status().runs))
            assert "archive" in run_trial(cluster, "--rate", 10, "--duration", 2)["trials"][0]["lag_growth"]
        assert list_run_names(client) == ["real"]
        assert sorted(path.name for path in tmp_path.iterdir() if path.is_dir()) == [".wedgeline-names", "real"]
        assert [path.name for path in (tmp_path / ".wedgeline-names").iterdir()] == ["real"]


def test_cleanup_waits_for_an_archive_job_of_the_deleted_run(cluster, tmp_path):
    with (
        wedgeline.connect(cluster.config_path) as client,
        start_command(cluster, tmp_path, "--slots", 1, program=late_archiver.COMMAND),
    ):
        wait_until(
            lambda: client.get_status().archive and sum(each.is_up for each in client.get_status().receivers) > 1
        )
        scratch = ScratchRuns(client)
        scratch.create_run(1, {})
        wait_until((tmp_path / late_archiver.WAITING_FILE).exists)
        scratch.delete_runs()
        wait_until(lambda: not (tmp_path / late_archiver.WAITING_FILE).exists())
        assert not list(tmp_path.glob(f"{RUN_PREFIX}*"))


def test_directory_of_a_deleted_trial_is_removed_by_the_next_command(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client, start_command(cluster, "archive", tmp_path, "--slots", 1):
        for name, metadata in (RUN_PREFIX + "trial", {METADATA_KEY: True}), (RUN_PREFIX + "real", {}):
            run = client.create_run(name, None, metadata=metadata)
            wait_until((tmp_path / name / f"{name}_run.json").exists)
            run.delete(force=True)
        scratch = ScratchRuns(client)
        scratch.delete_abandoned_runs()
        scratch.delete_runs()
        assert [path.name for path in tmp_path.glob(f"{RUN_PREFIX}*")] == [RUN_PREFIX + "real"]


def test_trial_yields_to_a_run_that_receives_frames(cluster):
    with (
        wedgeline.connect(cluster.config_path) as client,
        start_command(cluster, *CAPACITY, "--rate", 10, "--duration", 100) as process,
    ):
        wait_until(lambda: has_trial_frames(client))
        with start_command(cluster, "simulate", "real", "--frames", 10_000, "--frame-size", 100, "--rate", 20):
            assert process.wait(120) == 1 and "run real is receiving frames" in process.stderr.read()
            process = run_cli(*CAPACITY, cluster=cluster, expected_status=1)
            assert "run real is receiving frames" in process.stderr
        assert list_run_names(client) == ["real"]


def test_pooled_frames_are_those_that_the_source_describes(client):
    source, run = PooledFrameSource(FrameSettings(frame_size=300_001)), client.create_run("pooled-source", None)
    with run.open_sender() as sender:
        source.prepare_sender(sender, 0)
        for number in range(20):
            source.send_frame(sender, number)
    payloads = [frame.payload for frame in run.iter_frames(range(20))]
    assert payloads == [source.get_frame(number) for number in range(20)] and len(set(payloads)) == 20
    assert list(map(compute_checksum, payloads)) == list(map(source.get_checksum, range(20)))
