"""Writes one object to two failure domains.

1. Two transfers run at a time. Another one starts, as a hedge, only in place of one that has failed or is late.
2. A transfer is late if it makes no progress, or if a new one would be faster. Its size does not make it late.
3. A late transfer continues, because it may still finish first. As soon as more transfers make progress than copies
   are missing, the one that has sent the least is cancelled. All are cancelled when the upload ends.

Progress is what the kernel has counted on the connection: bytes that the receiver's TCP has acknowledged, and `Queued`
messages, which the receiver sends while it consumes the payload and while its disk completes writes.
"""

import contextlib
import math
import socket
import struct
import threading
import time
from collections.abc import Callable

from wedgeline.errors import (
    AuthenticationError,
    InvalidRequestError,
    RegistryResetError,
    RunNotFoundError,
    UnavailableError,
)
from wedgeline.protocol import data
from wedgeline.protocol.placement import ReceiverInfo
from wedgeline.protocol.records import Payload
from wedgeline.rpc.connection_pool import receive_reply
from wedgeline.rpc.futures import InterruptSafeFuture, wait_for_any
from wedgeline.transport.connection import Connection, describe_error

COPY_COUNT = 2
POLL_INTERVAL = 0.025
STALL_TIMEOUT = 0.25 - POLL_INTERVAL
# A receiver verifies and syncs a payload in silence. So no transfer is late before it could have ended at this rate.
SYNC_BYTES_PER_SECOND = 100e6
# On a congested link, a connection is silent while its packets are queued. A new one needs this many round trips.
STALL_ROUND_TRIP_COUNT = 4
LAG_FACTOR = 2  # A transfer lags if its remainder takes this many times as long as a whole transfer has taken.

_TCP_INFO = struct.Struct("68xI48xQQ")  # tcpi_rtt, tcpi_bytes_acked and tcpi_bytes_received.
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_PERMANENT_ERRORS = RunNotFoundError | InvalidRequestError | AuthenticationError | RegistryResetError

Exchange = Callable[[Connection], None]
# Runs the exchange with a receiver on another thread, with a timeout for silence.
ExchangeStarter = Callable[[ReceiverInfo, float, Exchange], InterruptSafeFuture[None]]


def read_tcp_counters(connection: Connection) -> tuple[float, int, int]:
    """Return the round trip time in seconds, the bytes that the peer has acknowledged, and those that it has sent."""
    info = connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    round_trip, acknowledged_bytes, received_bytes = _TCP_INFO.unpack(info)
    return round_trip / 1e6, acknowledged_bytes, received_bytes


class Transfer:
    """One copy on its way to one receiver. `exchange_messages` runs on its own thread."""

    def __init__(self, receiver: ReceiverInfo, request: data.WriteObject, payload: Payload) -> None:
        self.receiver = receiver
        self.start_time = self.progress_time = time.monotonic()
        self.sent_size = 0  # The receiver's TCP has acknowledged this many bytes of the payload.
        self.round_trip = 0.0
        self._request, self._payload = request, payload
        self._lock = threading.Lock()  # While it is held, `_connection` is neither closed nor reused.
        self._connection: Connection | None = None
        self._initial_acknowledged_bytes = self._counted_bytes = 0
        self._is_cancelled = False

    def exchange_messages(self, connection: Connection) -> None:
        with self._lock:
            self._require_not_cancelled()
            _, self._initial_acknowledged_bytes, received_bytes = read_tcp_counters(connection)
            self._counted_bytes = self._initial_acknowledged_bytes + received_bytes
            self._connection = connection
        try:
            connection.send_message(self._request, [self._payload])
            failure = receive_reply(connection, data.CopyOutcome).failure
        finally:
            with self._lock:
                self._connection = None
                self._require_not_cancelled()  # The pool must neither repeat the exchange nor keep the connection.
        if failure:
            raise failure.to_error()

    def _require_not_cancelled(self) -> None:
        if self._is_cancelled:
            raise UnavailableError("the transfer was cancelled")

    def poll_progress(self, now: float) -> None:
        with self._lock:
            if self._connection is None:
                return
            self.round_trip, acknowledged_bytes, received_bytes = read_tcp_counters(self._connection)
            self.sent_size = min(acknowledged_bytes - self._initial_acknowledged_bytes, len(self._payload))
            if acknowledged_bytes + received_bytes > self._counted_bytes:
                # The bytes arrived at some time since the last poll.
                self._counted_bytes, self.progress_time = acknowledged_bytes + received_bytes, now - POLL_INTERVAL

    def estimate_remaining_seconds(self, now: float) -> float:
        """Return how long the rest of the payload takes at the mean rate so far."""
        remaining_size = len(self._payload) - self.sent_size
        return (now - self.start_time) * remaining_size / self.sent_size if self.sent_size else math.inf

    def cancel(self) -> None:
        """Also discard what the socket has buffered, which would otherwise still cross the link."""
        with self._lock:
            self._is_cancelled = True
            if self._connection:
                with contextlib.suppress(OSError):
                    self._connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
                self._connection.shutdown()


class ObjectUpload:
    """`deadline` is `timeout` seconds after the start, or after the second copy last got further than ever before."""

    def __init__(
        self,
        request: data.WriteObject,
        payload: Payload,
        timeout: float,
        start_exchange: ExchangeStarter,
        record_failure: Callable[[ReceiverInfo], None],
    ) -> None:
        self.deadline = time.monotonic() + timeout
        self.problems: dict[str, str] = {}  # The latest problem of each receiver, by name.
        self._request, self._payload, self._timeout = request, payload, timeout
        self._start_exchange, self._record_failure = start_exchange, record_failure
        self._highest_sent_size = 0
        # This domain stored the object in the last pass that reached one. It gets the payload again only once another
        # domain has it: its copy may have been lost in the meantime, so it must confirm anew.
        self._confirmed_domains: set[str] = set()
        # The remaining attributes describe the current pass.
        self._candidates: list[ReceiverInfo] = []
        self._running: dict[InterruptSafeFuture[None], Transfer] = {}
        self._stored_domains: set[str] = set()
        self._copy_seconds = math.inf  # The first copy took this long.

    def run_pass(self, candidates: list[ReceiverInfo]) -> bool:
        """Try `candidates` in their order, and return whether two failure domains have synced the object."""
        self._candidates, self._stored_domains, self._copy_seconds = list(candidates), set(), math.inf
        try:
            while len(self._stored_domains) < COPY_COUNT:
                self._start_transfers(self._review_transfers(time.monotonic()))
                if not self._running or time.monotonic() > self.deadline:
                    self._confirmed_domains = self._stored_domains or self._confirmed_domains
                    return False
                for future in wait_for_any(self._running, POLL_INTERVAL):
                    self._finish_transfer(self._running.pop(future), future.exception())
            return True
        finally:
            while self._running:
                self._running.popitem()[1].cancel()

    def _review_transfers(self, now: float) -> set[str]:
        """Cancel the surplus transfers, and return the domains that have a copy or a transfer that is not late."""
        domains = set(self._stored_domains)
        transfers = list(self._running.values())
        for transfer in transfers:
            transfer.poll_progress(now)
        self._extend_deadline(now)
        round_trip = max((transfer.round_trip for transfer in transfers), default=0)
        stall_timeout = max(STALL_TIMEOUT, STALL_ROUND_TRIP_COUNT * round_trip)
        for future, transfer in sorted(self._running.items(), key=lambda item: -item[1].sent_size):
            receiver = transfer.receiver
            if self._is_late(transfer, now, stall_timeout):
                self._record_problem(receiver, TimeoutError())
            elif len(domains) < COPY_COUNT and receiver.failure_domain not in domains:
                domains.add(receiver.failure_domain)
            else:
                self._running.pop(future).cancel()
                self._candidates.append(receiver)  # It has not failed, and may be needed if another transfer does.
        return domains

    def _is_late(self, transfer: Transfer, now: float, stall_timeout: float) -> bool:
        elapsed_seconds = now - transfer.start_time
        if elapsed_seconds < stall_timeout + len(self._payload) / SYNC_BYTES_PER_SECOND:
            return False
        if now > transfer.progress_time + stall_timeout:
            return True
        lag_limit = stall_timeout + LAG_FACTOR * self._copy_seconds
        # The time that a receiver still needs for its disk is unknown, so the time that it has taken stands for it.
        is_sent = transfer.sent_size == len(self._payload)
        return (elapsed_seconds if is_sent else transfer.estimate_remaining_seconds(now)) > lag_limit

    def _extend_deadline(self, now: float) -> None:
        sent_sizes = [len(self._payload)] * len(self._stored_domains)
        sent_sizes += sorted((transfer.sent_size for transfer in self._running.values()), reverse=True)
        if len(sent_sizes) >= COPY_COUNT and sent_sizes[COPY_COUNT - 1] > self._highest_sent_size:
            self._highest_sent_size, self.deadline = sent_sizes[COPY_COUNT - 1], now + self._timeout

    def _start_transfers(self, domains: set[str]) -> None:
        deferred_domains = set() if self._stored_domains else self._confirmed_domains
        for receiver in list(self._candidates):
            if len(domains) < COPY_COUNT and receiver.failure_domain not in domains | deferred_domains:
                domains.add(receiver.failure_domain)
                self._candidates.remove(receiver)
                transfer = Transfer(receiver, self._request, self._payload)
                self._running[self._start_exchange(receiver, self._timeout, transfer.exchange_messages)] = transfer

    def _finish_transfer(self, transfer: Transfer, error: BaseException | None) -> None:
        if error is None:
            self._stored_domains.add(transfer.receiver.failure_domain)
            self._copy_seconds = min(self._copy_seconds, time.monotonic() - transfer.start_time)
            self.problems.pop(transfer.receiver.name, None)
        elif isinstance(error, _PERMANENT_ERRORS):
            raise error
        else:
            self._record_problem(transfer.receiver, error)

    def _record_problem(self, receiver: ReceiverInfo, error: BaseException) -> None:
        self.problems[receiver.name] = describe_error(error)
        self._record_failure(receiver)
