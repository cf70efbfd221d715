"""Parked claims that become answerable together are spread over several turns of the event loop."""

import msgspec
import pytest

from tests.unit.registry.harness import STEP
from wedgeline.protocol import control

CLAIM_COUNT = 600


@pytest.mark.parametrize("reply_type", [control.Grant, control.NoWork])
def test_parked_claims_are_answered_over_several_turns(harness, admin, reply_type):
    run = admin.create_run(wedge_size=1)
    worker = harness.create_client()
    outcomes = [worker.send(worker.format_claim(wait_seconds=3)) for _ in range(CLAIM_COUNT)]
    if reply_type is control.Grant:
        admin.save_frames(run, range(CLAIM_COUNT))
    harness.wait_until(lambda: outcomes[0].reply)
    assert sum(outcome.reply is not None for outcome in outcomes) <= CLAIM_COUNT // 2
    harness.advance_time(3 * STEP)
    assert all(isinstance(outcome.reply, reply_type) for outcome in outcomes)
    if reply_type is control.Grant:
        assert [outcome.reply.wedge_index for outcome in outcomes] == list(range(CLAIM_COUNT))


def test_expiring_claims_do_not_starve_another_processor(harness, admin):
    admin.create_run()
    admin.create_run("later", processor="z")
    worker = harness.create_client()
    outcomes = [worker.send(worker.format_claim(wait_seconds=3)) for _ in range(2 * CLAIM_COUNT)]
    other_outcome = worker.send(msgspec.structs.replace(worker.format_claim(wait_seconds=3), processor="z"))
    harness.wait_until(lambda: other_outcome.reply)
    assert outcomes[-1].reply is None


def test_expiring_claims_do_not_starve_another_fingerprint(harness, admin):
    admin.create_run()
    worker = harness.create_client()
    outcomes = [worker.send(worker.format_claim(wait_seconds=3)) for _ in range(2 * CLAIM_COUNT)]
    other_outcome = worker.send(msgspec.structs.replace(worker.format_claim(wait_seconds=3), fingerprint="z"))
    harness.wait_until(lambda: other_outcome.reply)
    assert outcomes[-1].reply is None
