"""Splits the text of `--command` by the shell's quoting rules."""

import re
import shlex

_ESCAPE = re.compile(r"\\\n|(\\.)")  # Group 1 is any escape but a line continuation.
_QUOTED_TEXT = re.compile(r"""('[^']*')|"(?:\\.|[^"\\])*"|\\.""", re.DOTALL)  # Group 1 has no escapes.


def split_command(command: str) -> list[str]:
    """Split `command` into arguments. `shlex` alone would keep the newline of a line continuation."""
    return shlex.split(_QUOTED_TEXT.sub(lambda match: match[1] or _ESCAPE.sub(r"\1", match[0]), command))
