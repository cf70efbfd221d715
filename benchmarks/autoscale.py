"""`python -m benchmarks.autoscale SCENARIO` measures `wedgeline autoscale`, with its defaults, against a private Slurm.

- `start`: the seconds from the first frame to the first grant, five times.
- `bursts`: 15 minutes of wedges whose cost alternates between 1 and 7 s every 30 s.
- `time-limit`, `time-limit-drain`: 6 minutes of jobs with a limit of 2 minutes, without and with `--signal=B:URG@40`.
- `faults`: 6 minutes with pre-emptions, outages of slurmctld and of the registry, and kills of the autoscaler.
- `model`: no Slurm, but an hour in the tests' model for each margin, delay and load.

The processor sleeps, and every result is checked.
"""

import contextlib
import itertools
import json
import signal
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from tests.conftest import run_cluster
from tests.faults.test_autoscale import SCRIPT, Site
from tests.support import wait_until
from tests.support.slurm import run_slurm
from tests.support.workers import WEDGE_SIZE, WorkerPool, assert_results_are_correct, get_payload, list_event_kinds
from tests.unit.autoscale.model import Model, create_random_bursts, create_square_wave
from wedgeline.autoscale import policy

CPU_COUNT = 16
MAX_JOB_COUNT = 12
WEDGE_RATE = 2
JOB_SCRIPT = SCRIPT.replace(" --lease-duration 300", "")


@contextlib.contextmanager
def create_site():
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(run_cluster(directory / "cluster"))
        pool = stack.enter_context(WorkerPool(cluster, directory))
        slurm = stack.enter_context(run_slurm(directory, CPU_COUNT, "batch_sched_delay=3", message_timeout=10))
        site = Site(slurm, pool, stack, options=())
        site.script_path.write_text(JOB_SCRIPT)
        yield site


def measure_start(site):
    for _ in range(5):
        autoscaler = site.start_autoscaler(0, MAX_JOB_COUNT)
        autoscaler.wait_for_events("demand")
        time.sleep(12)  # The rates of the previous run expire.
        start_time = time.time()
        run = site.pool.create_run(1)
        assert_results_are_correct(run)
        print(f"first grant after {run.get_wedge_history(0).events[0].event_time - start_time:.1f} s")
        autoscaler.terminate()
        autoscaler.wait()
        site.slurm.cancel_jobs()


def inject_faults(site, autoscalers):
    def preempt_jobs():
        site.slurm.submit_job("sleep 10", "--partition=urgent", f"--cpus-per-task={CPU_COUNT - 2}")

    def restart_slurmctld():
        site.slurm.kill_daemon("slurmctld")
        time.sleep(30)
        site.slurm.start_daemon("slurmctld", "-D")

    def pause_registry():
        for signal_number, seconds in ((signal.SIGSTOP, 20), (signal.SIGCONT, 0)):
            for index in range(len(site.pool.cluster.config.registry_nodes)):
                site.pool.cluster.signal_node(f"coordinator-{index}", signal_number)
            time.sleep(seconds)

    def restart_autoscaler():
        autoscalers[-1].kill()
        autoscalers[-1].wait()
        autoscalers.append(site.start_autoscaler(0, MAX_JOB_COUNT))

    for inject_fault in (preempt_jobs, restart_slurmctld, restart_autoscaler, pause_registry, preempt_jobs):
        time.sleep(50)
        inject_fault()


def measure_stream(site, seconds, get_cost, directives="", has_faults=False):
    if directives:
        site.script_path.write_text(JOB_SCRIPT.replace("\n", f"\n#SBATCH {directives}\n", 1).replace("\n/", "\nexec /"))
    autoscalers = [site.start_autoscaler(0, MAX_JOB_COUNT)]
    wedge_count = seconds * WEDGE_RATE
    actions = {str(index): f"sleep_for {get_cost(index / WEDGE_RATE)}" for index in range(wedge_count)}
    run = site.pool.client.create_run("stream", site.pool.processor, WEDGE_SIZE, {"actions": actions})
    if has_faults:
        threading.Thread(target=inject_faults, args=(site, autoscalers), daemon=True).start()
    start_time = time.time()
    with run.open_sender() as sender:
        for number in range(wedge_count * WEDGE_SIZE):
            time.sleep(max(start_time + number / WEDGE_SIZE / WEDGE_RATE - time.time(), 0))
            sender.send_frame(number, get_payload(number))
    run.finish()
    assert_results_are_correct(run)
    end_time = time.time()
    wait_until(lambda: not site.slurm.list_jobs(site.prefix, "PENDING,RUNNING"), 600, interval=1)
    print(f"the last job ended {time.time() - end_time:.0f} s after the last result")
    grant_times = [run.get_wedge_history(index).events[0].event_time for index in range(wedge_count)]
    waits = [grant_time - start_time - (index + 0.5) / WEDGE_RATE for index, grant_time in enumerate(grant_times)]
    print(f"wait for the first grant: median {statistics.median(waits):.1f} s, maximum {max(waits):.1f} s")
    print("wedge events:", Counter(kind for index in range(wedge_count) for kind in list_event_kinds(run, index)))
    print("job states:", Counter(job.state for job in site.slurm.list_jobs(site.prefix)))
    for autoscaler in autoscalers:
        for record in map(json.loads, autoscaler.log_path.read_text().splitlines()):
            if record.get("event") != "demand":
                print(record["timestamp"][11:19], record["message"], record.get("job_id", ""), record.get("reason", ""))


def measure_model():
    """Print the reversals and submissions after the first 10 minutes, the utilization, and the 99th percentile wait."""
    loads = {"steady": lambda _: lambda _: 8}
    loads |= {f"period {period} s": lambda _, p=period: create_square_wave(p, 2, 14) for period in (20, 60, 200)}
    loads |= {f"random {mean} s": lambda seed, m=mean: create_random_bursts(seed, m, 2, 14) for mean in (10, 30)}
    for margin, delay, (name, create_load) in itertools.product((1.0, 1.2, 1.5), (15, 60, 300), loads.items()):
        policy.SCALE_DOWN_MARGIN, rows = margin, []
        for seed in range(3):
            model = Model(policy.Limits(0, 200, delay), seed, queue_delay=20)
            model.advance_time(3600, 5, create_load(seed))
            submission_count = sum(change_time > 600 and sign > 0 for change_time, sign in model.changes)
            wait = statistics.quantiles(model.latencies[len(model.latencies) // 6 :], n=100)[-1]
            utilization = model.lease_seconds / model.allocated_slot_seconds
            rows.append((model.count_reversals(600), submission_count, utilization, wait))
        print(margin, delay, name, *(f"{statistics.mean(column):.2f}" for column in zip(*rows, strict=True)), sep="\t")


SCENARIOS = {
    "start": measure_start,
    "bursts": lambda site: measure_stream(site, 900, create_square_wave(60, 1, 7)),
    "time-limit": lambda site: measure_stream(site, 360, lambda _: 4, "--time=2"),
    "time-limit-drain": lambda site: measure_stream(site, 360, lambda _: 4, "--time=2 --signal=B:URG@40"),
    "faults": lambda site: measure_stream(site, 360, lambda _: 4, has_faults=True),
}

if __name__ == "__main__":
    if sys.argv[1:] == ["model"]:
        measure_model()
    elif len(sys.argv) == 2 and sys.argv[1] in SCENARIOS:
        with create_site() as site:
            SCENARIOS[sys.argv[1]](site)
    else:
        sys.exit(__doc__)
