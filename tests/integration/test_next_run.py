"""`PUT /next-run`, from the API through a real gateway to the run."""

import os
import signal

import pytest

from tests.support import wait_until
from tests.support.api import ApiProcess, allocate_control_address, create_name, run_beamline
from tests.support.gateway import Detector, assert_images, create_series, manage_gateways
from tests.support.sls import ScriptedPorts
from wedgeline.synthetic.jungfrau import JungfrauModel, JungfrauSettings


@pytest.fixture(scope="module")
def beamline(shared_cluster, tmp_path_factory):
    with run_beamline(shared_cluster, tmp_path_factory.mktemp("beamline"), "--label", "proposal=0042") as beamline:
        yield beamline


def wait_for_frames(client, name, frame_count):
    run = wait_until(lambda: next((run for run in client.list_runs() if run.name == name), None))
    wait_until(lambda: run.get_status().saved_frame_count == frame_count)
    return run


def wait_for_connections(api, count):
    wait_until(lambda: api.call("GET", "/state")["gateway"]["connected_endpoint_count"] == count)


def test_settings_apply_to_one_series(beamline, client):
    (detector, gateway, api), name = beamline, create_name()
    settings = {
        "labels": {"sample": "007"},
        "processor": "finder",
        "stages": {"index": "indexer", "check": "checker"},
        "group_by": ["laser_on", "delay"],
        "geometry": {"distance": 0.25, "beam_center": [10, 11]},
        "metadata": {"id": 1 << 63},
        "attachments": {"cell": "a = 79 Å"},
    }
    api.set_next_run(name, labels={"replaced": "yes"})
    assert api.set_next_run(name, **settings)["state"] == api.call("GET", "/state")["state"] == "ready"
    assert "its series has not started" in api.call("GET", f"/runs/{name}", 504, params={"wait": 0.01})
    assert f"still holds the settings of run {name}" in api.set_next_run(create_name(), 409)
    detector.send_series(series := create_series(3, series_id=1))
    detector.send_series(create_series(2, series_id=2))
    run = wait_for_frames(client, name, 3)
    assert_images(run, series, range(3))
    assert api.wait_for_next_run("created")["run_name"] == name
    assert (run.processor, run.get_labels()) == ("finder", {"proposal": "0042", "sample": "007"})
    assert (run.info.group_by, run.metadata["id"]) == (["laser_on", "delay"], 1 << 63)
    assert run.metadata["detector_geometry"] == {"distance": 0.12, "beam_center": [24, 16]}
    for each in (run, *(client.get_run(f"{name}.{stage}") for stage in settings["stages"])):
        geometry = each.image_format.geometry
        assert (geometry.distance, geometry.beam_center, geometry.wavelength) == (0.25, (10, 11), 1)
        assert each.attachments["cell"] == "a = 79 Å".encode()
    later_run = wait_for_frames(client, f"{gateway.prefix}-2", 2)
    assert (later_run.processor, later_run.get_labels()) == (gateway.prefix, {"proposal": "0042"})
    assert later_run.image_format.geometry.distance == 0.12 and not later_run.info.stage_names


def test_refused_and_withdrawn_settings_reach_no_series(beamline, client):
    (detector, gateway, api), name = beamline, create_name()
    assert "distance is 150 meters" in api.set_next_run(name, 422, geometry={"distance": 150})
    assert "unknown field `label`" in api.set_next_run(name, 422, label={"sample": "a"})
    assert "got `int` - at `$.labels" in api.set_next_run(name, 422, labels={"delay": 5})
    api.set_next_run(name)
    assert api.call("DELETE", "/next-run") == {"withdrawn": name}
    assert "they were withdrawn" in api.wait_for_result(name, 409)
    detector.send_series(create_series(1, series_id=3))
    wait_for_frames(client, f"{gateway.prefix}-3", 1)


def test_taken_name_is_refused(beamline, client):
    (_, _, api), name = beamline, create_name()
    client.create_run(f"{name}.index", None)

    def put_settings(name, stages):
        """Repeat the request while the registry is too slow for the check of the names."""
        response = api.http.put("/next-run", json={"name": name, "stages": stages})
        if response.status_code == 200:
            assert response.json()["warnings"] and api.call("DELETE", "/next-run") == {"withdrawn": name}
        return response.status_code == 409 and response.json()["detail"]

    assert f"run {name}.index already exists" in wait_until(lambda: put_settings(f"{name}.index", {}))
    assert f"run {name}.index already exists" in wait_until(lambda: put_settings(name, {"index": "indexer"}))


def test_name_that_is_taken_after_the_request_fails_the_wait(beamline, client):
    (detector, _, api), name = beamline, create_name()
    api.set_next_run(name)
    client.create_run(name, None).finish(0)
    detector.send_series(create_series(2, series_id=4))
    assert f"the series is stored as run {name}.2" in api.wait_for_result(name, 409)
    wait_for_frames(client, f"{name}.2", 2)
    body = {"first_frame": 0, "columns": {"laser_on": [True]}}
    assert f"{name}.2" in api.call("POST", f"/runs/{name}/frame-metadata", 409, json=body)
    assert f"{name}.2" in api.call("PATCH", f"/runs/{name}/labels", 409, json={"sample": "a"})
    assert f"{name}.2" in api.call("POST", f"/runs/{name}/finish", 409)
    assert api.call("PATCH", f"/runs/{name}.2/labels", json={"sample": "a"})["labels"]["sample"] == "a"


def test_geometry_that_does_not_fit_the_series_costs_no_frame_and_fails_the_wait(beamline, client):
    (detector, _, api), name = beamline, create_name()
    api.set_next_run(name, geometry={"distance": 0.2})
    series = create_series(2, series_id=5)
    detector.send_messages(series.encode_start(goniometer={"two_theta": {"start": 10.0, "increment": 0.0}}))
    detector.send_images(series, range(2))
    assert "the requested distance could not be applied" in api.wait_for_result(name, 409)
    status = wait_for_frames(client, name, 2).get_status()
    assert status.processor is None and "No geometry" in [finding.title for finding in status.findings]


def test_restarts_give_no_series_the_wrong_settings(shared_cluster, client, tmp_path):
    address, (resumed_name, lost_name, discarded_name) = allocate_control_address(), (create_name() for _ in range(3))
    with Detector() as detector, Detector() as other_endpoint, manage_gateways(tmp_path) as start_gateway:
        options = detector.endpoint, other_endpoint.endpoint, "--control", address
        gateway = start_gateway(shared_cluster, *options)
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            api.set_next_run(resumed_name, labels={"sample": "first"})
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            assert api.call("GET", "/state")["state"] == "ready"
            series = create_series(2)
            detector.send_messages(series.encode_start(), series.encode_image(0))
            assert gateway.wait_for_events("run_created")[0]["run"] == resumed_name, gateway.log_path.read_text()
            run = wait_for_frames(client, resumed_name, 1)
            api.set_next_run(lost_name)
            gateway.stop()
            assert api.call("GET", "/state")["state"] == "unavailable"
            assert f"the gateway at {address} did not answer" in api.set_next_run(lost_name, 503)
            start_gateway(shared_cluster, *options, prefix=gateway.prefix)
            assert "a restart of the gateway loses the settings" in api.wait_for_result(lost_name, 404)
            api.set_next_run(discarded_name, labels={"sample": "second"})
            other_endpoint.send_messages(series.encode_start(), series.encode_image(1))
            assert f"continues run {resumed_name}" in api.wait_for_result(discarded_name, 409)
            wait_for_frames(client, resumed_name, 2)
    assert run.get_labels() == {"sample": "first"}


def test_settings_apply_to_one_acquisition_of_a_jungfrau(shared_cluster, client, tmp_path):
    address, name = allocate_control_address(), create_name()
    geometry_path = JungfrauModel(JungfrauSettings(module_count=1)).write_geometry_file(tmp_path)
    with ScriptedPorts((1, 1), 512) as ports, manage_gateways(tmp_path) as start_gateway:
        options = "--protocol", "sls", *ports.endpoints, "--geometry", geometry_path, "--control", address
        gateway = start_gateway(shared_cluster, *options, "--reorder-timeout", "60s")
        ports.wait_for_subscriptions(ports.endpoints)
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            wait_for_connections(api, 1)
            api.set_next_run(name, labels={"sample": "007"}, stages={"index": "indexer"}, geometry={"distance": 0.25})
            ports.send_acquisition(range(101, 103), armed_count=2)
            ports.send_acquisition(range(103, 104), armed_count=1)
            run, later_run = wait_for_frames(client, name, 2), wait_for_frames(client, f"{gateway.prefix}-103", 1)
    assert (run.get_labels(), run.info.stage_names, later_run.get_labels()) == ({"sample": "007"}, ["index"], {})
    geometry, default_geometry = run.image_format.geometry, later_run.image_format.geometry
    assert geometry.distance == 0.25 != default_geometry.distance and geometry.modules == default_geometry.modules


def test_jungfrau_gateway_holds_settings_only_while_it_is_subscribed(shared_cluster, tmp_path):
    address, name = allocate_control_address(), create_name()
    with ScriptedPorts((1, 2), 256) as ports, manage_gateways(tmp_path) as start_gateway:
        start_gateway(shared_cluster, "--protocol", "sls", *ports.endpoints, "--control", address)
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            wait_for_connections(api, 2)
            api.set_next_run(name)
            ports.sockets[0].close(linger=0)
            wait_for_connections(api, 1)
            assert f"not subscribed to {ports.endpoints[0]}, so" in api.set_next_run(name, 503)
            assert api.get_next_run()["state"] == "ready"
            ports.sockets[1].close(linger=0)
            assert "no port of the detector was subscribed" in api.wait_for_result(name, 409)


def test_wait_never_returns_the_run_that_took_the_name(shared_cluster, client, tmp_path):
    name, other_name = create_name(), create_name()
    with run_beamline(shared_cluster, tmp_path) as (detector, gateway, api):
        api.set_next_run(name)
        client.create_run(name, None).finish(0)
        client.create_run(other_name, None).finish(0)
        client.create_run(f"{other_name}.2", None)
        address = api.process.args[api.process.args.index("--gateway") + 1]
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address, timeout=1) as short_timeout_api:
            gateway.process.send_signal(signal.SIGSTOP)
            os.waitpid(gateway.process.pid, os.WUNTRACED)
            detail = short_timeout_api.call("GET", f"/runs/{name}", 504, params={"wait": 0.01})
            assert f"the gateway at {address} did not answer" in detail
            gateway.process.send_signal(signal.SIGCONT)
        detector.send_series(create_series(2))
        wait_for_frames(client, f"{name}.2", 2)
        gateway.kill()
        assert f"the series is stored as run {name}.2" in api.wait_for_result(name, 409)
        assert api.wait_for_result(other_name)["name"] == other_name


def test_metadata_keys_are_no_fields_of_the_log(beamline, client):
    (detector, gateway, api), name = beamline, create_name()
    metadata = {"filename": "a", "name": "b", "event": "overflow", "run": "c", "log_rows": [{"event": "stopped"}]}
    api.set_next_run(name, metadata=metadata)
    detector.send_series(create_series(1, series_id=6))
    assert wait_for_frames(client, name, 1).metadata.items() >= metadata.items()
    assert api.wait_for_next_run("created")["run_name"] == name
    event = wait_until(lambda: next((each for each in gateway.list_events("run_created") if each["run"] == name), None))
    assert event["series_id"] == 6 and "filename" not in event
    assert not gateway.list_events("overflow") and not gateway.list_events("stopped")
