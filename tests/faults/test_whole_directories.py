"""A run's archive directory stays its own, has every file of the run, and can be imported with its settings."""

import shutil
import time

import h5py
import pytest

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, create_frame, create_run, send_frames, try_deletion, wait_for_release
from tests.faults.test_archive_files import (
    commit_wedges,
    create_image_run,
    read_values,
    stop_archiver,
    wait_until_archived,
)
from tests.support import run_cli, wait_until
from tests.unit.formats.test_damaged_files import flip_bit
from wedgeline.audit.verification import verify_run
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.result_file import read_index
from wedgeline.formats.wedge_file import read_stubs
from wedgeline.protocol import control

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


def release_run(client, run):
    """Leave no filler run in the cluster, because the next archiver would write one that is not archived yet."""
    wait_until(lambda: client.get_status().archive)
    send_frames(client.create_run("filler", None, WEDGE_SIZE), range(60))
    wait_for_release(client, run)
    for filler in client.list_runs():
        if filler.name.startswith("filler"):
            filler.delete(force=True)
    wait_until_archived(run)


def test_released_frames_stay_readable_after_the_loss_of_the_description(client, archive, start_archiver):
    start_archiver("--release")
    run = create_run(client, "run", 10)
    release_run(client, run)
    content = (path := archive / "run/run_run.json").read_bytes()
    path.unlink()
    wait_until(lambda: path.exists() or list(archive.glob("run@*")), 180)
    assert (list(archive.glob("run@*")), path.read_bytes()) == ([], content)
    assert [frame.payload for frame in run.iter_frames(range(10))] == [*map(create_frame, range(10))]


def test_export_copies_released_frames_and_stubs_from_an_earlier_archive(cluster, client, archive, start_archiver):
    archiver = start_archiver("--release", "--keep", "hits")
    original = commit_wedges(client, create_image_run(client, "original"), hit_frames=[1])
    release_run(client, original)
    stop_archiver(client, archiver)
    start_archiver("--release", "--keep", "hits", directory=(second := archive.with_name("second")))
    wait_until(lambda: client.get_status().archive.slot_count)
    run = commit_wedges(client, original.reprocess("again"), hit_frames=[1])
    wait_until_archived(run)
    assert not list(second.glob("*/*_data_*.h5"))
    with pytest.raises(wedgeline.PreconditionError, match="`wedgeline export frames` of that run"):
        original.delete()
    run_cli("export", "frames", "again", second / "again", "--jobs", 1, cluster=cluster)
    wait_until(lambda: try_deletion(original))
    for each in (archive, second):
        shutil.rmtree(each / "original")
    stubs = [stub for path in sorted(second.glob("again/original_data_*.h5")) for stub in read_stubs(path)]
    assert [stub.number for stub in stubs] == [0, *range(2, 12)]
    assert len(list(second.glob("again/again_data_*.h5"))) == 3
    run_cli("verify", "again", cluster=cluster)


def test_imported_run_has_its_gap_policy_and_its_stages(cluster, client, archive, start_archiver):
    stage = wedgeline.Stage("index", "indexer", attachments={"cell": b"cell"}, metadata={"tolerance": 5})
    run = client.create_run("run", "processor", WEDGE_SIZE, {"sample": "lyso"}, on_gap="exclude", stages=[stage])
    send_frames(run, range(10))
    run.finish()
    client.get_run("run.index").exclude_frames([2], "ice")
    commit_wedges(client, run, hit_frames=[1, 2, 7])
    commit_wedges(client, client.get_run("run.index"))
    archiver = start_archiver()
    wait_until_archived(run)
    stop_archiver(client, archiver)

    run_cli("run", "import", archive / "run", "--name", "copy", cluster=cluster)
    assert (client.get_run("copy").info.on_gap, client.get_run("copy").get_status().stages) == (
        "exclude",
        ["copy.index"],
    )
    stage_run = client.get_run("copy.index")
    assert (stage_run.processor, dict(stage_run.attachments)) == ("indexer", {"cell": b"cell"})
    assert stage_run.metadata == {"sample": "lyso", "tolerance": 5}
    excluded_frames = stage_run.get_status().excluded_frames
    assert [(gap.first_frame, gap.last_frame, gap.reason) for gap in excluded_frames] == [(2, 2, "ice")]

    shutil.rmtree(archive / "run.index")
    outcome = run_cli("run", "import", archive / "run", "--name", "other", cluster=cluster, expected_status=1)
    assert "imported without stage index" in outcome.stderr
    with pytest.raises(wedgeline.RunNotFoundError):
        client.get_run("other.index")


def test_imported_run_keeps_an_uncertain_frame_count(cluster, client, archive, start_archiver):
    def import_and_finish_run(name, expected_status):
        wait_until_archived(run)
        run_cli("run", "import", archive / "run", "--name", name, cluster=cluster)
        run_cli("run", "finish", name, cluster=cluster, expected_status=expected_status)
        status = client.get_run(name).get_status()
        return status.frame_count, status.is_frame_count_uncertain

    start_archiver()
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(10))
    run.finish(may_lack_last_frames=True)
    assert import_and_finish_run("uncertain", 3) == (10, True)
    run.finish(10)
    assert import_and_finish_run("confirmed", 0) == (10, False)


@pytest.mark.timeout(300)
def test_release_during_the_audit_of_a_deletion_marks_no_frame_as_lost(client, start_archiver):
    def read_files_then_release(read_file, paths):
        rows = list(map(read_file, paths))
        archiver = start_archiver("--release")
        release_run(client, run)
        stop_archiver(client, archiver)
        return iter(rows)

    archiver = start_archiver()
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(WEDGE_SIZE))
    wait_until(lambda: run.get_status().archived_frame_count == WEDGE_SIZE)
    stop_archiver(client, archiver)
    send_frames(run, range(WEDGE_SIZE, 10))
    run.finish()
    with pytest.raises(wedgeline.PreconditionError):
        run.delete(map_files=read_files_then_release)
    status = run.get_status()
    assert (status.released_frame_count, status.lost_frame_count) == (10, 0)


@pytest.mark.timeout(300)
def test_corrupt_result_index_blocks_the_deletion_and_is_rewritten(client, archive, start_archiver):
    archiver = start_archiver()
    run = create_run(client, "run", 10, find_hits=lambda numbers: [numbers[3]])
    wait_until_archived(run)
    stop_archiver(client, archiver)
    content = (path := archive / "run/run_results.bin.index.json").read_bytes()
    for old, new in [(b'"worker_id":"', b'"worker_id":"x'), (b"hit_frames", b"hit_framer"), (b":[3]", b":[2]")]:
        path.write_bytes(content.replace(old, new))
        with pytest.raises(wedgeline.PreconditionError, match="run_results"):
            run.delete()
    start_archiver()
    wait_until(lambda: test_archive.try_deletion(run))
    assert [part.hit_frames for part in read_index(archive / "run/run_results.bin").results] == [[3], [8]]


@pytest.mark.timeout(300)
def test_export_does_not_hide_a_corrupt_archive_file_from_verify(cluster, client, archive, start_archiver, tmp_path):
    archiver = start_archiver("--release")
    release_run(client, run := create_run(client, "run", 10))
    stop_archiver(client, archiver)
    run_cli("export", "frames", "run", tmp_path / "export", cluster=cluster)
    run_cli("verify", "run", cluster=cluster)
    path = archive / "run/run_data_000000.h5"
    path.write_bytes(path.read_bytes().replace(create_frame(2)[500_000:][:512], bytes(512)))
    report = verify_run(client, run)
    assert (report.is_valid, report.under_replicated_frames, report.lost_frames) == (False, [(2, 2)], [])
    assert str(path) in report.archive_problems
    start_archiver("--release")
    wait_until(lambda: verify_run(client, run).is_valid)
    shutil.rmtree(tmp_path / "export")
    assert run.read_frame(2) == create_frame(2)


@pytest.mark.parametrize("pattern", ["run/run_results/*", "run/*/geometry"])
@pytest.mark.timeout(300)
def test_verify_reports_a_lost_object_to_the_registry(client, archive, start_archiver, pattern):
    def count_released_objects():
        archived = client.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects)
        return sum(len(records.decode_numbers()) for records in archived.objects)

    run = client.create_run("run", "processor", WEDGE_SIZE, attachments={"geometry": b"geometry"})
    send_frames(run, [0])
    run.finish()
    client.claim_wedge("processor", timeout=60, lease_duration=600).commit(bytes(60_000_000))
    archiver = start_archiver("--release")
    wait_until(lambda: count_released_objects() == 2, 120)
    stop_archiver(client, archiver)
    content = (path := next(archive.glob(pattern))).read_bytes()
    path.unlink()
    (archive / "run/run_results.bin").unlink()
    assert verify_run(client, run).lost_object_count == 1
    assert run.get_status().lacks_archived_objects

    path.write_bytes(content)
    assert verify_run(client, run).is_valid
    wait_until(lambda: not run.get_status().lacks_archived_objects, 10)

    index_path = archive / "run/run_results.bin.index.json"
    index_path.write_bytes(index_path.read_bytes().replace(b'"worker_id":"', b'"worker_id":"x'))
    assert verify_run(client, run).lost_object_count == 0
    assert not run.get_status().lacks_archived_objects


@pytest.mark.timeout(400)
@pytest.mark.starts_first
def test_master_file_is_not_rewritten_while_a_released_frame_is_corrupt(client, archive, start_archiver):
    start_archiver("--release")
    release_run(client, run := create_run(client, "run", 10))
    with (archive / "run/run_data_000000.h5").open("r+b") as file:
        file.seek(file.read().index(create_frame(2)[500_000:][:512]))
        file.write(bytes(512))
    verify_run(client, run)
    generations, deadline = set(), time.monotonic() + 240
    while time.monotonic() < deadline:
        generations.add(read_frame_lists(archive / "run/run_master.h5").generation)
        assert len(generations) <= 4
        time.sleep(0.5)


@pytest.mark.timeout(400)
def test_master_file_masks_a_corrupt_released_frame_until_it_is_restored(client, archive, start_archiver):
    start_archiver("--release")
    release_run(client, run := commit_wedges(client, create_image_run(client, "run")))
    path, master_path = archive / "run/run_data_000000.h5", archive / "run/run_master.h5"
    with h5py.File(path, locking=False) as file:
        offset = file["/entry/data/data"].id.get_chunk_info(2).byte_offset
    flip_bit(path, offset)
    verify_run(client, run)
    wait_until(lambda: 2 not in read_frame_lists(master_path).exported_frames)
    assert read_values(master_path) == [0, 1, 65535, *range(3, 12)]
    flip_bit(path, offset)
    wait_until_archived(run)
    assert read_values(master_path) == list(range(12))


@pytest.mark.parametrize("keep", ["all", "hits"])
@pytest.mark.parametrize("deletes_original", [False, True])
@pytest.mark.timeout(400)
def test_run_is_not_deleted_while_it_has_the_only_file_of_another_run(
    client, archive, start_archiver, keep, deletes_original
):
    archiver = start_archiver("--release", "--keep", keep)
    release_run(client, original := commit_wedges(client, create_image_run(client, "original"), hit_frames=[1]))
    wait_until_archived(run := commit_wedges(client, original.reprocess("again"), hit_frames=[1]))
    stop_archiver(client, archiver)
    run, other_run = (original, run) if deletes_original else (run, original)
    (archive / other_run.name / "original_data_000001.h5").unlink()
    shutil.rmtree(archive / other_run.name / "data/original_data_000001", ignore_errors=True)
    with pytest.raises(wedgeline.PreconditionError, match="only its archive directory holds frames 5"):
        run.delete()
    start_archiver("--release", "--keep", keep)
    wait_until(lambda: try_deletion(run), 180)
    shutil.rmtree(archive / run.name)
    assert verify_run(client, other_run).is_valid
