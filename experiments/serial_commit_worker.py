"""`wedgeline worker`, changed to claim the next wedge only after the commit.

See journal/decisions/worker-supervisor.md.
"""

from wedgeline.cli.main import main
from wedgeline.worker.slot import Slot

if __name__ == "__main__":
    Slot._start_commit = Slot._commit_output
    main()
