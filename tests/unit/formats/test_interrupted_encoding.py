"""An exception from a signal handler, such as `KeyboardInterrupt`, reaches the caller of the image encoder."""

import subprocess
import sys

PROGRAM = """
import signal, wedgeline
from wedgeline.sender.images import ImageWriter

def raise_interrupt(*_):
    global signal_count
    signal_count += 1
    raise KeyboardInterrupt

encoder, signal_count, caught_count = ImageWriter(wedgeline.ImageFormat((8, 8), "uint16")).encoder, 0, 0
signal.signal(signal.SIGALRM, raise_interrupt)
for index in range(300):
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0003)
        while signal_count == index:
            encoder.encode_header(0, {"laser": {"is_on": True}, "delays": [0.5]})
    except KeyboardInterrupt:
        caught_count += 1
print(caught_count)
"""


def test_header_of_an_image_swallows_no_interrupt():
    assert subprocess.check_output([sys.executable, "-c", PROGRAM]) == b"300\n"
