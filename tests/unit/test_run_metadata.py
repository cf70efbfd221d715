"""Run metadata is stored as it was given, or refused."""

import datetime
import math
from unittest import mock

import msgspec
import numpy as np
import pytest

from wedgeline.client.client import Client
from wedgeline.client.creation import build_run_request
from wedgeline.client.run import Run
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError


def encode_metadata(value):
    return build_run_request("run", None, 100, {"a": value}, None).metadata_json


@pytest.mark.parametrize("value", [math.inf, [math.nan], np.float32("nan"), b"lyso", {1: 0.5, "1": 2.0}])
def test_metadata_that_json_would_change_is_refused(value):
    with pytest.raises(InvalidRequestError, match="metadata is not JSON data"):
        encode_metadata(value)


def test_metadata_with_a_json_equivalent_is_accepted():
    value = (None, 1e300, np.int64(3), np.float64(0.5), {1: "x"}, datetime.date(2027, 1, 9))
    assert encode_metadata(value) == b'{"a":[null,1e300,3,0.5,{"1":"x"},"2027-01-09"]}'


@pytest.mark.parametrize("parameter", ["metadata", "attachments"])
def test_array_is_refused_as_a_mapping(parameter):
    arguments = {parameter: np.arange(4)}
    for call in (
        lambda: Client.create_run(mock.Mock(), "run", processor=None, **arguments),
        lambda: Run.reprocess(mock.Mock(), "run", **arguments),
        lambda: Stage("index", "label", **arguments),
    ):
        with pytest.raises(InvalidRequestError, match=f"{parameter} is ndarray, expected Mapping"):
            call()


def test_raw_json_is_accepted_as_metadata():
    assert encode_metadata(msgspec.Raw(b'{"b":1}')) == b'{"a":{"b":1}}'


def test_integer_key_overrides_an_inherited_key():
    run = mock.Mock(metadata={"1": 0.5, "2": 0.5}, attachments={}, processor="label", wedge_size=100)
    run.info.expected_frame_count = None
    patch = mock.patch("wedgeline.client.run.register_run", side_effect=InterruptedError)
    with patch as register_run, pytest.raises(InterruptedError):
        Run.reprocess(run, "copy", metadata={1: 2.0}, keeps_stages=False)
    assert b'{"1":2.0,"2":0.5}' in [getattr(each, "metadata_json", None) for each in register_run.call_args.args]
