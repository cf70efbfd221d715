"""A client that only retries its requests to receivers must still learn of a change of the membership."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import wedgeline
from tests.support import wait_until


def test_creation_of_a_run_uses_a_receiver_that_joins_while_it_waits(create_cluster):
    cluster = create_cluster(receiver_count=2)
    with ThreadPoolExecutor() as executor, wedgeline.connect(cluster.config_path) as client:
        cluster.signal_node("receiver-0", signal.SIGKILL)
        creation = executor.submit(client.create_run, "run", None, attachments={"geometry": b"text"}, timeout=30)
        wait_until(lambda: client.records._health.probe_times)  # The creation has made its last call to the registry.
        cluster.add_receiver()
        assert creation.result().attachments["geometry"] == b"text"


def test_sender_at_its_limit_of_threads_connects_to_a_new_receiver_afterwards(create_cluster, monkeypatch):
    cluster, refused_threads, start = create_cluster(receiver_count=2), [], threading.Thread.start

    def start_unless_stream(thread):
        if thread.name == "wedgeline-from-receiver-2":
            refused_threads.append(thread)
            raise RuntimeError("can't start new thread")
        start(thread)

    with wedgeline.connect(cluster.config_path) as client, client.create_run("run", None).open_sender() as sender:
        with monkeypatch.context() as patch:
            patch.setattr(threading.Thread, "start", start_unless_stream)
            cluster.add_receiver()
            wait_until(lambda: refused_threads)
        cluster.signal_node("receiver-0", signal.SIGKILL)
        assert sender.send_frame(0, b"frame").exception(timeout=120) is None
