"""Which series gets the settings of the next run, and which settings are refused."""

import msgspec
import pytest

from tests.support.gateway import create_series
from tests.unit.gateway.sls_simulation import TIMEOUT, Simulation, TrueAcquisition
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError, PreconditionError, RunExistsError
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.gateway.buffer import ImageBatch, ImageBuffer
from wedgeline.gateway.hand_over import NextRunSlot
from wedgeline.gateway.messages import create_series_start
from wedgeline.gateway.next_run_settings import apply_geometry, create_hand_over
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.gateway.tracker import SeriesTracker
from wedgeline.protocol.next_run import GeometryChange, NextRun

DEFAULTS = GatewaySettings(
    endpoints=["a", "b"],
    processor="finder",
    stages=[Stage("index", "indexer")],
    metadata={"a": 1, "b": 2},
    labels={"proposal": "7", "sample": "none"},
)
SLS_DEFAULTS = GatewaySettings(endpoints=["a"], processor="finder", protocol="sls")


def create_start(series_id, **overrides):
    payload = create_series(1, series_id=series_id, series_unique_id=f"id-{series_id}").encode_start(**overrides)
    return create_series_start(parse_start(payload), payload)


class Leader:
    """A tracker with two endpoints and a slot, joined as in the gateway. Each event takes 1 ms."""

    def __init__(self):
        self.slot, self.now = NextRunSlot(), 0.0
        self.names = {}  # This maps the id of each ready series to the name of its settings, or None.
        self.tracker = SeriesTracker(DEFAULTS, ImageBuffer(1 << 30, lambda _: 0), self._start_writer)

    def _start_writer(self, series):
        hand_over = series.hand_over = self.slot.take_settings(series, self.tracker.list_open_series)
        self.names[series.key.series_id] = hand_over and hand_over.next_run.name

    def advance_clock(self, seconds=0.001):
        self.now += seconds
        self.tracker.expire_timers(self.now)
        return self.now

    def set_next_run(self, name, **settings):
        hand_over = create_hand_over(NextRun(name, **settings), DEFAULTS, False)
        self.slot.hold_settings(hand_over, self.advance_clock())
        return hand_over

    def add_start(self, series_id, connection=0, **metadata):
        self.tracker.add_start(connection, create_start(series_id)._replace(metadata=metadata), self.advance_clock())

    def add_image(self, series_id):
        key = create_start(series_id).message.series
        self.tracker.add_images(1, key, ImageBatch([0], [b"image"]), self.advance_clock())


@pytest.fixture
def leader():
    return Leader()


def test_only_the_first_later_series_gets_the_settings(leader):
    leader.add_start(1)
    leader.set_next_run("point")
    assert leader.slot.get_latest_status().state == "ready"
    leader.add_image(1)
    leader.add_start(2)
    leader.add_start(3)
    assert leader.names == {1: None, 2: "point", 3: None}
    assert leader.slot.get_status("point").state == "started"


def test_series_whose_image_preceded_the_request_does_not_get_the_settings(leader):
    leader.add_image(1)
    leader.set_next_run("point")
    leader.add_start(1)
    leader.add_start(2)
    assert leader.names == {1: None, 2: "point"}


def test_series_keeps_the_settings_while_its_start_message_lags_behind_a_later_series(leader):
    leader.set_next_run("point")
    leader.add_image(1)
    leader.add_start(2, connection=1)
    leader.add_start(1)
    assert leader.names == {1: "point", 2: None}


def test_acquisition_that_waits_for_a_port_keeps_the_time_of_its_first_piece():
    simulation = Simulation(2)
    simulation.add_acquisitions([TrueAcquisition(101, 5, pause=2, omitted={(1, index) for index in range(5)})])
    (run,) = simulation.run()
    assert 2 <= run.series.first_message_time < 2 + TIMEOUT / 2


def test_end_message_of_an_earlier_series_leaves_the_settings(leader):
    leader.set_next_run("point")
    leader.tracker.add_end(0, create_start(1).message.series, leader.advance_clock())
    leader.advance_clock(60)
    leader.add_start(2)
    assert leader.names == {1: None, 2: "point"}


def test_unconverted_part_of_an_acquisition_shares_its_settings(leader):
    leader.set_next_run("first")
    leader.add_start(1)
    leader.set_next_run("second")
    leader.add_start(2, unconverted_part_of="id-1")
    leader.add_start(3)
    assert leader.names == {1: "first", 2: "first", 3: "second"}


@pytest.mark.parametrize("is_acquisition_running", [False, True])
def test_series_without_its_start_discards_the_settings(leader, is_acquisition_running):
    leader.set_next_run("point")
    if is_acquisition_running:
        leader.add_start(1, first_received_image_id=5)
    else:
        leader.add_image(1)
    leader.advance_clock(60)
    leader.add_start(2)
    assert leader.names == {1: None, 2: None}
    status = leader.slot.get_status("point")
    assert status.state == "discarded" and "series 1 arrived without its start" in status.problem


def test_gateway_that_lags_refuses_the_settings_of_the_following_series(leader):
    leader.set_next_run("first")
    with pytest.raises(PreconditionError, match="still holds the settings of run first"):
        leader.set_next_run("second")
    leader.add_start(1)
    with pytest.raises(RunExistsError, match="already taken the name first"):
        leader.set_next_run("first")
    leader.set_next_run("second")
    leader.add_start(2)
    assert leader.names == {1: "first", 2: "second"}


def test_repeated_request_keeps_the_series_that_has_begun_since_the_first(leader):
    leader.set_next_run("point")
    leader.add_image(1)
    leader.set_next_run("point")
    leader.add_start(1)
    assert leader.names == {1: "point"}


def test_withdrawal_with_a_name_leaves_other_settings(leader):
    leader.set_next_run("point")
    assert leader.slot.withdraw_settings("other", "cause") is None
    assert leader.slot.withdraw_settings("point", "cause").state == "discarded"
    leader.add_start(1)
    assert leader.names == {1: None}


def test_run_that_got_another_name_is_a_problem(leader):
    leader.set_next_run("point").record.record_run("point.2", None)
    status = leader.slot.get_status("point")
    assert status.run_name == "point.2" and "the series is stored as run point.2" in status.problem


def test_omitted_settings_are_those_of_the_gateway():
    assert create_hand_over(NextRun("point"), DEFAULTS, False).settings == DEFAULTS
    next_run = NextRun("point", labels={"sample": "007"}, stages={}, metadata={"b": 3})
    settings = create_hand_over(next_run, DEFAULTS, False).settings
    assert (settings.labels, settings.metadata) == ({"proposal": "7", "sample": "007"}, {"a": 1, "b": 3})
    assert not settings.stages


@pytest.mark.parametrize(
    ("defaults", "settings", "error"),
    [
        (DEFAULTS, {"name": "a/b"}, "run name 'a/b' is invalid"),
        (DEFAULTS, {"name": "x" * 99}, "the length of name is 99, expected 1 to 98"),
        (DEFAULTS, {"labels": {"a=b": "c"}}, "invalid key 'a=b'"),
        (DEFAULTS, {"labels": {str(index): "" for index in range(63)}}, "has 65 keys"),
        (DEFAULTS, {"processor": ""}, "the length of processor"),
        (DEFAULTS, {"stages": {"a b": "indexer"}}, "stage name 'a b' is invalid"),
        (DEFAULTS, {"stages": {"index": ""}}, "the processor of stage index"),
        (DEFAULTS, {"stages": {f"s{index}": "p" for index in range(9)}}, "the number of stages is 9"),
        (DEFAULTS, {"group_by": ""}, "group_by"),
        (DEFAULTS, {"metadata": {"series_id": 1}}, "series_id is reserved"),
        (DEFAULTS, {"processor": "peakfinder", "metadata": {"peakfinder": {"typo": 1}}}, "typo"),
        (DEFAULTS, {"attachments": {"start.cbor": ""}}, "start.cbor is reserved"),
        (DEFAULTS, {"attachments": {f"a{index}": "" for index in range(33)}}, "the number of attachments is 33"),
        (DEFAULTS, {"geometry": {"distance": 150}}, "distance is 150 meters"),
        (DEFAULTS, {"geometry": {"distance": 0}}, "distance is 0"),
        (DEFAULTS, {"geometry": {"wavelength": 1e-10}}, "wavelength is 1e-10 angstroms"),
        (DEFAULTS, {"geometry": {"wavelength": 0}}, "wavelength"),
        (DEFAULTS, {"geometry": {"beam_center": [1e300, 0]}}, "beam_center"),
        (SLS_DEFAULTS, {"geometry": {"wavelength": 1}}, "rx_jsonpara photon_energy_kev"),
        (SLS_DEFAULTS, {"metadata": {"photon_energy_kev": 9}}, "rx_jsonpara photon_energy_kev"),
        (SLS_DEFAULTS, {"geometry": {"beam_center": [1, 1]}}, "modules in place of geometry.beam_center"),
        (SLS_DEFAULTS, {"geometry": {"distance": 0.1}}, "give the gateway --geometry"),
    ],
)
def test_invalid_settings_are_refused(defaults, settings, error):
    with pytest.raises(InvalidRequestError, match=error):
        create_hand_over(msgspec.convert({"name": "point", **settings}, NextRun), defaults, False)


@pytest.mark.filterwarnings("ignore:distance is 20")
def test_unusual_geometry_is_accepted_with_a_warning():
    (warning,) = create_hand_over(NextRun("point", geometry=GeometryChange(20)), DEFAULTS, False).record.status.warnings
    assert "distance is 20 meters" in warning


def test_geometry_that_does_not_fit_the_start_message_is_an_error():
    start = create_start(1, goniometer={"two_theta": {"start": 10.0, "increment": 0.0}})
    with pytest.raises(InvalidRequestError, match=r"the requested distance could not be applied.*two_theta"):
        apply_geometry(start, GeometryChange(distance=0.2))


def test_disconnection_discards_the_settings(leader):
    leader.set_next_run("point")
    leader.slot.record_disconnection(leader.advance_clock(), has_pending_series=False)
    assert "no port of the detector was subscribed" in leader.slot.get_status("point").problem
    leader.add_start(1)
    leader.set_next_run("next-point")
    leader.add_start(2)
    assert leader.names == {1: None, 2: "next-point"}


@pytest.mark.parametrize(("delay", "expected_name"), [(1.0, "point"), (0.0, None)])
def test_only_a_series_from_before_the_disconnection_gets_the_settings(leader, delay, expected_name):
    leader.set_next_run("point")
    leader.slot.record_disconnection(leader.now + delay, has_pending_series=True)
    leader.add_start(1)
    assert leader.names == {1: expected_name}
    assert leader.slot.get_status("point").state == ("started" if expected_name else "discarded")


@pytest.mark.parametrize("size", [10_000, 200_000])
def test_oversized_metadata_is_refused_with_the_limit_of_the_gateway(size):
    with pytest.raises(InvalidRequestError, match="expected 0 to 8192"):
        create_hand_over(NextRun("point", metadata={"key": "x" * size}), DEFAULTS, False)


def test_series_of_modules_that_count_differently_share_the_settings_of_their_acquisition(leader):
    def add_acquisition(series_id, port_indexes):
        leader.tracker._on_ready = lambda series: setattr(series, "port_indexes", frozenset(port_indexes))
        leader.add_start(series_id)
        leader._start_writer(leader.tracker.list_open_series()[-1])

    leader.set_next_run("first")
    add_acquisition(1, [0])
    add_acquisition(5001, [1, 2])
    leader.set_next_run("second")
    add_acquisition(5011, [1, 2])
    leader.set_next_run("third")
    add_acquisition(11, [0])
    assert leader.names == {1: "first", 5001: "first", 5011: "second", 11: None}
    assert "on the other ports" in leader.slot.get_status("third").problem
