"""Findings about the release and the discard of archived records."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus
from wedgeline.protocol.status import Finding, Health, RunStatus, has_known_hit
from wedgeline.units import format_count

NO_HIT_WEDGE_COUNT = 10  # A run that is not drained gets a warning once it has this many results and no hit.


def check_archive_access(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if run.unreadable_wedge_count and not run.is_paused:
        directory = f" {storage.archive.directory}" if storage.archive else ""
        detail = (
            f"no worker can read the archive{directory}, which holds the only copy of "
            f"{format_count(run.unreadable_wedge_count, 'unprocessed wedge')}; mount it on a worker's host, or start a "
            f"worker for processor {run.processor!r} on a host that mounts it"
        )
        yield Finding(Health.WARNING, "Archive unreadable", detail, needs_action=True, prevents_completion=True)


def check_hits(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not (storage.archive and storage.archive.keeps_only_hits):
        return
    if run.parent:
        return  # Its parent's results select its frames, so the marks of a stage change no discard.
    if run.discarded_frame_count and not run.hit_frame_count:
        return  # Version 0.2.0 discarded them, and did not count hits.
    has_hit = has_known_hit(run.hit_frame_count, run.counters)
    if run.undeclared_wedge_count:
        detail = (
            f"`--keep hits` archives {format_count(run.undeclared_wedge_count, 'wedge')} whole, because their results "
            f"do not declare which frames were examined; make processor {run.processor!r} call "
            "`wedge.processed_frames.add(frame.number)` for each frame that it has classified"
        )
        yield Finding(Health.WARNING, "Frames not declared", detail)
    if run.unmarked_wedge_count:
        detail = (
            f"`--keep hits` archives {format_count(run.unmarked_wedge_count, 'wedge')} whole, because their results "
            f"mark no frames or may be incomplete; make processor {run.processor!r} set `hit_frames` and "
            "`processed_frames` for every wedge"
        )
        yield Finding(Health.WARNING, "Hits not marked", detail)
    elif not has_hit and run.completed_wedge_count >= (1 if run.is_drained else NO_HIT_WEDGE_COUNT):
        detail = (
            f"no hit in {format_count(run.completed_wedge_count, 'wedge')}, so `--keep hits` discards no frame of this "
            "run; check the processor's threshold, mask and geometry"
        )
        yield Finding(Health.WARNING, "No hits", detail)
