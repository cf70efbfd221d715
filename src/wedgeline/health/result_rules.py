"""Findings about what the accepted results of a run say: hits, crystals and groups."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus, format_reprocess_command
from wedgeline.health.hit_rate import count_run_hits
from wedgeline.protocol.groups import CONFLICT_GROUP, MISSING_GROUP, list_group_keys, split_joint_name
from wedgeline.protocol.status import Finding, Health, RunStatus
from wedgeline.units import format_count

MIN_FAILED_CRYSTAL_COUNT = 5  # Fewer crystals can all fail by chance.
MIN_UNINDEXED_HIT_COUNT = 20  # While further results are expected, fewer hits can all fail by chance.
MAX_UNCLASSIFIED_FRACTION = 0.1


def count_offered_hits(run: RunStatus) -> int | None:
    """Return the number of processed frames that an indexer could have indexed, or None if the hits are unknown.

    Each frame of a stage counts, and each one that was selected as a hit.
    """
    return run.completed_frame_count if run.parent or run.has_selected_frames else count_run_hits(run)


def has_crystals(run: RunStatus) -> bool:
    return run.counters.get("indexed", 0) > 0 or any(group.indexed_count for group in run.groups.values())


def check_indexing(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """A processor that indexes has the counter `indexed`. A run may leave that to its stages."""
    hit_count, minimum_count = count_offered_hits(run), 1 if run.is_drained else MIN_UNINDEXED_HIT_COUNT
    count, noun = (run.completed_frame_count, "frame") if hit_count is None else (hit_count, "hit")
    if "indexed" in run.counters and not has_crystals(run) and count >= minimum_count and not run.stages:
        detail = (
            f"none of {format_count(count, noun)} was indexed; check the distance, the beam center and the "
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
    """`--processor peakfinder` and `--format` keep each frame that they cannot classify, and count it."""
    unclassified_count = run.counters.get("unclassified", 0)
    if unclassified_count > MAX_UNCLASSIFIED_FRACTION * run.completed_frame_count:
        detail = (
            f"{unclassified_count:,} of {format_count(run.completed_frame_count, 'processed frame')} could not be "
            f"classified, so the hit rate omits them; `wedgeline export results {run.name} FILE` has the reasons, "
            "unless the results are those of an unknown version of CrystFEL"
        )
        yield Finding(Health.WARNING, "Unclassified frames", detail)


def check_code(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.code_difference:
        detail = (
            f"{run.code_difference}; if that can affect the results, give every worker the same code, and use "
            f"`{format_reprocess_command(run)}`"
        )
        yield Finding(Health.WARNING, "Mixed code", detail)


def check_groups(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    keys = list_group_keys(run.group_by)
    if run.group_problem:
        detail = f"the added metadata cannot be joined with the results at present: {run.group_problem}"
        yield Finding(Health.WARNING, "Groups outdated", detail)
    if conflicts := run.groups.get(CONFLICT_GROUP):
        detail = (
            f"for {format_count(conflicts.frame_count, 'processed frame')}, the image's own metadata contradicts the "
            f"added metadata of {' or '.join(repr(key) for key in keys if key in run.added_metadata_keys)}, so they "
            f"are in the group {CONFLICT_GROUP}; check that both sources number the frames alike"
        )
        yield Finding(Health.WARNING, "Conflicting metadata", detail)
    rows = [split_joint_name(name, len(keys)) for name in run.groups]
    absent_keys = [key for index, key in enumerate(keys) if all(row[index] == MISSING_GROUP for row in rows)]
    if rows and absent_keys and not run.are_groups_lagging:
        frame_count = sum(group.frame_count for group in run.groups.values())
        detail = (
            f"none of {format_count(frame_count, 'processed frame')} has the metadata key "
            f"{' or '.join(map(repr, absent_keys))}; check group_by against the metadata of the images, or add the "
            "values with `wedgeline run add-metadata`"
        )
        yield Finding(Health.WARNING, "No groups", detail)
