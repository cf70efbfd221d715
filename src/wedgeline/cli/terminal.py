"""Text for a terminal. Names and reasons come from users, so they carry neither markup nor escape codes."""

import datetime
import sys
from collections.abc import Iterable, Sequence


def escape_text(text: str) -> str:
    """Replace each character that is not printable, line breaks included, with its Python escape sequence."""
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)


def print_diagnostic(line: str) -> None:
    """Write `line` to stderr in one call. `print` makes several, between which another thread can log."""
    sys.stderr.write(line + "\n")


def format_time(unix_time: float, timespec: str = "seconds") -> str:
    return datetime.datetime.fromtimestamp(unix_time).isoformat(" ", timespec)


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """Print one line for each row, with aligned columns. Unlike a rich table, it is fast for a million rows."""
    table = [header, *rows]
    columns = [[escape_text(row[index]) for row in table] for index in range(len(header))]
    template = "".join(f"%-{max(map(len, column))}s  " for column in columns[:-1]) + "%s"
    print("\n".join((template % row).rstrip() for row in zip(*columns, strict=True)), flush=True)
