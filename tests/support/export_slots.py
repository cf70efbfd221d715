"""Runs the jobs of an export in the test's own process, which is fast and lets a test patch their steps."""

from wedgeline.archive.destination import ExportDestination
from wedgeline.archive.export import export_attachments
from wedgeline.archive.jobs import Slot
from wedgeline.archive.run_files import get_frame_extent
from wedgeline.audit.export_audit import create_host_path
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition


def create_slot(client, run, path, follows=False, is_final=False, allows_incomplete=False):
    directory, _ = export_attachments(client, run, path)
    request = control.OpenExport(run.info.run_id, create_host_path(path), None if is_final else Partition())
    directory_id = client.registry.call(request, control.ExportOpened).directory_id
    frame_count = get_frame_extent(run.get_status(0))
    settings = control.ExportSettings(
        run.info.run_id, directory_id, Partition(), frame_count, follows, allows_incomplete, is_final
    )
    destination = ExportDestination(path, data_name=directory.layout.data_name, wedge_size=directory.wedges.wedge_size)
    return Slot(client, settings, destination)


def export_frames(client, run, path):
    """Return the `RunFiles` of the export."""
    list(create_slot(client, run, path).iter_outcomes())
    next((final_slot := create_slot(client, run, path, is_final=True)).iter_outcomes())
    return final_slot.open_run_files(run.info.run_id)
