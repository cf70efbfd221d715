"""The tasks of docs/registry-loss.md, after the loss of every registry disk under a gateway's load."""

import threading
import time

import numpy as np

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.gateway import Detector, create_series, manage_gateways
from tests.support.registry_loss import (
    RELEASING_SETTINGS,
    destroy_registry,
    export_cluster,
    read_frames,
    run_releasing_archiver,
    wait_for_earlier_records,
)
from wedgeline.cluster_export.source import RecordSource
from wedgeline.cluster_export.survey import survey_receivers
from wedgeline.formats.hdf5 import h5py
from wedgeline.protocol.records import count_overlaps
from wedgeline.protocol.tables import get_numbers

# Nothing is released without a registry, so all the images must fit on the receivers. The series never ends.
RELEASE_FRAME_COUNT = 620  # They fill the receivers by more than half.
SENT_FRAME_COUNT = 850


def list_frames_with_two_copies(cluster, run):
    """A sender acknowledges no other frame, unless that frame is released by now."""
    with RecordSource(cluster.config, run.registry.registry_id, survey_receivers(cluster.config)) as source:
        source.list_collections()
        copies = np.concatenate(list(source.iter_copies(run.info.frame_set_id)))
    copies = copies[copies["origin"] >> 32 > 0]
    return count_overlaps(get_numbers(copies[copies["receiver_index"] == index]) for index in range(3))[1]


def test_every_acknowledged_frame_returns_with_its_name_mask_and_geometry(create_cluster, tmp_path):
    cluster = create_cluster(receiver_settings=RELEASING_SETTINGS | {"capacity": "48MiB"})
    archive_path, is_stopped = tmp_path / "archive", threading.Event()
    series = create_series(2 * SENT_FRAME_COUNT, shape=(128, 256), compression=None)

    def send_images():
        for image_id in range(RELEASE_FRAME_COUNT, SENT_FRAME_COUNT):
            detector.send_images(series, [image_id])
            # The later images are spaced so that they outlast the reset.
            if is_stopped.wait(0.02 if image_id < RELEASE_FRAME_COUNT + 60 else 0.5):
                return

    with (
        Detector() as detector,
        manage_gateways(tmp_path) as start_gateway,
        run_releasing_archiver(cluster, archive_path),
        wedgeline.connect(cluster.config_path) as client,
    ):
        gateway = start_gateway(cluster, detector.endpoint, "--wedge-size", 20)
        detector.send_messages(series.encode_start())
        detector.send_images(series, range(RELEASE_FRAME_COUNT))
        (run,) = wait_until(lambda: gateway.list_runs(client))
        wait_until(lambda: run.get_status().released_frame_count)
        wait_until(lambda: run.get_status().saved_frame_count == RELEASE_FRAME_COUNT)
        (thread := threading.Thread(target=send_images)).start()
        try:
            destroy_registry(cluster)
            wait_until(lambda: list_frames_with_two_copies(cluster, run).max() > RELEASE_FRAME_COUNT + 30)
            acknowledged_frames = list_frames_with_two_copies(cluster, run)
            cluster.start_registry_nodes()
            reset_time = time.monotonic()
            run_cli("registry", "reset", "--force", cluster=cluster)
            assert thread.is_alive(), "the detector must still be sending at the end of the reset"
        finally:
            is_stopped.set()
            thread.join()
    with (
        wedgeline.connect(cluster.config_path) as client,
        client.create_run("next", None).open_sender(timeout=60) as sender,
    ):
        sender.send_frame(0, b"frame").result()
        assert time.monotonic() - reset_time < 60
    wait_for_earlier_records(cluster, True)

    report = export_cluster(cluster, archive_path, expected_status=None)
    assert (report["problems"], report["runs"][run.name]["is_frame_count_uncertain"]) == ([], True)
    frames = read_frames(archive_path / run.name)
    assert frames.keys() >= {*range(RELEASE_FRAME_COUNT), *acknowledged_frames}
    assert frames == {number: series.encode_image(number) for number in frames}
    with h5py.File(archive_path / run.name / f"{run.name}_master.h5") as master:
        detector_group = master["entry/instrument/detector"]
        np.testing.assert_array_equal(detector_group["pixel_mask"], series.pixel_mask)
        assert (detector_group["beam_center_x"][()], detector_group["beam_center_y"][()]) == (128, 64)
        for number in (0, acknowledged_frames.max()):
            np.testing.assert_array_equal(master["entry/data/data"][number], series.compute_image(number))

    run_cli("cluster", "purge", archive_path, cluster=cluster)
    wait_for_earlier_records(cluster, False)
    with wedgeline.connect(cluster.config_path) as client, run_releasing_archiver(cluster, archive_path):
        run_cli("run", "import", archive_path / run.name, "--name", "imported", cluster=cluster)
        imported = client.get_run("imported")
        assert {frame.number: frame.payload for frame in imported.iter_frames(frames)} == frames
        assert imported.attachments["start.cbor"] == series.encode_start()
        assert imported.get_status().is_frame_count_uncertain
    assert read_frames(archive_path / run.name) == frames
