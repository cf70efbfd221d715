"""Repeatable options of the form NAME=VALUE."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from wedgeline.client.attachment_file import read_attachment_file
from wedgeline.client.stage import Stage
from wedgeline.errors import InvalidRequestError


def parse_assignments(option: str, expected: str, assignments: Sequence[str]) -> dict[str, str]:
    values: dict[str, str] = {}
    for assignment in assignments:
        name, separator, value = assignment.partition("=")
        if not name or not separator:
            raise InvalidRequestError(f"{option} {assignment!r:.200} is invalid: expected {expected}")
        if name in values:
            raise InvalidRequestError(f"{option} names {name!r:.200} twice; give it once")
        values[name] = value
    return values


def _parse_metadata_value(text: str) -> Any:
    try:
        return msgspec.json.decode(text)
    except (msgspec.DecodeError, UnicodeEncodeError):
        return text


def parse_metadata(assignments: Sequence[str]) -> dict[str, Any]:
    """Each value is JSON, or else text."""
    texts = parse_assignments("--metadata", "KEY=VALUE", assignments)
    return {key: _parse_metadata_value(text) for key, text in texts.items()}


def parse_stages(assignments: Sequence[str]) -> list[Stage]:
    processors = parse_assignments("--stage", "NAME=PROCESSOR", assignments)
    return [Stage(name, processor) for name, processor in processors.items()]


def parse_attachment_paths(assignments: Sequence[str]) -> dict[str, Path]:
    paths = parse_assignments("--attach", "NAME=FILE", assignments)
    return {name: Path(os.path.expanduser(path)) for name, path in paths.items()}


def read_attachments(assignments: Sequence[str]) -> dict[str, bytes]:
    return {name: read_attachment_file(name, path) for name, path in parse_attachment_paths(assignments).items()}
