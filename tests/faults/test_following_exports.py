"""A following export ends only when every saved record is in its files, or no receiver can return with it."""

import contextlib
import signal
import subprocess

import h5py
import pytest

import wedgeline
from tests.integration.test_export_frames import SERIES, check_master, create_run, send_frames
from tests.support import WEDGELINE_COMMAND, wait_until
from wedgeline.archive import export
from wedgeline.archive.jobs import Slot
from wedgeline.archive.losses import OUTAGE_MESSAGE, LostRecords
from wedgeline.formats.stream_v2 import parse_image


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(receiver_count=2)


@contextlib.contextmanager
def run_follower(cluster, log_path, *arguments):
    command = [*WEDGELINE_COMMAND, "export", *arguments, "--follow", "--allow-incomplete"]
    with (
        log_path.open("w") as log,
        subprocess.Popen([*command, "--cluster", cluster.config_path], stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.kill()


def stop_receivers(cluster, client, run):
    for name in ("receiver-0", "receiver-1"):
        cluster.signal_node(name, signal.SIGKILL)
    wait_until(lambda: len(LostRecords(client, run.info.run_id).frames) == 10)


def test_followers_of_a_finished_run_wait_for_its_receivers(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client, contextlib.ExitStack() as stack:
        run, bare_run = create_run(client), create_run(client, attachments={})
        for _ in range(3):
            lease = client.claim_wedge(run.processor, timeout=60, lease_duration=600)
            lease.commit(b"%d;" % lease.wedge_index)
        stop_receivers(cluster, client, run)
        followers = {
            (log_path := tmp_path / f"{name}.log"): stack.enter_context(
                run_follower(cluster, log_path, kind, each.name, tmp_path / name, *options)
            )
            for name, kind, each, *options in (
                ("results", "results", run),
                ("frames", "frames", run, "--jobs", "1"),
                ("bare", "frames", bare_run, "--jobs", "1"),
            )
        }
        wait_until(
            lambda: all(
                OUTAGE_MESSAGE in path.read_text() or each.poll() is not None for path, each in followers.items()
            ),
            timeout=180,
        )
        cluster.start()
        assert [process.wait(180) for process in followers.values()] == [0, 0, 0]
    assert (tmp_path / "results").read_bytes() == b"0;1;2;"
    for name in ("frames", "bare"):
        check_master(tmp_path / name)
    for path in tmp_path.glob("frames/*_data_*.h5"):
        with h5py.File(path) as file:
            assert (file["/entry/instrument/detector/pixel_mask"][()] == SERIES.pixel_mask).all()


def test_frame_that_fills_a_gap_after_the_last_job_is_exported(client, tmp_path, monkeypatch):
    class LateSlot(Slot):
        def iter_outcomes(self):
            send_frames(run, late_frames)
            late_frames.clear()
            return super().iter_outcomes()

    run, late_frames = create_run(client, [0, 1, *range(3, 10)]), [2]
    monkeypatch.setattr(export, "Slot", LateSlot)  # Only in this process, which writes the master file.
    report = export.export_frames(client, run.name, tmp_path, follow=True, allow_incomplete=True, job_count=1)
    assert (report.gaps, report.unexported_frames) == ([], [])
    check_master(tmp_path)


def test_corrupt_frame_that_the_cluster_has_lost_is_masked_and_listed(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_run(client)
        export.export_frames(client, run.name, tmp_path, job_count=1)
        path = tmp_path / f"{run.name}_data_000000.h5"
        data = bytearray(path.read_bytes())
        data[data.index(parse_image(SERIES.encode_image(2)).get_channel("threshold_1").chunk) + 40] ^= 1
        path.write_bytes(data)
        stop_receivers(cluster, client, run)
        report = export.export_frames(client, run.name, tmp_path, allow_incomplete=True, job_count=1)
    assert [(gap.first_frame, gap.last_frame) for gap in report.gaps] == [(2, 2)]
    check_master(tmp_path, masked_frames=[2])
