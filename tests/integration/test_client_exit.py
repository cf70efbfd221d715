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


def evaluate_at_exit(cluster, expression):
    command = [sys.executable, "-c", PROGRAM.format(expression=expression), cluster.config_path]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=100, check=False).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing stops the uvloop thread before finalization")
@pytest.mark.timeout(300)
def test_no_uvloop_thread_runs_during_finalization(shared_cluster):
    expression = "'uvloop' in sys.modules and 'wedgeline-registry' in [each.name for each in threading.enumerate()]"
    assert evaluate_at_exit(shared_cluster, expression) == "False\n"


def test_exit_handler_can_use_the_client(shared_cluster):
    assert evaluate_at_exit(shared_cluster, "client.get_status() is not None") == "True\n"
