"""The gateway with a reader process for each connection but the first. See journal/decisions/gateway-readers.md.

python -m benchmarks.gateway --discard --endpoints 8 --reference experiments.reader_process_gateway:measure_gateway
"""

import dataclasses
import socket
from unittest import mock

from benchmarks import gateway
from wedgeline.gateway.processes import ReaderSupervisor
from wedgeline.gateway.stream_service import Gateway


class ReaderProcessGateway(Gateway):
    def __init__(self, client, settings):
        super().__init__(client, dataclasses.replace(settings, endpoints=settings.endpoints[:1]))
        credential = client.registry.credential
        self.supervisors = [ReaderSupervisor(other, credential, self.open_link) for other in settings.endpoints[1:]]

    def open_link(self):
        leader_socket, reader_socket = socket.socketpair()
        self.accept_link(leader_socket)
        return reader_socket

    def serve(self):
        for supervisor in self.supervisors:
            supervisor.start()
        super().serve()

    def stop(self):
        for supervisor in self.supervisors:
            supervisor.stop()
        super().stop()


def measure_gateway(workload):
    with mock.patch.object(gateway, "Gateway", ReaderProcessGateway):
        return gateway.measure_gateway(workload)
