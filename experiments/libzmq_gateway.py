"""The gateway with libzmq in place of its own ZMTP reader. See journal/decisions/gateway-receive-path.md.

python -m benchmarks.gateway --discard --reference experiments.libzmq_gateway:measure_gateway
"""

import contextlib
from unittest import mock

import zmq

from benchmarks import gateway
from wedgeline.gateway import source
from wedgeline.gateway.source import READ_SIZE, Source

QUEUE_LENGTH = 64
MAX_COPIED_SIZE = 32 << 10  # Below this, a copy is cheaper than a view.


class LibzmqSource(Source):
    def run(self):
        with zmq.Context() as context, context.socket(zmq.PULL) as pull:
            pull.rcvhwm = QUEUE_LENGTH
            pull.connect(self.endpoint)
            self.is_connected = True
            size, flags = 0, int(zmq.NOBLOCK)
            while pull.poll(50) or not self._is_closed.is_set():
                messages, total_size = [], 0
                with contextlib.suppress(zmq.Again):
                    while total_size < READ_SIZE:
                        messages.append(pull.recv(flags) if size < MAX_COPIED_SIZE else pull.recv(flags, False).buffer)
                        total_size += (size := len(messages[-1]))
                if messages:
                    self.read_count += 1
                    self._on_messages(messages)


def measure_gateway(workload):
    with mock.patch.object(source, "Source", LibzmqSource):
        return gateway.measure_gateway(workload)
