"""The entry point of a sender, reader or lease client process: `python -m wedgeline.qualification.role_main`."""

import sys
from pathlib import Path

from wedgeline import Client
from wedgeline.config import load_config, resolve_config_path
from wedgeline.qualification.context import Context
from wedgeline.qualification.history import Recorder
from wedgeline.qualification.lease_client import LeaseClient
from wedgeline.qualification.reader import Reader
from wedgeline.qualification.scenario import load_scenario
from wedgeline.qualification.sender import run_sender


def run_role(scenario_file: str, name: str, role: str, index: str, resume_time: str, log_file: str) -> None:
    """Run until killed. An unexpected exception ends the process, which the runner records as a failure."""
    log_path = Path(log_file)
    recorder = Recorder(log_path.parent, log_path.stem)
    context = Context(
        load_scenario(scenario_file),
        name,
        Client(load_config()),
        recorder,
        resolve_config_path(None),
        Path(scenario_file).parent,
    )
    if role == "sender":
        run_sender(context, int(index), float(resume_time))
    elif role == "reader":
        Reader(context, int(index)).poll_forever()
    else:
        LeaseClient(context, int(index)).claim_forever()


if __name__ == "__main__":
    run_role(*sys.argv[1:])
