"""What the rules for runs and for the cluster share."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from wedgeline.protocol.status import ArchiveStatus, Finding, Health
from wedgeline.units import format_count, format_duration, format_size

SEVERITIES = {Health.OK: 0, Health.WARNING: 1, Health.CRITICAL: 2}
LIST_LIMIT = 5
REASON_LENGTH_LIMIT = 300
ARCHIVE_TITLE = "Archive stopped"
ARCHIVER_ABSENCE_TIMEOUT = 5.0  # Archivers need this long to start, or to find a new coordinator.
ARCHIVE_STALL_TIMEOUT = 120.0


@dataclass(frozen=True, kw_only=True)
class StorageStatus:
    """What the receivers and etcd can still store."""

    down_receivers: list[str]  # Excludes those that may only be reconnecting.
    is_confirmed: bool  # No receiver is reconnecting, so the next two fields and the counts of copies are reliable.
    writable_domain_count: int  # Failure domains that accept frames, or that would if they had space.
    free_frame_bytes: int
    is_registry_full: bool
    archive: ArchiveStatus | None = None


def sort_findings(findings: Iterable[Finding]) -> list[Finding]:
    return sorted(findings, key=lambda finding: -SEVERITIES[finding.health])


def format_list(values: Sequence[object], has_more: bool = False) -> str:
    return ", ".join(map(str, values[:LIST_LIMIT])) + (", ..." if has_more or len(values) > LIST_LIMIT else "")


def shorten_reason(reason: str) -> str:
    """Keep the end of a long reason: that is where a traceback or a program's stderr names the cause."""
    reason = " ".join(reason.split())
    return reason if len(reason) <= REASON_LENGTH_LIMIT else f"...{reason[-REASON_LENGTH_LIMIT:]}"


def describe_storage_remedy(storage: StorageStatus) -> str:
    """Return how to get space for two copies. A deletion helps only while two failure domains are writable."""
    remedies = [f"restart {format_list(storage.down_receivers)}"] if storage.down_receivers else []
    if storage.writable_domain_count >= 2:
        remedies.append("export and delete a run, or use `wedgeline archive DIR --release`")
    return ", or ".join([*remedies, "add a receiver"])


def find_storage_outage(storage: StorageStatus) -> Finding | None:
    """Return why no frame can be saved, if that is so."""
    if storage.is_registry_full:
        detail = (
            "the registry has reached the quota of etcd, so it records no new run or frame and grants no wedge; "
            "delete a run, or raise etcd.quota and restart the registry nodes"
        )
        return Finding(Health.CRITICAL, "Registry full", detail)
    if not storage.is_confirmed or storage.free_frame_bytes:
        return None
    remedy = describe_storage_remedy(storage)
    if storage.writable_domain_count < 2:
        detail = f"fewer than two failure domains can store frames and results; {remedy}"
        return Finding(Health.CRITICAL, "Stalled", detail)
    return Finding(Health.CRITICAL, "Disks full", f"fewer than two failure domains have space for a frame; {remedy}")


def iter_archive_findings(storage: StorageStatus, seconds_until_full: float | None) -> Iterator[Finding]:
    archive = storage.archive
    if archive is None:
        return
    if not archive.slot_count:
        if archive.stalled_seconds < ARCHIVER_ABSENCE_TIMEOUT or not (
            archive.backlog_frame_count or archive.releases_frames
        ):
            return
        cause = "no archiver is running; start `wedgeline archive`, or end the archive with its option --forget"
    elif archive.error:
        cause = archive.error
    elif archive.stalled_seconds >= ARCHIVE_STALL_TIMEOUT and archive.backlog_frame_count:
        cause = f"no file was completed for {format_duration(archive.stalled_seconds)}; check its file system"
    else:
        return
    space = f"have space for {format_size(storage.free_frame_bytes)}"
    if seconds_until_full is not None:
        space = f"are full in {format_duration(seconds_until_full)}"
    backlog = format_count(archive.backlog_frame_count, "frame")
    detail = (
        f"the archive {archive.directory} has stopped with a backlog of {backlog}, and the receivers {space}: {cause}"
    )
    yield Finding(Health.WARNING, ARCHIVE_TITLE, detail, needs_action=True)
