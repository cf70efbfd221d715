"""`wedgeline archive` together with other features: copies of the archive, discards, exports and losses."""

import json
import shutil
import signal

import pytest

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive import create_frame, create_run, send_frames, try_deletion
from tests.faults.test_archive_files import (
    commit_wedges,
    create_image_run,
    read_values,
    release_run,
    stop_archiver,
    wait_until_archived,
)
from tests.support import run_cli, wait_until
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


def list_released_objects(client, run):
    return client.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects).objects


def test_small_results_stay_readable_without_the_archive(client, archive, start_archiver):
    start_archiver("--release")
    run = client.create_run("run", "processor", 100, attachments={"cell": b"P 1"})
    with run.open_sender() as sender:  # The open sender's wedge is not released, so space stays short.
        for number in range(60):
            sender.send_frame(number, create_frame(number))
        wait_until(lambda: client.get_status().archive and client.get_status().archive.is_release_due)
        small_run = commit_wedges(client, create_image_run(client, "small"))
        wait_until_archived(small_run)
        assert list_released_objects(client, small_run) == []


def test_lost_files_cost_a_reader_only_their_frames(client, archive, start_archiver):
    start_archiver("--release")
    run = commit_wedges(client, create_image_run(client, "run", 22))
    release_run(client, run)
    for wedge_index in (1, 3):
        (archive / "run" / f"run_data_{wedge_index:06d}.h5").unlink()
    numbers = []
    with pytest.raises(wedgeline.UnavailableError, match=r"run_data_000001\.h5 does not exist"):
        numbers.extend(frame.number for frame in run.iter_frames(range(22)))
    assert numbers == [*range(5), *range(10, 15), 20, 21]


def test_frames_that_the_receivers_have_lost_are_read_from_the_archive(cluster, client, start_archiver):
    start_archiver()
    run = create_run(client, "run", 10)
    wait_until_archived(run)
    receivers = [node for node in cluster.get_nodes() if node.name.startswith("receiver")]
    for node in receivers:
        cluster.signal_node(node.name, signal.SIGKILL)
    wait_until(lambda: not any(node.pid for node in cluster.get_nodes() if node.name.startswith("receiver")))
    for node in receivers:
        shutil.rmtree(node.data_directory)
        node.data_directory.mkdir()
        cluster.start_node(node.name)
    wait_until(lambda: all(receiver.is_up for receiver in client.get_status().receivers))
    wait_until(lambda: client.get_status().archive_only_frame_count == 10)
    assert run.get_status().lost_frames == []
    assert [frame.payload for frame in run.iter_frames(range(10))] == list(map(create_frame, range(10)))


def test_file_without_a_hit_is_written_again_or_reported_as_lost(cluster, client, archive, start_archiver, tmp_path):
    archiver = start_archiver("--release", "--keep", "hits")
    run, path = commit_wedges(client, create_image_run(client, "run"), [1]), archive / "run" / "run_data_000001.h5"
    wait_until_archived(run)
    path.unlink()
    shutil.rmtree(archive / "run/data/run_data_000001")
    wait_until(path.exists)
    assert read_values(path, "/entry/metadata/pulse_id") == list(range(9005, 9010))

    release_run(client, run)
    wait_until_archived(run)
    run_cli("verify", "run", cluster=cluster)
    stop_archiver(client, archiver)
    (path,) = archive.glob("run/data/run_data_000001/*.h5")
    path.rename(tmp_path / "lost")
    start_archiver("--release", "--keep", "hits")
    report = json.loads(run_cli("verify", "run", "--json", cluster=cluster, expected_status=1).stdout)
    assert (report["lost_metadata_frames"], report["lost_frames"]) == ([[5, 9]], [])
    wait_until(lambda: client.get_status().health == "critical")
    assert not run.get_status().is_archived
    (tmp_path / "lost").rename(path)
    wait_until_archived(run)


def test_run_is_not_archived_by_a_directory_that_was_replaced(cluster, client, archive, start_archiver):
    archiver, run = start_archiver(), create_run(client, "run", 20)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    shutil.rmtree(archive)
    start_archiver(directory=(replacement := archive.with_name("replacement")))
    wait_until(lambda: client.get_status().archive.directory == str(replacement))
    wait_until_archived(run)
    assert len(list(replacement.glob("run/*.h5"))) == 5


def test_copy_of_the_archive_is_refused_beside_it_and_completed_after_it(cluster, client, archive, start_archiver):
    archiver, run = start_archiver(), create_run(client, "run", 20)
    wait_until_archived(run)
    copy = shutil.copytree(archive, archive.with_name("copy"), ignore=shutil.ignore_patterns("*_000002.h5"))
    assert "stop them first" in run_cli("archive", copy, cluster=cluster, expected_status=1).stderr
    stop_archiver(client, archiver)
    start_archiver(directory=copy)
    wait_until(lambda: client.get_status().archive.directory == str(copy))
    wait_until_archived(run)
    assert (copy / "run" / "run_data_000002.h5").exists()


def test_original_is_not_deleted_while_only_its_directory_has_shared_frames(cluster, client, archive, start_archiver):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    run_cli("archive", archive, "--forget", cluster=cluster)
    second = run.reprocess("second")
    with pytest.raises(wedgeline.PreconditionError, match="only its archive directory holds frames 0-11"):
        run.delete()
    start_archiver()
    wait_until(lambda: try_deletion(run))
    shutil.rmtree(archive / "run")
    assert [frame.to_array()[0, 0] for frame in second.iter_frames(range(12))] == list(range(12))
    with pytest.raises(wedgeline.RunExistsError, match="keep the geometry of the first run named run"):
        second.reprocess("run")


def test_hung_workers_stop_no_acquisition_and_can_still_read_their_wedges(client, start_archiver):
    start_archiver("--release")
    run, leases = client.create_run("run", "processor", 10), []
    with run.open_sender() as sender:
        for number in range(150):
            sender.send_frame(number, create_frame(number)).result(120)
            if number % 10 == 9:
                leases.append(client.claim_wedge("processor", timeout=60, lease_duration=600))
    for lease in leases:
        assert [frame.payload for frame in lease.iter_frames()] == list(map(create_frame, lease.frame_numbers))


def test_run_whose_directory_is_unusable_stops_no_other_run(client, archive, start_archiver):
    (archive / "blocked" / "blocked_run.json").mkdir(parents=True)
    (archive / "run").write_text("a user's notes")
    blocked_run = client.create_run("blocked", None, 1)
    with blocked_run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 1000)
    start_archiver("--release")
    send_frames(run := client.create_run("run", None, 5), range(150))
    run.finish()
    wait_until_archived(run)
    assert "blocked_run.json" in client.get_status().archive.error


def test_earlier_archive_is_scrubbed(client, archive, start_archiver, tmp_path):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    start_archiver(directory=archive.with_name("next"))
    wait_until(archive.with_name("next").joinpath("run", "run_master.h5").exists)
    wait_until_archived(run)
    (archive / MARKER_NAME).rename(tmp_path / "marker")
    wait_until(lambda: f"no archiver can read {archive / 'run'}" in str(client.get_status().problems))
    assert (run.get_status().is_archived, run.get_status().lost_frame_count) == (False, 0)
    (tmp_path / "marker").rename(archive / MARKER_NAME)
    wait_until_archived(run)
    (archive / "run" / "run_data_000001.h5").unlink()
    wait_until(lambda: run.get_status().lost_frame_count == 5)
    assert (run.get_status().is_archived, client.get_status().health) == (False, "critical")


def test_archiver_without_the_marker_reports_a_conflict_before_any_job(client, archive, start_archiver):
    archiver = start_archiver("--release")
    wait_until(lambda: client.get_status().archive)
    stop_archiver(client, archiver)
    marker_path = (archive / MARKER_NAME).rename(archive / "marker")
    start_archiver("--release")
    wait_until(lambda: "Nothing is released until that archiver sees the marker" in client.get_status().summary)
    marker_path.rename(archive / MARKER_NAME)
    wait_until(lambda: client.get_status().health == "ok")


def test_scrub_replaces_damaged_pixels_of_an_unreleased_file(client, archive, start_archiver):
    start_archiver()
    wait_until_archived(create_run(client, "run", 5))
    path = archive / "run" / "run_data_000000.h5"
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(create_frame(2)[1000:1100]))
        file.write(bytes(100))
    wait_until(lambda: test_archive.restore_frames(path.parent) == list(range(5)))
