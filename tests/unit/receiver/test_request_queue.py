import asyncio
import contextlib
import socket
import threading
from functools import partial

from wedgeline.receiver.request_queue import RequestQueue

PAYLOAD = bytes(8 << 20)  # More than the buffers of a socket pair hold.


def start_request(stack, queue, serve):
    """Return the task of the request, and the peer's socket."""
    server_socket, peer_socket = map(stack.enter_context, socket.socketpair())
    server_socket.setblocking(False)
    peer_socket.setblocking(False)
    return asyncio.create_task(queue.run_request(server_socket, 0, partial(serve, server_socket))), peer_socket


def send_payload(server_socket):
    server_socket.sendall(PAYLOAD)


def test_slow_readers_delay_others_only_beyond_the_spare_threads():
    async def run_requests(stack):
        queue = RequestQueue("read", 1, spare_thread_count=2)
        for _ in range(2):  # The second round needs the threads of the first.
            slow_requests = [start_request(stack, queue, send_payload) for _ in range(2)]
            await asyncio.wait_for(start_request(stack, queue, lambda _: None)[0], 30)
            slow_requests.append(start_request(stack, queue, send_payload))
            last_task = start_request(stack, queue, lambda _: None)[0]
            assert not (await asyncio.wait([last_task], timeout=0.2))[0]
            for task, peer_socket in slow_requests:
                peer_socket.close()
                await asyncio.gather(task, return_exceptions=True)
            await asyncio.wait_for(last_task, 30)

    with contextlib.ExitStack() as stack:
        asyncio.run(run_requests(stack))


def test_request_that_waits_for_the_disk_gets_no_spare_thread():
    async def run_requests(stack):
        queue, is_read = RequestQueue("read", 1, spare_thread_count=2), threading.Event()
        tasks = [start_request(stack, queue, serve)[0] for serve in (lambda _: is_read.wait(30), lambda _: None)]
        assert not (await asyncio.wait(tasks, timeout=0.2))[0]
        is_read.set()
        await asyncio.gather(*tasks)

    with contextlib.ExitStack() as stack:
        asyncio.run(run_requests(stack))
