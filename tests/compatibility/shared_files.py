"""A cluster whose runs share wedge files, and all of whose frames are released. Its fixtures start with version 0.3.3.

| Run | Directories |
|---|---|
| `early` | `earlier/early` has its frames. `archive/early` was written after a change of the archive's directory |
| `original` | `archive/original`, and `export` |
| `corrected` | Reprocesses `original` with another distance and wedge size. `archive/corrected`, and `export` |
| `orphan` | Reprocesses a deleted run, whose directory is removed. `archive/orphan`, and `export` |
| `staged`, `staged.index` | A run of which only the hits are kept, and its stage. Each has a directory in `archive` |
"""

import shutil
from pathlib import Path

import wedgeline
from tests.compatibility import archived_run, linked_runs, stored_data
from tests.compatibility.linked_runs import CORRECTED_DISTANCE, FRAME_COUNT, complete_run, create_image_format
from tests.support import run_cli, wait_until

FIXTURE_DIRECTORY = Path(__file__).with_name("shared_archives")
FIRST_VALUES = {"early": 0, "original": 100, "corrected": 100, "orphan": 200, "staged": 300, "staged.index": 300}
EXPORTED_NAMES = ("original", "corrected", "orphan")
HIT_FRAMES = [1, 2, 9]  # Of `staged`. Its wedge 1 has only stubs.


def write_staged_run(client):
    stages, image_format = [wedgeline.Stage("index", "indexer")], create_image_format()
    run = client.create_run("staged", "finder", stored_data.WEDGE_SIZE, image_format=image_format, stages=stages)
    with run.open_sender() as sender:
        for number in range(FRAME_COUNT):
            sender.send_image(number, archived_run.create_image(FIRST_VALUES[run.name] + number), {"pulse_id": number})
    run.finish()
    for processor, name, wedge_count in (("finder", run.name, 3), ("indexer", "staged.index", 2)):
        for _ in range(wedge_count):
            lease = client.claim_wedge(processor, timeout=60, worker_id="worker")
            hit_frames = [number for number in lease.frame_numbers if number in HIT_FRAMES]
            lease.commit(stored_data.create_result(name, lease.wedge_index), hit_frames=hit_frames)


def release_runs(cluster, client, kept_frames, directory_name):
    runs = client.list_runs()
    filler_run = client.create_run("filler", "filler")  # Frames are released only from receivers over half full.
    with filler_run.open_sender() as sender:
        sender.send_frames(0, [bytes(5 << 20)] * 15)
    with archived_run.run_archiver(cluster, kept_frames, directory_name):
        for run in runs:
            wait_until((cluster.directory / directory_name / run.name / f"{run.name}_results.bin").exists)
            wait_until(lambda run=run: run.get_status().is_archived)
            wait_until(lambda run=run: run.get_status().released_frame_count == FRAME_COUNT)
        wait_until(lambda: all(run.get_status().is_archived for run in runs))
    wait_until(lambda: not client.get_status().archive.slot_count)
    filler_run.delete(force=True)
    shutil.rmtree(cluster.directory / directory_name / filler_run.name, ignore_errors=True)
    wait_until(lambda: sum(receiver.health.used_bytes for receiver in client.get_status().receivers) < 20 << 20)


def write_runs(cluster, client):
    linked_runs.write_run(client, "early", FIRST_VALUES["early"])
    release_runs(cluster, client, "all", "earlier")
    original = linked_runs.write_run(client, "original", FIRST_VALUES["original"])
    attachments = {"start.cbor": create_image_format(CORRECTED_DISTANCE).encode_start()}
    complete_run(client, original.reprocess("corrected", "corrected", wedge_size=3, attachments=attachments))
    deleted = linked_runs.write_run(client, "deleted", FIRST_VALUES["orphan"])
    complete_run(client, deleted.reprocess("orphan", "orphan"))
    write_staged_run(client)
    release_runs(cluster, client, "hits", archived_run.ARCHIVE_NAME)
    deleted.delete()
    shutil.rmtree(cluster.directory / archived_run.ARCHIVE_NAME / deleted.name)
    for name in EXPORTED_NAMES:
        run_cli("export", "frames", name, cluster.directory / "export", "--jobs", 1, cluster=cluster)
        run_cli("export", "results", name, cluster.directory / "export" / f"{name}_results.bin", cluster=cluster)
