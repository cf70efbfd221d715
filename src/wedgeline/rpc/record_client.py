"""Reads records from receivers, and writes single objects to two of them."""

import contextlib
import itertools
import operator
import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from wedgeline.backoff import compute_backoff
from wedgeline.config import Credential
from wedgeline.errors import ProtocolError, RegistryResetError, UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.codec import encode_message
from wedgeline.protocol.columns import list_checksums, list_numbers, list_sizes, split_payloads
from wedgeline.protocol.limits import MAX_OBJECT_SIZE, convert_timeout, validate_range
from wedgeline.protocol.placement import (
    OBJECT_STRIPE_SIZE,
    Membership,
    Placement,
    ReceiverInfo,
    ReceiverState,
)
from wedgeline.protocol.records import (
    ROW,
    ObjectPointer,
    Payload,
    Row,
    compute_checksum,
    format_numbers,
    pack_rows,
    unpack_rows,
)
from wedgeline.rpc.connection_pool import ConnectionPool, QueueTimeoutError, receive_reply
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.object_transfer import Transfer
from wedgeline.rpc.object_upload import ObjectUpload, OutgoingObject, group_objects
from wedgeline.rpc.read_blocks import Block, split_into_blocks
from wedgeline.rpc.read_statistics import ReadStatistics
from wedgeline.rpc.receiver_health import ReceiverHealth
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

PREFETCH_BYTES = 48 << 20
PREFETCH_REQUEST_COUNT = 6
MAX_IDLE_EXECUTOR_COUNT = 4
MIN_SEPARATE_SIZE = 256 << 10  # From this mean size on, a system call for each record costs less than a copy.
READ_SILENCE_TIMEOUT = 1.0  # `READ_SILENCE_TIMEOUT` and `QUEUE_TIMEOUT` double with each pass over the preference list.
QUEUE_TIMEOUT = 5.0
QUEUED_TIMEOUT_FACTOR = 10  # A read that waits behind ingest has not failed, and gets this many timeouts.
SILENCE_ERRORS = (BlockingIOError, TimeoutError)  # These are the timeouts of `recv` and of `connect`.
RETRY_DELAY = 0.1
MAX_WRITE_RETRY_DELAY = 1.0

Records = Iterator[tuple[int, bytes]]
_Attempt = tuple[ReceiverInfo, bytes | None]
_Value = TypeVar("_Value")


class RecordClient:
    """Thread-safe. `primaries` is always `RunInfo.primaries`.

    Each read or write stays with the registry id of the membership at its start, and raises `RegistryResetError` once
    a receiver has replaced that registry. Before each retry it calls `check_membership`, because the receivers that it
    needs may have joined or moved since the last reply of the registry.
    """

    def __init__(
        self,
        credential: Credential,
        get_membership: Callable[[], Membership],
        check_membership: Callable[[], None] = lambda: None,
    ) -> None:
        self.statistics = ReadStatistics()
        self.connections = ConnectionPool(credential, self.statistics)
        self._get_membership, self._check_membership = get_membership, check_membership
        self._executor = DaemonExecutor(64, "wedgeline-records")
        self._health = ReceiverHealth(self.connections)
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
        `check_missing` gets the rows that a pass over the receivers did not find, on any thread. It may raise to stop.
        """
        timeout = convert_timeout(timeout)
        membership = self._get_membership()
        placement = Placement(collection_id, primaries, membership)
        request = data.ReadRecords(collection_id, origin, b"", priority)
        fetch = partial(self._fetch_block, membership.registry_id, request)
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
                    f"({_format_problems(upload.problems)})"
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

    def _plan_attempts(self, block: Block, placement: Placement) -> list[_Attempt]:
        """Return the receivers to ask in turn, each for a table or, with None, for all that is still missing."""
        preference_lists = {
            stripe_index: self._health.sort_receivers(placement.get_preference_list(stripe_index))
            for stripe_index in dict.fromkeys(block.stripe_indexes)
        }
        tables: dict[ReceiverInfo, bytes] = defaultdict(bytes)
        if len(preference_lists) > 1:
            start = 0
            for stripe_index, group in itertools.groupby(block.stripe_indexes):
                end = start + len(list(group)) * ROW.size
                for receiver in preference_lists[stripe_index][:1]:
                    tables[receiver] += block.table[start:end]
                start = end
        return [*tables.items(), *((receiver, None) for receiver in preference_lists[block.stripe_indexes[0]])]

    def _fetch_block(
        self,
        registry_id: str,
        request: data.ReadRecords,
        block: Block,
        placement: Placement,
        timeout: float,
        check_missing: Callable[[list[Row]], None] | None,
    ) -> Records:
        """Fetch every record now. The result raises UnavailableError at the first one that no receiver returned."""
        deadline = time.monotonic() + timeout
        latest_deadline = deadline + (QUEUED_TIMEOUT_FACTOR - 1) * timeout
        numbers = list_numbers(block.table)
        missing_table = block.table
        payloads: dict[int, bytes] = {}
        problems: dict[str, str] = {}
        attempts = self._plan_attempts(block, placement)
        silent_names: dict[str, set[str]] = defaultdict(set)  # These have timed out, by failure domain.
        round_count = 0
        while True:
            round_count += 1
            scale = compute_backoff(round_count, initial=1, maximum=8)
            failed_names: set[str] = set()
            probed_domains = set()
            remaining_attempts = deque(attempts)
            while remaining_attempts:
                receiver, table = remaining_attempts.popleft()
                if receiver.name in failed_names:
                    continue
                # Half of the remaining time, so that the other copy gets an attempt too.
                attempt_timeout = max((deadline - time.monotonic()) / 2, RETRY_DELAY)
                request = replace(request, table=table or missing_table)
                exchange = partial(_read_records, self.statistics, request, min(QUEUE_TIMEOUT * scale, attempt_timeout))
                silence_timeout = min(READ_SILENCE_TIMEOUT * scale, attempt_timeout)
                domain = receiver.failure_domain
                if table is None and len(silent_names[domain]) > 1 and domain not in probed_domains:
                    probed_domains.add(domain)
                    remaining_attempts.appendleft((receiver, table))
                    peers = {each for each, _ in remaining_attempts if each.failure_domain == domain}
                    peers = {each for each in peers if each.name not in failed_names}
                    for name, problem in self._probe_receivers(peers, silence_timeout, request, registry_id).items():
                        failed_names.add(name)
                        problems[name] = problem
                    continue
                start_time = time.monotonic()
                try:
                    valid_table, received = self.connections.run_exchange(
                        receiver, silence_timeout, exchange, registry_id
                    )
                    if valid_table == block.table:
                        return zip(numbers, received, strict=True)
                    payloads.update(zip(list_numbers(valid_table), received, strict=True))
                    problems.pop(receiver.name, None)
                except RegistryResetError as error:
                    return _yield_then_raise([], error)
                except CONNECTION_ERRORS as error:
                    self.statistics.add_amounts(failure_count=1, failure_seconds=time.monotonic() - start_time)
                    failed_names.add(receiver.name)
                    problems[receiver.name] = describe_error(error)
                    if isinstance(error, QueueTimeoutError):  # It stays first, because no other has the frames cached.
                        deadline = min(time.monotonic() + timeout, latest_deadline)
                    else:
                        self._health.record_failure(receiver)
                        remaining_attempts = _defer_domain(remaining_attempts, domain)
                        if isinstance(error, SILENCE_ERRORS):
                            silent_names[domain].add(receiver.name)
                if all(map(payloads.__contains__, numbers)):
                    return zip(numbers, map(payloads.__getitem__, numbers), strict=True)
                missing_table = pack_rows(row for row in unpack_rows(missing_table) if row[0] not in payloads)
                if time.monotonic() > deadline:
                    break
            if check_missing:
                check_missing(unpack_rows(missing_table))
            if time.monotonic() + RETRY_DELAY * scale > deadline or self.connections.is_closed:
                ranges = format_numbers(list_numbers(missing_table))
                failure = UnavailableError(
                    f"no receiver returned a valid copy of {'frame' if request.origin is None else 'object'} {ranges} "
                    f"within {timeout:g} s ({_format_problems(problems)})"
                )
                available = itertools.takewhile(payloads.__contains__, numbers)
                return _yield_then_raise([(number, payloads[number]) for number in available], failure)
            self._check_membership()
            time.sleep(RETRY_DELAY * scale)
            # Since the read began, a receiver may have changed its address, or joined and received a repaired copy.
            current = Placement(request.collection_id, (), self._get_membership()).get_preference_list(0)
            receivers = {receiver.name: receiver for receiver in (*(attempt[0] for attempt in attempts), *current)}
            attempts = [(receiver, None) for receiver in self._health.sort_receivers(receivers.values())]

    def _probe_receivers(
        self, receivers: Collection[ReceiverInfo], timeout: float, request: data.ReadRecords, registry_id: str
    ) -> dict[str, str]:
        """Ask `receivers` for the first record of `request`, all at once. Return each silent one's error, by name.

        Asked in turn, the receivers of a dead failure domain would outlast the read, and no second pass could give a
        slow holder more time.
        """
        exchange = partial(_read_records, self.statistics, replace(request, table=request.table[: ROW.size]), 0.0)
        executor = DaemonExecutor(len(receivers), "wedgeline-probe")
        try:
            futures = {
                receiver: executor.submit(self.connections.run_exchange, receiver, timeout, exchange, registry_id)
                for receiver in receivers
            }
        finally:
            executor.shutdown()
        problems = {}
        for receiver, future in futures.items():
            with contextlib.suppress(RegistryResetError, *CONNECTION_ERRORS):  # The read itself meets these again.
                try:
                    future.result()
                except SILENCE_ERRORS as error:
                    self._health.record_failure(receiver)
                    problems[receiver.name] = describe_error(error)
        return problems

    def _list_write_candidates(self, pointer: ObjectPointer, primaries: Sequence[str]) -> list[ReceiverInfo]:
        placement = Placement(pointer.collection_id, primaries, self._get_membership())
        preferred = placement.get_preference_list(pointer.row[0] // OBJECT_STRIPE_SIZE)
        return self._health.sort_receivers(receiver for receiver in preferred if receiver.state == ReceiverState.ACTIVE)


def _defer_domain(attempts: Iterable[_Attempt], failure_domain: str) -> deque[_Attempt]:
    """Search `failure_domain` last, because each record has a copy elsewhere and its receivers may all be silent."""
    return deque(sorted(attempts, key=lambda each: each[1] is None and each[0].failure_domain == failure_domain))


def _format_problems(problems: dict[str, str]) -> str:
    return "; ".join(f"{name}: {text}" for name, text in sorted(problems.items())) or "every receiver answered"


def _yield_then_raise(values: Iterable[_Value], error: Exception) -> Iterator[_Value]:
    yield from values
    raise error


def _read_records(
    statistics: ReadStatistics, request: data.ReadRecords, queue_timeout: float, connection: Connection
) -> tuple[bytes, Iterable[bytes]]:
    """Return the table of the records that arrived intact, and their payloads.

    Small payloads are copied out of the reply only as they are consumed. Each then reuses the memory of the previous
    one, which is in the CPU's cache and needs no page fault.
    """
    start_time = time.monotonic()
    connection.send_message(request)
    table = receive_reply(connection, data.Records, queue_timeout).table
    reply_time = time.monotonic()
    if table != request.table and not set(unpack_rows(table)) <= set(unpack_rows(request.table)):
        raise ProtocolError("the reply lists records that were not requested")
    sizes = list_sizes(table)
    payloads: Iterable[bytes]
    views: Iterable[Payload]
    if (total_size := sum(sizes)) >= MIN_SEPARATE_SIZE * len(sizes):
        payloads = list(map(connection.receive_bytes, sizes))
        views = payloads
    else:
        body = connection.receive_bytes(total_size)
        payloads, views = split_payloads(table, body), split_payloads(table, memoryview(body))
    if table:
        wait_seconds, transfer_seconds = reply_time - start_time, time.monotonic() - reply_time
        statistics.add_amounts(reply_count=1, wait_seconds=wait_seconds, transfer_seconds=transfer_seconds)
    else:
        statistics.add_amounts(miss_count=1, miss_seconds=reply_time - start_time)
    checksums = list(map(compute_checksum, views))
    if checksums == list_checksums(table).tolist():
        return table, payloads
    is_valid = list(map(operator.eq, checksums, list_checksums(table)))
    return pack_rows(itertools.compress(unpack_rows(table), is_valid)), itertools.compress(payloads, is_valid)
