"""The progress and the report of a qualification on a terminal."""

import contextlib
import signal
import sys
import time
from collections.abc import Iterator

from rich.console import Console
from rich.status import Status
from rich.text import Text

from wedgeline.cli.terminal import escape_text, print_table
from wedgeline.qualification.checker import Report
from wedgeline.qualification.runner import Observer
from wedgeline.qualification.timeline import Timeline
from wedgeline.units import format_duration, format_size

LOG_INTERVAL = 5.0  # Progress lines have this interval when stderr is not a terminal.
SHOWN_VIOLATION_COUNT = 8


class _ConsoleObserver(Observer):
    def __init__(self, status: Status) -> None:
        self._status = status
        self._log_time = -LOG_INTERVAL

    def show_progress(self, text: str) -> None:
        line = Text(escape_text(text))
        if self._status.console.is_terminal:
            self._status.update(line)
        elif time.monotonic() - self._log_time >= LOG_INTERVAL:
            self._log_time = time.monotonic()
            self._status.console.print(line, soft_wrap=True)

    def show_fault(self, elapsed_seconds: float, description: str) -> None:
        self._status.console.print(Text(f"{elapsed_seconds:5.1f} s  {description}", "yellow"), soft_wrap=True)


def install_interrupt_handler() -> None:
    """The first SIGINT, SIGTERM or SIGHUP raises `KeyboardInterrupt`; later ones cannot interrupt the cleanup."""
    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal_numbers.append(signal.SIGHUP)

    def interrupt_once(*_: object) -> None:
        for signal_number in signal_numbers:
            signal.signal(signal_number, lambda *_: None)
        raise KeyboardInterrupt

    for signal_number in signal_numbers:
        signal.signal(signal_number, interrupt_once)


@contextlib.contextmanager
def observe_runner() -> Iterator[Observer]:
    """Show progress on stderr."""
    install_interrupt_handler()
    with Status("", console=Console(stderr=True)) as status:
        yield _ConsoleObserver(status)


def print_report(report: Report, timeline: Timeline | None) -> None:
    verdicts = [*report.promises, report.coverage]
    passed_text = "incomplete" if report.coverage.violation_count else "ok"
    print()
    print_table(
        ["", "CHECK", "RESULT", "EVIDENCE"],
        [
            [label, verdict.title, "FAILED" if verdict.violation_count else passed_text, verdict.summary]
            for label, verdict in zip([*"12345", ""], verdicts, strict=True)
        ],
    )
    if timeline:
        rates = timeline.rates
        ingest = f"{format_size(rates.bytes_per_second)}/s, {rates.frames_per_second:,.1f} frames/s"
        rows = [["Ingest", f"{ingest} for {format_duration(rates.seconds)}, as scheduled by the scenario"]]
        if latency := rates.latency:
            values = map(format_duration, (latency.p50, latency.p99, latency.maximum))
            rows.append(["Emission to acknowledgment", "median {}, p99 {}, maximum {}".format(*values)])
        backlog = f"up to {rates.max_worker_count} workers, backlog up to {rates.max_backlog_wedge_count}"
        rows.append(["Results", f"{rates.wedges_per_second:,.1f} wedges/s, {backlog}"])
        if rates.read_back_bytes_per_second:
            rows.append(["Read-back", f"{format_size(rates.read_back_bytes_per_second)}/s"])
        print()
        print_table(["MEASURE", "VALUE"], rows)
    for verdict in verdicts:
        if verdict.violation_count:
            print(f"\n{verdict.title}: {verdict.violation_count} violations")
            sys.stdout.writelines(f"  {escape_text(line)}\n" for line in verdict.violations[:SHOWN_VIOLATION_COUNT])
    print("\nAll five promises held." if report.is_passed else "\nThe qualification failed.")
