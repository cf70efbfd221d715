"""The values of added metadata, their join with the detector's groups, and their files. Nothing needs a cluster."""

import enum

import numpy as np
import pandas
import pytest
from pyroaring import BitMap

from wedgeline.client.metadata_columns import create_chunks
from wedgeline.cluster_export.added_metadata import select_chunks
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import groups
from wedgeline.protocol.added_metadata import BLOCK_SIZE, AddedMetadata, MetadataChunk, decode_chunk, encode_chunk


class State(enum.IntEnum):
    LIGHT = 1


def create_metadata(first_frame, columns):
    return AddedMetadata(decode_chunk(encode_chunk(chunk)) for chunk in create_chunks(first_frame, columns))


def split_groups(metadata, keys, detector_groups):
    frames_by_name = metadata.split_groups(keys, {name: BitMap(frames) for name, frames in detector_groups.items()})
    return {name: list(frames) for name, frames in frames_by_name.items()}


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        (np.array([True, False]), [True, False]),
        (np.array([2**64 - 1, 0], ">u8"), [2**64 - 1, 0]),
        (np.array([0.5, np.nan, np.inf], "float32"), [0.5, None, np.inf]),
        (np.ma.array([1, 2], mask=[True, False]), [None, 2]),
        (np.array(["007", "é"]), ["007", "é"]),
        (np.array([b"dark"]), ["dark"]),
        (
            [np.True_, np.int8(3), np.float64(0.5), np.str_("a"), State.LIGHT, None, float("nan")],
            [True, 3, 0.5, "a", 1, None, None],
        ),
        (range(3), [0, 1, 2]),
        (pandas.Series([True, None], dtype="boolean"), [True, None]),
        (pandas.Series(["a", None], dtype="string"), ["a", None]),
    ],
)
def test_values_keep_their_types_across_a_block_boundary(column, expected):
    first_frame = BLOCK_SIZE - 1
    metadata = create_metadata(first_frame, {"key": column})
    values = metadata.get_values("key", range(first_frame - 1, first_frame + len(expected) + 1))
    assert repr(values) == repr([None, *expected, None])


@pytest.mark.parametrize(
    ("first_frame", "columns", "message"),
    [
        (-1, {"a": [1]}, "first_frame is -1"),
        (1.5, {"a": [1]}, "first_frame is 1.5"),
        (2**28 - 1, {"a": [1, 2]}, "first_frame plus the columns' length"),
        (0, [1], "columns is list"),
        (0, {}, "the number of columns is 0"),
        (0, {1: [1]}, "a key of columns is 1"),
        (0, {"a": "light"}, "column 'a' is 'light'"),
        (0, {"a": True}, "column 'a' is True"),
        (0, {"a": np.zeros((2, 2))}, "one-dimensional"),
        (0, {"a": np.zeros(2, "timedelta64[ps]")}, "dtype timedelta64"),
        (0, {"a": [np.timedelta64(1, "ps")]}, "it is timedelta64"),
        (5, {"a": [1, [2]]}, "for frame 6: it is list"),
        (0, {"a": [2**64]}, "64 bits"),
        (0, {"a": ["x" * 257]}, "257 bytes"),
        (0, {"a": ["\udc80"]}, "for frame 0"),
        (0, {"a": [1], "b": [1, 2]}, "lengths {'a': 1, 'b': 2}"),
    ],
)
def test_invalid_columns_are_refused_with_their_cause(first_frame, columns, message):
    with pytest.raises(InvalidRequestError, match=message):
        create_chunks(first_frame, columns)


@pytest.mark.parametrize(("stored", "new"), [(True, False), (True, 1), (0, False), (1, "1"), (0.1, 0.1 + 1e-16)])
def test_contradiction_names_frame_key_and_both_values_and_changes_nothing(stored, new):
    metadata = create_metadata(7, {"key": [stored]})
    with pytest.raises(InvalidRequestError, match=f"frame 7 .* {stored!r} for the key 'key', .* {new!r}"):
        metadata.add_chunk(MetadataChunk(6, {"other": [1, 1], "key": [1, new]}))
    assert (metadata.keys, metadata.get_values("key", [6, 7])) == (["key"], [None, stored])


def test_32_bit_float_equals_its_shortest_decimal_and_no_other():
    rounded_value = np.float32(0.1).item()
    for stored, new in ((rounded_value, 0.1), (0.1, rounded_value)):
        assert not create_metadata(0, {"key": [stored]}).compare_chunk(MetadataChunk(0, {"key": [new]}))
    with pytest.raises(InvalidRequestError, match="contradicts"):
        create_metadata(0, {"key": [rounded_value]}).compare_chunk(MetadataChunk(0, {"key": [0.1000000001]}))


def test_repeat_has_no_new_value_and_none_erases_nothing():
    metadata = create_metadata(0, {"key": [1, None, 3]})
    assert not metadata.compare_chunk(MetadataChunk(0, {"key": [1.0, None, None]}))
    chunk = MetadataChunk(0, {"key": [None, 2, 3]})
    assert metadata.compare_chunk(chunk)
    metadata.add_chunk(chunk)
    assert AddedMetadata(metadata.list_chunks()).get_values("key", range(4)) == [1, 2, 3, None]


def test_frame_without_a_value_is_unknown_and_sources_that_disagree_conflict():
    metadata = create_metadata(0, {"laser_on": [True, False, None, True, False, None]})
    assert split_groups(metadata, ["laser_on"], {"(no value)": [0, 1, 2], "True": [3, 4, 5]}) == {
        "True": [0, 3, 5],
        "False": [1],
        "(no value)": [2],
        "(conflicting values)": [4],
    }


def test_keys_can_come_from_both_sources():
    metadata = create_metadata(0, {"delay": np.array([0.1, np.nan, np.nan, 5], "float32")})
    assert split_groups(metadata, ["laser_on", "delay"], {"True,(no value)": [0, 1], "(no value)": [2, 3]}) == {
        "True,0.1": [0],
        "True,(no value)": [1],
        "(no value)": [2],
        "(no value),5": [3],
    }


def test_joint_names_are_unambiguous():
    texts = ["", ",", "\\", "a,b", "a\\,", "\n", "(no value)", None]
    rows = [[groups.format_group_name(first), groups.format_group_name(second)] for first in texts for second in texts]
    assert [groups.split_joint_name(groups.format_joint_name(row), 2) for row in rows] == rows


def test_joint_names_are_sorted_by_each_key_in_turn():
    names = ["False,(no value)", "True,-1", "True,5", "True,10", "True,(no value)", "(no value),5", "(no value)"]
    assert sorted(set(names), key=groups.get_sort_key) == names


@pytest.mark.parametrize("group_by", [["a", "a"], ["a", 1], list("abcde"), {"a", "b"}, ["a", ""]])
def test_invalid_group_keys_are_refused(group_by):
    with pytest.raises(InvalidRequestError, match="group_by"):
        groups.normalize_group_by(group_by)


def test_cluster_export_never_decides_between_unconfirmed_chunks():
    columns = [(0, [True, True]), (1, [False, False]), (5, [True])]
    stored = {key: encode_chunk(MetadataChunk(first, {"on": values})) for key, (first, values) in enumerate(columns)}
    assert select_chunks({}, stored) == ({2: stored[2]}, [0, 1])
    assert select_chunks({1: stored[1]}, stored) == ({1: stored[1], 2: stored[2]}, [])


@pytest.mark.parametrize("frame_count", [BLOCK_SIZE, 2 * BLOCK_SIZE])
def test_cluster_export_omits_every_chunk_of_a_refused_call(frame_count):
    confirmed = dict(enumerate(map(encode_chunk, create_chunks(0, {"on": [True] * 100})), 1))
    refused = dict(enumerate(map(encode_chunk, create_chunks(0, {"on": [False] * frame_count})), 2))
    assert select_chunks(confirmed, confirmed | refused) == (confirmed, [])
