"""The signals that reach an external program or its descendants, and the programs that cannot be traced."""

import os
import shlex
import shutil
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support import is_running, wait_until
from wedgeline import Frame
from wedgeline.worker import signal_tracer
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.wedge import Wedge

WAIT_FOR_RELEASE = "echo $$ > new; mv new pid; until [ -e release ]; do sleep 0.02; done"
TRUNCATING_SCRIPT = f"trap 'exit 0' TERM HUP USR1; {WAIT_FOR_RELEASE}"
CLOSE_PSEUDO_TERMINAL = """
import os, pty, signal
signal.signal(signal.SIGHUP, signal.SIG_DFL)
pid, descriptor = pty.fork()
if not pid:
    os.write(1, b"started")
    signal.pause()
os.read(descriptor, 1)
os.close(descriptor)
assert os.WTERMSIG(os.waitpid(pid, 0)[1]) == signal.SIGHUP
"""


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def create_processor(*arguments):
    return create_command_processor(shlex.join(arguments), None, Path.cwd())


def create_wedge():
    return Wedge(run_name="run", wedge_index=0, frame_numbers=[0], iter_frames=lambda: iter([Frame(0, b"frame")]))


def run_with_action(processor, apply_action):
    """Call `apply_action` with the pid of the process that runs `WAIT_FOR_RELEASE`, and then release it."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(processor, create_wedge())
        try:
            wait_until(Path("pid").exists)
            apply_action(int(Path("pid").read_text()))
        finally:
            Path("release").touch()
        return future.result()


@pytest.mark.parametrize("name", ["SIGTERM", "SIGHUP", "SIGUSR1"])
@pytest.mark.parametrize(
    "arguments",
    [
        ["sh", "-c", TRUNCATING_SCRIPT],
        ["sh", "-c", 'sh -c "$0"; true', TRUNCATING_SCRIPT],
        ["sh", "-c", 'setsid sh -c "$0"; true', WAIT_FOR_RELEASE],
    ],
    ids=["handler", "handler in a child", "child without a handler"],
)
def test_signal_from_outside_fails_a_program_that_exits_with_0(arguments, name):
    processor = create_processor("env", f"--default-signal={name}", *arguments)
    with pytest.raises(CommandError, match=f"received {name}"):
        run_with_action(processor, lambda pid: os.kill(pid, signal.Signals[name]))


def test_ignored_signal_is_no_interruption():
    processor = create_processor("sh", "-c", f"trap '' TERM; {WAIT_FOR_RELEASE}; echo whole")
    assert run_with_action(processor, lambda pid: os.kill(pid, signal.SIGTERM)) == b"whole\n"


def test_program_can_be_suspended_and_resumed():
    def suspend_and_resume(pid):
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: "tracing stop" in Path(f"/proc/{pid}/status").read_text())
        os.kill(pid, signal.SIGCONT)

    processor = create_processor("sh", "-c", f"{WAIT_FOR_RELEASE}; echo whole")
    assert run_with_action(processor, suspend_and_resume) == b"whole\n"


@pytest.mark.parametrize(
    "source",
    [
        "import multiprocessing.pool as pool; pool.Pool(2).terminate(); pool.ThreadPool(2).terminate()",
        "import subprocess; child = subprocess.Popen(['sleep', '100']); child.terminate(); child.wait()",
        "import subprocess; child = subprocess.Popen(['sleep', '100']); child.kill(); child.wait()",
        CLOSE_PSEUDO_TERMINAL,
    ],
    ids=["pool", "SIGTERM to a child", "SIGKILL to a child", "SIGHUP from a pseudo-terminal"],
)
def test_signals_within_the_program_are_no_interruption(source):
    assert create_processor(sys.executable, "-c", f"{source}\nprint('whole')")(create_wedge()) == b"whole\n"


def test_cpu_time_limit_is_an_interruption():
    processor = create_processor("sh", "-c", "trap 'exit 0' XCPU; ulimit -S -t 1; while :; do :; done")
    with pytest.raises(CommandError, match="received SIGXCPU"):
        processor(create_wedge())


def test_process_that_the_program_leaves_running_is_detached():
    pid = int(create_processor("sh", "-c", "sleep 1000 > /dev/null & echo $!")(create_wedge()))
    try:
        wait_until(lambda: "TracerPid:\t0\n" in Path(f"/proc/{pid}/status").read_text())
        assert is_running(pid)
    finally:
        os.kill(pid, signal.SIGKILL)


def test_set_user_id_program_runs_without_a_tracer(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    Path(shutil.copy(shutil.which("grep"), "grep")).chmod(0o4700)
    processor = create_processor("sh", "-c", "echo >> starts; ./grep TracerPid /proc/self/status; true")
    assert [processor(create_wedge()) for _ in range(2)] == [b"TracerPid:\t0\n"] * 2
    assert Path("starts").read_text().count("\n") == 3


def test_set_user_id_program_of_root_is_started_once(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    Path(shutil.copy(shutil.which("true"), "true")).chmod(0o4700)
    assert create_processor("sh", "-c", "echo start >> starts; ./true; cat starts")(create_wedge()) == b"start\n"


def test_program_that_uses_ptrace_runs_without_a_tracer():
    script = "grep -q 'TracerPid:.0' /proc/$$/status || { echo 'ptrace: not permitted' >&2; exit 1; }; echo whole"
    processor = create_processor("sh", "-c", script)
    assert processor(create_wedge()) == b"whole\n"


def test_program_runs_if_the_kernel_refuses_the_trace(monkeypatch):
    monkeypatch.setattr(signal_tracer, "_ptrace", lambda *_: -1)
    processor = create_processor("echo", "whole")
    assert processor(create_wedge()) == b"whole\n"


def test_program_runs_if_ptrace_kills_its_caller(monkeypatch):
    test_pid = os.getpid()

    def kill_forked_caller(*_):
        assert os.getpid() != test_pid
        os.kill(os.getpid(), signal.SIGKILL)

    monkeypatch.setattr(signal_tracer, "_ptrace", kill_forked_caller)
    assert create_processor("echo", "whole")(create_wedge()) == b"whole\n"


def test_failed_exec_is_an_error():
    Path("program").write_text("#!/missing/interpreter\n")
    Path("program").chmod(0o700)
    with pytest.raises(FileNotFoundError):
        create_processor("./program")(create_wedge())
