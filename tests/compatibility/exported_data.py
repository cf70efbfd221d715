"""The export directories that each version wrote. `python -m tests.compatibility` adds that of the present one.

A fixture is the export of a run named `released`: ten images with two channels, in wedges of four. All but the oldest
also have the results. From version 0.2.0 on, `EXCLUDED_FRAME` is excluded and the images' metadata is exported.
"""

import tarfile
import tempfile
from pathlib import Path

import wedgeline
from tests.compatibility.stored_data import commit_wedges, create_cluster, remove_owner
from tests.support import run_cli
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.synthetic.stream_v2 import SyntheticSeries

ARCHIVE_DIRECTORY = Path(__file__).with_name("exports")
RESULTS_FILE = "results.bin"
EXCLUDED_FRAME = 6


def write_export(cluster, directory):
    series = SyntheticSeries(10, (32, 48), channels=("threshold_1", "threshold_2"))
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("released", "none", 4, attachments={START_ATTACHMENT: series.encode_start()})
        with run.open_sender() as sender:
            sender.send_frames(0, [series.encode_image(number, user_data={"pulse_id": number}) for number in range(10)])
        run.finish()
        run.exclude_frames([EXCLUDED_FRAME], "ice ring")
        commit_wedges(client, run, 3)
    run_cli("export", "frames", run.name, directory, cluster=cluster)
    run_cli("export", "results", run.name, directory / RESULTS_FILE, cluster=cluster)


def write_archive(path):
    with tempfile.TemporaryDirectory() as directory, create_cluster(directory, pack_delay="1h") as cluster:
        write_export(cluster, cluster.directory / "export")
        with tarfile.open(path, "x:xz") as archive:
            archive.add(cluster.directory / "export", ".", filter=remove_owner)
