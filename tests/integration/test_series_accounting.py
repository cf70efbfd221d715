"""A series has its own settings or is marked, a lost one is reported, and `wait` says if a run is not as asked."""

import contextlib
import fcntl
import signal

import pytest

from tests.support import allocate_port, wait_until
from tests.support.api import ApiProcess, allocate_control_address, create_name, run_beamline, run_peakfinder
from tests.support.gateway import Detector, assert_images, create_series, manage_gateways
from tests.support.proxy import PartitionProxy
from tests.support.sls import ScriptedPorts
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol import control


class RecordingProxy(PartitionProxy):
    """`chunks` has the bytes that have passed in either direction."""

    def __init__(self, endpoint):
        self.chunks = []
        super().__init__(int(endpoint.rpartition(":")[2]), lambda data: self.chunks.append(data) or data)


def wait_for_run(client, name):
    return wait_until(lambda: next((run for run in client.list_runs() if run.name == name), None))


def get_warnings(status):
    return {finding.title: finding.detail for finding in status.findings if finding.health != "ok"}


@pytest.fixture(scope="module")
def beamline(shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("beamline")
    (mask_path := directory / "mask").write_text("beam stop")
    options = "--exclude-gaps", "--attach", f"mask={mask_path}", "--reorder-timeout", "0.05s"
    with run_peakfinder(shared_cluster, directory), run_beamline(shared_cluster, directory, *options) as beamline:
        yield *beamline, mask_path


@pytest.fixture(params=["own_connection"])
def proxied_beamline(request, shared_cluster, tmp_path):
    """Yield a detector, a proxy through which the gateway reads it, the gateway and the API."""
    with Detector() as detector, Detector() as unused_endpoint, manage_gateways(tmp_path) as start_gateway:
        proxy, address = RecordingProxy(detector.endpoint), allocate_control_address()
        endpoint = f"tcp://127.0.0.1:{proxy.port}"
        if request.param == "reader":
            link_address = f"127.0.0.1:{allocate_port()}"
            options = "--control", address, "--listen", link_address
            gateway = start_gateway(shared_cluster, unused_endpoint.endpoint, *options)
            start_gateway(shared_cluster, endpoint, "--join", link_address)
        else:
            gateway = start_gateway(shared_cluster, endpoint, "--control", address)
        with contextlib.closing(proxy), ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            yield detector, proxy, gateway, api


def test_lost_connection_discards_the_settings_and_marks_the_next_series(proxied_beamline, client):
    (detector, proxy, gateway, api), name = proxied_beamline, create_name()
    detector.send_series(create_series(2, series_id=1))
    wait_for_run(client, f"{gateway.prefix}-1")
    api.set_next_run(name, labels={"sample": "lysozyme"})
    proxy.end_connections()
    assert "a connection to the detector ended" in api.wait_for_result(name, 409)
    gateway.wait_for_events("connected", 2)
    for series_id in (4, 5):
        detector.send_series(create_series(2, series_id=series_id))
    run = wait_for_run(client, f"{gateway.prefix}-4")
    assert (run.get_labels(), run.metadata["lost_series_ids"]) == ({}, [[2, 3]])
    warnings = get_warnings(run.get_status())
    assert name in warnings["Settings lost"] and "series_id 2-3" in warnings["Earlier series lost"]
    assert name in api.wait_for_result(run.name, 409)


@pytest.mark.parametrize("proxied_beamline", ["own_connection", "reader"], indirect=True)
def test_series_whose_settings_are_withdrawn_in_transit_takes_no_others(proxied_beamline, client):
    (detector, proxy, gateway, api), names = proxied_beamline, [create_name() for _ in range(4)]
    api.set_next_run(names[0])
    proxy.passes_replies.clear()
    detector.send_series(create_series(2, series_id=1))
    assert api.call("DELETE", "/next-run") == {"withdrawn": names[0]}
    assert "may have queued" in api.set_next_run(names[1], labels={"sample": "second"})["warnings"][-1]
    detector.send_series(create_series(2, series_id=2))
    proxy.heal_partition()
    assert f"may have been armed for run {names[0]}" in api.wait_for_result(names[1], 409)
    for series_id in (1, 2):
        run = wait_for_run(client, f"{gateway.prefix}-{series_id}")
        assert run.get_labels() == {} and "Settings lost" in get_warnings(run.get_status())
    # With nothing in transit, a withdrawal costs the next point nothing.
    api.set_next_run(names[2])
    api.call("DELETE", "/next-run")
    wait_until(lambda: not api.set_next_run(names[3])["warnings"])
    detector.send_series(create_series(2, series_id=3))
    assert wait_for_run(client, names[3]).get_status().settings_error is None


def test_series_that_is_armed_long_after_its_settings_were_lost_takes_no_others(proxied_beamline, client):
    (detector, proxy, gateway, api), names = proxied_beamline, [create_name() for _ in range(2)]
    api.set_next_run(names[0])
    proxy.end_connections()
    gateway.wait_for_events("connected", 2)
    wait_until(lambda: b"PONG" in b"".join(proxy.chunks))
    proxy.passes_replies.clear()
    detector.send_series(create_series(2, series_id=1))
    api.set_next_run(names[1])
    proxy.heal_partition()
    assert f"may have been armed for run {names[0]}" in api.wait_for_result(names[1], 409)


@pytest.mark.parametrize("history", ["killed", "stopped", "withdrawn"])
def test_series_after_a_restart_is_marked_if_settings_were_lost(shared_cluster, client, tmp_path, history):
    address, name = allocate_control_address(), create_name()
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(shared_cluster, detector.endpoint, "--control", address)
        with ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            wait_until(lambda: not api.set_next_run(name)["warnings"])
            if history == "withdrawn":
                api.call("DELETE", "/next-run")
                wait_until(lambda: not api.set_next_run(name)["warnings"])
                detector.send_series(create_series(2, series_id=0))
                wait_for_run(client, name)
            gateway.stop() if history == "stopped" else gateway.kill()
            start_gateway(shared_cluster, detector.endpoint, "--control", address, prefix=gateway.prefix)
            detector.send_series(create_series(2, series_id=1))
            error = wait_for_run(client, f"{gateway.prefix}-1").get_status().settings_error
    assert error is None if history == "withdrawn" else f"the settings of run {name} were discarded" in error


def list_recorded_ids(client, endpoints):
    key = GatewaySettings(endpoints=endpoints, processor="any").gateway_key
    request = control.RecordGatewayBacklog(key, control.GatewayBacklog())  # It lists the other clients' records.
    entries = client.registry.call(request, control.EarlierBacklogs).backlogs
    return [entry.backlog.unsaved_series_ids for entry in entries if entry.backlog.unsaved_series_ids]


def test_successor_reports_the_series_that_a_lagging_connection_has_held(shared_cluster, client, tmp_path):
    """The second endpoint delivers nothing to the first gateway, which has only an image of series 3."""
    with Detector() as detector, Detector() as other_endpoint, manage_gateways(tmp_path) as start_gateway:
        endpoints = [detector.endpoint, other_endpoint.endpoint]
        gateway = start_gateway(shared_cluster, *endpoints, "--reorder-timeout", "600s")
        detector.send_series(create_series(1, series_id=1))
        detector.send_images(create_series(2, series_id=3), [1])
        detector.send_series(create_series(1, series_id=4))
        wait_until(lambda: len(gateway.list_runs(client)) == 2 and list_recorded_ids(client, endpoints) == [[(2, 3)]])
        gateway.kill()
        successor = start_gateway(shared_cluster, *endpoints, prefix=gateway.prefix)
        successor.wait_for_events("lost_series")
        detector.send_series(create_series(1, series_id=5))
        assert wait_for_run(client, f"{gateway.prefix}-5").get_status().lost_series_ids == [(2, 3)]
        wait_until(lambda: not list_recorded_ids(client, endpoints))
        wait_until(
            lambda: all(each.run_name for each in client.get_status().findings if each.title == "Earlier series lost")
        )


def test_successor_reports_the_series_that_a_killed_gateway_had_not_saved(shared_cluster, client, tmp_path):
    """A lease on the attachment blocks each series before its descriptor."""
    (path := tmp_path / "mask").write_text("beam stop")
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway, contextlib.ExitStack() as stack:
        gateway = start_gateway(shared_cluster, detector.endpoint, "--attach", f"mask={path}")
        detector.send_series(create_series(2, series_id=7001))
        gateway.wait_for_events("run_finished")
        stack.callback(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        fcntl.fcntl(stack.enter_context(path.open("r+b")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        for series_id in (7002, 7003):
            detector.send_series(create_series(2, series_id=series_id))
        wait_until(lambda: list_recorded_ids(client, [detector.endpoint]) == [[(7002, 7003)]])
        gateway.kill()
        start_gateway(shared_cluster, detector.endpoint, prefix=gateway.prefix)
        wait_until(lambda: any("series_id 7002-7003" in each.detail for each in client.get_status().findings))
        detector.send_series(create_series(2, series_id=7006))
        assert wait_for_run(client, f"{gateway.prefix}-7006").get_status().lost_series_ids == [(7002, 7005)]
        wait_until(lambda: not list_recorded_ids(client, [detector.endpoint]))
        wait_until(
            lambda: (
                "Earlier series lost" not in [each.title for each in client.get_status().findings if not each.run_name]
            )
        )


def test_short_series_warns_until_its_count_is_confirmed(beamline, client):
    (detector, _, api, _), name = beamline, create_name()
    api.set_next_run(name, processor="peakfinder")
    detector.send_series(create_series(9, series_id=1), range(4))
    status = api.wait_for_result(name)
    assert (status["frame_count"], status["expected_frame_count"], status["missing_frame_count"]) == (4, 9, 0)
    assert status["health"] == "warning" and f"run finish {name} --frame-count 4" in status["summary"]

    def get_listed_title():
        return next(row["title"] for row in api.call("GET", "/runs?limit=10000")["runs"] if row["name"] == name)

    assert get_listed_title() == "Fewer frames than armed"
    client.get_run(name).finish(4)
    wait_until(lambda: get_listed_title() == "Complete")
    assert not get_warnings(client.get_run(name).get_status())


def test_wait_does_not_call_a_run_with_excluded_gaps_complete(beamline):
    (detector, _, api, _), name = beamline, create_name()
    api.set_next_run(name, processor="peakfinder")
    detector.send_series(create_series(9, series_id=2), [0, 8])
    status = api.wait_for_result(name)
    assert (status["is_complete"], status["missing_frame_count"]) == (False, 7)


def test_status_warns_of_images_without_a_processor_until_they_are_reprocessed(shared_cluster, client, tmp_path):
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(shared_cluster, detector.endpoint, "--reorder-timeout", "0.05s")
        detector.send_images(series := create_series(2, series_id=1), [0])
        run = wait_for_run(client, f"{gateway.prefix}-1")
        wait_until(lambda: run.get_status().saved_frame_count)
        run.finish(1, force=True)
        detector.send_images(series, [1])
        refusal_run = wait_for_run(client, f"{run.name}-refused")
    for each, cause in ((run, "start message"), (refusal_run, f"run {run.name} has refused")):
        assert cause in get_warnings(each.get_status())["Images not processed"]
        new_run = each.reprocess(f"{each.name}-again", "processor")
        assert all("Images not processed" not in get_warnings(other.get_status()) for other in (each, new_run))


def test_run_without_its_attachment_is_not_processed(beamline, client):
    (detector, _, api, mask_path), name = beamline, create_name()
    api.set_next_run(name, processor="peakfinder")
    hidden_path = mask_path.rename(mask_path.with_suffix(".old"))
    detector.send_series(series := create_series(2, series_id=3))
    run = wait_for_run(client, name)
    hidden_path.rename(mask_path)
    assert str(mask_path) in api.wait_for_result(name, 409)
    assert run.processor is None and str(mask_path) in get_warnings(run.get_status())["Attachment missing"]
    wait_until(lambda: run.get_status().is_finished)
    assert_images(run, series, range(2))


def test_foreign_image_format_does_not_block_a_geometry_setting(beamline, client):
    (detector, _, api, _), name = beamline, create_name()
    api.set_next_run(name, processor="peakfinder", geometry={"distance": 0.15})
    series = create_series(1, series_id=4)
    detector.send_messages(series.encode_start(image_format={"encoding": "bslz4"}), series.encode_image(0))
    assert api.wait_for_result(name)["completed_frame_count"] == 1
    assert client.get_run(name).image_format.geometry.distance == 0.15


@pytest.mark.parametrize(
    ("metadata", "expected"),
    [
        ({"is_ambiguous": True}, "two series with the same ids"),
        ({"geometry_error": "it is rotated"}, "it is rotated"),
        ({"start_message": "missing"}, "its start message is missing"),
    ],
)
def test_wait_fails_for_a_run_that_an_earlier_gateway_left_unprocessed(beamline, client, metadata, expected):
    (_, _, api, _), name = beamline, create_name()
    client.create_run(name, None, metadata={"source": "stream-v2", **metadata}).finish(0)
    assert expected in api.wait_for_result(name, 409)


@pytest.mark.parametrize("fault", ["rejected_start", "restart"])
@pytest.mark.parametrize("has_date", [False, True])
def test_run_without_a_unique_id_is_paused_if_a_start_may_be_lost(shared_cluster, client, tmp_path, fault, has_date):
    series = create_series(4, series_unique_id=None)
    images = [series.encode_image(index, **({} if has_date else {"series_date": None})) for index in range(4)]
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        gateway = start_gateway(shared_cluster, detector.endpoint)
        detector.send_messages(series.encode_start(), *images[:2])
        run = client.get_run(gateway.wait_for_events("run_created")[0]["run"])
        wait_until(
            lambda: (status := run.get_status()).saved_frame_count == 2 and len(status.series_dates) >= 2 * has_date
        )
        if fault == "restart":
            gateway.stop()
            gateway = start_gateway(shared_cluster, detector.endpoint)
        else:
            detector.send_messages(series.encode_start()[:20])
        detector.send_messages(*images[2:], series.encode_end())
        gateway.wait_for_events("run_finished")
    status = run.get_status()
    assert (status.saved_frame_count, "later series" in (status.pause_reason or "")) == (4, not has_date)


def test_frame_numbers_that_pass_between_two_gateways_are_reported(shared_cluster, client, tmp_path):
    skipped_numbers = []
    with ScriptedPorts((1, 1), 512) as ports, manage_gateways(tmp_path) as start_gateway:
        for first_number in (101, 103, 110):
            gateway = start_gateway(shared_cluster, "--protocol", "sls", *ports.endpoints)
            ports.wait_for_subscriptions(ports.endpoints)
            ports.send_acquisition(range(first_number, first_number + 2), armed_count=2)
            (run,) = gateway.wait_for_finished_runs(client, 1).values()
            skipped_numbers.append(run.get_status().skipped_frame_numbers)
            gateway.stop()
            run.delete(force=True)  # Its frames are no loss.
    assert skipped_numbers == [None, None, (105, 109)]


def test_acquisition_whose_settings_are_withdrawn_in_transit_takes_no_others(shared_cluster, client, tmp_path):
    address, names = allocate_control_address(), [create_name() for _ in range(3)]
    with ScriptedPorts((1, 1), 512) as ports, manage_gateways(tmp_path) as start_gateway:
        proxy = RecordingProxy(ports.endpoints[0])
        options = "--protocol", "sls", f"tcp://127.0.0.1:{proxy.port}", "--control", address
        gateway = start_gateway(shared_cluster, *options)
        ports.wait_for_subscriptions(ports.endpoints)
        with contextlib.closing(proxy), ApiProcess(shared_cluster, tmp_path, "--gateway", address) as api:
            wait_until(lambda: api.http.put("/next-run", json={"name": names[0]}).is_success)
            proxy.passes_replies.clear()
            ports.send_acquisition(range(101, 103), armed_count=2)
            api.call("DELETE", "/next-run")
            api.set_next_run(names[1])
            proxy.heal_partition()
            assert f"may have been armed for run {names[0]}" in api.wait_for_result(names[1], 409)
            assert names[0] in wait_for_run(client, f"{gateway.prefix}-101").get_status().settings_error
            wait_until(lambda: not api.set_next_run(names[2])["warnings"])
            ports.send_acquisition(range(103, 105), armed_count=2)
            assert wait_for_run(client, names[2]).metadata["series_id"] == 103


def test_deleted_run_is_no_lost_series(shared_cluster, client, tmp_path):
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        for series_id in (1, 2, 3):
            gateway = start_gateway(shared_cluster, detector.endpoint, "--reorder-timeout", "0.05s")
            detector.send_series(create_series(1, series_id=series_id))
            (run,) = gateway.wait_for_finished_runs(client, 1).values()
            assert "lost_series_ids" not in run.metadata
            gateway.stop()
            if series_id == 2:
                run.delete(force=True)
