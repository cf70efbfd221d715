"""`COMMAND` is `wedgeline archive` with slots that create a run's directory only `DELAY` after the run was deleted."""

import sys
import time

from wedgeline.__main__ import main
from wedgeline.archive.jobs import Slot

DELAY = 4.0
WAITING_FILE = "slot-is-waiting"  # In the archive.
COMMAND = [sys.executable, "-P", __file__, "archive"]

_open_run_files = Slot.open_run_files


def open_run_files_late(slot, run_id, *arguments):
    run, _ = slot._get_run(run_id)
    (waiting_path := slot._destination.path / WAITING_FILE).touch()
    while any(other.name == run.name for other in slot._client.list_runs()):
        time.sleep(0.05)
    time.sleep(DELAY)
    try:
        return _open_run_files(slot, run_id, *arguments)
    finally:
        waiting_path.unlink(missing_ok=True)


if __name__ in ("__main__", "__mp_main__"):  # The command and its slots, but not a test that imports this module.
    Slot.open_run_files = open_run_files_late

if __name__ == "__main__":
    main()
