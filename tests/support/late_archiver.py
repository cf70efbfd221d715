"""`COMMAND` is `wedgeline archive` with slots that create a run's directory only `DELAY` after the run was deleted."""

import sys
import time

from wedgeline.__main__ import main
from wedgeline.archive.run_files import RunFiles

DELAY = 4.0
WAITING_FILE = "slot-is-waiting"  # In the archive.
COMMAND = [sys.executable, "-P", __file__, "archive"]

_prepare_directory = RunFiles.prepare_directory


def prepare_directory_late(files):
    waiting_path = files.directory.path.with_name(WAITING_FILE)
    waiting_path.touch()
    while any(run.name == files.run.name for run in files._client.list_runs()):
        time.sleep(0.05)
    time.sleep(DELAY)
    try:
        _prepare_directory(files)
    finally:
        waiting_path.unlink()


if __name__ in ("__main__", "__mp_main__"):  # The command and its slots, but not a test that imports this module.
    RunFiles.prepare_directory = prepare_directory_late

if __name__ == "__main__":
    main()
