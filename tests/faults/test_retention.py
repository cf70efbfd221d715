"""Acquisition with `archive --release` on two receivers of 100 MB, and the reads of what it has released."""

import json
import random

import pytest

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive import (
    WEDGE_SIZE,
    create_frame,
    create_run,
    kill_group,
    process_run,
    send_frames,
    try_deletion,
)
from tests.support import run_cli, wait_until

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


def create_object(seed):
    return random.Random(f"object {seed}").randbytes(3_000_000)


def test_acquisition_needs_no_worker_and_no_complete_wedge(client, archive, start_archiver):
    archiver = start_archiver("--release")
    run = client.create_run("run", "processor", WEDGE_SIZE)
    numbers = [number for number in range(200) if number % WEDGE_SIZE != 2 or number >= 150]
    send_frames(run, numbers)
    run.finish()
    run.exclude_gaps("never taken")
    kill_group(archiver)
    status = run.get_status()
    assert (status.saved_frame_count, status.backlog_wedge_count) == (170, 40)

    unmounted = archive.rename(archive.with_name("unmounted"))
    while lease := client.claim_wedge("processor", timeout=1, lease_duration=600):
        lease.commit(b"%d" % len(list(lease.iter_frames())))
    assert "only in the archive" in client.last_refusal.reason
    status = run.get_status()
    assert (status.failing_wedge_count, status.backlog_wedge_count > 0) == (0, True)
    unmounted.rename(archive)
    wait_until(lambda: (lease := client.claim_wedge("processor", timeout=1)) and not lease.release())
    assert process_run(client, run).get_status().is_complete


def test_released_results_and_attachments_stay_readable(cluster, client, archive, start_archiver, tmp_path):
    start_archiver("--release")
    runs = []
    for run_index in range(8):  # 144 MB of results and attachments.
        run = client.create_run(f"run-{run_index}", "processor", 1, attachments={"mask": create_object(run_index)})
        send_frames(run, range(5))
        run.finish()
        for _ in range(5):
            lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
            lease.commit(create_object((run_index, lease.wedge_index)), timeout=120)
        runs.append(run)
    expected_payloads = [create_object((0, wedge_index)) for wedge_index in range(5)]
    run = client.get_run("run-0")
    assert [result.payload for result in run.iter_results()] == expected_payloads
    assert (run.get_result(3).payload, run.attachments["mask"]) == (expected_payloads[3], create_object(0))
    run_cli("export", "results", "run-0", tmp_path / "results.bin", cluster=cluster)
    assert (tmp_path / "results.bin").read_bytes() == b"".join(expected_payloads)
    run_cli("export", "frames", "run-0", tmp_path / "export", "--jobs", 1, cluster=cluster)
    assert (tmp_path / "export" / "run-0_attachments" / "mask").read_bytes() == create_object(0)
    assert client.get_run("run-0").reprocess("again").attachments["mask"] == create_object(0)
    assert json.loads(run_cli("verify", "run-1", "--json", cluster=cluster).stdout)["object_count"] >= 6

    (archive / "run-1" / "run-1_attachments" / "mask").write_bytes(bytes(3_000_000))
    with pytest.raises(wedgeline.UnavailableError, match=r"only in the archive.*mask is incomplete, damaged"):
        client.get_run("run-1").attachments["mask"]
    report = json.loads(run_cli("verify", "run-1", "--json", cluster=cluster, expected_status=1).stdout)
    assert report["lost_object_count"] == 1
    assert not try_deletion(runs[1])
    wait_until(lambda: try_deletion(runs[2]))

    (tmp_path / "results.bin").unlink()  # Reads would fall back on this export.
    for path in (archive / "run-0" / "run-0_results.bin", *archive.glob("run-0/run-0_results/*")):
        path.write_bytes(path.read_bytes().replace(expected_payloads[0], bytes(len(expected_payloads[0]))))
    payloads = []
    with pytest.raises(wedgeline.UnavailableError, match="wedge 0"):
        payloads.extend(result.payload for result in run.iter_results())
    assert payloads == expected_payloads[1:]


def test_deletion_reads_the_metadata_of_discarded_frames_back(client, archive, start_archiver):
    archiver = start_archiver("--keep", "hits")
    run = create_run(client, "run", 10, find_hits=lambda numbers: {0} & set(numbers))
    wait_until(lambda: run.get_status().is_archived)
    kill_group(archiver)
    (path,) = archive.glob("run/data/run_data_000001/*")
    moved_path = path.rename(archive / "moved.h5")
    with pytest.raises(wedgeline.PreconditionError, match=r"5 frames \(5-9.*run_data_000001/\*.h5 does not exist"):
        run.delete()
    moved_path.rename(path)
    run.delete()


def test_repeat_of_the_open_sender_restores_a_lost_file(client, archive, start_archiver):
    start_archiver("--release")
    run = client.create_run("run", None, WEDGE_SIZE)
    with run.open_sender() as sender:
        for number in range(70):
            sender.send_frame(number, create_frame(number))
        wait_until(lambda: run.get_status().released_frame_count >= 20)
        wait_until(lambda: not client.get_status().archive.is_release_due)
        (archive / "run" / "run_data_000000.h5").unlink()
        for number in range(WEDGE_SIZE):
            sender.send_frame(number, create_frame(number))
    assert [frame.payload for frame in run.iter_frames(range(70))] == list(map(create_frame, range(70)))
