import contextlib
import json
import os
import random
import resource
import signal
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import nxmx
import pytest

import wedgeline
from tests.support import WEDGELINE_COMMAND, run_cli, wait_until
from tests.support.export_slots import create_slot
from tests.support.placement import pin_placement
from wedgeline.archive import wedge_store
from wedgeline.archive.export import export_frames
from wedgeline.errors import StorageError
from wedgeline.formats.stream_v2 import parse_image
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol.gaps import get_gap_frames
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SERIES = SyntheticSeries(10, (48, 64), hit_rate=0.5, channels=("threshold_1", "threshold_2"))
MASK_VALUE = 65535


def send_frames(run, frame_numbers, get_payload=SERIES.encode_image):
    with run.open_sender() as sender:
        for number in frame_numbers:
            sender.send_frame(number, get_payload(number))


def create_run(client, frame_numbers=range(10), frame_count=10, get_payload=SERIES.encode_image, **options):
    """`frame_count=None` leaves the run open."""
    name = f"frames-{uuid.uuid4().hex}"
    defaults = {"name": name, "processor": name, "wedge_size": 4, "attachments": {"start.cbor": SERIES.encode_start()}}
    run = client.create_run(**defaults | options)
    send_frames(run, frame_numbers, get_payload)
    if frame_count is not None:
        run.finish(frame_count)
    return run


def export_run(cluster, run, directory, *options, expected_status=0):
    """Return the JSON report, or the error message."""
    arguments = ("export", "frames", run.name, directory, "--json", "--jobs", 2, *options)
    process = run_cli(*arguments, cluster=cluster, expected_status=expected_status)
    return json.loads(process.stdout) if process.stdout else process.stderr


@pytest.fixture
def export(shared_cluster, tmp_path):
    return lambda run, *options, **keywords: export_run(shared_cluster, run, tmp_path, *options, **keywords)


def restore_frames(directory):
    return dict(frame for path in directory.glob("*_data_*.h5") for frame in iter_intact_frames(path))


def is_settled(status):
    """With two of three receivers down, tell whether the registry has noticed both."""
    return status.under_replicated_frame_count + status.lost_frame_count == status.saved_frame_count


def check_master(directory, frame_count=10, masked_frames=()):
    (path,) = directory.glob("*_master.h5")
    with h5py.File(path) as file:
        for channel_index, dataset in enumerate([file["/entry/data/data"], file["/entry/channels/channel_1"]]):
            assert dataset.shape == (frame_count, *SERIES.shape)
            for number in range(frame_count):
                expected = MASK_VALUE if number in masked_frames else SERIES.compute_image(number, channel_index)
                assert (dataset[number] == expected).all(), number
        gaps = file["/entry/frames/gaps"][()]
    assert [number for first, last, _ in gaps for number in range(first, last + 1)] == sorted(masked_frames)


def test_export_is_lossless_and_permits_deletion(client, export, tmp_path):
    run = create_run(client, metadata={"sample": "lysozyme"})
    with pytest.raises(wedgeline.WedgelineError, match="no verified export"):
        run.delete()
    report = export(run)
    assert (report["written_wedge_count"], report["verified_frame_count"], report["gaps"]) == (3, 10, [])
    run.delete()
    moved_directory = tmp_path.rename(tmp_path.with_name(f"{tmp_path.name} moved 100%"))
    check_master(moved_directory)
    assert restore_frames(moved_directory) == {number: SERIES.encode_image(number) for number in range(10)}
    assert (moved_directory / f"{run.name}_attachments" / "start.cbor").read_bytes() == SERIES.encode_start()
    assert json.loads((moved_directory / f"{run.name}_run.json").read_text())["metadata"] == {"sample": "lysozyme"}


def test_nxmx_package_reads_the_master_file(client, export):
    start = SERIES.encode_start(beam_center_x=10.0, beam_center_y=30.0)
    report = export(create_run(client, attachments={"start.cbor": start}))
    with h5py.File(report["master_file"]) as file:
        (entry,) = nxmx.NXmx(file).entries
        (detector,), (beam,) = entry.instruments[0].detectors, entry.instruments[0].beams
        assert entry.data[0][entry.data[0].signal].shape == (10, 48, 64)
        assert entry.samples[0].depends_on is None
        assert entry.start_time == SERIES.date
        assert beam.incident_wavelength.to("angstrom").magnitude == 1.0
        assert (detector.sensor_material, detector.bit_depth_readout) == ("Si", 16)
        assert detector.sensor_thickness.to("mm").magnitude == pytest.approx(0.45)
        assert np.array_equal(detector.pixel_mask[()], SERIES.pixel_mask)
        fast, slow = detector.modules[0].fast_pixel_direction, detector.modules[0].slow_pixel_direction
        corner = nxmx.get_cumulative_transformation(nxmx.get_dependency_chain(fast.depends_on))[0, :3, 3]
        assert corner + 0.075 * (10 * fast.vector + 30 * slow.vector) == pytest.approx([0, 0, 120])


def test_run_without_a_start_message_is_exported_with_a_warning(client, export, tmp_path):
    assert "incident_wavelength" in export(create_run(client, attachments={}))["missing_start_fields"]
    check_master(tmp_path)


def test_opaque_frames_are_exported_losslessly(client, export, tmp_path):
    generator = random.Random(0)
    frames = dict(enumerate(generator.randbytes(size) for size in (1, 3_000_000, 17, 20_000, 2_000_000)))
    run = create_run(client, frames, len(frames), frames.get)
    assert not export(run)["has_images"]
    assert restore_frames(tmp_path) == frames
    assert run.get_status().is_exported


def test_frames_of_another_format_are_masked_listed_and_kept(client, export, tmp_path):
    other_series = SyntheticSeries(10, (16, 16))
    frames = {number: (other_series if number >= 8 else SERIES).encode_image(number) for number in range(10)}
    frames[1] = b"opaque"
    assert export(create_run(client, get_payload=frames.get))["other_format_frames"] == [[1, 1], [8, 9]]
    check_master(tmp_path, masked_frames=[1, 8, 9])
    assert restore_frames(tmp_path) == frames


@pytest.mark.parametrize("frame_count", [0, 1, 4])
def test_short_run_is_exported(client, export, tmp_path, frame_count):
    assert export(create_run(client, range(frame_count), frame_count))["frame_count"] == frame_count
    assert len(restore_frames(tmp_path)) == frame_count


def test_gaps_are_masked_and_listed_until_they_are_filled(client, export, tmp_path):
    run = create_run(client, [0, 1, 3, 8, 9])
    assert "frames 2, 4-7 are missing" in export(run, expected_status=1)
    assert list(tmp_path.iterdir()) == []
    report = export(run, "--allow-incomplete", expected_status=3)
    assert [(gap["first_frame"], gap["last_frame"]) for gap in report["gaps"]] == [(2, 2), (4, 7)]
    check_master(tmp_path, masked_frames=[2, 4, 5, 6, 7])
    assert run.get_status().is_exported
    send_frames(run, [2, 4, 5, 6, 7])
    assert not run.get_status().is_exported
    assert export(run)["written_wedge_count"] == 2
    check_master(tmp_path)
    assert run.get_status().is_exported


def test_excluded_frames_are_listed_and_kept_if_they_are_saved(client, export, tmp_path):
    run = create_run(client, range(9))
    run.exclude_frames([8, 9], "bad shots")
    with h5py.File(export(run)["master_file"]) as file:
        assert file["/entry/frames/excluded"][()].tolist() == [(8, 9, b"bad shots")]
    check_master(tmp_path, masked_frames=[9])


def test_open_run_is_exported_again_after_it_has_finished(client, export, tmp_path):
    run = create_run(client, range(5), None)
    assert "not finished" in export(run, expected_status=1)
    export(run, "--allow-incomplete")
    check_master(tmp_path, 5)
    send_frames(run, [5])
    run.finish()
    assert export(run)["written_wedge_count"] == 1
    check_master(tmp_path, 6)


def test_resume_rewrites_only_damaged_and_absent_files(client, export, tmp_path):
    run = create_run(client, range(16), 16)
    export(run)
    assert export(run)["written_wedge_count"] == 0
    paths = sorted(tmp_path.glob("*_data_*.h5"))
    data = bytearray(paths[0].read_bytes())
    data[data.index(parse_image(SERIES.encode_image(2)).get_channel("threshold_2").chunk) + 40] ^= 1
    paths[0].write_bytes(data)
    os.truncate(paths[1], 3000)
    paths[2].unlink()
    assert export(run)["written_wedge_count"] == 3
    check_master(tmp_path, 16)


def test_partitions_share_one_directory(client, export, tmp_path):
    run = create_run(client)
    assert export(run, "--partition", "1/3")["unexported_frames"] == [[0, 3], [8, 9]]
    check_master(tmp_path, masked_frames=[0, 1, 2, 3, 8, 9])
    assert not run.get_status().is_exported
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(lambda text: export(run, "--partition", text), ["0/3", "2/3", "0/2"]))
    assert sum(report["written_wedge_count"] for report in reports) == 2
    check_master(tmp_path)
    assert run.get_status().is_exported


def test_follow_exports_wedges_while_the_run_is_open(client, export, tmp_path):
    run = create_run(client, range(5), None)
    with ThreadPoolExecutor() as executor:
        following = executor.submit(export, run, "--follow")
        try:
            wait_until((tmp_path / f"{run.name}_master.h5").exists)
            check_master(tmp_path, 5, masked_frames=[4])
            send_frames(run, range(5, 10))
        finally:
            run.finish()
        assert following.result()["written_wedge_count"] == 3
    check_master(tmp_path)
    assert run.get_status().is_exported


def test_follow_reports_gaps_and_keeps_the_whole_wedges(client, export, tmp_path):
    run = create_run(client, [0, 1, 2, 3, 4, 8, 9])
    assert "frames 5-7 are missing" in export(run, "--follow", expected_status=1)
    check_master(tmp_path, masked_frames=[4, 5, 6, 7])
    assert not run.get_status().is_exported


def test_follow_waits_out_an_outage_of_receivers(create_cluster, tmp_path):
    cluster = create_cluster(cluster_settings={"repair_delay": "1h"})
    frames = {number: random.Random(number).randbytes(600_000) for number in range(12)}  # One stripe each.
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor() as executor:
        with pin_placement():
            run = create_run(client, frames, None, frames.get, wedge_size=1, attachments={})
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
        status = wait_until(lambda: (status := run.get_status()).lost_frames and is_settled(status) and status)
        following = executor.submit(export_frames, client, run.name, tmp_path, follow=True, job_count=1)
        try:
            readable_count = len(frames) - status.lost_frame_count
            wait_until(lambda: following.done() or len(list(tmp_path.glob("*_data_*.h5"))) >= readable_count)
            cluster.start()
            wait_until(lambda: not run.get_status().lost_frames)
        finally:
            run.finish()
        assert following.result().unexported_frames == []
    assert restore_frames(tmp_path) == frames


def test_reader_of_the_master_file_gets_an_error_for_a_wedge_file_that_it_cannot_open(client, export, tmp_path):
    report = export(create_run(client))
    (path,) = tmp_path.glob("*_data_000001.h5")
    path.unlink()
    with h5py.File(report["master_file"]) as file:
        assert np.array_equal(file["/entry/data/data"][3], SERIES.compute_image(3))
        with pytest.raises(OSError):
            file["/entry/data/data"][4]


def test_export_of_a_deleted_run_with_the_same_name_is_not_replaced(client, export, tmp_path):
    old_run = create_run(client)
    export(old_run)
    old_run.delete()
    new_run = create_run(client, get_payload=lambda number: b"new", name=old_run.name)
    assert "choose another directory" in export(new_run, expected_status=1)
    check_master(tmp_path)
    assert not new_run.get_status().is_exported


def test_files_of_another_program_are_not_replaced(client, export, tmp_path):
    run = create_run(client)
    path = tmp_path / f"{run.name}_data_000001.h5"
    path.write_bytes(b"other data")
    assert "choose another directory" in export(run, expected_status=1)
    assert path.read_bytes() == b"other data"


def test_file_that_reads_back_wrong_is_not_published(client, tmp_path, monkeypatch):
    @contextlib.contextmanager
    def create_corrupt_file(path):
        with create_synced_file(path) as file:
            yield file
        path.write_bytes(path.read_bytes().replace(b"frame 2", b"frame ?"))

    create_synced_file = wedge_store.create_synced_file
    monkeypatch.setattr(wedge_store, "create_synced_file", create_corrupt_file)
    run = create_run(client, get_payload=lambda number: b"frame %d" % number)
    with pytest.raises(StorageError, match="frames 2 of"):
        next(create_slot(client, run, tmp_path).iter_outcomes())
    assert list(tmp_path.rglob("*.h5*")) == []


@pytest.mark.parametrize("has_images", [True, False])
def test_write_error_is_one_line_and_records_nothing(client, shared_cluster, tmp_path, has_images):
    get_payload = (
        SyntheticSeries(10, (512, 512), compression=None).encode_image if has_images else lambda _: bytes(10**6)
    )
    run = create_run(client, range(8), 8, get_payload)
    process = run_cli(
        *("export", "frames", run.name, tmp_path, "--jobs", 1),
        cluster=shared_cluster,
        expected_status=1,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (10**6, 10**6)),
    )
    assert len(process.stderr.splitlines()) == 1 and "File too large" in process.stderr
    assert list(tmp_path.glob("*.h5")) == []
    assert not run.get_status().is_exported


def test_interrupt_while_the_children_start_prints_no_traceback(client, shared_cluster, tmp_path):
    run = create_run(client, range(200), 200, wedge_size=1)
    command = [*WEDGELINE_COMMAND, "export", "frames", run.name, tmp_path, "--cluster", shared_cluster.config_path]

    def has_importing_child():
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.getpgid(int(path.name)) == process.pid and b"spawn_main" in (path / "cmdline").read_bytes():
                    return "msgspec" in (path / "maps").read_text()
        return False

    with subprocess.Popen(
        [*command, "--jobs", "1"],
        stderr=subprocess.PIPE,
        start_new_session=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        wait_until(has_importing_child, interval=0.005)
        os.killpg(process.pid, signal.SIGINT)
        assert process.communicate(timeout=60)[1] == b""
    assert process.returncode == 130


def test_killed_export_leaves_no_process_and_resumes(client, shared_cluster, export, tmp_path):
    run = create_run(client, range(200), 200, wedge_size=1)
    command = [*WEDGELINE_COMMAND, "export", "frames", run.name, tmp_path, "--cluster", shared_cluster.config_path]
    with subprocess.Popen([*command, "--jobs", "2"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        wait_until(lambda: any(tmp_path.glob("*_data_*.h5")), interval=0.005)
        process.kill()
        process.communicate(timeout=60)  # The pipes close only when every child has exited.
    assert export(run)["written_wedge_count"] < 200
    assert restore_frames(tmp_path) == {number: SERIES.encode_image(number) for number in range(200)}
    assert list(tmp_path.glob("*.partial")) == []


def test_lost_frames_are_listed_and_exported_copies_of_them_are_kept(create_cluster, tmp_path):
    cluster = create_cluster(cluster_settings={"repair_delay": "1h"})
    frames = {number: random.Random(number).randbytes(600_000) for number in range(12)}  # One stripe each.

    def get_lost_frames():
        status = run.get_status()
        return is_settled(status) and set(get_gap_frames(status.lost_frames))

    with wedgeline.connect(cluster.config_path) as client:
        with pin_placement():
            run = create_run(client, range(6), 12, frames.get, wedge_size=12, attachments={})
        export_run(cluster, run, tmp_path / "early", "--allow-incomplete", expected_status=3)
        with pin_placement():
            send_frames(run, range(6, 12), frames.get)
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
        lost_frames = wait_until(get_lost_frames)
        assert min(lost_frames) < 6 <= max(lost_frames)
        assert "no reachable copy" in export_run(cluster, run, tmp_path / "late", expected_status=1)
        for name in ("early", "late"):
            export_run(cluster, run, tmp_path / name, "--allow-incomplete", expected_status=3)
    assert restore_frames(tmp_path / "late").keys() == frames.keys() - lost_frames
    assert restore_frames(tmp_path / "early").keys() == frames.keys() - (lost_frames - set(range(6)))
