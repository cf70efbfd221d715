"""The archive of version 0.2.0 for reprocessed runs, all of whose frames are released.

`python -m tests.compatibility.linked_runs` wrote `FIXTURE_PATH`, with that version installed.

| Run | Its directory |
|---|---|
| `original` | Wedge files |
| `corrected` | Symbolic links to those of `original`, although it has another geometry |
| `orphan` | Symbolic links to those of a run that is deleted |
| `resized` | Wedge files of its own name and wedge size, because its original was deleted before it was archived |
"""

import shutil
from pathlib import Path

import wedgeline
from tests.compatibility import archived_run, stored_data
from tests.support import wait_until

FIXTURE_PATH = Path(__file__).with_name("linked_archives") / "0.2.0.tar.xz"
FRAME_COUNT = 10
FIRST_VALUES = {"original": 100, "corrected": 100, "orphan": 200, "resized": 300}  # Of the images, by run name.
CORRECTED_DISTANCE = 0.066


def create_image_format(distance=0.08):
    geometry = wedgeline.Geometry(
        wavelength=1.3, distance=distance, pixel_size=75e-6, sensor_thickness=320e-6, beam_center=(12, 8)
    )
    return wedgeline.ImageFormat(archived_run.PIXEL_MASK.shape, "uint16", geometry=geometry)


def complete_run(client, run):
    stored_data.commit_wedges(client, run, -(-FRAME_COUNT // run.wedge_size))
    return run


def write_run(client, name, first_value):
    run = client.create_run(name, name, stored_data.WEDGE_SIZE, image_format=create_image_format())
    with run.open_sender() as sender:
        for number in range(FRAME_COUNT):
            sender.send_image(number, archived_run.create_image(first_value + number))
    run.finish()
    return complete_run(client, run)


def write_runs(cluster, client):
    directory = cluster.directory / archived_run.ARCHIVE_NAME
    source = write_run(client, "source", FIRST_VALUES["resized"])
    complete_run(client, source.reprocess("resized", "resized", wedge_size=3))
    source.delete(force=True)
    attachments = {"start.cbor": create_image_format(CORRECTED_DISTANCE).encode_start()}
    original = write_run(client, "original", FIRST_VALUES["original"])
    complete_run(client, original.reprocess("corrected", "corrected", attachments=attachments))
    deleted = write_run(client, "deleted", FIRST_VALUES["orphan"])
    complete_run(client, deleted.reprocess("orphan", "orphan"))

    filler_run = client.create_run("filler", "filler")  # Frames are released only from receivers over half full.
    with filler_run.open_sender() as sender:
        sender.send_frames(0, [bytes(5 << 20)] * 15)
    with archived_run.run_archiver(cluster, "all"):
        for name in FIRST_VALUES:
            wait_until(lambda name=name: client.get_run(name).get_status().released_frame_count == FRAME_COUNT)
            wait_until(lambda name=name: len(list(directory.glob(f"{name}/*.h5"))) >= 4)
        wait_until(lambda: not list(directory.rglob("*.partial")))
        deleted.delete()
    filler_run.delete(force=True)
    shutil.rmtree(directory / filler_run.name, ignore_errors=True)
    wait_until(lambda: sum(receiver.health.used_bytes for receiver in client.get_status().receivers) < 20 << 20)


if __name__ == "__main__":
    FIXTURE_PATH.parent.mkdir(exist_ok=True)
    stored_data.write_archive(FIXTURE_PATH, write_runs)
