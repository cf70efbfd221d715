"""`calibrate jungfrau` on stored darks, and workers that convert a raw run with its result."""

import secrets

import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from tests.support.jungfrau import encode_raw_start
from wedgeline.client.dark_runs import calibrate_from_runs
from wedgeline.jungfrau.calibration import decode_calibration
from wedgeline.jungfrau.geometry import create_geometry
from wedgeline.jungfrau.stored_run import get_run_photon_energy
from wedgeline.synthetic.jungfrau import PHOTON_ENERGY, JungfrauModel, JungfrauSettings

MODEL = JungfrauModel(JungfrauSettings(module_count=1, hit_rate=1))
SHAPE = (1, 512, 1024)
PROCESSOR = """
import numpy as np

def process_wedge(wedge):
    image = next(wedge.iter_frames()).to_array()
    return np.where(wedge.find_valid_pixels(image), image, -1000).astype("i2").tobytes()
"""


def store_run(client, images, daq_info=0, module_id=7, is_finished=True):
    """An image of None is a gap."""
    image_format = wedgeline.ImageFormat(SHAPE, images[-1].dtype)
    start = encode_raw_start(image_format, module_ids=[module_id])
    run = client.create_run(f"raw-{secrets.token_hex(4)}", None, 1, attachments={"start.cbor": start})
    with run.open_sender() as sender:
        for number, image in enumerate(images):
            if image is not None:
                sender.send_image(number, image[None], {"daq_info": daq_info})
    if is_finished:
        run.finish()
    return run


def create_darks(stages):
    return [MODEL.compute_dark_image(0, number, stage) for number, stage in enumerate(stages)]


def test_worker_gets_the_known_photon_counts_of_a_raw_run(client, shared_cluster, tmp_path):
    darks = create_darks([0] * 8)
    darks[2], darks[3][8:12] = None, 0xFFFF
    darks[4] = MODEL.compute_raw_image(0, 1)
    runs = [store_run(client, darks), store_run(client, create_darks([0, 1] * 6 + [0, 2] * 6))]
    runs[0].exclude_frames([4], "the shutter was open")
    names, path = [run.name for run in runs], tmp_path / "detector.calibration"
    options = "--gains", *MODEL.write_gain_files(tmp_path), "--output"

    error = run_cli("calibrate", "jungfrau", names[0], *options, path, cluster=shared_cluster, expected_status=2).stderr
    assert "pedestal in gain stage G1 and G2" in error and not path.exists()
    error = run_cli("calibrate", "jungfrau", *names, *options, options[1], expected_status=2).stderr
    assert "exists and is not a calibration file" in error
    output = run_cli("calibrate", "jungfrau", *names, *options, path, cluster=shared_cluster).stdout
    assert "18 in G0, 6 in G1, 6 in G2" in output and "gains-00.bin" in output
    calibration, truth = decode_calibration(path.read_bytes()), MODEL.get_calibration(0)
    assert calibration.module_ids == (7,)
    np.testing.assert_array_equal(calibration.pixel_mask[0] & 511 != 0, truth.bad_pixels)

    raw_image = MODEL.compute_raw_image(0, 5).copy()
    raw_image[100:104] = 0xFFFF
    source, name = store_run(client, [raw_image]), f"counts_{secrets.token_hex(4)}"
    processor = f"{name}:process_wedge"
    arguments = (
        "run",
        "reprocess",
        source.name,
        name,
        "--processor",
        processor,
        "--attach",
        f"jungfrau.calibration={path}",
    )
    assert "photon energy is unknown" in run_cli(*arguments, cluster=shared_cluster, expected_status=2).stderr
    run_cli(*arguments, "--metadata", f"photon_energy_kev={PHOTON_ENERGY}", cluster=shared_cluster)
    (tmp_path / f"{name}.py").write_text(PROCESSOR)
    run_cli("worker", "--processor", processor, "--exit-when-idle", cluster=shared_cluster, cwd=tmp_path)
    counts = np.frombuffer(client.get_run(name).get_result(0).payload, "i2").reshape(SHAPE[1:])
    photons, is_valid = MODEL.compute_photons(0, 5), (calibration.pixel_mask[0] == 0) & (raw_image != 0xFFFF)
    np.testing.assert_array_equal(counts != -1000, is_valid)
    is_in_g0 = is_valid & (raw_image < 0x4000)
    np.testing.assert_array_equal(counts[is_in_g0], photons[is_in_g0])
    assert photons[is_valid].max() > 25 and np.abs(counts - photons)[is_valid].max() <= 15

    settings = {"photon_energy_kev": 10}, {"jungfrau.calibration": path.read_bytes()}
    with pytest.raises(wedgeline.InvalidRequestError, match="module 0 has modId 8"):
        store_run(client, [raw_image], module_id=8).reprocess(f"{name}-b", name, None, *settings)
    with pytest.raises(wedgeline.InvalidRequestError, match="has no raw JUNGFRAU values"):
        store_run(client, [counts]).reprocess(f"{name}-b", name, None, *settings)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"daq_info": 1}, "frame 0 of run .* was taken with high gain .*, but frame 0 of run .* with normal gain"),
        ({"module_id": 8}, r"different detectors: module 0 has modId \[7, 8\]"),
        ({"is_finished": False}, "is not finished"),
        ({"images": [np.zeros(SHAPE[1:], "i2")]}, "has pixels of int16, expected raw values"),
    ],
)
def test_dark_runs_that_do_not_belong_together_are_refused(client, tmp_path, options, message):
    runs = [store_run(client, create_darks([0, 1])), store_run(client, **{"images": create_darks([2])} | options)]
    with pytest.raises(wedgeline.InvalidRequestError, match=message):
        calibrate_from_runs(runs, MODEL.write_gain_files(tmp_path), (), lambda *_: None, 60)


@pytest.mark.parametrize("metadata", [{"photon_energy_kev": 5}, {"user_data": {"photon_energy_kev": "5"}}])
def test_corrected_wavelength_replaces_the_photon_energy_of_a_raw_run(client, shared_cluster, metadata):
    def reprocess_run(*options):
        name = f"again-{secrets.token_hex(4)}"
        run_cli("run", "reprocess", source.name, name, *options, cluster=shared_cluster)
        return get_run_photon_energy(client.get_run(name).metadata, None)

    image_format = wedgeline.ImageFormat(SHAPE, "u2", geometry=create_geometry(1, 1, wavelength=2.48, distance=0.1))
    attachments = {"start.cbor": encode_raw_start(image_format)}
    source = client.create_run(f"raw-{secrets.token_hex(4)}", "unused", 1, metadata, attachments=attachments)
    assert reprocess_run("--wavelength", 1.23984) == pytest.approx(10, rel=1e-5)
    assert reprocess_run("--wavelength", 1.23984, "--metadata", "photon_energy_kev=12") == 12
    assert reprocess_run("--distance", 0.2) == 5
