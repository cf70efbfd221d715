"""A run that is paused for several doubts has one text with all their reasons."""

from collections.abc import Iterable

from wedgeline.protocol.limits import MAX_TEXT_LENGTH

SEPARATOR = "; also, "


def split_reasons(text: str | None) -> list[str]:
    return text.split(SEPARATOR) if text else []


def join_reasons(reasons: Iterable[str]) -> str | None:
    """Return the text that has each of `reasons` once, or None if there is none."""
    return SEPARATOR.join(dict.fromkeys(reasons))[:MAX_TEXT_LENGTH] or None
