"""The labels of a run: mutable pairs of a key and a text value, such as `sample=lysozyme`.

Rules:
- A value is never converted, trimmed or normalized, so "007" differs from "7", and "true" is no Boolean.
- A key has no "=", so `KEY=VALUE` splits at the first one.
- A selection (`where`) matches the labels that have each of its keys with exactly its value.
"""

import re
import shlex
from collections.abc import Iterable, Mapping

import msgspec

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_NAME_LENGTH, validate_type

MAX_LABEL_COUNT = 64
MAX_LABELS_SIZE = 4096  # The keys and values of one run have at most this many bytes of UTF-8 in total.
SAMPLE_LABEL = "sample"  # NXmx files have the value of this label as `sample/name`.


def _validate_key(parameter: str, key: object) -> str:
    if not (
        isinstance(key, str)
        and key.isprintable()
        and key == key.strip()
        and "=" not in key
        and 1 <= len(key.encode()) <= MAX_NAME_LENGTH
    ):
        raise InvalidRequestError(
            f"{parameter} has the invalid key {key!r:.200}: use 1 to {MAX_NAME_LENGTH} bytes of printable text, "
            "without '=' and without a leading or trailing space"
        )
    return str.__str__(key)


def _validate_value(parameter: str, key: str, value: object) -> str:
    if not isinstance(value, str):
        raise InvalidRequestError(f"{parameter}[{key!r}] is {type(value).__name__}, expected str: labels are text")
    try:
        is_valid = b"\0" not in value.encode()
    except UnicodeEncodeError:
        is_valid = False
    if not is_valid:
        raise InvalidRequestError(f"{parameter}[{key!r}] is {value!r:.200}, expected valid Unicode without NUL")
    return str.__str__(value)  # The encoder refuses subclasses, such as those of NumPy and `enum`.


def _validate_size(parameter: str, labels: Mapping[str, str]) -> None:
    if len(labels) > MAX_LABEL_COUNT:
        raise InvalidRequestError(f"{parameter} has {len(labels)} keys, expected at most {MAX_LABEL_COUNT}")
    if (size := sum(len(key.encode()) + len(value.encode()) for key, value in labels.items())) > MAX_LABELS_SIZE:
        raise InvalidRequestError(
            f"the keys and values of {parameter} have {size} bytes, expected at most {MAX_LABELS_SIZE}"
        )


def validate_labels(labels: Mapping[str, str] | None, parameter: str = "labels") -> dict[str, str]:
    """Return the labels of a run, or a selection, as a `dict` sorted by key. Errors name `parameter`."""
    if labels is None:
        return {}
    validate_type(parameter, labels, Mapping)
    result = {_validate_key(parameter, key): _validate_value(parameter, key, value) for key, value in labels.items()}
    _validate_size(parameter, result)
    return dict(sorted(result.items()))


def validate_label_changes(changes: Mapping[str, str | None], parameter: str = "labels") -> dict[str, str | None]:
    """Like `validate_labels`, but a value may be None, which removes its key."""
    validate_type(parameter, changes, Mapping)
    removed_keys = [_validate_key(parameter, key) for key, value in changes.items() if value is None]
    labels = validate_labels({key: value for key, value in changes.items() if value is not None}, parameter)
    return {**dict.fromkeys(removed_keys), **labels}


class LabelRecord(msgspec.Struct, frozen=True):
    """The labels that one run has set or hidden itself, and the run from which it inherits the others."""

    run_id: int
    version: int  # It rises with each change that is made on this run.
    source_run_id: int | None
    changes: dict[str, str | None]


def apply_label_changes(labels: Mapping[str, str], changes: Mapping[str, str | None]) -> dict[str, str]:
    """Return `labels` with `changes` merged in, sorted by key. The value None removes its key."""
    return {key: value for key, value in sorted({**labels, **changes}.items()) if value is not None}


def find_label_changes(old_labels: Mapping[str, str], new_labels: Mapping[str, str]) -> dict[str, str | None]:
    """Return the changes with which `apply_label_changes` turns `old_labels` into `new_labels`."""
    return {key: new_labels.get(key) for key, _ in sorted(old_labels.items() ^ new_labels.items())}


def match_labels(labels: Mapping[str, str], where: Mapping[str, str]) -> bool:
    """Return whether `labels` has every key of `where`, with the same value."""
    return where.items() <= labels.items()


def format_labels(labels: Mapping[str, str]) -> str:
    """Return `KEY=VALUE` for each label on one line, from which `shlex.split` recovers each of them."""
    texts = (f"{key}={value}" for key, value in labels.items())
    return " ".join(shlex.quote(text) if re.search(r"""[\s'"\\]""", text) else text for text in texts)


def parse_labels(option: str, assignments: Iterable[str]) -> dict[str, str]:
    """Return the labels or the selection that the `KEY=VALUE` texts of a repeatable `option` give."""
    labels: dict[str, str] = {}
    for assignment in assignments:
        key, separator, value = assignment.partition("=")
        if not key or not separator:
            raise InvalidRequestError(f"{option} {assignment!r:.200} is invalid: expected KEY=VALUE")
        if key in labels:
            raise InvalidRequestError(f"{option} names {key!r:.200} twice; give it once")
        labels[key] = value
    return validate_labels(labels, option)
