"""The short scenarios, through the command line. Each checks the five promises on its whole history."""

import contextlib
import json
import signal
import subprocess
import sys
from pathlib import Path

import wedgeline
from tests.support import WEDGELINE_COMMAND, find_paths, run_cli, wait_until
from wedgeline.qualification.process_hooks import Conditions, apply_conditions, get_hook_variables

DISTRIBUTED_SCENARIO = """
load = { frame_count = 605, frame_rate = 100, frame_size = "5kB", wedge_size = 10, run_count = 2 }
senders = { count = 2 }
workers = [{ count = 2 }]
lease_clients = { count = 0 }
faults = [{ at = "1s", action = "kill", target = "sender", node = 1, duration = "1s" }]
"""

LATE_CRASH_SCENARIO = """
load = { frame_count = 205, frame_rate = 100, frame_size = "5kB", wedge_size = 10 }
cluster = { receiver_count = 3 }
workers = [{ count = 1 }]
lease_clients = { count = 0 }
faults = [{ at = "1s", action = "kill", target = "sender", duration = "2s" }]
"""

# The wedges are fast, so each slot claims and commits them in batches.
BATCH_SCENARIO = """
cluster = { receiver_count = 3, buffer_pool = "32MiB", repair_delay = "500ms", pack_delay = "200ms" }
load = { frame_count = 3003, frame_rate = 500, frame_size = "1kB", wedge_size = 2, reprocess = true }
workers = [{ count = 2, slots = 1 }]
processing = { lease_duration = "1s", failure_fraction = 0.005, hit_fraction = 0.3 }
lease_clients = { count = 0 }
readers = { count = 1 }
faults = [
    { at = "1s", action = "pause", target = "worker", node = 0, duration = "2s" },
    { at = "2s", action = "kill", target = "worker", node = 1, duration = "0s" },
    { at = "4s", action = "kill", target = "coordinator", node = "leader", duration = "1s" },
    { at = "6s", action = "empty-disk", target = "receiver", node = 0, duration = "0s" },
]
"""


def run_scenario(name, directory):
    report = json.loads(run_cli("qualify", "run", name, directory, "--json", timeout=500).stdout)
    assert report["is_passed"]
    assert not (directory / "cluster").exists()
    return report["counts"]


def list_processes_using(directory):
    pids = []
    for path in find_paths("/proc", "[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if bytes(directory) in path.read_bytes():
                pids.append(path.parent.name)
    return pids


def test_worker_paused_past_its_lease(tmp_path):
    counts = run_scenario("paused-worker", tmp_path)
    assert counts["refused_commits"]["expire"] >= 2
    assert counts["refused_commits"].get("worker", 0) + counts["fenced_worker_count"] >= 1
    assert counts["result_count"] == 49


def test_receiver_killed_mid_stream(tmp_path):
    counts = run_scenario("killed-receiver", tmp_path)
    assert counts["faults"] == {"kill receiver": 1, "empty-disk receiver": 1}
    assert counts["read_back_frame_count"] == 1003


def test_burst_of_joining_workers(tmp_path):
    counts = run_scenario("joining-workers", tmp_path)
    assert counts["faults"] == {"join worker": 2, "leave worker": 1}
    assert counts["result_count"] == 151


def test_batches_of_wedges_while_workers_the_coordinator_and_a_disk_fail(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(BATCH_SCENARIO)
    counts = run_scenario(scenario, tmp_path / "output")
    assert (counts["result_count"], sum(counts["faults"].values())) == (1502, 4)


def test_senders_crash_and_resume(tmp_path):
    counts = run_scenario("crashed-sender", tmp_path)
    assert counts["run_count"] == 3
    assert counts["gap_frame_count"] > 0


def test_lost_frames_are_sent_again_after_a_double_loss(tmp_path):
    counts = run_scenario("double-loss", tmp_path)
    assert counts["lost_frame_count"] > 0
    assert counts["read_back_frame_count"] == 203


def test_unreported_frames_survive_two_successive_disk_losses(tmp_path):
    counts = run_scenario("unreported-losses", tmp_path)
    assert (counts["faults"]["empty-disk receiver"], counts["read_back_frame_count"]) == (2, 203)


def test_readers_see_nothing_that_a_coordinator_without_etcd_has_applied(tmp_path):
    assert run_scenario("unconfirmed-batch", tmp_path)["read_back_frame_count"] == 600


def test_scenario_that_times_out_is_read_back_and_checked(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(LATE_CRASH_SCENARIO.replace('"2s"', '"10min"') + 'checks = { timeout = "20s" }')
    result = run_cli("qualify", "run", scenario, tmp_path / "output", "--json", expected_status=1, timeout=500)
    report = json.loads(result.stdout)
    assert "sender-0 is absent or hangs" in report["coverage"]["violations"][0]
    assert [verdict["violations"] for verdict in report["promises"]] == [[]] * 5
    assert report["counts"]["read_back_frame_count"] >= report["counts"]["acknowledged_send_count"] > 0


def test_interrupted_scenario_gets_a_verdict(tmp_path):
    command = [*WEDGELINE_COMMAND, "qualify", "run", "random-faults", tmp_path, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            wait_until(lambda: b"accepted" in b"".join(map(Path.read_bytes, tmp_path.glob("logs/worker-*.log"))), 180)
        finally:
            process.terminate()
        report = json.loads(process.stdout.read())
    assert (process.returncode, report["is_passed"]) == (130, False)
    assert report["counts"]["acknowledged_send_count"] > 0


def test_full_disks_read_errors_and_drains(tmp_path):
    assert run_scenario("failing-disks", tmp_path)["read_back_frame_count"] == 403
    assert (tmp_path / "server-logs" / "receiver-3.log").exists()


def test_partitions_that_differ_by_client(tmp_path):
    counts = run_scenario("partitions", tmp_path)
    assert sum(counts["faults"].values()) == 5
    assert counts["read_back_frame_count"] == 1403
    assert counts["probed_frame_count"] > 0


def test_hits_survive_release_by_killed_and_paused_archivers(tmp_path):
    counts = run_scenario("archive-release", tmp_path)
    assert 0 < counts["archived_frame_count"] <= 1206 - counts["discarded_frame_count"] < 1206
    assert counts["dropped_copy_count"] > 0


def test_stages_process_the_hits_while_workers_and_the_coordinator_fail(tmp_path):
    counts = run_scenario("stages", tmp_path)
    assert 0 < counts["stage_result_count"] <= counts["result_count"]
    assert counts["discarded_frame_count"] > 0


def test_frames_past_the_highest_saved_one_are_filled_after_a_sender_crash(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(LATE_CRASH_SCENARIO)
    assert run_scenario(scenario, tmp_path / "output")["read_back_frame_count"] == 205


def test_read_back_of_checksums_is_named_in_the_report(tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(LATE_CRASH_SCENARIO.split("faults")[0] + 'checks = { read_back = "checksums" }')
    counts = run_scenario(scenario, tmp_path / "output")
    assert (counts["read_back_frame_count"], counts["checksum_only_frame_count"]) == (0, 205)


def test_roles_are_recorded_separately_and_checked_together(cluster, tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(DISTRIBUTED_SCENARIO)

    def start_host(name, *options):
        arguments = ["qualify", "record", scenario, tmp_path / "history" / name, "--cluster", cluster.config_path]
        process = stack.enter_context(subprocess.Popen([*WEDGELINE_COMMAND, *arguments, *options]))
        stack.callback(process.kill)
        return process

    with contextlib.ExitStack() as stack:
        hosts = [start_host("driver", "--role", "driver")]
        for index in range(2):
            hosts.append(start_host(f"host-{index}", "--role", "sender", "worker", "reader", f"--partition={index}/2"))
        run_cli("qualify", "mark", tmp_path / "history", "an outside fault")
        assert [host.wait(300) for host in hosts] == [0, 0, 0]
    subprocess.run(["gzip", "--recursive", tmp_path / "history" / "host-0"], check=True)
    report = json.loads(run_cli("qualify", "check", tmp_path / "history", "--json").stdout)
    assert report["counts"]["faults"] == {"kill sender": 1, "an outside fault": 1}
    assert report["counts"]["read_back_frame_count"] == 1210
    assert "FAILED" in run_cli("qualify", "check", tmp_path / "history" / "driver", expected_status=1).stdout


def test_killed_record_command_resumes_without_repeating_frames(cluster, tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(LATE_CRASH_SCENARIO.split("faults")[0].replace("frame_rate = 100", "frame_rate = 30"))

    def get_arguments(*roles):
        return ["qualify", "record", scenario, tmp_path / roles[0], "--cluster", cluster.config_path, "--role", *roles]

    with contextlib.ExitStack() as stack, wedgeline.connect(cluster.config_path) as client:
        driver, sender = hosts = [
            stack.enter_context(subprocess.Popen([*WEDGELINE_COMMAND, *get_arguments(*roles)]))
            for roles in (["driver", "reader", "worker"], ["sender"])
        ]
        for host in hosts:
            stack.callback(host.kill)
        wait_until(lambda: any(run.saved_frame_count for run in client.get_status().runs))
        sender.kill()
        wait_until(lambda: not list_processes_using(tmp_path / "sender"))
        run_cli(*get_arguments("sender"), timeout=300)
        assert driver.wait(300) == 0
    assert json.loads(run_cli("qualify", "check", tmp_path, "--json").stdout)["is_passed"]


def test_other_hosts_exit_when_the_driver_fails(shared_cluster, tmp_path):
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(DISTRIBUTED_SCENARIO + '[checks]\ntimeout = "1s"\n')
    for role, message in (("driver", "sender-0 is absent"), ("reader", "the driver's host failed: sender-0")):
        arguments = ("qualify", "record", scenario, tmp_path / role, "--role", role, "--name", "failing-driver")
        assert message in run_cli(*arguments, cluster=shared_cluster, expected_status=1).stderr


def test_demo_cleans_up_after_ctrl_c(tmp_path):
    with subprocess.Popen([*WEDGELINE_COMMAND, "demo", "--directory", tmp_path]) as demo:
        try:
            wait_until(lambda: find_paths(tmp_path, "**/*.segment"), timeout=180)
        finally:
            demo.send_signal(signal.SIGINT)
        assert demo.wait(120) == 130
    assert list(tmp_path.iterdir()) == []
    wait_until(lambda: not list_processes_using(tmp_path))


def test_injected_partition_cuts_a_client_off_from_the_registry(shared_cluster, tmp_path):
    source = f"import wedgeline; wedgeline.connect({str(shared_cluster.config_path)!r}, timeout=3)"
    command = ["env", *get_hook_variables(tmp_path, True, "client"), sys.executable, "-c", source]
    addresses = frozenset((node.host, node.port) for node in shared_cluster.config.registry_nodes)
    with apply_conditions(tmp_path, "client", Conditions(blocked_addresses=addresses)):
        assert "UnavailableError" in subprocess.run(command, capture_output=True, text=True).stderr
