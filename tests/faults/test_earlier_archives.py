"""Released frames that only an earlier archive holds, on the cluster of `test_archive`."""

import os

import pytest

from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE, create_run, send_frames, wait_for_release
from tests.faults.test_archive_files import is_on_receiver, stop_archiver
from tests.support import wait_until
from wedgeline.formats.export_layout import MARKER_NAME

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver


@pytest.fixture
def release_run(client, start_archiver):
    def release(run):
        archiver = start_archiver("--release")
        wait_until(lambda: client.get_status().archive)
        filler = client.create_run("filler", None, WEDGE_SIZE)
        send_frames(filler, range(50))
        wait_for_release(client, run)
        wait_until(lambda: not any(is_on_receiver(client, run, number) for number in range(10)))
        filler.delete(force=True)
        return archiver

    return release


def test_hung_earlier_archive_does_not_occupy_the_slots(client, archive, start_archiver, release_run, tmp_path):
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(10))
    stop_archiver(client, release_run(run))
    (archive / MARKER_NAME).unlink()
    os.mkfifo(archive / MARKER_NAME)  # Opening it blocks, as on a hung mount.
    start_archiver("--release", directory=tmp_path / "second")
    wait_until((tmp_path / "second/run/run_master.h5").exists, 180)
    later_run = create_run(client, "later", 10)
    wait_until(lambda: later_run.get_status().is_archived, 180)
    assert not list(tmp_path.glob("second/run/*_data_*.h5")), "a job has read the earlier archive"
    assert run.get_status().lost_frame_count == 0


# Blocks a wedge job that opens a file of the earlier archive. The marker stays readable, so the probe passes.
BLOCKING_HOOK = """
import os, pathlib, sys, threading, traceback

def block_read(event, arguments):
    if event == "open" and str(arguments[0]).startswith({prefix!r}):
        if any(frame.f_code.co_name == "export_wedge" for frame, _ in traceback.walk_stack(sys._getframe())):
            pathlib.Path(__file__).with_name(f"blocked-{{os.getpid()}}").touch()
            threading.Event().wait()

sys.addaudithook(block_read)
"""


@pytest.mark.timeout(420)
@pytest.mark.parametrize(
    "timeout", [pytest.param(20, marks=pytest.mark.xfail(strict=True, reason="a slot is replaced after 60 s")), 180]
)
def test_earlier_archive_that_hangs_during_a_read_frees_the_slot(
    client, archive, start_archiver, release_run, tmp_path, monkeypatch, timeout
):
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(10))
    stop_archiver(client, release_run(run))
    (hook_directory := tmp_path / "hook").mkdir()
    hook = BLOCKING_HOOK.format(prefix=f"{archive}/run/run_data_")
    (hook_directory / "sitecustomize.py").write_text(hook)
    monkeypatch.setenv("PYTHONPATH", str(hook_directory), prepend=os.pathsep)
    start_archiver("--release", directory=tmp_path / "second")
    wait_until(lambda: len(list(hook_directory.glob("blocked-*"))) == 2, 120)  # Both slots.
    later_run = create_run(client, "later", 10)
    wait_until(lambda: later_run.get_status().is_archived, timeout)
