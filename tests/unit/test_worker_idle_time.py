"""The time that counts towards `--idle-timeout`, on a mock clock."""

from types import SimpleNamespace
from unittest import mock

import pytest

from wedgeline.protocol import control
from wedgeline.worker import slot as slot_module
from wedgeline.worker.slot import SHORT_CLAIM_TIMEOUT, Slot


@pytest.fixture
def slot():
    return Slot(mock.Mock(**{"client.last_refusal": control.NoWork(1, 0)}), 0, mock.Mock())


@pytest.fixture
def refuse_claims(slot, monkeypatch):
    """A function that makes `slot` claim `claim_count` times, with a refusal after `seconds` each."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(slot_module, "time", clock)

    def refuse(claim_count, seconds=SHORT_CLAIM_TIMEOUT):
        slot._context.client.claim_wedges = lambda *_, **__: setattr(clock, "now", clock.now + seconds)
        for _ in range(claim_count):
            slot._claim_wedges()

    return refuse


def test_slot_is_not_idle_while_its_commit_is_unanswered(slot, refuse_claims):
    """The commit may still be refused, and then its wedge needs a worker."""
    with mock.patch.object(slot, "count_leases", return_value=1):
        refuse_claims(100)
    refuse_claims(4)
    assert slot.idle_seconds == 4 * SHORT_CLAIM_TIMEOUT


def test_idle_time_restarts_after_the_registry_was_late(slot, refuse_claims):
    """The lease of a dead worker does not age meanwhile, and a takeover restarts its term."""
    refuse_claims(41)
    assert slot.idle_seconds == 40 * SHORT_CLAIM_TIMEOUT
    refuse_claims(1, seconds=20)
    refuse_claims(4)
    assert slot.idle_seconds == 4 * SHORT_CLAIM_TIMEOUT
