"""The master file: virtual datasets over the wedge files, the instrument, and the list of masked frames.

It is derived from the manifest and from the files that are in the directory, so it is true at any moment of a live or
split export. It names only primary paths, which stay valid when a wedge gets another record file.
"""

import contextlib
import io
import os
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from operator import attrgetter

import msgspec
import numpy as np
from pyroaring import BitMap

from wedgeline.archive.virtual_dataset import (
    GUARDS_PATH,
    SOURCES_PATH,
    WEDGES_PATH,
    get_link_path,
    write_virtual_dataset,
)
from wedgeline.archive.wedge_union import WedgeSummary
from wedgeline.archive.write_once import write_staged_file
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_checksum import append_checksum
from wedgeline.formats.frame_metadata import METADATA_PATH, write_metadata
from wedgeline.formats.hdf5 import create_file, create_group, h5py, replace_nul, write_field
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.master_file import NOT_EXPORTED_REASON, OTHER_FORMAT_REASON, read_frame_lists
from wedgeline.formats.nxmx import Channel, create_entry_file, get_array_types, write_entry, write_labels, write_times
from wedgeline.formats.nxmx_warnings import list_warnings
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import FRAMES_PATH
from wedgeline.protocol.gaps import get_gap_frames, get_interval_numbers
from wedgeline.protocol.labels import SAMPLE_LABEL
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import compute_checksum, iter_ranges
from wedgeline.protocol.status import DISCARDED_REASON, Gap
from wedgeline.storage.disk_reader import evict_file
from wedgeline.storage.fenced_file import Staging, update_file

LAYOUT_VERSION = 3  # A master file of another layout is not current, so the next job replaces it.
GAP_DTYPE = np.dtype([("first_frame", "<u4"), ("last_frame", "<u4"), ("reason", h5py.string_dtype())])
WEDGE_CHECKSUM_DTYPE = np.dtype([("wedge_index", "<u4"), ("checksum", "<u8")])


@dataclass(frozen=True)
class MasterContents:
    frame_count: int
    wedge_file_count: int
    channels: list[Channel]  # The list is empty if no frame is an image.
    gaps: list[Gap]  # These frames are in no file, because the cluster cannot provide them.
    unexported_frames: BitMap  # These frames are saved, but are in no file.
    other_format_frames: BitMap  # These frames are in a wedge file, but are masked in the image datasets.
    discarded_frames: BitMap  # These frames are in no file, because they are non-hits.
    # The warnings name values that stop a reader, and metadata that the file lacks.
    warnings: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class MasterWriter:
    layout: ExportLayout
    start: StartMessage | None
    manifest: Manifest
    summaries: Mapping[int, WedgeSummary]  # The summaries are keyed by wedge index, in ascending order.
    corrupt_frames: BitMap  # These frames are listed in `summaries`, but must be masked.

    def list_frames(self) -> BitMap:
        return BitMap.union(BitMap(), *(summary.frames for summary in self.summaries.values()))

    def list_stub_frames(self) -> BitMap:
        return BitMap.union(BitMap(), *(summary.stub_frames for summary in self.summaries.values()))

    def _compute_source_checksum(self) -> int:
        wedges = [
            (index, each.root_path, each.rows_checksum, len(each.stub_frames)) for index, each in self.summaries.items()
        ]
        sources = LAYOUT_VERSION, self.manifest, wedges, list(self.corrupt_frames), self.start is not None
        return compute_checksum(msgspec.json.encode(sources))

    def is_master_current(self) -> bool:
        """Return whether the disk has an intact master file that was derived from the same files."""
        with contextlib.suppress(OSError):
            evict_file(self.layout.master_path)
        lists = read_frame_lists(self.layout.master_path)
        return lists is not None and lists.source_checksum == self._compute_source_checksum()

    def write_master(self, validate_lease: Callable[[], None] = lambda: None) -> MasterContents:
        def replace_master(staging: Staging) -> MasterContents:
            validate_lease()
            return self._replace_master(staging)

        return update_file(self.layout.master_path, replace_master)

    def _replace_master(self, staging: Staging) -> MasterContents:
        """The file is built in memory, so that its checksum covers the intended bytes, and those can be read back."""
        contents, buffer = self.describe_contents(), io.BytesIO()
        with create_entry_file(buffer, contents.channels, self.start, is_master=True) as file:
            self._link_wedge_files(create_group(file, WEDGES_PATH, "NXcollection"))
        self._write_images(buffer, contents)
        with create_file(buffer, "r+") as file:
            if contents.channels:
                self._describe_images(file, contents)
            self._write_metadata(file, contents)
            run_name, labels = self.manifest.descriptor.name, self.manifest.get_labels()
            write_entry(
                file, run_name, contents.channels, self.start, is_master=True, sample_name=labels.get(SAMPLE_LABEL)
            )
            write_labels(file, labels)
            self._write_frame_lists(create_group(file, FRAMES_PATH, "NXcollection"), contents)
            file[FRAMES_PATH].attrs.update(
                generation=self.manifest.generation,
                source_checksum=np.uint64(self._compute_source_checksum()),
                data_name=self.manifest.data_name,
                has_start_message=int(self.start is not None),
                is_frame_count_uncertain=int(self.manifest.is_frame_count_uncertain),
            )
        append_checksum(buffer)
        write_staged_file(self.layout.master_path, buffer.getvalue(), staging)
        staging.publish_file(self.layout.master_path)
        return contents

    def _write_images(self, buffer: io.BytesIO, contents: MasterContents) -> None:
        wedge_frames, master_name = self._list_image_wedges(contents), self.layout.master_path.name
        masked_frames = get_gap_frames(contents.gaps) | contents.unexported_frames | contents.other_format_frames
        masked_frames |= contents.discarded_frames
        # A wedge file masks its own absent frames, but dxtbx must find the first one to count the available images.
        masked_frames = masked_frames[:1] | self.corrupt_frames
        for index, channel in enumerate(contents.channels):
            write_virtual_dataset(
                buffer, master_name, index, channel, contents.frame_count, wedge_frames, masked_frames
            )

    def _describe_images(self, file: h5py.File, contents: MasterContents) -> None:
        """Write the times and the NeXus classes that the image datasets need, and add to `contents.warnings`."""
        for group_path in (SOURCES_PATH, GUARDS_PATH):
            create_group(file, group_path, "NXcollection")
        creation_date = datetime.fromtimestamp(self.manifest.descriptor.creation_time, UTC)
        write_times(file, self.start, range(contents.frame_count), creation_date)
        contents.warnings.extend(list_warnings(contents.channels, self.start))

    def _write_metadata(self, file: h5py.File, contents: MasterContents) -> None:
        tables = {summary.frame_numbers.start: summary.metadata for summary in self.summaries.values()}
        if omitted_keys := write_metadata(file, contents.frame_count, tables):
            contents.warnings.append(
                f"the image metadata {', '.join(omitted_keys):.500} exceeds a limit of {METADATA_PATH}; "
                "it is whole only in the frames of the wedge files"
            )

    def describe_contents(self) -> MasterContents:
        manifest, summaries = self.manifest, self.summaries.values()
        discarded_frames = get_interval_numbers(manifest.discarded_frames)
        image_counts: Counter[tuple[Channel, ...]] = Counter()
        for summary in summaries:
            image_counts[tuple(summary.channels)] += len(summary.image_frames)
        channels = list(max(+image_counts, key=image_counts.__getitem__, default=()))
        frames, image_frames = self.list_frames(), BitMap()
        for summary in summaries:
            if get_array_types(summary.channels) == get_array_types(channels):
                image_frames |= summary.image_frames
        frame_count = max(manifest.frame_count, frames.max() + 1 if frames else 0)
        frames -= self.corrupt_frames
        absent_frames = frames.flip(0, frame_count) - discarded_frames
        gaps: list[Gap] = []
        for gap in sorted(
            manifest.gaps + manifest.lost_frames + manifest.earlier_frames, key=attrgetter("first_frame")
        ):
            if absent_frames.contains_range(gap.first_frame, gap.last_frame + 1):  # The usual case needs no new bitmap.
                gaps.append(gap)
            else:
                parts = iter_ranges(absent_frames & get_gap_frames([gap]))
                gaps += [Gap(numbers[0], numbers[-1], gap.reason, gap.is_pending) for numbers in parts]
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
        for wedge_index, summary in self.summaries.items():
            # The name is relative, so that the directory can be moved.
            file_name = self.layout.get_wedge_path(wedge_index).name
            link_name = get_link_path(wedge_index).encode()
            group.id.links.create_external(link_name, os.fsencode(file_name), summary.root_path.encode())

    def _list_image_wedges(self, contents: MasterContents) -> dict[int, range]:
        """Return the frame numbers of each wedge file that has the run's channels."""
        return {
            wedge_index: range(summary.frame_numbers.start, min(summary.frame_numbers.stop, contents.frame_count))
            for wedge_index, summary in self.summaries.items()
            if get_array_types(summary.channels) == get_array_types(contents.channels)
        }

    def _write_frame_lists(self, group: h5py.Group, contents: MasterContents) -> None:
        manifest = self.manifest
        rows = [(gap.first_frame, gap.last_frame, replace_nul(gap.reason)) for gap in contents.gaps]
        for frames, reason in (
            (contents.unexported_frames, NOT_EXPORTED_REASON),
            (contents.other_format_frames, OTHER_FORMAT_REASON),
            (contents.discarded_frames, DISCARDED_REASON),
        ):
            rows += [(numbers[0], numbers[-1], reason) for numbers in iter_ranges(frames)]
        group["gaps"] = np.array(sorted(rows), GAP_DTYPE)
        excluded_rows = [(gap.first_frame, gap.last_frame, replace_nul(gap.reason)) for gap in manifest.excluded_frames]
        group["excluded"] = np.array(excluded_rows, GAP_DTYPE)
        checksums = [
            (wedge_index, summary.rows_checksum)
            for wedge_index, summary in self.summaries.items()
            if wedge_index < MAX_FRAME_COUNT  # A user's copy of a wedge file can have any number in its name.
        ]
        group["wedge_checksums"] = np.array(checksums, WEDGE_CHECKSUM_DTYPE)
        write_field(group, "frame_count", contents.frame_count)
        write_field(group, "expected_frame_count", manifest.descriptor.expected_frame_count)
        write_field(group, "wedge_size", manifest.descriptor.wedge_size)
        write_field(group, "is_finished", manifest.is_finished)
        write_field(group, "finish_reason", manifest.finish_reason)
