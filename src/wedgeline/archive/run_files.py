"""Brings the directory of one run up to date with the cluster: its attachments, results and manifest."""

import contextlib
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace
from pyroaring import BitMap

from wedgeline.archive.losses import iter_readable
from wedgeline.archive.run_directory import DerivedFiles, RunDirectory
from wedgeline.archive.shared_calibration import update_shared_calibration
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.archive.wedges import LocationFilter, WedgeExporter, WedgeOutcome
from wedgeline.client.added_metadata import ChunkStore, get_chunk_frames
from wedgeline.client.archive_reader import get_layout
from wedgeline.client.client import Client
from wedgeline.client.object_reader import ObjectReader
from wedgeline.client.run import Run
from wedgeline.errors import RunNotFoundError
from wedgeline.formats.link_stamp import list_record_paths
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.read_errors import read_unless_damaged
from wedgeline.formats.result_batch import create_entry
from wedgeline.formats.result_file import ExportedResult, ResultFile
from wedgeline.formats.run_descriptor import RunDescriptor
from wedgeline.formats.run_knowledge import replace_lost_chunks
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import read_mapped_contents
from wedgeline.jungfrau.attachments import list_calibration_parts
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers, list_intervals
from wedgeline.protocol.records import (
    CALIBRATION_ATTACHMENT,
    ObjectPointer,
    RecordSet,
    Series,
    decode_bitmap,
    find_wedges,
    split_object_id,
)
from wedgeline.protocol.status import Gap, RunStatus
from wedgeline.storage.fenced_file import name_path_in_errors

UNREADABLE_REASON = "no receiver and no archive file returned a valid copy"
EARLIER_ARCHIVE_REASON = "only in an earlier archive, at {}"


@dataclass(frozen=True)
class ArchivedResults:
    objects: list[RecordSet]  # These results and attachments were read back from the disk.
    accepted_wedges: BitMap
    earlier_wedges: BitMap  # The results of these wedges are only in an earlier archive.
    is_complete: bool  # This is True if no result or attachment is absent, apart from those in an earlier archive.


def get_frame_extent(status: RunStatus) -> int:
    """Return the frame count of a finished run, and one more than the highest known frame of an open one."""
    return status.saved_frame_count + status.missing_frame_count if status.frame_count is None else status.frame_count


def fetch_descriptor(client: Client, run: Run) -> RunDescriptor:
    # This request comes first, because the client learns `registry_id` from a reply.
    creation_time = run.get_status(0).creation_time
    return RunDescriptor.create(client.registry.registry_id or "", run.info, creation_time)


def _create_object_filter(objects: Iterable[RecordSet]) -> Callable[[ObjectPointer], bool]:
    numbers = {records.series: records.decode_numbers() for records in objects}
    return lambda pointer: pointer.row[0] in numbers.get(pointer.series, ())


class RunFiles:
    """`select_locations` picks the directories from which released records may be read. The default is all."""

    def __init__(
        self,
        client: Client,
        run: Run,
        directory: RunDirectory,
        select_locations: LocationFilter | None = None,
        awaits_receivers: bool = False,
    ) -> None:
        self.run = run
        self.directory = directory
        self.lost_attachments: list[str] = []
        self.exporter = WedgeExporter(client, run.info, directory, select_locations or list, awaits_receivers)
        self._client = client
        self._select_locations = select_locations
        self._awaits_receivers = awaits_receivers
        self._skipped_frames = BitMap()
        self._metadata_chunk_count = 0
        self._lost_chunks: dict[int, list[tuple[int, int]]] = {}

    def _create_object_reader(self, info: control.RunInfo) -> ObjectReader:
        """A reader that leaves out directories reports no loss, because one of those may have the object."""
        client = self._client
        if (select_locations := self._select_locations) is None:
            return Run(client.registry, client.records, info).objects

        def locate_objects(timeout: float) -> control.ArchivedObjects:
            archived = client.registry.call(control.GetArchivedObjects(info.run_id), control.ArchivedObjects, timeout)
            return replace(archived, locations=select_locations(archived.locations), result_files=[])

        return ObjectReader(client.records, info, locate_objects)

    def _fetch_attachments(self, info: control.RunInfo, names: list[str]) -> Iterator[tuple[str, bytes]]:
        reader = self._create_object_reader(info)
        return iter_readable(
            self._client,
            info.run_id,
            names,
            lambda names, timeout: (reader.read_attachment(name, timeout) for name in names),
            lambda lost_records, name: lost_records.has_object(info.attachments[name]),
            self._awaits_receivers,
        )

    def update_attachments(self) -> None:
        """Write the attachments that are absent or damaged, and list those that are lost."""
        absent_names = sorted(self.run.info.attachments.keys() - self.directory.read_attachments().keys())
        for name, payload in self._fetch_attachments(self.run.info, absent_names.copy()):
            self.directory.add_attachment(name, payload)
            absent_names.remove(name)
        if not update_shared_calibration(self.directory, self._iter_calibrations):
            absent_names.append(CALIBRATION_ATTACHMENT)
        self.lost_attachments = absent_names

    def _iter_calibrations(self, run_name: str) -> Iterator[bytes]:
        with contextlib.suppress(RunNotFoundError):
            info = self._client.get_run(run_name).info
            yield b"".join(part for _, part in self._fetch_attachments(info, list_calibration_parts(info.attachments)))

    def update_added_metadata(self) -> bool:
        """Write the chunks of added metadata that are absent or damaged. Return False if one of them is lost."""
        store = ChunkStore(self._client.registry, self._client.records, self.run.info)
        entries, payloads = store.list_chunks().entries, self.directory.read_metadata_chunks()
        absent_entries = [entry for entry in entries if entry.pointer.object_id not in payloads]
        fetched = iter_readable(
            self._client,
            self.run.info.run_id,
            sorted(absent_entries, key=lambda entry: entry.pointer.object_id),
            store.iter_stored_payloads,
            lambda lost_records, entry: lost_records.has_object(entry.pointer),
            self._awaits_receivers,
        )
        new_payloads = {entry.pointer.object_id: payload for entry, payload in fetched}
        self.directory.add_metadata_chunks(new_payloads)
        self._metadata_chunk_count = len(payloads) + len(new_payloads)
        lost_entries = [entry for entry in absent_entries if entry.pointer.object_id not in new_payloads]
        self._lost_chunks = {each.pointer.object_id: list_intervals(get_chunk_frames([each])) for each in lost_entries}
        return not lost_entries

    def load_original_start(self) -> None:
        """Give the wedge files that are named after another run the geometry of that run, while it exists."""
        with contextlib.suppress(RunNotFoundError):
            info = self._client.get_run(self.directory.layout.data_name or self.run.name).info
            if info.frame_set_id == self.run.info.frame_set_id and START_ATTACHMENT in info.attachments:
                attachments = dict(self._fetch_attachments(info, [START_ATTACHMENT]))
                store = self.directory.wedges
                store.record_start = load_start_message(attachments, info.metadata_json) or store.record_start

    def add_outcome(self, outcome: WedgeOutcome) -> None:
        self._skipped_frames = (self._skipped_frames - outcome.verified_frames) | outcome.skipped_frames
        if outcome.summary:
            self.directory.wedges.add_summary(outcome.wedge_index, outcome.summary)

    def update_derived_files(
        self,
        job: control.RunJob,
        history: LinkHistory,
        validate_lease: Callable[[], None],
        results: ArchivedResults | None,
    ) -> DerivedFiles:
        """Write a manifest unless the directory has one of the job's generation. An export passes no `results`."""
        old_manifest = self.directory.read_manifest()
        if old_manifest and old_manifest.generation >= job.generation and not old_manifest.is_recovered:
            return self.directory.regenerate_derived_files(history, validate_lease)
        manifest = self._create_manifest(old_manifest, results)
        self.directory.write_manifest(manifest, job.generation, validate_lease)
        # The scrub verifies the link files of an archive. An export has none, so only `--follow` omits that.
        verifies_links = results is None and not self._awaits_receivers
        derived = self.directory.regenerate_derived_files(history, validate_lease, verifies_links)
        has_pending_frames = manifest.is_finished and manifest.pending_frames
        if has_pending_frames and manifest.get_pending_frames() <= derived.frames | derived.stub_frames:
            # Other slots have written the last wedge files meanwhile. The master file lists them, so no job follows.
            self.directory.write_manifest(replace(manifest, pending_frames=UNSET), job.generation, validate_lease)
            derived = self.directory.regenerate_derived_files(history, validate_lease, verifies_links=False)
        return derived

    def _find_pending_frames(self, manifest: Manifest, old: Manifest, released_frames: BitMap) -> BitMap:
        """Return the saved frames that the cluster has yet to supply. Only the files of new frames are read."""
        layout, wedge_size = self.directory.layout, self.directory.wedges.wedge_size
        frames = manifest.get_saved_frames()
        frames -= old.get_saved_frames() - old.get_pending_frames() - get_gap_frames(old.lost_frames)
        frames -= get_gap_frames(manifest.lost_frames) | get_interval_numbers(manifest.discarded_frames)
        frames -= released_frames
        with name_path_in_errors("read", layout.path):
            for wedge_index in set(find_wedges(frames, wedge_size)).intersection(layout.list_wedge_indexes()):
                for contents in filter(None, map(read_mapped_contents, list_record_paths(layout, wedge_index))):
                    frames -= BitMap([*contents.index["number"].tolist(), *contents.stubs])
        return frames

    def _create_manifest(self, old_manifest: Manifest | None, results: ArchivedResults | None) -> Manifest:
        first_position = self._client.registry.seen_position
        status, old = self.run.get_status(), old_manifest or Manifest(descriptor=self.directory.descriptor)
        exports = self._client.registry.call(control.GetExports(self.run.info.run_id), control.ExportList)
        discarded_frames = decode_bitmap(exports.discarded_frames)
        unlisted_frames = self._skipped_frames - discarded_frames - get_gap_frames(status.lost_frames)
        manifest = Manifest(
            descriptor=self.directory.descriptor,
            frame_count=get_frame_extent(status),
            is_finished=status.is_finished,
            finish_reason=status.finish_reason,
            is_frame_count_uncertain=status.is_frame_count_uncertain,
            gaps=status.gaps,
            lost_frames=status.lost_frames
            + [Gap(*bounds, UNREADABLE_REASON) for bounds in list_intervals(unlisted_frames)],
            earlier_frames=_list_earlier_frames(exports) if results else old.earlier_frames,
            excluded_frames=status.excluded_frames,
            rejected_gaps=list_intervals(decode_bitmap(exports.rejected_frames) & get_gap_frames(status.gaps)) or UNSET,
            late_frames=list_intervals(get_gap_frames(status.late_frames)),
            discarded_frames=list_intervals(discarded_frames),
            accepted_wedges=list_intervals(results.accepted_wedges) if results else old.accepted_wedges,
            earlier_wedges=list_intervals(results.earlier_wedges) if results else old.earlier_wedges,
            pause_reason=status.pause_reason,
            code_difference=status.code_difference or old.code_difference,
            metadata_chunk_count=max(self._metadata_chunk_count, old.metadata_chunk_count),
            labels=status.labels,
            label_version=status.label_version,
            label_records=exports.label_records,
            status_positions=(first_position, self._client.registry.seen_position),
        )
        # An archive has had each released frame, unless an earlier archive has it. An export has yet to copy those.
        released_frames = decode_bitmap(exports.released_frames) if results else BitMap()
        pending_frames = self._find_pending_frames(manifest, old, released_frames)
        manifest = replace_lost_chunks(manifest, self._lost_chunks)
        return replace(manifest, pending_frames=list_intervals(pending_frames) or UNSET)

    def update_results(self, earlier_objects: Sequence[RecordSet]) -> ArchivedResults:
        """Add the results that no batch has, and read back all of them. `earlier_objects` stay in another archive."""
        info, is_earlier = self.run.info, _create_object_filter(earlier_objects)
        completed_count = self.run.get_status(0).completed_wedge_count
        entries = self.run.list_accepted_results()
        accepted_wedges = BitMap(entry.wedge_index for entry in entries)
        if len(entries) < completed_count:  # The registry cannot describe the results of a packed table that is lost.
            accepted_wedges.update(self.run.get_status().lost_result_wedges)
        batches = self.directory.open_results()
        absent_entries = [entry for entry in entries if batches.read_result(entry) is None]
        self.directory.add_results(
            self._fetch_results([each for each in absent_entries if not is_earlier(each.pointer)])
        )
        if absent_entries:
            batches = self.directory.open_results()
            absent_entries = [entry for entry in absent_entries if batches.read_result(entry) is None]
        absent_wedges = BitMap(entry.wedge_index for entry in absent_entries)
        earlier_wedges = BitMap(entry.wedge_index for entry in absent_entries if is_earlier(entry.pointer))
        names = self.directory.read_attachments()
        pointers = [entry.pointer for entry in entries if entry.wedge_index not in absent_wedges]
        lacks_attachments = any(name not in names and not is_earlier(each) for name, each in info.attachments.items())
        return ArchivedResults(
            _group_objects(info.run_id, pointers + [info.attachments[name] for name in names]),
            accepted_wedges,
            earlier_wedges,
            len(pointers) + len(earlier_wedges) == len(accepted_wedges) and not lacks_attachments,
        )

    def _fetch_results(self, entries: list[control.AcceptedResult]) -> Iterator[tuple[ExportedResult, bytes]]:
        """The joined file comes first, because it can have a result whose batch is lost. Its checksum is compared."""
        path, creation_time = self.directory.layout.results_path, self.directory.descriptor.creation_time
        joined_file = read_unless_damaged(lambda: ResultFile(path, creation_time))
        remaining_entries, reader = [], self._create_object_reader(self.run.info)
        for entry in entries:
            if joined_file is None or (payload := joined_file.read_part(entry)) is None:
                remaining_entries.append(entry)
            else:
                yield create_entry(entry), payload
        for entry, payload in iter_readable(
            self._client,
            self.run.info.run_id,
            remaining_entries,
            reader.iter_results,
            lambda lost_records, entry: lost_records.has_object(entry.pointer),
        ):
            yield create_entry(entry), payload


def _group_objects(run_id: int, pointers: list[ObjectPointer]) -> list[RecordSet]:
    object_ids = map(split_object_id, sorted(pointer.object_id for pointer in pointers))
    return [
        RecordSet.create(Series(run_id, origin), BitMap(number for _, number in group))
        for origin, group in itertools.groupby(object_ids, operator.itemgetter(0))
    ]


def _list_earlier_frames(exports: control.ExportList) -> list[Gap]:
    paths: dict[int, Path] = {each.directory_id: get_layout(each).path for each in reversed(exports.frame_locations)}
    gaps, listed_frames = [], BitMap()
    for directory_id, frames in exports.earlier_frames.items():
        reason = EARLIER_ARCHIVE_REASON.format(bytes(paths[directory_id]).decode(errors="replace"))
        gaps += [Gap(*bounds, reason) for bounds in list_intervals(decode_bitmap(frames) - listed_frames)]
        listed_frames |= decode_bitmap(frames)
    return gaps
