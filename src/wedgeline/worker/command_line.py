"""Splits the text of `--command` by the shell's quoting rules."""

import re
import shlex

_ESCAPE = re.compile(r"\\\n|\\([$`])|(\\.)")  # Group 2 is any escape that `shlex` handles as the shell does.
_QUOTED_TEXT = re.compile(r"""('[^']*')|"(?:\\.|[^"\\])*"|\\.""", re.DOTALL)  # Group 1 has no escapes.


def split_command(command: str) -> list[str]:
    """`shlex` alone would keep a line continuation, and in double quotes the backslash before `$` or a backtick."""
    return shlex.split(_QUOTED_TEXT.sub(lambda match: match[1] or _ESCAPE.sub(r"\1\2", match[0]), command))
