"""Released frames that only an earlier archive holds, on the cluster of `test_archive`."""

import os
import shutil
import subprocess

import h5py
import pytest

from tests.faults import test_archive
from tests.faults.test_archive import (
    WEDGE_SIZE,
    create_frame,
    create_run,
    restore_frames,
    send_frames,
    try_deletion,
    wait_for_release,
)
from tests.faults.test_archive_files import is_on_receiver, stop_archiver
from tests.support import wait_until
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.master_file import read_frame_lists
from wedgeline.formats.result_file import read_index
from wedgeline.protocol import control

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


def leave_archive(client, archiver, archive):
    """A stop between a manifest and its master file would leave that outdated, which rightly blocks a deletion."""
    stop_archiver(client, archiver)
    RunDirectory.open(archive / "run", "run").regenerate_derived_files()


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


# Blocks any job that opens a file of the earlier archive. The marker stays readable.
BLOCKING_HOOK = """
import pathlib, sys, threading, traceback

def block_read(event, arguments):
    if event == "open" and str(arguments[0]).startswith({prefix!r}):
        if any(frame.f_code.co_name == "_run_job" for frame, _ in traceback.walk_stack(sys._getframe())):
            pathlib.Path(__file__).with_name("blocked").touch()
            threading.Event().wait()

sys.addaudithook(block_read)
"""


@pytest.mark.parametrize("is_merged", [False, True])
def test_no_job_reads_an_earlier_archive(
    client, archive, start_archiver, release_run, tmp_path, monkeypatch, is_merged
):
    run = client.create_run("run", None, WEDGE_SIZE)
    send_frames(run, range(12))
    leave_archive(client, release_run(run), archive)
    (hook_directory := tmp_path / "hook").mkdir()
    (hook_directory / "sitecustomize.py").write_text(BLOCKING_HOOK.format(prefix=f"{archive}/"))
    monkeypatch.setenv("PYTHONPATH", str(hook_directory), prepend=os.pathsep)
    send_frames(run, range(12, 20))
    run.finish()
    start_archiver("--release", directory=tmp_path / "second")
    wait_until(lambda: run.get_status().is_archived)
    assert not (hook_directory / "blocked").exists()
    assert restore_frames(tmp_path / "second/run") == list(range(12, 20))
    with h5py.File(tmp_path / "second/run/run_master.h5") as file:
        assert file["/entry/frames/gaps"][()].tolist() == [
            (0, 11, b"only in an earlier archive, at %b/run" % bytes(archive))
        ]
    assert [frame.payload for frame in run.iter_frames(range(20))] == list(map(create_frame, range(20)))
    if is_merged:
        subprocess.run(["cp", "-af", f"{archive}/run/.", tmp_path / "second/run"], check=True)
        shutil.rmtree(archive)
        wait_until(lambda: restore_frames(tmp_path / "second/run") == list(range(20)) and try_deletion(run))
        assert len(read_frame_lists(tmp_path / "second/run/run_master.h5").exported_frames) == 20
    else:
        run.delete()


def test_released_results_stay_in_the_earlier_archive(client, archive, start_archiver, tmp_path):
    def count_released_objects():
        archived = client.registry.call(control.GetArchivedObjects(run.info.run_id), control.ArchivedObjects)
        return sum(len(records.decode_numbers()) for records in archived.objects)

    run = client.create_run("run", "processor", WEDGE_SIZE, attachments={"geometry": b"geometry"})
    send_frames(run, [0])
    run.finish()
    client.claim_wedge("processor", timeout=60, lease_duration=600).commit(bytes(60_000_000))
    archiver = start_archiver("--release")
    wait_until(lambda: count_released_objects() == 2)
    leave_archive(client, archiver, archive)
    start_archiver(directory=tmp_path / "second")
    index = wait_until(lambda: read_index(tmp_path / "second/run/run_results.bin"))
    assert (index.results, index.lost_wedges, index.earlier_wedges) == ([], [], [(0, 0)])
    wait_until(lambda: run.get_status().is_archived)
    assert run.get_result(0).payload == bytes(60_000_000)
    run.delete()
