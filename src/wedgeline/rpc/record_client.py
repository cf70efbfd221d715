"""Reads records from receivers, and writes single objects to two of them."""

import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from wedgeline.backoff import compute_backoff
from wedgeline.config import Credential
from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, convert_timeout, validate_range
from wedgeline.protocol.placement import (
    OBJECT_STRIPE_SIZE,
    Membership,
    Placement,
    ReceiverInfo,
    ReceiverState,
)
from wedgeline.protocol.records import (
    ObjectPointer,
    Payload,
    Row,
    pack_rows,
    unpack_rows,
)
from wedgeline.rpc.block_fetch import BlockFetch, Records
from wedgeline.rpc.connection_pool import ConnectionPool
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.object_transfer import Transfer
from wedgeline.rpc.object_upload import COPY_COUNT, ObjectUpload, OutgoingObject, group_objects
from wedgeline.rpc.read_blocks import Block, split_into_blocks
from wedgeline.rpc.receiver_health import ReceiverHealth, format_problems
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT

PREFETCH_BYTES = 48 << 20
PREFETCH_REQUEST_COUNT = 6
MAX_IDLE_EXECUTOR_COUNT = 4
RETRY_DELAY = 0.1
MAX_READ_RETRY_DELAY = 0.8
MAX_WRITE_RETRY_DELAY = 1.0


class RecordClient:
    """Thread-safe. `primaries` is always `RunInfo.primaries`.

    Each read or write stays with the registry id of the membership at its start, and raises `RegistryResetError` once
    a receiver has replaced that registry. Before each retry it calls `check_membership`, because the receivers that it
    needs may have joined or moved since the last reply of the registry. `get_down_names` must not block, and returns
    the receivers that the registry has last reported as down.
    """

    def __init__(
        self,
        credential: Credential,
        get_membership: Callable[[], Membership],
        check_membership: Callable[[], None] = lambda: None,
        get_down_names: Callable[[], frozenset[str]] = frozenset,
    ) -> None:
        self.connections = ConnectionPool(credential)
        self.statistics = self.connections.statistics
        self._get_membership, self._check_membership = get_membership, check_membership
        self._executor = DaemonExecutor(64, "wedgeline-records")
        self._health = ReceiverHealth(self.connections, get_down_names)
        self._lock = threading.Lock()
        self._idle_executors: list[DaemonExecutor] = []

    def iter_records(
        self,
        collection_id: int,
        origin: int | None,
        table: bytes,
        stripe_size: int | None,
        primaries: Sequence[str],
        priority: int = 0,
        timeout: float = DEFAULT_TIMEOUT,
        check_missing: Callable[[list[Row]], None] | None = None,
        prefetch_bytes: int = PREFETCH_BYTES,
    ) -> Records:
        """Yield (number, payload) for each row of `table` in order, verified.

        Up to `prefetch_bytes`, or one block if that is larger, are fetched ahead of the caller at the receivers' pace.
        `check_missing` gets the rows that no responsive receiver has, on any thread. It may raise to stop.
        """
        timeout = convert_timeout(timeout)
        membership = self._get_membership()
        placement = Placement(collection_id, primaries, membership)
        request = data.ReadRecords(collection_id, origin, b"", priority)
        fetch = partial(self._fetch_block, membership.registry_id, request, primaries)
        executor: DaemonExecutor | None = None
        # Each entry holds the size of a block, and the function that returns its records.
        window: deque[tuple[int, Callable[[], Records]]] = deque()
        window_bytes = 0
        try:
            for block in split_into_blocks(table, stripe_size):
                while window and window_bytes + block.size > prefetch_bytes:
                    window_bytes -= window[0][0]
                    yield from window.popleft()[1]()
                fetch_block = partial(fetch, block, placement, timeout, check_missing)
                if window:
                    executor = executor or self._take_prefetch_executor()
                    window.append((block.size, executor.submit(fetch_block).result))
                else:  # The caller would only wait for this block, so its own thread fetches it.
                    window.append((block.size, fetch_block))
                window_bytes += block.size
            while window:
                yield from window.popleft()[1]()
        except BaseException:
            if executor:  # Its threads may be busy with blocks that nobody needs any more.
                executor.shutdown(wait=False, cancel_futures=True)
            raise
        if executor:
            self._return_prefetch_executor(executor)

    def _take_prefetch_executor(self) -> DaemonExecutor:
        with self._lock:
            if self._idle_executors:
                return self._idle_executors.pop()
        return DaemonExecutor(PREFETCH_REQUEST_COUNT, "wedgeline-prefetch")

    def _return_prefetch_executor(self, executor: DaemonExecutor) -> None:
        """Keep its threads for a later read, because starting them costs more than reading a wedge of small frames."""
        with self._lock:
            if not self.connections.is_closed and len(self._idle_executors) < MAX_IDLE_EXECUTOR_COUNT:
                self._idle_executors.append(executor)
                return
        executor.shutdown(wait=False)

    def read_object(self, pointer: ObjectPointer, primaries: Sequence[str], timeout: float = DEFAULT_TIMEOUT) -> bytes:
        table = pack_rows([pointer.row])
        ((_, payload),) = self.iter_records(*pointer.series, table, OBJECT_STRIPE_SIZE, primaries, timeout=timeout)
        return payload

    def write_object(
        self,
        collection_id: int,
        object_id: int,
        payload: Payload,
        primaries: Sequence[str],
        timeout: float = DEFAULT_TIMEOUT,
        permit: bytes = b"",
    ) -> ObjectPointer:
        """Like `write_objects`, for one object."""
        pointer = ObjectPointer.create(collection_id, object_id, payload)
        self.write_objects([OutgoingObject(pointer, payload, permit)], primaries, timeout)
        return pointer

    def write_objects(
        self, objects: Sequence[OutgoingObject], primaries: Sequence[str], timeout: float = DEFAULT_TIMEOUT
    ) -> None:
        """Return once each of `objects` is synced in two failure domains. One object id must never get two payloads.

        Objects with adjacent ids share a request and a sync. `timeout` limits the time without progress, so a slow link
        can carry an object of any size.
        """
        for item in objects:
            validate_range("the size of a result or attachment", item.pointer.size, 0, MAX_OBJECT_SIZE)
        registry_id = self._get_membership().registry_id
        for group in group_objects(objects):
            self._write_group(registry_id, group, primaries, convert_timeout(timeout))

    def prepare_write(self, pointer: ObjectPointer, primaries: Sequence[str]) -> None:
        """Start to connect to the receivers of `pointer`, for a caller that has to wait for its permit."""
        receivers: dict[str, ReceiverInfo] = {}  # The first candidate of each failure domain.
        for receiver in self._list_write_candidates(pointer, primaries):
            receivers.setdefault(receiver.failure_domain, receiver)
        for receiver in list(receivers.values())[:COPY_COUNT]:
            self.connections.prepare_connection(receiver, self._get_membership().registry_id, self._executor)

    def _write_group(
        self, registry_id: str, group: list[OutgoingObject], primaries: Sequence[str], timeout: float
    ) -> None:
        pointers, payloads, permits = map(list, zip(*group, strict=True))
        buffers = [encode_message(data.WriteObjects(pointers, permits)), *payloads]
        create_transfer = partial(Transfer, self.connections, self._executor, registry_id, buffers)
        upload, failure_count = ObjectUpload(timeout, create_transfer, self._health.record_failure), 0
        while not upload.run_pass(self._list_write_candidates(pointers[0], primaries)):
            if time.monotonic() + RETRY_DELAY > upload.deadline or self.connections.is_closed:
                raise UnavailableError(
                    f"could not store {sum(map(len, payloads))} bytes in two failure domains within {timeout:g} s "
                    f"({format_problems(upload.problems)})"
                )
            self._check_membership()
            failure_count += 1
            delay = compute_backoff(failure_count, RETRY_DELAY, MAX_WRITE_RETRY_DELAY)
            time.sleep(max(min(delay, upload.deadline - time.monotonic() - RETRY_DELAY), RETRY_DELAY))

    def close(self) -> None:
        self.connections.close()
        self._health.close()
        self._executor.shutdown(wait=False)
        with self._lock:
            while self._idle_executors:
                self._idle_executors.pop().shutdown(wait=False)

    def _fetch_block(
        self,
        registry_id: str,
        request: data.ReadRecords,
        primaries: Sequence[str],
        block: Block,
        placement: Placement,
        timeout: float,
        check_missing: Callable[[list[Row]], None] | None,
    ) -> Records:
        """Fetch every record now. The result raises UnavailableError at the first one that no receiver returned."""
        fetch = BlockFetch(self.connections, self._health, registry_id, request, block, timeout, check_missing)
        pass_count = 0
        while not fetch.run_pass(placement):
            if check_missing:
                check_missing(unpack_rows(fetch.missing_table))
            pass_count += 1
            delay = compute_backoff(pass_count, RETRY_DELAY, MAX_READ_RETRY_DELAY)
            if time.monotonic() + delay > fetch.deadline or self.connections.is_closed:
                break
            self._check_membership()
            time.sleep(delay)
            # Since the read began, a receiver may have changed its address, or joined and received a repaired copy.
            placement = Placement(request.collection_id, primaries, self._get_membership())
        return fetch.iter_records()

    def _list_write_candidates(self, pointer: ObjectPointer, primaries: Sequence[str]) -> list[ReceiverInfo]:
        placement = Placement(pointer.collection_id, primaries, self._get_membership())
        preferred = placement.get_preference_list(pointer.row[0] // OBJECT_STRIPE_SIZE)
        return self._health.sort_receivers(receiver for receiver in preferred if receiver.state == ReceiverState.ACTIVE)
