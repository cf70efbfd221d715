"""Findings about the files of a run in the archive. Its lost frames are among those of `check_lost_data`."""

from collections.abc import Iterator

from wedgeline.health.findings import StorageStatus
from wedgeline.protocol.status import Finding, Health, RunStatus


def check_archived_objects(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.lacks_archived_objects:
        detail = (
            "the archive has lost the only copy of results, attachments or the metadata of discarded frames; copy a "
            "backup of the run's directory over it, which an archiver then verifies"
        )
        yield Finding(Health.CRITICAL, "Archive file lost", detail)
    if run.unreadable_directory:
        detail = (
            f"no archiver can read {run.unreadable_directory}, which holds the only copy of released frames; mount "
            "that earlier archive on an archiver's host, or restore it with its marker"
        )
        yield Finding(Health.WARNING, "Archive unreadable", detail, needs_action=True)
