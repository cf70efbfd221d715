"""`wedgeline qualify capacity`."""

import logging
from typing import Annotated

from wedgeline.cli.common import EXIT_FAILURE, SIZE, ClusterFile, Duration, JsonFlag, Size, print_json
from wedgeline.cli.qualify_view import install_interrupt_handler
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.config import resolve_config_path
from wedgeline.qualification.capacity.search import DEFAULT_DURATION, CapacityReport, measure_capacity
from wedgeline.qualification.capacity.trial import Load
from wedgeline.qualification.capacity.verdict import Percentiles, Resource, Trial
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES
from wedgeline.transport.memory import read_memory_limit
from wedgeline.units import format_count, format_duration, format_size


def qualify_capacity(
    *,
    frame_size: Size,
    rate: float | None = None,
    duration: Duration = DEFAULT_DURATION,
    buffer: Annotated[int | None, SIZE] = None,
    wedge_size: int = 100,
    wedge_time: Duration = 0,
    slots: int | None = None,
    json: JsonFlag = False,
    cluster: ClusterFile = None,
) -> int:
    """Find the highest frame rate that the cluster holds, and name the limiting resource.

    Parameters
    ----------
    frame_size
        The size of a frame as it is stored, so after any compression.
    rate
        Frames per second. Try only this rate, and exit with 0 if it holds.
    duration
        The length of the trial that confirms a rate.
    buffer
        The sender's buffer. A frame that does not fit is a gap. Default: 4GiB, or a quarter of the memory if less.
    wedge_size
        Frames in a wedge.
    wedge_time
        How long your processor takes for a wedge. The workers sleep for this long, besides reading it.
    slots
        Worker slots to start on this host. Default: one for two cores, or none if synthetic workers are connected.
    """
    if buffer is None:
        buffer = min(DEFAULT_BUFFER_BYTES, read_memory_limit() // 4)
    load = Load(frame_size=frame_size, wedge_size=wedge_size, wedge_seconds=wedge_time, buffer_bytes=buffer)
    logging.disable(logging.WARNING)  # An overloaded sender warns, and the trials overload it on purpose.
    install_interrupt_handler()

    def print_trial(trial: Trial) -> None:
        (print_diagnostic if json else print)(format_trial(trial, frame_size))

    config_path = resolve_config_path(cluster)
    report = measure_capacity(config_path, load, print_trial, rate=rate, duration=duration, slot_count=slots)
    if json:
        print_json(report)
    else:
        print(format_report(report))
    return 0 if report.holds else EXIT_FAILURE


def _format_rate(rate: float, frame_size: int) -> str:
    return f"{rate:,.{0 if rate >= 100 else 1}f} frames/s, {format_size(rate * frame_size)}/s"


def _format_percentiles(seconds: Percentiles | None) -> str:
    return f"p50 {format_duration(seconds.p50)}, p99 {format_duration(seconds.p99)}" if seconds else "none"


def format_trial(trial: Trial, frame_size: int) -> str:
    outcome = f"holds for {format_duration(trial.seconds)}" if trial.holds else f"does not hold: {trial.failure}"
    lines = [f"{_format_rate(trial.rate, frame_size)} {outcome}"]
    if trial.seconds:
        trends = ", ".join(f"{stage} {growth:+.1%}" for stage, growth in trial.lag_growth.items())
        lines += [
            f"{trial.processed_share:.0%} of the wedges processed; backlog trend: {trends}",
            f"acknowledgment {_format_percentiles(trial.acknowledgment_seconds)}; "
            f"last frame to result {_format_percentiles(trial.result_delay_seconds)}",
        ]
    if trial.stall and not (trial.limit and trial.limit.resource == Resource.STALLS):
        lines.append(trial.stall.describe())
    if trial.limit:
        lines.append(f"{trial.limit.resource}: {escape_text(trial.limit.evidence)}")
    return "\n    ".join(lines)


def format_report(report: CapacityReport) -> str:
    lines = [
        f"Frames of {format_size(report.frame_size)}, a sender buffer of {format_size(report.buffer_bytes)}, "
        f"{format_count(report.worker_slot_count, 'worker slot')}, {'the' if report.has_archive else 'no'} archive"
    ]
    if stalls := [trial.stall for trial in report.trials if trial.stall]:
        longest = max(stalls, key=lambda stall: stall.seconds)
        lines.append(
            f"Stalls: in {len(stalls)} of {format_count(len(report.trials), 'trial')}, "
            f"the longest {format_duration(longest.seconds)} in {longest.stage}"
        )
    lines += [
        f"Not reproduced: at {_format_rate(trial.rate, report.frame_size)}, {trial.failure}"
        for trial in report.trials
        if not trial.holds and trial.rate <= report.rate
    ]
    if report.limit:
        lines.append(f"Limit: {report.limit.resource} ({escape_text(report.limit.evidence)})")
    lines.append(f"Holds: {_format_rate(report.rate, report.frame_size)}" if report.holds else "No tried rate holds")
    return "\n".join(lines)
