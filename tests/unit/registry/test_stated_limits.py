"""Every step and every reply of the coordinator is bounded, in a state that is large in one dimension at a time.

A step is measured in CPU time of its thread, which other processes hardly change. `MAX_STEP_SECONDS` leaves a margin
for a slow machine: `pytest -s` prints the longest steps.
"""

import gc
import random
import time
from collections import defaultdict
from typing import get_args

import numpy as np
import pytest

from tests.unit.registry import harness as harness_module
from tests.unit.registry import large_states
from tests.unit.registry.test_bounded_work import count_calls
from wedgeline.protocol import control, limits
from wedgeline.protocol.codec import PREFIX_SIZE
from wedgeline.protocol.demand import GetWorkerDemand
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.status import RunListName
from wedgeline.registry import bitmaps, schema
from wedgeline.registry.core import CoordinatorCore, SendAnswer
from wedgeline.registry.status.catalog import MAX_LISTED_GAP_COUNT
from wedgeline.registry.status.overview import MAX_RUN_COUNT, MAX_SEARCH_LIMIT
from wedgeline.registry.status.queries import MAX_PAGE_SIZE

MAX_STEP_SECONDS = 0.8  # On a quiet host, the steps take at most 0.1 s.
MAX_SLOW_STEP_SECONDS = 2.0
# The known issues list a longer step for each of these states.
SLOW_STATES = (large_states.build_high_frame_numbers, large_states.build_many_runs, large_states.build_many_senders)
MAX_REPLY_SIZE = limits.MAX_CONTROL_MESSAGE_SIZE * 3 // 4


class StepRecorder:
    """Records the longest step and the largest reply of each kind."""

    def __init__(self, monkeypatch):
        self.seconds, self.reply_sizes = defaultdict(float), defaultdict(int)
        for name in ("receive_call", "take_outputs", "finish_store_request", "finish_part_request", "close_connection"):
            monkeypatch.setattr(CoordinatorCore, name, self._wrap_method(getattr(CoordinatorCore, name)))

    def _wrap_method(self, method):
        def record_step(core, *arguments, **keywords):
            kind, start_time = f"{method.__name__} while {core.phase}", time.thread_time()
            outputs = method(core, *arguments, **keywords)
            seconds = time.thread_time() - start_time
            if method.__name__ == "receive_call":
                kind = type(control.request_decoder.decode(arguments[-1].request)).__name__
            self.seconds[kind] = max(self.seconds[kind], seconds)
            for output in outputs or ():
                if isinstance(output, SendAnswer) and len(output.data) > 1 << 20:
                    kind = type(control.answer_decoder.decode(output.data[PREFIX_SIZE:]).reply).__name__
                    self.reply_sizes[kind] = max(self.reply_sizes[kind], len(output.data))
            return outputs

        return record_step


def list_queries(run):
    """Return each query with its largest arguments."""
    run_id = run.run_id
    return [
        control.GetClusterStatus(),
        GetWorkerDemand("processor"),
        control.GetRunStatus(run_id, MAX_PAGE_SIZE),
        control.SearchRuns("", True, 0, MAX_SEARCH_LIMIT),
        control.ListRuns(),
        control.ListRunRows(),
        control.ListRunStatuses(0, MAX_LISTED_GAP_COUNT),
        *(control.GetListPage(run_id, list_name, 0) for list_name in RunListName),
        control.GetGaps(run_id, 0, limits.MAX_FAULT_PAGE_SIZE),
        control.GetGaps(run_id, 0, limits.MAX_FAULT_PAGE_SIZE, is_excluded=True),
        control.ListFaults(run_id, 0, limits.MAX_FAULT_PAGE_SIZE),
        control.GetWedgeMap(run_id),
        control.GetWedgeHistory(run_id, 0),
        control.GetResult(run_id, 0),
        control.ListResults(run_id, 0),
        control.GetFrameTable(run_id, 0, MAX_PAGE_SIZE, awaits_reports=False),
        control.ListChunks(run_id, 0, limits.MAX_FRAME_COUNT),
        control.GetRequiredRecords(run_id),
        control.GetLostRecords(run_id),
        control.GetExports(run_id),
        control.GetArchivedObjects(run_id),
    ]


def test_every_query_is_measured(run):
    assert set(get_args(control.QueryRequest)) <= set(map(type, list_queries(run)))


@pytest.fixture
def disable_garbage_collector():
    """A collection would scan the objects of the harness and of earlier tests, inside a step."""
    gc.disable()
    yield
    gc.enable()


@pytest.fixture
def use_bulk_receivers(monkeypatch):
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)
    monkeypatch.setattr(harness_module, "describe_durable_state", lambda _: None)
    monkeypatch.setattr(harness_module, "ModelReceiver", large_states.BulkReceiver)


@pytest.mark.parametrize(
    "build_state", [value for name, value in vars(large_states).items() if name.startswith("build_")]
)
def test_steps_and_replies_are_bounded(monkeypatch, use_bulk_receivers, disable_garbage_collector, build_state):
    recorder = StepRecorder(monkeypatch)
    harness = harness_module.Harness("abcdef" * 32 if build_state is large_states.build_many_receivers else "abc")
    admin = harness.create_client()
    run = build_state(admin)

    def send_queries():
        harness.advance_time(1.2)
        for request in list_queries(run):
            admin.wait_for_reply(request)

    send_queries()
    harness.restart_coordinator()
    harness.wait_until(lambda: harness.active_node)
    send_queries()
    for receiver in harness.receivers:
        if receiver.info.failure_domain == "a":
            receiver.stop()
    send_queries()
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    harness.advance_time(0.5)
    print({kind: round(seconds, 2) for kind, seconds in recorder.seconds.items() if seconds > 0.05})
    print(dict(recorder.reply_sizes))
    max_seconds = MAX_SLOW_STEP_SECONDS if build_state in SLOW_STATES else MAX_STEP_SECONDS
    assert {kind: seconds for kind, seconds in recorder.seconds.items() if seconds > max_seconds} == {}
    assert {kind: size for kind, size in recorder.reply_sizes.items() if size > MAX_REPLY_SIZE} == {}


@pytest.mark.parametrize("build_state", [large_states.build_one_frame_wedges, large_states.build_processed_stage])
def test_takeover_makes_no_call_for_each_wedge(use_bulk_receivers, build_state):
    harness = harness_module.Harness()
    admin = harness.create_client()
    run = build_state(admin)
    harness.advance_time(harness_module.PACK_DELAY + 1)

    def take_over():
        harness.restart_coordinator()
        harness.wait_until(lambda: harness.active_node)
        admin.get_status(run)

    count_calls(take_over, 100_000)


def test_status_finds_only_the_ranges_that_it_lists(use_bulk_receivers, monkeypatch):
    admin = harness_module.Harness().create_client()
    run, sizes, find_range_bounds = large_states.build_high_frame_numbers(admin), [], bitmaps.find_range_bounds
    monkeypatch.setattr(bitmaps, "find_range_bounds", lambda each: sizes.append(len(each)) or find_range_bounds(each))
    assert len(admin.get_status(run).gaps) == 100
    assert max(sizes) < 1 << 20


def measure_stored_bytes(harness, record_type):
    return sum(len(value) for key, value in harness.store.values.items() if key.startswith(record_type.format_key()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A takeover reads the non-hits of every kept stage")
def test_takeover_reads_little_of_a_drained_stage(use_bulk_receivers):
    harness = harness_module.Harness()
    admin = harness.create_client()
    run = large_states.create_staged_run(admin, 1, wedge_size=5000)
    large_states.save_frames(admin, run, np.arange(200_000))
    admin.finish_run(run)
    large_states.commit_wedges(admin, large_states.mark_hits)
    large_states.commit_wedges(admin, lambda _: {}, "stage-0")
    harness.advance_time(harness_module.PACK_DELAY + 1)
    assert measure_stored_bytes(harness, schema.ExclusionRecord) < 2000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each failing wedge stores its own errors in etcd")
def test_takeover_reads_an_error_once_for_all_wedges(harness, admin):
    run, error = admin.create_run(wedge_size=1), random.Random(0).randbytes(limits.MAX_TEXT_LENGTH // 2).hex()
    admin.save_frames(run, range(20))
    for grant in admin.claim_wedges(20):
        admin.release_lease(grant, error)
    assert measure_stored_bytes(harness, schema.WedgeRecord) < 3 * len(error)


def test_repeated_errors_of_a_wedge_take_the_space_of_one_and_survive_a_takeover(harness, admin):
    run, traceback = admin.create_run(), random.Random(0).randbytes(500).hex()
    admin.save_frames(run, range(10))
    for index in range(15):
        admin.release_lease(admin.claim_wedge(wait_seconds=60), f"attempt {index}: {traceback}")
    assert measure_stored_bytes(harness, schema.WedgeRecord) < 2 * len(traceback)
    history = admin.wait_for_reply(control.GetWedgeHistory(run.run_id, 0))
    harness.restart_coordinator()
    assert admin.wait_for_reply(control.GetWedgeHistory(run.run_id, 0)) == history
    assert admin.get_status(run).failing_wedges[0].reason == f"attempt 14: {traceback}"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Each report makes a status classify every gap again")
def test_status_after_a_report_classifies_only_the_new_frames(harness, admin, run, monkeypatch):
    session_id, sizes, select_partitions = admin.open_session(run, Partition(0, 2)), [], bitmaps.select_partitions
    admin.report_frames(session_id, [1 << 20])
    admin.get_status(run)
    monkeypatch.setattr(harness_module, "check_invariants", lambda _: None)
    monkeypatch.setattr(
        bitmaps,
        "select_partitions",
        lambda numbers, each: sizes.append(len(numbers)) or select_partitions(numbers, each),
    )
    admin.report_frames(session_id, [(1 << 20) + 2])
    admin.get_status(run)
    assert max(sizes, default=0) < 1 << 17


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The limit of runs in a status does not count stages")
def test_status_of_the_cluster_describes_few_stages(use_bulk_receivers):
    admin = harness_module.Harness().create_client()
    for index in range(30):
        admin.save_frames(large_states.create_staged_run(admin, name=f"run-{index}"), range(10))
    assert sum(1 + len(status.stage_statuses) for status in admin.get_cluster_status().runs) <= 2 * MAX_RUN_COUNT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="One step examines and ends every sealing session")
def test_sealing_examines_few_sessions_in_one_step(use_bulk_receivers):
    harness = harness_module.Harness()
    admin = harness.create_client()
    run, sessions = admin.create_run(), harness.active_node.core.machine.sessions.active
    for index in range(600):
        admin.open_session(run, Partition(index, 600))
    admin.disconnect()
    harness.wait_until(lambda: len(sessions) < 600)
    assert sessions
