"""The registry counts a slot that has no claim only just after a failure, so a slot must not pause at other times."""

from unittest.mock import Mock

from wedgeline.worker import messages
from wedgeline.worker.settings import MAX_BACKOFF
from wedgeline.worker.slot import Slot


def test_slot_backs_off_only_before_the_first_claim_after_a_failure():
    context, attempt = Mock(), Mock()
    context.draining.is_set.return_value = False
    context.stopping.wait.side_effect = [False, False, True]
    context.client.claim_wedges.return_value = []
    attempt.lease.grant.failure_count = 0
    slot = Slot(context, 0, Mock())
    for _ in range(10):
        slot._report_failure(attempt, messages.Failed("error"))
    slot.serve_wedges()
    assert [call.args[0] for call in context.stopping.wait.call_args_list] == [MAX_BACKOFF, 0, 0]
