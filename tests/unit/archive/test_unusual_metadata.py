"""No `user_data` that an image can have keeps its wedge file or its master file from being written."""

import itertools
import math

import pytest

from tests.support.run_directories import WEDGE_SIZE, create_directory, create_frame
from wedgeline.formats.cbor import replace_map_entries
from wedgeline.formats.wedge_file import FrameStub, read_stored_contents

NUMBERS = [-(2**64), -(2**63) - 1, -(2**63), 2**64 - 1, 1, True, 0.5, math.inf, 1e300]
VALUES = [*NUMBERS, "text", "\0", "", b"\xff", [], [{"a": -(2**64)}], {"b": {"": [math.nan]}}, None]


def create_payload(number, value):
    return replace_map_entries(memoryview(create_frame(number)), {"user_data": {"offset": value}})


@pytest.mark.parametrize("first_value", VALUES, ids=repr)
def test_any_pair_of_values_is_archived(tmp_path, first_value):
    directory = create_directory(tmp_path / "run")
    for index, values in enumerate(itertools.product([first_value], VALUES)):
        first_frame = index * WEDGE_SIZE
        frames = [
            (first_frame + offset, create_payload(first_frame + offset, each)) for offset, each in enumerate(values)
        ]
        stub = FrameStub.create(first_frame + 2, create_payload(first_frame + 2, first_value))
        wedge = directory.add_frames(index, frames.copy, [stub])
        assert list(directory.iter_frames(index)) == frames
        if all(value in NUMBERS for value in values):
            table = read_stored_contents(wedge.files[0].path).metadata
            assert table.get_original_values("offset").tolist() == [*values, first_value]
    assert len(directory.regenerate_derived_files().frames) == 2 * len(VALUES)
