import enum

import numpy as np
import pytest

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.codec import encode_value
from wedgeline.protocol.labels import (
    MAX_LABEL_COUNT,
    MAX_LABELS_SIZE,
    match_labels,
    parse_labels,
    validate_label_changes,
    validate_labels,
)


@pytest.mark.parametrize("value", ["007", "1e3", "true", "null", "", " a ", "a=b=c", '"x"', "<b>Å</b>", "溶菌酶\n"])
def test_parsed_value_stays_text(value):
    assert parse_labels("--label", [f"sample={value}"]) == {"sample": value}


@pytest.mark.parametrize(
    ("assignments", "message"),
    [(["sample"], "expected KEY=VALUE"), (["=x"], "expected KEY=VALUE"), (["a=1", "a=2"], "names 'a' twice")],
)
def test_invalid_assignment_names_its_option(assignments, message):
    with pytest.raises(InvalidRequestError, match=f"--where .*{message}"):
        parse_labels("--where", assignments)


@pytest.mark.parametrize(
    ("labels", "message"),
    [
        ({"delay": 10}, r"labels\['delay'\] is int, expected str"),
        ({"delay": None}, "is NoneType"),
        ({"sample": "a\0"}, "without NUL"),
        ({"sample": "\udcff"}, "valid Unicode"),
        *(({key: "x"}, "invalid key") for key in (1, "", "a=b", "a ", "a\nb", "\udcff", "é" * 65)),
        ({str(index): "" for index in range(MAX_LABEL_COUNT + 1)}, "65 keys"),
        ({"a": "é" * (MAX_LABELS_SIZE // 2)}, "4097 bytes"),
        (["sample=x"], "labels is list"),
    ],
)
def test_invalid_labels_are_refused(labels, message):
    with pytest.raises(InvalidRequestError, match=message):
        validate_labels(labels)


def test_subclasses_of_str_are_encoded_as_their_text():
    state = enum.Enum("State", {"DARK": "dark"}, type=str).DARK
    changes = validate_label_changes({np.str_("old"): None, "laser": state, "sample": np.str_("007")})
    assert encode_value(changes) == encode_value({"old": None, "laser": "dark", "sample": "007"})


def test_selection_needs_every_key_with_exactly_its_value():
    labels = {"sample": "007", "note": ""}
    assert all(match_labels(labels, where) for where in ({}, {"note": ""}, labels))
    assert not any(match_labels(labels, where) for where in ({"sample": "7"}, {"other": ""}, labels | {"a": "b"}))
