"""Directories of an archive whose files were lost, damaged or put back."""

import shutil
import subprocess
from pathlib import Path

import msgspec
import pytest

from tests.integration.test_deletion import create_run, export_run
from tests.support import run_cli
from tests.support.export_slots import export_frames
from wedgeline.archive.losses import LostRecords
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.audit.export_audit import create_host_path
from wedgeline.client.archive_reader import ArchiveReadError, iter_archived_frames
from wedgeline.errors import PreconditionError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.result_file import get_index_path, read_index
from wedgeline.protocol import control


def write_directory(client, run, path):
    path.parent.joinpath(MARKER_NAME).write_text("id")
    return export_frames(client, run, path)


def update_results(files):
    """Do what a run job of an archiver does for the results, and return the index of the joined file."""
    generation = files.directory.read_manifest().generation + 1
    job = control.RunJob(generation, files.run.info.run_id, generation, [])
    files.update_derived_files(job, LinkHistory(), lambda: None, files.update_results([]))
    return read_index(files.directory.layout.results_path)


def lose_results(monkeypatch, run, wedge_indexes):
    pointers = [entry.pointer for entry in run.list_accepted_results() if entry.wedge_index in wedge_indexes]
    monkeypatch.setattr(LostRecords, "has_object", lambda _, pointer: pointer in pointers)


def test_putting_a_backup_back_loses_no_later_result(client, tmp_path, monkeypatch):
    files = write_directory(client, run := create_run(client), path := tmp_path / "run")
    lose_results(monkeypatch, run, [1])
    update_results(files)
    shutil.copytree(path, tmp_path / "backup")
    shutil.rmtree(files.directory.layout.batch_directory)
    files.directory.layout.results_path.unlink()
    lose_results(monkeypatch, run, [0])
    assert update_results(files).lost_wedges == [(0, 0)]
    subprocess.run(["cp", "-Rf", f"{tmp_path}/backup/.", path], check=True)
    lose_results(monkeypatch, run, [0, 1])
    assert not update_results(files).lost_wedges
    assert files.directory.layout.results_path.read_bytes() == b"first result 0first result 1"


def test_frame_without_a_checksum_is_not_read_from_the_directory_of_another_run(client, tmp_path):
    def read_frames(run_id):
        location = control.FrameLocation(create_host_path(tmp_path / "run"), run.name, 2, run.name, run_id, 1, "id")
        archived = control.ArchivedFrames(control.EMPTY_BITMAP, control.EMPTY_BITMAP, [location])
        return list(iter_archived_frames(archived, [(0, 0, 0)]))

    run = create_run(client)
    write_directory(client, run, tmp_path / "run")
    assert read_frames(run.info.run_id) == [(0, b"first frame 0")]
    with pytest.raises(ArchiveReadError):
        read_frames(run.info.run_id - 1)


@pytest.mark.parametrize("is_shared", [False, True])
def test_import_reads_no_derived_file(client, shared_cluster, tmp_path, is_shared):
    layout = write_directory(client, run := create_run(client), tmp_path / "run").directory.layout
    layout.description_path.write_bytes(b"{")
    layout.master_path.unlink()
    if is_shared:
        write_directory(client, create_run(client, prefix=b"other"), tmp_path / "run")
    run.delete(force=True)
    run_cli("run", "import", tmp_path / "run", "--name", run.name, cluster=shared_cluster)
    imported_run = client.get_run(run.name)
    assert [imported_run.read_frame(number) for number in range(4)] == [b"first frame %d" % n for n in range(4)]
    assert (imported_run.wedge_size, dict(imported_run.attachments)) == (2, {"geometry": b"first geometry"})


def test_import_refuses_a_corrupt_manifest(client, shared_cluster, tmp_path):
    layout = write_directory(client, run := create_run(client), tmp_path / "run").directory.layout
    (path,) = layout.list_manifest_paths()
    path.write_bytes(path.read_bytes().replace(b'"wait"', b'"exclude"'))
    arguments = "run", "import", layout.path, "--name", f"{run.name}-imported"
    assert "no intact manifest" in run_cli(*arguments, cluster=shared_cluster, expected_status=1).stderr


def test_corrupt_list_in_the_result_index_blocks_the_deletion_and_is_rewritten(client, tmp_path):
    def corrupt_index(path):
        payload = get_index_path(path).read_bytes()
        get_index_path(path).write_bytes(payload.replace(b'"missing_wedges":[]', b'"missing_wedges":[[1,1]]'))
        assert read_index(path).missing_wedges

    run = create_run(client)
    export_run(client, run, tmp_path)
    corrupt_index(tmp_path / "results")
    with pytest.raises(PreconditionError, match="no valid index"):
        run.delete()
    update_results(files := write_directory(client, run, tmp_path / "archived"))
    corrupt_index(path := files.directory.layout.results_path)
    files.directory.regenerate_derived_files()
    assert read_index(path).missing_wedges == []
    export_run(client, run, tmp_path)
    run.delete()


@pytest.mark.parametrize("pattern", ["*.bin", "*.index.json", "*_results/*.batch"])
@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(path.read_bytes().replace(b"r", b"?"))])
def test_results_survive_the_loss_of_any_one_file(client, tmp_path, monkeypatch, pattern, damage):
    update_results(files := write_directory(client, run := create_run(client), tmp_path / "run"))
    lose_results(monkeypatch, run, [0, 1])
    damage(*files.directory.path.glob(pattern))
    assert not update_results(files).lost_wedges
    assert files.directory.layout.results_path.read_bytes() == b"first result 0first result 1"
    assert len(list(files.directory.open_results().iter_results())) == 2


def test_joined_file_keeps_the_results_of_a_lost_packed_table(client, tmp_path, monkeypatch):
    files = write_directory(client, create_run(client), tmp_path / "run")
    entries, status = files.run.list_accepted_results(), files.run.get_status()
    monkeypatch.setattr(files.run, "list_accepted_results", lambda: entries[:1])
    update_results(files)
    monkeypatch.setattr(files.run, "list_accepted_results", lambda: entries[1:])
    monkeypatch.setattr(files.run, "get_status", lambda *_: msgspec.structs.replace(status, lost_result_wedges=[0]))
    update_results(files)
    assert files.directory.layout.results_path.read_bytes() == b"first result 0first result 1"
    assert not files.update_results([]).is_complete


def test_export_prints_json_for_a_directory_whose_name_is_not_utf_8(client, shared_cluster, tmp_path):
    run = create_run(client)
    result = run_cli("export", "frames", run.name, tmp_path / "caf\udce9", "--json", cluster=shared_cluster)
    assert msgspec.json.decode(result.stdout)["master_file"].endswith(f"{run.name}_master.h5")
