"""`run delete` and `verify` accept only the files that stay: those of the run's own directory, at the present path."""

import shutil

import pytest

from tests.faults import test_archive
from tests.faults.test_archive_files import (
    commit_wedges,
    create_image_run,
    release_run,
    send_images,
    stop_archiver,
    wait_until_archived,
)
from tests.support import run_cli, wait_until
from wedgeline.audit.verification import verify_run
from wedgeline.errors import PreconditionError
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.link_stamp import read_stamp
from wedgeline.formats.manifest import read_manifest
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


def test_whole_directory_of_another_run_is_no_substitute(client, archive, start_archiver):
    archiver, original = start_archiver(), commit_wedges(client, create_image_run(client, "original"))
    again = commit_wedges(client, original.reprocess("again"))
    for run in (original, again):
        wait_until_archived(run)
    stop_archiver(client, archiver)
    names = "master.h5", "data_000001.h5"
    cases = [(run, archive / run.name / f"{run.name}_{name}") for run in (original, again) for name in names]
    cases += [(again, archive / "again" / name) for name in ("original_data_000002.h5", "again_manifests")]
    for run, path in cases:
        moved_path = path.rename(archive / "moved")
        for _ in range(2):  # The first attempt reports what is absent.
            with pytest.raises(PreconditionError, match=str(path)):
                run.delete()
        moved_path.rename(path)
    start_archiver()
    for run in (original, again):
        wait_until_archived(run)
    original.delete()
    again.delete()


def test_copy_at_a_former_path_is_read_but_is_no_evidence(cluster, client, archive, start_archiver):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    moved = shutil.copytree(archive, archive.with_name("moved"))
    (moved / "run/run_data_000001.h5").unlink()
    start_archiver("--release", directory=moved)
    wait_until(lambda: run.get_status().lost_frame_count)
    assert run.read_images([5])[0][0, 0] == 5
    run_cli("verify", "run", cluster=cluster, expected_status=1)
    with pytest.raises(PreconditionError, match=f"{moved}/run/run_data_000001.h5 does not exist"):
        run.delete()
    shutil.copy(archive / "run/run_data_000001.h5", moved / "run")
    wait_until_archived(run)
    run.delete()


def test_frames_that_another_backup_can_replace_stay_listed_as_lost(cluster, client, archive, start_archiver):
    archiver, run = start_archiver("--release"), commit_wedges(client, create_image_run(client, "run"))
    release_run(client, run)
    wait_until_archived(run)
    whole_file = (path := archive / "run/run_data_000001.h5").rename(archive.with_name("whole"))
    run_cli("verify", "run", cluster=cluster, expected_status=1)
    send_images(run, [5])
    wait_until(lambda: read_stamp(path) is not None and run.get_status().lost_frame_count == 4)
    stop_archiver(client, archiver)
    link_file = path.read_bytes()
    whole_file.replace(path)
    run_cli("verify", "run", cluster=cluster)
    assert run.get_status().lost_frame_count == 4
    archiver = start_archiver("--release")
    wait_until(lambda: not run.get_status().lost_frame_count)
    stop_archiver(client, archiver)
    path.unlink()
    path.write_bytes(link_file)
    assert [image[0, 0] for image in run.read_images(range(12))] == list(range(12))


@pytest.mark.parametrize("change", ["exclusion", "finish"])
def test_run_that_shares_its_frames_needs_a_current_manifest(client, archive, start_archiver, change):
    archiver, original = start_archiver(), client.create_run("original", None, 5)
    test_archive.send_frames(original, range(5))
    again = original.reprocess("again", processor="processor")
    wait_until(lambda: (manifest := read_manifest(ExportLayout(archive / "again", "again"))) and manifest.frame_count)
    request = control.GetExports(again.info.run_id)  # The registry learns of a directory when its first job commits.
    wait_until(
        lambda: "again" in {each.run_name for each in client.registry.call(request, control.ExportList).frame_locations}
    )
    stop_archiver(client, archiver)
    again.exclude_frames([3], "ice rings") if change == "exclusion" else original.finish()
    with pytest.raises(PreconditionError, match=r"the frame count, exclusions or pause in .*/again are out of date"):
        again.delete()
    start_archiver()
    wait_until(lambda: test_archive.try_deletion(again))
    manifest = read_manifest(ExportLayout(archive / "again", "again"))
    assert (len(manifest.excluded_frames), manifest.is_finished) == (change == "exclusion", change == "finish")


def test_manifest_that_lists_an_excluded_frame_as_a_non_hit_is_outdated(client, archive, start_archiver):
    original = test_archive.create_run(client, "original", 5, find_hits=lambda numbers: [0])
    archiver, hits = start_archiver(), test_archive.process_run(client, original.reprocess("hits", hits_only=True))
    wait_until_archived(hits)
    stop_archiver(client, archiver)
    hits.exclude_frames([3], "ice rings")
    with pytest.raises(PreconditionError, match="exclusions or pause in"):
        hits.delete()
    start_archiver()
    wait_until_archived(hits)
    hits.delete()


def test_no_other_copy_is_a_substitute_for_a_record_file(cluster, client, archive, start_archiver, tmp_path):
    def find_hits(numbers):
        return [0] if 0 in numbers else []

    run = test_archive.create_run(client, "run", 10, find_hits=find_hits)
    run.add_frame_metadata(0, {"delay": [0.5] * 10})
    again = test_archive.process_run(client, run.reprocess("again"), find_hits)
    archiver = start_archiver("--keep", "hits")
    wait_until(lambda: run.get_status().discarded_frame_count == 9)
    for each in (run, again):
        wait_until_archived(each)
    stop_archiver(client, archiver)
    run_cli("export", "frames", "run", tmp_path / "export", "--jobs", 1, cluster=cluster)
    run_cli("export", "results", "run", tmp_path / "results.bin", cluster=cluster)
    names = "attachments/geometry", "frame_metadata", "results", "results.bin", "run.json", "data_000001.h5"
    cases = [(path, path) for path in (archive / "run" / f"run_{name}" for name in names)]
    for path, named_path in (*cases, (archive / "run/data/run_data_000001", archive / "run/run_data_000001.h5")):
        moved_path = path.rename(archive / "moved")
        with pytest.raises(PreconditionError, match=f"{named_path} is absent, damaged or out of date; an archiver"):
            run.delete()
        moved_path.rename(path)
    run.delete()
    again.delete()


def test_deletion_needs_the_mount_of_the_present_archive(cluster, client, archive, start_archiver, tmp_path):
    archiver, run = start_archiver(), client.create_run("run", None, 5)
    test_archive.send_frames(run, range(5))
    run.finish()
    wait_until_archived(run)
    stop_archiver(client, archiver)
    run.set_labels({"sample": "corrected"})  # The archive lacks this for good after a deletion.
    run_cli("export", "frames", "run", tmp_path / "export", "--jobs", 1, cluster=cluster)
    archive.rename(tmp_path / "unmounted")
    with pytest.raises(PreconditionError, match=f"cannot check {archive}/run on this host"):
        run.delete()
    run_cli("archive", archive, "--forget", cluster=cluster)
    run.delete()


def test_verify_fails_while_only_the_directory_of_another_run_has_a_file(cluster, client, archive, start_archiver):
    archiver, original = start_archiver("--release"), commit_wedges(client, create_image_run(client, "original"))
    again = commit_wedges(client, original.reprocess("again"))
    release_run(client, original)
    for run in (original, again):
        wait_until_archived(run)
    stop_archiver(client, archiver)
    (path := archive / "original/original_data_000001.h5").unlink()
    report = verify_run(client, original)
    assert (report.is_valid, report.under_replicated_frames, report.lost_frames) == (False, [(5, 9)], [])
    assert report.archive_problems == f"{path} does not exist"
    assert verify_run(client, again).is_valid
    start_archiver("--release")
    wait_until(lambda: verify_run(client, original).is_valid)
