"""Divides the frames of results into groups, by the images' own metadata and by the values that were added later."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

from pyroaring import BitMap

from wedgeline.client.grouping import find_group_name
from wedgeline.errors import PreconditionError, UnavailableError
from wedgeline.protocol.added_metadata import AddedMetadata
from wedgeline.protocol.control import AcceptedResult
from wedgeline.protocol.groups import list_group_keys, normalize_group_by
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import decode_bitmap, find_wedges, format_numbers

if TYPE_CHECKING:
    from wedgeline.client.readable_run import ReadableRun

BATCH_FRAME_COUNT = 10_000  # The metadata of the wedges that span this many frames is read together.

Groups = dict[str, BitMap]


def get_wedge_frames(entry: AcceptedResult, wedge_size: int) -> BitMap:
    """Return the numbers of the entry's wedge that are not excluded. Those of a last wedge may exceed the count."""
    first_frame = entry.wedge_index * wedge_size
    numbers = BitMap(range(first_frame, min(first_frame + wedge_size, MAX_FRAME_COUNT)))
    return numbers - decode_bitmap(entry.excluded_frames) if entry.excluded_frames else numbers


class ResultGrouper:
    """Groups the results of one run by `group_by`, which defaults to the run's own.

    A result records the groups of its images for the run's own keys. For other keys, and in an archive from before
    0.4.1, they come from the metadata of the images.
    """

    def __init__(self, run: "ReadableRun", group_by: str | Sequence[str] | None = None) -> None:
        self._run = run
        self.keys = list_group_keys(normalize_group_by(group_by) if group_by else run.info.group_by)
        self._has_run_keys = self.keys == list_group_keys(run.info.group_by)
        self._image_groups: dict[int, Groups] = {}  # The groups that were read, keyed by wedge index.
        self._added_metadata = AddedMetadata()
        self.chunk_count = 0  # The added metadata had this many chunks at the last `refresh_values`.

    def refresh_values(self, timeout: float) -> bool:
        """Read the added metadata, and return whether it has grown, in which case frames may have changed groups."""
        if not self.keys:
            return False
        self._added_metadata = self._run.read_added_metadata(timeout)
        previous_count, self.chunk_count = self.chunk_count, self._added_metadata.chunk_count
        return previous_count != self.chunk_count

    def find_pending_wedges(self, entries: Sequence[AcceptedResult]) -> BitMap:
        """Return the wedges of `entries` whose groups need frames that a directory has not received yet."""
        all_frames = (
            get_wedge_frames(entry, self._run.wedge_size)
            for entry in entries
            if self.keys and not self._has_recorded_groups(entry) and entry.wedge_index not in self._image_groups
        )
        if not (frames := BitMap().union(*all_frames)):
            return BitMap()
        return find_wedges(self._run.find_pending_frames(frames), self._run.wedge_size)

    def _has_recorded_groups(self, entry: AcceptedResult) -> bool:
        return self._has_run_keys and entry.groups is not None

    def iter_groups(self, entries: Sequence[AcceptedResult], timeout: float) -> Iterator[Groups]:
        """Yield the groups of each of `entries`, with the added values as of the last `refresh_values`."""
        batch_size = max(1, BATCH_FRAME_COUNT // self._run.wedge_size)
        for index, entry in enumerate(entries):
            if not self.keys:
                yield {}
            elif self._has_recorded_groups(entry):
                groups = {name: decode_bitmap(frames) for name, frames in (entry.groups or {}).items()}
                yield self._added_metadata.split_groups(self.keys, groups)
            else:
                if entry.wedge_index not in self._image_groups:
                    self._read_image_groups(entries[index : index + batch_size], timeout)
                yield self._added_metadata.split_groups(self.keys, self._image_groups[entry.wedge_index])

    def _read_image_groups(self, entries: Sequence[AcceptedResult], timeout: float) -> None:
        if pending_wedges := self.find_pending_wedges(entries):
            raise UnavailableError(
                f"the values of {', '.join(self.keys)} of wedges {format_numbers(pending_wedges)} of run "
                f"{self._run.name} are unknown until their frames are archived; repeat the call then"
            )
        frames = {entry.wedge_index: get_wedge_frames(entry, self._run.wedge_size) for entry in entries}
        metadata = self._run.read_image_metadata(BitMap().union(*frames.values()), timeout)
        if metadata.unreadable_frames:
            raise UnavailableError(
                f"the values of {', '.join(self.keys)} of frames {format_numbers(metadata.unreadable_frames)} of run "
                f"{self._run.name} are unknown: {metadata.problem}"
            )
        has_values = all(map(metadata.has_values, self.keys))
        groups = metadata.group_frames(self.keys) if has_values else self._read_frame_groups(metadata.frames, timeout)
        for wedge_index, numbers in frames.items():
            members = {name: groups[name] & numbers for name in groups}
            self._image_groups[wedge_index] = {name: members[name] for name in members if members[name]}

    def _read_frame_groups(self, numbers: BitMap, timeout: float) -> Groups:
        """Read the frames whole, because a key has a value that no column of a wedge file holds."""
        groups: defaultdict[str, BitMap] = defaultdict(BitMap)
        for frame in self._run.iter_frames(numbers, timeout):
            groups[find_group_name(frame.metadata, self.keys)].add(frame.number)
        if discarded_frames := numbers - BitMap().union(*groups.values()):
            raise PreconditionError(
                f"a value of {', '.join(self.keys)} is a map or exceeds the limits of a column, and frames "
                f"{format_numbers(discarded_frames)} of run {self._run.name} were discarded; group by another key"
            )
        return dict(groups)
