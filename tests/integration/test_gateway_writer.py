"""The gateway in this process, so that a test can observe or break its calls."""

import contextlib
import secrets
import threading

import pytest

from tests.support import wait_until
from tests.support.gateway import Detector, assert_images, create_series
from wedgeline.client.run import Run
from wedgeline.gateway.buffer import MESSAGE_OVERHEAD, START_SHARE
from wedgeline.gateway.service import Gateway
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol import data


@contextlib.contextmanager
def serve_gateway(client, **options):
    name = f"gateway-{secrets.token_hex(4)}"
    with Detector() as detector:
        settings = GatewaySettings(endpoints=[detector.endpoint], processor=name, name_template=name, **options)
        gateway = Gateway(client, settings)
        (thread := threading.Thread(target=gateway.serve)).start()
        try:
            yield gateway, detector, name
        finally:
            gateway.stop()
            thread.join()


def test_senders_report_the_occupancy_of_the_whole_buffer(client, monkeypatch):
    occupancies, load_class = [], data.SenderLoad

    def create_load(*fields):
        occupancies.append(fields[1])
        return load_class(*fields)

    monkeypatch.setattr(data, "SenderLoad", create_load)
    start = create_series(1).encode_start(padding=bytes(200_000))  # No sender holds it.
    with serve_gateway(client, buffer_bytes=1 << 20) as (_, detector, _):
        detector.send_messages(start)
        wait_until(lambda: occupancies)
    assert max(occupancies) == pytest.approx((len(start) + MESSAGE_OVERHEAD) / (1 - START_SHARE) / (1 << 20))


def test_unexpected_exception_in_a_writer_costs_no_image(client, monkeypatch):
    def fail_once(*_, **__):
        monkeypatch.undo()
        raise RuntimeError("can't start new thread")

    monkeypatch.setattr(Run, "open_sender", fail_once)
    with serve_gateway(client) as (gateway, detector, name):
        detector.send_images(series := create_series(5), range(5))
        wait_until(lambda: gateway.get_metrics()["gateway_saved_frames_total"] == 5)
    assert_images(client.get_run(name), series, range(5))
    assert gateway.get_metrics()["gateway_buffered_bytes"] == 0
