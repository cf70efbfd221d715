"""The gateway's highest rate without a gap, against bare ZeroMQ and the sender alone. Prints its figure last.

The gateway never slows a detector, so the emitter keeps at most `WINDOW_BYTES` unacknowledged.
"""

import multiprocessing
import random
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cyclopts
import zmq
from cbor2 import CBORTag

import wedgeline
from benchmarks import discarding_receiver
from benchmarks.harness import start_cluster
from wedgeline.gateway.service import Gateway
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.synthetic.stream_v2 import SyntheticSeries

WINDOW_BYTES = 512 << 20
RECEIVER_SETTINGS = {"buffer_pool": "512MiB"}
RING_LENGTH = 16
FIRST_WIDE_ID = 1 << 16  # The first integer that CBOR encodes in four bytes.
PROCESSES = multiprocessing.get_context("spawn")


class Messages:
    """Image messages of `frame_size` bytes of random pixels, which differ in `image_id`."""

    def __init__(self, frame_count, frame_size):
        self.series = SyntheticSeries(frame_count, series_unique_id="benchmark")
        pixels = CBORTag(40, [[1, frame_size], CBORTag(64, random.Random(0).randbytes(frame_size))])
        self.template = self.series.encode_image(FIRST_WIDE_ID, data={"threshold_1": pixels}, series_date=None)
        self.id_offset = self.template.index(b"image_id") + len(b"image_id") + 1

    def set_image_id(self, buffer, image_id):
        buffer[self.id_offset : self.id_offset + 4] = image_id.to_bytes(4)
        return buffer


def emit_messages(pipe, frame_count, frame_size, acknowledged_count):
    messages, window = Messages(frame_count, frame_size), WINDOW_BYTES // frame_size
    ring, trackers = [bytearray(messages.template) for _ in range(RING_LENGTH)], [None] * RING_LENGTH
    with zmq.Context() as context, context.socket(zmq.PUSH) as socket:
        socket.bind("tcp://127.0.0.1:*")
        pipe.send(socket.last_endpoint.decode())
        socket.send(messages.series.encode_start())
        time.sleep(0.5)  # From arming to the trigger.
        pipe.send(time.monotonic())
        for image_id in range(frame_count):
            while image_id - acknowledged_count.value > window:
                time.sleep(0.001)
            index = image_id % RING_LENGTH
            if frame_size < socket.copy_threshold:
                socket.send(messages.set_image_id(ring[index], image_id))
                continue
            while trackers[index] and not trackers[index].done:
                time.sleep(0.0001)
            trackers[index] = socket.send(messages.set_image_id(ring[index], image_id), copy=False, track=True)
        socket.send(messages.series.encode_end())


def start_emitter(frame_count, frame_size, acknowledged_count):
    pipe, child_pipe = PROCESSES.Pipe()
    PROCESSES.Process(target=emit_messages, args=(child_pipe, frame_count, frame_size, acknowledged_count)).start()
    return pipe


def measure_zeromq(config_path, frame_count, frame_size):
    unlimited_count = PROCESSES.RawValue("q", frame_count)
    pipe = start_emitter(frame_count, frame_size, unlimited_count)
    with zmq.Context() as context, context.socket(zmq.PULL) as socket:
        socket.connect(pipe.recv())
        is_copied = frame_size < socket.copy_threshold
        for _ in range(1 + frame_count):
            socket.recv(0, is_copied)
        seconds = time.monotonic() - pipe.recv()
        socket.recv()
    return frame_count / seconds


def measure_sender(config_path, frame_count, frame_size):
    payloads = [random.Random(index).randbytes(frame_size) for index in range(RING_LENGTH)]
    with wedgeline.connect(config_path) as client:
        run = client.create_run("sender", processor="none")
        with run.open_sender(WINDOW_BYTES) as sender:
            time.sleep(0.5)
            start_time = time.monotonic()
            for number in range(frame_count):
                sender.send_frame(number, payloads[number % RING_LENGTH])
            sender.flush()
            seconds = time.monotonic() - start_time
        assert run.get_status().saved_frame_count == frame_count
        run.delete(force=True)
    return frame_count / seconds


def measure_gateway(config_path, frame_count, frame_size):
    acknowledged_count = PROCESSES.RawValue("q", 0)
    pipe = start_emitter(frame_count, frame_size, acknowledged_count)
    with wedgeline.connect(config_path) as client:
        gateway = Gateway(client, GatewaySettings(endpoints=[pipe.recv()], processor="none", name_template="gateway"))
        thread = threading.Thread(target=gateway.serve)
        thread.start()
        while acknowledged_count.value < frame_count:
            time.sleep(0.005)
            metrics = gateway.get_metrics()
            acknowledged_count.value = metrics["gateway_saved_frames_total"] + metrics["gateway_dropped_frames_total"]
        seconds = time.monotonic() - pipe.recv()
        gateway.stop()
        thread.join()
        run, messages = client.get_run("gateway"), Messages(frame_count, frame_size)
        status = run.get_status()
        assert (status.saved_frame_count, status.frame_count) == (frame_count, frame_count)
        for frame in run.iter_frames(range(frame_count - 10, frame_count)):  # A discarding store has only the newest.
            assert frame.payload == messages.set_image_id(bytearray(messages.template), frame.number)
        run.delete(force=True)
    return frame_count / seconds


def run_benchmark(
    *,
    directory: Path = Path("/var/tmp"),
    frame_size: int = 9_000_000,
    gigabytes: float = 4,
    repeats: int = 3,
    discard: bool = False,
):
    """With `discard`, the receivers write no frame to disk, so that the disk is not the limit."""
    frame_count = int(gigabytes * 1e9 / frame_size)
    command = discarding_receiver.COMMAND if discard else None
    ratios = []
    with start_cluster(directory, receiver_command=command, receiver_settings=RECEIVER_SETTINGS) as (cluster, _):
        for _ in range(repeats):
            rates = {}
            for name, measure in [("ZeroMQ", measure_zeromq), ("sender", measure_sender), ("gateway", measure_gateway)]:
                with ProcessPoolExecutor(1, PROCESSES) as executor:  # Each starts with a new heap.
                    rates[name] = executor.submit(measure, cluster.config_path, frame_count, frame_size).result()
            ratios.append(rates["gateway"] / min(rates["ZeroMQ"], rates["sender"]))
            figures = [
                f"{name} {rate:.0f} frames/s ({rate * frame_size / 1e9:.2f} GB/s)" for name, rate in rates.items()
            ]
            print(f"{', '.join(figures)}: {ratios[-1]:.0%}", flush=True)
    print(f"gateway: {statistics.median(ratios):.0%} of the lower of ZeroMQ and the sender")


if __name__ == "__main__":
    cyclopts.run(run_benchmark)
