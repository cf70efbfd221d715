"""Keeps the runs of a series paused while its tracker doubts their frames.

A reason that is known when a run is created goes into its metadata, and the registry creates the run paused, also if it
binds the grant by itself. A later reason is sent at once, even if the series is already saved. If the registry does not
answer, a doubt marker is stored on the receivers, for which `registry/frame_sets/pauses.py` has the rules. The writer
awaits one of the two before it sends a further image, so the doubt is durable no later than the frames it concerns.
"""

import contextlib
import logging
import threading
from concurrent import futures
from typing import NamedTuple

from wedgeline.client.run import Run
from wedgeline.errors import UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.pause_reasons import join_reasons, split_reasons
from wedgeline.rpc.record_client import RecordClient

logger = logging.getLogger(__name__)

PAUSE_REASON_KEY = "initial_pause_reason"  # In the metadata of a run. `AcquisitionFacts` has the same name.
ANSWER_TIMEOUT = 1.0  # The marker is stored after this wait for the registry.
MARKER_PAYLOAD = b'{"is_doubted":true}'  # Every gateway stores the same bytes, because an address has one content.


class UncheckedStart(NamedTuple):
    """The gateway's frames are doubtful for `reason`, unless another one has saved a whole one from `image_id` on."""

    image_id: int
    reason: str


class RunPause:
    """Thread-safe. Only `wait_until_durable` blocks: the client repeats each call, in order, until it is answered."""

    def __init__(self) -> None:
        self.reason: str | None = None  # The tracker can change and withdraw this reason.
        # The run of an earlier gateway has this reason. Set it before `add_run`. A part of it ends only if the tracker
        # has found the same reason, and has changed or withdrawn that.
        self.fixed_reason: str | None = None
        self.unchecked_start: UncheckedStart | None = None  # Set or clear it before `add_run`.
        self._own_reasons: set[str | None] = set()  # These have been values of `reason`.
        self._runs: list[tuple[Run, RecordClient]] = []
        self._threads: list[threading.Thread] = []  # Each ends once one pause is durable.
        self._lock = threading.Lock()

    def get_full_reason(self) -> str | None:
        inherited_reasons = [each for each in split_reasons(self.fixed_reason) if each not in self._own_reasons]
        start_reasons = [start.reason] if (start := self.unchecked_start) else []
        return join_reasons([*inherited_reasons, *start_reasons, *split_reasons(self.reason)])

    def set_reason(self, reason: str | None) -> None:
        """None resumes the runs that are still paused for the previous reason."""
        with self._lock:
            previous_reason, self.reason = self.get_full_reason(), reason
            self._own_reasons.add(reason)
            for run, records in self._runs:
                self._update_run(run, records, previous_reason)

    def add_run(self, run: Run, records: RecordClient, present_reason: str | None) -> None:
        """`present_reason` is that with which the caller has created or found `run`."""
        with self._lock:
            self._runs.append((run, records))
            self._update_run(run, records, present_reason)

    def wait_until_durable(self) -> None:
        """Return once the registry or two receivers have each pause that was requested before the call."""
        with self._lock:
            self._threads = [thread for thread in self._threads if thread.is_alive()]
            threads = list(self._threads)
        for thread in threads:
            thread.join()

    def _update_run(self, run: Run, records: RecordClient, previous_reason: str | None) -> None:
        if (reason := self.get_full_reason()) == previous_reason:
            return
        request = control.SetPaused(run.info.run_id, bool(reason), reason or previous_reason, run.info.frame_set_id)
        call = run.registry.start_call(request)
        if self.reason or self.unchecked_start:
            logger.error(self.reason or reason, extra={"event": "ambiguous_series", "run": run.name})
            arguments = call, records, run.info
            self._threads.append(thread := threading.Thread(target=_store_marker, args=arguments, daemon=True))
            thread.start()


def _store_marker(call: "futures.Future[control.Reply]", records: RecordClient, info: control.RunInfo) -> None:
    """Return once `call` is answered, or the marker of the run `info` is synced on two receivers."""
    while futures.wait([call], ANSWER_TIMEOUT).not_done:
        with contextlib.suppress(UnavailableError):
            records.write_object(info.run_id, info.frame_set_id, MARKER_PAYLOAD, info.primaries)
            logger.warning("the receivers have the pause of a run", extra={"event": "pause_stored", "run": info.name})
            return
