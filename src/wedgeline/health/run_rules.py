"""The health of one run."""

from collections.abc import Iterator, Sequence
from functools import partial

from wedgeline.health.archive_rules import check_archived_objects
from wedgeline.health.demand import has_no_worker, is_read_bound
from wedgeline.health.findings import (
    LIST_LIMIT,
    StorageStatus,
    apply_rules,
    describe_disk_remedy,
    format_list,
    format_reprocess_command,
    shorten_gap_reason,
    shorten_reason,
    sort_findings,
)
from wedgeline.health.gateway_rules import check_series
from wedgeline.health.result_rules import (
    check_classification,
    check_code,
    check_groups,
    check_indexing,
    check_integration,
)
from wedgeline.health.retention_rules import check_archive_access, check_hits
from wedgeline.health.space import (
    describe_storage_remedy,
    find_space_shortage,
    find_storage_outage,
    is_releasing,
    iter_archive_findings,
)
from wedgeline.protocol.limits import MAX_PRIORITY
from wedgeline.protocol.status import ARCHIVE_LOSS_REASON, Finding, Gap, Health, RunStatus, Trend
from wedgeline.units import format_count, format_duration

NO_FRAMES_SECONDS = 10.0
INCOMPLETE_WARNING_SHARE = 0.01  # A detector loses some packets in normal operation.
UNSERVED_WARNING_SECONDS = 5.0
UNSERVED_CRITICAL_SECONDS = 30.0
FAILURE_BACKOFF_SECONDS = 10.0  # A slot claims nothing for up to 5 s after a failure.
MIN_STALL_SECONDS = 10.0
# While the duration of a wedge is unknown, a slow processor cannot be told from one that hangs.
FIRST_RESULT_WARNING_SECONDS = 40.0
FIRST_RESULT_STALL_SECONDS = 120.0
MIN_LATE_SECONDS = 5.0
LATE_FACTOR = 1.5  # The next three factors are multiples of the mean duration of a wedge.
STALL_FACTOR = 3
SLOW_WEDGE_FACTOR = 10
MANY_LEASES_COUNT = 4  # So many wedges are not all late by chance.
PERSISTENT_FAILURE_COUNT = 3
# Nothing is known to be wrong with a run that has work, but nothing shows that it keeps up either.
UNCONFIRMED_TITLES = ("Starting", "Waiting for results", "At capacity", "Measuring", "Archive lagging")
# An `ok` run with one of these titles is grey, not green.
NEUTRAL_TITLES = ("Waiting for frames", "Waiting for parent", "Recovering", "Draining", *UNCONFIRMED_TITLES)

_create_blocker = partial(Finding, prevents_completion=True)


def is_ingesting(run: RunStatus) -> bool:
    return run.sender_count > 0 and run.saved_frame_count > 0 and run.seconds_since_frame < NO_FRAMES_SECONDS


def select_current_run(runs: Sequence[RunStatus]) -> RunStatus | None:
    """Return the newest run that gets frames, or else the newest that has started, or else the newest.

    A stage has the creation time of its parent, which is preferred.
    """
    return max(
        runs,
        key=lambda run: (
            is_ingesting(run),
            bool(run.wedge_count or run.sender_count),
            run.creation_time,
            not run.parent,
        ),
        default=None,
    )


def count_excluded_frames(run: RunStatus) -> int:
    """Return the number of excluded frames less the non-hits, which the run was never meant to process."""
    return run.excluded_frame_count - run.non_hit_frame_count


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


def has_unreadable_data(run: RunStatus) -> bool:
    """Whether a result, or a frame that was acknowledged and is not excluded, is not known to be readable."""
    return bool(
        not run.are_copies_counted
        or run.required_lost_frame_count
        or run.lost_result_count
        or run.hung_record_count
        or run.lacks_archived_objects
        or run.unreadable_directory
        or run.is_frame_count_uncertain
    )


def check_lost_data(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not storage.is_confirmed or not run.are_copies_counted:
        # Until then, a count of zero lost records is no more reliable than any other.
        if run.saved_frame_count or run.lost_object_count or run.is_drained:
            detail = "the registry is counting the copies again, after a takeover or a change among the receivers"
            yield _create_blocker(Health.WARNING, "Recovering", detail)
        return
    restart = f"restart {format_list(storage.down_receivers)}, or " if storage.down_receivers else ""
    if storage.absent_disk_receivers:
        restart += f"{describe_disk_remedy(storage.absent_disk_receivers)}, and then "
    if run.lost_frame_count:
        frames = _format_frames(run.lost_frame_count, run.lost_frames)
        is_released = any(gap.reason == ARCHIVE_LOSS_REASON for gap in run.lost_frames)
        remedy = f"restore their archive files and run `wedgeline verify {run.name}`, or send the frames again"
        detail = f"no copy of {frames} is reachable; {remedy if is_released else f'{restart}send the frames again'}"
        yield _create_blocker(Health.CRITICAL, "Data unreachable", detail)
    if run.lost_result_count:
        wedges = format_list(run.lost_result_wedges, run.lost_result_count > len(run.lost_result_wedges))
        detail = (
            f"no copy of the result of {format_count(run.lost_result_count, 'wedge')} ({wedges}) is reachable; "
            f"{restart}use `{format_reprocess_command(run)}`"
        )
        yield _create_blocker(Health.CRITICAL, "Data unreachable", detail)
    if run.hung_record_count:
        detail = (
            f"the last copy of {format_count(run.hung_record_count, 'record')} may be on a disk that answers no read; "
            f"{restart}export the run while the receiver's cache can serve it"
        )
        yield _create_blocker(Health.CRITICAL, "Data at risk", detail)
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
    elif is_ingesting(run) and (shortage := find_space_shortage(storage)) and shortage.health == Health.CRITICAL:
        yield shortage


def describe_down_receiver(name: str) -> Finding:
    detail = f"receiver {name} is down; restart it, or use `wedgeline drain {name} --dead` if it is gone"
    return Finding(Health.WARNING, "Receiver down", detail, needs_action=True)


def check_receivers(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if run.sender_count:
        yield from map(describe_down_receiver, storage.down_receivers)


def _format_finish_command(run: RunStatus) -> str:
    """Return the command that ends `run` at its last frame.

    Without `--stopped-early`, the other expected frames would be gaps, or the finish would wait for a partition.
    """
    is_short = run.saved_frame_count + run.missing_frame_count < (run.expected_frame_count or 0)
    needs_option = not run.is_finished and (is_short or run.has_partitions)
    return f"wedgeline run finish {run.owner or run.name}{' --stopped-early' if needs_option else ''}"


def check_sealing(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if run.sealing_receivers is None or not storage.is_confirmed:
        return
    remedy = f"some need a second readable copy; check the disks for read errors, or {describe_storage_remedy(storage)}"
    if names := run.sealing_receivers:
        disk_receivers = [name for name in names if name in storage.absent_disk_receivers]
        remedies = [describe_disk_remedy(disk_receivers)] if disk_receivers else []
        if unreadable_receivers := [name for name in names if name in storage.unreadable_segment_receivers]:
            remedies.append(f"repair or replace the disks with read errors on {format_list(unreadable_receivers)}")
        if {*disk_receivers, *unreadable_receivers} != set(names):
            command = f"wedgeline drain {names[0] if len(names) == 1 else 'NAME'} --dead"
            remedies.insert(0, f"restart the receiver, or use `{command}` if it is gone")
        remedy = f"they may be on {format_list(names)}; {'; '.join(remedies)}"
    frames = _format_frames(run.unadopted_frame_count, run.unadopted_frames) if run.unadopted_frames else ""
    detail = (
        f"the last frames of a sender that stopped cannot be recovered: {remedy}. To finish without "
        f"{f'{frames} and any later ones' if frames else 'them'}, use `{_format_finish_command(run)} --force`"
    )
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
    has_repeated_expiry = any(wedge.expiry_count >= PERSISTENT_FAILURE_COUNT for wedge in wedges)
    if fails_always and (worst.is_processor_error or has_repeated_expiry):
        yield _create_blocker(Health.CRITICAL, "Processor failing", detail)
    else:
        yield _create_blocker(Health.WARNING, "Retrying", detail, needs_action=is_persistent)


def check_workers(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    error_count = run.failing_wedge_count - sum(not wedge.is_processor_error for wedge in run.failing_wedges)
    if run.is_paused or storage.is_registry_full or run.leased_wedge_count or not run.backlog_wedge_count:
        return
    if run.backlog_wedge_count <= error_count + run.unreachable_wedge_count and run.worker_count:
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
        if has_no_worker(run):
            detail = f"{backlog}; {remedy}, or check that those running can reach the registry"
            yield _create_blocker(health, "No workers", detail)
    elif run.idle_seconds >= UNSERVED_WARNING_SECONDS and not run.unreadable_wedge_count:
        if run.busy_worker_count:
            detail = f"{backlog}; the workers serve other runs, so {remedy}"
            if run.priority < MAX_PRIORITY:
                detail += f", or use `wedgeline run priority {run.name} {min(10 * run.priority, MAX_PRIORITY)}`"
            yield _create_blocker(Health.WARNING, "Not served", detail)
        else:
            yield _create_blocker(
                health, "Not served", f"{backlog}; the workers have another fingerprint or other code, so {remedy}"
            )


def _compute_stall_seconds(run: RunStatus) -> float:
    """Return for how long a wedge has been in progress without a result of any wedge."""
    return min(run.oldest_lease.age_seconds, run.seconds_since_result) if run.oldest_lease else 0.0


def check_stall(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    lease, mean = run.oldest_lease, run.mean_wedge_seconds
    if lease is None or storage.writable_domain_count < 2:
        return
    factor = LATE_FACTOR if run.leased_wedge_count >= MANY_LEASES_COUNT else STALL_FACTOR
    threshold = FIRST_RESULT_STALL_SECONDS if mean is None else max(MIN_STALL_SECONDS, factor * mean)
    detail = (
        f"worker {lease.worker_id:.200} has had wedge {lease.wedge_index} for {format_duration(lease.age_seconds)}"
        f"{'' if mean is None else f', against a mean of {format_duration(mean)}'}; "
        "the processor hangs or is slow, or waits for frames"
        f"{'' if storage.free_frame_bytes else ', or the disks are too full for results'}"
    )
    if (stall_seconds := _compute_stall_seconds(run)) >= threshold:
        health = Health.CRITICAL if stall_seconds >= 2 * threshold else Health.WARNING
        yield _create_blocker(health, "Stalled", f"no wedge is completing; {detail}", needs_action=True)
    elif mean is None and stall_seconds >= FIRST_RESULT_WARNING_SECONDS:
        yield _create_blocker(Health.WARNING, "No result yet", detail)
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
    if run.silent_sender_count:
        detail = (
            "a sender is connected but silent, and may have frames in its buffer; resume or end its process, or "
            f"give up those frames with `{_format_finish_command(run)} --force`"
        )
        yield _create_blocker(Health.WARNING, "Sender lost", detail, needs_action=True)
        return
    if run.is_partition_missing and run.sender_count:
        detail = "the sender of a partition has not started or has failed, so wedges lack its frames; start that sender"
        yield _create_blocker(Health.WARNING, "Partition missing", detail, needs_action=True)
    if run.is_finished:
        return
    remedy = f"start it again, or if the acquisition has ended, use `{_format_finish_command(run)}`"
    if run.is_finish_pending and (run.sender_count or not run.has_partitions):  # A further finish would change nothing.
        remedy = "start it again, or wait for the finish, which takes effect when no other sender is expected"
    frame_count, expected_count = run.saved_frame_count + run.missing_frame_count, run.expected_frame_count or 0
    is_partial = 0 < frame_count < expected_count
    has_short_wedge = 0 < expected_count <= frame_count and frame_count % run.wedge_size > 0
    awaits_finish = has_short_wedge and run.processor and not run.sender_count
    is_silent = (is_partial or awaits_finish) and run.seconds_since_frame >= NO_FRAMES_SECONDS
    awaits_partition = (run.is_finish_pending or run.is_partition_missing) and not run.sender_count
    if run.lost_sender_count:
        detail = f"a sender was killed or cut off with {_format_saved_frames(run)} saved; {remedy}"
        yield _create_blocker(Health.WARNING, "Sender lost", detail, needs_action=True)
    elif awaits_partition and (run.seconds_since_frame >= NO_FRAMES_SECONDS or not run.saved_frame_count):
        detail = (
            f"the {'finish' if run.is_finish_pending else 'run'} waits "
            "for a partition whose sender has not started or has failed, "
            f"with {_format_saved_frames(run)} saved; "
            f"start that sender, or if the acquisition has ended, use `{_format_finish_command(run)}`"
        )
        yield _create_blocker(Health.WARNING, "Partition missing", detail, needs_action=True)
    elif is_silent and run.sender_count:
        detail = (
            f"a sender is open, but has saved nothing for {format_duration(run.seconds_since_frame)}, after "
            f"{_format_saved_frames(run)}; check the detector and the sender's log"
        )
        yield _create_blocker(Health.WARNING, "No frames", detail)
    elif is_silent:
        detail = f"the sender closed with {_format_saved_frames(run)} saved; {remedy}"
        yield _create_blocker(Health.WARNING, "No frames", detail, needs_action=True)


def _describe_gap_remedy(run: RunStatus) -> str:
    """Name only commands that have an effect now. Status names the next one after that."""
    finish_command = f"`wedgeline run finish {run.owner or run.name} --stopped-early`"
    if run.untaken_frame_count:
        frames = format_count(run.untaken_frame_count, "expected frame")
        remedy = f"no sender has had the last {frames}, so if the acquisition stopped early, use {finish_command}"
        remedy += "; otherwise send the frames again"
    else:
        remedy = "send the frames again"
    if run.excludable_frame_count:
        remedy += f", or process the rest with `wedgeline run exclude {run.parent or run.name} --gaps`"
    awaits_close = run.excludable_frame_count < run.blocking_frame_count
    if awaits_close or run.is_partition_missing:
        remedy += "; the sender of a partition has failed or has not closed, so start it"
    if awaits_close and not run.sender_count and not run.untaken_frame_count:
        remedy += f", or give it up with {finish_command}"
    return remedy


def check_gaps(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.blocking_frame_count:
        reason = f": {shorten_gap_reason(run.blocking_frames[0].reason)}" if run.blocking_frames else ""
        frames = _format_frames(run.blocking_frame_count, run.blocking_frames)
        detail = f"{frames} not saved{reason}; {_describe_gap_remedy(run)}"
        awaits_partition = run.is_finished and run.is_partition_missing
        if run.is_losing_frames:
            yield _create_blocker(Health.CRITICAL, "Losing frames", detail)
        else:
            title = "Finished with gaps" if run.is_drained else "Frames missing"
            yield _create_blocker(Health.WARNING, title, detail, needs_action=awaits_partition)
    elif run.is_losing_frames:  # An exclusion lets the wedges complete, but does not save the frames.
        frames = format_count(run.missing_frame_count - run.pending_frame_count, "frame")
        detail = f"{frames} not saved, and excluded; `wedgeline gaps {run.name}` lists them with their cause"
        yield Finding(Health.CRITICAL, "Losing frames", detail)
    elif run.gateway_lost_frame_count:
        detail = (
            f"{format_count(run.gateway_lost_frame_count, 'frame')} lost between the detector and the receivers, and "
            f"excluded; `wedgeline gaps {run.name}` lists them with their cause"
        )
        yield Finding(Health.WARNING, "Frames lost", detail)
    if run.late_frame_count:
        detail = (
            f"{_format_frames(run.late_frame_count, run.late_frames[:LIST_LIMIT])} arrived after being excluded as "
            f"missing; `{format_reprocess_command(run)}` processes every saved frame"
        )
        yield Finding(Health.WARNING, "Frames not processed", detail)
    is_losing_rows = run.recent_incomplete_share > INCOMPLETE_WARNING_SHARE
    if is_losing_rows or run.incomplete_frame_count > INCOMPLETE_WARNING_SHARE * run.saved_frame_count:
        detail = (
            f"rows are lost and masked in {format_count(run.incomplete_frame_count, 'frame')}; check that the gateway "
            "is connected to every port, and that slsReceiver loses no packets"
        )
        yield Finding(Health.WARNING, "Incomplete frames", detail)
    if run.is_frame_count_uncertain and run.frame_count is not None:
        cause = (
            "may exist, because no sender has stated where it ends; send any further frames, or if"
            if run.is_frame_count_provisional
            else "may exist, and are refused, because its count is final; send them to a new run. If"
        )
        detail = (
            f"frames after the {run.frame_count:,} of this run {cause} the run has no more, confirm that with "
            f"`wedgeline run finish {run.owner or run.name} --frame-count {run.frame_count}`"
        )
        yield Finding(Health.WARNING, "Last frames may be lost", detail)
    if run.overdue_frame_count:
        frames = _format_frames(run.overdue_frame_count, run.overdue_frames)
        detail = f"the sender has saved later frames but not {frames}; a wedge cannot be processed while it lacks one"
        yield _create_blocker(Health.WARNING, "Frames missing", detail)


def check_gateway_load(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.overloaded_reader_count:
        detail = (
            f"the gateway has {format_count(run.overloaded_reader_count, 'reader')} behind the detector or not "
            "answering, so images are being dropped or soon will be; check its processes and the log event "
            "`reader_full`, and lower the frame rate or add gateway hosts"
        )
        yield Finding(Health.WARNING, "Gateway overloaded", detail, needs_action=True)


def check_acquisition(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.skipped_frame_numbers:
        first_number, last_number = run.skipped_frame_numbers
        numbers = str(first_number) if first_number == last_number else f"{first_number}-{last_number}"
        detail = (
            f"the gateway did not receive {format_count(last_number - first_number + 1, 'frame')} (frameNumber "
            f"{numbers}) before this acquisition; unless nextframenumber skipped those numbers, repeat their "
            "acquisitions, and check the gateway's load and its connection to slsReceiver"
        )
        yield Finding(Health.WARNING, "Earlier frames lost", detail)
    if run.geometry_error:
        detail = (
            f"the run lacks the geometry that the gateway was given: {shorten_reason(run.geometry_error)}; correct "
            "that geometry, and reprocess this run with `run.reprocess(geometry=...)`"
        )
        yield Finding(Health.WARNING, "No geometry", detail)


def check_backlog(run: RunStatus, _: StorageStatus) -> Iterator[Finding]:
    if run.pause_reason:
        detail = f"{run.pause_reason}; once the run is checked, `wedgeline run resume {run.name}` ends this warning"
        yield _create_blocker(Health.WARNING, "Paused for a check", detail, needs_action=True)
    elif run.is_paused and not run.is_drained:
        detail = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')}"
        yield _create_blocker(Health.WARNING, "Paused", f"{detail}; use `wedgeline run resume {run.name}`")
    elif (
        run.backlog_trend == Trend.GROWING
        and run.worker_count
        and (run.additional_worker_count or run.leased_wedge_count)
    ):
        details = [f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')} and grows"]
        if run.additional_worker_count:
            details.append(f"add {format_count(run.additional_worker_count, 'worker')} to keep up and clear it")
        elif not run.completed_wedge_count:
            details.append("the first result will show how many workers are needed")
        if is_read_bound(run):
            details.append(
                f"reads limit the workers, which wait for frames {run.read_share:.0%} of their time, so check the "
                "disks and links of the receivers, and spread the workers over more hosts if their links are full"
            )
        yield Finding(Health.WARNING, "Falling behind", "; ".join(details))


def check_copies(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if storage.is_confirmed and (count := run.under_replicated_frame_count + run.under_replicated_object_count):
        yield Finding(Health.WARNING, "One copy", f"the second copy of {format_count(count, 'record')} is missing")


def check_archive(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    if not run.is_finished or (run.saved_frame_count and not run.is_archived):
        yield from iter_archive_findings(storage)


RULES = (
    check_storage,
    check_sealing,
    check_lost_data,
    check_archived_objects,
    check_sender,
    check_gateway_load,
    check_gaps,
    check_acquisition,
    check_failures,
    check_integration,
    check_stall,
    check_archive_access,
    check_workers,
    check_backlog,
    check_receivers,
    check_copies,
    check_archive,
    check_indexing,
    check_classification,
    check_code,
    check_groups,
    check_hits,
    check_series,
)


def _describe_throughput(run: RunStatus, storage: StorageStatus, backlog: str) -> tuple[str, str]:
    """Return "Keeping up" only on evidence, for the workers and for the releases. No finding is not evidence."""
    if not run.is_cost_measured:
        return "Starting", f"too few wedges are done to tell whether the workers keep up; {backlog}"
    if run.backlog_trend == Trend.SHRINKING:
        return "Catching up", f"{backlog} and shrinks"
    if run.is_at_capacity:
        return "At capacity", f"wedges wait for a worker, and it is not known whether the workers keep up; {backlog}"
    if storage.archive and is_releasing(storage.archive) and storage.fill_bytes_per_second is None:
        return "Measuring", f"the workers keep up, but it is not known yet whether the archive does; {backlog}"
    if storage.archive and is_releasing(storage.archive) and storage.seconds_until_full is not None:
        time_left = format_duration(storage.seconds_until_full)
        return "Archive lagging", f"the workers keep up, but the receivers are full in {time_left}; {backlog}"
    return "Keeping up", backlog


def _describe_progress(run: RunStatus, storage: StorageStatus) -> tuple[str, str]:
    """Return the title and detail for a run that no rule objects to."""
    backlog = f"the backlog is {format_count(run.backlog_wedge_count, 'wedge')}"
    saved = f"{_format_saved_frames(run)} saved"
    if run.is_drained:
        return "Complete", f"{format_count(run.completed_wedge_count, 'wedge')} done" if run.processor else saved
    if run.is_recovering:
        return "Recovering", f"rates are measured again after an outage of the registry; {saved}"
    if run.awaiting_parent_wedge_count and not run.backlog_wedge_count:
        wedges = format_count(run.awaiting_parent_wedge_count, "wedge")
        return "Waiting for parent", f"run {run.parent} has no result yet for {wedges}"
    if is_ingesting(run) and not run.processor:
        return "Storing", saved
    if not run.completed_wedge_count and (run.backlog_wedge_count or is_ingesting(run)):
        return "Starting", f"no wedge is done yet, so it is not known whether the workers keep up; {backlog}"
    if (seconds := _compute_stall_seconds(run)) >= max(MIN_LATE_SECONDS, LATE_FACTOR * (run.mean_wedge_seconds or 0)):
        return "Waiting for results", f"no wedge has completed for {format_duration(seconds)}; {backlog}"
    if is_ingesting(run):
        return _describe_throughput(run, storage, backlog)
    if run.backlog_wedge_count:
        return "Draining", f"no frames arrive; {backlog}"
    if run.is_finish_pending:
        return "Finishing", f"waiting for the remaining senders to close; {saved}"
    return "Waiting for frames", saved


def report_progress(run: RunStatus, storage: StorageStatus) -> Iterator[Finding]:
    title, detail = _describe_progress(run, storage)
    if excluded_count := count_excluded_frames(run):
        detail += f", without {format_count(excluded_count, 'excluded frame')}"
    if run.incomplete_frame_count:
        detail += f"; {format_count(run.incomplete_frame_count, 'incomplete frame')}"
    if run.unverified_result_count:
        detail += f"; {format_count(run.unverified_result_count, 'result')} not known to cover every frame"
    if run.is_drained and run.saved_frame_count and (storage.archive or run.is_archived):
        detail += "; archived" if run.is_archived else "; not archived yet"
        if run.stages:
            detail += f", counting {', '.join(run.stages)}"
    if title == "Waiting for frames" and run.saved_frame_count and not run.sender_count and not run.is_finished:
        detail += f"; no sender is open, so if the acquisition has ended, use `{_format_finish_command(run)}`"
    yield Finding(Health.OK, title, detail)


def assess_run(run: RunStatus, storage: StorageStatus) -> None:
    """Complete `findings`, set `health` and `summary`, and remove the time left of a run that cannot complete."""
    findings = run.findings + apply_rules(RULES, run, storage)
    run.findings = sort_findings(findings) or apply_rules([report_progress], run, storage)
    if not run.is_drained and any(finding.prevents_completion for finding in run.findings):
        run.eta_seconds = None
    run.health = run.findings[0].health
    run.summary = run.findings[0].summary
