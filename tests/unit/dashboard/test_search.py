import pytest

from wedgeline.dashboard.monitor import parse_search
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.labels import format_labels


@pytest.mark.parametrize("value", ["007", "", "a=b", "two words", "5'-UTR", '"x"', "a\\b", "a\tb", "Å #1"])
def test_search_recovers_formatted_labels(value):
    labels = {"laser power": "1e3", "sample": value}
    assert parse_search(f"scan {format_labels(labels)}") == ("scan", labels)


@pytest.mark.parametrize(("text", "message"), [("a='b", "no closing quotation"), ("a b", "several words")])
def test_invalid_search_names_the_cause(text, message):
    with pytest.raises(InvalidRequestError, match=message):
        parse_search(text)
