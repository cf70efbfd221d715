"""The files that `--command` and `--dependency` name.

The command is only split into words. Nothing here knows a program, a shell's grammar, or whether a file is read.

Rules:
- Each argument, and the value of each option, names a file, whether or not that exists.
- A name with one of `OUTPUT_SUFFIXES` declares a log or a pid file, which is left out. What the program does with a
  file never decides that.
- A word inside an argument, as in the script of `sh -c`, names a file only if it has the suffix of a script or a
  parameter file, or is an executable file.
- A relative path counts in the working directory and in each directory that a word names, under one name.
- A path with a placeholder other than {run} belongs to one attempt, and is left out. If it has {wedge} or
  {first_frame}, the command declares that its content may depend on the wedge, so it has no digest as a module either.
- The system's executables and Python are left out, like installed packages, because they may differ between hosts.
  So are the executables in `bin` of a Python environment, whose first line can have that environment's path.
"""

import contextlib
import glob
import os
import re
import shlex
import shutil
from collections.abc import Iterator, Sequence

from wedgeline.worker.command_line import PLACEHOLDER_PATTERN
from wedgeline.worker.messages import FileSet
from wedgeline.worker.python_hook.wedgeline_module_recorder import VIRTUAL_PREFIXES

CODE_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".pl", ".jl", ".R", ".awk", ".phil", ".geom", ".cell")
OUTPUT_SUFFIXES = (".log", ".err", ".pid")
SYSTEM_PREFIXES = ("/usr/bin/", "/usr/sbin/", "/usr/lib", "/usr/local/bin/", "/bin/", "/sbin/")
ENVIRONMENT_MARKERS = ("pyvenv.cfg", "conda-meta")  # The root of a virtual or conda environment has one of these.
MAX_PATH_LENGTH = 1024  # A longer argument is a program's text.
_WORD_SEPARATOR = re.compile(r"""[\s=;|&<>()'",]+""")
_OPTION_PREFIX = re.compile(r"[\w.-]+=|-[A-Za-z]|@")
_ANY_TEXT = "\2"  # Replaces a placeholder such as {scratch}.
_WEDGE_NUMBER = "\1"  # Replaces {wedge} and {first_frame}.

NamedFiles = dict[str, FileSet]  # The file sets are keyed by a name that is the same for every worker.


class CommandFiles:
    """The files that the command with the unexpanded `arguments` names for the run `run_name`."""

    def __init__(self, arguments: Sequence[str], run_name: str) -> None:
        values = {"run": run_name, "wedge": _WEDGE_NUMBER, "first_frame": _WEDGE_NUMBER}

        def expand_placeholder(match: re.Match[str]) -> str:
            return match[1] or values.get(match[2], _ANY_TEXT)

        texts = [PLACEHOLDER_PATTERN.sub(expand_placeholder, argument) for argument in arguments]
        self._program = texts[0]
        self._arguments = _list_paths(texts if "/" in self._program else texts[1:])
        words = [word for text in texts[1:] for word in _iter_words(text)]
        self._words = _list_paths(words)
        self._wedge_paths = [_compile_wedge_path(word) for word in dict.fromkeys(words) if _WEDGE_NUMBER in word]
        self._variable_words = [word for word in (*self._arguments, *self._words) if "$" in word or "~" in word]

    def list_files(self) -> NamedFiles:
        files = {}
        for word, paths in self._list_candidates().items():
            has_code_suffix = word.endswith(CODE_SUFFIXES)
            own_paths = [path for path in paths if not _is_installed_program(path)]
            if own_paths and (has_code_suffix or word in self._arguments or any(map(_is_executable, own_paths))):
                patterns = tuple(_create_pattern(path, allows_wildcards=has_code_suffix) for path in own_paths)
                files[word] = FileSet(patterns, are_alternatives=True, labels=tuple(map(os.fsencode, own_paths)))
        program_path = self._find_script()
        if program_path and not _is_installed_program(program_path):
            files[self._program] = FileSet((_create_pattern(program_path),), are_alternatives=True)
        return {f"file {word}": file_set for word, file_set in files.items()}

    def list_candidate_paths(self) -> list[bytes]:
        """Return each path whose existence, type or mode decides what `list_files` returns."""
        paths = [path for paths in self._list_candidates().values() for path in paths]
        return [os.fsencode(_expand_path(path)) for path in paths]

    def resolve_environment(self) -> list[str | None]:
        """Return what `list_files` takes from the environment's variables."""
        return [self._find_script(), *map(_expand_path, self._variable_words)]

    def is_wedge_specific(self, path: bytes) -> bool:
        """Return whether the command names the file at the absolute `path` with {wedge} or {first_frame}."""
        return bool(self._wedge_paths) and any(regex.fullmatch(os.fsdecode(path)) for regex in self._wedge_paths)

    def _list_candidates(self) -> dict[str, list[str]]:
        """Return, for each word, its path in the working directory and in each directory that a word names."""
        directories = ["", *(word for word in self._words if os.path.isdir(_expand_path(word)))]
        return {
            word: list(dict.fromkeys(os.path.join(directory, word) for directory in directories))
            for word in (*self._arguments, *self._words)
        }

    def _find_script(self) -> str | None:
        return shutil.which(self._program) if self._program.endswith(CODE_SUFFIXES) else None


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
            files[name] = FileSet((*files.get(name, FileSet(())).patterns, pattern, pattern + b"/**"))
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
    """Return those of `words`, and of their values if they are options, that can be the path of an input file."""
    values = [word[match.end() :] for word in words if (match := _OPTION_PREFIX.match(word))]
    return [
        path
        for path in dict.fromkeys([*words, *values])
        if 0 < len(path) <= MAX_PATH_LENGTH
        and not {_ANY_TEXT, _WEDGE_NUMBER, "\n"} & {*path}
        and not path.startswith(("-", *VIRTUAL_PREFIXES))
        and not path.endswith(OUTPUT_SUFFIXES)
    ]


def _compile_wedge_path(word: str) -> re.Pattern[str]:
    """Return an expression that matches `word` below any directory, since the command may change to another."""
    expression = re.escape(os.path.normpath("/" + _expand_path(word)).lstrip("/"))
    return re.compile(".*/" + expression.replace(_ANY_TEXT, ".*").replace(_WEDGE_NUMBER, "[0-9]+"))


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
    root, directory_name = os.path.split(os.path.dirname(real_path))
    if directory_name == "bin" and any(os.path.exists(os.path.join(root, name)) for name in ENVIRONMENT_MARKERS):
        return True
    if path.endswith(CODE_SUFFIXES):
        return False
    return real_path.startswith(SYSTEM_PREFIXES) or bool(re.fullmatch(r"python[\d.]*t?", os.path.basename(real_path)))
