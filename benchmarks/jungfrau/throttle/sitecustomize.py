"""Limits the rate at which a JUNGFRAU gateway's readers encode. It applies if this directory is on `PYTHONPATH`.

`READER_RATE_LIMITS` has the highest rate of each port's reader, in frames per second, separated by spaces.
"""

import os
import sys
import threading
import time

MAX_CREDIT_SECONDS = 0.05  # A reader that was not scheduled can make up for this much time.


def limit_encoding_rate(rate_limits):
    from wedgeline.gateway.sls.encoding import PieceEncoder

    encode_piece, lock, deadline = PieceEncoder.encode_piece, threading.Lock(), 0.0

    def encode_piece_at_limited_rate(self, info, image_id, header, *arguments):
        nonlocal deadline
        with lock:
            deadline = max(deadline, time.monotonic() - MAX_CREDIT_SECONDS) + 1 / rate_limits[header.port_index]
            delay = deadline - time.monotonic()
        time.sleep(max(delay, 0))
        return encode_piece(self, info, image_id, header, *arguments)

    PieceEncoder.encode_piece = encode_piece_at_limited_rate


if "wedgeline.gateway.sls.reader" in sys.orig_argv:
    limit_encoding_rate([float(text) for text in os.environ["READER_RATE_LIMITS"].split()])
