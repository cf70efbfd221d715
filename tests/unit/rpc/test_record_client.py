"""Reads against receivers that are modeled by a replacement of `run_exchange`."""

import contextlib
import io
import random
import threading
import time
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline.config import Credential, Role
from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.placement import Membership, Placement, ReceiverInfo
from wedgeline.protocol.records import compute_checksum, pack_rows, unpack_rows
from wedgeline.rpc import block_fetch, record_client

ROWS = [(0, 5, 0)]


def create_membership(version, receiver_count, port):
    names = [f"receiver-{index}" for index in range(receiver_count)]
    return Membership(version, [ReceiverInfo(name, "127.0.0.1", port, name) for name in names])


def read_records(get_membership, run_exchange, primaries=(), timeout=60, down_names=(), **options):
    credential = Credential(Role.ADMIN, bytes(32))
    client = record_client.RecordClient(credential, get_membership, get_down_names=lambda: frozenset(down_names))
    client.connections.run_exchange = run_exchange
    try:
        return list(client.iter_records(1, None, pack_rows(ROWS), 1, primaries, timeout=timeout, **options))
    finally:
        client.close()


def test_read_follows_a_receiver_to_its_new_address():
    memberships = [create_membership(1, 2, port=1)]

    def run_exchange(receiver, *_):
        memberships.append(create_membership(2, 2, port=2))
        if receiver.port == 1:
            raise ConnectionRefusedError
        return (pack_rows(ROWS), [b"frame"])

    assert read_records(lambda: memberships[-1], run_exchange) == [(0, b"frame")]


def test_read_succeeds_with_a_membership_that_is_older_than_the_run():
    primaries = ["receiver-0", "receiver-1", "receiver-2"]
    assert read_records(lambda: create_membership(1, 2, 1), lambda *_: (pack_rows(ROWS), [b"frame"]), primaries) == [
        (0, b"frame")
    ]


def test_read_from_silent_receivers_ends_at_its_timeout():
    timeouts, reading_thread = [], threading.current_thread()

    def run_exchange(_receiver, timeout, *_):
        timeouts.append((timeout, threading.current_thread() is reading_thread))
        time.sleep(timeout)
        raise TimeoutError

    with pytest.raises(UnavailableError, match="timed out"):
        read_records(lambda: create_membership(1, 120, 1), run_exchange, timeout=0.5)
    assert max(timeouts)[0] <= 0.25 and sum(timeout for timeout, is_serial in timeouts if is_serial) < 0.5
    assert len(timeouts) < 20  # No request starts after the timeout.


def create_receivers(count):
    return [ReceiverInfo(f"receiver-{index}", "127.0.0.1", 1, f"rack-{index % 6}") for index in range(count)]


def list_preferred(receivers):
    return Placement(1, (), Membership(1, receivers)).get_preference_list(0)


def fail_like_silent_registry(_rows):
    raise UnavailableError("the registry did not answer")


def serve_from(holder, asked_receivers):
    def run_exchange(receiver, *_):
        asked_receivers.append(receiver)
        return (pack_rows(ROWS), [b"frame"]) if receiver == holder else (b"", [])

    return run_exchange


@pytest.mark.parametrize("receiver_count", [6, 192])
def test_first_read_asks_no_receiver_that_the_registry_reports_as_down(receiver_count):
    receivers, asked_receivers = create_receivers(receiver_count), []
    primary, secondary, *_ = list_preferred(receivers)
    down_names = {each.name for each in receivers if each.failure_domain == primary.failure_domain}
    run_exchange = serve_from(secondary, asked_receivers)
    assert read_records(lambda: Membership(1, receivers), run_exchange, down_names=down_names) == [(0, b"frame")]
    assert asked_receivers == [secondary]


@pytest.mark.parametrize("down_count", [1, 2, 96, 192])
def test_holder_that_is_wrongly_reported_as_down_is_read_in_the_first_pass(down_count):
    receivers, asked_receivers = create_receivers(192), []
    preferred = list_preferred(receivers)
    down_names, run_exchange = {each.name for each in preferred[:down_count]}, serve_from(preferred[0], asked_receivers)
    assert read_records(lambda: Membership(1, receivers), run_exchange, down_names=down_names) == [(0, b"frame")]
    assert set(Counter(asked_receivers).values()) == {1}


@pytest.mark.parametrize("position", [0, 1, 2])
def test_copy_near_the_head_of_the_list_is_requested_from_no_later_receiver(position):
    receivers, asked_receivers = create_receivers(192), []
    preferred = list_preferred(receivers)
    assert read_records(lambda: Membership(1, receivers), serve_from(preferred[position], asked_receivers))
    assert asked_receivers == preferred[: position + 1]


@pytest.mark.parametrize("is_reported", [False, True])
def test_search_waits_for_no_receiver_of_a_silent_failure_domain(is_reported):
    """The holder is the last of the list, and no silent receiver times out before the read has ended."""
    receivers, has_ended, timed_out_names = create_receivers(192), threading.Event(), []
    preferred = list_preferred(receivers)
    silent_names = {each.name for each in receivers if each.failure_domain == preferred[3].failure_domain}
    answer_request = serve_from(preferred[-1], [])

    def run_exchange(receiver, *_):
        if receiver.name not in silent_names:
            return answer_request(receiver)
        if not has_ended.wait(60):
            timed_out_names.append(receiver.name)
        raise TimeoutError

    try:
        down_names = silent_names if is_reported else ()
        assert read_records(lambda: Membership(1, receivers), run_exchange, (), 600, down_names) == [(0, b"frame")]
        assert timed_out_names == []
    finally:
        has_ended.set()


@pytest.mark.parametrize("receiver_count", [2, 3, 6, 192])
def test_read_learns_of_a_release_without_waiting_for_the_down_receivers(receiver_count):
    receivers, has_ended, timed_out_names = create_receivers(receiver_count), threading.Event(), []
    down_names = {each.name for each in receivers[::6]}

    def run_exchange(receiver, *_):
        if receiver.name not in down_names:
            return b"", []
        if not has_ended.wait(60):
            timed_out_names.append(receiver.name)
        raise TimeoutError

    try:
        with pytest.raises(LookupError):
            options = {"down_names": down_names, "check_missing": mock.Mock(side_effect=LookupError)}
            read_records(lambda: Membership(1, receivers), run_exchange, **options)
        assert timed_out_names == []
    finally:
        has_ended.set()


def test_holder_that_is_reported_as_down_is_read_while_the_registry_is_silent():
    receivers, is_checking, has_ended = create_receivers(6), threading.Event(), threading.Event()

    def run_exchange(receiver, *_):
        return (pack_rows(ROWS), [b"frame"]) if receiver == receivers[0] and is_checking.wait(60) else (b"", [])

    def check_missing(_rows):
        is_checking.set()
        assert has_ended.wait(60)

    try:
        options = {"down_names": {receivers[0].name}, "check_missing": check_missing}
        assert read_records(lambda: Membership(1, receivers), run_exchange, **options) == [(0, b"frame")]
    finally:
        has_ended.set()


def test_search_asks_a_late_holder_again_without_waiting_for_the_others():
    receivers, asked_receivers, has_ended = create_receivers(192), [], threading.Event()
    holder, *others = list_preferred(receivers)

    def run_exchange(receiver, *_):
        asked_receivers.append(receiver)
        if receiver == holder:
            if asked_receivers.count(holder) == 1:
                raise BlockingIOError
            return pack_rows(ROWS), [b"frame"]
        assert receiver in others[:2] or has_ended.wait(60)
        return b"", []

    try:
        assert read_records(lambda: Membership(1, receivers), run_exchange, timeout=600) == [(0, b"frame")]
        assert set(asked_receivers) <= {holder, *others[:4]}
    finally:
        has_ended.set()


def test_request_that_is_still_queued_when_the_search_ends_is_withdrawn():
    receivers, is_queued, errors = create_receivers(6), threading.Event(), []
    *_, busy_receiver, holder, _ = list_preferred(receivers)

    def receive_message(_):
        is_queued.set()
        time.sleep(0.001)
        return data.Queued()

    def run_exchange(receiver, _, exchange, _registry_id):
        if receiver == busy_receiver:
            try:
                return exchange(SimpleNamespace(send_message=id, receive_message=receive_message))
            except Exception as error:
                errors.append(error)
                raise
        return (pack_rows(ROWS), [b"frame"]) if receiver == holder and is_queued.wait(60) else (b"", [])

    with mock.patch.object(block_fetch, "QUEUE_TIMEOUT", 600):
        assert read_records(lambda: Membership(1, receivers), run_exchange, timeout=1200) == [(0, b"frame")]
    assert isinstance(wait_until(lambda: errors)[0], block_fetch._CancelledError)


@pytest.mark.parametrize("has_silent_peer", [False, True])
@pytest.mark.parametrize(("holder_timeout_count", "holder_seconds"), [(1, 0), (2, 0), (3, 0), (4, 0), (0, 1.5), (0, 3)])
def test_read_reaches_a_slow_holder_behind_a_silent_failure_domain(
    monkeypatch, holder_timeout_count, holder_seconds, has_silent_peer
):
    """The clock is virtual. Concurrent timeouts advance it once."""
    receivers = create_receivers(192)
    holder, timed_out_names, clock = receivers[0], [], SimpleNamespace(now=0.0)
    silent_receivers = receivers[5::6] + receivers[6:7] * has_silent_peer
    reading_thread, search_receivers = threading.current_thread(), block_fetch.BlockFetch._search_receivers
    search_timeouts = [0]

    def advance_clock(seconds):
        clock.now += seconds

    def run_exchange(receiver, timeout, *_):
        is_responsive = timed_out_names.count(holder.name) >= holder_timeout_count and timeout > holder_seconds
        if receiver == holder and is_responsive:
            return pack_rows(ROWS), [b"frame"]
        if receiver == holder or receiver in silent_receivers:
            timed_out_names.append(receiver.name)
            (advance_clock if threading.current_thread() is reading_thread else search_timeouts.append)(timeout)
            raise BlockingIOError if receiver == holder else TimeoutError  # The timeouts of `recv` and of `connect`.
        return b"", []

    def search_in_one_timeout(*arguments):
        search_receivers(*arguments)
        advance_clock(max(search_timeouts))
        del search_timeouts[1:]

    for module in (record_client, block_fetch):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now, sleep=advance_clock))
    monkeypatch.setattr(block_fetch.BlockFetch, "_search_receivers", search_in_one_timeout)
    monkeypatch.setattr("wedgeline.rpc.receiver_health.PROBE_INTERVAL", 1e6)
    records = read_records(lambda: Membership(1, receivers), run_exchange, timeout=record_client.DEFAULT_TIMEOUT)
    assert records == [(0, b"frame")]


def test_pass_omits_no_receiver_of_a_silent_failure_domain():
    """No receiver has the frame, so the read ends with the error of `check_missing`, once each has been asked."""
    receivers, asked_names = create_receivers(96), []

    def run_exchange(receiver, *_):
        asked_names.append(receiver.name)
        if receiver == receivers[0] or receiver.failure_domain == "rack-5":
            raise TimeoutError
        return b"", []

    down_names, check_missing = {each.name for each in receivers[5::12]}, fail_like_silent_registry
    with pytest.raises(UnavailableError, match="the registry"):
        read_records(lambda: Membership(1, receivers), run_exchange, (), 300, down_names, check_missing=check_missing)
    assert Counter(asked_names) == Counter(receiver.name for receiver in receivers)


def test_first_pass_reads_the_only_responsive_receiver_of_a_silent_failure_domain():
    """The holder is the last receiver of its domain in the preference list. A second pass would repeat a request."""
    receivers, asked_names = create_receivers(96), []
    holder = [each for each in list_preferred(receivers) if each.failure_domain == "rack-5"][-1]

    def run_exchange(receiver, *_):
        asked_names.append(receiver.name)
        if receiver == holder:
            return pack_rows(ROWS), [b"frame"]
        if receiver == receivers[0] or receiver.failure_domain == "rack-5":
            raise TimeoutError
        return b"", []

    assert read_records(lambda: Membership(1, receivers), run_exchange, timeout=300) == [(0, b"frame")]
    assert set(Counter(asked_names).values()) == {1}


class ModelReceivers:
    """Six receivers. Each frame is on the first two of the preference list of `get_stripe_index(number)`."""

    def __init__(self, payloads, get_stripe_index):
        membership = create_membership(1, 6, 1)
        placement = Placement(1, (), membership)
        self.payloads = payloads
        self.holders = [placement.get_preference_list(get_stripe_index(number))[:2] for number in range(len(payloads))]
        self.replies = []
        self.threads = set()
        self.client = record_client.RecordClient(Credential(Role.ADMIN, bytes(32)), lambda: membership)
        self.client.connections.run_exchange = lambda receiver, _, exchange, _registry_id: exchange(
            ModelConnection(self, receiver)
        )

    def iter_records(self, stripe_size, **options):
        table = pack_rows(
            (number, len(payload), compute_checksum(payload)) for number, payload in enumerate(self.payloads)
        )
        return self.client.iter_records(1, None, table, stripe_size, (), **options)


class ModelConnection:
    def __init__(self, model, receiver):
        self._model, self._receiver = model, receiver

    def send_message(self, request):
        self._rows = [row for row in unpack_rows(request.table) if self._receiver in self._model.holders[row[0]]]
        self._model.replies.append((self._receiver, self._rows))
        self._model.threads.add(threading.current_thread())

    def receive_message(self, *_):
        self.receive_bytes = io.BytesIO(b"".join(self._model.payloads[row[0]] for row in self._rows)).read
        return data.Records(pack_rows(self._rows))


def test_frames_placed_by_their_sizes_are_read_in_few_requests_from_their_primaries():
    generator = random.Random(0)
    payloads = [generator.randbytes(generator.randint(8000, 8400)) for _ in range(5000)]
    model = ModelReceivers(payloads, lambda number: number // (1024 if len(payloads[number]) < 8192 else 256))
    assert list(model.iter_records(None)) == list(enumerate(payloads))
    assert len(model.replies) < 70
    assert all(model.holders[row[0]][0] == receiver for receiver, rows in model.replies for row in rows)


def test_frames_that_are_not_where_their_stripe_says_are_read_in_few_requests():
    payloads = [b"%d\0" % number if number % 7 else b"" for number in range(10_000)]
    model = ModelReceivers(payloads, lambda number: number // 1024)
    assert list(model.iter_records(1)) == list(enumerate(payloads))
    assert len(model.replies) <= 3 * 12 and max(len(rows) for _, rows in model.replies) <= 4096


@pytest.mark.parametrize("seed", range(40))
def test_one_pass_finds_every_copy_whatever_the_registry_reports(seed):
    """Copies are anywhere, the down receivers are random, and other receivers than those refuse connections."""
    generator = random.Random(seed)
    receivers = create_receivers(generator.choice([2, 6, 50]))
    dead_receivers = generator.sample(receivers, generator.randrange(len(receivers)))
    down_names = frozenset(each.name for each in generator.sample(receivers, generator.randint(0, len(receivers))))
    model = ModelReceivers([generator.randbytes(generator.randrange(40_000)) for _ in range(200)], int)
    live_receivers = [each for each in receivers if each not in dead_receivers]
    model.holders = [generator.choices(live_receivers, k=2) for _ in model.payloads]

    def run_exchange(receiver, _, exchange, _registry_id):
        if receiver in dead_receivers:
            raise ConnectionRefusedError
        return exchange(ModelConnection(model, receiver))

    model.client = record_client.RecordClient(
        Credential(Role.ADMIN, bytes(32)), lambda: Membership(1, receivers), get_down_names=lambda: down_names
    )
    model.client.connections.run_exchange = run_exchange
    with contextlib.closing(model.client):
        records = model.iter_records(
            generator.choice([1, 10, 1024]), timeout=600, check_missing=fail_like_silent_registry
        )
        assert list(records) == list(enumerate(model.payloads))


def test_long_stripe_of_large_frames_is_read_in_bounded_parts():
    model = ModelReceivers([bytes(5 << 20)] * 20, lambda _: 0)
    assert sum(1 for _ in model.iter_records(1024)) == 20
    assert max(len(rows) for _, rows in model.replies) == 3


def test_frames_before_a_lost_one_are_returned():
    model = ModelReceivers([b"a", b"b", b"c"], lambda _: 0)
    model.holders[1] = []
    records = model.iter_records(1024, timeout=0.01)
    assert next(records) == (0, b"a")
    with pytest.raises(UnavailableError, match="frame 1 within"):
        next(records)


@pytest.mark.parametrize(("prefetch_bytes", "expected_count"), [(0, 1), (30 << 20, 10), (1 << 30, 30)])
def test_prefetch_fills_its_limit_while_the_caller_holds_the_first_frame(prefetch_bytes, expected_count):
    model = ModelReceivers([bytes(3 << 20)] * 30, lambda number: number)
    records = model.iter_records(1, prefetch_bytes=prefetch_bytes)
    for number, _ in records:
        wait_until(lambda: len(model.replies) >= expected_count)
        assert len(model.replies) <= expected_count + number


def test_wedge_in_one_stripe_is_one_request_on_the_calling_thread():
    model = ModelReceivers([bytes([number]) * 20_000 for number in range(100)], lambda _: 0)
    assert list(model.iter_records(300)) == list(enumerate(model.payloads))
    assert (len(model.replies), model.threads) == (1, {threading.current_thread()})


def test_consecutive_reads_share_their_prefetch_threads_until_the_client_closes():
    model = ModelReceivers([bytes(2 << 20)] * 4, lambda number: number)
    for _ in range(10):
        assert sum(1 for _ in model.iter_records(1)) == 4
    prefetch_threads = model.threads - {threading.current_thread()}
    assert 1 <= len(prefetch_threads) <= record_client.PREFETCH_REQUEST_COUNT
    model.client.close()
    wait_until(lambda: not any(thread.is_alive() for thread in prefetch_threads))


def test_silent_receiver_delays_one_read_and_is_used_again_after_it_answers(monkeypatch):
    monkeypatch.setattr("wedgeline.rpc.receiver_health.PROBE_INTERVAL", 0)
    membership, asked_names, probed_names, has_recovered = create_membership(1, 2, 1), [], [], threading.Event()
    silent_name = Placement(1, (), membership).get_preference_list(0)[0].name

    def require_answer(names, receiver):
        names.append(receiver.name)
        if receiver.name == silent_name and not has_recovered.is_set():
            raise TimeoutError
        return pack_rows(ROWS), [b"frame"]

    def read_frame():
        assert list(client.iter_records(1, None, pack_rows(ROWS), 1, ())) == [(0, b"frame")]
        return asked_names[-1]

    client = record_client.RecordClient(Credential(Role.ADMIN, bytes(32)), lambda: membership)
    client.connections.run_exchange = lambda receiver, *_: require_answer(asked_names, receiver)
    client.connections.open_connection = lambda receiver, *_: require_answer(probed_names, receiver)
    client.connections.return_connection = lambda *_, **__: None
    try:
        wait_until(lambda: read_frame() and len(probed_names) >= 3)
        assert asked_names.count(silent_name) == 1
        has_recovered.set()
        wait_until(lambda: read_frame() == silent_name)
    finally:
        client.close()
