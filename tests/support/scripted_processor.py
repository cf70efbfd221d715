"""A processor whose behaviour is set by the run's metadata and the worker's environment.

`WorkerPool` copies this file under a unique name into the working directory of its workers.
"""

import asyncio
import ctypes
import inspect
import multiprocessing
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

__version__ = os.environ.get("PROCESSOR_VERSION")


def process(wedge):
    """Perform the action for this wedge, then return its frames concatenated."""
    action = os.environ.get("PROCESSOR_ACTION") or wedge.metadata.get("actions", {}).get(str(wedge.wedge_index))
    if action and not Path("fixed").exists():
        name, _, argument = action.partition(" ")
        if (result := globals()[name](wedge, argument)) is not None:
            return result
    wedge.counters["frames"] += len(wedge.frame_numbers)
    return b"".join(frame.payload for frame in wedge.iter_frames())


def raise_error(wedge, message):
    raise ValueError(message or f"bad geometry in wedge {wedge.wedge_index}")


def exit_interpreter(wedge, _):
    raise SystemExit(0)


def exit_process(wedge, _):
    os._exit(7)


def crash_process(wedge, _):
    if os.fork() == 0:
        time.sleep(600)  # A surviving fork must not hide the crash.
    os.kill(os.getpid(), signal.SIGKILL)


def return_text(wedge, _):
    return "text"


def count_fraction(wedge, _):
    wedge.counters["score"] += 0.5


def describe_wedge(wedge, _):
    print("output of the processor")
    frame_numbers = [frame.number for frame in wedge.iter_frames()]
    fields = wedge.run_name, wedge.frame_numbers, frame_numbers, wedge.metadata["sample"], dict(wedge.attachments)
    return bytearray(repr(fields).encode())


def use_process_pool(wedge, _):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        pool.apply_async(time.sleep, (600,))
        assert pool.apply(abs, (-1,)) == 1


def sleep_for(wedge, seconds):
    time.sleep(float(seconds))


def return_large_result_slowly(wedge, _):
    """The wedge is too slow for a batch, and its result is too large to travel inside its commit."""
    time.sleep(0.11)
    return b"".join(frame.payload for frame in wedge.iter_frames()) * 100


def hold_gil(wedge, seconds):
    ctypes.PyDLL(None).sleep(int(seconds))


def wait_until_fixed(wedge, _):
    """Start a program that ignores SIGTERM, record both pids, and wait for the file `fixed`."""
    program = subprocess.Popen(["sh", "-c", "trap '' TERM; exec sleep 600"])
    _record_pids(os.getpid(), program.pid)
    while not Path("fixed").exists():
        time.sleep(0.02)


def read_and_wait_until_fixed(wedge, argument):
    """Needs no supervisor after the wait. A read would, because it starts threads, which wait for their tracer."""
    result = b"".join(frame.payload for frame in wedge.iter_frames())
    wait_until_fixed(wedge, argument)
    return result


def _record_pids(*pids):
    Path(f"pids-{os.getpid()}").write_text(" ".join(map(str, pids)))
    Path(f"pids-{os.getpid()}").rename("pids")


received_signals = []


def truncate_at_signal(wedge, name):
    """The flag outlives the attempt, and the handler does not."""
    previous_handler = signal.signal(signal.Signals[name], lambda number, _: received_signals.append(number))
    _record_pids(os.getpid())
    while not received_signals and not Path("fixed").exists():
        time.sleep(0.02)
    signal.signal(signal.Signals[name], previous_handler)
    return b"partial" if received_signals else None


def truncate_in_event_loop(wedge, _):
    async def wait_for_signal():
        event = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, event.set)
        _record_pids(os.getpid())
        await event.wait()

    asyncio.run(wait_for_signal())
    return b"partial"


def truncate_in_native_handler(wedge, _):
    libc = ctypes.CDLL(None)
    libc.signal(signal.SIGTERM, libc.umask)  # The handler's effect is a umask equal to the signal number.
    _record_pids(os.getpid())
    while f"Umask:\t{signal.SIGTERM:04o}" not in Path("/proc/self/status").read_text():
        time.sleep(0.02)
    return b"partial"


def mark_first_frame(wedge, steps):
    functions = {
        "read_all": lambda: list(wedge.iter_frames()),
        "read_nothing": lambda: None,
        "read_first": lambda: next(wedge.iter_frames()),
        "start_program": lambda: subprocess.run(["true"], check=True),
        "declare": lambda: wedge.processed_frames.update(wedge.frame_numbers),
    }
    for step in steps.split(","):
        functions[step]()
    wedge.hit_frames.add(wedge.frame_numbers[0])
    return b"result"


def mark_no_frame(wedge, _):
    wedge.hit_frames.update([])
    return b"result"


def run_program(wedge, command):
    return subprocess.check_output(shlex.split(command))


def act_once_within_batch(wedge, action):
    """Perform `action` for the first wedge that is neither the first nor among the last two of its batch."""
    job = next(info.frame.f_locals["job"] for info in inspect.stack(0) if info.function == "answer_job")
    is_inner_wedge = wedge.wedge_index in [grant.wedge_index for grant in job.further_grants[:-2]]
    if not is_inner_wedge or Path("acting-wedge").exists():
        return None
    Path("acting-wedge").write_text(str(wedge.wedge_index))
    name, _, argument = action.partition(" ")
    return globals()[name](wedge, argument)
