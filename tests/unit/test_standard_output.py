"""A result on the standard output is a write-only pipe, for root and for any other user."""

import multiprocessing
import os
import shlex
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from tests.unit.test_program_run import create_wedge
from wedgeline.worker.command import CommandError, create_command_processor

NOBODY_ID = 65534
USER_IDS = [0, NOBODY_ID] if os.geteuid() == 0 else [os.geteuid()]
pytestmark = pytest.mark.timeout(60)


def run_as_user(user_id, directory, command, traces_signals):
    create_command_processor("true", None, directory)(create_wedge())  # Another user may be unable to import.
    processor = create_command_processor(command, None, directory, None, traces_signals)
    os.chdir(directory)
    os.setuid(user_id)
    return processor(create_wedge())


@pytest.fixture(params=USER_IDS, ids="user {}".format)
def run_script(request):
    """Return a function that runs a shell script in a worker process of one user, who cannot enter `tmp_path`."""
    with (
        tempfile.TemporaryDirectory(dir="/tmp") as name,
        ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor,
    ):
        os.chown(name, request.param, -1)
        yield lambda script, traces_signals=True: executor.submit(
            run_as_user, request.param, Path(name), shlex.join(["sh", "-c", script]), traces_signals
        ).result()


@pytest.mark.parametrize(
    "script",
    [
        "echo first; echo last > /dev/stdout",
        "for line in first last; do echo $line | dd status=none of=/dev/stdout; done",
        "exec 3> /dev/stdout; echo first; echo last >&3",
        "echo first; truncate -s 0 /dev/stdout; echo last",
        "echo first; read line < /dev/stdout; echo last > /dev/stdout",
    ],
    ids=["redirection", "O_TRUNC", "two descriptors", "ftruncate", "read"],
)
def test_written_bytes_cannot_change(run_script, script):
    assert run_script(script) == b"first\nlast\n"


@pytest.mark.parametrize("traces_signals", [True, False])
@pytest.mark.parametrize(
    ("script", "cause"),
    [
        ("echo b; echo a; sort -o /dev/stdout /dev/stdout", "Permission denied"),
        ("echo first; exec 3<> /dev/stdout", "Permission denied"),
        ("printf ab; printf c | dd status=none of=/dev/stdout seek=1", "Illegal seek"),
    ],
)
def test_program_that_reads_or_seeks_fails_with_advice(run_script, script, cause, traces_signals):
    with pytest.raises(CommandError, match=f"(?s){cause}.*write the result to {{output}}"):
        run_script(script, traces_signals)


def test_hdf5_on_the_standard_output_fails_at_once(tmp_path):
    source = "import h5py; h5py.File('/dev/stdout', 'w')['hits'] = [7]"
    with pytest.raises(CommandError, match=r"write the result to \{output\}"):
        create_command_processor(shlex.join([sys.executable, "-c", source]), None, tmp_path)(create_wedge())


def test_program_with_an_output_file_keeps_the_capabilities_of_the_worker(tmp_path):
    command = "sh -c 'grep ^CapEff /proc/self/status > {output}'"
    result = create_command_processor(command, None, tmp_path)(create_wedge())
    assert result.startswith(b"CapEff") and result in Path("/proc/self/status").read_bytes()
