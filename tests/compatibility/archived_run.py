"""The run `images` of the stored-data fixtures since version 0.2.0.

Wedges 0 and 1 have results, and `archive --release --keep hits` has dropped their frames. Wedge 2 waits in a pause.
Since version 0.3.0 its frames are released too.
"""

import contextlib
import shutil
import subprocess

import numpy as np

import wedgeline
from tests.support import WEDGELINE_COMMAND, find_paths, wait_until

ARCHIVE_NAME = "archive"
PIXEL_MASK = np.eye(16, 24, dtype=np.uint32)
GEOMETRY = wedgeline.Geometry(
    wavelength=1.3, distance=0.12, pixel_size=75e-6, sensor_thickness=320e-6, beam_center=(12, 8)
)
EXCLUDED_FRAME = 5  # Never sent.
HIT_FRAMES = [[1, 3], [7]]
DISCARDED_FRAMES = [0, 2, 4, 6]


def create_image(number):
    return np.arange(PIXEL_MASK.size, dtype=np.uint16).reshape(PIXEL_MASK.shape) + number


@contextlib.contextmanager
def run_archiver(cluster, kept_frames="hits", name=ARCHIVE_NAME):
    options = "--release", "--keep", kept_frames, "--slots", "1", "--cluster", cluster.config_path
    with subprocess.Popen([*WEDGELINE_COMMAND, "archive", cluster.directory / name, *options]) as process:
        try:
            yield
        finally:
            process.terminate()


def write_archived_run(cluster, client):
    image_format = wedgeline.ImageFormat(PIXEL_MASK.shape, "uint16", pixel_mask=PIXEL_MASK, geometry=GEOMETRY)
    run = client.create_run("images", "images", 4, image_format=image_format)
    with run.open_sender() as sender:
        for number in sorted(set(range(12)) - {EXCLUDED_FRAME}):
            sender.send_image(number, create_image(number), {"pulse_id": number})
    run.finish()
    run.exclude_frames([EXCLUDED_FRAME], "not delivered")
    for _ in HIT_FRAMES:
        lease = client.claim_wedge(run.processor, timeout=60, worker_id="worker")
        lease.commit(b"result %d" % lease.wedge_index, hit_frames=HIT_FRAMES[lease.wedge_index])
    run.pause()

    filler_run = client.create_run("filler", "filler")  # Frames are released only from receivers over half full.
    with filler_run.open_sender() as sender:
        sender.send_frames(0, [bytes(5 << 20)] * 15)
    with run_archiver(cluster):
        wait_until(lambda: run.get_status().released_frame_count == 11)
        wait_until(lambda: len({path.parent for path in find_paths(cluster.directory, "**/*.dropped")}) >= 2)
        wait_until((cluster.directory / ARCHIVE_NAME / "images/images_master.h5").exists)
    filler_run.delete(force=True)
    shutil.rmtree(cluster.directory / ARCHIVE_NAME / filler_run.name, ignore_errors=True)
