"""Without `force`, a deletion removes only what it has just read back from an export."""

import os
import shutil
import uuid

import pytest

from tests.support import run_cli
from tests.support.export_slots import export_frames
from wedgeline.archive.export import export_attachments
from wedgeline.archive.losses import LostRecords
from wedgeline.archive.results import ResultExporter
from wedgeline.errors import PreconditionError, RunNotFoundError


def create_run(client, name=None, prefix=b"first"):
    name = name or f"deletion-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=2, attachments={"geometry": prefix + b" geometry"})
    with run.open_sender() as sender:
        sender.send_frames(0, [prefix + b" frame %d" % number for number in range(4)])
    run.finish()
    return process_run(client, run, prefix)


def process_run(client, run, prefix=b"first"):
    for _ in range(2):
        lease = client.claim_wedge(run.processor, timeout=60)
        lease.commit(prefix + b" result %d" % lease.wedge_index)
    return run


def export_run(client, run, path):
    export_frames(client, run, path)
    ResultExporter(client, run, path / "results").replace_file()


def flip_bit(path):
    """Keeps the size and the modification time."""
    status = path.stat()
    path.chmod(0o644)
    path.write_bytes(path.read_bytes().replace(b"first ", b"girst ", 1))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def replace_with_pipe(path):
    path.unlink()
    os.mkfifo(path)


@pytest.mark.parametrize("pattern", ["*_data_000001.h5", "results", "*_attachments/geometry"])
@pytest.mark.parametrize("damage", [os.unlink, lambda path: os.truncate(path, 5), flip_bit, replace_with_pipe])
def test_damaged_export_blocks_the_deletion_until_it_is_repeated(client, tmp_path, pattern, damage):
    run = create_run(client)
    export_run(client, run, tmp_path)
    (path,) = tmp_path.glob(pattern)
    damage(path)
    with pytest.raises(PreconditionError, match=str(path)):
        run.delete()
    if path.is_fifo():
        path.unlink()
    export_run(client, run, tmp_path)
    for _ in range(2):
        run.delete()
    with pytest.raises(RunNotFoundError):
        run.get_status()


def test_lost_attachment_is_skipped_and_blocks_the_deletion(client, tmp_path, monkeypatch):
    name = f"deletion-{uuid.uuid4().hex}"
    run = client.create_run(name, name, attachments={"cell": b"P 1", "geometry": b"clen = 0.1"})
    monkeypatch.setattr(LostRecords, "has_object", lambda _, pointer: pointer == run.info.attachments["cell"])
    directory, lost_names = export_attachments(client, run, tmp_path)
    assert (directory.read_attachments(), lost_names) == ({"geometry": b"clen = 0.1"}, ["cell"])
    with pytest.raises(PreconditionError, match=r"1 attachments \(cell;"):
        run.delete()


def test_refusal_lists_everything_that_has_no_export(client, shared_cluster):
    error = run_cli("run", "delete", create_run(client).name, cluster=shared_cluster, expected_status=1).stderr
    assert all(
        text in error for text in ("4 frames (0-3", "2 results (wedges 0-1", "1 attachments (geometry", "--force")
    )


def test_results_without_their_index_are_no_whole_copy(client, tmp_path):
    run = create_run(client)
    export_run(client, run, tmp_path)
    (tmp_path / "results.index.json").unlink()
    with pytest.raises(PreconditionError, match="no valid index"):
        run.delete()


def test_files_of_another_run_are_no_copy(client, tmp_path):
    run, other_run = create_run(client), create_run(client, prefix=b"other")
    export_run(client, run, tmp_path)
    export_run(client, other_run, tmp_path)
    shutil.copy(tmp_path / f"{other_run.name}_data_000000.h5", tmp_path / f"{run.name}_data_000000.h5")
    with pytest.raises(PreconditionError, match=r"2 frames \(0-1.*2 results"):
        run.delete()


def test_results_of_a_deleted_run_are_not_replaced(client, tmp_path):
    run = create_run(client)
    export_run(client, run, tmp_path)
    run.delete()
    for name in (run.name, None):
        with pytest.raises(PreconditionError, match="cannot supply again"):
            ResultExporter(client, create_run(client, name, b"other"), tmp_path / "results").replace_file()
    assert (tmp_path / "results").read_bytes() == b"first result 0first result 1"


def test_reprocessed_run_needs_copies_of_its_results_and_its_own_attachments(client, shared_cluster, tmp_path):
    source = create_run(client)
    run = process_run(client, source.reprocess(f"{source.name}-2", attachments={"cell": b"P 43 21 2"}))
    ResultExporter(client, run, tmp_path / "results").replace_file()
    with pytest.raises(PreconditionError, match=r"holds 1 attachments \(cell;"):
        run.delete()
    run_cli("export", "attachments", run.name, tmp_path, cluster=shared_cluster)
    run.delete()


def test_export_of_a_deleted_run_covers_the_frames_of_its_reprocessed_run(client, tmp_path):
    source = create_run(client)
    export_run(client, source, tmp_path)
    run = source.reprocess(f"{source.name}-2", wedge_size=3)
    source.delete()
    run.delete()
