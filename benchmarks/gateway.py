"""The gateway's highest rate without a gap, against references from the same run. Prints its figure last.

The gateway never slows a detector, so the emitters keep at most `WINDOW_BYTES` unacknowledged. Each endpoint has an
emitter process, and the endpoints take the images in turn. The first `WARM_UP_SHARE` of the images is not timed.
"""

import itertools
import multiprocessing
import pkgutil
import random
import socket
import statistics
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import cyclopts
import zmq
from cbor2 import CBORTag

import wedgeline
from benchmarks import discarding_receiver
from benchmarks.gateway_probe import start_probe
from benchmarks.harness import start_cluster
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.stream_service import Gateway
from wedgeline.protocol import control
from wedgeline.protocol.records import compute_checksum, unpack_rows
from wedgeline.synthetic.stream_v2 import SyntheticSeries

WINDOW_BYTES = 1 << 30
WINDOW_FRAME_COUNT = 50_000
WARM_UP_SHARE = 0.25
RECEIVER_SETTINGS = {"buffer_pool": "1GiB"}
RING_LENGTH = 16
PROBE_WINDOW = 6
FIRST_WIDE_ID = 1 << 16  # The first integer that CBOR encodes in four bytes.
PROCESSES = multiprocessing.get_context("spawn")


class Workload(NamedTuple):
    config_path: Path
    frame_count: int
    frame_size: int
    endpoint_count: int


class Measurement(NamedTuple):
    frame_rate: float
    core_count: float  # Busy in the measured process.


class Messages:
    """Image messages of `frame_size` bytes of random pixels, which differ in `image_id`."""

    def __init__(self, workload):
        self.series = SyntheticSeries(workload.frame_count, series_unique_id="benchmark")
        pixels = CBORTag(40, [[1, workload.frame_size], CBORTag(64, random.Random(0).randbytes(workload.frame_size))])
        self.template = self.series.encode_image(FIRST_WIDE_ID, data={"threshold_1": pixels}, series_date=None)
        self.id_offset = self.template.index(b"image_id") + len(b"image_id") + 1

    def set_image_id(self, buffer, image_id):
        buffer[self.id_offset : self.id_offset + 4] = image_id.to_bytes(4)
        return buffer


def emit_messages(pipe, workload, index, acknowledged_count):
    messages, window = Messages(workload), min(WINDOW_BYTES // workload.frame_size, WINDOW_FRAME_COUNT)
    ring, trackers = [bytearray(messages.template) for _ in range(RING_LENGTH)], [None] * RING_LENGTH
    with zmq.Context() as context, context.socket(zmq.PUSH) as push:
        push.bind("tcp://127.0.0.1:*")
        start = messages.series.encode_start(arm_date=None)
        pipe.send(push.last_endpoint.decode())
        push.send(start)
        time.sleep(0.5)  # From arming to the trigger.
        is_copied = workload.frame_size < push.copy_threshold
        image_ids = range(index, workload.frame_count, workload.endpoint_count)
        for image_id, slot in zip(image_ids, itertools.cycle(range(RING_LENGTH))):
            while image_id - acknowledged_count.value > window:
                time.sleep(0.001)
            if is_copied:
                push.send(messages.set_image_id(ring[slot], image_id))
                continue
            while trackers[slot] and not trackers[slot].done:
                time.sleep(0.001)
            trackers[slot] = push.send(messages.set_image_id(ring[slot], image_id), copy=False, track=True)
        push.send(messages.series.encode_end())


def emit_raw_messages(pipe, workload, index, _):
    template = Messages(workload).template
    ring = [bytearray(template) for _ in range(RING_LENGTH)]
    with socket.create_server(("127.0.0.1", 0)) as server:
        pipe.send(server.getsockname())
        with server.accept()[0] as connection:
            for _, payload in zip(range(index, workload.frame_count, workload.endpoint_count), itertools.cycle(ring)):
                connection.sendall(payload)


def start_emitters(emit, workload, acknowledged_count):
    """Return their endpoints."""
    pipes = [PROCESSES.Pipe() for _ in range(workload.endpoint_count)]
    for index, (_, child_pipe) in enumerate(pipes):
        PROCESSES.Process(target=emit, args=(child_pipe, workload, index, acknowledged_count), daemon=True).start()
    return [pipe.recv() for pipe, _ in pipes]


def time_progress(workload, count_frames):
    samples = []
    for share in (WARM_UP_SHARE, 1):
        while (frame_count := count_frames()) < share * workload.frame_count:
            time.sleep(0.005)
        samples.append((frame_count, time.monotonic(), time.process_time()))
    frame_count, seconds, cpu_seconds = (last - first for first, last in zip(*samples, strict=True))
    return Measurement(frame_count / seconds, cpu_seconds / seconds)


def time_consumers(workload, emit, iter_messages):
    """Run `iter_messages(endpoint)` on one thread for each endpoint."""
    unlimited_count, counts = PROCESSES.RawValue("q", workload.frame_count), [0] * workload.endpoint_count

    def consume_messages(index, endpoint):
        for _ in zip(
            range(index, workload.frame_count, workload.endpoint_count), iter_messages(endpoint), strict=False
        ):
            counts[index] += 1

    with ThreadPoolExecutor(workload.endpoint_count) as executor:
        executor.map(consume_messages, itertools.count(), start_emitters(emit, workload, unlimited_count))
        return time_progress(workload, lambda: sum(counts))


def measure_tcp(workload):
    template = Messages(workload).template

    def iter_messages(address):
        with socket.create_connection(address) as connection:
            for buffer in itertools.cycle([bytearray(template) for _ in range(RING_LENGTH)]):
                assert connection.recv_into(buffer, 0, socket.MSG_WAITALL) == len(buffer)
                yield

    return time_consumers(workload, emit_raw_messages, iter_messages)


def measure_zeromq(workload):
    def iter_messages(endpoint):
        with zmq.Context() as context, context.socket(zmq.PULL) as pull:
            pull.connect(endpoint)
            is_copied = workload.frame_size < pull.copy_threshold
            pull.recv()
            while True:
                yield pull.recv(0, is_copied)

    return time_consumers(workload, emit_messages, iter_messages)


def measure_probe(workload):
    """For images of 512 KiB or more."""
    acknowledged_count = PROCESSES.RawValue("q", 0)

    def count_frames():
        acknowledged_count.value = count_images()
        return acknowledged_count.value

    with start_probe(start_emitters(emit_messages, workload, acknowledged_count), PROBE_WINDOW) as count_images:
        return time_progress(workload, count_frames)


def measure_sender(workload):
    payloads = [random.Random(index).randbytes(workload.frame_size) for index in range(4 * RING_LENGTH)]
    with wedgeline.connect(workload.config_path) as client:
        run = client.create_run("sender", processor="none")
        with run.open_sender(WINDOW_BYTES) as sender, ThreadPoolExecutor(1) as executor:
            for index, payload in enumerate(payloads if workload.frame_size > 1 << 18 else ()):
                payloads[index] = sender.allocate_frame(len(payload))
                payloads[index][:] = payload
            measurement = executor.submit(time_progress, workload, lambda: sender.get_status().acknowledged_frame_count)
            for number in range(0, workload.frame_count, len(payloads)):
                sender.send_frames(number, payloads[: workload.frame_count - number], copy=False)
        assert run.get_status().saved_frame_count == workload.frame_count
        run.delete(force=True)
    return measurement.result()


def measure_gateway(workload):
    acknowledged_count, frame_count = PROCESSES.RawValue("q", 0), workload.frame_count
    endpoints = start_emitters(emit_messages, workload, acknowledged_count)

    def count_frames():
        metrics = gateway.get_metrics()
        acknowledged_count.value = metrics["gateway_saved_frames_total"] + metrics["gateway_dropped_frames_total"]
        return acknowledged_count.value

    with wedgeline.connect(workload.config_path) as client:
        gateway = Gateway(client, GatewaySettings(endpoints=endpoints, processor="none", name_template="gateway"))
        thread = threading.Thread(target=gateway.serve)
        thread.start()
        measurement = time_progress(workload, count_frames)
        gateway.stop()
        thread.join()
        run, messages = client.get_run("gateway"), Messages(workload)
        status = run.get_status()
        assert (status.saved_frame_count, status.frame_count) == (frame_count, frame_count)
        # A discarding store has only the newest frames, and those have the highest numbers only with one endpoint.
        for frame in run.iter_frames(range(frame_count - (10 if len(endpoints) == 1 else 0), frame_count)):
            assert frame.payload == messages.set_image_id(bytearray(messages.template), frame.number)
        check_checksums(client, run, messages, frame_count)
        run.delete(force=True)
    return measurement


def check_checksums(client, run, messages, frame_count):
    """Receivers verified each frame against the checksum that the registry has pinned."""
    buffer, first_frame = bytearray(messages.template), frame_count // 2
    table = client.registry.call(control.GetFrameTable(run.info.run_id, first_frame, 500), control.FrameTable).table
    for number, _, checksum in unpack_rows(table):
        assert checksum == compute_checksum(messages.set_image_id(buffer, number))


def run_benchmark(
    *,
    directory: Path = Path("/var/tmp"),
    frame_size: int = 9_000_000,
    gigabytes: float = 4,
    endpoints: int = 1,
    repeats: int = 3,
    discard: bool = False,
    reference: Sequence[str] = ("tcp", "zeromq", "sender"),
):
    """With `discard`, the receivers write no frame to disk. A `reference` can also be probe or MODULE:FUNCTION."""
    command = discarding_receiver.COMMAND if discard else None
    rates = {name: [] for name in (*reference, "gateway")}
    with start_cluster(directory, receiver_command=command, receiver_settings=RECEIVER_SETTINGS) as (cluster, _):
        workload = Workload(cluster.config_path, int(gigabytes * 1e9 / frame_size), frame_size, endpoints)
        for _ in range(repeats):
            figures = []
            for name in rates:
                measure = pkgutil.resolve_name(name) if ":" in name else globals()[f"measure_{name}"]
                with ProcessPoolExecutor(1, PROCESSES) as executor:  # Each starts with a new heap.
                    rate, core_count = executor.submit(measure, workload).result()
                rates[name].append(rate)
                figures.append(f"{name} {rate:.0f}/s = {rate * frame_size / 1e9:.2f} GB/s on {core_count:.1f} cores")
            print(", ".join(figures), flush=True)
    for name in reference:
        shares = (f"{own / other:.0%}" for own, other in zip(rates["gateway"], rates[name], strict=True))
        print(f"share of {name}: {', '.join(shares)}")
    print(f"gateway: {statistics.median(rates['gateway']):.0f} frames/s")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
