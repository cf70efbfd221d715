"""Plans of a real RunEngine, with a scripted detector, a gateway, the API and a worker."""

import asyncio
import contextlib

import httpx
import numpy as np
import pytest
from bluesky import RunEngine, plan_stubs, plans
from bluesky.preprocessors import run_wrapper, stage_wrapper
from bluesky.utils import DuringTask, FailedStatus, RunEngineInterrupted
from ophyd_async.core import AsyncStatus, StandardReadable, init_devices, soft_signal_rw

from tests.support import allocate_port
from tests.support.api import RESULT_TIMEOUT, ApiProcess, create_name, run_beamline, run_peakfinder
from tests.support.gateway import create_series
from wedgeline.bluesky import Pipeline
from wedgeline.errors import InvalidRequestError, PreconditionError

FRAME_COUNT = 12


class SeriesDetector(StandardReadable):
    """Each trigger sends one series, whose hit rate is the value of `position`."""

    def __init__(self, stream, position, name=""):
        self._stream, self._get_hit_rate, self.sent_series = stream, position.get_value, []
        self.before_series = lambda: None
        super().__init__(name)

    @AsyncStatus.wrap
    async def trigger(self):
        self.sent_series.append(create_series(FRAME_COUNT, shape=(256, 256), hit_rate=await self._get_hit_rate()))
        await asyncio.to_thread(self.before_series)
        await asyncio.to_thread(self._stream.send_series, self.sent_series[-1])


@pytest.fixture(scope="module")
def beamline(shared_cluster, tmp_path_factory):
    directory = tmp_path_factory.mktemp("beamline")
    with run_peakfinder(shared_cluster, directory), run_beamline(shared_cluster, directory) as beamline:
        yield beamline


@pytest.fixture
def session(beamline):
    """Yield a RunEngine, the data of its events, a motor, a detector and the device."""
    (stream, _, api), events = beamline, []
    engine = RunEngine(context_managers=[], during_task=DuringTask())  # It then uses no signal handler and no GUI.
    engine.subscribe(lambda _, event: events.append(event["data"]), "event")
    with init_devices(timeout=RESULT_TIMEOUT):
        position = soft_signal_rw(float)
        detector = SeriesDetector(stream, position)
        pipeline = Pipeline(api.url, api.token_path, run_prefix="raster", result_timeout=RESULT_TIMEOUT)
    yield engine, events, position, detector, pipeline
    asyncio.run_coroutine_threadsafe(engine.loop.shutdown_default_executor(), engine.loop).result()
    engine.loop.call_soon_threadsafe(engine.loop.stop)  # This ends its thread.


def test_scan_takes_one_labelled_run_at_each_point(session, client):
    engine, events, position, detector, pipeline = session
    step = pipeline.create_step(processor="peakfinder", labels={"sample": (sample := create_name())})
    engine(plans.scan([detector, pipeline], position, 0, 0.9, 4, per_step=step))
    runs = client.list_runs(where={"sample": sample})
    assert [run.get_labels()["position"] for run in runs] == ["0", "0.3", "0.6", "0.9"]
    assert [run.metadata["series_unique_id"] for run in runs] == [
        each.series_unique_id for each in detector.sent_series
    ]
    assert [event["pipeline-run_name"] for event in events] == [run.name for run in runs]
    assert runs[0].name.startswith("raster-") and runs[3].name.endswith("-0004")
    expected_hit_counts = [sum(map(series.is_hit, range(FRAME_COUNT))) for series in detector.sent_series]
    assert [event["pipeline-hit_count"] for event in events] == expected_hit_counts != [0] * 4
    assert {(event["pipeline-frame_count"], event["pipeline-processed_frame_count"]) for event in events} == {(12, 12)}
    assert {event["pipeline-expected_frame_count"] for event in events} == {12}


def test_count_waits_through_a_restart_of_the_api(session, beamline, shared_cluster, tmp_path):
    (engine, events, _, detector, _), (_, gateway, _), port = session, beamline, allocate_port()
    options = "--gateway", gateway.process.args[gateway.process.args.index("--control") + 1]
    with contextlib.ExitStack() as stack:
        api = stack.enter_context(ApiProcess(shared_cluster, tmp_path, *options, port=port))

        def restart_api():
            api.process.terminate()
            assert api.process.wait(120) == 0
            stack.enter_context(ApiProcess(shared_cluster, tmp_path, *options, port=port))

        detector.before_series = restart_api
        with init_devices(timeout=RESULT_TIMEOUT):
            pipeline = Pipeline(api.url, api.token_path, result_timeout=RESULT_TIMEOUT)
        engine(plans.count([pipeline, detector], per_shot=pipeline.create_step(processor="peakfinder")))
    assert [event["pipeline-processed_frame_count"] for event in events] == [FRAME_COUNT]
    assert "Traceback" not in api.log_path.read_text()


def test_refused_settings_end_the_scan_before_the_detector_is_triggered(session):
    engine, events, position, detector, pipeline = session
    step = pipeline.create_step(geometry={"distance": 150})
    with pytest.raises(FailedStatus) as failure:
        engine(plans.list_scan([detector, pipeline], position, [0], per_step=step))
    assert isinstance(failure.value.__cause__, InvalidRequestError) and "150 meters" in str(failure.value.__cause__)
    with pytest.raises(FailedStatus) as failure:
        engine(plans.count([pipeline]))
    assert isinstance(failure.value.__cause__, PreconditionError) and "has no prepared run" in str(
        failure.value.__cause__
    )
    assert not events and not detector.sent_series


def test_resumed_plan_prepares_a_new_run_and_its_end_withdraws_that(session, beamline):
    (engine, _, _, _, pipeline), (_, _, api) = session, beamline

    def prepare_and_pause():
        yield from plan_stubs.checkpoint()
        yield from plan_stubs.prepare(pipeline, {}, wait=True)
        yield from plan_stubs.pause()

    with pytest.raises(RunEngineInterrupted):
        engine(stage_wrapper(prepare_and_pause(), [pipeline]))
    assert (first := api.get_next_run())["state"] == "ready"
    engine.resume()
    assert (second := api.get_next_run())["state"] == "discarded" and second["name"] != first["name"]


def test_resumed_plan_repeats_a_named_point_under_a_numbered_name(session):
    (engine, events, _, detector, pipeline), name = session, create_name()

    def take_point_and_pause():
        yield from plan_stubs.checkpoint()
        yield from plan_stubs.prepare(pipeline, {"name": name, "processor": "peakfinder"}, wait=True)
        yield from plan_stubs.trigger(detector, wait=True)
        yield from plan_stubs.trigger(pipeline, wait=True)
        yield from plan_stubs.pause()
        yield from plan_stubs.create()
        yield from plan_stubs.read(pipeline)
        yield from plan_stubs.save()

    with pytest.raises(RunEngineInterrupted):
        engine(stage_wrapper(run_wrapper(take_point_and_pause()), [pipeline]))
    engine.resume()
    assert [(event["pipeline-run_name"], event["pipeline-frame_count"]) for event in events] == [(f"{name}.2", 12)]


def test_settings_take_numpy_values_and_none(session, client):
    engine, events, _, detector, pipeline = session
    settings = {"metadata": {"index": np.int64(3)}, "geometry": {"beam_center": np.array([10.0, 11.0])}}
    step = pipeline.create_step(processor="peakfinder", labels=None, attachments=None, **settings)
    engine(plans.count([detector, pipeline], per_shot=step))
    run = client.get_run(events[0]["pipeline-run_name"])
    assert (run.metadata["index"], run.image_format.geometry.beam_center) == (3, (10, 11))
    for value in (object(), np.float32("nan"), np.timedelta64(5, "ns")):
        with pytest.raises(FailedStatus) as failure:
            engine(plan_stubs.prepare(pipeline, {"metadata": {"index": value}}, wait=True))
        assert isinstance(cause := failure.value.__cause__, InvalidRequestError) and "metadata.index is" in str(cause)


def test_device_repeats_the_requests_that_get_no_answer(session, beamline, monkeypatch):
    (engine, _, _, _, pipeline), (_, _, api), name = session, beamline, create_name()
    methods, send_request = [], httpx.AsyncClient.request

    async def fail_first_attempt(http, method, *arguments, **options):
        methods.append(method)
        if methods.count(method) == 1:
            raise httpx.ConnectError("the API is restarting")
        return await send_request(http, method, *arguments, **options)

    monkeypatch.setattr(httpx.AsyncClient, "request", fail_first_attempt)
    engine(stage_wrapper(plan_stubs.prepare(pipeline, {"name": name}, wait=True), [pipeline]))
    assert methods == ["PUT", "PUT", "DELETE", "DELETE"]
    assert ((status := api.get_next_run())["name"], status["state"]) == (name, "discarded")


class ReadableMotor(StandardReadable):
    """It has no `locate`."""

    def __init__(self, name=""):
        with self.add_children_as_readables():
            self.readback = soft_signal_rw(float)
        super().__init__(name)

    def set(self, value):
        return self.readback.set(value)


def test_relative_and_logarithmic_scans_label_runs_with_positions(session, client):
    engine, events, _, detector, pipeline = session
    with init_devices(timeout=RESULT_TIMEOUT):
        delay, angle = soft_signal_rw(float), ReadableMotor()
    step = pipeline.create_step(processor="peakfinder")
    engine(plan_stubs.mv(delay, 10, angle, 20))
    engine(plans.rel_list_grid_scan([detector, pipeline], delay, [-1], angle, [0, 0.5], per_step=step))
    engine(plans.rel_log_scan([detector, pipeline], delay, 0, 2, 2, per_step=step))
    labels = [client.get_run(event["pipeline-run_name"]).get_labels() for event in events]
    assert labels == [{"delay": "9", "angle": "20"}, {"delay": "9", "angle": "20.5"}, {"delay": "11"}, {"delay": "110"}]


def test_prepare_waits_for_the_series_of_the_previous_point(session, beamline, client, monkeypatch):
    (engine, _, _, detector, pipeline), (stream, _, api) = session, beamline
    names, delayed_series, send_request = [create_name(), create_name()], [create_series(1)], httpx.AsyncClient.request

    async def deliver_series_after_second_put(http, method, *arguments, **options):
        response = await send_request(http, method, *arguments, **options)
        if method == "PUT" and options["json"]["name"] == names[1] and delayed_series:
            stream.send_series(delayed_series.pop())
        return response

    def take_points():
        for name in names:
            yield from plan_stubs.prepare(pipeline, {"name": name, "processor": "peakfinder"}, wait=True)
        yield from plan_stubs.trigger(detector, wait=True)
        yield from plan_stubs.trigger(pipeline, wait=True)

    monkeypatch.setattr(httpx.AsyncClient, "request", deliver_series_after_second_put)
    engine(stage_wrapper(take_points(), [pipeline]))
    assert [api.wait_for_result(name)["saved_frame_count"] for name in names] == [1, FRAME_COUNT]


def test_wait_goes_on_after_a_request_that_gets_no_answer(session, monkeypatch):
    (engine, events, _, detector, pipeline), timeouts, send_request = session, [], httpx.AsyncClient.request

    async def lose_first_wait(http, method, *arguments, **options):
        if method == "GET" and not timeouts:
            timeouts.append(options["timeout"])
            raise httpx.ReadTimeout("the host has lost power")
        return await send_request(http, method, *arguments, **options)

    monkeypatch.setattr(httpx.AsyncClient, "request", lose_first_wait)
    engine(plans.count([detector, pipeline], per_shot=pipeline.create_step(processor="peakfinder")))
    assert timeouts[0] < RESULT_TIMEOUT / 4 and events[0]["pipeline-processed_frame_count"] == FRAME_COUNT


def test_step_labels_a_motor_that_the_plan_has_already_moved(session, client):
    engine, events, _, detector, pipeline = session
    with init_devices(timeout=RESULT_TIMEOUT):
        angle = ReadableMotor()
        angle.setpoint = soft_signal_rw(float, 7)  # A positioner of ophyd has such a signal.
    take_run = pipeline.create_step(processor="peakfinder")

    def take_point(detectors, step, pos_cache):
        yield from plan_stubs.move_per_step(step, pos_cache)
        yield from take_run(detectors, step, pos_cache)

    engine(plans.list_scan([detector, pipeline], angle, [7.001], per_step=take_point))
    assert client.get_run(events[0]["pipeline-run_name"]).get_labels() == {"angle": "7"}
