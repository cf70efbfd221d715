"""Findings about what the accepted results of a run say: hits, crystals and groups."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus, format_reprocess_command
from wedgeline.protocol.groups import MISSING_GROUP
from wedgeline.protocol.status import Finding, Health, RunStatus
from wedgeline.units import format_count

MIN_FAILED_CRYSTAL_COUNT = 5  # Fewer crystals can all fail by chance.
MIN_UNINDEXED_HIT_COUNT = 20  # While further results are expected, fewer hits can all fail by chance.
MAX_UNCLASSIFIED_FRACTION = 0.1


def count_offered_hits(run: RunStatus) -> int:
    """Return the number of processed frames that an indexer could have indexed. Each frame of a stage counts."""
    return run.completed_frame_count if run.parent else run.counters.get("hits", run.hit_frame_count)


def check_indexing(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """A processor declares that it indexes by reporting the counter `indexed`. A run may leave that to its stages."""
    hit_count, minimum_count = count_offered_hits(run), 1 if run.is_drained else MIN_UNINDEXED_HIT_COUNT
    if run.counters.get("indexed") == 0 and hit_count >= minimum_count and not run.stages:
        detail = (
            f"none of {format_count(hit_count, 'hit')} was indexed; check the distance, the beam center and the "
            f"unit cell, then use `{format_reprocess_command(run)}` with the corrections"
        )
        yield Finding(Health.WARNING, "Nothing indexed", detail)


def check_integration(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """The counters are those of `worker --format dials`, which judges one wedge at a time."""
    failed_count, indexed_count = run.counters.get("failed", 0), run.counters.get("indexed", 0)
    if run.counters.get("integrated") == 0 and failed_count >= max(MIN_FAILED_CRYSTAL_COUNT, indexed_count):
        detail = (
            f"{format_count(failed_count, 'frame')} failed in refinement or integration, and none was integrated; "
            f"check the parameters and the workers' memory, then use `{format_reprocess_command(run)}`"
        )
        yield Finding(Health.WARNING, "Nothing integrated", detail, needs_action=True)


def check_classification(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """`--processor peakfinder` keeps each frame that it cannot classify, and counts it as `unclassified`."""
    unclassified_count = run.counters.get("unclassified", 0)
    if unclassified_count > MAX_UNCLASSIFIED_FRACTION * run.completed_frame_count:
        detail = (
            f"{unclassified_count:,} of {format_count(run.completed_frame_count, 'processed frame')} could not be "
            f"classified, so the hit rate omits them; `wedgeline export results {run.name} FILE` has the reasons"
        )
        yield Finding(Health.WARNING, "Unclassified frames", detail)


def check_groups(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.groups.keys() == {MISSING_GROUP}:
        detail = (
            f"none of {format_count(run.groups[MISSING_GROUP].frame_count, 'processed frame')} has the metadata key "
            f"{run.group_by!r}; check group_by against the metadata of the images"
        )
        yield Finding(Health.WARNING, "No groups", detail)
