"""The status of a run according to its directory. Each field has the name and the meaning of one of `RunStatus`."""

import functools
from collections import Counter
from collections.abc import Callable

from pyroaring import BitMap

from wedgeline.client.archived_results import ArchivedResults
from wedgeline.formats.manifest import Manifest
from wedgeline.formats.result_file import find_expected_wedges
from wedgeline.formats.run_knowledge import assign_reasons, group_gaps
from wedgeline.protocol.acquisition_facts import decode_acquisition_facts
from wedgeline.protocol.gaps import LATE_REASON, get_gap_frames, list_intervals
from wedgeline.protocol.records import find_wedges
from wedgeline.protocol.status import Gap

ABSENT_FILE_REASON = "in no intact file of the directory"


class ArchivedRunStatus:
    """`lost_frames` and `is_complete` read the index of every wedge file on first use. No field verifies a payload."""

    def __init__(
        self,
        name: str,
        manifest: Manifest,
        results: ArchivedResults,
        find_lost_frames: Callable[[], BitMap],
        has_pending_frames: Callable[[], bool],
        read_parent_manifest: Callable[[], Manifest | None],
        read_labels: Callable[[], dict[str, str]],
    ) -> None:
        descriptor, gap_frames = manifest.descriptor, get_gap_frames(manifest.gaps)
        excluded_frames = get_gap_frames(manifest.excluded_frames)
        self._find_lost_frames = find_lost_frames
        self._read_labels = read_labels
        self._descriptor = descriptor
        self._excluded_frames = excluded_frames
        self.name = name
        self.processor = descriptor.processor
        self.wedge_size = descriptor.wedge_size
        self.creation_time = descriptor.creation_time
        self.label_version = manifest.label_version
        self.metadata_chunk_count = manifest.metadata_chunk_count
        self.is_finished = manifest.is_finished
        self.finish_reason = manifest.finish_reason
        self.frame_count = manifest.frame_count if manifest.is_finished else None
        self.is_frame_count_uncertain = manifest.is_frame_count_uncertain
        self.gaps = manifest.gaps
        self.excluded_frames = manifest.excluded_frames
        self.late_frames = [Gap(first, last, LATE_REASON) for first, last in manifest.late_frames]
        self.late_frame_count = len(get_gap_frames(self.late_frames))
        self.pause_reason = manifest.pause_reason
        self.code_difference = manifest.code_difference or None
        self.missing_frame_count = len(gap_frames)
        self.saved_frame_count = manifest.frame_count - len(gap_frames)
        self.wedge_count = -(-manifest.frame_count // descriptor.wedge_size)
        self.completed_wedge_count = len(results.entries) + len(results.lost_wedges)
        self.lost_result_count = len(results.lost_wedges)
        self.lost_result_wedges = list(results.lost_wedges)
        counters: Counter[str] = Counter()
        for entry in results.entries.values():
            counters.update(entry.counters)
        self.counters = dict(counters)
        waiting_wedges = find_expected_wedges(self.processor, manifest.frame_count, excluded_frames, self.wedge_size)
        waiting_wedges -= BitMap(results.entries) | results.lost_wedges
        blocking_frames = gap_frames - excluded_frames
        # A gap that only a stage excludes still blocks the wedge of its parent, and so its own.
        if waiting_wedges and gap_frames & excluded_frames and (parent := read_parent_manifest()):
            frames = gap_frames - get_gap_frames(parent.excluded_frames)
            blocking_frames |= BitMap(number for number in frames if number // self.wedge_size in waiting_wedges)
        waiting_wedges -= find_wedges(blocking_frames, self.wedge_size)
        final_gaps = (gap for gap in self.gaps if not gap.is_pending)
        self.blocking_frames = assign_reasons(blocking_frames, [group_gaps(final_gaps)])
        self.blocking_frame_count = len(get_gap_frames(self.blocking_frames))
        has_pending_gaps = any(gap.is_pending for gap in self.gaps)
        self.is_drained = self.is_finished and not (waiting_wedges or has_pending_gaps or has_pending_frames())

    @functools.cached_property
    def labels(self) -> dict[str, str]:
        return self._read_labels()

    @functools.cached_property
    def is_short_of_armed_count(self) -> bool:
        """A directory does not record that an operator has confirmed the count, so that does not clear this."""
        if self.frame_count is None or self.frame_count >= (self._descriptor.expected_frame_count or 0):
            return False
        return bool(decode_acquisition_facts(self._descriptor.to_run_info().metadata_json).source)

    @functools.cached_property
    def lost_frames(self) -> list[Gap]:
        """The frames that were saved and are not pending, but whose wedge files are damaged or absent."""
        return [Gap(first, last, ABSENT_FILE_REASON) for first, last in list_intervals(self._find_lost_frames())]

    @property
    def is_complete(self) -> bool:
        """Whether the run is drained, and the directory has every frame and every result."""
        has_omissions = self.is_frame_count_uncertain or self.blocking_frame_count or self.lost_result_wedges
        return self.is_drained and not (has_omissions or get_gap_frames(self.lost_frames) - self._excluded_frames)

    def __repr__(self) -> str:
        names = "name", "is_finished", "is_drained", "saved_frame_count", "missing_frame_count", "completed_wedge_count"
        return f"ArchivedRunStatus({', '.join(f'{name}={getattr(self, name)!r}' for name in names)})"
