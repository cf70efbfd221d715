"""Which failures make a slot wait before its next claim."""

from unittest import mock

import pytest

from wedgeline.worker import messages
from wedgeline.worker.slot import Slot


@pytest.mark.parametrize(("failure_count", "expected_delays"), [(0, [0, 0, 0.25, 0.5, 1]), (1, [0, 0, 0, 0, 0])])
def test_only_wedges_that_had_not_failed_before_delay_the_next_claim(failure_count, expected_delays):
    context = mock.Mock(**{"stopping.wait.side_effect": [False] * 4 + [True], "stopping.is_set.return_value": False})
    slot = Slot(context, 0, mock.Mock())
    slot._claim_wedges = lambda: [mock.Mock(**{"grant.failure_count": failure_count})]
    slot._run_batch = lambda _: ([], messages.Failed("the wedge has a malformed frame"))
    slot.serve_wedges()
    assert context.leases.report_failure.call_count == 4
    assert [call.args[0] for call in context.stopping.wait.call_args_list] == expected_delays
