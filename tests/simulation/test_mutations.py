"""The simulation must catch each deliberate bug from the clients' view, without the product's own invariants."""

import re

import pytest

from tests.simulation import coordinator, mutations, replica_mutations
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
        (replica_mutations.keep_one_copy, "drop: "),
        (replica_mutations.confirm_unreadable_copies, "drop: "),
        (replica_mutations.count_copies_whose_drop_is_pending, "drop: "),
        (replica_mutations.drop_objects_that_are_merely_absent, "drop: |is acknowledged with copies only in"),
        (replica_mutations.drain_only_required_records, "is retired, and"),
        (replica_mutations.seal_without_quarantined_frames, "promise 1"),
        (replica_mutations.skip_restoration, "liveness: (target|promise 3)"),
        (replica_mutations.skip_trimming, "target: .* expected 2"),
        (replica_mutations.skip_orphan_collection, "target: .* expected 0"),
        (replica_mutations.keep_two_copies_of_metadata, "target: .* expected [34]"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_mutation_is_caught(monkeypatch, apply_mutation, expected_message):
    monkeypatch.setattr(coordinator, "check_invariants", lambda _: None)
    apply_mutation(monkeypatch)
    other_errors = []  # One bug can show in several ways.
    for seed in range(SEED_LIMIT):
        try:
            World(seed).run()
        except SimulationError as error:
            if re.search(expected_message, str(error)):
                return
            other_errors.append(f"{error!s:.200}")
    pytest.fail(f"none of {SEED_LIMIT} seeds failed with {expected_message!r}; other failures: {other_errors[:3]}")
