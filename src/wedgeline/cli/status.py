"""`wedgeline status`, `gaps`, `failures` and `history`."""

import contextlib
import sys
import time
from collections.abc import Iterator

import msgspec
from pyroaring import BitMap
from rich.console import Console, Group
from rich.live import Live

from wedgeline.cli.common import DEFAULT_TIMEOUT, EXIT_GAPS, ClusterFile, JsonFlag, RunName, Timeout, print_json
from wedgeline.cli.status_view import render_status, render_text
from wedgeline.cli.terminal import escape_text, format_time, print_diagnostic, print_table
from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.errors import (
    AuthenticationError,
    InvalidRequestError,
    RegistryResetError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.health import indicators
from wedgeline.health.findings import shorten_reason
from wedgeline.health.run_rules import has_unreadable_data, select_current_run
from wedgeline.protocol import control
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.protocol.limits import MAX_FAULT_PAGE_SIZE
from wedgeline.protocol.records import format_ranges, iter_ranges
from wedgeline.protocol.status import ClusterStatus, FailingWedge, Health, RunStatus
from wedgeline.units import format_count

GAP_LIMIT = 10
WATCH_INTERVAL = 1.0


class Report(msgspec.Struct, frozen=True):
    cluster: ClusterStatus
    run: RunStatus | None  # The named run, or else the current one.
    wedge_map: bytes


def get_exit_status(run: RunStatus) -> int:
    lacks_data = indicators.count_failed_frames(run) or run.lost_frame_count or has_unreadable_data(run)
    lacks_data = lacks_data or any(map(has_unreadable_data, run.stage_statuses))
    return EXIT_GAPS if run.is_finished and lacks_data else 0


def _fetch_report(client: Client, run_name: str | None, gap_limit: int | None, timeout: float) -> Report:
    cluster = client.get_status(timeout)
    if run_name is None:
        return Report(cluster, select_current_run(cluster.runs), b"")
    return Report(cluster, client.get_run(run_name, timeout).get_status(gap_limit, timeout), b"")


def _iter_reports(
    client: Client, run_name: str | None, needs_map: bool, timeout: float
) -> Iterator[tuple[Report | None, str | None]]:
    """Yield the latest report and, while it is stale, a warning. End when the named run is drained."""
    report, report_time = None, 0.0
    while True:
        try:
            latest = _fetch_report(client, run_name, GAP_LIMIT, timeout)
            if needs_map and latest.run:
                wedge_map = client.get_run(latest.run.name, timeout).get_wedge_map(timeout)
                latest = msgspec.structs.replace(latest, wedge_map=wedge_map)
        except (AuthenticationError, RegistryResetError):
            raise
        except WedgelineError as error:
            if run_name is not None and not isinstance(error, UnavailableError):
                raise
            yield report, f"STALE: no data{f' since {format_time(report_time)}' if report else ''}: {error}"
        else:
            report, report_time = latest, time.time()
            yield report, None
            if run_name is not None and report.run and report.run.is_drained:
                return
        time.sleep(WATCH_INTERVAL)


def _print_report(report: Report, is_run_named: bool, json: bool) -> None:
    if json:
        print_json(report.run if is_run_named else report.cluster)
    else:
        console = Console(width=None if sys.stdout.isatty() else 160)
        console.print(render_status(report.cluster, report.run, report.wedge_map, console.width))


def _watch_status(client: Client, run_name: str | None, json: bool, timeout: float) -> Report | None:
    report = None
    if json or not sys.stdout.isatty():
        for report, warning in _iter_reports(client, run_name, not json, timeout):
            if warning:
                print_diagnostic(escape_text(warning))
            elif report:
                _print_report(report, run_name is not None, json)
        return report
    with Live(auto_refresh=False) as live:
        for report, warning in _iter_reports(client, run_name, True, timeout):
            heading = (
                render_text(warning, indicators.Level.CRITICAL) if warning else render_text(format_time(time.time()))
            )
            body = render_status(report.cluster, report.run, report.wedge_map, live.console.width) if report else ""
            live.update(Group(heading, body), refresh=True)
    return report


def _list_problems(report: Report, includes_warnings: bool) -> list[str]:
    """The cluster's findings can omit those of an older run, so those of the reported run are taken from its status."""
    name, stage_names = (report.run.name, report.run.stages) if report.run else ("", [])
    findings = [finding for finding in report.cluster.findings if finding.run_name not in (name, *stage_names)]
    details = {finding.detail for finding in findings}
    findings += [
        msgspec.structs.replace(finding, detail=f"run {name}: {finding.detail}")
        for finding in (report.run.findings if report.run else ())
        if finding.detail not in details
    ]
    return [
        finding.detail
        for finding in findings
        if finding.is_problem or (includes_warnings and finding.health != Health.OK)
    ]


def _iter_gap_rows(status: RunStatus) -> Iterator[tuple[str, str, str]]:
    excluded_frames = get_gap_frames(status.excluded_frames)
    for state, gaps in (("missing", status.gaps), ("lost", status.lost_frames)):
        for gap in gaps:
            frames = get_gap_frames([gap])
            excluded = frames & excluded_frames if state == "missing" else BitMap()
            parts = [(numbers, "pending" if gap.is_pending else state) for numbers in iter_ranges(frames - excluded)]
            parts += [(numbers, "excluded") for numbers in iter_ranges(excluded)]
            for numbers, part_state in sorted(parts, key=lambda part: part[0].start):
                yield format_ranges([numbers]), part_state, gap.reason


def show_status(
    run: str | None = None,
    *,
    watch: bool = False,
    check: bool = False,
    strict: bool = False,
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> int:
    """Show the state of the cluster or of one run. The exit status is 3 if the named run is finished and lacks data.

    Parameters
    ----------
    run
        The name of a run. Default: the cluster, with its current run.
    watch
        Update every second, until interrupted or until the named run is drained.
    check
        Exit with status 1 if the health is critical, or a warning needs a person.
    strict
        As --check, but for every warning.
    """
    if watch and (check or strict):
        raise InvalidRequestError("--watch excludes --check and --strict; pass only one of them")
    while watch and run is None:  # The watch of a cluster goes on with the registry that a reset has started.
        with Client(load_config(cluster)) as client, contextlib.suppress(RegistryResetError):
            _watch_status(client, None, json, timeout)
    with Client(load_config(cluster)) as client:
        if watch:
            report = _watch_status(client, run, json, timeout)
            assert report is not None
        else:
            report = _fetch_report(client, run, None if json else GAP_LIMIT, timeout)
            _print_report(report, run is not None, json)
    if (check or strict) and (problems := _list_problems(report, strict)):
        raise WedgelineError(" | ".join(problems))
    return get_exit_status(report.run) if run is not None and report.run else 0


def show_gaps(
    run: RunName, *, json: JsonFlag = False, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> int:
    """List the missing frames of a run. The exit status is 3 if the run is finished and lacks frames or results."""
    with Client(load_config(cluster)) as client:
        status = client.get_run(run, timeout).get_status(None, timeout)
    if json:
        print_json({"gaps": status.gaps, "lost_frames": status.lost_frames})
    elif status.gaps or status.lost_frames:
        print_table(("FRAMES", "STATE", "REASON"), list(_iter_gap_rows(status)))
    elif has_unreadable_data(status):
        print(f"run {run} has no known gaps; {escape_text(status.summary)}")
    else:
        print(f"run {run} has no gaps{'' if status.is_finished else ' so far'}")
    return get_exit_status(status)


def show_failures(
    run: RunName, *, json: JsonFlag = False, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> None:
    """List every wedge of a run that has failed and has no result yet."""
    wedges: list[FailingWedge] = []
    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        info, stages = named_run.info, named_run.get_status(0, timeout).stage_statuses
        while True:
            first_frame = (wedges[-1].wedge_index + 1) * info.wedge_size if wedges else 0
            request = control.ListFaults(info.run_id, first_frame, MAX_FAULT_PAGE_SIZE)
            page = client.registry.call(request, control.FaultList, timeout).failing_wedges
            wedges += page
            if len(page) < MAX_FAULT_PAGE_SIZE:
                break
    if json:
        print_json({"failing_wedges": wedges})
    elif wedges:
        rows = [(str(wedge.wedge_index), str(wedge.failure_count), shorten_reason(wedge.reason)) for wedge in wedges]
        print_table(("WEDGE", "FAILURES", "REASON"), rows)
    else:
        print(f"run {run} has no failing wedge")
    for stage in () if json else stages:
        if stage.failing_wedge_count:
            failures = format_count(stage.failing_wedge_count, "failing wedge")
            print(f"its stage {stage.name} has {failures}; see `wedgeline failures {stage.name}`")


def show_history(
    run: RunName, wedge: int, *, json: JsonFlag = False, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> None:
    """List each grant, revocation and commit of one wedge.

    Parameters
    ----------
    wedge
        The index of the wedge, from 0.
    """
    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        wedge_count = indicators.count_planned_wedges(named_run.get_status(0, timeout))
        if not 0 <= wedge < wedge_count:
            raise InvalidRequestError(
                f"run {run} has no wedge {wedge}: it has {format_count(wedge_count, 'wedge')}, counted from 0"
            )
        history = named_run.get_wedge_history(wedge, timeout)
    if json:
        print_json({"events": history.events, "omitted_event_count": history.omitted_event_count})
    elif history.events:
        rows = [
            (format_time(event.event_time, "milliseconds"), event.kind, str(event.token), event.worker_id, event.detail)
            for event in history.events
        ]
        print_table(("TIME", "EVENT", "TOKEN", "WORKER", "DETAIL"), rows)
        if history.omitted_event_count:
            print(f"{history.omitted_event_count:,} events between the first and the latest are not kept")
    else:
        print(f"wedge {wedge} of run {run} has not been granted")
