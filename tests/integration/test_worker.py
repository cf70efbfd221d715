"""`wedgeline worker` on a healthy cluster."""

import signal
import urllib.request

import pytest

from tests.support import allocate_port, find_paths, run_cli, wait_until
from tests.support.workers import WorkerPool, assert_results_are_correct, list_event_kinds
from wedgeline.config import Role, load_config


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def test_slots_drain_a_run_and_log_each_grant_and_commit(pool):
    run = pool.create_run(20, {3: "use_process_pool"})
    worker = pool.start_worker("--slots", 3, "--exit-when-idle")
    assert worker.wait(120) == 0
    assert_results_are_correct(run)
    expected = sorted((run.name, result.wedge_index, result.token, result.worker_id) for result in run.iter_results())
    for name in ("granted", "commit_accepted"):
        events = worker.list_events(name)
        assert (
            sorted((event["run"], event["wedge"], event["token"], event["worker_id"]) for event in events) == expected
        )


def test_log_says_what_the_reads_of_a_wedge_have_cost(pool):
    pool.create_run(1)
    (event,) = pool.start_worker("--slots", 1).wait_for_events("commit_accepted")
    assert event["reads"]["reply_count"] == 1 and event["reads"]["connection_count"] >= 1


def test_processor_gets_the_wedge_with_the_worker_credential(pool, tmp_path):
    run = pool.create_run(2, {1: "describe_wedge"}, {"geometry": b"clen = 0.1"}, sample="lysozyme")
    config = load_config(pool.cluster.config_path)
    (tmp_path / config.credential_file.name).write_text(config.load_credential().derive(Role.WORKER).format_file())
    cluster_file = tmp_path / "cluster.toml"
    cluster_file.write_text(pool.cluster.config_path.read_text())
    assert load_config(cluster_file).load_credential().role == Role.WORKER

    pool.run_worker("--exit-when-idle", cluster=cluster_file)
    expected = run.name, range(2, 4), [2, 3], "lysozyme", {"geometry": b"clen = 0.1"}
    assert run.get_result(1).payload == repr(expected).encode()


def test_bad_results_and_exits_are_failures_with_a_reason(pool):
    expected_reasons = {
        "return_text": "the result of the processor is str",
        "count_fraction": "counter score is float",
        "exit_interpreter": "SystemExit",
        "exit_process": "exited with status 7",
        "raise_error " + "x" * 10_000: "ValueError: xxx",
    }
    run = pool.create_run(len(expected_reasons), dict(enumerate(expected_reasons)))
    pool.start_worker("--slots", 3)
    wait_until(lambda: run.get_status().failing_wedge_count == len(expected_reasons))
    reasons = {wedge.wedge_index: wedge.reason for wedge in run.get_status().failing_wedges}
    for index, expected_reason in enumerate(expected_reasons.values()):
        assert expected_reason in reasons[index]
    assert run.get_status().completed_wedge_count == 0


def test_worker_with_another_fingerprint_gets_nothing_and_says_why(pool):
    run = pool.create_run(3)
    held_lease = pool.client.claim_wedge(pool.processor, None, 600, fingerprint=f"{pool.processor} (version 1.0)")
    first_worker = pool.start_worker(PROCESSOR_VERSION="1.0")
    wait_until(lambda: run.get_status().completed_wedge_count == 2)
    first_worker.terminate()
    first_worker.wait()
    held_lease.release()

    worker = pool.start_worker(PROCESSOR_VERSION="2.0")
    (event,) = worker.wait_for_events("no_work")
    assert "version 1.0" in event["reason"] and "version 2.0" in event["reason"]
    assert worker.list_events("granted") == []

    pool.run_worker("--processor-version", "1.0", "--exit-when-idle")
    assert_results_are_correct(run)


def test_exit_when_idle_waits_for_an_open_run_until_the_idle_timeout(pool):
    run = pool.create_run(1, is_finished=False)
    pool.run_worker("--exit-when-idle", "--idle-timeout", "500ms")
    assert run.get_status().completed_wedge_count == 1

    worker = pool.start_worker("--exit-when-idle", "--idle-timeout", "1h")
    assert "open run" in worker.wait_for_events("no_work")[0]["reason"]
    assert worker.poll() is None
    run.finish()
    assert worker.wait(60) == 0


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_idle_worker_exits_on_a_signal(pool, signal_number):
    worker = pool.start_worker()
    assert pool.processor in worker.wait_for_events("no_work")[0]["reason"]
    worker.send_signal(signal_number)
    assert worker.wait(60) == 0
    assert worker.list_events("stopped")[0]["reason"] == signal_number.name


def test_try_prints_the_result_and_commits_nothing(pool):
    run = pool.create_run(3, {0: "describe_wedge", 2: "raise_error \x1b[31m"}, sample="s", is_finished=False)
    assert pool.run_worker("--try", f"{run.name}:1").stdout == "<frame 2><frame 3>"
    assert "output of the processor" not in pool.run_worker("--try", f"{run.name}:0").stdout
    failure = pool.run_worker("--try", f"{run.name}:2", expected_status=1)
    assert "Traceback" in failure.stderr and "ValueError" in failure.stderr and "\x1b" not in failure.stderr
    assert "has 0 of its 2 frames" in pool.run_worker("--try", f"{run.name}:3", expected_status=1).stderr
    run.finish()
    assert "no wedge 3" in pool.run_worker("--try", f"{run.name}:3", expected_status=2).stderr
    assert run.get_status().fingerprint is None
    assert [list_event_kinds(run, index) for index in range(3)] == [[], [], []]


def test_metrics_count_commits(pool):
    port = allocate_port()
    pool.create_run(4)
    pool.start_worker("--metrics-port", port).wait_for_events("commit_accepted", 4)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}") as response:
        assert b"wedgeline_worker_commit_accepted_total 4.0" in response.read()


def test_command_has_its_command_line_as_fingerprint_and_leaves_no_scratch(pool, tmp_path):
    run = pool.create_run(2)
    scratch_directory = tmp_path / "scratch"
    command = """sh -c 'while ! [ -e fixed ]; do sleep 0.05; done; wc -l < "$0" > "$1"' {input_list} {output}"""
    options = "--command", command, "--scratch", scratch_directory
    killed_worker = pool.start_worker(*options)
    wait_until(lambda: find_paths(scratch_directory, "*/*/input.lst"))
    killed_worker.kill()
    killed_worker.wait()

    pool.fix_processor()
    pool.run_worker(*options, "--exit-when-idle")
    assert [result.payload.strip() for result in run.iter_results()] == [b"2", b"2"]
    assert run.get_status().fingerprint == command
    assert list(scratch_directory.iterdir()) == []


@pytest.mark.parametrize(
    ("source", "expected_message"),
    [
        (None, "No module named"),
        ("def other(wedge): ...", "has no function process"),
        ("def process(:", "SyntaxError"),
        ("import os; os._exit(3)", "exited with status 3"),
    ],
)
def test_processor_that_cannot_be_loaded_is_an_error_before_any_claim(pool, source, expected_message):
    run = pool.create_run(1)
    module_path = pool.directory / f"{pool.name}.py"
    module_path.write_text(source) if source else module_path.unlink()
    (line,) = pool.run_worker("--slots", 2, expected_status=1).stderr.splitlines()
    assert expected_message in line
    assert list_event_kinds(run, 0) == []


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["my-indexer"], "needs --command"),
        (["synthetic", "--slots", "0"], "--slots"),
        (["synthetic", "--lease-duration", "1ms"], "--lease-duration"),
        (["synthetic", "--format", "crystfel"], "--format"),
        (["synthetic", "--try", "run"], "RUN:WEDGE"),
        (["synthetic", "--name", "a\udcff"], "--name is 'a\\udcff', expected UTF-8"),
        (["a\udcff", "--command", "true {input_list} {output}"], "--processor is 'a\\udcff', expected UTF-8"),
    ],
)
def test_invalid_option_is_a_usage_error(options, expected_message):
    (line,) = run_cli("worker", "--processor", *options, expected_status=2).stderr.splitlines()
    assert expected_message in line


def test_supervisor_and_child_start_without_heavy_imports(pool):
    worker = pool.start_worker("--exit-when-idle", PYTHONPROFILEIMPORTTIME="1")
    assert worker.wait(60) == 0
    modules = {line.rpartition("|")[2].strip() for line in worker.log_path.read_text().splitlines()}
    assert "wedgeline.worker.supervisor" in modules
    assert not modules & {"numpy", "rich", "grpc", "prometheus_client", "h5py"}
