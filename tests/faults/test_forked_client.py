"""A forked child, such as a process of a `multiprocessing` pool, must not keep its parent's client connected."""

import subprocess
import sys

import pytest

SENDER_PROGRAM = """
import os, sys, wedgeline

sender = wedgeline.connect(sys.argv[1]).get_run(sys.argv[2]).open_sender()
sender.send_frame(0, b"frame").result()
if sys.argv[3] == "False" or os.fork():
    sender.send_frame(1, b"frame")
    sender.flush()
    print("flushed", flush=True)
sys.stdin.read()
os._exit(0)
"""

DESCRIPTOR_REUSE_PROGRAM = """
import os, sys, wedgeline

wedgeline.connect(sys.argv[1]).close()
descriptors = [os.open("/dev/zero", os.O_RDONLY) for _ in range(100)]
if not os.fork():
    print(all(os.read(descriptor, 1) for descriptor in descriptors), flush=True)
    os._exit(0)
os.wait()
"""


@pytest.mark.parametrize("has_child", [False, True])
def test_finish_returns_while_the_forked_child_of_a_killed_sender_is_alive(shared_cluster, client, has_child):
    run = client.create_run(f"forked-sender-{has_child}", None)
    command = [sys.executable, "-c", SENDER_PROGRAM, shared_cluster.config_path, run.name, str(has_child)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"flushed\n"
        process.kill()
        run.finish(timeout=60)
        status = run.get_status()
        assert (status.frame_count, status.is_frame_count_uncertain) == (2, True)  # A killed sender declares no count.


def test_forked_child_keeps_a_file_with_the_descriptor_of_a_closed_connection(shared_cluster):
    command = [sys.executable, "-c", DESCRIPTOR_REUSE_PROGRAM, shared_cluster.config_path]
    assert subprocess.check_output(command, timeout=60) == b"True\n"
