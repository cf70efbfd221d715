"""A forked child, such as a process of a `multiprocessing` pool, must not keep its parent's client connected."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

import wedgeline
from wedgeline.fork_safety import cached_property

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


FORK_PROGRAM = """
import os, sys, threading, time, numpy, wedgeline

class ImportHook:
    def find_spec(self, name, path, target=None):
        if name == sys.argv[3] and not has_started.is_set():
            has_started.set()
            is_forking.wait()
            time.sleep(0.2)  # A fork that does not wait for the import happens now.

def send_image(name):
    with wedgeline.connect(sys.argv[1]) as client, client.get_run(name).open_sender() as sender:
        sender.send_image(0, numpy.zeros((8, 8), "uint16"))

has_started, is_forking = threading.Event(), threading.Event()
sys.meta_path.insert(0, ImportHook())
threading.Thread(target=send_image, args=[sys.argv[2] + "-parent"]).start()
has_started.wait()
is_forking.set()
if not (pid := os.fork()):
    import signal
    signal.alarm(90)
    send_image(sys.argv[2] + "-child")
    os._exit(0)
sys.exit(os.waitpid(pid, 0)[1] != 0)
"""


@pytest.mark.parametrize(
    "name", ["sender.streams", "sender.images", "formats.run_image_format", "formats.kernels.chunks", "numpy.ma"]
)
def test_child_that_is_forked_during_a_deferred_import_sends_an_image(shared_cluster, client, name):
    image_format = wedgeline.ImageFormat((8, 8), "uint16")
    runs = [client.create_run(f"{name}-{role}", None, image_format=image_format) for role in ("parent", "child")]
    command = [
        sys.executable,
        "-c",
        FORK_PROGRAM,
        shared_cluster.config_path,
        name,
        name if name == "numpy.ma" else f"wedgeline.{name}",
    ]
    subprocess.run(command, check=True, timeout=300)
    assert [run.get_status().saved_frame_count for run in runs] == [1, 1]


def test_cached_property_of_one_instance_does_not_wait_for_that_of_another():
    class Holder:
        @cached_property
        def value(self):
            return barrier.wait(60)

    barrier = threading.Barrier(2)
    with ThreadPoolExecutor() as executor:
        assert set(executor.map(lambda holder: holder.value, [Holder(), Holder()])) == {0, 1}
