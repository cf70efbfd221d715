"""Dark frames and gain files become a calibration, unless it would mask reflections or give wrong counts."""

import numpy as np
import pytest

from tests import codec_fuzz
from tests.support.jungfrau import G1, G2, GAINS, PEDESTALS, create_planes, create_raw_image
from wedgeline import InvalidRequestError
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.kernels import compiler
from wedgeline.jungfrau.calibration import MaskBit
from wedgeline.jungfrau.conversion import Converter
from wedgeline.jungfrau.darks import DarkStatistics, create_calibration
from wedgeline.jungfrau.detector import MODULE_SHAPE
from wedgeline.jungfrau.gain_files import read_gain_files

SHAPE = (1, *MODULE_SHAPE)


def create_darks(stages=(0, 1, 2), shape=SHAPE):
    """Return two images for each stage, whose mean is its pedestal."""
    values = [(0, G1, G2)[stage] + PEDESTALS[stage] + offset for stage in stages for offset in (-2, 2)]
    return np.stack([np.full(shape, value, "u2") for value in values])


def sum_darks(images):
    statistics = DarkStatistics(images[0].shape)
    for image in images:
        statistics.add_image(image)
    return statistics


def write_gain_file(path, values=GAINS[:3], dtype="<f8"):
    create_planes(values, MODULE_SHAPE).astype(dtype).tofile(path)
    return path


def write_hdf5_file(path, **datasets):
    with h5py.File(path, "w") as file:
        file.update(datasets)
    return path


@pytest.fixture
def modules(tmp_path):
    return read_gain_files([write_gain_file(tmp_path / "gains.bin")], False)


@pytest.mark.parametrize("target", codec_fuzz.list_targets(), ids=lambda target: f"{target.vector_size}")
def test_moments_equal_those_of_numpy_on_every_target(monkeypatch, target):
    monkeypatch.setattr(compiler, "target", target)
    images = np.random.default_rng(0).integers(0, 2**16, (8, *SHAPE), "u2")
    means, deviations = sum_darks(images).compute_moments(0)
    images = images[:, 0, ::16]
    for stage, gain_code in enumerate((0, 1, 3)):
        is_sample = (images >> 14 == gain_code) & ~np.isin(images, (0x3FFF, G1, G2, 0xFFFF))
        samples = np.ma.array(images & 0x3FFF, mask=~is_sample)
        np.testing.assert_allclose(means[stage, ::16], samples.mean(axis=0).filled(np.nan))
        has_deviation = is_sample.sum(axis=0) > 1
        expected_deviations = samples.std(axis=0, ddof=1)[has_deviation]
        np.testing.assert_allclose(deviations[stage, ::16][has_deviation], expected_deviations, atol=1e-3)


def test_pedestals_equal_those_of_aare(modules):
    aare = pytest.importorskip("aare")
    darks = np.repeat(create_darks(), 3, axis=0)
    darks += np.random.default_rng(0).integers(0, 30, darks.shape, "u2")
    expected = aare.calculate_pedestal_float(darks[:, 0])
    np.testing.assert_array_equal(create_calibration(sum_darks(darks), modules).pedestals[:, 0], expected)


def test_padding_saturation_and_the_invalid_gain_code_are_no_dark_samples():
    images = np.full((2, *SHAPE), G2 + 100, "u2")
    images[0, 0, 0, :5] = [G2 + 8000, G2, 0xFFFF, G2 + 1, 0x8000 + 7]
    assert sum_darks(images).compute_moments(0)[0][2, 0, :5].tolist() == [4050, 100, 100, 50.5, 100]


def test_mask_has_the_reason_for_each_pixel(modules):
    darks = create_darks()
    darks[:, 0, 1, 1] = G1 + 9000  # The pixel is stuck in G1.
    darks[4, 0, 2, 2] -= 100
    darks[0, 0, 4:8] = 0xFFFF  # A lost packet costs one sample.
    modules[0].gains[1, 3, 3:6] = [0, np.nan, 1.5]
    calibration = create_calibration(sum_darks(darks), modules)
    expected = np.zeros(MODULE_SHAPE)
    expected[[255, 256]] = expected[:, [255, 256, 511, 512, 767, 768]] = MaskBit.DOUBLE_SIZE
    expected[1, 1] = expected[3, 3:6] = MaskBit.DEAD
    expected[2, 2] = MaskBit.NOISY
    np.testing.assert_array_equal(calibration.pixel_mask[0], expected)
    assert calibration.pedestals[:, 0, 9, 9].tolist() == list(PEDESTALS)
    assert calibration.noise[:, 0, 9, 9] == pytest.approx([8**0.5] * 3, rel=0.02)


@pytest.mark.parametrize(
    ("stages", "message"),
    [
        ((0,), "pedestal in gain stage G1 and G2, .* forceswitchg1 and forceswitchg2"),
        ((0, 2), "pedestal in gain stage G1,"),
        ((0, 1), "pedestal in gain stage G2,"),
        ((1, 2), "pedestal in gain stage G0,"),
    ],
)
def test_gain_stage_that_only_defective_pixels_reached_is_refused(modules, stages, message):
    darks = create_darks(stages)
    darks[:, 0, :, :3] = [3000, G1 + 14_000, G2 + 14_500]
    with pytest.raises(InvalidRequestError, match=message):
        create_calibration(sum_darks(darks), modules)


def test_port_without_darks_is_refused_unless_its_module_is_masked(modules):
    darks = create_darks(shape=(2, *MODULE_SHAPE))
    darks[2:4, 1, 256:] = 0xFFFF
    with pytest.raises(InvalidRequestError, match="rows 256 to 511 of module 1 have a pedestal in gain stage G1"):
        create_calibration(sum_darks(darks), modules * 2)
    darks[:, 1] = 0xFFFF
    statistics = sum_darks(darks)
    with pytest.raises(InvalidRequestError, match=r"no data for rows 0 to 255 of module 1; .* --mask-module 1"):
        create_calibration(statistics, modules * 2)
    mask = create_calibration(statistics, modules * 2, [1]).pixel_mask
    assert mask[1].all() and not mask[0, :255, :255].any()
    with pytest.raises(InvalidRequestError, match="--mask-module is 2, expected 0 to 1"):
        create_calibration(statistics, modules * 2, [2])
    with pytest.raises(InvalidRequestError, match="the gain files have 1 modules, but the darks have 2"):
        create_calibration(statistics, modules)


def test_darks_with_photons_are_refused(modules):
    photons = np.random.default_rng(0).poisson(0.5, (10, *SHAPE)).astype("u2")
    with pytest.raises(InvalidRequestError, match=r"keV in G0, .* the runs are not dark"):
        create_calibration(sum_darks([*create_darks(), *(3000 + 480 * photons)]), modules)


@pytest.mark.parametrize("is_hdf5", [False, True])
@pytest.mark.parametrize(
    ("plane_count", "is_high_gain", "expected_counts"),
    [
        (3, False, [5, 100, 500]),
        (4, False, [5, 100, 500]),
        (6, False, [5, 100, 500]),
        (4, True, [2, 100, 500]),
        (6, True, [2, 50, 250]),
    ],
)
def test_gain_planes_follow_the_mode(tmp_path, is_hdf5, plane_count, is_high_gain, expected_counts):
    path = write_gain_file(tmp_path / "gains", GAINS[:plane_count])
    if is_hdf5:
        write_hdf5_file(path, gains=create_planes(GAINS[:plane_count], MODULE_SHAPE))
    calibration = create_calibration(sum_darks(create_darks()), read_gain_files([path], is_high_gain))
    assert Converter(calibration, 2).convert(create_raw_image(SHAPE))[0, 0, :3].tolist() == expected_counts


def test_hdf5_file_has_a_stack_of_modules_and_a_mask(tmp_path):
    gains, mask = create_planes(GAINS[:4], (1024, 1024)), np.zeros((1024, 1024), "i8")
    gains[0, 512:] = 42
    mask[513, 2], mask[0] = 1, 1 << 22  # The second value only labels the edge of a module.
    modules = read_gain_files([write_hdf5_file(tmp_path / "gains.h5", gains=gains, pixel_mask=mask)], False)
    calibration = create_calibration(sum_darks(create_darks(shape=(2, *MODULE_SHAPE))), modules)
    assert calibration.gains[0, :, 0, 0].tolist() == [40, 42]
    assert np.argwhere(calibration.pixel_mask & MaskBit.USER.value).tolist() == [[1, 1, 2]]


@pytest.mark.parametrize(
    ("write_file", "is_high_gain", "message"),
    [
        (lambda path: write_gain_file(path, GAINS[:5]), False, "20,971,520 bytes, expected HDF5, or 3, 4 or 6 planes"),
        (write_gain_file, True, "has 3 planes, expected 4 or 6"),
        (lambda path: path.touch(), False, "has 0 bytes"),
        (lambda path: None, False, "No such file"),
        (lambda path: path.mkdir(), False, "Is a directory"),
        (lambda path: write_gain_file(path, GAINS, "<f4"), False, "has a median of"),
        (lambda path: write_gain_file(path, dtype=">f8"), False, "has a median of"),
        (
            lambda path: write_hdf5_file(path, gains=create_planes(PEDESTALS, MODULE_SHAPE)),
            False,
            "median of 3000 in G0",
        ),
        (lambda path: write_hdf5_file(path, gains=np.ones((3, 514, 1030))), False, r"shape \(3, 514, 1030\)"),
        (lambda path: write_hdf5_file(path, gains=1.0), False, r"shape \(\)"),
        (lambda path: write_hdf5_file(path, data=[1.0]), False, "no dataset /gains"),
        (lambda path: write_hdf5_file(path, gains=np.ones((3, 512, 1024)), pixel_mask=[1]), False, "/pixel_mask of"),
        (lambda path: path.write_bytes(write_hdf5_file(path, gains=[1.0]).read_bytes()[:900]), False, "truncated"),
    ],
)
def test_unusable_gain_file_names_its_cause(tmp_path, write_file, is_high_gain, message):
    write_file(path := tmp_path / "gains")
    with pytest.raises(InvalidRequestError, match=message) as error:
        create_calibration(DarkStatistics(SHAPE), read_gain_files([path], is_high_gain))
    assert str(path) in str(error.value)


@pytest.mark.parametrize(
    ("values", "is_high_gain", "message"),
    [
        (GAINS[:3] * 2, True, "HG0 .* is a copy of G0"),
        ([6 * gain for gain in GAINS], False, "a median of 240 in G0, expected 1 to 75 ADU/keV"),
        ([6 * gain for gain in GAINS], True, "a median of 600 in G0"),
    ],
)
def test_copied_high_gains_and_gains_per_photon_are_refused(tmp_path, values, is_high_gain, message):
    modules = read_gain_files([write_gain_file(tmp_path / "gains.bin", values)], is_high_gain)
    with pytest.raises(InvalidRequestError, match=message):
        create_calibration(sum_darks(create_darks()), modules)


@pytest.mark.parametrize("link", [h5py.ExternalLink("absent.h5", "/mask"), h5py.SoftLink("/absent"), None])
def test_mask_whose_values_are_in_an_absent_file_is_refused(tmp_path, link):
    path = write_hdf5_file(tmp_path / "gains.h5", gains=create_planes(GAINS[:3], MODULE_SHAPE))
    with h5py.File(path, "a") as file:
        if link:
            file["pixel_mask"] = link
        else:
            layout = h5py.VirtualLayout(MODULE_SHAPE, "u4")
            layout[:] = h5py.VirtualSource("absent.h5", "mask", MODULE_SHAPE)
            file.create_virtual_dataset("pixel_mask", layout)
    with pytest.raises(InvalidRequestError, match="/pixel_mask of the gain file"):
        read_gain_files([path], False)


def test_darks_in_partial_readout_are_refused_with_that_cause(modules):
    darks = create_darks()
    darks[..., :192, :] = darks[..., 320:, :] = 0xFFFF
    with pytest.raises(InvalidRequestError, match="as after `readnrows 128`"):
        create_calibration(sum_darks(darks), modules)
