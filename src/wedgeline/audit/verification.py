"""Has every receiver read its copies of a run from disk, and counts the valid ones."""

import os
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.audit.export_audit import ExportAudit
from wedgeline.audit.former_paths import list_former_copies, omit_former_copies
from wedgeline.client.archive_reader import send_reports
from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.protocol import control, data
from wedgeline.protocol.gaps import list_intervals
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.protocol.records import RecordSet, Series, count_overlaps, decode_bitmap
from wedgeline.rpc.connection_pool import receive_reply
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

SCAN_SILENCE_TIMEOUT = 30.0


class VerificationReport(msgspec.Struct, kw_only=True):
    """Frames are given as inclusive (first, last) ranges."""

    is_valid: bool  # Every frame and object has a valid copy in two failure domains.
    frame_count: int
    released_frame_count: int  # These frames were verified in the archive, where one copy is enough.
    archive_problems: str
    object_count: int
    read_bytes: int
    # This verification has found these copies corrupt. The receivers have dropped them, and repair replaces them.
    corrupt_copy_count: int
    under_replicated_frames: list[tuple[int, int]]
    lost_frames: list[tuple[int, int]]
    lost_metadata_frames: list[tuple[int, int]]  # No archive file holds the metadata of these discarded frames.
    under_replicated_object_count: int
    lost_object_count: int
    unreachable_receivers: dict[str, str]


@dataclass
class _ReceiverScan:
    receiver: ReceiverInfo
    valid: defaultdict[Series, BitMap] = field(default_factory=lambda: defaultdict(BitMap))
    byte_count: int = 0
    corrupt_count: int = 0
    error: str | None = None


def _list_sibling_locations(exports: control.ExportList, run_id: int) -> list[control.FrameLocation]:
    """Return the directories of other runs in the present archive, once that of `run_id` is complete without them."""
    locations = omit_former_copies(exports).frame_locations if exports.own_generation else []
    return [each for each in locations if each.marker_id == exports.present_marker_id and each.run_id != run_id]


def _omit_exports(
    archived: control.ArchivedObjects, exports: control.ExportList, siblings: list[control.FrameLocation]
) -> control.ArchivedObjects:
    locations = omit_former_copies(exports).frame_locations
    locations = [each for each in locations if each.directory_id not in exports.export_ids and each not in siblings]
    paths = {location.directory.path for location in locations}
    files = [file for file in archived.result_files if os.path.dirname(file.path) in paths]
    return replace(archived, locations=locations, result_files=files)


def verify_run(client: Client, run: Run, on_progress: Callable[[int], None] = lambda _: None) -> VerificationReport:
    """`on_progress` gets the number of bytes read so far, on any thread."""
    required: list[RecordSet] = []
    while page := client.registry.call(
        control.GetRequiredRecords(run.info.run_id, required[-1].series if required else None), control.RequiredRecords
    ).records:
        required += page
    collection_ids = sorted({records.series.collection_id for records in required})
    membership = client.registry.get_membership()
    receivers, registry_id = membership.receivers, membership.registry_id
    scans = [_ReceiverScan(receiver) for receiver in receivers if receiver.state != ReceiverState.RETIRED]

    def scan_collection(scan: _ReceiverScan, collection_id: int, connection: Connection) -> None:
        connection.send_message(data.VerifyCollection(collection_id))
        while True:
            progress = receive_reply(connection, data.VerifyProgress)
            for records in progress.valid:
                scan.valid[records.series] |= records.decode_numbers()
            scan.corrupt_count += sum(len(records.decode_numbers()) for records in progress.corrupt)
            scan.byte_count += progress.byte_count
            on_progress(sum(other.byte_count for other in scans))
            if progress.is_done:
                return

    def scan_receiver(scan: _ReceiverScan) -> None:
        try:
            for collection_id in collection_ids:
                exchange = partial(scan_collection, scan, collection_id)
                client.records.connections.run_exchange(scan.receiver, SCAN_SILENCE_TIMEOUT, exchange, registry_id)
        except CONNECTION_ERRORS as error:
            scan.error = describe_error(error)

    executor = DaemonExecutor(len(scans), "wedgeline-verification")
    try:
        list(executor.map(scan_receiver, scans))
    finally:
        executor.shutdown(wait=False)  # After Ctrl-C, closing the client ends the scans.

    # After the scans, because records can be released during them.
    exports = client.registry.call(control.GetExports(run.info.run_id), control.ExportList)
    archived = client.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects)
    released_objects = {records.series: records.decode_numbers() for records in archived.objects}
    # Index 0 counts objects, and index 1 frames.
    totals, single_counts, lost_counts = [0, 0], [0, 0], [0, 0]
    single_frames, lost_frames = BitMap(), BitMap()
    for records in required:
        numbers, is_frames = records.decode_numbers(), records.series.holds_frames
        if is_frames:
            numbers -= decode_bitmap(exports.released_frames)
        numbers -= released_objects.get(records.series, BitMap())
        by_domain: defaultdict[str, BitMap] = defaultdict(BitMap)
        for scan in scans:
            by_domain[scan.receiver.failure_domain] |= scan.valid[records.series] & numbers
        once, twice = count_overlaps(by_domain.values())
        totals[is_frames] += len(numbers)
        single_counts[is_frames] += len(once - twice)
        lost_counts[is_frames] += len(numbers - once)
        if is_frames:
            single_frames |= once - twice
            lost_frames |= numbers - once
    released_frames = decode_bitmap(exports.released_frames) - decode_bitmap(exports.discarded_frames)
    audit, read_position = ExportAudit(run, DEFAULT_TIMEOUT, map), client.registry.seen_position
    siblings = _list_sibling_locations(exports, run.info.run_id)
    archive_files, stub_frames = _omit_exports(archived, exports, siblings), decode_bitmap(exports.stub_frames)
    absent_frames = released_frames - audit.verify_frames(released_frames, archive_files.locations)
    absent_stubs = stub_frames - audit.verify_stubs(stub_frames, archive_files.locations)
    absent_object_count = audit.count_lost_objects(archive_files, released_objects)
    own_ids = [each.directory_id for each in archive_files.locations if each.run_id == run.info.run_id]
    if own_ids and not (absent_object_count or absent_stubs):
        report = control.ReportFiles(run.info.run_id, own_ids[0], control.EMPTY_BITMAP, control.EMPTY_BITMAP)
        report = replace(report, verified_objects=archived.objects, verified_stubs=exports.stub_frames)
        send_reports(client.registry, [replace(report, read_position=read_position)])
    # A released record that only another run's directory or an export holds is not lost, but under-replicated: the user
    # may remove that directory, or copy only the run's own.
    export_locations = siblings + [each for each in exports.frame_locations if each.directory_id in exports.export_ids]
    # So is one at a former path of the archive. Without a marker id, the registry gets no report of what is there.
    export_locations += [replace(each, marker_id="") for each in list_former_copies(exports)]
    export_audit = ExportAudit(run, DEFAULT_TIMEOUT, map)
    exported_frames = export_audit.verify_frames(absent_frames, export_locations)
    single_frames |= absent_frames & exported_frames
    lost_frames |= absent_frames - exported_frames
    lost_stubs = absent_stubs - export_audit.verify_stubs(absent_stubs, export_locations)
    lost_object_count = absent_object_count and export_audit.count_lost_objects(
        archived, released_objects, reports_loss=True
    )
    totals[0] += sum(map(len, released_objects.values()))
    single_counts[0] += max(absent_object_count - lost_object_count, 0)
    lost_counts[0] += lost_object_count
    return VerificationReport(
        is_valid=not (absent_frames or absent_stubs or any(single_counts + lost_counts)),
        frame_count=totals[1] + len(released_frames),
        released_frame_count=len(released_frames),
        archive_problems=audit.describe_problems(),
        object_count=totals[0],
        read_bytes=sum(scan.byte_count for scan in scans),
        corrupt_copy_count=sum(scan.corrupt_count for scan in scans),
        under_replicated_frames=list_intervals(single_frames),
        lost_frames=list_intervals(lost_frames),
        lost_metadata_frames=list_intervals(lost_stubs),
        under_replicated_object_count=single_counts[0],
        lost_object_count=lost_counts[0],
        unreachable_receivers={scan.receiver.name: scan.error for scan in scans if scan.error},
    )
