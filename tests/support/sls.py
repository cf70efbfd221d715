"""Scripted ports of slsReceiver, for streams that the simulator does not send."""

import json
import os
from pathlib import Path

import numpy as np
import pytest
import zmq

from tests.support.gateway import Detector
from wedgeline.gateway.sls.header import Layout
from wedgeline.synthetic.sls_stream import END_HEADER


def read_recorded_messages():
    """Return the headers that were recorded from the real slsReceiver, or skip the test."""
    if "WEDGELINE_SAMPLES" not in os.environ:
        pytest.skip("WEDGELINE_SAMPLES is not set")
    lines = Path(os.environ["WEDGELINE_SAMPLES"], "jungfrau", "headers.jsonl").read_text().splitlines()
    return list(map(json.loads, lines))


def create_pixels(port_index, frame_number, row_count):
    """Return values of gain stage 0 that differ between ports, frames and rows."""
    values = np.arange(row_count * 1024, dtype=np.uint32) // 100 + 977 * port_index + 31 * frame_number
    return (values % 9000).astype("<u2").reshape(row_count, 1024)


def encode_header(layout, port_index, frame_number, origin, armed_count=None, **fields):
    column, row = divmod(port_index, layout.row_count)
    frame_index = frame_number - origin
    header = {
        "bitmode": 16,
        "detshape": [layout.column_count, layout.row_count],
        "shape": [1024, layout.piece_row_count],
        "size": 2048 * layout.piece_row_count,
        "frameIndex": frame_index,
        "progress": float(f"{100 * (frame_index + 1) / armed_count:g}") if armed_count else 0,
        "data": 1,
        "frameNumber": frame_number,
        "packetNumber": layout.piece_row_count // 4,
        "timestamp": 10 * frame_number,
        "row": row,
        "column": column,
        "detType": 3,
        "addJsonHeader": {"sample": "lyso"},
    }
    return json.dumps(header | fields).encode()


class ScriptedPorts:
    """`port_shape` is `detshape`. No message is dropped."""

    def __init__(self, port_shape, row_count):
        self.layout, self.row_count = Layout(*port_shape, row_count), row_count
        self._context = zmq.Context()
        self.sockets = [self._context.socket(zmq.XPUB) for _ in range(self.layout.port_count)]
        for socket in self.sockets:
            socket.sndtimeo = socket.rcvtimeo = 60_000
            socket.xpub_nodrop = socket.xpub_verbose = 1
            while socket.last_endpoint.decode() in ("", *Detector.used_endpoints):
                socket.bind("tcp://127.0.0.1:*")
        self.endpoints = [socket.last_endpoint.decode() for socket in self.sockets]
        Detector.used_endpoints.update(self.endpoints)

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._context.destroy(linger=0)

    def wait_for_subscriptions(self, endpoints):
        for endpoint in endpoints:
            while self.sockets[self.endpoints.index(endpoint)].recv() != b"\x01":
                pass

    def send_image(self, port_index, frame_number, pixels=None, **fields):
        pixels = create_pixels(port_index, frame_number, self.row_count) if pixels is None else pixels
        header = encode_header(self.layout, port_index, frame_number, **fields)
        self.sockets[port_index].send_multipart([header, pixels])

    def send_frames(self, frame_numbers, port_indexes=None, omitted=(), **fields):
        for number in frame_numbers:
            for index in port_indexes or range(len(self.sockets)):
                if (index, number) not in omitted:
                    self.send_image(index, number, **fields)

    def send_ends(self, port_indexes=None):
        for index in port_indexes or range(len(self.sockets)):
            self.sockets[index].send(END_HEADER)

    def send_acquisition(self, frame_numbers, port_indexes=None, **options):
        self.send_frames(frame_numbers, port_indexes, origin=frame_numbers[0], **options)
        self.send_ends(port_indexes)
