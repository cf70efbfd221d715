"""The health of one run."""

from collections.abc import Iterator, Sequence
from functools import partial

from wedgeline.health.findings import (
    StorageStatus,
    describe_storage_remedy,
    find_storage_outage,
    format_list,
    iter_archive_findings,
    shorten_reason,
    sort_findings,
)
from wedgeline.protocol.status import ARCHIVE_LOSS_REASON, Finding, Gap, Health, RunStatus, Trend
from wedgeline.units import format_count, format_duration

NO_FRAMES_SECONDS = 10.0
UNSERVED_WARNING_SECONDS = 5.0
UNSERVED_CRITICAL_SECONDS = 30.0
CLAIM_INTERVAL_SECONDS = 2.0  # Between two claims, a worker is not counted.
FAILURE_BACKOFF_SECONDS = 10.0  # Nor is it for up to 5 s after a failure.
MIN_STALL_SECONDS = 10.0
FIRST_RESULT_STALL_SECONDS = 25.0  # Applies while the duration of a wedge is unknown.
STALL_FACTOR = 3  # This and the next are multiples of the mean duration of a wedge.
SLOW_WEDGE_FACTOR = 10
PERSISTENT_FAILURE_COUNT = 3

_create_blocker = partial(Finding, prevents_completion=True)


def is_ingesting(run: RunStatus) -> bool:
    return run.sender_count > 0 and run.saved_frame_count > 0 and run.seconds_since_frame < NO_FRAMES_SECONDS


def select_current_run(runs: Sequence[RunStatus]) -> RunStatus | None:
    """Return the newest run that gets frames, or else the newest that has started, or else the newest."""
    return max(
        runs,
        key=lambda run: (is_ingesting(run), bool(run.wedge_count or run.sender_count), run.creation_time),
        default=None,
    )


def format_frame_range(gap: Gap) -> str:
    return str(gap.first_frame) if gap.first_frame == gap.last_frame else f"{gap.first_frame}-{gap.last_frame}"


def _format_frames(frame_count: int, gaps: Sequence[Gap]) -> str:
    has_more = frame_count > sum(gap.last_frame - gap.first_frame + 1 for gap in gaps)
    ranges = format_list([format_frame_range(gap) for gap in gaps], has_more)
    return format_count(frame_count, "frame") + (f" ({ranges})" if gaps else "")


def _format_saved_frames(run: RunStatus) -> str:
    if run.expected_frame_count:
        return f"{run.saved_frame_count:,} of {format_count(run.expected_frame_count, 'frame')}"
    return format_count(run.saved_frame_count, "frame")


def check_lost_data(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not storage.is_confirmed:
        if record_count := run.lost_frame_count + run.lost_object_count:
            detail = f"no receiver has listed {format_count(record_count, 'record')} since the registry's outage"
            yield _create_blocker(Health.WARNING, "Recovering", detail)
        return
    restart = f"restart {format_list(storage.down_receivers)}, or " if storage.down_receivers else ""
    if run.lost_frame_count:
        frames = _format_frames(run.lost_frame_count, run.lost_frames)
        is_released = any(gap.reason == ARCHIVE_LOSS_REASON for gap in run.lost_frames)
        remedy = "restore their archive files, and check them with `wedgeline export frames` on that directory"
        detail = f"no copy of {frames} is reachable; {remedy if is_released else f'{restart}send the frames again'}"
        yield _create_blocker(Health.CRITICAL, "Data unreachable", detail)
    if run.lost_result_count:
        wedges = format_list(run.lost_result_wedges, run.lost_result_count > len(run.lost_result_wedges))
        detail = (
            f"no copy of the result of {format_count(run.lost_result_count, 'wedge')} ({wedges}) is reachable; "
            f"{restart}use `wedgeline run reprocess {run.name} NEW`"
        )
        yield _create_blocker(Health.CRITICAL, "Data unreachable", detail)
    if (other_count := run.lost_object_count - run.lost_result_count) > 0:
        detail = (
            f"no copy of {format_count(other_count, 'object')} (attachments or packed tables) is reachable; "
            f"{restart}export what remains"
        )
        yield _create_blocker(Health.CRITICAL, "Data unreachable", detail)


def check_storage(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    """Results have reserved space, so full disks stop only a run that expects frames."""
    are_results_blocked = run.backlog_wedge_count and (storage.writable_domain_count < 2 or storage.is_registry_full)
    if (outage := find_storage_outage(storage)) and (run.sender_count or not run.is_finished or are_results_blocked):
        yield _create_blocker(outage.health, outage.title, outage.detail)


def check_sealing(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if run.sealing_receivers is None or not storage.is_confirmed:
        return
    remedy = f"some need a second copy; {describe_storage_remedy(storage)}"
    if names := run.sealing_receivers:
        remedy = (
            f"they may be on {format_list(names)}; restart the receiver, "
            f"or use `wedgeline drain {names[0] if len(names) == 1 else 'NAME'} --dead` if it is gone"
        )
    detail = f"the last frames of a sender that stopped cannot be recovered: {remedy}"
    yield _create_blocker(Health.CRITICAL, "Cannot finish", detail)


def check_failures(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    """A wedge that has lost one worker is no finding, because pre-emption is normal."""
    wedges = [wedge for wedge in run.failing_wedges if wedge.is_processor_error or wedge.failure_count > 1]
    if not wedges:
        return
    worst = max(wedges, key=lambda wedge: (wedge.is_processor_error, wedge.failure_count))
    detail = (
        f"{format_count(run.failing_wedge_count, 'failing wedge')}; "
        f"wedge {worst.wedge_index} has {format_count(worst.failure_count, 'failure')}: {shorten_reason(worst.reason)}"
    )
    is_persistent = any(wedge.failure_count >= PERSISTENT_FAILURE_COUNT for wedge in wedges)
    if run.completed_wedge_count:
        fails_always = (
            run.newly_failing_wedge_count >= PERSISTENT_FAILURE_COUNT and run.seconds_since_result >= MIN_STALL_SECONDS
        )
    else:
        fails_always = len(wedges) >= PERSISTENT_FAILURE_COUNT or (
            is_persistent and run.failing_wedge_count == run.backlog_wedge_count
        )
    if fails_always and worst.is_processor_error:
        yield _create_blocker(Health.CRITICAL, "Processor failing", detail)
    else:
        yield _create_blocker(Health.WARNING, "Retrying", detail, needs_action=is_persistent)


def check_workers(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    error_count = run.failing_wedge_count - sum(not wedge.is_processor_error for wedge in run.failing_wedges)
    if run.is_paused or storage.is_registry_full or run.leased_wedge_count or run.backlog_wedge_count <= error_count:
        return
    has_errors = any(wedge.is_processor_error for wedge in run.failing_wedges)
    if has_errors and run.idle_seconds < FAILURE_BACKOFF_SECONDS:
        return
    backlog = f"{format_count(run.backlog_wedge_count, 'wedge')} that no worker takes"
    health = Health.CRITICAL if run.idle_seconds >= UNSERVED_CRITICAL_SECONDS else Health.WARNING
    pin = "" if run.fingerprint in (None, run.processor) else f" with the fingerprint {run.fingerprint!r:.200}"
    remedy = f"start workers for processor {run.processor!r}{pin}"
    if run.is_recovering:
        if not run.worker_count:
            yield _create_blocker(Health.WARNING, "Recovering", "no worker has connected since the registry's outage")
    elif not run.worker_count:
        if not run.completed_wedge_count or run.seconds_since_result >= CLAIM_INTERVAL_SECONDS:
            detail = f"{backlog}; {remedy}, or check that those running can reach the registry"
            yield _create_blocker(health, "No workers", detail)
    elif run.idle_seconds >= UNSERVED_WARNING_SECONDS:
        if run.busy_worker_count:
            detail = f"{backlog}; the workers serve other runs, so {remedy}, or use `wedgeline run priority`"
            yield _create_blocker(Health.WARNING, "Not served", detail)
        else:
            yield _create_blocker(health, "Not served", f"{backlog}; the workers have another fingerprint, so {remedy}")


def check_stall(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    lease, mean = run.oldest_lease, run.mean_wedge_seconds
    if lease is None or storage.writable_domain_count < 2:
        return
    threshold = FIRST_RESULT_STALL_SECONDS if mean is None else max(MIN_STALL_SECONDS, STALL_FACTOR * mean)
    detail = (
        f"worker {lease.worker_id:.200} has had wedge {lease.wedge_index} for {format_duration(lease.age_seconds)}"
        f"{'' if mean is None else f', against a mean of {format_duration(mean)}'}; "
        f"the processor hangs or is slow{'' if storage.free_frame_bytes else ', or the disks are too full for results'}"
    )
    if (stall_seconds := min(lease.age_seconds, run.seconds_since_result)) >= threshold:
        health = Health.CRITICAL if stall_seconds >= 2 * threshold else Health.WARNING
        yield _create_blocker(health, "Stalled", f"no wedge is completing; {detail}", needs_action=True)
    elif mean is not None and lease.age_seconds >= max(2 * threshold, SLOW_WEDGE_FACTOR * mean):
        yield _create_blocker(Health.WARNING, "Slow wedge", detail)


def check_sender(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.is_sender_cut_off and not run.is_recovering:
        detail = (
            "receivers hear from the sender, but the registry does not, so its frames cannot be processed yet; "
            "check the network between the sender and the registry nodes"
        )
        yield _create_blocker(Health.CRITICAL, "Sender cut off", detail)
        return
    if run.is_sender_blocked and not run.is_recovering:
        detail = "the sender has frames, but none is being saved; its log names the cause"
        yield _create_blocker(Health.WARNING, "Stalled", detail, needs_action=True)
        return
    if run.is_finished:
        return
    remedy = f"start it again, or use `wedgeline run finish {run.name}`"
    is_partial = 0 < run.saved_frame_count + run.missing_frame_count < (run.expected_frame_count or 0)
    is_silent = is_partial and run.seconds_since_frame >= NO_FRAMES_SECONDS
    if run.lost_sender_count:
        detail = f"a sender was killed or cut off with {_format_saved_frames(run)} saved; {remedy}"
        yield _create_blocker(Health.WARNING, "Sender lost", detail)
    elif is_silent and run.sender_count:
        detail = (
            f"a sender is open, but has saved nothing for {format_duration(run.seconds_since_frame)}, after "
            f"{_format_saved_frames(run)}; check the detector and the sender's log"
        )
        yield _create_blocker(Health.WARNING, "No frames", detail)
    elif is_silent:
        detail = f"the sender closed with {_format_saved_frames(run)} saved; {remedy}"
        yield _create_blocker(Health.WARNING, "No frames", detail)


def check_gaps(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.blocking_frame_count:
        reason = f": {shorten_reason(run.blocking_frames[0].reason)}" if run.blocking_frames else ""
        detail = (
            f"{_format_frames(run.blocking_frame_count, run.blocking_frames)} not saved{reason}; "
            f"send the frames again, or process the rest with `wedgeline run exclude {run.name} --gaps`"
        )
        if run.is_losing_frames:
            yield _create_blocker(Health.CRITICAL, "Losing frames", detail)
        else:
            yield _create_blocker(Health.WARNING, "Finished with gaps" if run.is_drained else "Frames missing", detail)
    if run.overdue_frame_count:
        frames = _format_frames(run.overdue_frame_count, run.overdue_frames)
        detail = f"the sender has saved later frames but not {frames}; a wedge cannot be processed while it lacks one"
        yield _create_blocker(Health.WARNING, "Frames missing", detail)


def check_backlog(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.is_paused and not run.is_drained:
        detail = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')}"
        yield _create_blocker(Health.WARNING, "Paused", f"{detail}; use `wedgeline run resume {run.name}`")
    elif run.backlog_trend == Trend.GROWING and run.additional_worker_count:
        detail = (
            f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')} and grows; "
            f"add {format_count(run.additional_worker_count, 'worker')} to keep up and clear it"
        )
        yield Finding(Health.WARNING, "Falling behind", detail)
    elif run.backlog_trend == Trend.GROWING and run.leased_wedge_count:
        detail = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')} and grows"
        yield Finding(Health.WARNING, "Falling behind", detail)


def check_copies(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if storage.is_confirmed and (count := run.under_replicated_frame_count + run.under_replicated_object_count):
        yield Finding(Health.WARNING, "One copy", f"the second copy of {format_count(count, 'record')} is missing")


def check_archive(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not run.is_finished or run.archived_frame_count + run.discarded_frame_count < run.saved_frame_count:
        byte_rate = run.ingest_bytes_per_second
        yield from iter_archive_findings(storage, storage.free_frame_bytes / byte_rate if byte_rate else None)


RULES = (
    check_storage,
    check_sealing,
    check_lost_data,
    check_sender,
    check_gaps,
    check_failures,
    check_stall,
    check_workers,
    check_backlog,
    check_copies,
    check_archive,
)


def _describe_progress(run: RunStatus) -> tuple[str, str]:
    """Return the title and detail for a run that no rule objects to."""
    backlog = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')}"
    saved = f"{_format_saved_frames(run)} saved"
    if run.is_drained:
        return "Complete", f"{format_count(run.completed_wedge_count, 'wedge')} done" if run.processor else saved
    if run.is_recovering:
        return "Recovering", f"rates are measured again after an outage of the registry; {saved}"
    if is_ingesting(run) and not run.processor:
        return "Storing", saved
    if not run.completed_wedge_count and (run.backlog_wedge_count or is_ingesting(run)):
        return "Starting", f"no wedge is done yet; {backlog}"
    if is_ingesting(run):
        is_shrinking = run.backlog_trend == Trend.SHRINKING
        return ("Catching up", f"{backlog} and shrinks") if is_shrinking else ("Keeping up", backlog)
    if run.backlog_wedge_count:
        return "Draining", f"no frames arrive; {backlog}"
    if run.is_finish_pending:
        return "Finishing", f"waiting for the remaining senders to close; {saved}"
    return "Waiting for frames", saved


def assess_run(run: RunStatus, storage: StorageStatus) -> None:
    """Set `findings`, `health` and `summary`, and remove the time left of a run that cannot complete."""
    run.findings = sort_findings(finding for rule in RULES for finding in rule(run, storage))
    if not run.findings:
        title, detail = _describe_progress(run)
        if run.excluded_frame_count:
            detail += f", without {format_count(run.excluded_frame_count, 'excluded frame')}"
        run.findings = [Finding(Health.OK, title, detail)]
    if not run.is_drained and any(finding.prevents_completion for finding in run.findings):
        run.eta_seconds = None
    run.health = run.findings[0].health
    run.summary = run.findings[0].summary
