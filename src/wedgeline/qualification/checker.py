"""Checks a whole history against the five promises, and that it exercised them."""

import collections
from collections.abc import Iterable, Iterator

import msgspec

from wedgeline.qualification import history
from wedgeline.qualification.copy_checker import CopyLedger
from wedgeline.qualification.evidence import Evidence, unpack_numbers
from wedgeline.qualification.history import Outcome
from wedgeline.qualification.log_events import WORKER_BEHAVIOR
from wedgeline.qualification.observation_checker import ObservationChecker
from wedgeline.qualification.ordering import Observation, iter_regressions
from wedgeline.qualification.run_checker import RunChecker
from wedgeline.qualification.scenario import Behavior

MAX_VIOLATION_COUNT = 100  # Each verdict keeps at most this many violations.


class Counts(msgspec.Struct):
    """What the history exercised."""

    run_count: int = 0
    reprocessed_run_count: int = 0
    stage_result_count: int = 0
    acknowledged_send_count: int = 0
    refused_send_count: int = 0
    conflicting_send_count: int = 0
    unknown_send_count: int = 0
    read_back_frame_count: int = 0
    checksum_only_frame_count: int = 0  # Only their checksums were read back, from the registry.
    gap_frame_count: int = 0
    probed_frame_count: int = 0
    excluded_frame_count: int = 0
    archived_frame_count: int = 0  # Read from the archive's files after their run was deleted.
    released_frame_count: int = 0
    discarded_frame_count: int = 0
    lost_frame_count: int = 0  # This count and the next cover double losses. The frames were sent again.
    lost_result_count: int = 0
    dropped_copy_count: int = 0
    grant_count: int = 0
    result_count: int = 0
    status_read_count: int = 0
    accepted_commits: dict[str, int] = {}  # The counts are keyed by the behavior of the lease client, or by "worker".
    refused_commits: dict[str, int] = {}
    fenced_worker_count: int = 0
    faults: dict[str, int] = {}


class Verdict(msgspec.Struct):
    title: str
    summary: str
    violation_count: int
    violations: list[str]


class Report(msgspec.Struct):
    is_passed: bool
    promises: list[Verdict]
    coverage: Verdict
    counts: Counts


def check_history(evidence: Evidence, clock_uncertainty: float) -> Report:
    """`clock_uncertainty` bounds the difference between the clocks of any two recording processes, in seconds."""
    plans = evidence.list_events(history.Planned)
    allow_gaps = bool(plans) and plans[0].allow_gaps
    violations: list[list[str]] = [[] for _ in range(5)]
    ledger = CopyLedger(evidence)
    for run in evidence.runs:
        if run.audit:  # The senders of an aborted scenario were killed, which leaves gaps.
            is_aborted = any(event.time < run.audit.end_time for event in evidence.list_events(history.Failed))
            checker: ObservationChecker = RunChecker(
                run, run.audit, ledger, clock_uncertainty, allow_gaps or is_aborted
            )
        else:
            checker = ObservationChecker(run, ledger, clock_uncertainty)
        checks = (
            checker.check_durability(),
            checker.check_fencing(),
            checker.check_completion(),
            checker.check_watermark(),
            checker.check_gaps(),
        )
        for lines, check in zip(violations, checks, strict=True):
            lines += [f"{run.name}: {line}" for line in check]
    for check_event in evidence.list_events(history.CopiesChecked):
        if check_event.problem:
            violations[0].append(f"two copies were not restored: {check_event.problem}")
    for space in evidence.list_events(history.SpaceChecked):
        if space.stored_bytes > space.limit_bytes:
            violations[0].append(
                f"{space.subject} take {space.stored_bytes} bytes, expected {space.limit_bytes} at most"
            )
    violations[1] += _check_tokens(evidence, clock_uncertainty)
    counts = _count_events(evidence)
    promises = [
        _create_verdict(title, summary, lines)
        for (title, summary), lines in zip(_describe_promises(counts), violations, strict=True)
    ]
    coverage = _create_verdict(
        "The scenario ran to its end",
        f"runs: {counts.run_count}, faults: {sum(counts.faults.values())}",
        list(_check_coverage(evidence, counts)),
    )
    return Report(not any(verdict.violation_count for verdict in [*promises, coverage]), promises, coverage, counts)


def _create_verdict(title: str, summary: str, violations: list[str]) -> Verdict:
    return Verdict(title, summary, len(violations), violations[:MAX_VIOLATION_COUNT])


def _describe_promises(counts: Counts) -> list[tuple[str, str]]:
    failed_count = counts.refused_send_count + counts.conflicting_send_count + counts.unknown_send_count
    read_back = f"{counts.read_back_frame_count:,} frames read back"
    if counts.checksum_only_frame_count:
        read_back = f"checksums of {counts.checksum_only_frame_count:,} frames read back, not their payloads"
    return [
        ("No saved frame is lost", read_back),
        ("One accepted result per wedge", f"{sum(counts.refused_commits.values()):,} stale commits refused"),
        ("Every saved wedge completes", f"{counts.result_count:,} results from {counts.grant_count:,} grants"),
        ("The watermark only moves forward", f"{counts.status_read_count:,} status reads"),
        ("Nothing is dropped silently", f"{failed_count:,} failed sends, {counts.gap_frame_count:,} gap frames"),
    ]


def _check_tokens(evidence: Evidence, clock_uncertainty: float) -> Iterator[str]:
    grants = [
        Observation(process, grant.start_time, grant.end_time, grant.token)
        for process, grant in evidence.list_entries(history.Granted)
    ]
    for token, count in collections.Counter(grant.value for grant in grants).items():
        if count > 1:
            yield f"token {token} was granted {count} times"
    for first, second in iter_regressions(grants, grants, clock_uncertainty):
        yield f"{second.process} got token {second.value} after {first.process} had the greater token {first.value}"


def _count_events(evidence: Evidence) -> Counts:
    audits = [run.audit for run in evidence.runs if run.audit and not run.source]
    outcomes: collections.Counter[Outcome] = collections.Counter()
    for event in evidence.list_events(history.SendsCompleted):
        outcomes[event.outcome] += len(unpack_numbers(event.send_indexes))

    def count_commits(outcome: Outcome) -> dict[str, int]:
        commits = evidence.list_events(history.CommitCompleted)
        return dict(collections.Counter(commit.behavior for commit in commits if commit.outcome == outcome))

    def count_numbers(arrays: Iterable[bytes]) -> int:
        return sum(len(unpack_numbers(array)) for array in arrays)

    return Counts(
        run_count=len(audits),
        reprocessed_run_count=sum(bool(run.audit and run.source and not run.parent) for run in evidence.runs),
        stage_result_count=sum(len(run.audit.results) for run in evidence.runs if run.audit and run.parent),
        acknowledged_send_count=outcomes[Outcome.OK],
        refused_send_count=outcomes[Outcome.REFUSED],
        conflicting_send_count=outcomes[Outcome.CONFLICT],
        unknown_send_count=outcomes[Outcome.UNKNOWN],
        read_back_frame_count=count_numbers(audit.numbers for audit in audits if audit.has_read_payloads),
        checksum_only_frame_count=count_numbers(audit.numbers for audit in audits if not audit.has_read_payloads),
        gap_frame_count=sum(stop - start for audit in audits for start, stop in audit.status.gaps),
        probed_frame_count=len(evidence.list_events(history.FrameProbed)),
        excluded_frame_count=count_numbers(audit.excluded_frames for audit in audits),
        archived_frame_count=count_numbers(event.numbers for event in evidence.list_events(history.RunDeleted)),
        released_frame_count=count_numbers(audit.released_frames for audit in audits),
        discarded_frame_count=count_numbers(audit.discarded_frames for audit in audits),
        lost_frame_count=count_numbers(event.copyless_frames for event in evidence.list_events(history.LossObserved)),
        lost_result_count=sum(len(audit.unreadable_wedges) for audit in audits),
        dropped_copy_count=count_numbers(event.numbers for event in evidence.list_events(history.CopiesDropped)),
        grant_count=len(evidence.list_events(history.Granted)),
        result_count=sum(len(audit.results) for audit in audits),
        status_read_count=len(evidence.list_events(history.StatusRead)),
        accepted_commits=count_commits(Outcome.OK),
        refused_commits=count_commits(Outcome.REFUSED),
        fenced_worker_count=sum(name.startswith("worker") for name, _ in evidence.list_entries(history.Revoked)),
        faults=dict(collections.Counter(event.description for event in evidence.list_events(history.FaultInjected))),
    )


def _check_coverage(evidence: Evidence, counts: Counts) -> Iterator[str]:
    yield from (event.message for event in evidence.list_events(history.Failed))
    plans = evidence.list_events(history.Planned)
    if not plans:
        yield "the history of the driver is missing"
        return
    plan = plans[0]
    if counts.run_count < plan.run_count:
        yield f"{counts.run_count} of {plan.run_count} runs were read back"
    if not evidence.list_events(history.CopiesChecked):
        yield "the final check of two copies did not run"
    planned_faults = collections.Counter(event.description for event in evidence.list_events(history.FaultPlanned))
    for description in planned_faults - collections.Counter(counts.faults):
        yield f"the fault `{description}` was planned, but not injected"
    requirements = {
        "no frame was acknowledged": counts.acknowledged_send_count,
        "no worker had a commit accepted": counts.accepted_commits.get(WORKER_BEHAVIOR),
        "no reader saw a result": evidence.list_events(history.ResultsListed),
        "no reader read a status": counts.status_read_count,
        "no conflicting duplicate was refused": counts.conflicting_send_count or not plan.has_conflicts,
    }
    requirements |= {f"{name} is 0": getattr(counts, name) for name in plan.required_counts}
    for behavior in plan.behaviors:
        if behavior in (Behavior.EXPIRE, Behavior.RELEASE, Behavior.FAIL):
            requirements[f"no commit after `{behavior}` was refused"] = counts.refused_commits.get(behavior)
        elif behavior == Behavior.REPEAT:
            requirements["no winning commit was repeated"] = counts.accepted_commits.get(behavior, 0) >= 2
    yield from (message for message, is_met in requirements.items() if not is_met)
