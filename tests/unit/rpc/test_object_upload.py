"""The decisions of an upload, with modelled transfers on a virtual clock."""

import math
from collections import Counter
from types import SimpleNamespace

import pytest

from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import ObjectPointer
from wedgeline.rpc import object_upload
from wedgeline.rpc.object_transfer import Transfer
from wedgeline.rpc.object_upload import ObjectUpload, OutgoingObject, group_objects

RECEIVERS = [ReceiverInfo(name, "127.0.0.1", 1, name) for name in "abcdef"]
SIZE = 10_000_000
TIMEOUT = 5.0
STEP_SECONDS = 0.005


class ModelTransfer:
    """The receiver takes `get_rate(now)` bytes a second, and then needs `sync_seconds`."""

    estimate_remaining_seconds = Transfer.estimate_remaining_seconds
    record_progress = Transfer.record_progress
    size, connection, is_open, longest_silence = SIZE, True, True, 0.0

    def __init__(self, model, receiver, get_rate, sync_seconds):
        self.receiver, self.sent_size, self.round_trip = receiver, 0, model.round_trip
        self.start_time = self.progress_time = model.now
        self._model, self._get_rate, self._sync_seconds = model, get_rate, sync_seconds

    def advance_time(self):
        if self.sent_size < SIZE:
            has_progressed = size = round(self._get_rate(self._model.now) * STEP_SECONDS)
            self.sent_size = min(self.sent_size + size, SIZE)
        else:
            self._sync_seconds -= STEP_SECONDS
            has_progressed = self._model.reports_progress
        if has_progressed:
            self.record_progress(self._model.now)

    def advance(self, _is_readable):
        return self._sync_seconds < 0

    def poll_progress(self, _earliest_time):
        pass

    def close(self):
        self.is_open = False


class Model:
    """`rates` and `sync_seconds` override the defaults for single receivers. A rate may be a function of the time."""

    def __init__(self, monkeypatch, rate, rates=(), sync_seconds=(), reports_progress=False, round_trip=0.0):
        self.now, self.transfers, self.reports_progress, self.round_trip = 0.0, [], reports_progress, round_trip
        self._rates, self._sync_seconds = dict.fromkeys("abcdef", rate) | dict(rates), dict(sync_seconds)
        monkeypatch.setattr(object_upload, "time", SimpleNamespace(monotonic=lambda: self.now))
        monkeypatch.setattr(object_upload, "wait_for_transfers", self._wait_for_transfers)
        self.is_stored = ObjectUpload(TIMEOUT, self._create_transfer, lambda _: None).run_pass(RECEIVERS)
        self.names = "".join(transfer.receiver.name for transfer in self.transfers)
        self.transfer_count = sum(transfer.sent_size for transfer in self.transfers) / SIZE
        assert not any(transfer.is_open for transfer in self.transfers)

    def _create_transfer(self, receiver):
        rate, sync_seconds = self._rates[receiver.name], self._sync_seconds.get(receiver.name, 0)
        self.transfers.append(ModelTransfer(self, receiver, rate if callable(rate) else lambda _: rate, sync_seconds))
        return self.transfers[-1]

    def _wait_for_transfers(self, transfers, _timeout):
        self.now += STEP_SECONDS
        for transfer in transfers:
            transfer.advance_time()
        return set()


def test_slow_link_carries_two_copies_although_they_outlast_the_timeout(monkeypatch):
    model = Model(monkeypatch, 1e5)
    assert (model.is_stored, model.names) == (True, "ab") and model.now > TIMEOUT


def test_silence_within_a_few_round_trips_is_no_stall(monkeypatch):
    assert Model(monkeypatch, lambda now: 2e6 * (int(now) % 2), round_trip=0.5).names == "ab"


@pytest.mark.parametrize("fault", [{"rates": {"a": 0}}, {"sync_seconds": {"a": math.inf}}], ids=["process", "disk"])
def test_hung_receiver_is_replaced_once_and_cancelled(monkeypatch, fault):
    model = Model(monkeypatch, 1e9, **fault)
    assert (model.is_stored, model.names) == (True, "abc")
    assert model.now <= 0.25 + SIZE / 100e6 + Model(monkeypatch, 1e9).now + 1e-6


def test_receiver_that_trickles_is_replaced(monkeypatch):
    model = Model(monkeypatch, 1e9, {"a": 1e5})
    assert (model.is_stored, model.names) == (True, "abc") and model.now < 0.5


def test_hedges_are_cancelled_when_the_first_transfers_resume(monkeypatch):
    model = Model(monkeypatch, lambda now: 0 if 3 < now < 5 else 1e6)
    assert model.is_stored and len(model.names) > 2 and model.transfer_count < 2.05


def test_silences_of_a_lossy_link_are_hedged_only_once(monkeypatch):
    assert Model(monkeypatch, lambda now: 1e6 * (now % 1 < 0.6)).names == "abcd"


def test_busy_disks_get_no_further_copies(monkeypatch):
    assert Model(monkeypatch, 1e9, sync_seconds=dict.fromkeys("abcdef", 2), reports_progress=True).names == "ab"


def test_one_disk_with_a_long_queue_is_replaced(monkeypatch):
    model = Model(monkeypatch, 1e9, sync_seconds={"a": 4}, reports_progress=True)
    assert (model.is_stored, model.names) == (True, "abc") and model.now < 0.5


def test_upload_without_progress_ends_at_its_timeout(monkeypatch):
    model = Model(monkeypatch, 0, {"a": 1e6})
    assert not model.is_stored and model.now == pytest.approx(TIMEOUT, abs=0.05)


def test_retry_sends_the_stored_copy_again_only_to_confirm_it():
    counts, names = Counter(), []

    def create_transfer(receiver):
        def advance(_is_readable):
            if receiver.name == "b" and counts["b"] < 6:
                raise ConnectionRefusedError
            return True

        counts[receiver.name] += 1
        names.append(receiver.name)
        return SimpleNamespace(receiver=receiver, start_time=0, advance=advance, close=int)

    upload = ObjectUpload(TIMEOUT, create_transfer, lambda _: None)
    assert [upload.run_pass(RECEIVERS[:2]) for _ in range(6)] == [False] * 5 + [True]
    assert (counts["a"], names[-1]) == (2, "a")


def test_objects_share_a_request_within_one_stripe_of_one_run_up_to_a_size():
    addresses = [(1, 64, 1), (1, 63, 1), (2, 65, 1), (1, 62, 1), (1, 65, 3_000_000), (1, 66, 5_000_000), (1, 67, 1)]
    objects = [OutgoingObject(ObjectPointer(*address, bytes(8)), b"") for address in addresses]
    object_ids = [[item.pointer.object_id for item in group] for group in group_objects(objects)]
    assert object_ids == [[62, 63], [64, 65], [66], [67], [65]]
