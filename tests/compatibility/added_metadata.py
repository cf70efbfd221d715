"""A cluster with a grouped run that has added metadata from two calls, and an export of that run."""

from pathlib import Path

from tests.compatibility.stored_data import WEDGE_SIZE, create_frame
from tests.support import run_cli, wait_until

FIXTURE_DIRECTORY = Path(__file__).with_name("metadata_archives")
RUN_NAME = "timed"
COLUMNS = {"laser_on": [True, False, True, None], "delay": [0.5, None, 10, None], "sample": ["007"] * 4}


def write_run(cluster, client):
    run = client.create_run(RUN_NAME, RUN_NAME, WEDGE_SIZE, group_by=["laser_on", "delay"])
    with run.open_sender() as sender:
        for number in range(WEDGE_SIZE):
            sender.send_frame(number, create_frame(RUN_NAME, number))
    run.finish()
    lease = client.claim_wedge(RUN_NAME, timeout=60, worker_id="worker")
    lease.commit(b"result", hit_frames=[0, 3], crystal_counts={3: 2})
    for start in (0, 2):
        run.add_frame_metadata(start, {key: column[start : start + 2] for key, column in COLUMNS.items()})
    run_cli("export", "frames", run.name, cluster.directory / "export", cluster=cluster)
    wait_until(lambda: (status := run.get_status()).is_packed and not status.are_groups_lagging)
