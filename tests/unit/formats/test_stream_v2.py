import cbor2
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.gateway import create_series, read_sample
from wedgeline.errors import InvalidRequestError, ProtocolError
from wedgeline.formats.cbor import decode_cbor
from wedgeline.formats.stream_v2 import EndMessage, decode_image, parse_image, parse_message, parse_start
from wedgeline.synthetic.stream_v2 import encode_array

SERIES = create_series(10)
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers(-(2**64), 2**64 - 1) | st.floats(allow_nan=False) | st.text() | st.binary(),
    lambda children: st.lists(children) | st.dictionaries(st.text(), children),
    max_leaves=10,
)


def encode_with_chunk(chunk, compression="bslz4"):
    content = cbor2.CBORTag(56500, [compression, 2, chunk])
    return SERIES.encode_image(0, data={"one": cbor2.CBORTag(40, [SERIES.shape, cbor2.CBORTag(69, content)])})


@settings(derandomize=True, deadline=None)
@given(VALUES, st.booleans(), st.booleans())
def test_cbor_reader_agrees_with_cbor2(value, is_canonical, is_indefinite):
    encoded = cbor2.dumps(value, canonical=is_canonical, indefinite_containers=is_indefinite)
    assert decode_cbor(memoryview(encoded)) == value


@pytest.mark.parametrize(
    "encoded", [b"", b"\x01\x01", b"\x1c", b"\xff", b"\x19\x01", b"\x81" * 1000, b"\x9b" + b"\xff" * 8, b"\x5f\x01\xff"]
)
def test_malformed_cbor_is_a_protocol_error(encoded):
    with pytest.raises(ProtocolError):
        decode_cbor(memoryview(encoded))


@pytest.mark.parametrize("compression", ["bslz4", "bszstd", "lz4", None])
@pytest.mark.parametrize("dtype", ["uint8", "uint16", "uint32"])
def test_every_encoding_is_decoded(compression, dtype):
    series = create_series(1, shape=(101, 67), dtype=dtype, compression=compression, channels=("a", "b"), hit_rate=1)
    payload = series.encode_image(0)
    for channel, index in [(None, 0), ("a", 0), ("b", 1)]:
        np.testing.assert_array_equal(decode_image(payload, channel), series.compute_image(0, index), strict=True)
    pixels = parse_image(payload).get_channel("b")
    assert (pixels.shape, pixels.dtype, pixels.compression) == ((101, 67), np.dtype(dtype), compression)
    assert pixels.chunk.obj is payload


def test_start_message_has_typed_optional_fields():
    start = parse_start(SERIES.encode_start(beam_center_x=24, sensor_material=7, incident_energy=None))
    assert (start.beam_center_x, start.sensor_material, start.incident_energy) == (24.0, None, None)
    assert (start.number_of_images, start.arm_date, start.channels) == (10, SERIES.date, ["threshold_1"])
    np.testing.assert_array_equal(start.pixel_mask["threshold_1"].to_array(), SERIES.pixel_mask)
    assert parse_start(cbor2.dumps({"type": "start"})).series == (None, None)


def test_errors_name_the_cause():
    for payload in (b"frame", SERIES.encode_end()):
        with pytest.raises(ProtocolError, match="not a Stream V2 image message"):
            decode_image(payload)
    with pytest.raises(InvalidRequestError, match="use one of \\['threshold_1'\\]"):
        decode_image(SERIES.encode_image(0), "threshold_9")
    with pytest.raises(ProtocolError, match="not raw, bslz4 or lz4"):
        decode_image(encode_with_chunk(bytes(20), "zstd"))


@pytest.mark.parametrize("compression", ["bslz4", "bszstd", "lz4"])
def test_corrupt_chunk_is_a_protocol_error(compression):
    chunk = bytes(parse_image(create_series(1, compression=compression).encode_image(0)).get_channel().chunk)
    block_size = bytes(4) if compression == "lz4" else (8191).to_bytes(4)  # For bitshuffle, 0 is the default size.
    for corrupt_chunk in (chunk[:-1], chunk[:8] + block_size + chunk[12:], chunk[:16] + b"\xff" * (len(chunk) - 16)):
        with pytest.raises(ProtocolError):
            decode_image(encode_with_chunk(corrupt_chunk, compression))


@settings(derandomize=True, deadline=None, max_examples=500)
@given(st.sampled_from(["start", "image"]), st.integers(0, 900), st.integers(0, 255))
def test_one_changed_byte_raises_no_other_error(message_type, index, value):
    message = bytearray(SERIES.encode_start() if message_type == "start" else SERIES.encode_image(0))
    message[index % len(message)] = value
    try:
        result = parse_start(message) if message_type == "start" else decode_image(message)
    except ProtocolError as error:
        assert "\n" not in str(error)
    else:
        assert message_type == "start" or result.size == 32 * 48


def test_hits_have_bragg_spots_and_blanks_have_none():
    series = create_series(200, shape=(256, 256), hit_rate=0.3, seed=5)
    labels = [series.is_hit(image_id) for image_id in range(200)]
    assert 40 < sum(labels) < 80
    for image_id in range(30):
        image = decode_image(series.encode_image(image_id))
        assert (image[series.pixel_mask != 0] == 65535).all()
        assert (image[series.pixel_mask == 0].max() > 30) == labels[image_id]


def test_real_capture():
    start = parse_start(read_sample("start"))
    assert (start.detector_description, start.number_of_images) == ("Dectris EIGER2 Si 16M", 1)
    assert parse_message(read_sample("end")) == EndMessage(start.series)
    image = decode_image(read_sample("image"))
    assert (image.shape, image.dtype) == ((start.image_size_y, start.image_size_x), np.uint16)
    assert (image[512:550] == 65535).all()  # The first gap between modules.
    assert image[image < 65535].sum() == 13712


@pytest.mark.parametrize("value", [True, -1, -(2**64)])
def test_integers_are_unsigned_and_not_booleans(value):
    start = parse_start(SERIES.encode_start(saturation_value=value, number_of_images=value, image_size_x=value))
    assert (start.saturation_value, start.number_of_images, start.image_size_x) == (None, None, None)
    with pytest.raises(ProtocolError, match="image_id"):
        parse_image(cbor2.dumps({"type": "image", "image_id": value, "data": {"one": None}}))
    with pytest.raises(ProtocolError, match="two-dimensional"):
        decode_image(SERIES.encode_image(0, data={"one": cbor2.CBORTag(40, [[value, 2], cbor2.CBORTag(64, b"ab")])}))


def test_malformed_entry_of_one_channel_does_not_hide_the_others():
    mask = encode_array(SERIES.pixel_mask, "bslz4")
    start = parse_start(
        SERIES.encode_start(pixel_mask={"a": b"\0", "b": mask}, threshold_energy={"a": [1.0, 2.0], "b": 6000})
    )
    assert (list(start.pixel_mask), start.threshold_energy) == (["b"], {"b": 6000.0})


@pytest.mark.parametrize("compression", ["bslz4", "bszstd", "lz4"])
def test_block_size_can_exceed_the_image_size(compression):
    series = create_series(1, compression=compression)
    chunk = bytes(parse_image(series.encode_image(0)).get_channel().chunk)
    payload = encode_with_chunk(chunk[:8] + (2**31 - 16).to_bytes(4) + chunk[12:], compression)
    np.testing.assert_array_equal(decode_image(payload), series.compute_image(0))


@pytest.mark.parametrize("compression", ["bslz4", "bszstd"])
@pytest.mark.parametrize("dtype", ["uint8", "uint16", "uint32", "float64"])
def test_block_size_of_zero_is_the_default_of_bitshuffle(compression, dtype):
    image = np.random.default_rng(0).poisson(3, (101, 203)).astype(dtype)
    payload = SERIES.encode_image(0, data={"one": encode_array(image, compression)})
    header = image.nbytes.to_bytes(8) + (8192).to_bytes(4)
    assert payload.count(header) == 1
    np.testing.assert_array_equal(decode_image(payload.replace(header, header[:8] + bytes(4))), image)


@pytest.mark.parametrize(
    "encoding",
    [
        cbor2.dumps([0] * 300_000),
        b"\x81" * 5000 + b"\x00",
        b"\x9f\xc1\xa1\x61k" * 100 + b"\x7f\x61a\xff" + b"\x41\xff\xff" * 100,
    ],
    ids=["long", "deep", "indefinite"],
)
def test_user_data_past_the_limits_costs_no_other_field(encoding):
    template = create_series(3).encode_image(2, user_data={"large": "PLACEHOLDER", "small": 1}, last_field=7)
    image = parse_message(template.replace(cbor2.dumps("PLACEHOLDER"), encoding))
    assert (image.image_id, image.fields["last_field"], image.metadata) == (2, 7, {"large": encoding, "small": 1})
    with pytest.raises(ProtocolError):
        parse_message(template.replace(cbor2.dumps("PLACEHOLDER"), encoding[:-1]))
