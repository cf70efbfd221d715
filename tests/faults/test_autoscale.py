"""`wedgeline autoscale` with the worker credential, against a real Slurm.

The host may be so slow that a job counts as failed, which delays the next one. So the tests wait for final states.
"""

import contextlib
import os
import shlex
import signal

import pytest

from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from tests.support.slurm import IS_SLURM_INSTALLED, TIMEOUT, run_slurm
from tests.support.workers import WorkerPool, WorkerProcess, assert_results_are_correct
from wedgeline.autoscale.slurm import SlurmPool, compute_name_prefix
from wedgeline.config import load_config

pytestmark = pytest.mark.skipif(not IS_SLURM_INSTALLED, reason="Slurm is not installed")

CPU_COUNT = 4
# The shell stays the parent of the worker, so the drain signal must reach more than the script's own process.
SCRIPT = f"#!/bin/sh\n{shlex.join(WEDGELINE_COMMAND)} worker --slots 2 --lease-duration 300\nexit $?\n"
# It lets the real sbatch queue the job, and kills the autoscaler before that reads the reply.
KILLING_SBATCH = '#!/bin/sh\nPATH=${PATH#*:} sbatch "$@" >/dev/null\nkill -KILL $PPID\n'


class Site:
    """A Slurm, a processor and its autoscalers."""

    def __init__(self, slurm, pool, exit_stack, options=("--poll-interval", 0.5, "--idle-timeout", 1)):
        self.slurm, self.pool, self._exit_stack, self._options = slurm, pool, exit_stack, options
        self.credential = load_config(pool.cluster.config_path).load_credential()
        self.prefix = compute_name_prefix(self.credential, pool.processor)
        self.script_path = pool.directory / "worker.sbatch"
        self.script_path.write_text(SCRIPT)
        self._autoscaler_count = 0

    def get_arguments(self, min_count, max_count):
        options = ["--min", min_count, "--max", max_count, *self._options]
        options += ["--sbatch", self.script_path, "--cluster", self.pool.cluster.worker_config_path]
        return ["autoscale", "--processor", self.pool.processor, *map(str, options)]

    def get_environment(self, host="first"):
        """Autoscalers on different hosts do not see each other's lock. A user's filter must not hide the jobs."""
        return self.slurm.environment | {
            "XDG_CACHE_HOME": str(self.pool.directory / host),
            "SQUEUE_PARTITION": "urgent",
        }

    def start_autoscaler(self, min_count, max_count, host="first", **variables):
        self._autoscaler_count += 1
        process = WorkerProcess(
            [*WEDGELINE_COMMAND, *self.get_arguments(min_count, max_count)],
            self.pool.directory / f"autoscale-{self._autoscaler_count}.log",
            cwd=self.pool.directory,
            env=self.get_environment(host) | variables,
            start_new_session=True,
        )
        self._exit_stack.callback(kill_process_group, process)
        return process

    def wait_for_jobs(self, *states):
        """Wait until the jobs that have not ended have exactly these states, and return their ids in that order."""

        def find_jobs():
            jobs = self.slurm.list_jobs(self.prefix, "PENDING,RUNNING,COMPLETING")
            jobs = [job for job in jobs if job.name.removeprefix(self.prefix).isdigit()]
            is_final = sorted(job.state for job in jobs) == sorted(states)
            return is_final and [[job.job_id for job in sorted(jobs, key=lambda job: states.index(job.state))]]

        return wait_until(find_jobs, TIMEOUT, interval=0.5, description=f"the jobs being {states}")[0]

    def get_state(self, job_id):
        return next(job.state for job in self.slurm.list_jobs() if job.job_id == job_id)


def kill_process_group(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


def wait_for_event(process, name):
    return wait_until(lambda: process.list_events(name), TIMEOUT, description=f"{name} in {process.log_path}")[0]


@pytest.fixture
def site(shared_cluster, tmp_path):
    with (
        WorkerPool(shared_cluster, tmp_path) as pool,
        run_slurm(tmp_path, CPU_COUNT) as slurm,
        contextlib.ExitStack() as exit_stack,
    ):
        yield Site(slurm, pool, exit_stack)


def test_job_follows_the_backlog_through_a_preemption_and_only_own_jobs_end(site):
    other_names = [compute_name_prefix(site.credential, "other") + "0", site.prefix + "other"]
    other_ids = [site.slurm.submit_job("true", "--hold", f"--job-name={name}") for name in other_names]
    site.start_autoscaler(0, 1)
    run = site.pool.create_run(4, {0: "wait_until_fixed"})
    wait_until((site.pool.directory / "pids").exists, TIMEOUT)
    [first_id] = site.wait_for_jobs("RUNNING")
    site.slurm.submit_job("true", "--partition=urgent", f"--cpus-per-task={CPU_COUNT}")
    wait_until(lambda: site.get_state(first_id) == "PREEMPTED", TIMEOUT, interval=0.5)
    # The new run has work for a further job, whether or not the first one finishes its wedge after the SIGTERM.
    site.pool.fix_processor()
    for each_run in (run, site.pool.create_run(2)):
        wait_until(lambda each_run=each_run: each_run.get_status().is_drained, TIMEOUT)
        assert_results_are_correct(each_run)
    site.wait_for_jobs()
    assert [site.get_state(job_id) for job_id in other_ids] == ["PENDING", "PENDING"]


def test_scale_down_cancels_the_pending_job_and_lets_the_running_one_finish_its_wedge(site):
    site.script_path.write_text(SCRIPT.replace("\n", f"\n#SBATCH --cpus-per-task={CPU_COUNT}\n", 1))
    run = site.pool.create_run(1, {0: "wait_until_fixed"})
    autoscaler = site.start_autoscaler(2, 2)
    wait_until((site.pool.directory / "pids").exists, TIMEOUT)
    running_id, pending_id = site.wait_for_jobs("RUNNING", "PENDING")
    autoscaler.terminate()
    assert autoscaler.wait(TIMEOUT) == 0
    site.start_autoscaler(0, 0)
    log_path = site.pool.directory / f"slurm-{running_id}.out"
    wait_until(lambda: '"event":"draining"' in log_path.read_text(), TIMEOUT)
    assert site.wait_for_jobs("RUNNING") == [running_id]
    site.pool.fix_processor()
    site.wait_for_jobs()
    assert [site.get_state(running_id), site.get_state(pending_id)] == ["COMPLETED", "CANCELLED"]
    assert f"@{running_id}/" in run.get_result(0).worker_id
    assert log_path.read_text().count('"event":"granted"') == 1  # The first lease has given the result.


def test_lost_reply_late_submission_and_second_autoscaler_double_no_job(site):
    (wrapper_path := site.pool.directory / "bin" / "sbatch").parent.mkdir()
    wrapper_path.write_text(KILLING_SBATCH)
    wrapper_path.chmod(0o755)
    killed_autoscaler = site.start_autoscaler(2, 2, PATH=f"{wrapper_path.parent}:{site.slurm.environment['PATH']}")
    assert killed_autoscaler.wait(TIMEOUT) == -signal.SIGKILL
    [first_id] = site.wait_for_jobs("RUNNING")
    # This is what a submission does that reaches slurmctld only after the next autoscaler has made its own.
    late_id = SlurmPool(site.prefix, site.script_path, site.slurm.environment).submit_job(0)
    autoscalers = [site.start_autoscaler(2, 2, host) for host in ("first", "second")]
    for autoscaler in autoscalers:
        wait_for_event(autoscaler, "demand")
    assert first_id in site.wait_for_jobs("RUNNING", "RUNNING")
    assert site.get_state(late_id) == "CANCELLED"
    result = run_cli(*site.get_arguments(2, 2), env=site.get_environment(), expected_status=1)
    assert "another autoscaler" in result.stderr


def test_refused_and_failing_scripts_are_explained(site):
    def replace_script(text):
        (new_path := site.script_path.with_suffix(".new")).write_text(text)
        new_path.replace(site.script_path)

    replace_script("#!/bin/sh\n#SBATCH --partition=absent\n")
    autoscaler = site.start_autoscaler(1, 1)
    assert "Invalid partition name" in wait_for_event(autoscaler, "submission_failed")["reason"]
    replace_script("#!/bin/sh\nexit 7\n")
    failure = wait_for_event(autoscaler, "job_failed")
    output_path = failure["reason"].partition("exit status 7, node node, output in ")[2].partition(")")[0]
    # Slurm 25.11 and later print a path that is relative to the directory of the job.
    assert site.pool.directory / output_path == site.pool.directory / f"slurm-{failure['job_id']}.out"
