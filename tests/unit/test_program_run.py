"""A program's result is read only after its real exit status and the end of its output."""

import os
import shlex
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.support import wait_until
from wedgeline import Frame
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.wedge import Wedge

# $$ is the program in its subshells too. The delay only gives a worker that reads too early the time to do so.
WAIT_FOR_EXIT = "while [ -e /proc/$$/fd/0 ]; do sleep 0.01; done; sleep 0.5"


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_wedge():
    return Wedge(run_name="run", wedge_index=0, frame_numbers=[0], iter_frames=lambda: iter([Frame(0, b"frame")]))


def run_script(script, traces_signals=True):
    processor = create_command_processor(shlex.join(["sh", "-c", script]), None, Path.cwd(), None, traces_signals)
    wedge = create_wedge()
    return processor(wedge), wedge


@pytest.mark.parametrize("traces_signals", [True, False])
@pytest.mark.parametrize("redirection", ["", ">> {output}"])
def test_result_includes_what_a_background_process_writes_after_the_exit(redirection, traces_signals):
    script = f"echo first {redirection}; ({WAIT_FOR_EXIT}; echo last) {redirection} &"
    assert run_script(script, traces_signals)[0] == b"first\nlast\n"


def test_report_is_read_after_its_last_writer():
    report = """echo '{"counters": {"hits": 3}}'"""
    _, wedge = run_script(f"({WAIT_FOR_EXIT}; {report}) > {{report}} &")
    assert wedge.counters == {"hits": 3}


def test_report_may_have_a_byte_order_mark():
    _, wedge = run_script("""echo '\ufeff{"counters": {"hits": 3}}\r' > {report}""")
    assert wedge.counters == {"hits": 3}


def test_daemon_with_redirected_streams_delays_nothing():
    pid = int(run_script("sleep 1000 > /dev/null 2>&1 & echo $! > {output}")[0])
    os.kill(pid, signal.SIGKILL)


def test_failure_does_not_wait_for_a_background_process():
    with pytest.raises(CommandError, match="status 3; stderr: cause"):
        run_script("sleep 1000 & echo $! > pid; echo cause >&2; exit 3")
    os.kill(int(Path("pid").read_text()), signal.SIGKILL)


def test_signal_to_a_filter_that_outlasts_the_program_fails_the_attempt():
    script = f"({WAIT_FOR_EXIT}; exec sh -c 'echo $$ > new; mv new pid; exec sleep 1000') & echo first"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_script, script)
        wait_until(Path("pid").exists)
        os.kill(int(Path("pid").read_text()), signal.SIGTERM)
        with pytest.raises(CommandError, match="received SIGTERM"):
            future.result()


def test_standard_output_does_not_depend_on_space_for_files():
    """With SIGXFSZ ignored, a write past the limit fails as on a full disk."""
    assert len(run_script("trap '' XFSZ; ulimit -f 1; head -c 3000000 /dev/zero; true")[0]) == 3_000_000


def test_endless_standard_output_is_refused():
    with pytest.raises(CommandError, match="size of the standard output"):
        run_script("exec cat /dev/zero")


def test_full_scratch_disk_fails_a_program_that_exits_with_0(monkeypatch):
    monkeypatch.setattr(os, "statvfs", lambda _: SimpleNamespace(f_blocks=1000, f_bavail=0, f_frsize=4096))
    with pytest.raises(CommandError, match="was full"):
        run_script("echo partial > {output}")


def test_lost_exit_status_is_no_success():
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(ChildProcessError):
            run_script("echo partial; exit 1", traces_signals=False)
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)
