"""The simulation must catch each deliberate bug from the clients' view, without the product's own invariants."""

import re

import pytest

from tests.simulation import (
    archive_mutations,
    batch_mutations,
    coordinator,
    finishing_mutations,
    mutations,
    operator_mutations,
    replica_mutations,
    stage_mutations,
)
from tests.simulation.batching_worker import BATCH_SEEDS
from tests.simulation.finishing import FINISH_SEEDS, OPERATOR_SEEDS
from tests.simulation.sealing_races import SEALING_SEEDS
from tests.simulation.stages import FIRST_STAGE_SEED
from tests.simulation.world import SimulationError, World

SEED_LIMIT = 2000  # Most mutations are caught within 50 seeds.
FIRST_SEEDS = {
    batch_mutations.__name__: BATCH_SEEDS.start,
    stage_mutations.__name__: FIRST_STAGE_SEED,
    finishing_mutations.__name__: FINISH_SEEDS.start,
    operator_mutations.__name__: OPERATOR_SEEDS.start,
}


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
        (mutations.advance_watermark_past_holes, "promise 4"),
        (batch_mutations.share_token_within_claim, "promise 2: .* granted twice"),
        (batch_mutations.answer_message_with_first_reply, "promise 2"),
        (batch_mutations.hide_closed_tokens, "promise 2: .* renewed after it became stale"),
        (batch_mutations.count_unstarted_leases_as_failures, "batch: the unstarted lease"),
        (batch_mutations.pack_without_inline_results, "promise 2: .* has no payload"),
        (batch_mutations.require_packed_inline_results, "a successor loads|promise 5: status counts|target: "),
        (archive_mutations.accept_commits_with_any_marker, "release: .* is in no file"),
        (archive_mutations.ignore_absent_frames, "has not converged|is not drained"),
        (archive_mutations.omit_frames_from_version, "is_archived is true|its master file is"),
        (archive_mutations.omit_results_from_version, "is_archived is true|its results file is"),
        (archive_mutations.report_archived_before_derived_files, "is_archived is true"),
        pytest.param(
            archive_mutations.release_only_processed_wedges,
            "the receivers keep frames while no worker runs",
            marks=pytest.mark.starts_first,
        ),
        (archive_mutations.drop_repeats_of_released_frames, "drop: "),
        pytest.param(archive_mutations.keep_repeats_released, "drop: ", marks=pytest.mark.starts_first),
        (archive_mutations.release_unverified_frames, "release: frame .* is in no file"),
        (archive_mutations.discard_unclassified_frames, "release: frame .* is in no file"),
        (archive_mutations.discard_without_any_hit, "has no hit at all"),
        (archive_mutations.discard_after_incomplete_results, "no complete result of run"),
        (finishing_mutations.ignore_buffered_frames, "finish: the frame count .* omits"),
        (finishing_mutations.end_read_errors_by_timeout, "promise 1"),
        (finishing_mutations.ignore_sealed_senders, "drain: "),
        (finishing_mutations.ignore_lost_frames, "complete: .* lost frames"),
        (finishing_mutations.trust_uncounted_copies, "complete: .* no copy"),
        (operator_mutations.declare_every_count, "finish: the count .* is declared, although .* never closed"),
        (operator_mutations.ignore_doubt_of_caller, "finish: .* each request has doubted it"),
        (operator_mutations.show_provisional_count_as_certain, "finish: .* is shown as certain"),
        (operator_mutations.refuse_frames_past_provisional_count, "finish: .* is declared|promise [14]: .* count"),
        (operator_mutations.forget_omitted_frames_at_commit, "promise 5: .* neither in their result nor listed"),
        (operator_mutations.hide_late_frames, "late: "),
        (operator_mutations.forget_watermark_of_withdrawn_count, "promise 4: the watermark fell"),
        (operator_mutations.ignore_corrections, "advice: .* keeps the count"),
        (mutations.omit_last_gap, "promise [15]"),
        (replica_mutations.keep_one_copy, "drop: "),
        (replica_mutations.confirm_unreadable_copies, "drop: "),
        pytest.param(replica_mutations.count_copies_whose_drop_is_pending, "drop: ", marks=pytest.mark.starts_first),
        pytest.param(
            replica_mutations.drop_objects_that_are_merely_absent,
            "drop: |is acknowledged with copies only in",
            marks=pytest.mark.starts_first,
        ),
        (replica_mutations.drain_only_required_records, "is retired, and"),
        (replica_mutations.seal_without_quarantined_frames, "promise 1"),
        (replica_mutations.skip_restoration, "liveness: (target|promise 3)"),
        (replica_mutations.skip_trimming, "target: .* expected 2"),
        (replica_mutations.skip_orphan_collection, "target: .* expected 0"),
        (replica_mutations.keep_two_copies_of_metadata, "target: .* expected [34]"),
        (stage_mutations.grant_before_parent_result, "stage: wedge .* is granted before its parent's result"),
        (stage_mutations.pass_all_frames, "stage: the grant .* no hits of its parent"),
        (stage_mutations.trust_incomplete_results, "promise 4: the frames .* are excluded without a request"),
        (stage_mutations.skip_persisting_non_hits, "a successor loads|stage: the grant"),
        (stage_mutations.skip_attaching_after_takeover, "a successor loads|stage: "),
        (stage_mutations.ignore_exclusions_of_parent, "stage: the grant|promise 3"),
        (stage_mutations.never_pass_results, "promise 3"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_mutation_is_caught(monkeypatch, apply_mutation, expected_message):
    monkeypatch.setattr(coordinator, "check_invariants", lambda *_: None)
    apply_mutation(monkeypatch)
    other_errors = []  # One bug can show in several ways.
    first_seed = FIRST_SEEDS.get(apply_mutation.__module__, 0)
    if apply_mutation is mutations.accept_sealed_sessions:
        first_seed = SEALING_SEEDS.start
    for seed in range(first_seed, first_seed + SEED_LIMIT):
        try:
            world = World(seed)
            if world.has_archive or apply_mutation.__module__ != archive_mutations.__name__:
                world.run()
        except SimulationError as error:
            if re.search(expected_message, str(error)):
                return
            other_errors.append(f"{error!s:.200}")
    pytest.fail(f"none of {SEED_LIMIT} seeds failed with {expected_message!r}; other failures: {other_errors[:3]}")
