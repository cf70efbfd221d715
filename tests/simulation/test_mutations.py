"""The simulation must catch each deliberate bug from the clients' view, without the product's own invariants."""

import pytest

from tests.simulation import coordinator, mutations
from tests.simulation.world import SimulationError, World

SEED_LIMIT = 2000  # Most mutations are caught within 50 seeds.


@pytest.mark.parametrize(
    ("apply_mutation", "expected_message"),
    [
        (mutations.acknowledge_on_one_copy, "promise 1: .* was not synced in two domains"),
        (mutations.ignore_failure_domains, "promise 1: .* was not synced in two domains"),
        (mutations.seal_on_too_few_domains, "promise 1"),
        (mutations.accept_sealed_sessions, "promise 1"),
        (mutations.skip_adoption, "promise 1"),
        (mutations.retire_without_copying, "promise 1"),
        (mutations.skip_repair, "liveness"),
        (mutations.skip_token_check, "promise 2"),
        (mutations.skip_persisting_results, "a successor loads|promise [24]"),
        (mutations.answer_before_confirmation, "halted, although the store lost nothing|promise"),
        (mutations.never_revoke_leases, "liveness"),
        (mutations.read_without_awaiting_reports, "promise 1"),
        (mutations.summarize_results_that_the_part_lacks, "next cursor|promise 2|has no record"),
        (mutations.exclude_without_revoking, "promise 2"),
        (mutations.advance_watermark_past_holes, "promise 4"),
        (mutations.release_unverified_frames, "release: frame .* is in no file|found damaged or absent"),
        (mutations.release_before_results, "release: frame .* before run"),
        (mutations.discard_unjudged_frames, "release: frame .* is in no file"),
        (mutations.omit_last_gap, "promise [15]"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_mutation_is_caught(monkeypatch, apply_mutation, expected_message):
    monkeypatch.setattr(coordinator, "check_invariants", lambda _: None)
    apply_mutation(monkeypatch)
    with pytest.raises(SimulationError, match=expected_message):
        for seed in range(SEED_LIMIT):
            World(seed).run()
