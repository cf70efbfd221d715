"""Runs in known states, and long-running commands, for the tests of status reporting."""

import contextlib
import json
import secrets
import subprocess
from types import SimpleNamespace

from tests.support import WEDGELINE_COMMAND, run_cli

UNSAFE_TEXT = "<img src=x onerror=alert(1)> [bold red]markup[/x] \x1b[2J\x07"
LONG_LEASE_DURATION = 600


def create_frame(number, size=100):
    return number.to_bytes(4, "little") * (size // 4)


def create_unique_run(client, **options):
    name = f"run-{secrets.token_hex(4)}"
    return client.create_run(name, processor=f"processor-{name}", **{"wedge_size": 10} | options)


def send_frames(run, frame_numbers, size=100):
    with run.open_sender() as sender:
        for number in frame_numbers:
            sender.send_frame(number, create_frame(number, size))


def claim_wedge(client, run, **options):
    return client.claim_wedge(run.processor, timeout=60, lease_duration=LONG_LEASE_DURATION, **options)


def create_mixed_run(client):
    """Wedges 0 and 1 are done, 2 is leased, 3 fails, 4 is ready, 5 has a gap, 6 is ready, 7 fills, 8 and 9 are due."""
    run = create_unique_run(client, expected_frame_count=100)
    send_frames(run, [*range(52), *range(55, 75)])
    leases = [claim_wedge(client, run, worker_id=f"worker-{index}") for index in range(3)]
    leases.append(claim_wedge(client, run, worker_id=UNSAFE_TEXT))
    leases[0].commit(b"first", {"hits": 2})
    leases[1].commit(b"second", {"hits": 3})
    leases[3].release(UNSAFE_TEXT)
    return SimpleNamespace(run=run, name=run.name, leases=leases)


def create_failing_run(client, wedge_count):
    run = create_unique_run(client, wedge_size=1)
    send_frames(run, range(wedge_count))
    for lease in [claim_wedge(client, run) for _ in range(wedge_count)]:
        lease.release(f"ValueError: {'no peaks in this image; ' * 10}")
    return run


def run_json_command(*arguments, **options):
    return json.loads(run_cli(*arguments, "--json", **options).stdout)


@contextlib.contextmanager
def start_command(*arguments, config_path, **options):
    """Yield the process of `wedgeline ARGUMENTS`, and end it afterwards. By default its output is piped."""
    command = [*WEDGELINE_COMMAND, *map(str, arguments), "--cluster", str(config_path)]
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True} | options
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def read_until(stream, text):
    """Return the next line that contains `text`."""
    for line in stream:
        if text in line:
            return line
    raise AssertionError(f"the output ended without {text!r}")
