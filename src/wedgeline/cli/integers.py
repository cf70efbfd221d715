"""Refuses a fraction as the value of an integer option or argument, which its conversion would round."""

import re

from cyclopts import App, ArgumentCollection, CycloptsError

# A size such as `1.5MB` does not match. `1.000` does, because it can mean 1000.
_FRACTION = re.compile(r"\.[\d_\s]*(b|e.*)?$|e-", re.IGNORECASE)


def validate_integer_tokens(_app: App, _commands: tuple[str, ...], arguments: ArgumentCollection) -> None:
    """A `config` callback, which gets the text of the arguments of every command before its conversion."""
    for argument in arguments:
        for token in argument.tokens:
            if argument.hint in (int, int | None) and _FRACTION.search(token.value):
                raise CycloptsError(msg=f"{argument.name} is {token.value!r:.50}, expected an integer such as 1300")
