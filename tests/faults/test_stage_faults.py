"""A stage under `archive --release --keep hits`, with a killed worker, a takeover and a restore of the registry."""

import signal

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, create_frame, process_run, restore_frames, send_frames, try_deletion
from tests.faults.test_archive_files import release_run, wait_until_archived
from tests.support import get_leader_name, wait_until
from tests.support.workers import WorkerPool, list_event_kinds

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver

FRAME_COUNT = 22
HIT_FRAMES = {0: [1, 3], 1: [], 2: None, 3: [19], 4: [20]}  # By wedge index. The result of wedge 2 classifies no frame.
STAGE_FRAMES = {0: [1, 3], 2: [10, 11, 12, 13, 14], 3: [19], 4: [20]}
KEPT_FRAMES = [number for numbers in STAGE_FRAMES.values() for number in numbers]


def create_runs(client, stage_processor):
    parent = client.create_run("run", "find-hits", WEDGE_SIZE, stages=[wedgeline.Stage("index", stage_processor)])
    send_frames(parent, range(FRAME_COUNT))
    parent.finish()
    return parent, client.get_run("run.index")


def find_hits(frame_numbers):
    return HIT_FRAMES[frame_numbers[0] // WEDGE_SIZE]


def assert_stage_has_processed_the_hits(stage):
    """`scripted_processor` returns the frames of its wedge, concatenated."""
    status = stage.wait_until_complete(timeout=120)
    assert (status.watermark, status.counters) == (len(HIT_FRAMES), {"frames": len(KEPT_FRAMES)})
    results = sorted(stage.iter_results(), key=lambda result: result.wedge_index)
    assert [result.wedge_index for result in results] == list(STAGE_FRAMES)
    for result in results:
        assert result.payload == b"".join(map(create_frame, STAGE_FRAMES[result.wedge_index]))


def test_hits_of_a_stage_survive_a_killed_worker_and_a_takeover(cluster, client, archive, start_archiver, tmp_path):
    start_archiver("--release", "--keep", "hits")
    with WorkerPool(cluster, tmp_path) as pool:
        parent, stage = create_runs(client, pool.processor)
        worker = pool.start_worker(PROCESSOR_ACTION="sleep_for 600")
        worker.wait_for_events("no_work")
        assert worker.list_events("granted") == []
        process_run(client, parent, find_hits)
        wedge_index = worker.wait_for_events("granted")[0]["wedge"]
        worker.kill()
        worker.wait()
        leader_name = get_leader_name(cluster, "coordinator")
        cluster.signal_node(leader_name, signal.SIGKILL)
        wait_until(lambda: get_leader_name(cluster, "coordinator") != leader_name)
        pool.start_worker()
        assert_stage_has_processed_the_hits(stage)
        kinds = list_event_kinds(stage, wedge_index)
        assert kinds.count("granted") >= 2
        assert kinds.count("committed") == 1
    release_run(client, parent)
    for run in (stage, parent):
        wait_until_archived(run)
    assert parent.get_status().discarded_frame_count == FRAME_COUNT - len(KEPT_FRAMES)
    for run in (stage, parent):
        wait_until(lambda run=run: try_deletion(run))
        assert restore_frames(archive / run.name) == KEPT_FRAMES
