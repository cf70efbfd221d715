"""What the rules for runs and for the cluster share."""

import contextlib
import logging
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

from wedgeline.protocol.status import ArchiveStatus, Finding, Health, RunStatus

SEVERITIES = {Health.OK: 0, Health.WARNING: 1, Health.CRITICAL: 2}
LIST_LIMIT = 5
REASON_LENGTH_LIMIT = 300
DEFECT_TITLE = "Status failed"

Status = TypeVar("Status")

logger = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class StorageStatus:
    """What the receivers and etcd can still store."""

    down_receivers: list[str]  # The list excludes receivers that may only be reconnecting.
    is_confirmed: bool  # No receiver is reconnecting, so the next two fields and the counts of copies are reliable.
    writable_domain_count: int  # This counts the failure domains that accept frames, or that would if they had space.
    free_frame_bytes: int
    is_registry_full: bool
    used_bytes: int  # The writable receivers use this many bytes, both copies included.
    # Both ingest rates are sums over all runs, and are 0 while rates are unreliable. This one and `expected_bytes`
    # count the disk space for one copy, with the headers and the padding, which can exceed a small frame's payload.
    ingest_bytes_per_second: float
    ingest_frames_per_second: float
    # The runs with a sender have yet to send this many bytes. The value is None if that is unknown for one of them.
    expected_bytes: float | None
    archive: ArchiveStatus | None
    # This is the ingest rate less the release rate. It is None until it is measured.
    fill_bytes_per_second: float | None = None
    unaccepted_disk_receivers: Sequence[str] = ()  # These receivers take no writes until `receiver accept-disks`.
    absent_disk_receivers: Sequence[str] = ()  # They are up, but a known disk is unmounted or has failed.
    unreadable_segment_receivers: Sequence[str] = ()  # Read errors hide records from their inventories.
    hung_disk_receivers: Sequence[str] = ()  # Their copies do not count as replicas.

    @property
    def seconds_until_full(self) -> float | None:
        if not self.fill_bytes_per_second or not self.free_frame_bytes:
            return None
        return self.free_frame_bytes / self.fill_bytes_per_second


@contextlib.contextmanager
def report_defects(findings: list[Finding]) -> Iterator[None]:
    """Log an exception, and append a critical finding for it to `findings`, because the health is then unknown."""
    try:
        yield
    except Exception as error:
        logger.exception("the health cannot be assessed")
        detail = f"the health is unknown after {shorten_reason(repr(error))}; the coordinator's log has the traceback"
        findings.append(Finding(Health.CRITICAL, DEFECT_TITLE, detail))


def apply_rules(
    rules: Iterable[Callable[[Status, StorageStatus], Iterable[Finding]]], status: Status, storage: StorageStatus
) -> list[Finding]:
    findings: list[Finding] = []
    for rule in rules:
        with report_defects(findings):
            findings += rule(status, storage)
    return findings


def sort_findings(findings: Iterable[Finding]) -> list[Finding]:
    return sorted(findings, key=lambda finding: -SEVERITIES[finding.health])


def format_list(values: Sequence[object], has_more: bool = False) -> str:
    return ", ".join(map(str, values[:LIST_LIMIT])) + (", ..." if has_more or len(values) > LIST_LIMIT else "")


def format_reprocess_command(run: RunStatus) -> str:
    """Return the command that processes the frames of `run` again, and gives an indexer no frame that is not a hit.

    It names the parent of a stage, because a stage that is reprocessed by itself gets every frame.
    """
    option = " --hits-only" if run.non_hit_frame_count and not run.parent else ""
    return f"wedgeline run reprocess {run.parent or run.name} NEW{option}"


def describe_disk_remedy(names: Sequence[str]) -> str:
    return (
        f"restart {format_list(names)} with every disk mounted, or run "
        f"`wedgeline receiver accept-disks {names[0] if len(names) == 1 else 'NAME'}` if a disk is gone"
    )


def shorten_gap_reason(reason: str) -> str:
    """Keep the start of a long reason, which names the cause of a gap, and the end, which may name a remedy."""
    reason, half_length = " ".join(reason.split()), REASON_LENGTH_LIMIT // 2
    return reason if len(reason) <= REASON_LENGTH_LIMIT else f"{reason[:half_length]} ... {reason[-half_length:]}"


def shorten_reason(reason: str) -> str:
    """Keep the end of a long reason: that is where a traceback or a program's stderr names the cause."""
    reason = " ".join(reason.split())
    return reason if len(reason) <= REASON_LENGTH_LIMIT else f"...{reason[-REASON_LENGTH_LIMIT:]}"
