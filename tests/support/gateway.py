"""A scripted detector and a gateway process, both on loopback."""

import contextlib
import ctypes
import os
import secrets
import signal
import socket
import struct
import subprocess
from pathlib import Path
from typing import ClassVar

import pytest
import zmq

from tests.support import WEDGELINE_COMMAND, allocate_port, list_log_events, wait_until
from wedgeline.cluster.node_process import list_child_pids
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_INSTRUCTION = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.


@contextlib.contextmanager
def drop_incoming_packets(connection):
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_INSTRUCTION)))
    yield
    connection.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


def create_series(frame_count, **options):
    return SyntheticSeries(frame_count, **{"shape": (32, 48)} | options)


def read_sample(message_type):
    """Return one message of the EIGER2 16M capture in tickit-devices, or skip the test."""
    if "WEDGELINE_SAMPLES" not in os.environ:
        pytest.skip("WEDGELINE_SAMPLES is not set")
    return Path(os.environ["WEDGELINE_SAMPLES"], "stream_v2", f"{message_type}.cbor").read_bytes()


class Detector:
    used_endpoints: ClassVar[set[str]] = (
        set()
    )  # A gateway would finish the open runs of an earlier test with its endpoint.

    def __init__(self, endpoint=None):
        """The kernel reuses a port at once. A gateway that still reconnects to it would take half of the messages."""
        self.context = zmq.Context()
        self.socket = self.context.socket(zmq.PUSH)
        self.socket.sndtimeo = 60_000
        # Without a domain, libzmq takes any TCP client, such as one of another test, for a ZMTP 1.0 peer.
        self.socket.zap_domain = b"detector"
        new_endpoints = (f"tcp://127.0.0.1:{port}" for port in iter(allocate_port, None))
        self.socket.bind(endpoint or next(each for each in new_endpoints if each not in self.used_endpoints))
        self.endpoint = self.socket.last_endpoint.decode()
        self.used_endpoints.add(self.endpoint)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.context.destroy(linger=0)

    def send_messages(self, *messages):
        for message in messages:
            self.socket.send(message)

    def send_images(self, series, image_ids):
        self.send_messages(*map(series.encode_image, image_ids))

    def send_series(self, series, image_ids=None):
        self.send_messages(series.encode_start())
        self.send_images(series, range(series.frame_count) if image_ids is None else image_ids)
        self.send_messages(series.encode_end())


class GatewayProcess:
    """Its runs are named PREFIX-SERIES_ID, and name the processor PREFIX."""

    def __init__(self, cluster, directory, arguments, prefix=None):
        self.prefix = prefix or f"gateway-{secrets.token_hex(4)}"
        self.log_path = directory / f"gateway-{secrets.token_hex(4)}.log"
        options = ["--processor", self.prefix, "--name", self.prefix + "-{series_id}"]
        options = [*([] if "--join" in arguments else options), "--cluster", cluster.config_path]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*WEDGELINE_COMMAND, "gateway", *map(str, [*arguments, *options])], stderr=log
            )

    def list_events(self, event):
        return list_log_events(self.log_path, event)

    def wait_for_events(self, event, count=1):
        def get_events():
            is_running = self.process.poll() is None
            events = self.list_events(event)
            assert is_running or len(events) >= count, self.log_path.read_text()
            return len(events) >= count and events

        try:
            return wait_until(get_events, timeout=60, description=f"the event {event} in {self.log_path}")
        except AssertionError as error:
            error.add_note(self.log_path.read_text()[-5000:])
            raise

    def stop(self, expected_status=0):
        self.process.send_signal(signal.SIGTERM)
        assert self.process.wait(120) == expected_status, self.log_path.read_text()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def list_reader_pids(self):
        return list_child_pids(self.process.pid)

    def list_runs(self, client):
        return [run for run in client.list_runs() if self._has_created(run)]

    def _has_created(self, run):
        return run.processor == self.prefix if run.processor else run.name.startswith(f"{self.prefix}-")

    def wait_for_finished_runs(self, client, run_count):
        """Return the runs by their name without the prefix."""
        self.wait_for_events("run_finished", run_count)
        return {run.name.removeprefix(self.prefix + "-"): run for run in self.list_runs(client)}


@contextlib.contextmanager
def manage_gateways(directory):
    """Yield a function that starts a gateway and returns it once it is connected."""
    with contextlib.ExitStack() as stack:

        def start_gateway(cluster, *arguments, prefix=None):
            gateway = GatewayProcess(cluster, directory, arguments, prefix)
            stack.callback(gateway.kill)
            gateway.wait_for_events("connected", sum(str(argument).startswith("tcp://") for argument in arguments))
            return gateway

        yield start_gateway


def assert_images(run, series, image_ids):
    """Check that `run` holds exactly the messages of `image_ids`, byte for byte, under the right frame numbers."""
    assert run.get_status().saved_frame_count == len(image_ids)
    frames = run.iter_frames(range(max(image_ids, default=0) + 1))
    assert {frame.number: frame.payload for frame in frames} == {
        image_id: series.encode_image(image_id) for image_id in image_ids
    }


def list_gaps(run):
    return [(gap.first_frame, gap.last_frame) for gap in run.get_status().gaps]
