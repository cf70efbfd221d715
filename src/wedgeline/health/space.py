"""When the receivers will be full, why, and what helps.

Without releases, the disks fill at the ingest rate. With them, they fill at the *net rate*: as fast as the backlog of
the archive grows or, once releases are due, as fast as the free space falls, whichever is more.
"""

import dataclasses
import shlex
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from wedgeline.health.findings import StorageStatus, format_list
from wedgeline.protocol.status import ArchiveStatus, Finding, Health
from wedgeline.units import format_count, format_duration, format_size

ARCHIVE_TITLE = "Archive stopped"
SHORTAGE_TITLES = FILLING_TITLE, NEARLY_FULL_TITLE = "Disks filling", "Disks nearly full"
ARCHIVER_ABSENCE_TIMEOUT = 5.0  # Archivers need this long to start, or to find a new coordinator.
ARCHIVE_STALL_TIMEOUT = 120.0
WARNING_SECONDS = 600.0
CRITICAL_SECONDS = 60.0
LOW_SPACE_SHARE = 0.05
MIN_SAMPLE_COUNT = 6
SHORT_BACKLOG_SAMPLE_COUNT = 12
# The long period covers wedges that arrive too seldom to raise the backlog twice in the short period.
LONG_BACKLOG_SAMPLE_COUNT = 60
BACKLOG_MARGIN_SECONDS = 1.0  # The margin of the backlog is the frames of this many seconds of ingest.
# Space returns a segment at a time, some seconds after the release. A fall therefore counts only once releases have
# been due for `MIN_DUE_SAMPLE_COUNT` samples, or have let the free space drop to `DEPLETED_SHARE` of what it was.
MIN_DUE_SAMPLE_COUNT = 30
MAX_DUE_SAMPLE_COUNT = 60
DEPLETED_SHARE = 0.6
NEGLIGIBLE_RATE_SHARE = 0.03  # A rate below this share of the ingest rate is negligible.


class Sample(NamedTuple):
    sample_time: float
    value: int


def measure_growth(samples: Sequence[Sample]) -> float:
    """Return the latest rate at which `samples` rise, or zero for a single step or a sawtooth.

    The minimum must have risen twice over three consecutive periods.
    """
    size, values = len(samples) // 3, [sample.value for sample in samples]
    first, second, third = (min(values[-count * size :][:size]) for count in (3, 2, 1))
    return (
        (third - second) / (samples[-1].sample_time - samples[-1 - size].sample_time) if first < second < third else 0.0
    )


class SpaceHistory:
    """The latest samples of an uninterrupted ingest."""

    def __init__(self) -> None:
        self._backlog_samples: deque[Sample] = deque(maxlen=LONG_BACKLOG_SAMPLE_COUNT)
        self._space_samples: deque[Sample] = deque(
            maxlen=MAX_DUE_SAMPLE_COUNT
        )  # Minus the free bytes, while releases are due.

    def add_sample(self, now: float, storage: StorageStatus) -> None:
        archive = storage.archive if storage.ingest_bytes_per_second else None
        if archive:
            self._backlog_samples.append(Sample(now, archive.backlog_frame_count))
        else:
            self._backlog_samples.clear()
        if archive and archive.is_release_due:
            self._space_samples.append(Sample(now, -storage.free_frame_bytes))
        else:
            self._space_samples.clear()

    def add_forecast(self, storage: StorageStatus) -> StorageStatus:
        archive = storage.archive
        rate: float | None = storage.ingest_bytes_per_second
        if archive and rate and is_releasing(archive):
            rate = self._measure_net_rate(storage)
        if archive:
            archive = replace(archive, is_freeing_space=is_releasing(archive) and rate == 0)
        return dataclasses.replace(storage, archive=archive, fill_bytes_per_second=rate)

    def _measure_net_rate(self, storage: StorageStatus) -> float | None:
        """Return None while the samples show neither a rate nor that releases keep up."""
        backlog_samples = list(self._backlog_samples)
        if len(backlog_samples) < MIN_SAMPLE_COUNT:
            return None
        frame_rate = measure_growth(backlog_samples[-SHORT_BACKLOG_SAMPLE_COUNT:])
        if len(backlog_samples) == LONG_BACKLOG_SAMPLE_COUNT:
            frame_rate = max(frame_rate, measure_growth(backlog_samples))
        frame_size = storage.ingest_bytes_per_second / storage.ingest_frames_per_second
        rate = frame_rate * frame_size
        samples = self._space_samples
        is_depleted = len(samples) >= MIN_SAMPLE_COUNT and storage.free_frame_bytes < -samples[0].value * DEPLETED_SHARE
        if is_depleted or len(samples) >= MIN_DUE_SAMPLE_COUNT:
            rate = max(rate, measure_growth(samples))
        if rate >= NEGLIGIBLE_RATE_SHARE * storage.ingest_bytes_per_second:
            return min(rate, storage.ingest_bytes_per_second)
        earlier_peak = max(sample.value for sample in backlog_samples[: len(backlog_samples) // 2])
        excess = min(sample.value for sample in backlog_samples[-2:]) - earlier_peak
        return None if excess > BACKLOG_MARGIN_SECONDS * storage.ingest_frames_per_second else 0.0


def _format_archive_command(archive: ArchiveStatus, adds_release: bool = False) -> str:
    """Return the command of the archive's archivers. One with other options would change what the archive keeps."""
    options = " --keep hits" * archive.keeps_only_hits + " --release" * (archive.releases_frames or adds_release)
    return f"wedgeline archive {shlex.quote(archive.directory)}{options}"


def describe_archive_fault(archive: ArchiveStatus) -> str | None:
    """Return why the archive makes no progress, if that is so."""
    if not archive.slot_count:
        return (
            f"no archiver is running, or its file system hangs; start `{_format_archive_command(archive)}`, "
            "or end the archive with its option --forget"
        )
    if archive.error:
        return archive.error
    if archive.stalled_seconds >= ARCHIVE_STALL_TIMEOUT and (
        archive.backlog_frame_count or archive.unarchived_run_count
    ):
        return f"no file was completed for {format_duration(archive.stalled_seconds)}; check its file system"
    return None


def is_releasing(archive: ArchiveStatus) -> bool:
    return archive.releases_frames and describe_archive_fault(archive) is None


def _describe_release_loss(archive: ArchiveStatus) -> str:
    """Return the clause that must follow the advice to add `--release` to the archive's command."""
    destroys_non_hits = archive.keeps_only_hits and not archive.releases_frames
    return " (with --keep hits, --release destroys the only copies of the non-hits)" * destroys_non_hits


def _describe_space_remedy(archive: ArchiveStatus | None) -> str:
    if archive is None:
        return "export and delete a run, or use `wedgeline archive DIR --release`"
    if not archive.slot_count:
        command = _format_archive_command(archive, adds_release=True)
        return f"no archiver is running; start `{command}`{_describe_release_loss(archive)}"
    if fault := describe_archive_fault(archive):
        return f"the archive has stopped ({fault}); repair it"
    if not archive.releases_frames:
        return (
            "the archivers only copy frames; restart them with the option --release"
            f"{_describe_release_loss(archive)}, or delete an archived run"
        )
    if archive.release_obstacle:
        return f"the archivers have nothing to release ({archive.release_obstacle})"
    if archive.backlog_frame_count:
        backlog = format_count(archive.backlog_frame_count, "frame")
        return f"the archive is {backlog} behind; give it more slots or hosts, or a faster file system"
    return "the archive has no backlog, but verifies files for release too slowly; give it more slots or hosts"


def describe_storage_remedy(storage: StorageStatus) -> str:
    """Return how to get space for two copies. A deletion helps only while two failure domains are writable."""
    remedies = [_describe_space_remedy(storage.archive)] if storage.writable_domain_count >= 2 else []
    if storage.hung_disk_receivers:
        remedies.insert(0, f"repair the hung disk of {format_list(storage.hung_disk_receivers)}")
    if storage.down_receivers:
        remedies.append(f"restart {format_list(storage.down_receivers)}")
    if names := storage.unaccepted_disk_receivers:
        remedies.append(
            f"mount the old disks of {format_list(names)} and restart, or, if they were replaced, "
            f"run `wedgeline receiver accept-disks {names[0] if len(names) == 1 else 'NAME'}`"
        )
    else:
        remedies.append("add a receiver")
    return ", or ".join(remedies)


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


def find_space_shortage(storage: StorageStatus) -> Finding | None:
    """Return that the receivers will soon be full, if that is so."""
    seconds, free_bytes = storage.seconds_until_full, storage.free_frame_bytes
    remedy = describe_storage_remedy(storage)
    if seconds is not None and seconds < WARNING_SECONDS:
        has_enough_space = storage.expected_bytes is not None and storage.expected_bytes < free_bytes
        health = Health.CRITICAL if seconds < CRITICAL_SECONDS and not has_enough_space else Health.WARNING
        detail = f"the receivers are full in {format_duration(seconds)}; {remedy}"
        return Finding(health, FILLING_TITLE, detail, needs_action=True)
    if storage.is_confirmed and 0 < free_bytes < LOW_SPACE_SHARE * (free_bytes + storage.used_bytes / 2):
        detail = f"the receivers have space for only {format_size(free_bytes)} of frames; {remedy}"
        return Finding(Health.WARNING, NEARLY_FULL_TITLE, detail, needs_action=True)
    return None


def iter_archive_findings(storage: StorageStatus) -> Iterator[Finding]:
    archive = storage.archive
    if archive is None or (cause := describe_archive_fault(archive)) is None:
        return
    is_needed = archive.backlog_frame_count or archive.unarchived_run_count or archive.releases_frames
    if not archive.slot_count and (archive.stalled_seconds < ARCHIVER_ABSENCE_TIMEOUT or not is_needed):
        return
    space = f"have space for {format_size(storage.free_frame_bytes)}"
    if storage.seconds_until_full is not None:
        space = f"are full in {format_duration(storage.seconds_until_full)}"
    backlog = f"a backlog of {format_count(archive.backlog_frame_count, 'frame')}"
    if archive.unarchived_run_count and not archive.backlog_frame_count:
        backlog = f"{format_count(archive.unarchived_run_count, 'run')} not archived"
    detail = f"the archive {archive.directory} has stopped with {backlog}, and the receivers {space}: {cause}"
    yield Finding(Health.WARNING, ARCHIVE_TITLE, detail, needs_action=True)
