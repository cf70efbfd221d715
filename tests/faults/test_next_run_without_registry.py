"""A scan that sets its runs while the registry is down."""

import signal

import pytest

import wedgeline
from tests.support import wait_until
from tests.support.api import ApiProcess, allocate_control_address
from tests.support.gateway import Detector, assert_images, create_series, manage_gateways

SETTINGS = {"labels": {"sample": "007"}, "stages": {"index": "indexer"}, "geometry": {"distance": 0.25}}


@pytest.mark.parametrize("is_gateway_killed", [False, True])
def test_series_gets_its_settings_during_an_outage(cluster, tmp_path, is_gateway_killed):
    address, series = allocate_control_address(), create_series(2)
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(cluster, detector.endpoint, "--control", address)
        with ApiProcess(cluster, tmp_path, "--gateway", address) as api:
            gateway.wait_for_events("granted")
            for node in cluster.get_nodes():
                if node.role in ("coordinator", "etcd"):
                    cluster.signal_node(node.name, signal.SIGKILL)
            (warning,) = api.set_next_run("point", **SETTINGS)["warnings"]
            assert "the name point is not known to be unused" in warning and "series unmarked" in warning
            detector.send_series(series)
            gateway.wait_for_events("saved_without_registry")
            assert "already taken the name point" in api.set_next_run("point", 409)
            assert "the registry has yet to create it" in api.call("GET", "/runs/point", 504, params={"wait": 0.01})
            if is_gateway_killed:
                gateway.kill()
            cluster.start_registry_nodes()
            wait_until(lambda: api.http.get("/runs").json().get("runs"), timeout=180)
            assert api.call("GET", "/runs/point")["labels"] == SETTINGS["labels"]
    with wedgeline.connect(cluster.config_path) as client:
        assert [run.name for run in client.list_runs()] == ["point", "point.index"]
        run = client.get_run("point")
        wait_until(lambda: run.get_status().saved_frame_count == 2, timeout=120)
        assert_images(run, series, range(2))
        assert run.image_format.geometry.distance == 0.25
