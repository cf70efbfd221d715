"""Limits the rate at which a JUNGFRAU gateway's readers work. It applies if this directory is on `PYTHONPATH`.

`READER_RATE_LIMITS` has the highest rate of each port's reader, in frames per second, separated by spaces.
`READER_RECEIVE_SHARE` is the share of a frame's time that the receiving thread takes, also for a piece that is shed.
"""

import os
import sys
import threading
import time

MAX_CREDIT_SECONDS = 0.05  # A reader that was not scheduled can make up for this much time.


def limit_reader_rate(rate_limits, receive_share):
    from wedgeline.gateway.sls.encoding import PieceEncoder
    from wedgeline.gateway.sls.header import ImageReceived, PortParser

    encode_piece, parse_part, lock, deadline = PieceEncoder.encode_piece, PortParser.parse_part, threading.Lock(), 0.0

    def consume_time(header, share):
        nonlocal deadline
        with lock:
            deadline = max(deadline, time.monotonic() - MAX_CREDIT_SECONDS) + share / rate_limits[header.port_index]
            delay = deadline - time.monotonic()
        time.sleep(max(delay, 0))

    def encode_piece_at_limited_rate(self, info, image_id, header, *arguments):
        consume_time(header, 1 - receive_share)
        return encode_piece(self, info, image_id, header, *arguments)

    def parse_part_at_limited_rate(self, part):
        for event in parse_part(self, part):
            if receive_share and isinstance(event, ImageReceived):
                consume_time(event.header, receive_share)
            yield event

    PieceEncoder.encode_piece, PortParser.parse_part = encode_piece_at_limited_rate, parse_part_at_limited_rate


if "wedgeline.gateway.sls.reader" in sys.orig_argv:
    limits = [float(text) for text in os.environ["READER_RATE_LIMITS"].split()]
    limit_reader_rate(limits, float(os.environ["READER_RECEIVE_SHARE"]))
