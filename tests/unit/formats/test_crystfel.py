import os
from pathlib import Path

import pytest

from tests.support.streams import format_chunk, format_header
from wedgeline.formats.crystfel import InvalidStreamError, StreamJoiner, parse_stream

HEADER = format_header().encode()
CHUNK = format_chunk("a.h5", 0, is_indexed=True).encode()
OTHER_CHUNK = format_chunk("a.h5", 1).encode()
UNIT_CELL = b"----- Begin unit cell -----\na = 79 A\n----- End unit cell -----\n"


def test_stream_is_split_into_header_and_chunks():
    stream = parse_stream(HEADER + UNIT_CELL + CHUNK + OTHER_CHUNK)
    assert (stream.header, stream.geometry, stream.unit_cell) == (HEADER + UNIT_CELL, b"clen = 0.1\n", b"a = 79 A\n")
    assert [(chunk.text, chunk.event, chunk.is_hit, chunk.crystal_count) for chunk in stream.chunks] == [
        (CHUNK, b"//0", True, 1),
        (OTHER_CHUNK, b"//1", False, 0),
    ]


def test_every_truncation_of_a_chunk_is_refused():
    for size in range(1, len(OTHER_CHUNK) - 1):
        with pytest.raises(InvalidStreamError):
            parse_stream(HEADER + CHUNK + OTHER_CHUNK[:size])
        with pytest.raises(InvalidStreamError):
            parse_stream(HEADER + OTHER_CHUNK[:size] + CHUNK)


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (b"", "starts with"),
        (b"CrystFEL stream format 2.3\n" + CHUNK, "0 whole geometry blocks"),
        (HEADER + HEADER + CHUNK, "2 whole geometry blocks"),
        (HEADER + CHUNK + HEADER + OTHER_CHUNK, "is followed by"),
        (HEADER + CHUNK.replace(b"--- End crystal\n", b""), "ends inside a crystal"),
        (HEADER + CHUNK.replace(b"End of peak list\n", b""), "inside a peak list"),
        (HEADER + CHUNK.replace(b"photon_energy_eV", b"energy"), "photon_energy_eV"),
        (HEADER + CHUNK.replace(b"Image filename", b"Image"), "0 'Image filename' lines"),
    ],
)
def test_malformed_stream_is_refused(data, message):
    with pytest.raises(InvalidStreamError, match=message):
        parse_stream(data)


def test_joined_stream_has_one_header():
    joiner = StreamJoiner()
    other_header = format_header(command_line="indexamajig -i other.lst").encode()
    joined = joiner.add_stream(HEADER + CHUNK) + joiner.add_stream(other_header + OTHER_CHUNK)
    assert (joined, joiner.chunk_count) == (HEADER + CHUNK + OTHER_CHUNK, 2)


@pytest.mark.parametrize(
    ("second_stream", "message"),
    [
        (format_header("clen = 0.2\n").encode() + OTHER_CHUNK, "geometry differs"),
        (HEADER + UNIT_CELL + OTHER_CHUNK, "unit cell differs"),
        (HEADER + CHUNK, "merged twice"),
    ],
)
def test_incompatible_streams_are_not_joined(second_stream, message):
    joiner = StreamJoiner()
    joiner.add_stream(HEADER + CHUNK)
    with pytest.raises(InvalidStreamError, match=message):
        joiner.add_stream(second_stream)


@pytest.mark.skipif("WEDGELINE_SAMPLES" not in os.environ, reason="WEDGELINE_SAMPLES is not set")
def test_real_stream_survives_splitting_and_joining():
    data = Path(os.environ["WEDGELINE_SAMPLES"], "crystfel", "test.stream").read_bytes()
    stream, joiner = parse_stream(data), StreamJoiner()
    assert (len(stream.chunks), sum(chunk.crystal_count > 0 for chunk in stream.chunks)) == (70, 32)
    assert b"".join(joiner.add_stream(stream.header + chunk.text) for chunk in stream.chunks) == data
