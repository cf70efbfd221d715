"""Real workers with inherited signal settings, hidden handlers, edited code and programs that outlive their attempt."""

import os
import shlex
import shutil
import signal
from pathlib import Path

import pytest

from tests.support import is_running, pause_process, wait_until
from tests.support.workers import WEDGE_SIZE, WorkerPool, assert_results_are_correct, list_event_kinds

RECORD_PIDS = "echo $PPID $$ > new; mv new pids"
SCOPED_HANDLER_SOURCE = """
def truncate_in_scoped_handler(wedge, _):
    libc = ctypes.CDLL(None)
    libc.signal.argtypes, libc.signal.restype = (ctypes.c_int, ctypes.c_void_p), ctypes.c_void_p
    previous_handler = libc.signal(signal.SIGTERM, libc.umask)  # Its effect is a umask equal to the signal number.
    _record_pids(os.getpid())
    while f"Umask:\\t{signal.SIGTERM:04o}" not in Path("/proc/self/status").read_text():
        time.sleep(0.02)
    libc.signal(signal.SIGTERM, previous_handler)
    return b"partial"
"""
# The kernel passes over a main thread that blocks the signal, as it does over one that SIGCONT has stopped.
OTHER_THREAD_SOURCE = """
import threading

def start_thread():
    threading.Thread(target=threading.Event().wait, daemon=True).start()

def truncate_on_another_thread(wedge, argument):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    return truncate_in_scoped_handler(wedge, argument)

def truncate_on_a_new_thread(wedge, argument):
    start_thread()
    return truncate_on_another_thread(wedge, argument)
"""


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def start_script(pool, script, *options, **keywords):
    command = shlex.join(["sh", "-c", script])
    return pool.start_worker("--command", command, "--scratch", pool.directory / "scratch", *options, **keywords)


def start_declaring_script(pool, script, *options, **keywords):
    """The script declares its two frames, so that its results are committed without a delay."""
    report = """printf '{"processed_frames": [%d, %d]}' {first_frame} $(({first_frame} + 1)) > {report}"""
    return start_script(pool, f"{report}; {script}", *options, **keywords)


def append_to_processor(pool, source):
    with (pool.directory / f"{pool.name}.py").open("a") as module:
        module.write(source)


@pytest.mark.parametrize("options", [[], ["--no-trace-signals"]])
def test_inherited_ignored_sigchld_hides_no_exit_status(pool, options):
    run = pool.create_run(1)
    worker = start_script(pool, "echo partial; exit 3", *options, launcher=["env", "--ignore-signal=CHLD"])
    assert "exited with status 3" in worker.wait_for_events("failed")[0]["reason"]
    assert run.get_result(0) is None


def test_program_inherits_no_ignored_or_blocked_signal(pool):
    run = pool.create_run(1)
    launcher = ["env", "--ignore-signal=HUP,QUIT,INT,CHLD,ALRM", "--block-signal=TERM,USR1"]
    command = "grep -e ^SigBlk -e ^SigIgn /proc/self/status"
    pool.start_worker("--command", command, "--scratch", pool.directory, launcher=launcher)
    run.wait_until_complete(120)
    masks = bytes(run.get_result(0).payload).split()[1::2]
    assert [int(mask, 16) & (1 << 31) - 1 for mask in masks] == [0, 0]


def test_worker_under_nohup_survives_sighup_and_discards_the_interrupted_result(pool):
    run = pool.create_run(1)
    script = f"[ -e pids ] && exec echo whole; {RECORD_PIDS}; until [ -e fixed ]; do sleep 0.02; done; echo partial"
    worker = start_script(pool, script, launcher=["env", "--ignore-signal=HUP"])
    pool.wait_for_processor_pids()
    worker.send_signal(signal.SIGHUP)
    pool.fix_processor()
    run.wait_until_complete(120)
    assert bytes(run.get_result(0).payload) == b"whole\n"


def test_signal_to_a_native_handler_that_is_removed_again_fails_the_attempt(pool):
    append_to_processor(pool, SCOPED_HANDLER_SOURCE)
    run = pool.create_run(1, {0: "truncate_in_scoped_handler"})
    worker = pool.start_worker()
    (slot_pid,) = pool.wait_for_processor_pids()
    pool.fix_processor()
    os.kill(slot_pid, signal.SIGTERM)
    assert_results_are_correct(run)
    assert "received SIGTERM" in worker.list_events("failed")[0]["reason"]


@pytest.mark.parametrize("action", ["truncate_in_scoped_handler", "truncate_in_native_handler"])
def test_untraced_result_is_released_if_a_native_handler_may_have_taken_the_signal(pool, action):
    append_to_processor(pool, SCOPED_HANDLER_SOURCE)
    run = pool.create_run(1, {0: action})
    worker = pool.start_worker("--no-trace-signals", "--shutdown-timeout", "5min")
    (slot_pid,) = pool.wait_for_processor_pids()
    worker.terminate()
    worker.wait_for_events("stopping")
    os.kill(slot_pid, signal.SIGTERM)
    assert worker.wait(60) == 0
    assert list_event_kinds(run, 0) == ["granted", "released"]


def test_sigterm_to_the_supervisor_alone_lets_a_python_processor_finish(pool):
    run = pool.create_run(1, {0: "wait_until_fixed"})
    worker = pool.start_worker("--shutdown-timeout", "5min")
    program_pid = pool.wait_for_processor_pids()[1]
    wait_until(lambda: Path(f"/proc/{program_pid}/comm").read_text() == "sleep\n")  # It ignores SIGTERM now.
    worker.terminate()
    worker.wait_for_events("stopping")
    pool.fix_processor()
    assert worker.wait(60) == 0
    assert_results_are_correct(run)


def test_edited_module_serves_only_new_runs_unless_its_code_is_not_hashed(pool):
    run = pool.create_run(2, {1: "wait_until_fixed"})
    worker = pool.start_worker()
    slot_pid, _ = pool.wait_for_processor_pids()
    worker.wait_for_events("commit_accepted")
    append_to_processor(pool, "THRESHOLD = 500\n")
    os.kill(slot_pid, signal.SIGKILL)
    pool.fix_processor()
    wait_until(lambda: any("--no-hash-code" in event["reason"] for event in worker.list_events("no_work")))
    assert_results_are_correct(pool.create_run(1))
    assert f"the module {pool.name} was" in run.get_status().failing_wedges[0].reason
    assert run.get_result(1) is None

    pool.run_worker("--no-hash-code", "--exit-when-idle")
    assert_results_are_correct(run)


def test_script_that_is_edited_during_an_attempt_has_no_result_under_the_old_digest(pool):
    script_path = pool.directory / "step.sh"
    script_path.write_text("echo old")
    run = pool.create_run(1)
    worker = start_script(pool, f"{RECORD_PIDS}; until [ -e fixed ]; do sleep 0.02; done; sh step.sh")
    pool.wait_for_processor_pids()
    script_path.write_text("echo edited")
    pool.fix_processor()
    run.wait_until_complete(120)
    assert "step.sh has changed" in worker.list_events("failed")[0]["reason"]
    assert bytes(run.get_result(0).payload) == b"edited\n"


def test_program_on_path_that_is_replaced_during_a_run_marks_it(pool):
    run = pool.create_run(1, is_finished=False)
    (program_path := pool.directory / "bin" / "index-wedge").parent.mkdir()
    program_path.write_text("#!/bin/sh\necho old\n")
    program_path.chmod(0o755)
    launcher = ["env", f"PATH={program_path.parent}:{os.environ['PATH']}"]
    start_declaring_script(pool, "index-wedge", launcher=launcher).wait_for_events("commit_accepted")
    assert run.get_status().code_difference is None
    program_path.write_text("#!/bin/sh\necho newer\n")
    with run.open_sender() as sender:
        sender.send_frames(WEDGE_SIZE, [b"frame"] * WEDGE_SIZE)
    run.finish()
    status = run.wait_until_complete(120)
    assert [bytes(result.payload) for result in run.iter_results()] == [b"old\n", b"newer\n"]
    assert status.code_difference == "results among wedges 1 differ from earlier ones in the program index-wedge"
    assert "Mixed code" in [finding.title for finding in status.findings]


def test_slots_exceed_the_soft_descriptor_limit_and_their_programs_keep_it(pool):
    run = pool.create_run(1)
    start_script(pool, "ulimit -S -n", "--slots", 12, launcher=["sh", "-c", 'ulimit -S -n 40; exec "$@"', "sh"])
    run.wait_until_complete(120)
    assert bytes(run.get_result(0).payload) == b"40\n"


def test_removed_scratch_directory_is_created_again(pool):
    worker = start_script(pool, "echo whole")
    worker.wait_for_events("no_work")
    shutil.rmtree(pool.directory / "scratch")
    assert pool.create_run(2).wait_until_complete(120).completed_wedge_count == 2


@pytest.mark.parametrize(
    "script",
    ["timeout 1000 {}", "setsid {}; true", "timeout 1000 {} &"],
    ids=["process group", "session", "orphan in another process group"],
)
def test_attempt_timeout_kills_a_program_outside_the_process_group(pool, script):
    pool.create_run(1)
    program = shlex.join(["sh", "-c", f"{RECORD_PIDS}; exec sleep 1000"])
    start_script(pool, script.format(program), "--attempt-timeout", "1s")
    program_pid = pool.wait_for_processor_pids()[1]
    wait_until(lambda: not is_running(program_pid))


def test_failed_program_leaves_no_background_process(pool):
    pool.create_run(1)
    start_script(pool, "sleep 1000 & echo $! > new; mv new pids; exit 1")
    (pid,) = pool.wait_for_processor_pids()
    wait_until(lambda: not is_running(pid))


def test_sigkill_to_the_slot_and_then_the_supervisor_kills_the_program(pool):
    pool.create_run(1)
    worker = start_script(pool, f"{RECORD_PIDS}; exec sleep 1000")
    slot_pid, program_pid = pool.wait_for_processor_pids()
    pause_process(worker.pid)
    os.kill(slot_pid, signal.SIGKILL)
    wait_until(lambda: not is_running(slot_pid))
    worker.kill()
    wait_until(lambda: not is_running(program_pid))


def test_signal_to_a_native_handler_on_another_thread_fails_the_attempt(pool):
    append_to_processor(pool, f"{SCOPED_HANDLER_SOURCE}{OTHER_THREAD_SOURCE}start_thread()\n")
    run = pool.create_run(1, {0: "truncate_on_another_thread"})
    worker = pool.start_worker()
    (slot_pid,) = pool.wait_for_processor_pids()
    pool.fix_processor()
    os.kill(slot_pid, signal.SIGTERM)
    assert_results_are_correct(run)
    assert "received SIGTERM" in worker.list_events("failed")[0]["reason"]


def test_result_is_released_if_sigcont_may_have_sent_the_signal_to_an_untraced_thread(pool):
    append_to_processor(pool, SCOPED_HANDLER_SOURCE + OTHER_THREAD_SOURCE)
    run = pool.create_run(1, {0: "truncate_on_a_new_thread"})
    worker = pool.start_worker("--shutdown-timeout", "5min", OPENBLAS_NUM_THREADS="1")
    (slot_pid,) = pool.wait_for_processor_pids()
    worker.terminate()
    worker.wait_for_events("stopping")
    os.kill(slot_pid, signal.SIGCONT)
    os.kill(slot_pid, signal.SIGTERM)
    assert worker.wait(60) == 0
    assert list_event_kinds(run, 0) == ["granted", "released"]


def test_slot_that_prints_much_at_import_blocks_no_other_slot(pool):
    source = """
print("compiling\\n" * 20_000)
Path(f"imported-{os.getpid()}").touch()
while len(list(Path().glob("imported-*"))) < 2:
    time.sleep(0.02)
"""
    append_to_processor(pool, source)
    run = pool.create_run(1)
    pool.start_worker("--slots", 2)
    assert_results_are_correct(run)


def test_reverted_edit_of_a_parameter_file_reaches_no_result(pool):
    cell_path = pool.directory / "lyso.cell"
    cell_path.write_text("original")
    run = pool.create_run(1)
    wait_for_files = "for name in fixed reverted; do until [ -e $name ]; do sleep 0.02; done"
    start_declaring_script(pool, f"{RECORD_PIDS}; {wait_for_files}; cat lyso.cell; touch read; done")
    pool.wait_for_processor_pids()
    cell_path.write_text("edited")
    pool.fix_processor()
    wait_until((pool.directory / "read").exists)
    (pool.directory / "replacement").write_text("original")
    (pool.directory / "replacement").replace(cell_path)
    (pool.directory / "reverted").touch()
    run.wait_until_complete(120)
    assert bytes(run.get_result(0).payload) == b"original" * 2


def test_edited_file_of_one_run_stops_only_that_run_even_with_a_new_worker(pool):
    run = pool.create_run(1, is_finished=False)
    geometry_path = pool.directory / f"{run.name}.geom"
    geometry_path.write_text("original")
    worker = start_declaring_script(pool, "cat {run}.geom")
    worker.wait_for_events("commit_accepted")
    worker.terminate()
    worker.wait(60)

    geometry_path.write_text("edited")
    with run.open_sender() as sender:
        sender.send_frames(WEDGE_SIZE, [b"frame"] * WEDGE_SIZE)
    run.finish()
    other_run = pool.create_run(1)
    (pool.directory / f"{other_run.name}.geom").write_text("other")
    worker = start_declaring_script(pool, "cat {run}.geom")
    assert f"the file {run.name}.geom was" in worker.wait_for_events("failed")[0]["reason"]
    other_run.wait_until_complete(120)
    assert run.get_result(1) is None

    (pool.directory / "replacement").write_text("original")
    (pool.directory / "replacement").replace(geometry_path)
    run.wait_until_complete(120)
    assert [bytes(result.payload) for result in run.iter_results()] == [b"original"] * 2


def send_second_wedge(run):
    with run.open_sender() as sender:
        sender.send_frames(WEDGE_SIZE, [b"frame"] * WEDGE_SIZE)
    run.finish()


def assert_second_wedge_is_refused(run, worker):
    def is_refused():
        return any("--no-hash-code" in event["reason"] for event in worker.list_events("no_work")) or any(
            "not committed" in event["reason"] for event in worker.list_events("failed")
        )

    send_second_wedge(run)
    wait_until(lambda: run.get_result(1) or is_refused())
    assert run.get_result(1) is None


@pytest.mark.parametrize(
    ("name", "first_text", "second_text"),
    [
        ("detector.geom", "original", "edited"),
        ("detector.geom", None, "added"),
        ("detector.geom", "original", None),
        ("{run}.geom", None, "added"),
        ("{run}.geom", "original", None),
    ],
)
def test_file_that_is_missing_at_the_start_of_the_worker_is_pinned(pool, name, first_text, second_text):
    worker = start_declaring_script(pool, f"cat {name} || echo default", "--slots", 1)
    worker.wait_for_events("no_work")
    run = pool.create_run(0, is_finished=False)
    path = pool.directory / name.format(run=run.name)

    def replace_file(text):
        if text is None:
            path.unlink(missing_ok=True)
        else:
            (pool.directory / "replacement").write_text(text)
            (pool.directory / "replacement").replace(path)

    replace_file(first_text)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * WEDGE_SIZE)
    worker.wait_for_events("commit_accepted")
    replace_file(second_text)
    assert_second_wedge_is_refused(run, worker)

    worker.terminate()
    worker.wait(60)
    replace_file(first_text)
    start_declaring_script(pool, f"cat {name} || echo default")
    run.wait_until_complete(120)
    assert [bytes(result.payload).decode() for result in run.iter_results()] == [first_text or "default\n"] * 2


def test_file_that_appears_during_an_attempt_reaches_no_result_of_an_older_run(pool):
    run = pool.create_run(1, is_finished=False)
    wait_in_second_wedge = f"[ {{wedge}} = 0 ] || ({RECORD_PIDS}; until [ -e fixed ]; do sleep 0.02; done)"
    worker = start_declaring_script(pool, f"{wait_in_second_wedge}; cat {{run}}.geom || echo default")
    worker.wait_for_events("commit_accepted")
    send_second_wedge(run)
    pool.wait_for_processor_pids()
    (pool.directory / f"{run.name}.geom").write_text("added")
    pool.fix_processor()
    wait_until(lambda: run.get_result(1) or worker.list_events("failed"))
    assert run.get_result(1) is None


def test_edited_file_with_a_space_in_the_value_of_an_option_stops_the_run(pool):
    path = pool.directory / "beam time.geom"
    path.write_text("original")
    run = pool.create_run(1, is_finished=False)
    command = shlex.join(["sh", "-c", 'cat "${1#*=}"', "sh", f"--geometry={path}"])
    worker = pool.start_worker("--command", command, "--scratch", pool.directory / "scratch")
    worker.wait_for_events("commit_accepted")
    path.write_text("edited")
    assert_second_wedge_is_refused(run, worker)


@pytest.mark.parametrize("name", ["detector.geom", "{run}.geom"])
def test_file_that_the_program_creates_once_blocks_no_run_even_with_a_new_worker(pool, name):
    script = f'f() {{ [ -e "$1" ] || (printf text > new; mv new "$1"); cat "$1"; }}; f {name}'
    run = pool.create_run(1, is_finished=False)
    worker = start_declaring_script(pool, script, "--slots", 1)
    worker.wait_for_events("commit_accepted")
    worker.terminate()
    worker.wait(60)
    send_second_wedge(run)
    start_declaring_script(pool, script, "--slots", 1)
    run.wait_until_complete(120)
    assert [bytes(result.payload) for result in run.iter_results()] == [b"text"] * 2


@pytest.mark.parametrize("geometry", ["original", "edited"])
def test_worker_on_a_new_host_creates_a_missing_file_and_serves_the_run_if_it_is_equal(pool, geometry):
    script = "test -e local.cell || sed -n 'w local.cell' detector.geom; cat local.cell"
    (pool.directory / "detector.geom").write_text("original")
    run = pool.create_run(1, is_finished=False)
    worker = start_declaring_script(pool, script, "--slots", 1)
    worker.wait_for_events("commit_accepted")
    worker.terminate()
    worker.wait(60)

    (pool.directory / "local.cell").unlink()
    (pool.directory / "detector.geom").write_text(geometry)
    send_second_wedge(run)
    assert start_declaring_script(pool, script, "--slots", 1, "--exit-when-idle").wait(120) is not None
    expected_count = 2 if geometry == "original" else 1
    assert [bytes(result.payload) for result in run.iter_results()] == [b"original"] * expected_count
    assert list_event_kinds(run, 1)[:4] == [
        "granted",
        "failed",
        "granted",
        "committed" if geometry == "original" else "failed",
    ]


def test_trial_succeeds_if_the_program_creates_a_cache(pool):
    command = "sh -c 'test -e cache.cell || touch cache.cell; echo whole'"
    assert pool.run_worker("--command", command, "--try", f"{pool.create_run(1).name}:0").stdout == "whole\n"


def test_new_file_that_another_process_edits_during_every_execution_is_pinned(pool):
    script = "touch waiting; while [ -e waiting ]; do sleep 0.02; done; cat detector.geom"
    worker = start_declaring_script(pool, script, "--slots", 1)
    worker.wait_for_events("no_work")
    run = pool.create_run(2)

    def edit_until_outcome():
        if (pool.directory / "waiting").exists():
            with (pool.directory / "detector.geom").open("a") as file:
                file.write("edit\n")
            (pool.directory / "waiting").unlink()
        return worker.list_events("failed") or len(worker.list_events("commit_accepted")) == 2

    wait_until(edit_until_outcome)
    assert len({bytes(result.payload) for result in run.iter_results()}) <= 1


def test_output_that_the_command_names_fails_the_attempt_unless_it_belongs_to_the_wedge(pool):
    (pool.directory / "step.sh").write_text('echo "$2" > "$1"')
    run = pool.create_run(2)
    worker = start_declaring_script(pool, "sh step.sh refined.geom {wedge}")
    assert "put {wedge} in its name" in worker.wait_for_events("failed")[0]["reason"]
    start_declaring_script(pool, "sh step.sh refined-{wedge}.geom {wedge}")
    run.wait_until_complete(120)


def test_edited_dependency_stops_the_run_until_the_edit_is_undone(pool):
    append_to_processor(pool, "GAIN = Path('gain').read_bytes()\ndef process(wedge): return GAIN\n")
    (path := pool.directory / "gain").write_text("original")
    run = pool.create_run(1, is_finished=False)
    worker = pool.start_worker("--dependency", path)
    worker.wait_for_events("commit_accepted")
    assert run.get_status().fingerprint == f"{pool.processor} (dependency gain)"
    path.write_text("edited")
    send_second_wedge(run)
    wait_until(lambda: any("the dependency gain was" in event["reason"] for event in worker.list_events("no_work")))
    (other_run := pool.create_run(1)).wait_until_complete(120)
    assert (bytes(other_run.get_result(0).payload), run.get_result(1)) == (b"edited", None)
    path.write_text("original")
    run.wait_until_complete(120)
    assert [bytes(result.payload) for result in run.iter_results()] == [b"original"] * 2


@pytest.mark.parametrize(("steps", "is_complete"), [("read_all", False), ("declare", True)])
def test_result_of_an_untraced_processor_is_complete_only_if_it_declares_its_frames(pool, steps, is_complete):
    run = pool.create_run(1, {0: f"mark_first_frame {steps}"})
    pool.run_worker("--no-trace-signals", "--exit-when-idle")
    assert run.get_result(0).is_complete == is_complete


def test_signal_to_a_native_handler_on_a_new_thread_fails_the_attempt(pool):
    append_to_processor(pool, SCOPED_HANDLER_SOURCE + OTHER_THREAD_SOURCE)
    run = pool.create_run(1, {0: "truncate_on_a_new_thread"})
    pool.start_worker(OPENBLAS_NUM_THREADS="1")
    (slot_pid,) = pool.wait_for_processor_pids()
    pool.fix_processor()
    os.kill(slot_pid, signal.SIGTERM)
    run.wait_until_complete(120)
    assert run.get_result(0).payload != b"partial"
