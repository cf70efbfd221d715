"""`COMMAND` is `wedgeline receiver serve` on a disk whose syncs block while its directory has the file `FLAG_NAME`."""

import os
import sys
import time
from pathlib import Path

from wedgeline.__main__ import main
from wedgeline.storage import watchdog

FLAG_NAME = "hung"
COMMAND = [sys.executable, "-P", __file__, "receiver", "serve"]

_fdatasync = os.fdatasync


def block_fdatasync(descriptor):
    flag_path = Path(os.readlink(f"/proc/self/fd/{descriptor}")).with_name(FLAG_NAME)
    while flag_path.exists():
        time.sleep(0.05)
    _fdatasync(descriptor)


if __name__ == "__main__":
    os.fdatasync, watchdog.DISK_TIMEOUT = block_fdatasync, 3.0
    main()
