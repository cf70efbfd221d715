"""A backup from before 0.4.0 can have any version of a wedge file, so no such wedge gets its primary name again."""

import pytest

import wedgeline
from tests.compatibility import stored_data
from tests.compatibility.test_stored_data import start_restored_cluster
from tests.compatibility.test_upgraded_cluster import OLD_FIXTURE_PATH
from wedgeline.audit.export_audit import create_host_path
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import decode_bitmap


def fetch_linked_frames(client, run_id, path, is_in_archive):
    request = control.OpenExport(run_id, create_host_path(path), is_in_archive=is_in_archive)
    directory_id = client.registry.call(request, control.ExportOpened).directory_id
    settings = control.ExportSettings(run_id, directory_id, Partition(), 0, False, True, True, is_in_archive)
    job = client.registry.call(control.ClaimArchiveJob(settings, 1), control.RunJob)
    return decode_bitmap(job.linked_frames)


def test_upgrade_marks_every_archived_wedge_as_linked(tmp_path):
    with (
        start_restored_cluster(OLD_FIXTURE_PATH, tmp_path) as cluster,
        wedgeline.connect(cluster.config_path) as client,
    ):
        run_id = client.get_run("original").info.run_id
        linked_frames = fetch_linked_frames(client, run_id, tmp_path / "run", is_in_archive=True)
        released_frames = client.registry.call(control.GetExports(run_id), control.ExportList).released_frames
    assert len(decode_bitmap(released_frames)) > 0 and decode_bitmap(released_frames) <= linked_frames


@pytest.mark.parametrize("version", ["0.1.0", "0.3.3"])
def test_upgrade_marks_every_saved_wedge_as_linked_for_exports(tmp_path, version):
    """The registry records an export of the run `packed`. An export of `open` could have ended before its record."""
    with start_restored_cluster(stored_data.ARCHIVE_DIRECTORY / f"{version}.tar.xz", tmp_path) as cluster:
        for name, frames in {"packed": stored_data.PACKED_FRAMES, "open": stored_data.OPEN_FRAMES}.items():
            with wedgeline.connect(cluster.config_path) as client:
                run_id = client.get_run(name).info.run_id
                assert list(fetch_linked_frames(client, run_id, tmp_path / name, is_in_archive=False)) == list(frames)
