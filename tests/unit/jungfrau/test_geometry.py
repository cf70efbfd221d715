"""The geometry of a stack of JUNGFRAU modules."""

import msgspec
import numpy as np
import pytest

from wedgeline import ImageFormat, InvalidRequestError
from wedgeline.formats.crystfel_geometry import format_geometry
from wedgeline.formats.nxmx import Channel
from wedgeline.formats.stream_v2 import parse_start
from wedgeline.jungfrau.geometry import create_geometry, parse_crystfel_geometry

SHAPE = (2, 512, 1024)
TEXT = """\
; Two chips of a détecteur, whose rows count through both modules.
photon_energy = 12398.42
clen = 95 mm
res = 13333.33  ; 75 µm
adu_per_photon = 1
dim0 = %
dim1 = ss
dim2 = fs
; sensor_thickness = 0.45 mm
rigid_group_all = m0c0,m1c5

m0c0/min_fs = 0
m0c0/max_fs = 255
m0c0/min_ss = 0
m0c0/max_ss = 255
m0c0/corner_x = -100
m0c0/corner_y = 20.0
m0c0/fs = x
m0c0/ss = -y
m0c0/no_index = 0

coffset = 1e-3
m0c0/coffset = 0
m1c5/min_fs = 256
m1c5/max_fs = 511
m1c5/min_ss = 768
m1c5/max_ss = 1023
m1c5/corner_x = +4e2
m1c5/corner_y = 0
m1c5/fs = -0.6x +0.8y
m1c5/ss = -0.8x-.6y +0.0z
"""


def test_panels_of_a_slab_address_the_stack():
    geometry = parse_crystfel_geometry(TEXT, SHAPE)
    values = geometry.wavelength, geometry.distance, geometry.pixel_size, geometry.sensor_thickness
    assert values == pytest.approx((1, 0.095, 75e-6, 450e-6), rel=1e-6)
    first, second = geometry.modules
    assert [*first.corner, *second.corner] == pytest.approx([-0.0075, 0.0015, 0, 0.03, 0, 0.001], rel=1e-6)
    assert msgspec.structs.astuple(first)[1:] == ((1, 0, 0), (0, -1, 0), (0, 0, 0), (1, 256, 256))
    assert msgspec.structs.astuple(second)[1:] == ((-0.6, 0.8, 0), (-0.8, -0.6, 0), (1, 256, 256), (1, 256, 256))


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16", "cp1252"])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r", " \t\n\n"])
def test_file_reads_the_same_however_it_was_saved(encoding, line_end):
    assert parse_crystfel_geometry(TEXT.replace("\n", line_end).encode(encoding)) == parse_crystfel_geometry(TEXT)


def test_designed_geometry_has_the_gaps_and_survives_a_geometry_file():
    geometry, shape = create_geometry(4, 2, wavelength=1.3, distance=0.1), (8, 512, 1024)
    corners = {module.data_origin: np.array(module.corner[:2]) / 75e-6 for module in geometry.modules}
    assert len(corners) == 64 and corners[0, 0, 0] == pytest.approx([2068 / 2, 2164 / 2])
    for origin, offset in {(0, 256, 768): (774, 258), (1, 0, 0): (0, 550), (4, 0, 0): (1038, 0)}.items():
        assert corners[0, 0, 0] - corners[origin] == pytest.approx(offset)
    start = parse_start(ImageFormat(shape, "int16", geometry=geometry).encode_start())
    parsed = parse_crystfel_geometry(format_geometry(Channel("default", shape, "<i2", "bslz4"), start), shape)
    assert (parsed.wavelength, parsed.distance) == (1.3, 0.1)
    for module, expected in zip(parsed.modules, geometry.modules, strict=True):
        assert module.corner == pytest.approx(expected.corner)
        assert msgspec.structs.astuple(module)[1:] == msgspec.structs.astuple(expected)[1:]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("95 mm", "/entry/distance", "m0c0/clen is '/entry/distance' .* expected a number in m or mm"),
        ("95 mm", "95", "distance is 95 meters"),
        ("95 mm", "0,095", "clen is '0,095'"),
        ("12398.42", "0", "photon_energy is '0'"),
        ("photon_energy = 12398.42", "", "exactly one of wavelength and photon_energy"),
        ("photon_energy = 12398.42", "wavelength = 1.3", "wavelength is 1.3e.10 angstroms"),
        ("m1c5/corner_y = 0", "", "has no m1c5/corner_y"),
        ("m1c5/corner_y = 0", "m1c5/corner_y = 1e999", "m1c5/corner_y is '1e999'"),
        ("m1c5/corner_y = 0", "m1c5/res = 1", "one positive value for all panels"),
        ("m0c0/fs = x", "m0c0/fs = left", "m0c0/fs is 'left'"),
        ("m0c0/fs = x", "m0c0/fs = y", "expected orthogonal unit vectors"),
        ("max_ss = 1023", "max_ss = 1027", "panel m1c5 has the rows 768 to 1027 .* no gap pixels"),
        ("max_fs = 511", "max_fs = 1029", "columns 256 to 1029"),
        ("ss = 768\nm1c5/max_ss = 1023", "ss = 1024\nm1c5/max_ss = 1279", r"describes module 2, .* \(2, 512, 1024\)"),
        ("dim1 = ss\ndim2 = fs", "dim1 = fs\ndim2 = ss", "expected ss and fs"),
        ("adu_per_photon = 1", "{", "line 5 of the geometry file"),
        (TEXT, "", "the number of panels"),
    ],
    ids=range(17),
)
def test_unusable_file_names_its_cause(old, new, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_crystfel_geometry(TEXT.replace(old, new), SHAPE)


@pytest.mark.parametrize(
    ("text", "shape", "message"),
    [
        (TEXT + "bad_beamstop/min_x = -20", SHAPE, "such as bad_beamstop/min_x, do not become part of the run"),
        (TEXT + "mask0_file = mask.h5", SHAPE, "such as mask0_file"),
        (TEXT.replace("max_fs = 255", "max_fs = 1023"), SHAPE, "spans several chips"),
        (TEXT, (3, 512, 1024), r"no panel for the modules \[2\]"),
    ],
    ids=range(4),
)
def test_what_the_geometry_cannot_express_is_named(text, shape, message):
    with pytest.warns(UserWarning, match=message):
        assert len(parse_crystfel_geometry(text, shape).modules) == 2


def format_panel(fs, ss):
    entries = {
        "min_ss": 0,
        "max_ss": 255,
        "min_fs": 0,
        "max_fs": 255,
        "corner_x": 10,
        "corner_y": 20,
        "fs": fs,
        "ss": ss,
    }
    return "res = 10000\nclen = 0.1\nphoton_energy = 12400\n" + "".join(f"a/{k} = {v}\n" for k, v in entries.items())


def test_refined_panel_becomes_a_rigid_one_with_the_same_center():
    (rigid,) = parse_crystfel_geometry(format_panel("x", "y")).modules
    (refined,) = parse_crystfel_geometry(format_panel("x", "0.998y")).modules
    assert np.allclose([refined.fast_axis, refined.slow_axis], [rigid.fast_axis, rigid.slow_axis])
    assert np.subtract(refined.corner, rigid.corner) == pytest.approx([0, -128 * 0.002e-4, 0], abs=1e-12)
    with pytest.warns(UserWarning, match="displaced by more than 0.5 pixels"):
        parse_crystfel_geometry(format_panel("x", "0.995y"))
    with pytest.raises(InvalidRequestError, match=r"a/ss is '0\.9y' in the geometry file"):
        parse_crystfel_geometry(format_panel("x", "0.9y"))
