"""The exit of a program that has not closed its client."""

import subprocess
import sys

import pytest

PROGRAM = """
import atexit, sys, threading
atexit.register(lambda: print({expression}))
import wedgeline
client = wedgeline.connect(sys.argv[1])
client.get_status()
"""
# The C library's exit handler sleeps for 2 s after the interpreter's finalization, and the reply arrives in that time.
LATE_REPLY_PROGRAM = """
import atexit, ctypes, secrets, sys, time
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.sleep, ctypes.c_void_p(2), None)
def start_call():
    from wedgeline import connect
    from wedgeline.protocol import control
    request = control.ClaimWedge(secrets.token_hex(16), "worker", "no-such-processor", "v1", 10, 1)
    connect(sys.argv[1]).registry.start_call(request)
    time.sleep(0.3)  # A thread that is still in Python code would end at finalization without a crash.
{statement}
"""
DESTRUCTOR_PROGRAM = """
import atexit, secrets, sys, wedgeline
class Acquisition:
    def __init__(self):
        self.run = wedgeline.connect(sys.argv[1]).create_run(secrets.token_hex(8), None)
        self.sender = self.run.open_sender()
        self.sender.send_frames(0, [b"frame"] * 50)
    def __del__(self):
        self.sender.close()
        self.run.finish()
        print("finished")
"""


def evaluate_at_exit(cluster, expression):
    command = [sys.executable, "-c", PROGRAM.format(expression=expression), cluster.config_path]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=100, check=False).stdout


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "statement", ["start_call()", "atexit.register(start_call)", "atexit.register(start_call); start_call()"]
)
def test_no_uvloop_thread_runs_during_finalization(shared_cluster, statement):
    command = [sys.executable, "-c", LATE_REPLY_PROGRAM.format(statement=statement), shared_cluster.config_path]
    process = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    assert (process.returncode, process.stderr) == (0, "")


def test_exit_handler_can_use_the_client(shared_cluster):
    assert evaluate_at_exit(shared_cluster, "client.get_status() is not None") == "True\n"


@pytest.mark.timeout(300)
@pytest.mark.parametrize(
    "statement", ["atexit.register(id, Acquisition())", "(Acquisition(), atexit._run_exitfuncs())"]
)
def test_destructor_after_the_last_exit_handler_finishes_its_run(shared_cluster, statement):
    command = [sys.executable, "-c", DESTRUCTOR_PROGRAM + statement, shared_cluster.config_path]
    process = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    assert (process.returncode, process.stdout, process.stderr) == (0, "finished\n", "")
