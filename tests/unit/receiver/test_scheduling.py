import contextlib
import itertools
import math
import socket
import threading
from concurrent.futures import wait

import pytest

from tests.support import wait_until
from wedgeline.flow.scheduler import MAX_RUNNING_COUNT, Resource, TrafficClass
from wedgeline.receiver import scheduling
from wedgeline.receiver.scheduling import ScheduledOperation, SchedulerDriver

SIZE = 64 << 20  # More than a window, and than the buffers of a connection.
OUTBOUND_LINK, _, DISK = Resource


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def driver():
    driver = SchedulerDriver(get_pending_write_bytes=int)
    threading.Thread(target=driver.run_polling, daemon=True).start()
    return driver


def queue_read(stack, driver, traffic_class=TrafficClass.WORKER, resources=(OUTBOUND_LINK,)):
    """Return the operation, and the socket of its reader."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader_socket = stack.enter_context(socket.create_connection(listener.getsockname()))
        tcp_socket = stack.enter_context(listener.accept()[0])
    operation = ScheduledOperation(traffic_class, resources, SIZE, tcp_socket=tcp_socket)
    driver.add_operation(operation)
    stack.callback(driver.end_operation, operation)
    return operation, reader_socket


def test_stalled_readers_delay_only_their_class_and_only_beyond_its_limit(stack, driver, monkeypatch):
    monkeypatch.setattr(scheduling, "SLOT_TIMEOUT", math.inf)
    for _ in range(2):  # The second round needs the threads of the first.
        with contextlib.ExitStack() as stalled_reads:
            for _ in range(MAX_RUNNING_COUNT):
                queue_read(stalled_reads, driver)[0].started.result(30)
            last_operation = queue_read(stack := stack.enter_context(contextlib.ExitStack()), driver)[0]
            queue_read(stalled_reads, driver, TrafficClass.REPAIR)[0].started.result(30)
            assert not last_operation.started.done()
        last_operation.started.result(30)
        stack.close()


def test_reply_that_waits_for_a_slow_reader_leaves_the_window_of_the_link(stack, driver, monkeypatch):
    operation, reader_socket = queue_read(stack, driver)
    operation.tcp_socket.setblocking(False)
    reader_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    monkeypatch.setattr(scheduling, "SLOT_TIMEOUT", math.inf)
    driver.core.windows[OUTBOUND_LINK].end_interval = lambda *_: None  # The window would otherwise grow past the reply.
    received_size, waiting = 0, queue_read(stack, driver)[0]
    while not waiting.started.done():
        with contextlib.suppress(BlockingIOError):
            operation.tcp_socket.send(bytes(1 << 20))
        received_size += len(reader_socket.recv(1 << 16))
        wait([waiting.started], 0.005)
        assert received_size < SIZE // 2


def test_reply_on_a_slow_path_leaves_the_window_of_the_link(stack, driver, monkeypatch):
    byte_counts = itertools.count()  # Each poll finds progress, a long queue, and a reader that does not limit.
    monkeypatch.setattr(scheduling, "_read_tcp_info", lambda _: (next(byte_counts), 0.1, 0.0))
    queue_read(stack, driver)
    queue_read(stack, driver)[0].started.result(30)


def test_stalled_readers_lose_their_slots_and_a_hung_read_its_window(stack, driver, monkeypatch):
    monkeypatch.setattr(scheduling, "DISK_TIMEOUT", 0.1)
    for _ in range(MAX_RUNNING_COUNT + 1):
        queue_read(stack, driver)[0].started.result(30)
    for _ in range(2):
        queue_read(stack, driver, resources=(DISK, OUTBOUND_LINK))[0].started.result(30)


def test_hung_disk_delays_reads_from_disk_and_none_from_memory(stack, driver, monkeypatch):
    monkeypatch.setattr(scheduling, "DISK_TIMEOUT", math.inf)
    hung_operation = queue_read(stack, driver, resources=(DISK, OUTBOUND_LINK))[0]
    assert hung_operation.started.done()
    queue_read(stack, driver)[0].started.result(30)
    assert driver.core.windows[DISK].used_bytes == SIZE
    hung_operation.moved_bytes = SIZE
    driver.finish_disk_read(hung_operation)
    assert driver.core.windows[DISK].used_bytes == 0


def test_every_byte_leaves_the_windows_after_a_reply_a_miss_or_a_cancellation(driver):
    with contextlib.ExitStack() as stack:
        operation, reader_socket = queue_read(stack, driver, resources=(DISK, OUTBOUND_LINK))
        for _ in range(3):
            queue_read(stack, driver)
        operation.moved_bytes = 1000
        operation.tcp_socket.sendall(bytes(1000))
        reader_socket.recv(1000, socket.MSG_WAITALL)
        wait_until(lambda: not driver.core.waiting_count)
        queue_read(stack, driver)
        queue_read(stack, driver)
    wait_until(lambda: not driver.core.waiting_count)
    assert [window.used_bytes for window in driver.core.windows] == [0, 0, 0]
