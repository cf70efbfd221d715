"""`wedgeline` on a busy host: each answer is late by a random time, whatever the load on the link and the disk.

The delays are log-normal. `$ACKNOWLEDGMENT_DELAY` is their median in seconds for a copy of a sender's batch, and a
quarter of it that for a read and for the write of a repaired record.
"""

import os
import random
import threading
import time

from wedgeline.__main__ import main
from wedgeline.receiver import ingest, reads
from wedgeline.receiver.incoming import IncomingEntry

SIGMA = 0.5

_send_outcome, _schedule_read = ingest._InboundStream.send_outcome, reads.schedule_read
_start_append = IncomingEntry.start_append


def draw_delay(share=1.0):
    return share * float(os.environ["ACKNOWLEDGMENT_DELAY"]) * random.lognormvariate(0, SIGMA)


def send_outcome(stream, *arguments):
    threading.Timer(0 if stream.is_copy else draw_delay(), _send_outcome, (stream, *arguments)).start()


def schedule_read(*arguments):
    time.sleep(draw_delay(1 / 4))
    _schedule_read(*arguments)


def start_append(entry, is_repair, on_done):
    _start_append(entry, is_repair, lambda outcome: threading.Timer(draw_delay(1 / 4), on_done, (outcome,)).start())


if __name__ == "__main__":
    ingest._InboundStream.send_outcome, reads.schedule_read = send_outcome, schedule_read
    IncomingEntry.start_append = start_append
    main()
