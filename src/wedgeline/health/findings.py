"""What the rules for runs and for the cluster share."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from wedgeline.protocol.status import Finding, Health

SEVERITIES = {Health.OK: 0, Health.WARNING: 1, Health.CRITICAL: 2}
LIST_LIMIT = 5
REASON_LENGTH_LIMIT = 300


@dataclass(frozen=True, kw_only=True)
class StorageStatus:
    """What the receivers and etcd can still store."""

    down_receivers: list[str]  # Excludes those that may only be reconnecting.
    is_confirmed: bool  # No receiver is reconnecting, so the next two fields and the counts of copies are reliable.
    writable_domain_count: int  # Failure domains that accept frames, or that would if they had space.
    free_frame_bytes: int
    is_registry_full: bool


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
