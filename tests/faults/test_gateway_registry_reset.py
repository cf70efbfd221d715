"""A gateway that lives through a reset of the registry."""

import pytest

import wedgeline
from tests.support import allocate_port, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps, manage_gateways
from tests.support.resets import reset_registry
from wedgeline.formats.stream_v2 import START_ATTACHMENT

LARGE_IMAGES = {"shape": (512, 512), "compression": None}  # 524 kB each, which stay in their readers.


@pytest.mark.parametrize("has_reader", [False, True])
def test_gateway_stores_the_rest_of_its_series_and_the_next_one(cluster, tmp_path, has_reader):
    first, second = (create_series(20, series_id=series_id, **LARGE_IMAGES) for series_id in (1, 2))
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        address = f"127.0.0.1:{allocate_port()}"
        gateway = start_gateway(cluster, detector.endpoint, "--listen", address)
        if has_reader:
            start_gateway(cluster, detector.endpoint, "--join", address)
        detector.send_messages(first.encode_start(), *map(first.encode_image, range(10)))
        with wedgeline.connect(cluster.config_path) as client:
            (run,) = wait_until(lambda: gateway.list_runs(client))
            wait_until(lambda: run.get_status().saved_frame_count == 10)
        reset_registry(cluster)
        gateway.wait_for_events("retry")  # An image that a receiver acknowledges before then is in the old registry.
        detector.send_messages(*map(first.encode_image, range(10, 20)), first.encode_end())
        detector.send_series(second)
        with wedgeline.connect(cluster.config_path) as client:
            runs = gateway.wait_for_finished_runs(client, 2)
            assert_images(runs["1"], first, range(10, 20))
            assert (runs["1"].attachments[START_ATTACHMENT], list_gaps(runs["1"])) == (first.encode_start(), [(0, 9)])
            assert "export cluster" in runs["1"].get_status().gaps[0].reason
            assert_images(runs["2"], second, range(20))
        gateway.stop()


def test_idle_gateway_stores_a_new_series(cluster, tmp_path):
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(cluster, detector.endpoint)
        detector.send_series(create_series(3))
        gateway.wait_for_events("run_finished")
        reset_registry(cluster)
        detector.send_series(series := create_series(3, series_id=2))
        with wedgeline.connect(cluster.config_path) as client:
            assert_images(gateway.wait_for_finished_runs(client, 2)["2"], series, range(3))
        gateway.stop()
