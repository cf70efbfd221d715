import msgspec
import pytest
from cbor2 import CBORTag

from tests.support.gateway import create_series
from wedgeline.formats.stream_v2 import parse_image, parse_start
from wedgeline.gateway.user_data import MAX_USER_DATA_SIZE, describe_user_data, is_store_only

SERIES = create_series(1)


def convert_to_metadata(user_data):
    metadata = describe_user_data(parse_start(SERIES.encode_start(user_data=user_data)).fields.get("user_data"))
    encoded = msgspec.json.encode(metadata)
    assert len(encoded) < MAX_USER_DATA_SIZE + 100 and msgspec.json.decode(encoded) == metadata
    return metadata


@pytest.mark.parametrize(
    ("user_data", "expected_value"),
    [
        ("lysozyme {", "lysozyme {"),
        ("123", "123"),
        ('{"a": [1, null]}', {"a": [1, None]}),
        ('\ufeff{"store_only": true}\r\n', {"store_only": True}),
        ('{"a": "\\ud800"}', '{"a": "\\ud800"}'),
        ({"nan": float("nan"), "bytes": b"abc", 5: 6}, {"nan": None, "bytes": "YWJj"}),
        (CBORTag(99, [-(2**64), 2**64 - 1]), [-(2**64), 2**64 - 1]),
        (False, False),
    ],
)
def test_user_data_is_converted_to_json_data(user_data, expected_value):
    assert convert_to_metadata(user_data) == {"user_data": expected_value}


@pytest.mark.parametrize(
    "value",
    ["\0" * 10_000, bytes(1 << 20), [[]] * 300_000, "[" * 100_000 + "]" * 100_000],
    ids=["escapes", "bytes", "items", "nesting"],
)
def test_oversized_value_is_omitted_and_the_others_are_kept(value):
    assert convert_to_metadata(value) == {"is_user_data_truncated": True}
    assert convert_to_metadata({"a": value, "b": 1}) == {"user_data": {"b": 1}, "is_user_data_truncated": True}


def test_store_only_survives_truncation():
    assert is_store_only(convert_to_metadata({f"key{index}": index for index in range(50_000)} | {"store_only": True}))
    assert not is_store_only(convert_to_metadata({"store_only": "false"}))
    assert not is_store_only(convert_to_metadata("store_only"))


@pytest.mark.parametrize(
    ("text", "expected_value"),
    [
        ('{"laser": {"on": true}, "energy": Infinity}', {"laser": {"on": True}, "energy": float("inf")}),
        ('{"id": 18446744073709551615, "wide": 18446744073709551616}', {"id": 2**64 - 1, "wide": str(2**64)}),
        ('\ufeff{"laser_on": true}\r\n', {"laser_on": True}),
        *((text, text) for text in ("dark", "123", '{"a": "\\ud800"}', "[" * 100 + "]" * 100)),
    ],
)
def test_json_text_of_an_image_gives_keys(text, expected_value):
    assert parse_image(SERIES.encode_image(0, user_data=text)).metadata == expected_value
