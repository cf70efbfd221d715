"""`wedgeline run` on a local cluster."""

import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.monitoring import claim_wedge, create_frame, create_unique_run, run_json_command, send_frames
from tests.support.placement import pin_placement

FRAME_SIZE = 200_000
FRAME_COUNT = 100


def test_list_shows_more_than_one_page_in_order(shared_cluster, client):
    runs = [create_unique_run(client) for _ in range(210)]
    names = [run.name for run in runs]
    statuses = run_json_command("run", "list", cluster=shared_cluster)["runs"]
    assert [status["name"] for status in statuses[-210:]] == names
    lines = run_cli("run", "list", cluster=shared_cluster).stdout.splitlines()
    assert [line.split()[0] for line in lines[-210:]] == names
    for run in runs:
        run.delete()


def test_finish_fixes_the_frame_count(shared_cluster, client):
    run = create_unique_run(client)
    send_frames(run, range(15))
    run_cli("run", "finish", run.name, "--frame-count", 14, cluster=shared_cluster, expected_status=2)
    status = run_json_command("run", "finish", run.name, "--reason", "jet clogged", cluster=shared_cluster)
    assert (status["frame_count"], status["finish_reason"], status["backlog_wedge_count"]) == (15, "jet clogged", 2)


def test_finish_reports_gaps(shared_cluster, client):
    run = create_unique_run(client)
    send_frames(run, range(15))
    result = run_cli("run", "finish", run.name, "--frames", 20, cluster=shared_cluster, expected_status=3)
    assert "5 missing" in result.stdout


def test_priority(shared_cluster, client):
    run = create_unique_run(client)
    run_cli("run", "priority", run.name, 7, cluster=shared_cluster)
    run_cli("run", "priority", run.name, 0, cluster=shared_cluster, expected_status=2)
    assert run.get_status().priority == 7


@pytest.mark.parametrize("arguments", [["finish"], ["delete", "--force"], ["priority", "--priority", 2]])
def test_worker_credential_cannot_change_a_run(shared_cluster, client, arguments):
    run = create_unique_run(client)
    run_cli("run", *arguments, "--run", run.name, cluster=shared_cluster.worker_config_path, expected_status=1)
    status = run.get_status()
    assert (status.is_finished, status.priority) == (False, 1)


def test_reprocess_overrides_what_is_named_and_inherits_the_rest(shared_cluster, client, tmp_path):
    metadata, attachments = {"sample": "lyso", "distance": 0.1}, {"geometry": b"wrong", "mask": b"mask"}
    run = create_unique_run(client, metadata=metadata, attachments=attachments)
    (tmp_path / "a=b.geom").write_bytes(b"corrected")
    result = run_cli(
        *("run", "reprocess", run.name, f"{run.name}-2", "--processor", f"{run.processor}-2", "--wedge-size", 5),
        *("--attach", f"geometry={tmp_path / 'a=b.geom'}", "--metadata", "distance=0.12", "--metadata", "id=007"),
        cluster=shared_cluster,
    )
    assert "attachment geometry: replaced" in result.stdout
    new_run = client.get_run(f"{run.name}-2")
    assert (new_run.processor, new_run.wedge_size) == (f"{run.processor}-2", 5)
    assert new_run.metadata == {"sample": "lyso", "distance": 0.12, "id": "007"}
    assert dict(new_run.attachments) == {"geometry": b"corrected", "mask": b"mask"}
    assert dict(client.get_run(run.name).attachments) == attachments


@pytest.mark.parametrize(
    "options",
    [
        ["--attach", "geometry"],
        ["--attach", "geometry=absent.geom"],
        ["--attach", "../geometry=/dev/null"],
        ["--metadata", "a=1", "--metadata", "a=2"],
        ["--wedge-size", 0],
    ],
)
def test_reprocess_with_a_bad_option_creates_nothing(shared_cluster, client, options):
    run = create_unique_run(client)
    result = run_cli("run", "reprocess", run.name, f"{run.name}-2", *options, cluster=shared_cluster, expected_status=2)
    assert len(result.stderr.splitlines()) == 1
    with pytest.raises(wedgeline.RunNotFoundError):
        client.get_run(f"{run.name}-2")


def measure_disk_usage(cluster):
    total = 0
    for node in cluster.get_nodes():
        for path in node.data_directory.rglob("*") if node.role == "receiver" else ():
            try:
                total += 512 * path.stat().st_blocks
            except FileNotFoundError:
                continue
    return total


def count_written_bytes(client):
    return sum(receiver.health.written_bytes for receiver in client.get_status().receivers)


def process_run(client, run):
    for _ in range(FRAME_COUNT // run.wedge_size):
        lease = claim_wedge(client, run)
        payloads = [frame.payload for frame in lease.iter_frames()]
        assert payloads == [create_frame(number, FRAME_SIZE) for number in lease.frame_numbers]
        lease.commit(run.name.encode())
    run.wait_until_complete(60)


def test_reprocess_shares_frames_until_the_last_run_is_deleted(cluster):
    stored_bytes = 2 * FRAME_COUNT * FRAME_SIZE
    empty_bytes = measure_disk_usage(cluster)  # Metadata and filler files.
    with wedgeline.connect(cluster.config_path) as client:
        original = create_unique_run(client, attachments={"mask": b"mask"})
        with pin_placement():
            send_frames(original, range(FRAME_COUNT), FRAME_SIZE)
        original.finish()
        process_run(client, original)
        run_cli("run", "reprocess", original.name, "second", cluster=cluster)
        second = client.get_run("second")
        process_run(client, second)
        wait_until(lambda: count_written_bytes(client) >= stored_bytes)
        assert count_written_bytes(client) < 1.2 * stored_bytes

        for name in (second.reprocess("third").name, original.name):
            run_cli("run", "delete", name, "--force", cluster=cluster)
        cluster.stop()  # A receiver applies every deletion before it serves again.
        cluster.start()
        (kept,) = client.list_runs()
        assert kept.name == "second"
        assert [result.payload for result in kept.iter_results()] == [kept.name.encode()] * 10
        assert kept.attachments["mask"] == b"mask"
        assert all(kept.read_frame(number) == create_frame(number, FRAME_SIZE) for number in range(FRAME_COUNT))

        assert "--force" in run_cli("run", "delete", kept.name, cluster=cluster, expected_status=1).stderr
        assert measure_disk_usage(cluster) - empty_bytes >= stored_bytes
        run_cli("run", "delete", kept.name, "--force", cluster=cluster)
        assert client.list_runs() == []
        wait_until(lambda: measure_disk_usage(cluster) - empty_bytes < stored_bytes / 10)
