"""A wedge that fails, or whose result cannot be stored, does not delay the other wedges of its slot."""

import threading
from unittest import mock

import pytest

from tests.support import wait_until
from wedgeline.errors import CodeMismatchError
from wedgeline.rpc.object_upload import MAX_GROUP_SIZE
from wedgeline.worker import messages
from wedgeline.worker.slot import Slot


@pytest.mark.parametrize(("failure_count", "expected_delays"), [(0, [0, 0, 0.25, 0.5, 1]), (1, [0, 0, 0, 0, 0])])
def test_only_wedges_that_had_not_failed_before_delay_the_next_claim(failure_count, expected_delays):
    context = mock.Mock(**{"stopping.wait.side_effect": [False] * 4 + [True], "stopping.is_set.return_value": False})
    context.draining.is_set.return_value = False
    slot = Slot(context, 0, mock.Mock())
    slot._claim_wedges = lambda: [mock.Mock(**{"grant.failure_count": failure_count})]
    slot._run_batch = lambda _: ([], messages.Failed("the wedge has a malformed frame"))
    slot.serve_wedges()
    assert context.leases.report_failure.call_count == 4
    assert [call.args[0] for call in context.stopping.wait.call_args_list] == expected_delays


def test_large_result_that_cannot_be_stored_delays_no_other_commit_of_its_batch():
    def commit_outputs(outputs, *_):
        if "large" in outputs:
            has_space.wait(60)
        committed_names.update(outputs)

    slot, has_space, committed_names = Slot(mock.Mock(), 0, mock.Mock()), threading.Event(), set()
    slot._commit_outputs, slot._log_warnings = commit_outputs, mock.Mock()
    sizes = {"first": 2000, "large": MAX_GROUP_SIZE + 1, "last": 2000}
    attempts = {name: type("Attempt", (str,), {})(name) for name in sizes}
    outputs = {attempts[name]: mock.Mock(result=bytes(size), is_interruptible=False) for name, size in sizes.items()}
    slot._start_commits(outputs, 0)
    try:
        wait_until(lambda: committed_names == {"first", "last"}, 30)
    finally:
        has_space.set()
    wait_until(lambda: "large" in committed_names)
    slot._commit_executor.shutdown()


def test_commits_that_are_refused_for_one_edit_do_not_delay_the_next_claim():
    context = mock.Mock(**{"stopping.wait.return_value": True})
    slot = Slot(context, 0, mock.Mock())
    commit = mock.Mock(is_accepted=False, error=CodeMismatchError("the file differs", "parameters.txt"))
    fields = {"has_ended": False, "prepare_commit.return_value": commit, "lease.grant.failure_count": 0}
    outputs = {mock.Mock(**fields): mock.Mock(code_digests={"parameters.txt": b"digest"}) for _ in range(8)}
    slot._commit_outputs(outputs, mock.Mock(), 0, 0.0)
    slot.serve_wedges()
    assert context.leases.report_failure.call_count == 8
    context.stopping.wait.assert_called_once_with(0)
