"""The lease client role: uses `Lease` directly, in the ways that a worker avoids."""

import itertools
import random
import time
from collections.abc import Iterator

from wedgeline import Client, Frame, Lease, StaleTokenError, UnavailableError
from wedgeline.qualification import history
from wedgeline.qualification.context import POLL_SECONDS, Context, retry_call
from wedgeline.qualification.history import Outcome
from wedgeline.qualification.processor import PROCESSOR_NAME, compute_result
from wedgeline.qualification.scenario import Behavior

REVOCATION_KINDS = ("released", "failed", "expired", "disconnected", "revoked")
REVOCATION_TIMEOUT = 15.0
SUCCESSOR_POLL_SECONDS = 0.05


class LeaseClient:
    def __init__(self, context: Context, index: int) -> None:
        self._context, self._record, self._index = context, context.recorder.record, index
        self._settings = context.scenario.lease_clients
        self._generator = random.Random(f"{context.scenario.seed}/lease-client/{index}")

    def claim_forever(self) -> None:
        fingerprint = self._wait_for_fingerprint()
        for behavior in itertools.islice(itertools.cycle(self._settings.behaviors), self._index, None):
            while not self._try_behavior(behavior, fingerprint):
                pass
            time.sleep(self._settings.interval)

    def _wait_for_fingerprint(self) -> str:
        """Return the fingerprint of the workers. A grant under another one would lock them out of the run."""
        while True:
            for run in self._context.list_data_runs():
                with self._context.tolerate_outage(run.name):
                    if fingerprint := run.get_status(0).fingerprint:
                        return fingerprint
            time.sleep(POLL_SECONDS)

    def _try_behavior(self, behavior: Behavior, fingerprint: str) -> bool:
        """Return whether a lease was obtained and held for long enough to apply `behavior`."""
        with Client(self._context.client.config) as client:
            start_time, lease_duration = time.time(), float(self._settings.lease_duration)
            lease = retry_call(lambda: client.claim_wedge(PROCESSOR_NAME, 5, lease_duration, fingerprint=fingerprint))
            if lease is None:
                return False
            self._record(history.Granted(lease.run_name, lease.wedge_index, lease.token, start_time, time.time()))
            with self._context.tolerate_outage(lease.run_name):
                result_size = self._context.scenario.processing.result_size
                frames = self._iter_frames(lease)
                result, _ = compute_result(self._context.recorder, lease, frames, result_size, hit_fraction=0)
                self._apply_behavior(behavior, lease, result)
                return True
            return False

    def _iter_frames(self, lease: Lease) -> Iterator[Frame]:
        renewal_time = time.monotonic()
        for frame in lease.iter_frames():
            yield frame
            if time.monotonic() - renewal_time > self._settings.lease_duration / 4:
                renewal_time = time.monotonic()
                self._renew(lease)

    def _apply_behavior(self, behavior: Behavior, lease: Lease, result: bytes) -> None:
        match behavior:
            case Behavior.EXPIRE:
                time.sleep(self._settings.pause)
                self._wait_for_revocation(lease)
            case Behavior.RELEASE | Behavior.FAIL:
                lease.release("the scenario fails this attempt" if behavior == Behavior.FAIL else None)
                self._record_revocation(lease, "release returned")
            case Behavior.RACE:
                self._renew(lease)
                time.sleep(self._settings.lease_duration * self._generator.uniform(0.9, 1.1))
            case Behavior.DISCONNECT:
                return
        # Whatever the first answer is, the later ones must be the same.
        self._commit(lease, result, behavior)
        repeat_time = time.monotonic() + self._generator.uniform(0, self._settings.lease_duration)
        if behavior == Behavior.RELEASE and self._wait_for_successor(lease):
            self._commit(lease, result, behavior)
        time.sleep(max(repeat_time - time.monotonic(), 0))
        self._commit(lease, result, behavior)

    def _wait_for_successor(self, lease: Lease) -> bool:
        """Return whether another token holds the wedge of `lease` within one lease duration."""
        deadline = time.monotonic() + self._settings.lease_duration
        run = self._context.client.get_run(lease.run_name)
        while time.monotonic() < deadline:
            for event in run.get_wedge_history(lease.wedge_index).events[-1:]:
                if event.kind in ("granted", "committed") and event.token != lease.token:
                    return event.kind == "granted"
            time.sleep(SUCCESSOR_POLL_SECONDS)
        return False

    def _renew(self, lease: Lease) -> None:
        try:
            lease.renew()
        except StaleTokenError:
            self._record_revocation(lease, "renewal refused")

    def _wait_for_revocation(self, lease: Lease) -> None:
        """Expiry is frozen while the registry is unavailable, so the pause alone does not prove that it happened."""
        deadline = time.monotonic() + REVOCATION_TIMEOUT
        run = self._context.client.get_run(lease.run_name)
        while time.monotonic() < deadline:
            for event in run.get_wedge_history(lease.wedge_index).events:
                if event.token == lease.token and event.kind in REVOCATION_KINDS:
                    self._record_revocation(lease, event.kind)
                    return
            time.sleep(POLL_SECONDS)

    def _record_revocation(self, lease: Lease, reason: str) -> None:
        self._record(history.Revoked(lease.run_name, lease.wedge_index, lease.token, time.time(), reason))

    def _commit(self, lease: Lease, result: bytes, behavior: Behavior) -> None:
        key = lease.run_name, lease.wedge_index, lease.token
        self._record(history.CommitInvoked(*key, history.compute_result_digest(result)))
        try:
            lease.commit(result)
            outcome = Outcome.OK
        except StaleTokenError:
            outcome = Outcome.REFUSED
        except UnavailableError:
            outcome = Outcome.UNKNOWN
        self._record(history.CommitCompleted(*key, time.time(), outcome, behavior))
