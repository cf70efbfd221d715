"""Diamond's EIGER simulator drives the gateway. WEDGELINE_TICKIT_PYTHON names a Python that has tickit-devices."""

import json
import os
import socket
import subprocess
import urllib.request

import pytest

from tests.support import allocate_port, wait_until
from tests.support.gateway import manage_gateways
from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_image, parse_start

pytestmark = pytest.mark.skipif(
    "WEDGELINE_TICKIT_PYTHON" not in os.environ, reason="WEDGELINE_TICKIT_PYTHON is not set"
)


class Simulator:
    def __init__(self, directory):
        self.port, legacy_port, cbor_port = (allocate_port() for _ in range(3))
        self.endpoint = f"tcp://127.0.0.1:{cbor_port}"
        component = {"type": "tickit_devices.eiger.Eiger", "name": "eiger", "inputs": {}}
        component |= {"host": "127.0.0.1", "port": self.port, "stream_host": "127.0.0.1"}
        component |= {"stream_legacy_port": legacy_port, "stream_cbor_port": cbor_port}
        (directory / "eiger.yaml").write_text(json.dumps([component]))
        command = [os.environ["WEDGELINE_TICKIT_PYTHON"], "-m", "tickit", "all", directory / "eiger.yaml"]
        self.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def put_value(self, path, value=None, api="detector"):
        url = f"http://127.0.0.1:{self.port}/{api}/api/1.8.0/{path}"
        body = b"" if value is None else json.dumps({"value": value}).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, method="PUT"), timeout=60).close()

    def arm_detector(self, image_count):
        self.put_value("config/nimages", image_count)
        self.put_value("command/arm")


@pytest.fixture
def simulator(tmp_path):
    simulator = Simulator(tmp_path)
    try:
        wait_until(simulator.is_listening)
        simulator.put_value("command/initialize")
        simulator.put_value("config/frame_time", 0.01)
        simulator.put_value("config/trigger_mode", "ints")
        simulator.put_value("config/format", "cbor", api="stream")
        yield simulator
    finally:
        simulator.process.kill()
        simulator.process.wait()


def test_series_abort_and_full_header(simulator, shared_cluster, client, tmp_path):
    with manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(shared_cluster, simulator.endpoint)
        simulator.arm_detector(101)
        simulator.put_value("command/trigger")
        simulator.put_value("command/disarm")
        simulator.arm_detector(50)
        simulator.put_value("command/abort")
        simulator.put_value("config/header_detail", "all", api="stream")
        simulator.arm_detector(3)
        simulator.put_value("command/trigger")
        runs = gateway.wait_for_finished_runs(client, 3)
        gateway.stop()
    statuses = {name: run.get_status() for name, run in runs.items()}
    assert {name: (status.saved_frame_count, status.expected_frame_count) for name, status in statuses.items()} == {
        "1": (101, 101),
        "2": (0, 50),
        "3": (3, 3),
    }
    assert [parse_image(frame.payload).image_id for frame in runs["1"].iter_frames(range(101))] == list(range(101))
    start_payload = runs["3"].attachments[START_ATTACHMENT]
    assert len(start_payload) > 10_000_000 and parse_start(start_payload).image_size_x == 4148
    assert next(runs["3"].iter_frames(range(1))).to_array().shape == (4362, 4148)
