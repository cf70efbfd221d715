"""The archive's work on each frame set, indexed by kind, so that finding the next job needs no pass over the plans."""

import bisect
import enum
import heapq
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap, BitMap64

from wedgeline.registry import bitmaps
from wedgeline.registry.model.run import Run

# Below the last bound, most of a job's cost is fixed, so a smaller release frees space at a lower rate.
RELEASE_SIZE_BOUNDS = (64 << 10, 1 << 20, 16 << 20)
SIZE_CLASSES = range(len(RELEASE_SIZE_BOUNDS), -1, -1)  # The class of the largest releases is first.
MAX_SMALL_JOB_COUNT = 100  # The fixed cost of this many jobs delays the larger releases by about 2 s of one slot.


def get_size_class(byte_count: int) -> int:
    return bisect.bisect_right(RELEASE_SIZE_BOUNDS, byte_count)


class WorkKind(enum.Enum):
    NEW_WEDGES = enum.auto()
    PROCESSED_WEDGES = enum.auto()
    UNPROCESSED_WEDGES = enum.auto()
    OBJECTS = enum.auto()
    REPAIRS = enum.auto()
    COPIES = enum.auto()
    RUN_FILES = enum.auto()
    RUN_FILES_WITHOUT_NEW_WEDGES = enum.auto()
    RUN_FILES_WITH_ARCHIVED_FRAMES = enum.auto()


@dataclass(slots=True)
class Plan:
    """The work on one frame set, in the wedges of its files. `run` is the oldest run over it."""

    run: Run
    unarchived_wedges: BitMap
    processed_wedges: BitMap  # Each of `processed_wedges` and `unprocessed_wedges` has a frame that is not released.
    unprocessed_wedges: BitMap
    # This maps a run id to the estimated bytes of its results and attachments that may be released.
    object_bytes: dict[int, int]
    backlog_frame_count: int
    has_archived_frames: bool
    wedge_size_class: int  # This is the class of the mean number of bytes that the release of one wedge frees.
    repair_wedges: BitMap = field(default_factory=BitMap)
    copy_wedges: dict[int, BitMap] = field(default_factory=dict)  # This maps a run id to the wedges of its copy jobs.
    outdated_run_ids: list[int] = field(default_factory=list)  # These runs need a run job.
    unarchived_run_count: int = 0

    def list_work_kinds(self) -> list[WorkKind]:
        work = {
            WorkKind.NEW_WEDGES: self.unarchived_wedges,
            WorkKind.PROCESSED_WEDGES: self.processed_wedges,
            WorkKind.UNPROCESSED_WEDGES: self.unprocessed_wedges,
            WorkKind.OBJECTS: self.object_bytes,
            WorkKind.REPAIRS: self.repair_wedges,
            WorkKind.COPIES: self.copy_wedges,
            WorkKind.RUN_FILES: self.outdated_run_ids,
            WorkKind.RUN_FILES_WITHOUT_NEW_WEDGES: not self.unarchived_wedges and self.outdated_run_ids,
            WorkKind.RUN_FILES_WITH_ARCHIVED_FRAMES: self.has_archived_frames and self.outdated_run_ids,
        }
        return [kind for kind, items in work.items() if items]

    def list_releases(self) -> list[tuple[WorkKind, int, int]]:
        """Return the kind, the size class and the number of the jobs for each kind of release that the plan has."""
        releases = [
            (WorkKind.PROCESSED_WEDGES, self.wedge_size_class, len(self.processed_wedges)),
            (WorkKind.UNPROCESSED_WEDGES, self.wedge_size_class, len(self.unprocessed_wedges)),
            (WorkKind.OBJECTS, get_size_class(max(self.object_bytes.values(), default=0)), len(self.object_bytes)),
        ]
        return [release for release in releases if release[2]]

    def remove_job(self, run_id: int, wedge_index: int | None) -> None:
        """Omit a job that has ended, until the plan is made again."""
        if wedge_index is None:
            self.object_bytes.pop(run_id, None)
            self.outdated_run_ids = [other_id for other_id in self.outdated_run_ids if other_id != run_id]
        elif run_id == self.run.run_id:
            for wedges in (self.unarchived_wedges, self.processed_wedges, self.unprocessed_wedges, self.repair_wedges):
                wedges.discard(wedge_index)
        else:
            bitmaps.remove_numbers(self.copy_wedges, run_id, BitMap([wedge_index]))


class PlanIndex:
    """Holds the plans that have work or an unarchived run. To change one, remove it and add it again."""

    def __init__(self) -> None:
        self.plans: dict[int, Plan] = {}  # The plans are keyed by frame set id.
        self._frame_set_ids = {kind: BitMap64() for kind in WorkKind}
        # These two index `Plan.list_releases`: the frame set ids by kind and size class, and the jobs by size class.
        self._release_ids = {(kind, size_class): BitMap64() for kind in WorkKind for size_class in SIZE_CLASSES}
        self._release_job_counts = dict.fromkeys(SIZE_CLASSES, 0)
        self.backlog_frame_count = self.unarchived_run_count = self.object_bytes = 0  # These are sums over `plans`.

    def add_plan(self, plan: Plan) -> None:
        if (kinds := plan.list_work_kinds()) or plan.unarchived_run_count:
            self.plans[plan.run.info.frame_set_id] = plan
            for kind in kinds:
                self._frame_set_ids[kind].add(plan.run.info.frame_set_id)
            for kind, size_class, job_count in plan.list_releases():
                self._release_ids[kind, size_class].add(plan.run.info.frame_set_id)
                self._release_job_counts[size_class] += job_count
            self._add_to_sums(plan, 1)

    def remove_plan(self, frame_set_id: int) -> Plan | None:
        if plan := self.plans.pop(frame_set_id, None):
            for frame_set_ids in self._frame_set_ids.values():
                frame_set_ids.discard(frame_set_id)
            for kind, size_class, job_count in plan.list_releases():
                self._release_ids[kind, size_class].discard(frame_set_id)
                self._release_job_counts[size_class] -= job_count
            self._add_to_sums(plan, -1)
        return plan

    def _add_to_sums(self, plan: Plan, sign: int) -> None:
        self.backlog_frame_count += sign * plan.backlog_frame_count
        self.unarchived_run_count += sign * plan.unarchived_run_count
        self.object_bytes += sign * sum(plan.object_bytes.values())

    def iter_plans(self, kind: WorkKind) -> Iterator[Plan]:
        """Yield the plans with work of `kind`, oldest first. The index must not change until the last use."""
        return self._iter_current_plans(bitmaps.iter_from(self._frame_set_ids[kind]))

    def group_size_classes(self) -> list[list[int]]:
        """Return the size classes in the order of their release. One with many small jobs follows all larger ones."""
        job_counts = self._release_job_counts
        late_classes = [each for each in SIZE_CLASSES[1:] if job_counts[each] > MAX_SMALL_JOB_COUNT]
        first_classes = [each for each in SIZE_CLASSES if job_counts[each] and each not in late_classes]
        return [group for group in (first_classes, *([each] for each in late_classes)) if group]

    def iter_release_plans(self, kind: WorkKind, size_classes: list[int]) -> Iterator[Plan]:
        """Like `iter_plans`, for the releases of `size_classes`."""
        id_iterators = [bitmaps.iter_from(self._release_ids[kind, size_class]) for size_class in size_classes]
        return self._iter_current_plans(heapq.merge(*id_iterators))

    def _iter_current_plans(self, frame_set_ids: Iterable[int]) -> Iterator[Plan]:
        plans = map(self.plans.__getitem__, frame_set_ids)
        return (plan for plan in plans if plan.run.run_id in plan.run.frame_set.run_ids)
