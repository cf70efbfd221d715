"""Findings about the files of a run in the archive. Its lost frames are among those of `check_lost_data`."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus, describe_disk_remedy
from wedgeline.protocol.status import Finding, Health, RunStatus


def check_adoption(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    """It comes before the findings on lost and missing frames, whose remedies are premature until then."""
    if (
        run.awaits_adoption
        and storage.archive
        and (not run.is_finished or run.blocking_frame_count or run.lost_frame_count)
    ):
        is_running = storage.archive.slot_count > 0 and not storage.archive.error
        remedy = "an archiver is reading its files" if is_running else "start `wedgeline archive` where it is mounted"
        if storage.absent_disk_receivers:
            remedy += f"; {describe_disk_remedy(storage.absent_disk_receivers)}"
        detail = (
            f"the registry was restored, and the archive {storage.archive.directory} may hold frames that it has "
            f"forgotten; {remedy}. Until then send no frame again; a finish, an exclusion of gaps and "
            "the reading and processing of unreported frames wait"
        )
        health = Health.WARNING if is_running and not run.lost_frame_count else Health.CRITICAL
        yield Finding(health, "Awaiting the archive", detail)


def check_archived_objects(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.lacks_archived_objects:
        detail = (
            "the archive has lost the only copy of results, attachments or the metadata of discarded frames; restore "
            f"{run.name}_results.bin with its index, {run.name}_attachments and the wedge files, which an archiver "
            "then verifies"
        )
        yield Finding(Health.CRITICAL, "Archive file lost", detail)
    if run.unreadable_directory:
        detail = (
            f"no archiver can read {run.unreadable_directory}, which holds the only copy of released frames; mount "
            "that earlier archive on an archiver's host, or restore it with its marker"
        )
        yield Finding(Health.WARNING, "Archive unreadable", detail, needs_action=True)
