import pytest
from pyroaring import BitMap

from tests.support.crystals import create_random_crystals, encode_dials_archive, encode_stream
from tests.support.streams import format_chunk
from wedgeline.formats.frame_results import InvalidFrameResultsError, parse_frame_results

FRAMES = BitMap(range(4))


def test_stream_gives_peak_and_crystal_counts():
    chunk = format_chunk("run.h5", 3).replace("hit = 0\n", "hit = 0\nnum_peaks = 7\n")
    payload = encode_stream(create_random_crystals([1, 1])) + chunk.encode()
    assert parse_frame_results(payload, FRAMES, 4) == ([1, 3], {"peak_count": [None, 7], "crystal_count": [2, 0]})


def test_dials_output_gives_outcomes_and_crystal_counts():
    payload = encode_dials_archive(create_random_crystals([0, 2, 2]), file_name="run_data_000000.h5")
    columns = {"outcome": ["integrate_ok"] * 2, "crystal_count": [1, 2]}
    assert parse_frame_results(payload, FRAMES, 4) == ([0, 2], columns)


def test_json_lines_give_a_column_for_each_key():
    payload = b'{"frame":0,"peak_count":0}\n{"frame":2,"peak_count":null,"reason":"corrupt"}\n'
    assert parse_frame_results(payload, FRAMES, 4) == ([0, 2], {"peak_count": [0, None], "reason": [None, "corrupt"]})


@pytest.mark.parametrize("payload", [b"", b"\xff\x00", b"[1]", b'{"hits":3}', b'{"hits":[{"frame":1}]}'])
def test_other_results_give_no_column(payload):
    assert parse_frame_results(payload, FRAMES, 4) == ([], {})


@pytest.mark.parametrize("payload", [b'{"frame":1}\n{"frame":1}', b'{"frame":4}', b'{"frame":-1}'])
def test_values_of_an_ambiguous_or_foreign_frame_are_refused(payload):
    with pytest.raises(InvalidFrameResultsError, match="a result names frame"):
        parse_frame_results(payload, FRAMES, 4)


def test_values_that_only_python_writes_as_json_cost_no_other_value():
    payload = b'{"frame": 0, "mean": NaN, "sum": 1}\n{"frame": 1, "mean": -Infinity, "sum": 2}\n'
    numbers, columns = parse_frame_results(payload, FRAMES, 4)
    assert (numbers, columns["sum"], columns["mean"]) == ([0, 1], [1, 2], [None, float("-inf")])


@pytest.mark.parametrize("line", [b'{"frame":1,', b'{"total":3}', b"done", b"[1]", b'{"frame":1,"name":"\xff"}'])
def test_json_lines_with_an_invalid_line_are_an_error(line):
    with pytest.raises(InvalidFrameResultsError, match="JSON lines"):
        parse_frame_results(b'{"frame":0,"sum":1}\n' + line, FRAMES, 4)


@pytest.mark.parametrize("payload", [b'Starting\n{"frame":0,"sum":1}', b'{"frame":"1"}', b'{"frame":true}'])
def test_json_lines_that_give_no_value_are_an_error(payload):
    with pytest.raises(InvalidFrameResultsError, match="JSON lines"):
        parse_frame_results(payload, FRAMES, 4)
