"""Metadata values are stored as given, or refused."""

import h5py
import numpy as np
import pytest

from wedgeline.client.creation import encode_run_metadata
from wedgeline.client.grouping import find_group_name
from wedgeline.client.image_metadata import ImageMetadata
from wedgeline.client.metadata_columns import create_chunks
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.image_format import _convert_value


@pytest.mark.parametrize("value", [np.timedelta64(5, "ps"), np.datetime64(5, "ns"), np.array([5], "m8[ns]")])
def test_value_is_not_stored_without_its_unit(value):
    with pytest.raises(InvalidRequestError, match="fixed unit"):
        _convert_value("metadata", {"delay": value})
    with pytest.raises(InvalidRequestError, match="not supported"):
        encode_run_metadata(None, {"delay": value})


def test_column_may_be_an_hdf5_dataset(tmp_path):
    with h5py.File(tmp_path / "timing.h5", "w") as file:
        file["delay"], file["state"] = [5.0, np.nan], ["light", "dark"]
        (chunk,) = create_chunks(0, dict(file))
    assert chunk.columns == {"delay": [5.0, None], "state": ["light", "dark"]}


@pytest.mark.parametrize("value", [{}, {"delay": None}, {"pulse": {}}])
def test_map_without_a_value_has_one_group_name(value):
    (columns := ImageMetadata()).add_frames([(0, {"laser": value})], 1)
    assert list(columns.group_frames(["laser"])) == [find_group_name({"laser": value}, ["laser"])] == ["(no value)"]
