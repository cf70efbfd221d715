"""Reads frames without their pixels.

The checksum of a frame covers all of it, so it cannot verify a part. Instead, two receivers must return the same
header. Each has verified its copy against that checksum when it stored it, and two disks do not corrupt the same bytes
in the same way. A frame with fewer than two equal headers is left to the caller, who reads it whole.
"""

from collections import Counter, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from functools import partial

from wedgeline.protocol import data
from wedgeline.protocol.placement import Membership, ReceiverInfo, ReceiverState
from wedgeline.protocol.records import Row, pack_rows
from wedgeline.rpc.connection_pool import ConnectionPool, receive_reply
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection

BATCH_ROW_COUNT = 1024
PREFETCH_BATCH_COUNT = 4
MAX_THREAD_COUNT = 32
SILENCE_TIMEOUT = 10.0
QUEUE_TIMEOUT_FACTOR = 10  # A read that waits behind ingest has not failed, and gets this many timeouts.


def _exchange_request(request: data.ReadFrameHeaders, timeout: float, connection: Connection) -> dict[int, bytes]:
    connection.send_message(request)
    return receive_reply(connection, data.FrameHeaders, timeout * QUEUE_TIMEOUT_FACTOR).headers


def iter_frame_headers(
    connections: ConnectionPool, membership: Membership, frame_set_id: int, rows: Sequence[Row], timeout: float
) -> Iterator[tuple[int, bytes]]:
    """Yield the number and the header of each frame of `rows` for which two receivers agree, in ascending order."""
    receivers = [receiver for receiver in membership.receivers if receiver.state != ReceiverState.RETIRED]
    failure_counts: Counter[str] = Counter()  # The counts are of consecutive failures, and are keyed by receiver name.

    def fetch_headers(request: data.ReadFrameHeaders, receiver: ReceiverInfo) -> dict[int, bytes]:
        if failure_counts[receiver.name] >= PREFETCH_BATCH_COUNT:
            return {}
        exchange = partial(_exchange_request, request, timeout)
        try:
            headers = connections.run_exchange(receiver, SILENCE_TIMEOUT, exchange, membership.registry_id)
        except CONNECTION_ERRORS:
            failure_counts[receiver.name] += 1
            return {}
        failure_counts[receiver.name] = 0
        return headers

    def compare_replies(futures: list[Future[dict[int, bytes]]]) -> list[tuple[int, bytes]]:
        counts = Counter(pair for future in futures for pair in future.result().items())
        return sorted(dict(pair for pair, count in counts.items() if count >= 2).items())

    executor = DaemonExecutor(MAX_THREAD_COUNT, "wedgeline-headers")
    window: deque[list[Future[dict[int, bytes]]]] = deque()
    try:
        for start in range(0, len(rows), BATCH_ROW_COUNT):
            request = data.ReadFrameHeaders(frame_set_id, pack_rows(rows[start : start + BATCH_ROW_COUNT]))
            window.append([executor.submit(fetch_headers, request, receiver) for receiver in receivers])
            if len(window) == PREFETCH_BATCH_COUNT:
                yield from compare_replies(window.popleft())
        while window:
            yield from compare_replies(window.popleft())
    finally:
        executor.shutdown(wait=False, cancel_futures=True)
