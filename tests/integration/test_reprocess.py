"""`run reprocess` over the hits only, and with a corrected geometry."""

import secrets

import h5py
import msgspec
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from wedgeline.protocol import control
from wedgeline.synthetic.stream_v2 import SyntheticSeries

SHAPE = (16, 24)
SERIES = SyntheticSeries(10, SHAPE)
GEOMETRY = wedgeline.Geometry(
    wavelength=1.3, distance=0.08, pixel_size=75e-6, sensor_thickness=320e-6, beam_center=(12, 8)
)


def create_run(client, is_from_detector=False):
    name = f"source-{secrets.token_hex(4)}"
    if is_from_detector:
        run = client.create_run(name, name, 4, attachments={"start.cbor": SERIES.encode_start()})
    else:
        run = client.create_run(name, name, 4, image_format=wedgeline.ImageFormat(SHAPE, "uint16", geometry=GEOMETRY))
    with run.open_sender() as sender:
        sender.send_frames(0, map(SERIES.encode_image, range(10)))
    run.finish()
    return run


def commit_wedges(client, run, hit_frames, incomplete_wedges=()):
    """Return the frame numbers of each grant."""
    frame_lists = []
    while not run.get_status().is_drained:
        lease = client.claim_wedge(run.processor, timeout=60)
        frame_lists.append(list(lease.frame_numbers))
        hits = set(lease.frame_numbers) & set(hit_frames)
        lease.commit(b"", hit_frames=hits, is_complete=lease.wedge_index not in incomplete_wedges)
    return frame_lists


def test_hits_only_processes_exactly_the_hits_in_any_wedge_size_and_generation(client, shared_cluster):
    source = create_run(client)
    commit_wedges(client, source, [0, 2, 9])
    options = "--hits-only", "--wedge-size", 3
    output = run_cli("run", "reprocess", source.name, f"{source.name}-b", *options, cluster=shared_cluster)
    assert ("it excludes 7 frames" in output.stdout, output.stderr) == (True, "")
    second = client.get_run(f"{source.name}-b")
    assert commit_wedges(client, second, [2, 9]) == [[0, 2], [9]]
    assert second.wait_until_complete(60).watermark == 4
    assert commit_wedges(client, second.reprocess(f"{source.name}-c", hits_only=True), []) == [[2], [9]]
    assert commit_wedges(client, second.reprocess(f"{source.name}-d", wedge_size=10), []) == [list(range(10))]


def test_hits_only_keeps_every_frame_that_no_complete_result_classified(client):
    source = create_run(client)
    with pytest.raises(wedgeline.PreconditionError, match="no complete result with hit_frames"):
        source.reprocess(f"{source.name}-b", hits_only=True)
    source.exclude_frames([3], "it crashes the processor")
    commit_wedges(client, source, [0, 5], incomplete_wedges=[1])
    with pytest.warns(UserWarning, match="only 2 wedges"):
        second = source.reprocess(f"{source.name}-b", hits_only=True, keeps_exclusions=False)
    assert commit_wedges(client, second, []) == [[0, 3], [4, 5, 6, 7]]


@pytest.mark.parametrize("is_from_detector", [False, True])
@pytest.mark.parametrize("uses_command_line", [False, True])
def test_corrected_geometry_reaches_programs_and_exports(
    client, shared_cluster, tmp_path, is_from_detector, uses_command_line
):
    source = create_run(client, is_from_detector)
    name = f"{source.name}-b"
    corrected = msgspec.structs.replace(GEOMETRY, distance=0.066, beam_center=(-3.0, 9.5), wavelength=0.98, modules=())
    if uses_command_line:
        options = "--distance", 0.066, "--beam-center", "-3,9.5", "--wavelength", 0.98
        assert run_cli("run", "reprocess", source.name, name, *options, cluster=shared_cluster).stderr == ""
    else:
        source.reprocess(name, geometry=corrected)
    assert is_from_detector or client.get_run(name).image_format.geometry == corrected
    options = "--processor", "none", "--command", "cat {geometry}", "--scratch", tmp_path, "--try", f"{name}:0"
    lines = run_cli("worker", *options, cluster=shared_cluster).stdout.splitlines()
    values = dict(line.split(" = ") for line in lines if line)
    assert (values["clen"], values["wavelength"]) == ("0.066 m", "0.98 A")
    assert [float(values[f"panel0/corner_{axis}"]) for axis in "xy"] == pytest.approx([-3, 9.5])
    for run_name in (source.name, name):
        output = run_cli("export", "frames", run_name, tmp_path, "--jobs", 1, cluster=shared_cluster)
        assert "warning" not in output.stdout + output.stderr
    for suffix in ("master", "data_000002"):
        with h5py.File(tmp_path / f"{name}_{suffix}.h5") as file:
            detector, beam = file["/entry/instrument/detector"], file["/entry/instrument/beam"]
            assert [detector[key][()] for key in ("distance", "beam_center_x", "beam_center_y")] == [0.066, -3, 9.5]
            assert beam["incident_wavelength"][()] == 0.98
            if is_from_detector:
                assert beam["incident_energy"][()] == pytest.approx(12651.4, abs=0.1)
                np.testing.assert_array_equal(detector["pixel_mask"], SERIES.pixel_mask)
    with h5py.File(tmp_path / f"{source.name}_master.h5") as file:
        assert file["/entry/instrument/detector/distance"][()] == (0.12 if is_from_detector else 0.08)


def test_invalid_geometry_option_creates_no_run_and_geometry_in_metadata_is_a_warning(client, shared_cluster):
    source = create_run(client)
    arguments = "run", "reprocess", source.name, f"{source.name}-b"
    for options, message in [
        (["--distance", "66"], "distance is 66 meters"),
        (["--distance", "nan"], "distance is nan"),
        (["--wavelength", "0"], "wavelength is 0"),
        (["--beam-center", "12"], "expected X,Y"),
    ]:
        output = run_cli(*arguments, *options, cluster=shared_cluster, expected_status=None)
        assert output.returncode != 0 and message in " ".join(output.stderr.split())
    output = run_cli(*arguments, "--metadata", "detector_distance=0.066", cluster=shared_cluster)
    assert "'detector_distance' does not change the geometry" in output.stderr


def test_new_run_and_its_stages_inherit_only_the_frames_that_an_operator_has_rejected(client, shared_cluster):
    def list_exclusions(run_name):
        gaps = client.get_run(run_name).get_status().excluded_frames
        return [(gap.first_frame, gap.last_frame, gap.reason) for gap in gaps]

    name = f"source-{secrets.token_hex(4)}"
    source = client.create_run(name, name, 4, stages=[wedgeline.Stage("index.1", f"{name}-index")])
    with source.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 7)
        sender.send_frames(8, [b"frame"] * 2)
    source.finish()
    source.exclude_frames([1, 2], "misfire")
    source.exclude_frames([7], "not sent")
    client.get_run(f"{name}.index.1").exclude_frames([4], "ice")
    commit_wedges(client, source, [0, 4, 5])
    commit_wedges(client, client.get_run(f"{name}.index.1"), [])
    with source.open_sender() as sender:
        sender.send_frame(7, b"late")
    output = run_cli("run", "reprocess", name, f"{name}-b", "--exclude", 9, cluster=shared_cluster).stdout
    assert f"excluded from {name}-b: 1-2 (misfire)" in output and f"excluded from {name}-b.index.1: 4 (ice)" in output
    assert commit_wedges(client, client.get_run(f"{name}-b"), range(10)) == [[0, 3], [4, 5, 6, 7], [8]]
    assert commit_wedges(client, client.get_run(f"{name}-b.index.1"), []) == [[0, 3], [5, 6, 7], [8]]
    source.reprocess(f"{name}-c", f"{name}-index")
    client.get_run(f"{name}.index.1").reprocess(f"{name}-d")
    assert list_exclusions(f"{name}-c") == list_exclusions(f"{name}-d") == [(1, 2, "misfire"), (4, 4, "ice")]
    run_cli("run", "reprocess", name, f"{name}-e", "--no-exclusions", cluster=shared_cluster)
    assert list_exclusions(f"{name}-e") == list_exclusions(f"{name}-e.index.1") == []


def test_last_frames_that_were_excluded_as_missing_are_late_and_not_inherited(client):
    name = f"source-{secrets.token_hex(4)}"
    source = client.create_run(name, name, 4, expected_frame_count=4)
    with source.open_sender() as sender:
        sender.send_frames(0, [b"frame"] * 2)
    source.exclude_frames([2, 3], "the sender crashed")
    with source.open_sender() as sender:
        sender.send_frames(2, [b"frame"] * 2)
    source.finish()
    assert (commit_wedges(client, source, []), source.get_status().late_frame_count) == ([[0, 1]], 2)
    assert commit_wedges(client, source.reprocess(f"{name}-b"), []) == [[0, 1, 2, 3]]


def test_new_run_keeps_the_doubt_of_a_paused_source(client):
    source = create_run(client)
    client.registry.call(control.SetPaused(source.info.run_id, True, "it may hold two series"), control.Done)
    assert source.reprocess(f"{source.name}-b").get_status().pause_reason == "it may hold two series"
