"""Refuses a fraction as the value of an integer option or argument, which its conversion would round."""

import contextlib
import re
from decimal import Decimal, InvalidOperation
from typing import get_args

from cyclopts import App, ArgumentCollection, CycloptsError

_THOUSANDS_SEPARATOR = re.compile(r"[+-]?[1-9]\d{0,2}\.\d{3}")  # `1.000` can mean 1000.


def _is_fraction(text: str) -> bool:
    """A size such as `1.5MB` is no fraction."""
    number_text = text.strip().rstrip("bB ")
    with contextlib.suppress(InvalidOperation):
        number = Decimal(number_text)
        return number != number.to_integral_value() or bool(_THOUSANDS_SEPARATOR.fullmatch(number_text))
    return False


def validate_integer_tokens(_app: App, _commands: tuple[str, ...], arguments: ArgumentCollection) -> None:
    """A `config` callback, which gets the text of the arguments of every command before its conversion."""
    for argument in arguments:
        for token in argument.tokens:
            if int in (argument.hint, *get_args(argument.hint)) and _is_fraction(token.value):
                raise CycloptsError(msg=f"{argument.name} is {token.value!r:.50}, expected an integer such as 1300")
