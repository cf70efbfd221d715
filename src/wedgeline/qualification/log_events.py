"""The logs of workers, archivers and servers, read as history events."""

import datetime
from collections.abc import Iterator
from pathlib import Path

import msgspec

from wedgeline.qualification import history
from wedgeline.qualification.history import Outcome

WORKER_BEHAVIOR = "worker"
_TAIL_SIZE = 4096
_COMMIT_OUTCOMES = {"commit_accepted": Outcome.OK, "commit_refused": Outcome.REFUSED}


class _LogLine(msgspec.Struct, gc=False):
    timestamp: datetime.datetime
    event: str = ""
    message: str = ""
    exc_info: str = ""
    worker_id: str = ""
    run: str = ""
    wedge: int = 0
    token: int = 0
    result_checksum: str = ""


_DECODER = msgspec.json.Decoder(_LogLine)


def _iter_lines(data: bytes) -> Iterator[_LogLine]:
    for line in data.splitlines():
        try:
            yield _DECODER.decode(line)
        except ValueError:
            continue  # The output of the processor, or a torn line.


def iter_worker_events(path: Path) -> Iterator[history.Event]:
    yield history.Opened(path.name.partition(".")[0])
    start_time = 0.0
    # This maps a slot to the start and the end of its latest claim. A slot invokes a claim after it has logged the
    # grants of its previous one, and the grants of one claim have one timestamp.
    claim_times: dict[str, tuple[float, float]] = {}
    for line in _iter_lines(history.read_file(path)):
        key, line_time = (line.run, line.wedge, line.token), line.timestamp.timestamp()
        if line.event == "stopped":
            start_time = line_time
        elif line.event == "granted":
            _, previous_time = claim_times.setdefault(line.worker_id, (0.0, 0.0))
            if line_time != previous_time:
                claim_times[line.worker_id] = max(start_time, previous_time), line_time
            yield history.Granted(*key, *claim_times[line.worker_id])
        elif line.event == "commit_started":
            yield history.CommitInvoked(*key, int(line.result_checksum, 16))
        elif line.event in _COMMIT_OUTCOMES:
            yield history.CommitCompleted(*key, line_time, _COMMIT_OUTCOMES[line.event], WORKER_BEHAVIOR)
        elif line.event == "fenced":
            yield history.Revoked(*key, line_time, "renewal refused")


def iter_internal_errors(path: Path) -> Iterator[history.Event]:
    """A server or archiver recovers from an unexpected exception, so no client's history shows it."""
    for line in _iter_lines(history.read_file(path)):
        if line.exc_info:
            message = f"{path.name} has a traceback: {line.message}: {line.exc_info.splitlines()[-1]}"
            yield history.Failed(line.timestamp.timestamp(), message)


def is_processing(path: Path) -> bool:
    """Return whether the latest grant in the log is neither committed nor given up."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - _TAIL_SIZE, 0))
        lines = list(_iter_lines(file.read()))
    grants = [line.token for line in lines if line.event == "granted"]
    return bool(grants) and sum(line.token == grants[-1] for line in lines) == 1
