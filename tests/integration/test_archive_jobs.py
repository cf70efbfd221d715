"""Single jobs of a slot, with faults at chosen steps."""

import errno
import mmap

import h5py
import pytest

import wedgeline
from tests.integration.test_deletion import create_run
from wedgeline.archive.destination import Destination, ExportDestination
from wedgeline.archive.directory import RunDescription
from wedgeline.archive.export import export_attachments
from wedgeline.archive.jobs import Slot
from wedgeline.archive.results import ResultExporter
from wedgeline.archive.run_files import RunFiles
from wedgeline.client.export_audit import create_host_path
from wedgeline.errors import StaleTokenError, StorageError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.result_file import ResultFile, get_index_path
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.storage import disk_reader
from wedgeline.storage.fenced_file import Staging


def create_slot(client, run, path, follows=False, is_final=False):
    export_attachments(client, run, path)
    request = control.OpenExport(run.info.run_id, create_host_path(path))
    directory_id = client.registry.call(request, control.ExportOpened).directory_id
    settings = control.ExportSettings(run.info.run_id, directory_id, Partition(), 4, follows, False, is_final)
    return Slot(client, settings, ExportDestination(path))


def test_export_counts_only_once_its_master_file_is_current(client, tmp_path):
    run = create_run(client)
    assert len(list(create_slot(client, run, tmp_path).iter_outcomes())) == 2
    assert not run.get_status().is_exported
    next(create_slot(client, run, tmp_path, is_final=True).iter_outcomes())
    assert run.get_status().is_exported


@pytest.mark.parametrize("request_type", [control.ClaimArchiveJob, control.GetFrameTable, control.CommitArchiveJob])
@pytest.mark.parametrize("follows", [False, True])
def test_only_a_following_export_waits_out_an_outage_of_the_registry(
    client, tmp_path, monkeypatch, request_type, follows
):
    def fail_once(request, *arguments):
        if isinstance(request, request_type):
            monkeypatch.undo()
            raise wedgeline.UnavailableError("the registry did not answer")
        return call_any(request, *arguments)

    outcomes, call_any = (
        create_slot(client, create_run(client), tmp_path, follows).iter_outcomes(),
        client.registry.call_any,
    )
    monkeypatch.setattr(client.registry, "call_any", fail_once)
    if follows:
        assert {outcome.wedge_index for outcome in outcomes} == {0, 1}
    else:
        with pytest.raises(wedgeline.UnavailableError, match="did not answer"):
            list(outcomes)


def test_export_stops_when_its_directory_is_unmounted(client, tmp_path):
    outcomes = create_slot(client, create_run(client), tmp_path / "export").iter_outcomes()
    next(outcomes)
    (tmp_path / "export").rename(tmp_path / "unmounted")
    (tmp_path / "export").mkdir()
    with pytest.raises(StorageError, match="mount"):
        next(outcomes)
    assert list((tmp_path / "export").iterdir()) == []


def test_job_in_flight_at_an_unmount_of_the_archive_leaves_the_mount_point_empty(client, tmp_path):
    run, archive = create_run(client), tmp_path / "archive"
    archive.mkdir()
    (archive / MARKER_NAME).write_text("marker\n")
    description = RunDescription.fetch(client, run)
    directory = Destination(archive, "marker").choose_directory(description)
    files = RunFiles(client, run, description, directory, is_archive=True)
    archive.rename(tmp_path / "unmounted")
    archive.mkdir()
    with pytest.raises(StorageError, match=MARKER_NAME):
        files.prepare_directory()
    assert list(archive.iterdir()) == []


def test_writer_with_a_stale_lease_replaces_no_newer_generation(client, tmp_path):
    def refuse_lease():
        raise StaleTokenError("the token is stale")

    run = create_run(client)
    files = create_slot(client, run, tmp_path).open_run_files(run.info.run_id)
    for update_file in (files.update_master, files.update_results):
        update_file(2, lambda: None)
        with pytest.raises(StaleTokenError):
            update_file(1, refuse_lease)
    with h5py.File(files.directory.master_path) as file:
        assert file["/entry/frames"].attrs["generation"] == 2
    assert ResultFile(files.directory.results_path, run.get_status().creation_time).index.generation == 2


@pytest.mark.parametrize("is_index_step", [False, True])
def test_results_stay_readable_when_their_replacement_is_interrupted(client, tmp_path, monkeypatch, is_index_step):
    def fail_at_step(staging, published_path):
        if published_path == (get_index_path(path) if is_index_step else path):
            raise OSError(errno.EIO, "the writer stops here")
        publish_file(staging, published_path)

    run, path, publish_file = create_run(client), tmp_path / "results", Staging.publish_file
    ResultExporter(client, run, path).update_archive(1, lambda: None)
    with monkeypatch.context() as patch:
        patch.setattr(Staging, "publish_file", fail_at_step)
        for generation in (2, 3):
            with pytest.raises(StorageError):
                ResultExporter(client, run, path).update_archive(generation, lambda: None)
    file = ResultFile(path, run.get_status().creation_time)
    assert sorted(map(file.read_part, run.list_accepted_results())) == [b"first result 0", b"first result 1"]
    monkeypatch.setattr(wedgeline.Run, "read_results", None)  # As if the file were the only copy.
    ResultExporter(client, run, path).update_archive(4, lambda: None)
    assert sorted(each.name for each in tmp_path.iterdir()) == ["results", "results.index.json"]
    assert path.read_bytes() == b"first result 0first result 1"


def test_verification_needs_no_transparent_huge_pages(tmp_path, monkeypatch):
    monkeypatch.setattr(mmap, "MADV_HUGEPAGE", -1)  # The kernel answers EINVAL, as one without them does.
    disk_reader._get_aligned_buffer.cache_clear()
    path, buffer = tmp_path / "file", bytearray(disk_reader.MIN_DIRECT_SIZE)
    path.write_bytes(b"x" * len(buffer))
    with disk_reader.DiskReader(path) as reader:
        reader.readinto(buffer)
    assert buffer == path.read_bytes()
