"""`COMMAND` is `wedgeline receiver serve` on a disk whose syncs block while its directory has the file `FLAG_NAME`.

Its reads block while the directory has the file `READ_FLAG_NAME`.
"""

import os
import sys
import time
from pathlib import Path

from wedgeline.__main__ import main
from wedgeline.storage import watchdog

FLAG_NAME = "hung"
READ_FLAG_NAME = "hung-reads"
COMMAND = [sys.executable, "-P", __file__, "receiver", "serve"]

_fdatasync, _preadv = os.fdatasync, os.preadv


def wait_for_flag_removal(descriptor, flag_name):
    flag_path = Path(os.readlink(f"/proc/self/fd/{descriptor}")).with_name(flag_name)
    while flag_path.exists():
        time.sleep(0.05)


def block_fdatasync(descriptor):
    wait_for_flag_removal(descriptor, FLAG_NAME)
    _fdatasync(descriptor)


def block_preadv(descriptor, *arguments):
    wait_for_flag_removal(descriptor, READ_FLAG_NAME)
    return _preadv(descriptor, *arguments)


if __name__ == "__main__":
    os.fdatasync, os.preadv, watchdog.DISK_TIMEOUT = block_fdatasync, block_preadv, 3.0
    main()
