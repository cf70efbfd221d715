"""A transaction that etcd refuses permanently costs its calls and one reload."""

import pytest

from wedgeline.errors import UnavailableError
from wedgeline.protocol import control


def test_refused_transaction_fails_the_unconfirmed_calls_and_the_registry_serves_again(harness, admin, run):
    node = harness.active_node
    node.is_store_reachable = False
    outcomes = [admin.send(control.SetPriority(run.run_id, priority)) for priority in (2, 3)]
    node.core.abandon_transaction(node.store_requests.pop(), "request is too large")
    node.is_store_reachable = True
    harness.advance_time(5)
    for outcome in outcomes:
        with pytest.raises(UnavailableError, match="request is too large"):
            outcome.get_reply()
    assert admin.get_status(run).priority == 1
