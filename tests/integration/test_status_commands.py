"""`status`, `gaps` and `history` on a local cluster."""

import json
import os
import pty
import select
import shutil
import signal
import subprocess

import msgspec
import pytest

import wedgeline
from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from tests.support.monitoring import (
    UNSAFE_TEXT,
    claim_wedge,
    create_failing_run,
    create_mixed_run,
    create_unique_run,
    read_until,
    run_json_command,
    send_frames,
    start_command,
)

ESCAPED_TEXT = "[bold red]markup[/x] \\x1b[2J\\x07"


@pytest.fixture
def mixed_run(client):
    return create_mixed_run(client)


def test_status_json_has_the_fields_of_the_library(shared_cluster, mixed_run):
    output = run_cli("status", mixed_run.name, "--json", cluster=shared_cluster.worker_config_path).stdout
    status = msgspec.json.decode(output, type=wedgeline.RunStatus)
    assert (status.watermark, status.wedge_count, status.completed_wedge_count) == (2, 8, 2)
    assert (status.saved_frame_count, status.backlog_wedge_count, status.counters) == (72, 4, {"hits": 5})
    assert [(gap.first_frame, gap.last_frame) for gap in status.gaps] == [(52, 54)]
    assert [(wedge.wedge_index, wedge.reason) for wedge in status.failing_wedges] == [(3, UNSAFE_TEXT)]

    output = run_cli("status", "--json", cluster=shared_cluster).stdout
    cluster_status = msgspec.json.decode(output, type=wedgeline.ClusterStatus)
    assert [receiver.is_up for receiver in cluster_status.receivers] == [True] * 3
    assert mixed_run.name in [run.name for run in cluster_status.runs]


def test_status_text_shows_the_figures_and_escapes_user_text(shared_cluster, mixed_run):
    output = run_cli("status", mixed_run.name, cluster=shared_cluster).stdout
    for expected in ("25.0%", "Backlog", "52-54", "wedge 3", "receiver-2", "Disks full in", ESCAPED_TEXT):
        assert expected in output
    assert "\x1b" not in output


def test_history_lists_each_event_with_its_exact_token(shared_cluster, mixed_run):
    events = run_json_command("history", mixed_run.name, 0, cluster=shared_cluster)["events"]
    token = mixed_run.leases[0].token
    assert [(event["kind"], event["token"]) for event in events] == [("granted", token), ("committed", token)]

    _, granted, failed = run_cli("history", mixed_run.name, 3, cluster=shared_cluster).stdout.splitlines()
    assert "granted" in granted
    assert str(mixed_run.leases[3].token) in failed
    assert failed.count(ESCAPED_TEXT) == 2
    assert "has not been granted" in run_cli("history", mixed_run.name, 4, cluster=shared_cluster).stdout
    assert "no wedge 10" in run_cli("history", mixed_run.name, 10, cluster=shared_cluster, expected_status=2).stderr


def test_exit_status_is_3_only_for_a_finished_run_with_gaps(shared_cluster, client):
    run = create_unique_run(client)
    send_frames(run, [0, 1, 3])
    run_cli("gaps", run.name, cluster=shared_cluster)
    run.finish(10)
    run_cli("status", run.name, cluster=shared_cluster, expected_status=3)
    lines = run_cli("gaps", run.name, cluster=shared_cluster, expected_status=3).stdout.splitlines()
    assert [line.split()[:2] for line in lines[1:]] == [["2", "missing"], ["4-9", "missing"]]
    send_frames(run, [2, *range(4, 10)])
    assert run_json_command("gaps", run.name, cluster=shared_cluster) == {"gaps": [], "lost_frames": []}


def test_excluded_frames_are_not_shown_as_missing(shared_cluster, client):
    run = create_unique_run(client)
    send_frames(run, {*range(20)} - {5, 6, 7})
    run.exclude_frames([6, 12], reason="beam dump")
    lines = run_cli("gaps", run.name, cluster=shared_cluster).stdout.splitlines()
    assert [line.split()[:2] for line in lines[1:]] == [["5", "missing"], ["6", "excluded"], ["7", "missing"]]
    rows = [line.split()[:2] for line in run_cli("status", run.name, cluster=shared_cluster).stdout.splitlines()]
    assert [row[1] for row in rows if row[:1] == ["Gap"]] == ["5", "7"]


def test_failures_lists_more_than_one_page(shared_cluster, client):
    run = create_failing_run(client, 1005)
    wedges = run_json_command("failures", run.name, cluster=shared_cluster.worker_config_path)["failing_wedges"]
    assert [wedge["wedge_index"] for wedge in wedges] == list(range(1005))
    last_line = run_cli("failures", run.name, cluster=shared_cluster).stdout.splitlines()[-1]
    assert last_line.split()[:3] == ["1004", "1", "ValueError:"]
    run.delete(force=True)


def test_strict_fails_on_a_warning_that_check_accepts(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        wait_until(lambda: client.get_status().health == "ok")
        run_cli("status", "--strict", cluster=cluster)
        create_unique_run(client).pause()
    run_cli("status", "--check", cluster=cluster)
    assert "run resume" in run_cli("status", "--strict", cluster=cluster, expected_status=1).stderr


def test_gaps_lists_more_than_one_page(shared_cluster, client):
    run = create_unique_run(client, wedge_size=100)
    send_frames(run, range(0, 110_000, 2), size=4)
    run.finish(110_000)
    gaps = run_json_command("gaps", run.name, cluster=shared_cluster, expected_status=3)["gaps"]
    assert [gap["first_frame"] for gap in gaps] == list(range(1, 110_000, 2))


def test_unbuffered_output_is_whole_after_a_stop_in_the_middle_of_a_write(shared_cluster, client):
    run = create_unique_run(client, wedge_size=100)
    send_frames(run, range(0, 10_000, 2), size=4)
    run.finish(10_000)
    command = [*WEDGELINE_COMMAND, "gaps", run.name, "--json", "--cluster", shared_cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=os.environ | {"PYTHONUNBUFFERED": "1"}) as process:
        select.select([process.stdout], [], [])
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        process.send_signal(signal.SIGCONT)
        assert len(json.load(process.stdout)["gaps"]) == 5000


@pytest.mark.parametrize("arguments", [["status"], ["status", "--watch"], ["gaps"], ["history", "--wedge", 0]])
def test_unknown_run_is_a_one_line_error(shared_cluster, arguments):
    result = run_cli(*arguments, "--run", "absent", cluster=shared_cluster, expected_status=1)
    (line,) = result.stderr.splitlines()
    assert "absent" in line


def test_watch_redraws_a_terminal_and_ends_when_the_run_is_drained(shared_cluster, client):
    run = create_unique_run(client)
    send_frames(run, range(20))
    run.finish()
    controller, terminal = pty.openpty()
    options = {"stdout": terminal, "env": os.environ | {"TERM": "xterm", "COLUMNS": "120", "LINES": "200"}}
    with (
        start_command("status", run.name, "--watch", config_path=shared_cluster.config_path, **options) as process,
        open(controller, encoding="utf-8") as screen,
    ):
        os.close(terminal)
        read_until(screen, run.name)  # A lease that is held during a slow start would count as stalled.
        leases = [claim_wedge(client, run) for _ in range(2)]
        leases[0].commit(b"")
        read_until(screen, "Draining")
        assert "leased 1" in read_until(screen, "done 1")
        leases[1].commit(b"")
        read_until(screen, "Complete")
        with pytest.raises(OSError, match="Input/output error"):  # At the exit. A full terminal would block it.
            screen.read()
        assert process.wait(60) == 0


def test_summary_of_paused_excluded_and_stored_runs(client):
    run = create_unique_run(client)
    send_frames(run, range(1, 10))
    run.finish()
    run.exclude_gaps("not delivered")
    run.pause()
    assert [finding.title for finding in run.get_status().findings] == ["Paused"]
    run.resume()
    claim_wedge(client, run).commit(b"")
    assert run.get_status().summary == "Complete: 1 wedge done, without 1 excluded frame"

    stored_run = client.create_run(f"{run.name}-dark", None)
    send_frames(stored_run, range(200))
    assert stored_run.get_status().health == "ok"
    stored_run.finish()
    assert stored_run.get_status().summary == "Complete: 200 frames saved"


def test_check_fails_while_a_receiver_is_down(cluster):
    def run_check():
        return run_cli("status", "--check", cluster=cluster, expected_status=None)

    wait_until(lambda: run_check().returncode == 0)
    cluster.signal_node("receiver-1", signal.SIGKILL)
    wait_until(lambda: run_check().returncode == 1)
    assert "receiver-1 is down" in run_check().stderr
    cluster.start_node("receiver-1")
    wait_until(lambda: run_check().returncode == 0)


def test_commands_fail_on_a_stopped_cluster_and_watch_survives(cluster):
    with start_command("status", "--watch", "--json", "--timeout", "1s", config_path=cluster.config_path) as watch:
        first_epoch = json.loads(read_until(watch.stdout, "registry_id"))["epoch"]
        cluster.stop()
        read_until(watch.stdout, "STALE: no data since")
        for arguments in (["status", "--check"], ["gaps", "a"], ["history", "a", 0], ["run", "list"]):
            result = run_cli(*arguments, "--timeout", "500ms", cluster=cluster, expected_status=1)
            (line,) = result.stderr.splitlines()
            assert "the registry did not answer within 0.5 s" in line
        cluster.start()
        assert json.loads(read_until(watch.stdout, "registry_id"))["epoch"] > first_epoch


@pytest.mark.parametrize("arguments", [["status", "--watch"], ["dashboard", "--port", 0], ["cluster", "check"]])
def test_wrong_credential_ends_the_command(shared_cluster, tmp_path, arguments):
    config_path = shutil.copy(shared_cluster.config_path, tmp_path)
    (tmp_path / "admin.key").write_text(f"admin:{'0' * 64}")
    result = run_cli(*arguments, cluster=config_path, expected_status=1)
    assert "another secret" in result.stdout + result.stderr
    assert "cannot listen" not in result.stdout


def test_empty_cluster_variable_counts_as_unset():
    assert "no cluster file was given" in run_cli("status", cluster="", expected_status=1).stderr
