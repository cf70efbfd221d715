"""Fetches the records of one block from whichever receivers hold them.

A *pass* over the receivers has three steps, and ends as soon as no record is missing:

1. The first receiver of each stripe's preference list is asked for that stripe. *Suspected* receivers come last there.
2. The next unsuspected ones are asked in turn, because a sender that passes over a receiver takes the next one.
3. The *search* asks all that have not answered, concurrently, because repair puts a copy on any receiver. Each answer
   starts two more requests, so a copy that is near the head of the list costs few, and the whole list few round trips.

A suspected receiver has its usual position in the search, and no other request waits for it. So a suspicion costs at
most the misses of step 2, and a pass never ends before each receiver has answered, has failed or the time is over.

Only `check_missing` may end a pass sooner. The search calls it once all unsuspected receivers have answered, because
otherwise each read of a released record would wait for the receivers that are down.

See journal/decisions/finding-a-copy.md.
"""

import contextlib
import itertools
import operator
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from functools import partial

from msgspec.structs import replace

from wedgeline.backoff import compute_backoff
from wedgeline.errors import ProtocolError, RegistryResetError, UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.columns import list_checksums, list_numbers, list_sizes, split_payloads
from wedgeline.protocol.placement import Placement, ReceiverInfo
from wedgeline.protocol.records import ROW, Payload, Row, compute_checksum, format_numbers, pack_rows, unpack_rows
from wedgeline.rpc.connection_pool import ConnectionPool, QueueTimeoutError, receive_reply
from wedgeline.rpc.daemon_executor import DaemonExecutor
from wedgeline.rpc.futures import Waiter
from wedgeline.rpc.read_blocks import Block
from wedgeline.rpc.receiver_health import ReceiverHealth, format_problems
from wedgeline.transport.connection import CONNECTION_ERRORS, Connection, describe_error

MIN_SEPARATE_SIZE = 256 << 10  # From this mean size on, a system call for each record costs less than a copy.
READ_SILENCE_TIMEOUT = 1.0  # `READ_SILENCE_TIMEOUT` and `QUEUE_TIMEOUT` double with each failure of that receiver.
QUEUE_TIMEOUT = 5.0
MAX_TIMEOUT_FACTOR = 8
MIN_REQUEST_TIMEOUT = 0.1
QUEUED_TIMEOUT_FACTOR = 10  # A read that waits behind ingest has not failed, and gets this many timeouts.
# The search starts after this many requests without a record, or after this many that have failed.
MAX_EMPTY_REQUEST_COUNT = 3
MAX_FAILED_REQUEST_COUNT = 2
INITIAL_SEARCH_WINDOW = 2
MAX_SEARCH_THREAD_COUNT = 64

Records = Iterator[tuple[int, bytes]]
_Reply = tuple[bytes, Iterable[bytes]]  # The table of the records that arrived intact, and their payloads.


class _CancelledError(Exception):
    """The search has ended, so nobody needs the reply."""


class BlockFetch:
    """One thread uses it. `request` has no table."""

    def __init__(
        self,
        connections: ConnectionPool,
        health: ReceiverHealth,
        registry_id: str,
        request: data.ReadRecords,
        block: Block,
        timeout: float,
        check_missing: Callable[[list[Row]], None] | None,
    ) -> None:
        self._connections, self._health, self._registry_id = connections, health, registry_id
        self._request, self._block, self._timeout, self._check_missing = request, block, timeout, check_missing
        self.deadline = time.monotonic() + timeout
        self._latest_deadline = self.deadline + (QUEUED_TIMEOUT_FACTOR - 1) * timeout
        self.missing_table = block.table
        self._whole_reply: Iterable[bytes] | None = None  # One reply had every payload, so `_payloads` is unused.
        self._payloads: dict[int, bytes] = {}
        self._problems: dict[str, str] = {}  # The latest problem of each receiver, by name.
        self._failure_counts: Counter[str] = Counter()
        self._has_asked_all = False  # A pass has ended before `deadline`.
        self._is_cancelled = False
        # The remaining attributes describe the current pass.
        self._answered_names: set[str] = set()  # These receivers hold none of the missing records.
        self._empty_count = self._failed_count = 0

    def run_pass(self, placement: Placement) -> bool:
        """Return whether every record has arrived. Raises `RegistryResetError`."""
        self._answered_names, self._empty_count, self._failed_count = set(), 0, 0
        stripe_indexes = dict.fromkeys(self._block.stripe_indexes)
        preference_lists = {index: placement.get_preference_list(index) for index in stripe_indexes}
        first_choices = self._group_by_first_choice(preference_lists)
        for receiver, table in first_choices.items():
            if self._failed_count < MAX_FAILED_REQUEST_COUNT:
                self._ask_receiver(receiver, table)
                if self._is_over():
                    return not self.missing_table
        missing_lists = [preference_lists[index] for index in dict.fromkeys(self._list_missing_stripes())]
        receivers = dict.fromkeys(itertools.chain.from_iterable(zip(*missing_lists, strict=True)))
        # A first choice that was asked for its own stripes is unlikely to hold another's, or has just failed.
        for receiver in sorted(receivers, key=first_choices.__contains__):
            if self._empty_count >= MAX_EMPTY_REQUEST_COUNT or self._failed_count >= MAX_FAILED_REQUEST_COUNT:
                break
            if not (receiver.name in self._answered_names or self._health.is_suspected(receiver)):
                self._ask_receiver(receiver, self.missing_table)
                if self._is_over():
                    return not self.missing_table
        self._search_receivers(deque(receiver for receiver in receivers if receiver.name not in self._answered_names))
        return not self.missing_table

    def iter_records(self) -> Records:
        """Return the records in order. The result raises `UnavailableError` at the first one that is missing."""
        numbers = list_numbers(self._block.table)
        if self._whole_reply is not None:
            return zip(numbers, self._whole_reply, strict=True)
        return self._iter_collected(numbers)

    def _iter_collected(self, numbers: Iterable[int]) -> Records:
        for number in numbers:
            if number not in self._payloads:
                kind = "frame" if self._request.origin is None else "object"
                problems = format_problems(self._problems)
                if not (self._problems or self._has_asked_all):
                    problems = "not every receiver was asked in that time"
                raise UnavailableError(
                    f"no receiver returned a valid copy of {kind} {format_numbers(list_numbers(self.missing_table))} "
                    f"within {self._timeout:g} s ({problems})"
                )
            yield number, self._payloads[number]

    def _is_over(self) -> bool:
        return not self.missing_table or time.monotonic() > self.deadline

    def _list_missing_stripes(self) -> list[int]:
        """Return the stripe index of each row of `missing_table`."""
        if not self._payloads:
            return self._block.stripe_indexes
        pairs = zip(list_numbers(self._block.table), self._block.stripe_indexes, strict=True)
        return [stripe_index for number, stripe_index in pairs if number not in self._payloads]

    def _group_by_first_choice(self, preference_lists: dict[int, list[ReceiverInfo]]) -> dict[ReceiverInfo, bytes]:
        if len(preference_lists) == 1:
            (preference_list,) = preference_lists.values()
            return dict.fromkeys(self._health.sort_receivers(preference_list)[:1], self.missing_table)
        tables: dict[ReceiverInfo, bytes] = defaultdict(bytes)
        start = 0
        for stripe_index, group in itertools.groupby(self._list_missing_stripes()):
            end = start + len(list(group)) * ROW.size
            for receiver in self._health.sort_receivers(preference_lists[stripe_index])[:1]:
                tables[receiver] += self.missing_table[start:end]
            start = end
        return tables

    def _ask_receiver(self, receiver: ReceiverInfo, table: bytes) -> None:
        self._record_outcome(
            receiver, len(table) == len(self.missing_table), partial(self._run_request, receiver, table)
        )

    def _search_receivers(self, receivers: deque[ReceiverInfo]) -> None:
        executor, waiter = DaemonExecutor(MAX_SEARCH_THREAD_COUNT, "wedgeline-search"), Waiter()
        running: dict[Future[_Reply], ReceiverInfo] = {}
        awaited: set[Future[_Reply]] = set()  # Only these requests count against the window.
        window_size = INITIAL_SEARCH_WINDOW
        early_check: Future[None] | None = None
        self._connections.statistics.add_amounts(search_count=1)
        try:
            while self.missing_table:
                while receivers and len(awaited) < window_size and not self._is_over():
                    receiver = receivers.popleft()
                    future: Future[_Reply] = executor.submit(self._run_request, receiver, self.missing_table)
                    running[future] = receiver
                    future.add_done_callback(lambda _: waiter.notify())
                    if not (self._failure_counts[receiver.name] or self._health.is_suspected(receiver)):
                        awaited.add(future)
                if not running:
                    self._has_asked_all |= not receivers
                    return
                if early_check and early_check.done():
                    with contextlib.suppress(*CONNECTION_ERRORS):  # A read needs no registry while a holder answers.
                        early_check.result()
                elif self._check_missing and not (early_check or awaited or receivers):
                    early_check = executor.submit(self._check_missing, unpack_rows(self.missing_table))
                    early_check.add_done_callback(lambda _: waiter.notify())
                waiter.wait_for_notification()
                for future in [future for future in running if future.done()]:
                    self._record_outcome(running.pop(future), True, future.result)
                    awaited.discard(future)
                    window_size += 1
        finally:
            self._is_cancelled = bool(running)
            executor.shutdown(cancel_futures=True)

    def _record_outcome(self, receiver: ReceiverInfo, is_whole_request: bool, get_reply: Callable[[], _Reply]) -> None:
        """`is_whole_request` says that `receiver` was asked for every missing record."""
        try:
            table, payloads = get_reply()
        except RegistryResetError:
            raise
        except CONNECTION_ERRORS as error:
            self._empty_count += 1
            self._failed_count += 1
            self._failure_counts[receiver.name] += 1
            self._problems[receiver.name] = describe_error(error)
            if isinstance(error, QueueTimeoutError):
                self.deadline = min(time.monotonic() + self._timeout, self._latest_deadline)
            return
        self._problems.pop(receiver.name, None)
        if is_whole_request:
            self._answered_names.add(receiver.name)
        if not table:
            self._empty_count += 1
        elif table == self._block.table:
            self._whole_reply, self.missing_table = payloads, b""
        else:
            self._payloads.update(zip(list_numbers(table), payloads, strict=True))
            rows = unpack_rows(self.missing_table)
            self.missing_table = pack_rows(row for row in rows if row[0] not in self._payloads)

    def _run_request(self, receiver: ReceiverInfo, table: bytes) -> _Reply:
        """Any thread may call it. It also records the failure of a request that has outlasted its search."""
        start_time = time.monotonic()
        factor = compute_backoff(self._failure_counts[receiver.name] + 1, initial=1, maximum=MAX_TIMEOUT_FACTOR)
        # Half of the remaining time, so that the other copy gets an attempt too.
        time_limit = max((self.deadline - start_time) / 2, MIN_REQUEST_TIMEOUT)
        queue_timeout, silence_timeout = (
            min(each * factor, time_limit) for each in (QUEUE_TIMEOUT, READ_SILENCE_TIMEOUT)
        )
        exchange = partial(self._read_records, replace(self._request, table=table), queue_timeout)
        try:
            return self._connections.run_exchange(receiver, silence_timeout, exchange, self._registry_id)
        except CONNECTION_ERRORS as error:
            self._connections.statistics.add_amounts(failure_count=1, failure_seconds=time.monotonic() - start_time)
            # A busy receiver stays first, because no other has the frames cached.
            if not isinstance(error, QueueTimeoutError | RegistryResetError):
                self._health.record_failure(receiver)
            raise

    def _raise_if_cancelled(self) -> None:
        if self._is_cancelled:
            raise _CancelledError

    def _read_records(self, request: data.ReadRecords, queue_timeout: float, connection: Connection) -> _Reply:
        statistics, start_time = self._connections.statistics, time.monotonic()
        connection.send_message(request)
        table = receive_reply(connection, data.Records, queue_timeout, self._raise_if_cancelled).table
        reply_time = time.monotonic()
        if not table:
            statistics.add_amounts(miss_count=1, miss_seconds=reply_time - start_time)
            return table, ()
        self._raise_if_cancelled()
        if table != request.table and not set(unpack_rows(table)) <= set(unpack_rows(request.table)):
            raise ProtocolError("the reply lists records that were not requested")
        reply = _receive_payloads(connection, table)
        wait_seconds, transfer_seconds = reply_time - start_time, time.monotonic() - reply_time
        statistics.add_amounts(reply_count=1, wait_seconds=wait_seconds, transfer_seconds=transfer_seconds)
        return reply


def _receive_payloads(connection: Connection, table: bytes) -> _Reply:
    """Return the table of the records that arrived intact, and their payloads.

    Small payloads are copied out of the reply only as they are consumed. Each then reuses the memory of the previous
    one, which is in the CPU's cache and needs no page fault.
    """
    sizes = list_sizes(table)
    payloads: Iterable[bytes]
    views: Iterable[Payload]
    if (total_size := sum(sizes)) >= MIN_SEPARATE_SIZE * len(sizes):
        payloads = list(map(connection.receive_bytes, sizes))
        views = payloads
    else:
        body = connection.receive_bytes(total_size)
        payloads, views = split_payloads(table, body), split_payloads(table, memoryview(body))
    checksums = list(map(compute_checksum, views))
    if checksums == list_checksums(table).tolist():
        return table, payloads
    is_valid = list(map(operator.eq, checksums, list_checksums(table)))
    return pack_rows(itertools.compress(unpack_rows(table), is_valid)), itertools.compress(payloads, is_valid)
