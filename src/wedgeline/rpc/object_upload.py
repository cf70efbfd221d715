"""Writes objects to two failure domains, on the calling thread.

1. Two transfers run at a time. Another one starts, as a hedge, only in place of one that has failed or is late.
2. A transfer is late if it makes no progress, or if a new one would be faster. Its size does not make it late.
3. A late transfer continues, because it may still finish first. As soon as more transfers make progress than copies
   are missing, the one that has sent the least is cancelled. All are cancelled when the upload ends.

Progress is a byte that the receiver's TCP has acknowledged, or a `Queued` message, which the receiver sends while it
consumes the payload and while its disk completes other writes.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from wedgeline.errors import (
    AuthenticationError,
    ChecksumError,
    InvalidRequestError,
    RegistryResetError,
    RunNotFoundError,
)
from wedgeline.protocol.limits import MAX_CHECKSUM_FAILURE_COUNT
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE, ReceiverInfo
from wedgeline.protocol.records import ObjectPointer, Payload
from wedgeline.rpc.object_transfer import Transfer, wait_for_transfers
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

COPY_COUNT = 2
MAX_GROUP_SIZE = 4_000_000  # Objects share a request up to this size, which a receiver still writes ahead of frames.
REVIEW_INTERVAL = 0.025
CONNECT_POLL_INTERVAL = 0.001
STALL_TIMEOUT = 0.25 - REVIEW_INTERVAL
# A receiver verifies and syncs a payload in silence. So no transfer is late before it could have ended at this rate.
SYNC_BYTES_PER_SECOND = 100e6
# On a congested link, a connection is silent while its packets are queued. A new one needs this many round trips.
STALL_ROUND_TRIP_COUNT = 4
# A link that loses packets causes silences of similar lengths. So a silence may be this many times the longest one that
# a transfer of this upload has recovered from, up to `MAX_STALL_TIMEOUT`.
SILENCE_FACTOR = 2
MAX_STALL_TIMEOUT = 3.0
LAG_FACTOR = 2  # A transfer lags if its remainder takes this many times as long as a whole transfer has taken.

_PERMANENT_ERRORS = (RunNotFoundError, InvalidRequestError, AuthenticationError, RegistryResetError)


class OutgoingObject(NamedTuple):
    pointer: ObjectPointer
    payload: Payload
    permit: bytes = b""


def group_objects(objects: Iterable[OutgoingObject]) -> Iterator[list[OutgoingObject]]:
    """Yield the lists of objects that can share a request, because they are in one stripe of one series."""
    group: list[OutgoingObject] = []
    group_key, group_size = None, 0
    for item in sorted(objects, key=lambda item: (item.pointer.collection_id, item.pointer.object_id)):
        key = item.pointer.collection_id, item.pointer.object_id // OBJECT_STRIPE_SIZE
        if group and (key != group_key or group_size + item.pointer.size > MAX_GROUP_SIZE):
            yield group
            group, group_size = [], 0
        group.append(item)
        group_key, group_size = key, group_size + item.pointer.size
    if group:
        yield group


class ObjectUpload:
    """`deadline` is `timeout` seconds after the start, or after the second copy last got further than ever before."""

    def __init__(
        self,
        timeout: float,
        create_transfer: Callable[[ReceiverInfo], Transfer],
        record_failure: Callable[[ReceiverInfo], None],
    ) -> None:
        self.deadline = time.monotonic() + timeout
        self.problems: dict[str, str] = {}  # The latest problem of each receiver, by name.
        self._timeout, self._create_transfer, self._record_failure = timeout, create_transfer, record_failure
        self._highest_sent_size = 0
        self._checksum_failure_count = 0
        self._longest_silence = 0.0
        # This domain stored the objects in the last pass that reached one. It gets the payload again only once another
        # domain has it: its copy may have been lost in the meantime, so it must confirm anew.
        self._confirmed_domains: set[str] = set()
        # The remaining attributes describe the current pass.
        self._candidates: list[ReceiverInfo] = []
        self._running: list[Transfer] = []
        self._late: set[Transfer] = set()
        self._stored_domains: set[str] = set()
        self._copy_seconds = math.inf  # The first copy took this long.

    def run_pass(self, candidates: list[ReceiverInfo]) -> bool:
        """Try `candidates` in their order, and return whether two failure domains have synced the objects."""
        self._candidates, self._stored_domains, self._copy_seconds = list(candidates), set(), math.inf
        review_time = time.monotonic()
        try:
            self._start_transfers()
            while len(self._stored_domains) < COPY_COUNT:
                if not self._running:
                    return False
                is_connecting = any(not each.connection and each not in self._late for each in self._running)
                timeout = CONNECT_POLL_INTERVAL if is_connecting else review_time + REVIEW_INTERVAL - time.monotonic()
                readable = wait_for_transfers(self._running, max(timeout, 0))
                for transfer in self._running.copy():
                    self._advance_transfer(transfer, transfer in readable)
                now = time.monotonic()
                if now >= review_time + REVIEW_INTERVAL and len(self._stored_domains) < COPY_COUNT:
                    self._review_transfers(review_time, now)
                    review_time = now
                    if now > self.deadline:
                        return False
                self._start_transfers()
            return True
        finally:
            self._confirmed_domains = self._stored_domains or self._confirmed_domains
            while self._running:
                self._running.pop().close()

    def _start_transfers(self) -> None:
        while receiver := self._take_candidate():
            self._running.append(transfer := self._create_transfer(receiver))
            self._advance_transfer(transfer, False)

    def _take_candidate(self) -> ReceiverInfo | None:
        """Return the receiver of the next transfer, or None if none is needed or possible."""
        domains = {transfer.receiver.failure_domain for transfer in self._running if transfer not in self._late}
        domains |= self._stored_domains
        if len(domains) < COPY_COUNT:
            domains |= set() if self._stored_domains else self._confirmed_domains
            for index, receiver in enumerate(self._candidates):
                if receiver.failure_domain not in domains:
                    return self._candidates.pop(index)
        return None

    def _advance_transfer(self, transfer: Transfer, is_readable: bool) -> None:
        try:
            if not transfer.advance(is_readable):
                return
            self._stored_domains.add(transfer.receiver.failure_domain)
            self._copy_seconds = min(self._copy_seconds, time.monotonic() - transfer.start_time)
            self.problems.pop(transfer.receiver.name, None)
        except ChecksumError as error:
            self._checksum_failure_count += 1
            if self._checksum_failure_count >= MAX_CHECKSUM_FAILURE_COUNT:
                raise
            self._record_problem(transfer.receiver, error)
        except _PERMANENT_ERRORS:
            raise
        except CONNECTION_ERRORS as error:
            self._record_problem(transfer.receiver, error)
        self._running.remove(transfer)
        transfer.close()

    def _review_transfers(self, previous_time: float, now: float) -> None:
        """Find the late transfers, and cancel the surplus ones."""
        for transfer in self._running:
            transfer.poll_progress(previous_time)
            self._longest_silence = max(self._longest_silence, transfer.longest_silence)
        transfers = sorted(self._running, key=lambda transfer: -transfer.sent_size)
        second_copies = transfers[COPY_COUNT - 1 - len(self._stored_domains) :]
        if second_copies and second_copies[0].sent_size > self._highest_sent_size:
            self._highest_sent_size, self.deadline = second_copies[0].sent_size, now + self._timeout
        round_trip = max((transfer.round_trip for transfer in transfers), default=0)
        usual_silence = min(SILENCE_FACTOR * self._longest_silence, MAX_STALL_TIMEOUT)
        stall_timeout = max(STALL_TIMEOUT, STALL_ROUND_TRIP_COUNT * round_trip, usual_silence)
        self._late = {transfer for transfer in transfers if self._is_late(transfer, now, stall_timeout)}
        domains = set(self._stored_domains)
        for transfer in transfers:
            if transfer in self._late:
                self._record_problem(transfer.receiver, TimeoutError())
            elif len(domains) < COPY_COUNT and transfer.receiver.failure_domain not in domains:
                domains.add(transfer.receiver.failure_domain)
            else:
                self._running.remove(transfer)
                transfer.close()
                self._candidates.append(transfer.receiver)  # It has not failed, and is needed if another one does.

    def _is_late(self, transfer: Transfer, now: float, stall_timeout: float) -> bool:
        elapsed_seconds = now - transfer.start_time
        if elapsed_seconds < stall_timeout + transfer.size / SYNC_BYTES_PER_SECOND:
            return False
        if now > transfer.progress_time + stall_timeout:
            return True
        lag_limit = stall_timeout + LAG_FACTOR * self._copy_seconds
        # The time that a receiver still needs for its disk is unknown, so the time that it has taken stands for it.
        is_sent = transfer.sent_size == transfer.size
        return (elapsed_seconds if is_sent else transfer.estimate_remaining_seconds(now)) > lag_limit

    def _record_problem(self, receiver: ReceiverInfo, error: BaseException) -> None:
        self.problems[receiver.name] = describe_error(error)
        self._record_failure(receiver)
