"""A backup from before 0.4.0 can have any version of a wedge file, so no such wedge gets its primary name again."""

import wedgeline
from tests.compatibility.test_stored_data import start_restored_cluster
from tests.compatibility.test_upgraded_cluster import OLD_FIXTURE_PATH
from wedgeline.client.export_audit import create_host_path
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import decode_bitmap


def test_upgrade_marks_every_archived_wedge_as_linked(tmp_path):
    with (
        start_restored_cluster(OLD_FIXTURE_PATH, tmp_path) as cluster,
        wedgeline.connect(cluster.config_path) as client,
    ):
        run_id = client.get_run("original").info.run_id
        request = control.OpenExport(run_id, create_host_path(tmp_path / "run"), is_in_archive=True)
        directory_id = client.registry.call(request, control.ExportOpened).directory_id
        settings = control.ExportSettings(run_id, directory_id, Partition(), 0, False, True, True, True)
        job = client.registry.call(control.ClaimArchiveJob(settings, 1), control.RunJob)
        released_frames = client.registry.call(control.GetExports(run_id), control.ExportList).released_frames
    assert len(decode_bitmap(released_frames)) > 0 and decode_bitmap(released_frames) <= decode_bitmap(
        job.linked_frames
    )
