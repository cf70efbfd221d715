"""Raw JUNGFRAU values become photon counts."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests import codec_fuzz
from tests.support.jungfrau import (
    G1,
    G2,
    GAINS,
    INVALID,
    PEDESTALS,
    PHOTON_COUNTS,
    SATURATED,
    compute_expected_counts,
    create_raw_image,
    create_uniform_calibration,
)
from wedgeline import InvalidRequestError
from wedgeline.formats.compression import compress_array, encode_chunk_header, get_max_blocks_size
from wedgeline.formats.kernels import compiler
from wedgeline.formats.pixel_validity import find_valid_values
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.conversion import Converter, get_photon_energy


def create_random_calibration(generator, shape):
    pedestals = np.stack([generator.normal(mean, 300, shape) for mean in PEDESTALS])
    gains = np.stack([mean * generator.normal(1, 0.05, shape) for mean in GAINS[:3]])
    for planes, value in ((pedestals, np.nan), (gains, np.nan), (gains, 0), (gains, np.inf), (gains, 1e-30)):
        planes[generator.random(planes.shape) < 0.002] = value
    mask = generator.choice([0, 2, 16, 512, 514], shape, p=[0.96, 0.01, 0.01, 0.01, 0.01])
    return Calibration(pedestals, gains, gains, mask)


def compress_image(converter, raw):
    output = memoryview(bytearray(get_max_blocks_size(raw.nbytes)))
    return bytes(output[: converter.compress_blocks(raw, output)])


def convert_values(values, photon_energy_kev=10, pixel_mask=None):
    calibration = create_uniform_calibration((1, 512), None if pixel_mask is None else np.resize(pixel_mask, (1, 512)))
    raw = np.resize(np.array(values, "u2"), (1, 512))
    return Converter(calibration, photon_energy_kev).convert(raw)[0, : len(values)].tolist()


@pytest.mark.parametrize("target", codec_fuzz.list_targets(), ids=lambda target: f"{target.vector_size}")
def test_kernels_equal_the_formula_on_every_target_and_stay_inside_their_buffers(monkeypatch, target):
    monkeypatch.setattr(compiler, "target", target)
    generator = np.random.default_rng(0)
    for shape in ((1, 512), (3, 512), (64, 1024), (2, 33, 1024)):
        calibration = create_random_calibration(generator, shape)
        converter, raw = Converter(calibration, 12.4), codec_fuzz.allocate_guarded(generator, shape, "u2")
        output = codec_fuzz.allocate_guarded(generator, get_max_blocks_size(raw.nbytes), "u1").data
        for fraction in (0, 0.01, 1):  # Of pixels outside G0. With all, an image of 65,536 pixels has every raw value.
            any_values = generator.permutation(np.resize(np.arange(2**16), shape).ravel()).reshape(shape)
            raw[...] = np.where(generator.random(shape) < fraction, any_values, generator.integers(0, 2**14, shape))
            expected = compute_expected_counts(raw, calibration, 12.4)
            np.testing.assert_array_equal(converter.convert(raw), expected, strict=True)
            size = converter.compress_blocks(raw, output)
            assert encode_chunk_header(raw.nbytes) + output[:size] == compress_array(expected)


def test_counts_equal_those_of_aare():
    aare = pytest.importorskip("aare")
    generator = np.random.default_rng(1)
    calibration = create_random_calibration(generator, (512, 1024))
    raw = generator.integers(0, 2**16, calibration.shape, "u2")
    counts = Converter(calibration, 12.4).convert(raw)
    photons = aare.apply_calibration(raw[None], pd=calibration.pedestals, cal=calibration.gains * np.float32(12.4))[0]
    is_valid = find_valid_values(counts, None)
    assert is_valid.mean() > 0.7 and np.array_equal(counts[is_valid], np.rint(photons[is_valid]))


def test_each_gain_stage_has_its_own_pedestal_and_gain():
    assert convert_values(create_raw_image(4)) == list(PHOTON_COUNTS)


def test_padding_saturation_and_the_invalid_gain_code_are_no_photons():
    counts = convert_values([0xFFFF, 0x8000 + 3400, G2, G1, 0x3FFF, G2 + 1, 0x3FFE])
    assert counts == [INVALID, INVALID, SATURATED, SATURATED, SATURATED, 14_499, 33]
    assert find_valid_values(np.array(counts, "i2"), None).tolist() == [False] * 5 + [True] * 2


def test_count_above_the_range_of_the_type_is_saturated_and_does_not_wrap():
    assert convert_values([G2 + 1, G2 + 7900, G2 + 8000], photon_energy_kev=2) == [SATURATED, SATURATED, 32_500]


def test_masked_pixel_is_invalid_in_every_stage_but_a_double_size_pixel_keeps_its_count():
    values, mask = [3400, G1 + 13_700, G2, 3400, 3400], [*[MaskBit.NOISY] * 3, MaskBit.DOUBLE_SIZE, 514]
    assert convert_values(values, pixel_mask=mask) == [INVALID, INVALID, INVALID, 1, INVALID]


def test_rounding_is_symmetric_so_noise_adds_no_photons():
    offsets = [199, 200, 201, 600, 1000]
    assert convert_values([3000 + offset for offset in offsets]) == [0, 0, 1, 2, 2]
    assert convert_values([3000 - offset for offset in offsets]) == [0, 0, -1, -2, -2]


def test_pieces_of_several_threads_concatenate_to_the_chunk_of_the_stack():
    generator = np.random.default_rng(2)
    calibration = create_random_calibration(generator, (2, 64, 1024))
    raw = generator.integers(0, 2**16, (128, 1024), "u2")

    def compress_piece(first_row):
        converter = Converter(calibration.select_rows(range(first_row, first_row + 32)), 9)
        return compress_image(converter, raw[first_row : first_row + 32])

    with ThreadPoolExecutor(4) as executor:
        assert b"".join(executor.map(compress_piece, range(0, 128, 32))) == compress_image(
            Converter(calibration, 9), raw
        )


@pytest.mark.parametrize(
    ("raw", "message"),
    [
        (np.zeros((2, 512), "i2"), "dtype int16, expected raw values of uint16"),
        (np.zeros((2, 512), ">u2"), "dtype >u2"),
        (np.zeros((3, 512), "u2"), r"shape \(3, 512\), expected 2 rows of 512"),
        (np.zeros((512, 2), "u2"), r"shape \(512, 2\)"),
    ],
)
def test_other_image_is_refused(raw, message):
    converter = Converter(create_uniform_calibration((2, 512)), 10)
    for function in (converter.convert, lambda raw: compress_image(converter, raw)):
        with pytest.raises(InvalidRequestError, match=message):
            function(raw)


def test_buffers_that_the_kernel_would_overrun_are_refused():
    with pytest.raises(InvalidRequestError, match="33 pixels, expected a multiple of 512"):
        Converter(create_uniform_calibration((1, 33)), 10)
    with pytest.raises(ValueError, match="output has 64 bytes"):
        Converter(create_uniform_calibration((1, 512)), 10).compress_blocks(
            create_raw_image((1, 512)), memoryview(bytearray(64))
        )


def test_photon_energy_is_explicit():
    assert get_photon_energy({"photon_energy_kev": "9.5"}, 1.0) == 9.5
    assert get_photon_energy({}, 1.0) == pytest.approx(12.39842)
    with pytest.raises(InvalidRequestError, match="no photon_energy_kev"):
        get_photon_energy({}, None)
    for value in (12_400, 0, -1, "nan", "12 keV", True, [12], 10**400):
        with pytest.raises(InvalidRequestError, match=r"expected 0\.2 to 200 keV"):
            get_photon_energy({"photon_energy_kev": value}, 1.0)
