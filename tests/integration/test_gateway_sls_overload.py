"""A JUNGFRAU's gateway whose readers cannot send their pieces, because an assembler is paused."""

import contextlib
import os
import queue
import signal
import urllib.request
from pathlib import Path

import numpy as np
import pytest

from tests.support import allocate_port, run_cli, wait_until
from tests.support.gateway import manage_gateways
from tests.support.sls import ScriptedPorts
from wedgeline.gateway.sls.header import parse_header
from wedgeline.gateway.source import Source
from wedgeline.gateway.zmtp import ALL_PREFIXES, SUBSCRIBE, encode_subscription_change
from wedgeline.sender.pool import FramePool
from wedgeline.synthetic.sls_stream import END_HEADER

ORIGIN = 1001
PIXELS = np.random.default_rng(0).integers(0, 0xFFFF, (512, 1024), "<u2")  # These 1 MiB are incompressible.
# slsReceiver 10.1.0 has sent these two headers.
IMAGE_HEADER = (
    b'{"jsonversion":5, "bitmode":16, "fileIndex":0, "detshape":[1, 2], "shape":[1024, 512], "size":1048576, '
    b'"acqIndex":%d, "frameIndex":0, "progress":1, "fname":"run", "data":1, "completeImage":1, "frameNumber":%d, '
    b'"expLength":0, "packetNumber":128, "detSpec1":0, "timestamp":0, "modId":1234, "row":0, "column":0, "detSpec2":0, '
    b'"detSpec3":0, "detSpec4":0, "detType":3, "version":2, "flipRows":0, "quad":0, "rx_roi":[0, 1023, 0, 511]}\n'
)
END_HEADER_OF_VERSION_10_1 = (
    b'{"jsonversion":5, "bitmode":16, "fileIndex":0, "detshape":[1, 2], "shape":[1024, 512], "size":1048576, '
    b'"acqIndex":0, "frameIndex":0, "progress":0, "fname":"run", "data":0, "completeImage":0, "frameNumber":0, '
    b'"expLength":0, "packetNumber":0, "detSpec1":0, "timestamp":0, "modId":0, "row":0, "column":0, "detSpec2":0, '
    b'"detSpec3":0, "detSpec4":0, "detType":0, "version":0, "flipRows":0, "quad":0, "rx_roi":[0, 1023, 0, 511]}\n'
)


class GatewayFixture:
    """Each queue of the gateway holds 128 images. The run has frames 0 and 1 when the constructor returns."""

    def __init__(self, stack, client, ports, start_gateway, options):
        self.ports, self._metrics_port = ports, allocate_port()
        self.gateway = start_gateway(
            "--protocol", "sls", *ports.endpoints, "--buffer", "1GiB", "--metrics-port", self._metrics_port, *options
        )
        ports.wait_for_subscriptions(ports.endpoints)
        self.send_frames(range(2))
        (self.run,) = wait_until(lambda: self.gateway.list_runs(client), timeout=180)
        stack.callback(self.run.delete, force=True)
        stack.callback(self.gateway.kill)
        wait_until(lambda: self.run.get_status().saved_frame_count == 2, timeout=180)

    def send_frames(self, image_ids, port_indexes=None):
        self.ports.send_frames([ORIGIN + each for each in image_ids], port_indexes, origin=ORIGIN, pixels=PIXELS)

    @contextlib.contextmanager
    def pause_process(self, role):
        pids = self.gateway.list_reader_pids()
        pid = next(pid for pid in pids if f".sls.{role}" in Path(f"/proc/{pid}/cmdline").read_text())
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def read_metric(self, name):
        with urllib.request.urlopen(f"http://127.0.0.1:{self._metrics_port}/metrics", timeout=60) as response:
            lines = response.read().decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"wedgeline_gateway_{name} "))

    def finish_acquisition(self, frame_count):
        """Wait until every frame is saved, and return the status of the finished run."""
        wait_until(lambda: self.run.get_status().saved_frame_count == frame_count, timeout=180)
        self.ports.send_ends()
        return wait_until(lambda: (status := self.run.get_status()).is_finished and status, timeout=180)


@pytest.fixture
def create_fixture(shared_cluster, client, tmp_path):
    with manage_gateways(tmp_path) as start_gateway, contextlib.ExitStack() as stack:

        def start_acquisition(port_count, *options):
            ports = stack.enter_context(ScriptedPorts((port_count, 1), 512))
            return GatewayFixture(stack, client, ports, lambda *rest: start_gateway(shared_cluster, *rest), options)

        yield start_acquisition


@pytest.mark.parametrize(("role", "frame_count"), [("assembler", 240), ("reader", 5)])
def test_status_warns_while_a_reader_is_blocked_or_does_not_answer(create_fixture, shared_cluster, role, frame_count):
    fixture = create_fixture(1, "--reorder-timeout", "600s")

    def has_warning():
        result = run_cli("status", fixture.run.name, cluster=shared_cluster, expected_status=None)
        return "Gateway overloaded" in result.stdout

    with fixture.pause_process(role):
        fixture.send_frames(range(2, frame_count))
        wait_until(lambda: fixture.read_metric("overloaded_readers") == 1, timeout=180)
        wait_until(has_warning, timeout=180)
    assert fixture.finish_acquisition(frame_count).overloaded_reader_count == 0


def test_overflows_of_one_port_make_another_reader_that_is_behind_shed_the_start_of_the_next_period(create_fixture):
    fixture = create_fixture(2, "--assemblers", 1, "--reorder-timeout", "600s")
    with fixture.pause_process("assembler"):
        fixture.send_frames(range(2, 130))
        fixture.ports.sockets[1].send(b"malformed")  # Its rejection proves that this reader has a backlog.
        fixture.gateway.wait_for_events("rejected_message")
        fixture.send_frames([each for each in range(130, 490) if each % 12 < 2], port_indexes=[0])
        fixture.gateway.wait_for_events("shedding_started", 2)
        fixture.send_frames(range(500, 505), port_indexes=[1])
        wait_until(lambda: fixture.read_metric("shed_pieces_total") == 5, timeout=180)


def test_pieces_that_are_queued_for_a_paused_assembler_are_saved_when_it_resumes(create_fixture):
    fixture = create_fixture(1, "--assemblers", 2, "--reorder-timeout", "4s")
    with fixture.pause_process("assembler"):
        fixture.send_frames(range(2, 120))
        wait_until(lambda: fixture.run.get_status().saved_frame_count > 2, timeout=180)
    assert fixture.finish_acquisition(120).incomplete_frame_count == 0


@pytest.mark.parametrize("end_message", [END_HEADER, END_HEADER_OF_VERSION_10_1], ids=["10.0.1", "10.1.0"])
def test_suspended_reader_gets_only_end_messages_from_a_real_socket(end_message):
    parts = queue.SimpleQueue()
    end_prefixes = parse_header(IMAGE_HEADER % (1, 1)).list_end_prefixes()
    with ScriptedPorts((1, 1), 512) as ports:
        source = Source(
            ports.endpoints[0], FramePool(), lambda each: list(map(parts.put, each)), print, bool, SUBSCRIBE
        )
        source.start()
        ports.wait_for_subscriptions(ports.endpoints)
        wait_until(lambda: source.is_connected)
        for number, old, new in ((1, ALL_PREFIXES, end_prefixes), (2, end_prefixes, ALL_PREFIXES)):
            source.send_bytes(encode_subscription_change(old, new))
            while ports.sockets[0].recv() != b"\0" + old[-1]:
                pass
            ports.sockets[0].send_multipart([IMAGE_HEADER % (number, number), PIXELS])
            ports.sockets[0].send(end_message)
        headers = [parse_header(parts.get(timeout=60)) for _ in range(2)]
        source.close()
    assert [header and header.frame_number for header in headers] == [None, 2]
