"""The images that a gateway drops if its series start without the registry. Prints its figure last.

The detector is open-loop, and its endpoints take the images in turn. The gateway has its default settings, and the
receivers discard the frames. `takeover` kills the active coordinator, and `outage` every registry node, just before the
first start message. After an outage, the registry returns 3 s after the last image. An emitter that is late
has not delivered the rate, because the gateway's connections could not carry it.
"""

import signal
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from typing import Literal

import cyclopts
import zmq
from prometheus_client.parser import text_string_to_metric_families

from benchmarks import discarding_receiver
from benchmarks.gateway import PROCESSES, RECEIVER_SETTINGS, RING_LENGTH, Messages, Workload, check_checksums
from benchmarks.harness import start_cluster
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SETTLING_SECONDS = 3.0


class SeriesMessages(Messages):
    def __init__(self, workload):
        super().__init__(workload)
        self._series_offset = self.template.index(b"benchmark")

    def select_series(self, series_index):
        """Change `series_unique_id`, which keeps its size."""
        self._unique_id = f"series{series_index:03}"
        self.series = SyntheticSeries(self.series.frame_count, series_unique_id=self._unique_id)

    def set_image_id(self, buffer, image_id):
        buffer[self._series_offset : self._series_offset + len(self._unique_id)] = self._unique_id.encode()
        return super().set_image_id(buffer, image_id)


def emit_series(pipe, workload, index, rate, arming_seconds):
    """For each (start time, series indexes) from `pipe`, send those series, and reply with the highest delay."""
    messages = SeriesMessages(workload)
    ring, trackers = [bytearray(messages.template) for _ in range(RING_LENGTH)], [None] * RING_LENGTH
    with zmq.Context() as context, context.socket(zmq.PUSH) as push:
        push.bind("tcp://127.0.0.1:*")
        pipe.send(push.last_endpoint.decode())
        for start_time, series_indexes in iter(pipe.recv, None):
            delay = 0.0
            for series_index in series_indexes:
                messages.select_series(series_index)
                time.sleep(max(start_time - time.monotonic(), 0))
                push.send(messages.series.encode_start(arm_date=None, pixel_mask=None))
                start_time += arming_seconds
                for image_id in range(index, workload.frame_count, workload.endpoint_count):
                    slot, due_time = image_id // workload.endpoint_count % RING_LENGTH, start_time + image_id / rate
                    while trackers[slot] and not trackers[slot].done:
                        time.sleep(0.001)
                    time.sleep(max(due_time - time.monotonic(), 0))
                    delay = max(delay, time.monotonic() - due_time)
                    trackers[slot] = push.send(messages.set_image_id(ring[slot], image_id), copy=False, track=True)
                push.send(messages.series.encode_end())
                start_time += workload.frame_count / rate
            pipe.send(delay)


def read_metrics(host, port):
    with urllib.request.urlopen(f"http://{host}:{port}/metrics") as response:
        families = text_string_to_metric_families(response.read().decode())
        return {sample.name.removeprefix("wedgeline_"): sample.value for each in families for sample in each.samples}


def kill_nodes(cluster, fault):
    nodes = {node.name: node for node in cluster.get_nodes()}
    if fault == "takeover":
        names = [name for name, node in nodes.items() if node.role == "coordinator" and node.is_leader]
    else:
        names = [name for name, node in nodes.items() if node.role in ("coordinator", "etcd") and fault == "outage"]
    assert names or fault == "none"
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)


def run_benchmark(
    *,
    fault: Literal["none", "takeover", "outage"] = "takeover",
    series: int = 1,
    images: int = 3000,
    rate: float = 1100,
    arming_seconds: float = 0.1,
    frame_size: int = 9_000_000,
    endpoints: int = 8,
    buffer: str | None = None,
    directory: Path = Path("/var/tmp"),
):
    workload, pipes = Workload(None, images, frame_size, endpoints), [PROCESSES.Pipe() for _ in range(endpoints)]
    for index, (_, child_pipe) in enumerate(pipes):
        emitter_arguments = child_pipe, workload, index, rate, arming_seconds
        PROCESSES.Process(target=emit_series, args=emitter_arguments, daemon=True).start()
    addresses = [pipe.recv() for pipe, _ in pipes]
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]

    def get_metric(name):
        return read_metrics("127.0.0.1", port)[f"gateway_{name}"]

    def send_series(series_indexes):
        """Return the highest delay of an emitter, and the highest number of buffered bytes."""
        start_time, peak_bytes = time.monotonic() + 0.02, 0
        for pipe, _ in pipes:
            pipe.send((start_time, series_indexes))
        while not all(pipe.poll() for pipe, _ in pipes):
            peak_bytes = max(peak_bytes, get_metric("buffered_bytes"))
            time.sleep(0.1)
        return max(pipe.recv() for pipe, _ in pipes), peak_bytes

    def count_handled_images():
        return get_metric("saved_frames_total") + get_metric("dropped_frames_total")

    def wait_for_runs():
        while get_metric("active_series"):
            time.sleep(0.1)

    options = {"receiver_command": discarding_receiver.COMMAND, "receiver_settings": RECEIVER_SETTINGS}
    with start_cluster(directory, **options) as (cluster, client):
        arguments = ["--processor", "none", "--name", "{series_unique_id}", "--metrics-port", port]
        arguments += ["--cluster", cluster.config_path, *(["--buffer", buffer] if buffer else [])]
        with (cluster.directory / "gateway.log").open("w") as log:
            command = [sys.executable, "-m", "wedgeline", "gateway", *addresses, *map(str, arguments)]
            gateway = subprocess.Popen(command, stderr=log)
        try:
            while (cluster.directory / "gateway.log").read_text().count('"connected"') < endpoints:
                time.sleep(0.1)
            send_series([series])  # This series warms up the memory of every process.
            time.sleep(SETTLING_SECONDS)
            wait_for_runs()
            earlier_count = get_metric("saved_frames_total")
            kill_nodes(cluster, fault)
            send_time, expected_count = time.monotonic(), count_handled_images() + series * images
            delay, peak_bytes = send_series(range(series))
            if fault == "none":
                while count_handled_images() < expected_count:
                    time.sleep(0.1)
                print(f"{series / (time.monotonic() - send_time):.1f} series/s, until the last image was handled")
            time.sleep(SETTLING_SECONDS)
            early_count, return_time = get_metric("saved_frames_total") - earlier_count, time.monotonic()
            cluster.start_registry_nodes()
            wait_for_runs()
            return_seconds, capacity = time.monotonic() - return_time, get_metric("buffer_capacity_bytes")
        finally:
            for pipe, _ in pipes:
                pipe.send(None)
            gateway.kill()
            gateway.wait()
        messages, dropped_count = SeriesMessages(workload), 0
        for series_index in range(series):
            messages.select_series(series_index)
            status = (run := client.get_run(messages.series.series_unique_id)).get_status()
            assert status.frame_count == status.saved_frame_count + status.missing_frame_count == images
            dropped_count += status.missing_frame_count
            check_checksums(client, run, messages, images)
    print(
        f"{fault}: {series} series due at {rate * frame_size / 1e9:.1f} GB/s, sent up to {delay:.2f} s late; "
        f"buffer peak {peak_bytes / 1e9:.1f} of {capacity / 1e9:.1f} GB; {early_count:.0f} images saved before the "
        f"restart of the registry, and every run finished {return_seconds:.1f} s after it"
    )
    print(f"{dropped_count} of {series * images} images dropped")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
