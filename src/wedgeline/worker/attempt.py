"""One lease, from its grant to its commit or release.

Rules:
- The lease is renewed until the commit is sent or the release is answered. A later renewal would reach the registry
  after the commit, so it could only add load to a coordinator that is late already.
- No renewal follows `renewal_deadline`, so a lease without a result expires even if the thread of its slot blocks.
- Silence from the registry ends nothing. Only `StaleTokenError` fences an attempt.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable

from wedgeline.client.lease import Lease
from wedgeline.errors import StaleTokenError, UnavailableError, WedgelineError
from wedgeline.protocol.records import compute_checksum, decode_bitmap
from wedgeline.worker.messages import Completed

RENEWALS_PER_LEASE_DURATION = 4
MAX_STORE_FAILURE_COUNT = 2  # The first may be a registry outage that has just ended.
REGISTRY_PROBE_TIMEOUT = 2.0

logger = logging.getLogger(__name__)


class Attempt:
    """`count_event` is called with the name of each event that is logged."""

    def __init__(self, lease: Lease, worker_id: str, lease_duration: float, count_event: Callable[[str], None]) -> None:
        self.lease = lease
        self._worker_id = worker_id
        self._count_event = count_event
        self.start_time = time.monotonic()
        self.fencing_error: StaleTokenError | None = None
        self.has_ended = threading.Event()
        self.renewal_deadline = math.inf
        interval = lease_duration / RENEWALS_PER_LEASE_DURATION
        threading.Thread(target=self._renew_until_ended, args=(interval,), name="renewal", daemon=True).start()
        self.log_event("granted", failure_count=lease.grant.failure_count)

    def log_event(self, event: str, level: int = logging.INFO, **fields: object) -> None:
        self._count_event(event)
        fields |= {
            "event": event,
            "run": self.lease.run_name,
            "wedge": self.lease.wedge_index,
            "token": self.lease.token,
            "worker_id": self._worker_id,
            "monotonic_time": time.monotonic(),
        }
        logger.log(level, event.replace("_", " "), extra=fields)

    def commit_output(self, output: Completed) -> bool:
        """Return whether the registry has accepted the result, which is false if the token is stale.

        Raises if the result cannot be stored, and `CodeMismatchError` if the run has results of other code.
        """
        checksum = f"{compute_checksum(output.result):016x}"
        self.log_event("commit_started", result_checksum=checksum)
        try:
            self._commit_through_outages(output)
        except StaleTokenError as error:
            self.log_event("commit_refused", logging.WARNING, result_checksum=checksum, reason=str(error))
            self.has_ended.set()
            return False
        self.log_event("commit_accepted", result_checksum=checksum, seconds=time.monotonic() - self.start_time)
        self.has_ended.set()
        return True

    def release_lease(self) -> None:
        self.log_event("released")
        self._send_release(None)

    def report_failure(self, reason: str, traceback: str = "") -> None:
        self.log_event("failed", logging.ERROR, reason=reason, traceback=traceback)
        self._send_release(reason)

    def abandon_lease(self) -> None:
        self.log_event("fenced", logging.WARNING, reason=str(self.fencing_error))
        self.has_ended.set()

    def _send_release(self, reason: str | None) -> None:
        with contextlib.suppress(WedgelineError):  # The lease then expires, because it is no longer renewed.
            self.lease.release(reason)
        self.has_ended.set()

    def _commit_through_outages(self, output: Completed) -> None:
        self.lease.read_timer.seconds = output.read_seconds  # The child process read the frames.
        hit_frames = None if output.hit_frames is None else decode_bitmap(output.hit_frames)
        store_failure_count = 0
        while True:
            try:
                return self.lease.commit(
                    output.result,
                    output.counters,
                    hit_frames=hit_frames,
                    is_complete=output.is_complete,
                    groups=output.groups,
                )
            except UnavailableError as error:
                # If the registry answers, the receivers are at fault, and another worker may be able to reach them.
                with contextlib.suppress(UnavailableError):
                    self.lease.renew(REGISTRY_PROBE_TIMEOUT)
                    store_failure_count += 1
                if store_failure_count == MAX_STORE_FAILURE_COUNT or self.lease.is_client_closed:
                    raise
                self.log_event("commit_delayed", logging.WARNING, reason=str(error))

    def _renew_until_ended(self, interval: float) -> None:
        renewal_time = self.start_time
        while not self.has_ended.wait(renewal_time + interval - time.monotonic()):
            if self.lease.is_stored or time.monotonic() > self.renewal_deadline:
                return
            renewal_time = time.monotonic()
            try:
                self.lease.renew()
            except StaleTokenError as error:
                self.fencing_error = error
                return
            except WedgelineError as error:
                if not self.has_ended.is_set():
                    self.log_event("renewal_delayed", logging.WARNING, reason=str(error))
