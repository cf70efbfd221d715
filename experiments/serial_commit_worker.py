"""`wedgeline worker`, changed to claim the next wedges only after the commit.

See journal/decisions/worker-supervisor.md.
"""

from wedgeline.cli.main import main
from wedgeline.worker.slot import Slot

wait_for_commits = Slot._wait_for_commits

if __name__ == "__main__":
    Slot._wait_for_commits = lambda slot, _: wait_for_commits(slot, slot._commit_times.copy())
    main()
