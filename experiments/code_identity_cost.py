"""Measures what the digests and the trace of a slot cost one wedge. See journal/decisions/code-identity.md.

Usage: python -m experiments.code_identity_cost
"""

import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import wedgeline
from wedgeline.cluster.local import LocalCluster

REPEAT_COUNT = 3
WEDGE_SIZE = 100
PROCESSOR_SOURCE = """
def process(wedge):
    wedge.processed_frames.update(frame.number for frame in wedge.iter_frames())
    return b"result"
"""
PROGRAM_SOURCE = """
import sys
for index in range(int(sys.argv[1])):
    __import__(f"module_{index}")
first_frame = int(sys.argv[2])
with open(sys.argv[3], "w") as report:
    report.write('{"processed_frames": %s}' % list(range(first_frame, first_frame + 100)))
"""
MODULE_SOURCE = "".join(f"def compute_{index}(value):\n    return value + {index}\n" for index in range(200))


def format_command(module_count):
    return ["--command", f"{sys.executable} program.py {module_count} {{first_frame}} {{report}}"]


# The number of wedges, the options of the worker, and each further option that switches a mechanism off.
CASES = {
    "function": (300, [], ["--no-hash-code", "--no-trace-signals"]),
    "program with 5 modules": (30, format_command(5), ["--no-hash-code"]),
    "program with 500 modules": (10, format_command(500), ["--no-hash-code"]),
}


def measure_worker(cluster, client, directory, wedge_count, options):
    """Return the CPU time of the worker and its descendants for one wedge, in milliseconds, its start included."""
    run = client.create_run(f"run-{time.monotonic_ns()}", "processor:process", WEDGE_SIZE)
    with run.open_sender() as sender:
        sender.send_frames(0, (os.urandom(5000) for _ in range(wedge_count * WEDGE_SIZE)))
    run.finish()
    command = [sys.executable, "-m", "wedgeline", "worker", "--processor", "processor:process", "--exit-when-idle"]
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run(
        [*command, "--cluster", cluster.config_path, *options], cwd=directory, capture_output=True, check=True
    )
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    assert run.get_status().completed_wedge_count == wedge_count
    run.delete(force=True)
    return 1000 * (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime) / wedge_count


def main():
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    with tempfile.TemporaryDirectory() as name, LocalCluster.create(Path(name) / "cluster", 2) as cluster:
        directory = Path(name)
        (directory / "processor.py").write_text(PROCESSOR_SOURCE)
        (directory / "program.py").write_text(PROGRAM_SOURCE)
        for index in range(500):
            (directory / f"module_{index}.py").write_text(MODULE_SOURCE)
        with wedgeline.connect(cluster.config_path) as client:
            for case, (wedge_count, options, switches) in CASES.items():
                times = {switch: [] for switch in ["default", *switches]}
                for repeat in range(REPEAT_COUNT + 1):
                    for switch, values in times.items():
                        all_options = options if switch == "default" else [*options, switch]
                        milliseconds = measure_worker(cluster, client, directory, wedge_count, all_options)
                        values += [f"{milliseconds:.1f}"] if repeat else []  # The first round writes the bytecode.
                for switch, values in times.items():
                    print(f"{case}, {switch}: {', '.join(values)} ms", flush=True)


if __name__ == "__main__":
    main()
