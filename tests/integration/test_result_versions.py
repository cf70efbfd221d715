"""A backup of an export has an earlier state of the file that `export results` wrote into its directory."""

import shutil
import subprocess
import uuid

import pytest

from tests.support import run_cli
from wedgeline.archive.export import export_frames
from wedgeline.archive.results import ResultExporter
from wedgeline.formats.result_file import read_index
from wedgeline.migration.directories import migrate_path


@pytest.fixture
def run(client):
    name = f"versions-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=1)
    with run.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 2)
    run.finish(2)
    return run


@pytest.fixture
def path(tmp_path):
    (tmp_path / "export").mkdir()
    return tmp_path / "export/hits.jsonl"


def export_next_result(client, run, path):
    lease = client.claim_wedge(run.processor, timeout=60)
    lease.commit(b"result %d;" % lease.wedge_index)
    ResultExporter(client, run, path).replace_file()


def copy_directory(source, target):
    subprocess.run(["cp", "-af", f"{source}/.", target], check=True)


@pytest.mark.parametrize("are_frames_first", [False, True])
def test_backup_erases_no_result_of_a_deleted_run(shared_cluster, client, run, path, tmp_path, are_frames_first):
    if are_frames_first:
        export_frames(client, run.name, path.parent, job_count=1)
    export_next_result(client, run, path)
    shutil.copytree(path.parent, tmp_path / "backup")
    export_next_result(client, run, path)
    if not are_frames_first:
        export_frames(client, run.name, path.parent, job_count=1)
    assert len(list(path.parent.glob("hits.jsonl.versions/*.version"))) == 1
    run_cli("run", "delete", run.name, cluster=shared_cluster)
    copy_directory(tmp_path / "backup", path.parent)
    assert path.read_bytes() == b"result 0;"
    assert not migrate_path(path.parent, 1).findings
    assert (path.read_bytes(), len(read_index(path).results)) == (b"result 0;result 1;", 2)


@pytest.mark.parametrize("changed_pattern", ["hits.jsonl", "hits.jsonl.versions/*.version"])
def test_edited_file_is_not_replaced_and_damaged_version_is_not_used(client, run, path, tmp_path, changed_pattern):
    export_frames(client, run.name, path.parent, job_count=1)
    export_next_result(client, run, path)
    shutil.copytree(path.parent, tmp_path / "backup")
    export_next_result(client, run, path)
    copy_directory(tmp_path / "backup", path.parent)
    changed_path = max(path.parent.glob(changed_pattern))
    changed_path.chmod(0o644)
    changed_path.write_bytes(changed_path.read_bytes().upper())
    expected_bytes = path.read_bytes()
    migrate_path(path.parent, 1)
    assert path.read_bytes() == expected_bytes and changed_path.exists()


def test_deletion_requires_a_version_of_a_file_in_a_run_directory(shared_cluster, client, run, path):
    """An export that is killed after its last write leaves no version."""
    export_frames(client, run.name, path.parent, job_count=1)
    for _ in range(2):
        export_next_result(client, run, path)
    shutil.rmtree(path.with_name("hits.jsonl.versions"))
    assert "hits.jsonl.versions" in run_cli("run", "delete", run.name, cluster=shared_cluster, expected_status=1).stderr
    ResultExporter(client, run, path).replace_file()
    run_cli("run", "delete", run.name, cluster=shared_cluster)


def test_backup_from_before_the_first_result_is_replaced_too(client, run, path, tmp_path):
    export_frames(client, run.name, path.parent, job_count=1)
    ResultExporter(client, run, path).replace_file(allow_incomplete=True)
    shutil.copytree(path.parent, tmp_path / "backup")
    export_next_result(client, run, path)
    copy_directory(tmp_path / "backup", path.parent)
    assert path.read_bytes() == b""
    migrate_path(path.parent, 1)
    assert path.read_bytes() == b"result 0;"
