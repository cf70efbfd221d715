"""The events of every process, indexed by run."""

import collections
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from wedgeline.errors import ConfigurationError
from wedgeline.protocol.records import format_numbers
from wedgeline.qualification import history
from wedgeline.qualification.log_events import iter_internal_errors, iter_worker_events

NO_OUTCOME = 255
SEND_FIELDS = [
    ("number", "<u4"),
    ("digest", "<u4"),
    ("outcome", "u1"),
    ("size", "<f4"),  # The mean of its batch.
    ("latency", "<f4"),
    ("send_time", "<f8"),
    ("completion_time", "<f8"),
]

Sends = NDArray[np.void]
_Event = TypeVar("_Event")


def unpack_numbers(data: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(data, "<u4")


def unpack_bitmap(data: bytes) -> BitMap:
    return BitMap(unpack_numbers(data).tolist())


def unite_ranges(ranges: Iterable[tuple[int, int]]) -> BitMap:
    numbers = BitMap()
    for start, stop in ranges:
        numbers.add_range(start, stop)
    return numbers


def report_numbers(template: str, numbers: BitMap) -> Iterator[str]:
    if numbers:
        yield template.format(format_numbers(numbers))


@dataclass
class SenderEvidence:
    sends: Sends
    closed: history.SenderClosed | None


@dataclass
class EventIndex:
    _entries: dict[type, list[tuple[str, Any]]] = field(default_factory=lambda: collections.defaultdict(list))

    def add_event(self, process: str, event: history.Event) -> None:
        self._entries[type(event)].append((process, event))

    def list_entries(self, event_type: type[_Event]) -> list[tuple[str, _Event]]:
        """Return (process, event) pairs. Those of one file are in their order."""
        return self._entries[event_type]

    def list_events(self, event_type: type[_Event]) -> list[_Event]:
        return [event for _, event in self._entries[event_type]]


@dataclass
class RunEvidence(EventIndex):
    name: str = ""
    senders: list[SenderEvidence] = field(default_factory=list)
    audit: history.Audited | None = None  # This is the latest audit of the run.
    source: "RunEvidence | None" = None  # The run that this one reprocesses.

    @property
    def parent(self) -> "RunEvidence | None":
        """The run of which this one is a stage."""
        return self.source if self.list_events(history.RunCreated)[0].is_stage else None

    def get_sends(self) -> Sends:
        return np.concatenate([np.empty(0, SEND_FIELDS), *(sender.sends for sender in self.senders)])


class Evidence(EventIndex):
    """Indexes every event. `runs` has those of each run that the driver created."""

    def __init__(self, files: Iterable[Iterable[history.Event]]) -> None:
        super().__init__()
        runs: dict[str, RunEvidence] = collections.defaultdict(RunEvidence)
        for events in files:
            process = ""
            for event in events:
                if isinstance(event, history.Opened):
                    process = event.process
                self.add_event(process, event)
                if run_name := getattr(event, "run", None):
                    runs[run_name].add_event(process, event)
        for audit in sorted(self.list_events(history.Audited), key=lambda audit: audit.end_time):
            runs[audit.status.run].audit = audit
            runs[audit.status.run].add_event("runner", audit.status)
        for run_name, sender in self._iter_senders():
            runs[run_name].senders.append(sender)
        for run_name, run in runs.items():
            run.name = run_name
        self.runs = [run for run in runs.values() if run.list_events(history.RunCreated)]
        for created in self.list_events(history.RunCreated):
            runs[created.run].source = runs[created.source_run] if created.source_run else None

    def _iter_senders(self) -> Iterator[tuple[str, SenderEvidence]]:
        batches, completions = collections.defaultdict(list), collections.defaultdict(list)
        for batch in self.list_events(history.FramesSent):
            batches[batch.sender_id].append(batch)
        for completion in self.list_events(history.SendsCompleted):
            completions[completion.sender_id].append(completion)
        closures = {event.sender_id: event for event in self.list_events(history.SenderClosed)}
        for sender_id, sender_batches in batches.items():
            counts = [len(batch.numbers) // 4 for batch in sender_batches]
            sends = np.zeros(sum(counts), SEND_FIELDS)
            sends["number"] = unpack_numbers(b"".join(batch.numbers for batch in sender_batches))
            sends["digest"] = unpack_numbers(b"".join(batch.digests for batch in sender_batches))
            sends["send_time"] = np.repeat([batch.time for batch in sender_batches], counts)
            sends["size"] = np.repeat(np.divide([batch.byte_count for batch in sender_batches], counts), counts)
            sends["outcome"], sends["latency"], sends["completion_time"] = NO_OUTCOME, np.nan, np.inf
            for completion in completions[sender_id]:
                indexes = unpack_numbers(completion.send_indexes)
                sends["outcome"][indexes] = completion.outcome
                sends["completion_time"][indexes] = (
                    np.frombuffer(completion.times, "<f8") if completion.times else completion.time
                )
                sends["latency"][indexes] = np.frombuffer(completion.latencies, "<f2")
            yield sender_batches[0].run, SenderEvidence(sends, closures.get(sender_id))


def load_evidence(directory: Path) -> Evidence:
    """Read every history file and worker log under `directory`, compressed with gzip or not."""

    def find_files(pattern: str) -> list[Path]:
        return sorted([*directory.rglob(pattern), *directory.rglob(f"{pattern}.gz")])

    history_files = find_files(f"*{history.HISTORY_SUFFIX}")
    if not history_files:
        raise ConfigurationError(f"{directory} has no history files; gather the output of `qualify record` there")
    if len({path.name.removesuffix(".gz") for path in history_files}) < len(history_files):
        raise ConfigurationError(f"{directory} has two copies of a history file; keep only the latest from each host")
    worker_logs = find_files("logs/worker-*.log")
    other_logs = find_files("server-logs/*.log") + find_files("logs/archiver-*.log")
    return Evidence(
        [
            *map(history.iter_events, history_files),
            *map(iter_worker_events, worker_logs),
            *map(iter_internal_errors, other_logs),
        ]
    )
