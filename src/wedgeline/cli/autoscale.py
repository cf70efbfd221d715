"""`wedgeline autoscale`."""

import contextlib
import fcntl
import logging
import shutil
from pathlib import Path
from typing import Annotated

from cyclopts import Parameter

from wedgeline.autoscale.policy import DEFAULT_IDLE_TIMEOUT, DEFAULT_SCALE_DOWN_DELAY, Limits, ScalingPolicy
from wedgeline.autoscale.service import Autoscaler
from wedgeline.autoscale.slurm import COMMANDS, SlurmPool, compute_name_prefix, read_script
from wedgeline.cli.common import ClusterFile, Duration
from wedgeline.config import CLUSTER_VARIABLE, get_cache_directory, load_config
from wedgeline.errors import ConfigurationError, InvalidRequestError, PreconditionError
from wedgeline.observability import configure_logging
from wedgeline.protocol.limits import validate_range
from wedgeline.worker.settings import MAX_PROCESSOR_NAME_LENGTH
from wedgeline.worker.slurm_job import PROCESSOR_VARIABLE

MAX_JOB_COUNT = 10_000  # This is the default of Slurm's `MaxJobCount`.

logger = logging.getLogger(__name__)


def run_autoscaler(
    *,
    processor: str,
    min_job_count: Annotated[int, Parameter(name="--min")] = 0,
    max_job_count: Annotated[int, Parameter(name="--max")],
    script_path: Annotated[Path, Parameter(name="--sbatch")],
    idle_timeout: Duration = DEFAULT_IDLE_TIMEOUT,
    scale_down_delay: Duration = DEFAULT_SCALE_DOWN_DELAY,
    poll_interval: Duration = 5.0,
    cluster: ClusterFile = None,
) -> None:
    """Submit and end Slurm jobs of workers, following the backlog.

    The jobs continue when this command ends, and its next start adopts them. --max 0 ends them all.

    Parameters
    ----------
    processor
        Follow the runs and stages that name this processor.
    min_job_count
        Keep this many jobs even without work.
    max_job_count
        The most jobs, queued ones included.
    script_path
        The batch script of one job. It runs `wedgeline worker` with any number of slots.
    idle_timeout
        End the jobs above --min once there has been no work for this long.
    scale_down_delay
        While there is work, end a job once it has been surplus for this long.
    poll_interval
        The time between two calls of squeue.
    """
    if not processor.isprintable():
        raise InvalidRequestError(f"--processor is {processor!r:.200}, expected printable UTF-8 text")
    validate_range("the length of --processor", len(processor), 1, MAX_PROCESSOR_NAME_LENGTH)
    validate_range("--max", max_job_count, 0, MAX_JOB_COUNT)
    validate_range("--min", min_job_count, 0, max_job_count)
    validate_range("--poll-interval", poll_interval, 0.1, 60)
    read_script(script_path)
    config = load_config(cluster)
    if missing_commands := [command for command in COMMANDS if not shutil.which(command)]:
        raise ConfigurationError(f"PATH lacks {', '.join(missing_commands)}; run autoscale on a Slurm submit host")
    job_variables = {CLUSTER_VARIABLE: str(config.get_path()), PROCESSOR_VARIABLE: processor}
    pool = SlurmPool(compute_name_prefix(config.load_credential(), processor), script_path, job_variables)
    # Two autoscalers cannot exceed the limit, but with different options each would undo the actions of the other.
    with contextlib.ExitStack() as stack:
        lock_problem = None
        try:
            lock_path = get_cache_directory() / f"{pool.name_prefix}lock"
            lock_file = stack.enter_context(lock_path.open("a"))
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise PreconditionError(
                f"another autoscaler of this cluster and of processor {processor!r} holds {lock_path}; stop it first"
            ) from None
        except OSError as error:  # Lustre and NFS can be mounted without file locks.
            lock_problem = f"a second autoscaler would not be noticed, because the lock file is unusable: {error}"
        configure_logging("autoscale")
        if lock_problem:
            logger.warning("lock unavailable", extra={"event": "lock_unavailable", "reason": lock_problem})
        logger.info("started", extra={"event": "started", "processor": processor, "job_name_prefix": pool.name_prefix})
        policy = ScalingPolicy(Limits(min_job_count, max_job_count, scale_down_delay, idle_timeout))
        try:
            Autoscaler(config, processor, pool, policy).run_until_signal(poll_interval)
        finally:
            logger.info("stopped; the jobs continue, and --max 0 ends them", extra={"event": "stopped"})
