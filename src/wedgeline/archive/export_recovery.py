"""Copies released records that the archive has lost from the exports that still have them.

No job reads an export, because its mount may hang. A process of its own does, and it adds only record files: the jobs
that keep retrying the lost records then find them, verify them and update the derived files.
"""

import contextlib
import logging
import threading
from collections.abc import Iterator
from functools import partial

from pyroaring import BitMap

from wedgeline.archive.destination import Destination
from wedgeline.archive.pool import SlotPool
from wedgeline.archive.run_files import RunFiles, fetch_descriptor
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.config import ClusterConfig
from wedgeline.errors import WedgelineError
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.wedge_file import read_contents
from wedgeline.observability import configure_logging
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.records import decode_bitmap, find_wedges

POLL_INTERVAL = 2.0
RETRY_INTERVAL = 30.0  # The exports may lack the records too, or may not be mounted yet.

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def watch_for_losses(
    config: ClusterConfig, registry_id: str | None, name: str, destination: Destination
) -> Iterator[None]:
    """Start a process for the runs that have a loss and an export, one process at a time."""
    has_ended, pool = (
        threading.Event(),
        SlotPool[None](partial(_iter_recoveries, config, registry_id, name, destination)),
    )

    def poll_status() -> None:
        with Client(config, registry_id=registry_id) as client:
            while not has_ended.wait(POLL_INTERVAL):
                try:
                    if _list_recoverable_runs(client):
                        pool.start_slots(1)
                        list(pool.iter_events())
                        has_ended.wait(RETRY_INTERVAL)
                except WedgelineError as error:  # The slots report an outage.
                    logger.debug("will look for losses again: %s", error)

    threading.Thread(target=poll_status, name="export-recovery", daemon=True).start()
    try:
        yield
    finally:
        has_ended.set()


def _list_recoverable_runs(client: Client) -> list[Run]:
    statuses = (each for each in client.get_status().runs if each.lost_frame_count or each.lacks_archived_objects)
    return list(filter(_has_exports, (client.get_run(status.name) for status in statuses)))


def _fetch_exports(run: Run) -> control.ExportList:
    return run.registry.call(control.GetExports(run.info.run_id), control.ExportList)


def _has_exports(run: Run) -> bool:
    exports = _fetch_exports(run)
    archived_paths = {bytes(get_layout(each).results_path) for each in exports.frame_locations if each.marker_id}
    return bool(exports.export_ids) or any(file.path not in archived_paths for file in exports.result_files)


def _iter_recoveries(
    config: ClusterConfig, registry_id: str | None, name: str, destination: Destination
) -> Iterator[None]:
    configure_logging(name)
    client = Client(config, registry_id=registry_id)
    for run in _list_recoverable_runs(client):
        try:
            _recover_run(client, run, destination)
        except (WedgelineError, OSError) as error:
            logger.warning("will retry to copy run %s from its exports: %s", run.name, error, extra={"event": "failed"})
        yield None


def _recover_run(client: Client, run: Run, destination: Destination) -> None:
    destination.validate_marker()
    exports, status = _fetch_exports(run), run.get_status()
    sources = destination.select_locations(exports.frame_locations)
    directory, is_recorded = destination.choose_directory(run.info, fetch_descriptor(client, run), sources)
    destination.claim_directory(directory, is_recorded)
    files, store = RunFiles(client, run, directory), directory.wedges
    files.update_attachments()
    lost_frames, stub_frames = get_gap_frames(status.lost_frames) & decode_bitmap(exports.released_frames), BitMap()
    if status.lacks_archived_objects:
        files.update_results([])
        stub_frames = decode_bitmap(exports.stub_frames)
    wedge_indexes = find_wedges(lost_frames, store.wedge_size)
    for wedge_index in find_wedges(stub_frames, store.wedge_size):
        contents = filter(None, map(read_contents, list_record_paths(directory.layout, wedge_index)))
        described_frames = BitMap().union(*(BitMap([*each.stubs, *each.index["number"].tolist()]) for each in contents))
        if (stub_frames & BitMap(store.get_frame_numbers(wedge_index))) - described_frames:
            wedge_indexes.add(wedge_index)
    directory.wedges.ignores_primary_file = True  # Only a job can record a link file in the registry.
    frames = decode_bitmap(exports.released_frames) - decode_bitmap(exports.discarded_frames)
    for wedge_index in wedge_indexes:
        numbers = store.get_frame_numbers(wedge_index, None if status.is_frame_count_uncertain else status.frame_count)
        files.exporter.export_wedge(wedge_index, numbers, frames, stub_frames, LinkHistory(BitMap(numbers)))
