"""A run pins the digest of each module and file that its results depend on."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from wedgeline.migration.registry import convert_value
from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_bitmap
from wedgeline.registry.runs.code_identity import (
    MAX_DIFFERING_WEDGES_SIZE,
    MAX_INPUT_COUNT,
    describe_code_difference,
    record_code_digests,
)
from wedgeline.registry.schema import RunRecord


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(60))
    return harness.create_client("worker")


def commit_digests(worker, **digests):
    return worker.wait_for_reply(replace(worker.format_commit(worker.claim_wedge()), code_digests=digests))


def test_first_result_with_a_name_pins_its_digest(admin, run, worker):
    assert commit_digests(worker, main=b"1", geometry=b"") == control.Done()
    assert commit_digests(worker, main=b"1", lazy=b"2") == control.Done()
    assert commit_digests(worker) == control.Done()
    assert commit_digests(worker, main=b"1", lazy=b"3", other=b"4").name == "lazy"
    assert "the geometry was absent for them, and is 35" in commit_digests(worker, geometry=b"5").reason
    assert commit_digests(worker, other=b"6") == control.Done()
    assert admin.get_status(run).completed_wedge_count == 4


def test_claim_with_a_refused_digest_gets_nothing_and_delays_no_other(harness, admin, run, worker):
    commit_digests(worker, main=b"1")
    refusal = worker.wait_for_reply(replace(worker.format_claim(), code_digests={"main": b"2"}))
    assert "--no-hash-code" in refusal.reason and refusal.unfinished_wedge_count == 0
    while isinstance(worker.claim_wedge(), control.Grant):
        pass
    worker.send(replace(worker.format_claim(wait_seconds=100), code_digests={"main": b"2"}))
    outcome = worker.send(worker.format_claim(wait_seconds=100))
    admin.save_frames(run, range(60, 70))
    harness.wait_until(lambda: isinstance(outcome.reply, control.Grant), timeout=5)


def test_names_past_the_limit_mark_the_run_and_block_no_wedge(admin, run, worker):
    assert commit_digests(worker, main=bytes(limits.MAX_CODE_DIGESTS_SIZE - 10)) == control.Done()
    assert admin.get_status(run).code_difference is None
    assert commit_digests(worker, temporary_script=b"1") == control.Done()
    assert "the later ones are not compared" in admin.get_status(run).code_difference
    assert commit_digests(worker, main=b"2").name == "main"


def test_other_observed_digest_is_accepted_and_named_with_its_wedges(admin, run, worker):
    def commit_observed(**digests):
        request = replace(worker.format_commit(worker.claim_wedge()), observed_digests=digests)
        assert worker.wait_for_reply(request) == control.Done()

    commit_observed(solver=b"1")
    commit_observed(solver=b"1", indexer=b"2")
    assert admin.get_status(run).code_difference is None
    commit_observed(solver=b"3")
    commit_observed(solver=b"1")
    commit_observed(solver=b"3", indexer=b"4")
    status = admin.get_status(run)
    assert status.code_difference == "results among wedges 2, 4 differ from earlier ones in the solver, the indexer"
    assert "Mixed code" in [finding.title for finding in status.findings]


def test_list_of_differing_wedges_is_bounded(run):
    record = RunRecord(run.run_id, run, 0.0, observed_digests={"solver": b"1"})
    for index in range(0, 10_000, 2):
        record_code_digests(record, control.CommitResult(index, None, observed_digests={"solver": b"2"}))
    assert len(record.differing_wedges) <= MAX_DIFFERING_WEDGES_SIZE
    assert set(decode_bitmap(record.differing_wedges)) >= set(range(0, 10_000, 2))


@pytest.mark.parametrize(
    ("old_fields", "fingerprint"),
    [([], None), ([1, "v1"], "v1"), ([1, "a:b (version 2) (code 0123456789abcdef)", False, b"x"], "a:b (version 2)")],
)
def test_run_of_format_3_is_pinned_to_its_fingerprint_without_the_digest(run, old_fields, fingerprint):
    body = convert_value(memoryview(msgspec.msgpack.encode([run.run_id, run, 0.0, *old_fields])), "run")
    record = msgspec.msgpack.decode(body, type=RunRecord)
    assert (record.fingerprint, record.code_digests) == (fingerprint, {})


def test_input_files_of_single_wedges_neither_mark_the_run_nor_displace_other_names(run):
    record = RunRecord(run.run_id, run, 0.0)

    def record_digests(index, digests):
        return record_code_digests(record, control.CommitResult(index, None, observed_digests=digests))

    changes = [record_digests(index, {"input mask": b"1", f"input {index:0200}": b"1"}) for index in range(2000)]
    assert sum(changes) == MAX_INPUT_COUNT - 1 and describe_code_difference(record) is None
    record_digests(2000, {"package solver": b"1"})
    record_digests(2001, {"package solver": b"2", "input mask": b"2"})
    assert record.differing_code_names == ["package solver", "input mask"]


@pytest.mark.parametrize("digests", list(itertools.permutations([b"1", b"", b"2"])))
def test_input_that_a_wedge_has_written_leaves_no_mark_in_any_order_of_commits(run, digests):
    record = RunRecord(run.run_id, run, 0.0)
    for index, digest in enumerate(digests):
        record_code_digests(record, control.CommitResult(index, None, observed_digests={"input state": digest}))
    assert (describe_code_difference(record), record.differing_wedges) == (None, None)
