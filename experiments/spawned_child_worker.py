"""`wedgeline worker`, changed to start every child as a new interpreter. See journal/decisions/worker-supervisor.md."""

from wedgeline.cli.main import main
from wedgeline.worker import process

if __name__ == "__main__":
    process._fork_child = process._spawn_child
    main()
