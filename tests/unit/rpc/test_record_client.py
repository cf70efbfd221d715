"""Reads against receivers that are modeled by a replacement of `run_exchange`."""

import time

import pytest

from wedgeline.config import Credential, Role
from wedgeline.errors import UnavailableError
from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.rpc import record_client

ROWS = [(0, 5, 0)]


def create_membership(version, receiver_count, port):
    names = [f"receiver-{index}" for index in range(receiver_count)]
    return Membership(version, [ReceiverInfo(name, "127.0.0.1", port, name) for name in names])


def read_records(get_membership, run_exchange, primaries=(), timeout=5):
    client = record_client.RecordClient(Credential(Role.ADMIN, bytes(32)), get_membership)
    client.connections.run_exchange = run_exchange
    try:
        return list(client.iter_records(1, None, ROWS, primaries, timeout=timeout))
    finally:
        client.close()


def test_read_follows_a_receiver_to_its_new_address():
    memberships = [create_membership(1, 2, port=1)]

    def run_exchange(receiver, *_):
        memberships.append(create_membership(2, 2, port=2))
        if receiver.port == 1:
            raise ConnectionRefusedError
        return {0: b"frame"}

    assert read_records(lambda: memberships[-1], run_exchange) == [(0, b"frame")]


def test_read_succeeds_with_a_membership_that_is_older_than_the_run():
    primaries = ["receiver-0", "receiver-1", "receiver-2"]
    assert read_records(lambda: create_membership(1, 2, 1), lambda *_: {0: b"frame"}, primaries) == [(0, b"frame")]


def test_read_from_silent_receivers_ends_at_its_timeout():
    timeouts = []

    def run_exchange(_receiver, timeout, _exchange):
        timeouts.append(timeout)
        time.sleep(timeout)
        raise TimeoutError

    with pytest.raises(UnavailableError, match="timed out"):
        read_records(lambda: create_membership(1, 12, 1), run_exchange, timeout=0.5)
    assert sum(timeouts) < 1
