"""The master file: virtual datasets over the wedge files, the instrument, and the list of masked frames.

It describes the files that are in the directory, not the run, so it is true at any moment of a live or split export.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime

import numpy as np
from pyroaring import BitMap

from wedgeline.archive.summary import WedgeSummary, get_file_version, read_summary
from wedgeline.archive.virtual_dataset import WEDGES_PATH, get_link_path, write_virtual_dataset
from wedgeline.client.export_audit import read_intact_rows
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import append_checksum
from wedgeline.formats.frame_metadata import METADATA_PATH, write_metadata
from wedgeline.formats.hdf5 import create_file, create_group, h5py, replace_nul, write_field
from wedgeline.formats.master_file import NOT_EXPORTED_REASON, OTHER_FORMAT_REASON, read_frame_lists
from wedgeline.formats.nxmx import Channel, get_array_types, write_entry, write_times
from wedgeline.formats.nxmx_warnings import list_warnings
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import FRAMES_PATH, FileOrigin, WedgeContents, read_contents
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import Row, compute_checksum, iter_ranges, pack_rows
from wedgeline.protocol.status import DISCARDED_REASON, Gap, RunStatus
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, update_file

GAP_DTYPE = np.dtype([("first_frame", "<u4"), ("last_frame", "<u4"), ("reason", h5py.string_dtype())])
WEDGE_CHECKSUM_DTYPE = np.dtype([("wedge_index", "<u4"), ("checksum", "<u8")])


@dataclass(frozen=True)
class MasterContents:
    frame_count: int
    wedge_file_count: int
    channels: list[Channel]  # Empty if no frame is an image.
    gaps: list[Gap]  # Frames that are in no file because the cluster cannot provide them.
    unexported_frames: BitMap  # Saved, but in no file.
    other_format_frames: BitMap  # In a wedge file, but masked in the image datasets.
    discarded_frames: BitMap  # In no file, because they are no hits.
    warnings: list[str] = field(default_factory=list)  # Values that stop a reader, and metadata that the file lacks.


def get_frame_extent(status: RunStatus) -> int:
    """Return the frame count of a finished run, and one more than the highest known frame of an open one."""
    return status.saved_frame_count + status.missing_frame_count if status.frame_count is None else status.frame_count


class MasterWriter:
    def __init__(
        self,
        directory: ExportLayout,
        start: StartMessage | None,
        origin: FileOrigin | None = None,
        fetch_expected_rows: Callable[[WedgeContents], list[Row]] = lambda contents: contents.rows,
    ) -> None:
        self._fetch_expected_rows = fetch_expected_rows
        self._confirmed_checksums: set[int] = set()  # Of files without an origin.
        self._origin = origin
        self._directory = directory
        self._start = start
        self._summaries: dict[int, WedgeSummary] = {}
        self.corrupt_frames = BitMap()  # In `list_frames`, but masked in the master file.

    def add_summary(self, wedge_index: int, summary: WedgeSummary) -> None:
        """Save `write_master` from reading this wedge file, unless it is replaced before then."""
        self._summaries[wedge_index] = summary

    @property
    def wedge_indexes(self) -> list[int]:
        return list(self._summaries)

    @property
    def summaries(self) -> list[WedgeSummary]:
        return list(self._summaries.values())

    def list_frames(self) -> BitMap:
        """Return the frames in the indexes of the wedge files, as of the last scan."""
        return BitMap.union(BitMap(), *(summary.frames for summary in self._summaries.values()))

    def list_stub_frames(self) -> BitMap:
        return BitMap.union(BitMap(), *(summary.stub_frames for summary in self._summaries.values()))

    def update_corrupt_frames(self, lost_frames: BitMap) -> None:
        """Read the wedge files that list `lost_frames`, because HDF5 would return the pixels of a corrupt one.

        A file that has all of them intact ends the search: a whole run may have been put back. Wedge jobs verify it in
        parallel, and their commits make the master file due again.
        """
        self.corrupt_frames = BitMap()
        if not lost_frames:
            return
        self.scan_wedge_files()
        for wedge_index, summary in self._summaries.items():
            if frames := summary.frames & lost_frames:
                rows = read_intact_rows(self._directory.get_wedge_path(wedge_index))
                if saved_rows := self._fetch_rows_on_conflict(wedge_index):
                    rows.intersection_update(saved_rows)
                frames -= BitMap(row[0] for row in rows)
                if not frames:
                    return
                self.corrupt_frames |= frames

    def _fetch_rows_on_conflict(self, wedge_index: int) -> list[Row] | None:
        """Return the saved rows of a wedge whose file has no origin and contradicts them, and otherwise None."""
        summary = self._summaries[wedge_index]
        if summary.origin or summary.rows_checksum in self._confirmed_checksums:
            return None
        if contents := read_contents(self._directory.get_wedge_path(wedge_index)):
            if (rows := self._fetch_expected_rows(contents)) != contents.rows:
                return rows
            self._confirmed_checksums.add(contents.compute_rows_checksum())
        return None

    def _compute_expected_checksum(self, wedge_index: int) -> int:
        saved_rows = self._fetch_rows_on_conflict(wedge_index)
        return compute_checksum(pack_rows(saved_rows)) if saved_rows else self._summaries[wedge_index].rows_checksum

    def read_generation(self) -> int | None:
        """Return None unless the directory has an intact master file with a generation."""
        with contextlib.suppress(OSError):
            evict_file(self._directory.master_path)
        lists = read_frame_lists(self._directory.master_path)
        return lists.generation if lists and (lists.has_start_message or not self._start) else None

    def write_master(
        self,
        status: RunStatus,
        discarded_frames: Iterable[int] = (),
        generation: int = 0,
        validate_lease: Callable[[], None] = lambda: None,
    ) -> MasterContents:
        def replace_master(staging: Staging) -> MasterContents:
            validate_lease()
            return self._replace_master(status, BitMap(discarded_frames), generation, staging)

        return update_file(self._directory.master_path, replace_master)

    def _replace_master(
        self, status: RunStatus, discarded_frames: BitMap, generation: int, staging: Staging
    ) -> MasterContents:
        self.scan_wedge_files()
        contents = self._describe_contents(status, discarded_frames)
        temporary_path = staging.get_temporary_path(self._directory.master_path)
        with create_file(temporary_path) as file:
            self._link_wedge_files(create_group(file, WEDGES_PATH, "NXcollection"))
            if contents.channels:
                self._write_images(file, contents, status)
            self._write_metadata(file, contents)
            write_entry(file, status.name, contents.channels, self._start, is_master=True)
            self._write_frame_lists(create_group(file, FRAMES_PATH, "NXcollection"), contents, status)
            file[FRAMES_PATH].attrs.update(
                generation=generation,
                data_name=self._directory.data_name or self._directory.run_name,
                has_start_message=int(self._start is not None),
                is_frame_count_uncertain=int(status.is_frame_count_uncertain),
            )
        append_checksum(temporary_path)
        staging.publish_file(self._directory.master_path)
        return contents

    def _write_images(self, file: h5py.File, contents: MasterContents, status: RunStatus) -> None:
        """Write the image datasets with their times, and add to `contents.warnings`."""
        wedge_frames, master_name = self._list_image_wedges(contents), self._directory.master_path.name
        masked_frames = get_gap_frames(contents.gaps) | contents.unexported_frames | contents.other_format_frames
        masked_frames |= contents.discarded_frames
        corrupt_frames = self.corrupt_frames.union(*(summary.corrupt_frames for summary in self._summaries.values()))
        unmapped_frames = masked_frames[:1] | corrupt_frames  # dxtbx's count of available images ends at the first.
        for index, channel in enumerate(contents.channels):
            write_virtual_dataset(
                file, master_name, index, channel, contents.frame_count, wedge_frames, unmapped_frames
            )
        write_times(file, self._start, range(contents.frame_count), datetime.fromtimestamp(status.creation_time, UTC))
        contents.warnings.extend(list_warnings(contents.channels, self._start))

    def _write_metadata(self, file: h5py.File, contents: MasterContents) -> None:
        tables = {summary.frame_numbers.start: summary.metadata for summary in self._summaries.values()}
        if omitted_keys := write_metadata(file, contents.frame_count, tables):
            contents.warnings.append(
                f"the image metadata {', '.join(omitted_keys):.500} exceeds a limit of {METADATA_PATH}; "
                "it is whole only in the frames of the wedge files"
            )

    def scan_wedge_files(self) -> None:
        known_summaries, self._summaries = self._summaries, {}
        for wedge_index in self._directory.list_wedge_indexes():
            path = self._directory.get_wedge_path(wedge_index)
            summary = known_summaries.get(wedge_index)
            if summary is None or summary.file_version != get_file_version(path):
                summary = read_summary(path, self._start if self._directory.has_own_wedge_files else None)
            # A file that is left out is due again.
            if summary and summary.origin in (None, self._origin) and not summary.lacks_start_message:
                self._summaries[wedge_index] = summary

    def _describe_contents(self, status: RunStatus, discarded_frames: BitMap) -> MasterContents:
        summaries = self._summaries.values()
        image_counts: Counter[tuple[Channel, ...]] = Counter()
        for summary in summaries:
            image_counts[tuple(summary.channels)] += len(summary.image_frames)
        channels = list(max(+image_counts, key=image_counts.__getitem__, default=()))
        frames, image_frames = self.list_frames(), BitMap()
        for summary in summaries:
            if get_array_types(summary.channels) == get_array_types(channels):
                image_frames |= summary.image_frames
        frame_count = max(get_frame_extent(status), frames.max() + 1 if frames else 0)
        frames -= self.corrupt_frames
        absent_frames = frames.flip(0, frame_count) - discarded_frames
        gaps = [
            Gap(numbers[0], numbers[-1], gap.reason, gap.is_pending)
            for gap in sorted(status.gaps + status.lost_frames, key=lambda gap: gap.first_frame)
            for numbers in iter_ranges(absent_frames & get_gap_frames([gap]))
        ]
        other_format_frames = frames - image_frames if channels else BitMap()
        unexported_frames = absent_frames - get_gap_frames(gaps)
        return MasterContents(
            frame_count,
            len(summaries),
            channels,
            gaps,
            unexported_frames,
            other_format_frames,
            discarded_frames - frames,
        )

    def _link_wedge_files(self, group: h5py.Group) -> None:
        for wedge_index in self._summaries:
            file_name = self._directory.get_wedge_path(wedge_index).name  # Relative, so the directory can be moved.
            group[get_link_path(wedge_index)] = h5py.ExternalLink(file_name, "/")

    def _list_image_wedges(self, contents: MasterContents) -> dict[int, range]:
        """Return the frame numbers of each wedge file that has the run's channels."""
        return {
            wedge_index: range(summary.frame_numbers.start, min(summary.frame_numbers.stop, contents.frame_count))
            for wedge_index, summary in self._summaries.items()
            if get_array_types(summary.channels) == get_array_types(contents.channels)
        }

    def _write_frame_lists(self, group: h5py.Group, contents: MasterContents, status: RunStatus) -> None:
        rows = [(gap.first_frame, gap.last_frame, replace_nul(gap.reason)) for gap in contents.gaps]
        for frames, reason in (
            (contents.unexported_frames, NOT_EXPORTED_REASON),
            (contents.other_format_frames, OTHER_FORMAT_REASON),
            (contents.discarded_frames, DISCARDED_REASON),
        ):
            rows += [(numbers[0], numbers[-1], reason) for numbers in iter_ranges(frames)]
        group["gaps"] = np.array(sorted(rows), GAP_DTYPE)
        excluded_rows = [(gap.first_frame, gap.last_frame, replace_nul(gap.reason)) for gap in status.excluded_frames]
        group["excluded"] = np.array(excluded_rows, GAP_DTYPE)
        checksums = [
            (wedge_index, self._compute_expected_checksum(wedge_index))
            for wedge_index in self._summaries
            if wedge_index < MAX_FRAME_COUNT  # A user's copy of a wedge file can have any number in its name.
        ]
        group["wedge_checksums"] = np.array(checksums, WEDGE_CHECKSUM_DTYPE)
        write_field(group, "frame_count", contents.frame_count)
        write_field(group, "expected_frame_count", status.expected_frame_count)
        write_field(group, "wedge_size", status.wedge_size)
        write_field(group, "is_finished", status.is_finished)
        write_field(group, "finish_reason", status.finish_reason)
