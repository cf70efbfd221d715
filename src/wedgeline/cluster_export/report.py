"""What `export cluster` and `cluster purge` report."""

import msgspec

from wedgeline.protocol.gaps import list_unexcluded_gaps
from wedgeline.protocol.status import Gap


class RunExport(msgspec.Struct, kw_only=True):
    """An interval is a pair of the first and the last number, inclusive."""

    name: str
    registry_id: str
    directory: str
    creation_time: float  # The time is in seconds since 1970, and is 0 if `is_unnamed`.
    frame_count: int
    is_frame_count_uncertain: bool
    exported_frame_count: int
    written_bytes: int  # This counts the bytes of the frames that this export has added.
    result_count: int
    gaps: list[Gap]  # The frames below `frame_count` that the directory lacks, except the discarded ones.
    excluded_frames: list[Gap]
    conflicting_frames: list[tuple[int, int]]  # They have a version in a directory `RUN.version-N`.
    # No dump or archive has the checksums of these exported frames, so it is unknown whether they were acknowledged.
    unconfirmed_frames: list[tuple[int, int]]
    lost_attachments: list[str]
    lost_wedges: list[tuple[int, int]]  # Their accepted results are in neither the directory nor the receivers.
    # Added metadata of these frames is lost, or is omitted because two calls contradict each other.
    lost_metadata_frames: list[tuple[int, int]] = []
    is_unnamed: bool = False  # The frames have no descriptor.
    is_deleted: bool = False  # The run was deleted before the loss, so whatever it lacks is no omission.
    pause_reason: str | None = None  # The field has the meaning of `Manifest.pause_reason`.

    @property
    def has_omissions(self) -> bool:
        gaps = list_unexcluded_gaps(self.gaps, self.excluded_frames)
        return bool(gaps or self.lost_attachments or self.lost_wedges or self.lost_metadata_frames)


class ClusterExport(msgspec.Struct, kw_only=True):
    registry_ids: list[str]
    is_archive: bool
    runs: list[RunExport] = []
    unassigned_object_count: int = 0
    problems: list[str] = []  # Each can be the cause of frames that are lacking without a gap that shows it.
    warnings: list[str] = []  # Each says why runs can be lacking although every receiver and disk has answered.

    @property
    def has_omissions(self) -> bool:
        """Outside the archive, a run without any frame may be one whose frames were all released."""
        runs = [run for run in self.runs if not run.is_deleted]
        has_empty_run = any(run.is_frame_count_uncertain and not run.frame_count for run in runs)
        return any(run.has_omissions for run in runs) or (has_empty_run and not self.is_archive)


class Remainder(msgspec.Struct):
    """Records that stay on the receivers, such as "frames 3-7 of run lysozyme", and why."""

    records: str
    byte_count: int
    reason: str


class ClusterPurge(msgspec.Struct, kw_only=True):
    registry_ids: list[str]
    purged_bytes: int = 0  # This and `Remainder.byte_count` count each copy.
    remainders: list[Remainder] = []
    problems: list[str] = []
