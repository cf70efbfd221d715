"""What `wedgeline autoscale` and the workers in its Slurm jobs agree on."""

import os
import re
import signal
from typing import NamedTuple

JOB_NAME_PREFIX = "wedgeline-autoscale-"
PROCESSOR_VARIABLE = "WEDGELINE_PROCESSOR"
# Its default action is to ignore it, so it can go to every process of a job without interrupting a shell or a program.
DRAIN_SIGNAL = signal.SIGURG

_WORKER_ID = re.compile(r"(?P<name>.*@(?P<job_id>[0-9]{1,18}))/(?P<index>[0-9]{1,4})", re.DOTALL)


class JobSlot(NamedTuple):
    job_id: int
    worker_name: str
    slot_index: int


def get_job_suffix() -> str:
    """Return the suffix of a worker's name in its worker ids: `@JOB_ID` in a job of `autoscale`, and else nothing."""
    is_autoscale_job = os.environ.get("SLURM_JOB_NAME", "").startswith(JOB_NAME_PREFIX)
    return f"@{os.environ.get('SLURM_JOB_ID', '')}" if is_autoscale_job else ""


def parse_worker_id(worker_id: str) -> JobSlot | None:
    """Return None unless the worker runs in a job of `autoscale`."""
    match = _WORKER_ID.fullmatch(worker_id)
    return JobSlot(int(match["job_id"]), match["name"], int(match["index"])) if match else None
