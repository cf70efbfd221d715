"""Splits the text of `--command` by the shell's quoting rules, and finds its placeholders."""

import re
import shlex

# Group 1 is a literal, written {{word}}. Group 2 is a placeholder. ${word} is neither.
PLACEHOLDER_PATTERN = re.compile(r"\{(\{[A-Za-z_][\w:.+-]*\})\}|(?<!\$)\{([A-Za-z_][\w:.+-]*)\}")
_ESCAPE = re.compile(r"\\\n|(\\.)")  # Group 1 is any escape but a line continuation.
_QUOTED_TEXT = re.compile(r"""('[^']*')|"(?:\\.|[^"\\])*"|\\.""", re.DOTALL)  # Group 1 has no escapes.


def split_command(command: str) -> list[str]:
    """Split `command` into arguments. `shlex` alone would keep the newline of a line continuation."""
    return shlex.split(_QUOTED_TEXT.sub(lambda match: match[1] or _remove_line_continuations(match[0]), command))


def _remove_line_continuations(text: str) -> str:
    """Raises `ValueError` for an escape whose backslash a shell removes and `shlex` keeps."""
    for escape in _ESCAPE.findall(text) if text.startswith('"') else ():
        if escape in (r"\$", r"\`"):
            raise ValueError(
                f"{escape} in double quotes is ambiguous; write {escape[1]} to pass only that character, "
                f"or \\{escape} to pass the backslash too"
            )
    return _ESCAPE.sub(r"\1", text)
