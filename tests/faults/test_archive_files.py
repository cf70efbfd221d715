"""The files of `wedgeline archive` on a real cluster: identity, independence, losses, generations and adoption."""

import contextlib
import os
import secrets
import shutil
import subprocess

import h5py
import numpy as np
import pytest

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, create_run, find_warning, restore_frames, send_frames
from tests.support import WEDGELINE_COMMAND, find_paths, run_cli, wait_until
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver

SHAPE = (6, 8)


def create_image_format(distance=0.08):
    geometry = wedgeline.Geometry(
        wavelength=1.3, distance=distance, pixel_size=75e-6, sensor_thickness=320e-6, beam_center=(4, 3)
    )
    return wedgeline.ImageFormat(SHAPE, "uint16", geometry=geometry)


def send_images(run, numbers, first_value=0):
    """Every pixel of image n has the value `first_value` + n."""
    with run.open_sender() as sender:
        for number in numbers:
            metadata = {"pulse_id": 9000 + number, "laser_on": number % 2 == 1}
            sender.send_image(number, np.full(SHAPE, first_value + number, "uint16"), metadata)


def create_image_run(client, name, frame_count=12, first_value=0):
    run = client.create_run(name, "processor", WEDGE_SIZE, image_format=create_image_format())
    send_images(run, range(frame_count), first_value)
    run.finish()
    return run


def commit_wedges(client, run, hit_frames=None):
    while run.get_status().backlog_wedge_count:
        lease = client.claim_wedge(run.processor, timeout=60, lease_duration=600)
        hits = hit_frames and set(hit_frames).intersection(lease.frame_numbers)
        lease.commit(b"%d;" % lease.wedge_index, hit_frames=hits)
    return run


def read_values(path, dataset_path="/entry/data/data"):
    with h5py.File(path, locking=False) as file:
        values = file[dataset_path][()]
    return (values[:, 0, 0] if values.ndim == 3 else values).tolist()


def wait_until_archived(run):
    wait_until(lambda: run.get_status().is_archived, description=f"is_archived of {run.name}")


def release_run(client, run):
    """Fill the receivers with later frames until `run` has left them. Each released run is older than the filler."""
    filler = client.create_run(f"filler-{secrets.token_hex(4)}", None, WEDGE_SIZE)
    send_frames(filler, range(60))
    wait_until(lambda: (status := run.get_status()).released_frame_count == status.saved_frame_count)
    filler.delete(force=True)


def is_on_receiver(client, run, number):
    def raise_missing(_):
        raise LookupError

    reply = client.registry.call(control.GetFrameTable(run.info.run_id, number, 1), control.FrameTable)
    arguments = run.info.frame_set_id, None, reply.table, reply.stripe_size, run.info.primaries
    with contextlib.suppress(LookupError):
        return bool(list(client.records.iter_records(*arguments, check_missing=raise_missing)))
    return False


def stop_archiver(client, archiver):
    archiver.terminate()
    archiver.wait()
    wait_until(lambda: not client.get_status().archive.slot_count)


def test_marker_of_another_archive_is_refused(client, archive, start_archiver):
    archiver = start_archiver("--release")
    wait_until(lambda: client.get_status().archive)
    stop_archiver(client, archiver)
    unmounted = archive.rename(archive.with_name("unmounted"))
    archive.mkdir()
    (archive / MARKER_NAME).write_text("the id of an earlier beam time\n")
    start_archiver("--release")
    run = create_run(client, "run", 60)
    wait_until(lambda: "has the marker of another archive" in find_warning(client))
    assert (os.listdir(archive), run.get_status().archived_frame_count) == ([MARKER_NAME], 0)
    shutil.rmtree(archive)
    unmounted.rename(archive)
    wait_until_archived(run)
    assert restore_frames(archive / "run") == list(range(60))


def test_moved_archive_is_read_at_its_new_path(cluster, client, archive, start_archiver):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    stop_archiver(client, archiver)
    moved = archive.rename(archive.with_name("moved"))
    with pytest.raises(wedgeline.UnavailableError, match="does not exist"):
        run.read_frame(0)
    run_cli("verify", "run", cluster=cluster, expected_status=1)
    run_cli("export", "frames", "run", archive / "run", "--jobs", 1, cluster=cluster, expected_status=1)
    assert run.get_status().lost_frame_count == 0, "a host without the mount reported a loss"
    shutil.rmtree(archive)
    start_archiver("--release", directory=moved)
    wait_until(lambda: client.get_status().archive.directory == str(moved))
    assert [frame.to_array()[0, 0] for frame in run.iter_frames(range(12))] == list(range(12))


@pytest.mark.parametrize("wedge_size", [WEDGE_SIZE, 3])
def test_directory_of_a_reprocessed_run_is_whole_by_itself(client, archive, start_archiver, wedge_size):
    start_archiver("--release", "--keep", "hits")
    original = commit_wedges(client, create_image_run(client, "run"), [1])
    wait_until_archived(original)
    attachments = {"start.cbor": create_image_format(0.066).encode_start()}
    run = original.reprocess("corrected", wedge_size=wedge_size, attachments=attachments)
    original.delete(force=True)
    commit_wedges(client, run, [1, 2, 7, 11])
    release_run(client, run)
    wait_until_archived(run)
    shutil.rmtree(archive / "run")
    wait_until_archived(commit_wedges(client, create_image_run(client, "run", first_value=500)))

    hits, directory = [1, 2, 7, 11], archive / "corrected"
    assert [frame.to_array()[0, 0] for frame in run.iter_frames(range(12))] == hits
    assert read_values(directory / "corrected_master.h5") == [n if n in hits else 65535 for n in range(12)]
    for number in hits:
        wedge_index, image_index = divmod(number, WEDGE_SIZE)
        for name in ("run", "corrected"):  # Results name the first.
            assert read_values(directory / f"{name}_data_{wedge_index:06d}.h5")[image_index] == number
    for path in directory.glob("corrected_*.h5"):
        assert read_values(path, "/entry/instrument/detector/distance") == 0.066
    assert not [path for path in find_paths(archive, "**") if path.is_symlink()]


def test_metadata_of_non_hits_survives_their_release_a_rewrite_and_an_export(cluster, client, archive, start_archiver):
    start_archiver("--release", "--keep", "hits")
    run = client.create_run("run", "processor", WEDGE_SIZE, image_format=create_image_format())
    send_images(run, set(range(12)) - {3})
    run.finish()
    run.exclude_gaps("not delivered")
    release_run(client, commit_wedges(client, run, [1]))
    send_images(run, [3])
    wait_until_archived(run)
    assert run.get_discarded_frames() == [0, 2, *range(4, 12)]
    run_cli("export", "frames", "run", archive.with_name("export"), "--jobs", 1, cluster=cluster)
    for directory in (archive / "run", archive.with_name("export")):
        assert read_values(directory / "run_master.h5", "/entry/metadata/pulse_id") == list(range(9000, 9012))
        assert read_values(directory / "run_master.h5", "/entry/metadata/laser_on") == [0, 1] * 6
        assert read_values(directory / "run_data_000001.h5", "/entry/metadata/pulse_id") == list(range(9005, 9010))


@pytest.mark.parametrize("reader", ["read_frame", "verify", "export", "worker", "scrub"])
def test_any_reader_reports_a_lost_file(cluster, client, archive, start_archiver, reader, tmp_path):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    wait_until_archived(run)
    if reader != "scrub":
        stop_archiver(client, archiver)
    path = archive / "run" / "run_data_000001.h5"
    path.rename(tmp_path / "lost")
    if reader == "read_frame":
        with pytest.raises(wedgeline.UnavailableError, match="does not exist"):
            list(run.iter_frames(range(12)))
    elif reader == "worker":
        (tmp_path / "reader.py").write_text("def read(wedge):\n    return bytes(len(list(wedge.iter_frames())))\n")
        run.reprocess("again", "reader:read")
        command = [*WEDGELINE_COMMAND, "worker", "--processor", "reader:read", "--cluster", cluster.config_path]
        with subprocess.Popen(command, cwd=tmp_path) as worker, contextlib.ExitStack() as stack:
            stack.callback(worker.terminate)
            wait_until(lambda: client.get_run("again").get_status().failing_wedge_count)
    elif reader != "scrub":
        arguments = ("verify", "run") if reader == "verify" else ("export", "frames", "run", tmp_path / "export")
        run_cli(*arguments, cluster=cluster, expected_status=1)
    status = wait_until(lambda: (status := run.get_status()).lost_frame_count and status)
    assert [(gap.first_frame, gap.last_frame) for gap in status.lost_frames] == [(5, 9)]
    assert (status.is_archived, client.get_status().health) == (False, "critical")

    (tmp_path / "lost").rename(path)
    if reader != "scrub":
        arguments = ("export", "frames", "run", path.parent) if reader == "export" else ("verify", "run")
        run_cli(*arguments, cluster=cluster)
    wait_until(lambda: not run.get_status().lost_frame_count)


def test_replaced_or_removed_derived_files_are_written_again(client, archive, start_archiver):
    start_archiver()
    run, master_path = create_image_run(client, "run"), archive / "run" / "run_master.h5"
    wait_until(lambda: run.get_status().is_exported)
    assert not run.get_status().is_archived, "archived before its results"
    results_path, old_master = archive / "run" / "run_results.bin", master_path.read_bytes()
    run.exclude_frames([3], "a bad shot")
    wait_until_archived(commit_wedges(client, run))
    results_path.write_bytes(b"0;1;?;")
    master_path.with_name("old").write_bytes(old_master)
    master_path.with_name("old").replace(master_path)
    wait_until(lambda: results_path.read_bytes() == b"0;1;2;")
    wait_until(lambda: read_values(master_path, "/entry/frames/excluded") == [(3, 3, b"a bad shot")])
