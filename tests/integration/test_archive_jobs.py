"""Single jobs of a slot, with faults at chosen steps."""

import errno
import mmap
import os
import socket

import h5py
import pytest
from msgspec.structs import replace

import wedgeline
from tests.integration.test_deletion import create_run
from tests.support import wait_until
from tests.support.export_slots import create_slot
from wedgeline.archive.destination import Destination, check_file_system
from wedgeline.archive.results import ResultExporter
from wedgeline.archive.run_files import fetch_descriptor
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.errors import StaleTokenError, StorageError
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.result_file import ResultFile, get_index_path
from wedgeline.protocol import control
from wedgeline.storage import disk_reader
from wedgeline.storage.fenced_file import Staging


def test_deletion_returns_only_after_the_job_that_writes_into_its_directory(cluster, tmp_path, monkeypatch):
    def end_job_after_first_wait(request, *arguments):
        if not isinstance(request, control.AwaitArchiveJobs):
            return call_any(request, *arguments)
        job_counts.append((reply := call_any(replace(request, wait_seconds=0), *arguments)).job_count)
        archiver.registry.call(claim, control.Done)
        return reply

    with wedgeline.connect(cluster.config_path) as client, wedgeline.connect(cluster.config_path) as archiver:
        (run := client.create_run("run", None)).finish(0)
        request = control.OpenArchive(control.HostPath(socket.gethostname(), bytes(tmp_path)), "marker", False, False)
        claim = control.ClaimArchiveJob(archiver.registry.call(request, control.ArchiveSettings), 0)
        wait_until(lambda: isinstance(archiver.registry.call_any(claim), control.RunJob))
        call_any, job_counts = client.registry.call_any, []
        monkeypatch.setattr(client.registry, "call_any", end_job_after_first_wait)
        run.delete(force=True)
    assert job_counts == [1, 0]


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
        reply = call_any(request, *arguments)
        if request_type is control.GetFrameTable and isinstance(reply, control.WedgeJob):
            return replace(reply, table=None)  # The slot must then request the table.
        return reply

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


def test_first_file_of_a_wedge_needs_only_a_claim_and_a_commit(client, tmp_path, monkeypatch):
    def record_request(request, *arguments):
        request_types.append(type(request))
        return call_any(request, *arguments)

    request_types, call_any = [], client.registry.call_any
    next(outcomes := create_slot(client, create_run(client), tmp_path).iter_outcomes())
    monkeypatch.setattr(client.registry, "call_any", record_request)
    assert next(outcomes).written_bytes
    assert request_types == [control.CommitArchiveJob, control.ClaimArchiveJob]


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
    destination = Destination(archive, "marker")
    directory, _ = destination.choose_directory(run.info, fetch_descriptor(client, run), [])
    archive.rename(tmp_path / "unmounted")
    archive.mkdir()
    with pytest.raises(StorageError, match=MARKER_NAME):
        destination.claim_directory(directory, False)
    assert list(archive.iterdir()) == []


def test_writer_with_a_stale_lease_replaces_no_newer_generation(client, tmp_path):
    def refuse_lease():
        raise StaleTokenError("the token is stale")

    run = create_run(client)
    files = create_slot(client, run, tmp_path).open_run_files(run.info.run_id)
    results = files.update_results([])
    files.update_derived_files(control.RunJob(2, run.info.run_id, 2, []), LinkHistory(), lambda: None, results)
    stale_job, layout = control.RunJob(1, run.info.run_id, 1, []), files.directory.layout
    files.update_derived_files(stale_job, LinkHistory(), refuse_lease, results)
    with h5py.File(layout.master_path) as file:
        assert file["/entry/frames"].attrs["generation"] == 2
    assert ResultFile(layout.results_path, run.get_status().creation_time).index.generation == 2
    for path in (layout.results_path, layout.master_path):
        path.unlink()
        with pytest.raises(StaleTokenError):
            files.update_derived_files(stale_job, LinkHistory(), refuse_lease, results)
        assert not path.exists()


@pytest.mark.parametrize("is_index_step", [False, True])
def test_results_stay_readable_when_their_replacement_is_interrupted(client, tmp_path, monkeypatch, is_index_step):
    def fail_at_step(staging, published_path):
        if published_path == (get_index_path(path) if is_index_step else path):
            raise OSError(errno.EIO, "the writer stops here")
        publish_file(staging, published_path)

    run, path, publish_file = create_run(client), tmp_path / "results", Staging.publish_file
    ResultExporter(client, run, path).replace_file()
    with monkeypatch.context() as patch:
        patch.setattr(Staging, "publish_file", fail_at_step)
        for _ in range(2):
            with pytest.raises(StorageError):
                ResultExporter(client, run, path).replace_file()
    file = ResultFile(path, run.get_status().creation_time)
    assert sorted(map(file.read_part, run.list_accepted_results())) == [b"first result 0", b"first result 1"]
    monkeypatch.setattr(wedgeline.Run, "read_payloads", None)  # As if the file were the only copy.
    ResultExporter(client, run, path).replace_file()
    assert sorted(each.name for each in tmp_path.iterdir()) == ["results", "results.index.json"]
    assert path.read_bytes() == b"first result 0first result 1"


def test_verification_needs_no_transparent_huge_pages(tmp_path, monkeypatch):
    monkeypatch.setattr(mmap, "MADV_HUGEPAGE", -1)  # The kernel answers EINVAL, as one without them does.
    monkeypatch.setattr(disk_reader, "_idle_buffers", [])
    (path := tmp_path / "file").write_bytes(b"x" * 100_000)
    with disk_reader.DiskReader(path) as reader:
        assert reader.read_ranges([range(100_000)]) == [path.read_bytes()]


def test_file_system_without_direct_io_is_refused_and_gets_no_wedge_file(client, tmp_path, monkeypatch):
    def open_without_direct_io(path, flags, *arguments, **keywords):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        return open_file(path, flags, *arguments, **keywords)

    run, open_file = create_run(client), os.open
    monkeypatch.setattr(os, "open", open_without_direct_io)
    with pytest.raises(StorageError, match="does not accept O_DIRECT"):
        check_file_system(tmp_path)
    with pytest.raises(StorageError, match="does not accept O_DIRECT"):
        next(create_slot(client, run, tmp_path).iter_outcomes())
    assert list(tmp_path.rglob("*.h5*")) == [] and not run.get_status().is_exported
