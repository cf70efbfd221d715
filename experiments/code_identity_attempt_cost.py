"""Measures the CPU time that code identity adds to one attempt. See journal/decisions/code-identity-cost.md.

Usage: python -m experiments.code_identity_attempt_cost

The attempts do nothing, except that those of a Python program write its report. The supervisor's share is the encoding,
decoding and comparison of the digests.
"""

import multiprocessing
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec

from wedgeline.worker.code_identity import CodeTracker
from wedgeline.worker.code_reporter import CodeReporter
from wedgeline.worker.loaded_modules import HOOK_DIRECTORY, REPORT_NAME
from wedgeline.worker.messages import CodeDigest, CommandProcessor, FunctionProcessor
from wedgeline.worker.python_hook.wedgeline_module_recorder import REPORT_VARIABLE

ATTEMPT_COUNT = 500
START_COUNT = 40
SHELL_COMMAND = (
    "sh -c 'cd {scratch} && dials.stills_process {input} $PWD/stills.phil mp.nproc=1 output.composite_output=True "
    "output.logging_dir=. > stills.log && tar -cf {output} *.refl *.expt'"
)
PROGRAM_COMMAND = "python program.py {input_list} {output} {report}"
PROGRAM_SOURCE = "import sys\nfor index in range(int(sys.argv[1])):\n    __import__(f'module_{index}')\n"


def list_cases(directory):
    """Return the settings, the number of modules and the number of runs, which alternate, of each case."""
    dependencies = (str(directory / "calibration"),)
    return {
        "function with 5 modules": (FunctionProcessor("own:process"), 5, 1),
        "function with 500 modules": (FunctionProcessor("own:process"), 500, 1),
        "function with a dependency of 20 files": (FunctionProcessor("own:process", dependencies=dependencies), 5, 1),
        "command with 2 files": (CommandProcessor("indexamajig -i {input_list} -g a.geom -p a.cell -j 1"), 0, 1),
        "command with {run}, 2 runs": (CommandProcessor("indexamajig -i {input_list} -g {run}.geom -p a.cell"), 0, 2),
        "shell command": (CommandProcessor(SHELL_COMMAND), 0, 1),
        "Python program with 5 modules": (CommandProcessor(PROGRAM_COMMAND), 5, 1),
        "Python program with 500 modules": (CommandProcessor(PROGRAM_COMMAND), 500, 1),
    }


def measure_attempts(settings, module_count, run_count):
    """Return the median CPU time of an attempt in the slot's process and in the supervisor, in microseconds."""
    report_path, report = Path("scratch", REPORT_NAME).resolve(), b""
    tracker, reporter = CodeTracker(settings, report_path.parent), CodeReporter()
    if isinstance(settings, FunctionProcessor):
        sys.path.insert(0, os.getcwd())
        for index in range(module_count):
            __import__(f"module_{index}")
    elif module_count:
        subprocess.run([sys.executable, "program.py", str(module_count)], check=True)
        report = report_path.read_bytes()
    tracker.finish_import()
    decoder, slot_times, supervisor_times = msgspec.msgpack.Decoder(dict[str, CodeDigest]), [], []

    def write_report():
        start_time = time.thread_time()
        if report:
            report_path.write_bytes(report)
        return time.thread_time() - start_time

    for index in range(ATTEMPT_COUNT):
        run_name, start_time = f"run-{index % run_count}", time.thread_time()
        program_time, digests = tracker.track_attempt(run_name, write_report)
        slot_times.append((end_time := time.thread_time()) - start_time - program_time)
        unreported = reporter.select_unreported(run_name, decoder.decode(msgspec.msgpack.encode(digests)))
        reporter.record_acceptance(run_name, unreported)
        reporter.list_conflicts()
        supervisor_times.append(time.thread_time() - end_time)
    return 1e6 * statistics.median(slot_times), 1e6 * statistics.median(supervisor_times)


def measure_start(module_count, environment):
    """Return the CPU time of one Python program, in milliseconds."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    subprocess.run([sys.executable, "program.py", str(module_count)], env=os.environ | environment, check=True)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return 1000 * (after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime)


def main():
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    with tempfile.TemporaryDirectory() as name:
        os.chdir(directory := Path(name))
        os.environ["PWD"] = name
        for subdirectory in ("scratch", "calibration"):
            os.mkdir(subdirectory)
        Path("program.py").write_text(PROGRAM_SOURCE)
        paths = ["a.geom", "a.cell", "run-0.geom", "run-1.geom", "stills.phil"]
        paths += [f"calibration/{index}" for index in range(20)] + [f"module_{index}.py" for index in range(500)]
        for path in paths:
            Path(path).write_text(f"PATH = {path!r}\n")
        for case, arguments in list_cases(directory).items():
            with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
                slot_time, supervisor_time = executor.submit(measure_attempts, *arguments).result()
            print(f"{case}: {slot_time:.0f} us in the slot, {supervisor_time:.0f} us in the supervisor", flush=True)
        hook = {"PYTHONPATH": HOOK_DIRECTORY, REPORT_VARIABLE: str(directory / "report")}
        for module_count in (5, 500):
            pairs = [(measure_start(module_count, {}), measure_start(module_count, hook)) for _ in range(START_COUNT)]
            plain_time, hook_time = map(statistics.median, zip(*pairs, strict=True))
            print(f"start of Python with {module_count} modules: {plain_time:.1f} ms, {hook_time:.1f} ms with the hook")


if __name__ == "__main__":
    main()
