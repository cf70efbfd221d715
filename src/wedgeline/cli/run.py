"""`wedgeline run`: list and control runs."""

import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from cyclopts import App, Parameter

from wedgeline.cli.assignments import parse_metadata, read_attachments
from wedgeline.cli.common import DEFAULT_TIMEOUT, ClusterFile, JsonFlag, RunName, Timeout, print_json
from wedgeline.cli.frame_numbers import parse_frame_numbers
from wedgeline.cli.status import GAP_LIMIT, get_exit_status
from wedgeline.cli.terminal import escape_text, format_time, print_diagnostic, print_table
from wedgeline.client.client import Client
from wedgeline.config import load_config
from wedgeline.errors import InvalidRequestError
from wedgeline.health.run_rules import has_unreadable_data
from wedgeline.protocol import control
from wedgeline.protocol.control import NON_HIT_REASON
from wedgeline.protocol.gaps import format_gaps
from wedgeline.protocol.labels import format_labels, parse_labels
from wedgeline.protocol.status import RunRow, RunStatus
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT as SLOW_REQUEST_TIMEOUT
from wedgeline.units import format_count, format_size

app = App(name="run")
app.command(
    "wedgeline.cli.add_metadata:add_metadata",
    name="add-metadata",
    help="Store values for each frame from a CSV file, such as laser states and delays.",
)


def _fetch_rows(client: Client, where: dict[str, str], timeout: float) -> list[RunRow]:
    rows: list[RunRow] = []
    request = control.ListRunRows(0, where)
    while page := client.registry.call(request, control.RunRowList, timeout).rows:
        rows += page
        request = control.ListRunRows(page[-1].run_id, where)
    return rows


def _fetch_statuses(client: Client, where: dict[str, str], timeout: float) -> list[RunStatus]:
    statuses: list[RunStatus] = []
    request = control.ListRunStatuses(0, GAP_LIMIT, where)
    while (page := client.registry.call(request, control.RunStatusList, timeout)).statuses:
        statuses += page.statuses
        request = control.ListRunStatuses(page.last_run_id, GAP_LIMIT, where)
    return statuses


@app.command(name="list")
def list_runs(
    *,
    where: Sequence[str] = (),
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """List the runs, oldest first.

    Parameters
    ----------
    where
        KEY=VALUE: list only the runs that have this label. Repeatable: a run must have all of them.
    """
    selection = parse_labels("--where", where)
    with Client(load_config(cluster)) as client:
        if json:
            print_json({"runs": _fetch_statuses(client, selection, timeout)})
            return
        run_rows = _fetch_rows(client, selection, timeout)
    rows = [
        (
            row.name,
            format_time(row.creation_time),
            row.title.lower(),
            f"{row.saved_frame_count:,}",
            f"{row.blocking_frame_count:,}",
            format_size(row.saved_bytes),
            f"{row.completed_wedge_count:,}/{row.unskipped_wedge_count:,}",
            "yes" if row.is_exported and row.saved_frame_count else "no",
            str(row.priority),
            row.processor or "-",
            "yes" if row.is_archived else "no",
            format_labels(row.labels),
        )
        for row in run_rows
    ]
    header = (
        "RUN",
        "CREATED",
        "STATE",
        "FRAMES",
        "MISSING",
        "SIZE",
        "DONE",
        "EXPORTED",
        "PRIORITY",
        "PROCESSOR",
        "ARCHIVED",
        "LABELS" if any(row.labels for row in run_rows) else "",
    )
    print_table(header, rows)


@app.command(name="label")
def label_run(
    run: RunName,
    /,
    *labels: str,
    remove: Sequence[str] = (),
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Set or remove labels of a run, and print all its labels. Its stages and reprocessed runs inherit them.

    Parameters
    ----------
    labels
        KEY=VALUE, such as sample=lysozyme. VALUE is text. Other labels stay.
    remove
        KEY: a label to remove. Repeatable.
    """
    values = parse_labels("LABELS", labels)
    if conflicting_keys := values.keys() & remove:
        raise InvalidRequestError(f"the label {min(conflicting_keys)!r} is both set and removed; give it once")
    changes = {**values, **dict.fromkeys(remove)}
    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        current_labels = named_run.set_labels(changes, timeout) if changes else named_run.get_labels(timeout)
    if json:
        print_json({"labels": current_labels})
    else:
        print(f"run {run} has {escape_text(format_labels(current_labels)) or 'no labels'}")


@app.command(name="finish")
def finish_run(
    run: RunName,
    *,
    frame_count: Annotated[int | None, Parameter(alias="--frames")] = None,
    stopped_early: bool = False,
    force: bool = False,
    reason: str | None = None,
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> int:
    """End a run, which releases its short last wedge. The exit status is 3 for gaps, lost data or an uncertain count.

    Without --frame-count, the count is final only if it is the expected one, or if every sender has closed or answers.
    Otherwise it is uncertain, and later frames are still accepted.

    Parameters
    ----------
    frame_count
        The number of frames that the detector took. It is final, except that it grows to cover the frames of
        partitions whose senders are still open.
        Default: one more than the highest frame that was sent, or the expected frame count if that is higher.
    stopped_early
        The expected frames after the highest one that was sent were never taken, so they are not gaps.
        It also corrects an earlier finish that had neither option.
    force
        Stop waiting for a silent sender, and for frames that lack two readable copies. Those frames become gaps.
    reason
        Why the run ended.
    """
    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        # It may have to seal a session.
        named_run.finish(frame_count, reason, max(timeout, SLOW_REQUEST_TIMEOUT), stopped_early, force=force)
        status = named_run.get_status(GAP_LIMIT, timeout)
    if json:
        print_json(status)
    else:
        print(_describe_finish(status))
    return get_exit_status(status)


def _describe_finish(status: RunStatus) -> str:
    if status.frame_count is None:
        return (
            f"run {status.name} will be finished when the sender of each partition has closed "
            f"({status.sender_count} open); if one will not start, repeat this with --frame-count or --stopped-early"
        )
    text = f"run {status.name} is finished with {format_count(status.frame_count, 'frame')}"
    if status.saved_frame_count < (status.expected_frame_count or 0):
        text += f"; {status.saved_frame_count:,} of the {status.expected_frame_count:,} expected are saved"
    if status.gap_count:
        text += f"; {status.missing_frame_count:,} missing, see `wedgeline gaps {status.name}`"
    if status.untaken_frame_count:
        text += f"; if the last {status.untaken_frame_count:,} were never taken, repeat this with --stopped-early"
    if status.lost_frame_count or has_unreadable_data(status):
        text += f"; {escape_text(status.summary)}"
    return text


@app.command(name="exclude")
def exclude_frames(
    run: RunName,
    *,
    gaps: bool = False,
    frames: str | None = None,
    reason: str | None = None,
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Process wedges without some of their frames. This applies only to wedges without a result.

    Parameters
    ----------
    gaps
        Stop waiting for every missing frame, except those of an open sender or of a partition whose sender has not
        closed. A frame that arrives before its wedge is granted is still processed.
    frames
        Exclude these frame numbers and inclusive ranges, such as 3,50-52. This is permanent.
    reason
        Why the frames are excluded.
    """
    if not gaps and frames is None:
        raise InvalidRequestError("pass --gaps, or --frames with a list such as 3,50-52")
    frame_numbers = None if frames is None else parse_frame_numbers("--frames", frames)
    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        if frame_numbers is not None:
            named_run.exclude_frames(frame_numbers, reason or "excluded by number", timeout)
        if gaps:
            named_run.exclude_gaps(reason or "missing", max(timeout, SLOW_REQUEST_TIMEOUT))
        status = named_run.get_status(GAP_LIMIT, timeout)
    if json:
        print_json(status)
        return
    ranges = f": {format_gaps(status.excluded_frames)}" if status.excluded_frames else ""
    print(f"run {run} has {format_count(status.excluded_frame_count, 'excluded frame')}{ranges}")
    if gaps and status.pending_frame_count:
        print(f"an open sender may still save {format_count(status.pending_frame_count, 'missing frame')}")
    if gaps and status.parent and status.excludable_frame_count:
        frames = format_count(status.excludable_frame_count, "missing frame")
        print(f"its parent still waits for {frames}; use `wedgeline run exclude {status.parent} --gaps`")
    elif gaps and status.blocking_frame_count:
        print(
            f"the sender of a partition with {format_count(status.blocking_frame_count, 'missing frame')} has not "
            f"closed; if it will not, use `wedgeline run finish {status.owner or run} --stopped-early`, "
            "and repeat this command"
        )


@app.command(name="pause")
def pause_run(run: RunName, *, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None) -> None:
    """Stop granting the wedges of a run. Ingest continues, and wedges in progress are completed."""
    with Client(load_config(cluster)) as client:
        client.get_run(run, timeout).pause(timeout)
    print(f"run {run} is paused until `wedgeline run resume {run}`")


@app.command(name="resume")
def resume_run(run: RunName, *, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None) -> None:
    """Grant the wedges of a paused run again."""
    with Client(load_config(cluster)) as client:
        client.get_run(run, timeout).resume(timeout)
    print(f"run {run} is resumed")


def _parse_beam_center(text: str) -> tuple[float, float]:
    try:
        column, row = map(float, text.split(","))
    except ValueError:
        raise InvalidRequestError(
            f"--beam-center is {text!r:.100}, expected X,Y in pixels, such as 1034,1082.5"
        ) from None
    return column, row


@app.command(name="reprocess")
def reprocess_run(
    run: str,
    new: str,
    *,
    processor: str | None = None,
    attach: Sequence[str] = (),
    metadata: Sequence[str] = (),
    wedge_size: int | None = None,
    hits_only: bool = False,
    exclude: str | None = None,
    no_exclusions: bool = False,
    no_stages: bool = False,
    distance: float | None = None,
    beam_center: Annotated[str | None, Parameter(allow_leading_hyphen=True)] = None,
    wavelength: float | None = None,
    json: JsonFlag = False,
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Create a run over the frames of another, without copying them. What is not overridden is inherited.

    Parameters
    ----------
    run
        The name of the run that has the frames.
    new
        The name of the new run.
    processor
        The processor of the new run.
    attach
        NAME=FILE: add or replace an attachment, such as a CrystFEL geometry file. Repeatable.
    metadata
        KEY=VALUE: add or replace a metadata entry, which changes no geometry. VALUE is JSON, or else text. Repeatable.
    wedge_size
        The number of frames in a wedge of the new run.
    hits_only
        Exclude the frames that the results of RUN have so far shown not to be hits.
    exclude
        Exclude these frame numbers and inclusive ranges, such as 3,50-52, from the new run.
    no_exclusions
        Take back the frames that `run exclude --frames` has excluded from RUN and its stages. By default they stay so.
    no_stages
        Create none of the stages of RUN. By default the new run has them, with the same overrides.
    distance
        The corrected detector distance, in meters.
    beam_center
        X,Y: the corrected beam center, in pixels.
    wavelength
        The corrected wavelength, in angstroms.
    """
    from wedgeline.formats.geometry_correction import adjust_geometry  # Imports NumPy, as does the next line.
    from wedgeline.formats.stream_v2 import START_ATTACHMENT

    corrections = distance, None if beam_center is None else _parse_beam_center(beam_center), wavelength
    attachments = read_attachments(attach)
    overrides = parse_metadata(metadata)
    with Client(load_config(cluster)) as client, warnings.catch_warnings(record=True) as issued_warnings:
        source = client.get_run(run, timeout)
        if corrections != (None, None, None):
            start = attachments.get(START_ATTACHMENT) or source.attachments.get(START_ATTACHMENT)
            attachments[START_ATTACHMENT] = adjust_geometry(start, *corrections)
        new_run = source.reprocess(
            new,
            processor,
            wedge_size,
            overrides,
            attachments,
            timeout,
            hits_only=hits_only,
            keeps_stages=not no_stages,
            keeps_exclusions=not no_exclusions,
            excluded_frames=None if exclude is None else parse_frame_numbers("--exclude", exclude),
        )
        status = new_run.get_status(GAP_LIMIT, timeout)
        stage_statuses = [stage.get_status(GAP_LIMIT, timeout) for stage in new_run.list_stages(timeout)]
    for warning in issued_warnings:
        print_diagnostic(f"warning: {escape_text(str(warning.message))}")
    if json:
        print_json(status)
        return
    frames = format_count(status.saved_frame_count, "frame")
    print(f"run {new} shares the {frames} of run {run}, and waits for processor {escape_text(str(status.processor))}")
    for stage in status.stage_statuses:
        print(f"its stage {stage.name} waits for processor {escape_text(str(stage.processor))}")
    if status.excluded_frame_count:
        print(f"it excludes {format_count(status.excluded_frame_count, 'frame')}")
    for each in (status, *stage_statuses):
        for gap in each.excluded_frames:
            if gap.reason != NON_HIT_REASON and (each is status or gap not in status.excluded_frames):
                print(f"excluded from {each.name}: {format_gaps([gap])} ({escape_text(gap.reason)})")
    for name in new_run.attachments:
        origin = "inherited" if name not in attachments else "replaced" if name in source.attachments else "added"
        print(f"attachment {name}: {origin}")


@app.command(name="priority")
def set_priority(
    run: RunName, priority: int, *, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> None:
    """Set a run's share of the workers.

    Parameters
    ----------
    priority
        Its weight, from 1 to 1000. Runs with a backlog get grants in proportion to their weights. Against open
        runs, all finished runs together count as one, with the highest of their weights.
    """
    with Client(load_config(cluster)) as client:
        client.get_run(run, timeout).set_priority(priority, timeout)
    print(f"run {run} has priority {priority}")


@app.command(name="delete")
def delete_run(
    run: RunName, *, force: bool = False, timeout: Timeout = DEFAULT_TIMEOUT, cluster: ClusterFile = None
) -> None:
    """Delete a run with its results and attachments. The frames are deleted too, unless another run shares them.

    All of that is first read back from its exports, so run this on a host that can read them.

    Parameters
    ----------
    force
        Skip that check, and delete even if a sender is open. This cannot be undone.
    """
    from wedgeline.cli.read_back import create_file_mapper

    with Client(load_config(cluster)) as client:
        named_run = client.get_run(run, timeout)
        if force:
            named_run.delete(force, timeout)
        else:
            with create_file_mapper(named_run.get_status(0, timeout)) as map_files:
                named_run.delete(force, timeout, map_files)
        print(f"run {run} is deleted")


@app.command(name="import")
def import_directory(directory: Path, /, *, name: str | None = None, cluster: ClusterFile = None) -> None:
    """Create a run with the frames, attachments and settings of a run's directory in an archive or an export.

    The directory is only read. Workers compute the results again. The new run is open unless its count is uncertain.

    Parameters
    ----------
    name
        The name of the new run. Default: that of the run in DIRECTORY. If that has several, the one to import.
    """
    from wedgeline.archive.importing import import_run

    with Client(load_config(cluster)) as client:
        run = import_run(client, directory, name)
        status = run.get_status(0)
    note = f"finish it with `wedgeline run finish {run.name}`"
    if status.is_frame_count_uncertain:
        note = f"it is finished, and its last frames may be lost, see `wedgeline status {run.name}`"
    if status.pause_reason:
        note += f"; it stays paused for a check: {escape_text(status.pause_reason)}"
    print(f"run {run.name} is imported with {format_count(status.saved_frame_count, 'frame')}; {note}")
