"""The files that `--command` and `--dependency` name.

The command is only split into words. Nothing here knows a program, a shell's grammar, or whether a file is read.

Rules:
- Each argument, and the value of each option, names a file, whether or not that exists.
- A word inside an argument, as in the script of `sh -c`, names a file only if it has the suffix of a script or a
  parameter file, or is an executable file. It counts in the working directory and in each directory that a word names.
- A path with a placeholder other than {run} belongs to one attempt, and is left out.
- The system's executables and Python are left out, like installed packages, because they may differ between hosts.
"""

import contextlib
import glob
import os
import re
import shlex
import shutil
from collections.abc import Iterator, Sequence

from wedgeline.worker.command_line import PLACEHOLDER_PATTERN
from wedgeline.worker.python_hook.wedgeline_module_recorder import VIRTUAL_PREFIXES

CODE_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".pl", ".jl", ".R", ".awk", ".phil", ".geom", ".cell")
SYSTEM_PREFIXES = ("/usr/bin/", "/usr/sbin/", "/usr/lib", "/usr/local/bin/", "/bin/", "/sbin/")
MAX_PATH_LENGTH = 1024  # A longer argument is a program's text.
_WORD_SEPARATOR = re.compile(r"""[\s=;|&<>()'",]+""")
_OPTION_PREFIX = re.compile(r"[\w.-]+=|-[A-Za-z]|@")

NamedFiles = dict[str, tuple[bytes, ...]]  # The glob patterns of each name, which is the same for every worker.


class CommandFiles:
    """The files that the command with the unexpanded `arguments` names for the run `run_name`."""

    def __init__(self, arguments: Sequence[str], run_name: str) -> None:
        def expand_placeholder(match: re.Match[str]) -> str:
            return match[1] or (run_name if match[2] == "run" else "\0")

        texts = [PLACEHOLDER_PATTERN.sub(expand_placeholder, argument) for argument in arguments]
        self._program = texts[0]
        self._arguments = _list_paths(texts if "/" in self._program else texts[1:])
        self._words = _list_paths([word for text in texts[1:] for word in _iter_words(text)])

    def list_files(self) -> NamedFiles:
        files = {path: _create_pattern(path) for path in self._arguments if not _is_installed_program(path)}
        for directory in ["", *(word for word in self._words if os.path.isdir(_expand_path(word)))]:
            for path in (os.path.join(directory, word) for word in self._words):
                if path.endswith(CODE_SUFFIXES):
                    files[path] = _create_pattern(path, allows_wildcards=True)
                elif _is_executable(path) and not _is_installed_program(path):
                    files[path] = _create_pattern(path)
        if self._program.endswith(CODE_SUFFIXES) and (program_path := shutil.which(self._program)):
            files[self._program] = _create_pattern(program_path)
        return {f"file {path}": (pattern,) for path, pattern in files.items()}

    def list_possible_outputs(self) -> set[str]:
        """Return the names of the arguments that are neither scripts, parameter files nor executables."""
        return {
            f"file {path}" for path in self._arguments if not (path.endswith(CODE_SUFFIXES) or _is_executable(path))
        }


def get_dependency_name(path: str) -> str:
    """Return the last component of `path`, so that workers may have a dependency in different directories."""
    return os.path.basename(os.path.abspath(path))


def list_dependencies(paths: Sequence[str], run_name: str | None) -> NamedFiles:
    """Each of `paths` is a file or a directory. Without `run_name`, omit those that have the placeholder {run}."""
    files: NamedFiles = {}
    for path in paths:
        if run_name is not None or "{run}" not in path:
            pattern = os.fsencode(glob.escape(path.replace("{run}", run_name or "")))
            name = f"dependency {get_dependency_name(path)}" + (f" of run {run_name}" if "{run}" in path else "")
            files[name] = (*files.get(name, ()), pattern, pattern + b"/**")
    return files


def _iter_words(text: str) -> Iterator[str]:
    """Split `text` twice: by the shell's quoting, which keeps a quoted path whole, and at every separator."""
    yield text
    yield from _WORD_SEPARATOR.split(text)
    lexer = shlex.shlex(text, posix=True, punctuation_chars=True)
    lexer.whitespace_split = True
    with contextlib.suppress(ValueError):  # A quote is not closed, so the text is not for a shell.
        yield from lexer


def _list_paths(words: Sequence[str]) -> list[str]:
    """Return those of `words`, and of their values if they are options, that can be the path of an ordinary file."""
    values = [word[match.end() :] for word in words if (match := _OPTION_PREFIX.match(word))]
    return [
        path
        for path in dict.fromkeys([*words, *values])
        if 0 < len(path) <= MAX_PATH_LENGTH
        and not {"\0", "\n"} & {*path}
        and not path.startswith(("-", *VIRTUAL_PREFIXES))
    ]


def _expand_path(path: str) -> str:
    return os.path.expanduser(os.path.expandvars(path))


def _create_pattern(path: str, allows_wildcards: bool = False) -> bytes:
    pattern = glob.escape(_expand_path(path))
    return os.fsencode(pattern.replace("[*]", "*").replace("[?]", "?") if allows_wildcards else pattern)


def _is_executable(path: str) -> bool:
    return os.path.isfile(expanded_path := _expand_path(path)) and os.access(expanded_path, os.X_OK)


def _is_installed_program(path: str) -> bool:
    if not _is_executable(path):
        return False
    real_path = os.path.realpath(_expand_path(path))
    return real_path.startswith(SYSTEM_PREFIXES) or bool(re.fullmatch(r"python[\d.]*t?", os.path.basename(real_path)))
