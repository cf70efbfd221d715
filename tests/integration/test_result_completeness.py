"""A result makes frames non-hits only if it accounts for every frame of its wedge."""

import json
import shlex

import pytest

from tests.support import wait_until
from tests.support.workers import WorkerPool

NO_COMMIT_DELAY_EXPIRY = "import wedgeline.worker.settings as settings; settings.COMMIT_DELAY = 3600.0"


@pytest.fixture
def pool(shared_cluster, tmp_path):
    with WorkerPool(shared_cluster, tmp_path) as pool:
        yield pool


def create_report_command(**report):
    return shlex.join(["sh", "-c", 'printf %s "$0" > "$1"', json.dumps(report)]) + " {report}"


def wait_for_result(run):
    run.wait_until_complete(120)
    result = run.get_result(0)
    return result.hit_frames, result.is_complete


def test_declared_result_is_complete_and_is_committed_without_the_delay(pool, tmp_path):
    (tmp_path / "sitecustomize.py").write_text(NO_COMMIT_DELAY_EXPIRY)
    run = pool.create_run(1)
    command = create_report_command(hit_frames=[1], processed_frames=[0, 1])
    pool.start_worker("--command", command, "--scratch", tmp_path, PYTHONPATH=str(tmp_path))
    assert wait_for_result(run) == ([1], True)


def test_undeclared_result_of_a_program_is_incomplete_and_the_worker_warns(pool, tmp_path):
    run = pool.create_run(1)
    worker = pool.start_worker("--command", create_report_command(hit_frames=[1]), "--scratch", tmp_path)
    assert wait_for_result(run) == ([1], False)
    assert "processed_frames" in worker.wait_for_events("unverified")[0]["reason"]


@pytest.mark.parametrize(
    ("processed_frames", "message"),
    [([0], "lacks frames 1"), ([], "lacks frames 0-1"), ([0, 1, 2], "has 2, expected"), ([-1], "is invalid")],
)
def test_result_that_declares_other_frames_is_refused(pool, tmp_path, processed_frames, message):
    run = pool.create_run(1)
    command = create_report_command(hit_frames=[], processed_frames=processed_frames)
    pool.start_worker("--command", command, "--scratch", tmp_path)
    assert f"processed_frames {message}" in wait_until(lambda: run.get_status().failing_wedges)[0].reason
    assert run.get_result(0) is None


@pytest.mark.parametrize(
    ("steps", "is_complete"),
    [
        ("read_all", True),
        ("read_first", False),
        ("read_nothing", True),
        ("read_first,declare", True),
        ("read_all,start_program", False),
        ("read_all,start_program,declare", True),
    ],
)
def test_completeness_of_a_python_processor(pool, steps, is_complete):
    run = pool.create_run(1, {0: f"mark_first_frame {steps}"})
    pool.start_worker()
    assert wait_for_result(run) == ([0], is_complete)
    assert run.get_status().undeclared_wedge_count == (is_complete and "declare" not in steps)


def test_processor_that_reads_no_frame_selects_only_in_a_wedge_where_it_names_a_hit(pool):
    """Without a hit, the same calls are those of a hit finder that has returned after an error in its set-up."""
    run = pool.create_run(2, {0: "mark_first_frame read_nothing", 1: "mark_no_frame"})
    pool.start_worker()
    run.wait_until_complete(120)
    assert [run.get_result(index).is_complete for index in range(2)] == [True, False]
    with pytest.warns(match="wedge"):
        hits = run.reprocess(f"{run.name}-hits", f"{run.name}-hits", wedge_size=4, hits_only=True)
    assert list(pool.client.claim_wedge(hits.name, 60).frame_numbers) == [0, 2, 3]
