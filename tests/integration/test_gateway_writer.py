"""The gateway in this process, so that a test can observe or break its calls."""

import contextlib
import secrets
import threading
import time

import msgspec
import pytest

from tests.support import wait_until
from tests.support.gateway import Detector, assert_images, create_series, drop_incoming_packets
from wedgeline.client.run import Run
from wedgeline.flow.sender_load import DelayTracker
from wedgeline.gateway.buffer import MESSAGE_OVERHEAD, START_SHARE
from wedgeline.gateway.grant_pool import GrantPool
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.stream_service import Gateway
from wedgeline.protocol import control, data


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
    occupancies = []

    def record_occupancy(self, receiver, queue_delay, occupancy):
        occupancies.append(occupancy)
        return data.SenderLoad()

    monkeypatch.setattr(DelayTracker, "compute_load", record_occupancy)
    start = create_series(1).encode_start(padding=bytes(200_000))  # No sender holds it.
    with serve_gateway(client, buffer_bytes=1 << 20) as (_, detector, _):
        detector.send_messages(start)
        wait_until(lambda: any(occupancies))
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


def test_series_whose_grant_has_ended_gets_another(client, monkeypatch):
    """The gateway does not learn in time that its grants are revoked, as after a long cut from the registry."""
    may_renew = threading.Event()
    monkeypatch.setattr(GrantPool, "wait_for_renewal_time", lambda _: may_renew.wait() and time.sleep(0.1))
    with serve_gateway(client) as (gateway, detector, name):
        stock = gateway._index.grants._stock
        ended_ids = list(wait_until(lambda: stock.spare_grants))
        request = msgspec.structs.replace(stock.create_request(), spare_ids=[], returned_ids=ended_ids, spare_count=0)
        client.registry.call(request, control.GrantList)
        detector.send_messages((series := create_series(5)).encode_start())
        wait_until(lambda: len(stock.spare_grants) < len(ended_ids))
        may_renew.set()
        detector.send_messages(*map(series.encode_image, range(5)), series.encode_end())
        wait_until(lambda: gateway.get_metrics()["gateway_saved_frames_total"] == 5)
    assert_images(run := client.get_run(name), series, range(5))
    assert run.info.frame_set_id not in ended_ids and run.attachments["start.cbor"] == series.encode_start()


def test_failure_to_start_a_writer_thread_costs_no_image(client, monkeypatch):
    def fail_once(thread):
        if thread.name != "wedgeline-series":
            return start_thread(thread)
        monkeypatch.undo()
        raise RuntimeError("can't start new thread")

    start_thread = threading.Thread.start
    monkeypatch.setattr(threading.Thread, "start", fail_once)
    with serve_gateway(client) as (gateway, detector, name):
        detector.send_series(series := create_series(5))
        wait_until(lambda: gateway.get_metrics()["gateway_saved_frames_total"] == 5)
    assert_images(client.get_run(name), series, range(5))


def test_backlog_of_a_link_outage_is_saved_whole_though_it_exceeds_the_buffer(client, monkeypatch):
    monkeypatch.setattr("wedgeline.gateway.source.CATCH_UP_FACTOR", 1000)  # For a slow machine.
    series = create_series(400, shape=(128, 128), compression=None)  # 13 MB.
    with serve_gateway(client, buffer_bytes=1 << 20) as (gateway, detector, name):

        def get_metric(metric_name):
            return gateway.get_metrics()[f"gateway_{metric_name}"]

        wait_until(lambda: get_metric("connected_endpoints"))
        with drop_incoming_packets(gateway._sources[0]._socket):
            detector.send_series(series)
            wait_until(lambda: not get_metric("connected_endpoints"))
        wait_until(lambda: get_metric("saved_frames_total") + get_metric("dropped_frames_total") == 400)
    assert_images(client.get_run(name), series, range(400))


def test_image_that_cannot_be_allocated_counts_as_dropped(client, monkeypatch):
    monkeypatch.setattr("wedgeline.gateway.source.MAX_MESSAGE_SIZE", 0)
    with serve_gateway(client) as (gateway, detector, _):
        detector.send_images(create_series(1, shape=(512, 512), compression=None), [0])
        wait_until(lambda: gateway.get_metrics()["gateway_dropped_frames_total"] == 1)
