import numpy as np
import pytest

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.crystfel import parse_stream
from wedgeline.formats.stream_v2 import parse_image, parse_start
from wedgeline.synthetic.crystals import WAVELENGTH, compute_still, get_known_intensities
from wedgeline.synthetic.diffraction import DiffractionModel
from wedgeline.synthetic.frames import FrameSettings
from wedgeline.synthetic.images import ImageSource
from wedgeline.synthetic.indexer import index_wedge
from wedgeline.synthetic.integration import IntegrationSettings
from wedgeline.synthetic.stream_v2 import CrystalSeries, SyntheticSeries
from wedgeline.worker.wedge import Wedge

SHAPE = 256, 256


def decode_pixels(image):
    (channel,) = image.channels.values()
    return channel.to_array()


def create_source(kind="photons", distinct_crystals=True):
    settings = FrameSettings(frame_size=2 * SHAPE[0] * SHAPE[1], images=kind, distinct_crystals=distinct_crystals)
    return ImageSource(settings, IntegrationSettings(hit_rate=1))


@pytest.mark.parametrize("kind", ["photons", "raw"])
@pytest.mark.parametrize(("distinct_crystals", "expected_count"), [(True, 40), (False, 16)])
def test_count_of_distinct_hits(kind, distinct_crystals, expected_count):
    source = create_source(kind, distinct_crystals)
    images = [source.get_image(number) for number in range(40)]
    assert len({image.tobytes() for image in images}) == expected_count
    assert np.array_equal(decode_pixels(parse_image(source.get_frame(39))), images[39])


def test_known_intensities_have_the_laue_symmetry_and_depend_on_the_laser():
    equivalents = np.array([[1, 2, 3], [2, 1, 3], [-1, 2, -3], [-2, -1, -3]])
    dark, light = (set(get_known_intensities(equivalents, laser_on).round(6)) for laser_on in (False, True))
    assert len(dark) == len(light) == 1
    assert dark != light


@pytest.mark.parametrize("laser_on", [False, True])
def test_spots_hold_the_intensities_of_the_still(laser_on):
    model = DiffractionModel((2048, 2048))
    image = model.add_crystal(np.zeros(model.shape, "uint16"), 5, laser_on)
    still = compute_still(np.random.default_rng([0, 2, 5]), laser_on)
    assert np.allclose(np.linalg.norm(still.rays, axis=1), 1 / WAVELENGTH, atol=8e-4)
    geometry = model.image_format.geometry
    centers = (1024 - geometry.distance / geometry.pixel_size * still.rays[:, :2] / still.rays[:, 2:]).astype(int)
    is_inside = (abs(centers - 1024) < 1020).all(axis=1)
    counts = [image[y - 3 : y + 4, x - 3 : x + 4].sum() for x, y in centers[is_inside]]
    expected = still.intensities[is_inside]
    assert len(expected) > 100
    assert (abs(counts - expected) < 5 * np.sqrt(expected + 1)).all()


def test_stream_v2_series_has_the_images_and_geometry_of_its_source():
    source = create_source()
    series = CrystalSeries(40, SHAPE, has_user_data=True, source=source)
    assert parse_start(series.encode_start()).incident_wavelength == WAVELENGTH
    is_valid = source.image_format.pixel_mask == 0
    for number in (0, 16, 17):
        image = parse_image(series.encode_image(number))
        assert np.array_equal(decode_pixels(image)[is_valid], source.get_image(number)[is_valid])
        assert image.metadata == {"laser_on": number != 17}
    assert parse_image(SyntheticSeries(2, has_user_data=True).encode_image(1)).metadata == {"laser_on": False}


def create_wedge(metadata):
    frames = [Frame(number, b"") for number in range(20, 40)]
    return Wedge(
        run_name="run", wedge_index=1, frame_numbers=range(20, 40), iter_frames=frames.__iter__, metadata=metadata
    )


def test_indexer_gives_a_crystal_for_each_hit():
    settings, integration = create_source().settings, IntegrationSettings(hit_rate=0.5)
    wedge = create_wedge(settings.to_metadata() | integration.to_metadata())
    chunks = parse_stream(index_wedge(wedge)).chunks
    is_hit = list(map(ImageSource(settings, integration).is_hit, range(20, 40)))
    assert [chunk.crystal_count for chunk in chunks] == is_hit
    assert [number in wedge.hit_frames for number in range(20, 40)] == is_hit
    assert wedge.counters["crystals"] == sum(is_hit) > 0
    assert b"Event: //0\nImage serial number: 21\n" in chunks[0].text


@pytest.mark.parametrize("metadata", [{}, FrameSettings(frame_size=1000, images="photons").to_metadata()])
def test_indexer_refuses_a_run_whose_crystals_are_not_known(metadata):
    with pytest.raises(InvalidRequestError, match="its crystals are not known"):
        index_wedge(create_wedge(metadata))
