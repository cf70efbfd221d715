"""A client that only retries its requests to receivers must still learn of a change of the membership."""

import signal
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
