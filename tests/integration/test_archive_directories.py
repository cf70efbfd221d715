"""Directories of an archive whose files were put back, renamed or linked by an earlier version."""

import shutil

import msgspec
import pytest

from tests.integration.test_deletion import create_run, export_run
from tests.support import run_cli
from wedgeline.archive.directory import ExportDirectory, RunDescription
from wedgeline.archive.losses import LostRecords
from wedgeline.archive.results import ResultExporter
from wedgeline.archive.run_files import RunFiles
from wedgeline.client.archive_reader import ArchiveReadError, iter_archived_frames
from wedgeline.client.export_audit import create_host_path
from wedgeline.errors import PreconditionError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.result_file import get_index_path, read_index
from wedgeline.protocol import control


def write_directory(client, run, path):
    path.parent.joinpath(MARKER_NAME).write_text("id")
    directory = ExportDirectory(path, run.name, run.info.file_run_name)
    files = RunFiles(client, run, RunDescription.fetch(client, run), directory, is_archive=True)
    for index in range(2):
        files.exporter.export_wedge(index, range(2 * index, 2 * index + 2))
    files.update_master(1, lambda: None)
    return files


@pytest.mark.parametrize("put_back", [shutil.move, shutil.copyfile])
def test_putting_a_results_file_back_loses_no_later_result(client, tmp_path, monkeypatch, put_back):
    def update_file(lost_wedges, generation):
        pointers = [entry.pointer for entry in run.list_accepted_results() if entry.wedge_index in lost_wedges]
        monkeypatch.setattr(LostRecords, "has_object", lambda _, pointer: pointer in pointers)
        ResultExporter(client, run, path).update_archive(generation, lambda: None)

    run, path = create_run(client), tmp_path / "archive/results"
    path.parent.mkdir()
    update_file([1], 1)
    for each in list(path.parent.iterdir()):
        each.rename(tmp_path / each.name)
    update_file([0], 2)
    for each in (path, get_index_path(path)):
        put_back(tmp_path / each.name, each)
    update_file([0, 1], 3)
    assert path.read_bytes() == b"first result 0first result 1"
    assert sorted(path.parent.iterdir()) == [path, get_index_path(path)]


def test_symbolic_links_of_a_run_with_the_name_of_its_original_become_hard_links(client, tmp_path):
    original = create_run(client)
    source = write_directory(client, original, tmp_path / "original").directory
    trial = original.reprocess(f"{original.name}-trial")
    original.delete(force=True)
    files = write_directory(client, trial.reprocess(original.name), tmp_path / "successor")
    paths = [files.directory.get_wedge_path(index) for index in range(2)]
    for index, path in enumerate(paths):
        path.unlink()
        path.symlink_to(f"../original/{source.get_wedge_path(index).name}")
    files.update_master(2, lambda: None)
    shutil.rmtree(source.path)
    assert all(path.is_file() for path in paths)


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


def test_import_finds_the_files_of_a_run_that_a_restore_renamed(client, shared_cluster, tmp_path):
    run = create_run(client)
    path = write_directory(client, run, tmp_path / "run").directory.description_path
    description = RunDescription.fetch(client, run)
    info = msgspec.structs.replace(run.info, name=f"{run.name}+", original_run=(run.name, 2), first_name=run.name)
    path.write_bytes(msgspec.json.encode(msgspec.structs.replace(description, name=info.name, info=info)))
    run_cli("run", "import", path.parent, "--name", f"{run.name}-imported", cluster=shared_cluster)
    assert dict(client.get_run(f"{run.name}-imported").attachments) == {"geometry": b"first geometry"}


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("name", "other"),
        ("processor", "other"),
        ("wedge_size", 3),
        ("metadata", {"a": 1}),
        ("metadata_json", b"z}"),
        ("group_by", "other"),
        ("frame_set_id", 7),
    ],
)
def test_import_reports_a_corrupt_description(client, shared_cluster, tmp_path, field, value):
    run = create_run(client)
    path = write_directory(client, run, tmp_path / "run").directory.description_path
    description = msgspec.json.decode(path.read_bytes())
    (description if field in description else description["info"])[field] = value
    path.write_bytes(msgspec.json.encode(description))
    name = f"{run.name}-imported"
    result = run_cli("run", "import", path.parent, "--name", name, cluster=shared_cluster, expected_status=1)
    assert path.name in result.stderr
    assert client.get_run(name).get_status().saved_frame_count == 4


@pytest.mark.parametrize(("wedge_size", "expected_status"), [(2, 0), (3, 1)])
def test_import_compares_the_copies_in_a_description_without_a_checksum(
    client, shared_cluster, tmp_path, wedge_size, expected_status
):
    run = create_run(client)
    path = write_directory(client, run, tmp_path / "run").directory.description_path
    path.write_bytes(
        msgspec.json.encode(msgspec.structs.replace(RunDescription.fetch(client, run), wedge_size=wedge_size))
    )
    name = f"{run.name}-imported"
    run_cli("run", "import", path.parent, "--name", name, cluster=shared_cluster, expected_status=expected_status)


@pytest.mark.parametrize("is_shared", [False, True])
def test_import_takes_the_frames_of_a_run_whose_description_is_truncated(client, shared_cluster, tmp_path, is_shared):
    run = create_run(client)
    write_directory(client, run, tmp_path / "run").directory.description_path.write_bytes(b"{")
    if is_shared:
        write_directory(client, create_run(client, prefix=b"other"), tmp_path / "run")
    run.delete(force=True)
    result = run_cli("run", "import", tmp_path / "run", "--name", run.name, cluster=shared_cluster, expected_status=1)
    assert f"{run.name}_run.json is absent or damaged" in result.stderr
    imported_run = client.get_run(run.name)
    assert [imported_run.read_frame(number) for number in range(4)] == [b"first frame %d" % n for n in range(4)]
    assert (imported_run.wedge_size, dict(imported_run.attachments)) == (2, {"geometry": b"first geometry"})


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
    ResultExporter(client, run, path := tmp_path / "archived").update_archive(1, lambda: None)
    corrupt_index(path)
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    assert read_index(path).missing_wedges == []
    export_run(client, run, tmp_path)
    run.delete()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a description of 0.3.0 has no checksum")
@pytest.mark.timeout(120)
def test_import_reports_a_corrupt_description_of_0_3(client, shared_cluster, tmp_path):
    run = create_run(client)
    path = write_directory(client, run, tmp_path / "run").directory.description_path
    path.write_bytes(msgspec.json.encode(RunDescription.fetch(client, run)).replace(b'"wait"', b'"exclude"'))
    run_cli("run", "import", path.parent, "--name", f"{run.name}-imported", cluster=shared_cluster, expected_status=1)


@pytest.mark.parametrize("suffix", ["", ".index.json"])
def test_results_return_with_the_one_file_that_was_lost(client, tmp_path, monkeypatch, suffix):
    run, path = create_run(client), tmp_path / "results"
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    monkeypatch.setattr(LostRecords, "has_object", lambda *_: True)
    moved_path = (tmp_path / f"results{suffix}").rename(tmp_path / "moved")
    for generation in (2, 3):
        assert ResultExporter(client, run, path).update_archive(generation, lambda: None).lost_wedges
    moved_path.rename(tmp_path / f"results{suffix}")
    assert not ResultExporter(client, run, path).update_archive(4, lambda: None).lost_wedges
    assert path.read_bytes() == b"first result 0first result 1"


def test_results_return_with_a_backup_of_the_corrupt_file_alone(client, tmp_path, monkeypatch):
    run, path = create_run(client), tmp_path / "results"
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    monkeypatch.setattr(LostRecords, "has_object", lambda *_: True)
    path.write_bytes(b"first result 0first result ?")
    assert ResultExporter(client, run, path).update_archive(2, lambda: None).lost_wedges
    path.unlink()
    path.write_bytes(b"first result 0first result 1")
    assert not ResultExporter(client, run, path).update_archive(3, lambda: None).lost_wedges
    assert path.read_bytes() == b"first result 0first result 1"


def test_results_return_with_a_backup_whose_copy_outlasts_a_replacement(client, tmp_path, monkeypatch):
    run, path = create_run(client), tmp_path / "results"
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    monkeypatch.setattr(LostRecords, "has_object", lambda *_: True)
    path.write_bytes(b"first result 0first result ?")
    assert ResultExporter(client, run, path).update_archive(2, lambda: None).lost_wedges
    with path.open("wb", buffering=0) as file:
        file.write(b"first")
        assert ResultExporter(client, run, path).update_archive(3, lambda: None).lost_wedges
        file.write(b" result 0first result 1")
    assert not ResultExporter(client, run, path).update_archive(4, lambda: None).lost_wedges
    assert path.read_bytes() == b"first result 0first result 1"


def test_replacement_keeps_the_results_of_a_lost_packed_table(client, tmp_path, monkeypatch):
    run, path = create_run(client), tmp_path / "results"
    entries, status = run.list_accepted_results(), run.get_status()
    monkeypatch.setattr(run, "list_accepted_results", lambda after: [] if after else entries[:1])
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    monkeypatch.setattr(run, "list_accepted_results", lambda after: [] if after else entries[1:])
    monkeypatch.setattr(run, "get_status", lambda: msgspec.structs.replace(status, lost_result_wedges=[0]))
    index = ResultExporter(client, run, path).update_archive(2, lambda: None)
    assert path.read_bytes() == b"first result 0first result 1"
    assert ([part.wedge_index for part in index.results], index.lost_wedges) == ([1], [(0, 0)])


def test_export_prints_json_for_a_directory_whose_name_is_not_utf_8(client, shared_cluster, tmp_path):
    run = create_run(client)
    result = run_cli("export", "frames", run.name, tmp_path / "caf\udce9", "--json", cluster=shared_cluster)
    assert msgspec.json.decode(result.stdout)["master_file"].endswith(f"{run.name}_master.h5")
