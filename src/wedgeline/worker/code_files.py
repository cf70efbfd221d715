"""The files that hold a processor's own code, so that an edit changes its fingerprint.

Rules:
- A Python file brings every file that its `import` statements name below the same root directory, whether or not the
  statement has run yet. PYTHONPATH and `sys.path` add roots below the parent of the first root, and relative ones
  below the working directory. A module is hashed in every root that has it, because the order of the roots at run time
  is unknown. Other installed packages are left out, because they may differ between hosts.
- A command line brings the scripts, parameter files and executables that it names. Executables that come from PATH or
  from the system, and Python itself, are left out for the same reason. So is a file that the command line itself
  writes. A relative path is looked up in the working directory, and in each directory that the command changes to.
- A file that appears after the scan is not in the digest, so no result may depend on it: see `find_new_files`.
- The digest covers only the contents and the order in which they are found, so each copy of a directory has the same.
- A file's signature is taken before it is read, and compared after each use. A result thus never has an older digest
  than its code. Equal contents do not prove that, because an edit may have been reverted.
- Python's bytecode cache of a file is removed if it may be from an earlier content: see bytecode_cache.py.
"""

import ast
import contextlib
import hashlib
import importlib.machinery
import importlib.util
import itertools
import os
import re
import shlex
import shutil
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

from wedgeline.worker.bytecode_cache import remove_stale_bytecode
from wedgeline.worker.python_source import parse_source, read_exported_names
from wedgeline.worker.search_paths import iter_search_paths

PARAMETER_SUFFIXES = (".phil", ".geom", ".cell")
CODE_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".pl", ".jl", ".R", ".awk", *PARAMETER_SUFFIXES)
RUN_PLACEHOLDER = "{run}"
DIRECTORY_CHANGE_WORDS = ("cd", "pushd", "-C", "--chdir")
EXECUTABLE_HEADERS = (b"#!", b"\x7fELF")
SYSTEM_DIRECTORIES = ("/usr", "/bin", "/sbin")
PACKAGE_DIRECTORY_NAMES = ("site-packages", "dist-packages")
_WORD_SEPARATOR = re.compile(r"""[\s=;|&<>()'"]+""")  # An argument may be an option or the script of `sh -c`.
_INTERPRETER = re.compile(r"(?:.*/)?(?:(?:\w+\.)?python[\d.]*|(?:ba|c|tc|z)?sh|perl|julia|Rscript|source)")
_OPTION = re.compile(r"(?:([\w.-]+)=|(-[A-Za-z]))(.+)")
_SHELL_WORD = r"""(?:"[^"]*"|'[^']*'|\\.|[^\s;|&<>()'"\\])+"""
# Group 1 is the target of a redirection, and group 2 the last argument of a program that writes it.
_OUTPUT_PATH = re.compile(
    rf">\s*({_SHELL_WORD})|(?<![\w.-])(?:cp|mv|tee)\s(?!-t)[^;|&<>()\n]*?({_SHELL_WORD})\s*(?:\d?>|[;|&<)\n]|$)"
)
_PYTHON_FLAGS = r"-[bBdEiIOPqsSuv]+"
_PYTHON_OPTION = rf" +(?:{_PYTHON_FLAGS}|-[WX] *\S+)"
_GROUPED_MODULE_OPTION = re.compile(rf"python[\d.]*(?:{_PYTHON_OPTION})* +{_PYTHON_FLAGS}m +([\w.]+)")
_ENV_LAUNCHER = rf"(?:/usr/bin/|/bin/)?env(?: +-C +{_SHELL_WORD})?"
# The interpreter must start a command, because `python` may also be an argument. `-c` and `-m` take no script file.
_SCRIPT_AFTER_OPTIONS = re.compile(
    rf"(?:^|[;|&(\n])\s*(?:(?:{_ENV_LAUNCHER}|exec|nice|nohup|srun|time|timeout|\w+=\S*|[-\d]\S*) +)*(?:[^\s;|&(]*/)?"
    rf"(?:(?:\w+\.)?python[\d.]*(?:{_PYTHON_OPTION})+"
    r"|(?:ba|c|tc|z)?sh(?: +(?:-[aeflux]*o +\w+|-[aefluvx]+|--[a-z]+))+"
    r"|(?:perl|julia|Rscript)(?: +(?:-[wWT]|--\S+))+"
    rf") +(?!-)({_SHELL_WORD})"
)

_Signature = tuple[int, int, int] | None


class _CommandLine:
    """The files that `arguments` name. With `run_name`, only those whose path depends on the placeholder {run}."""

    def __init__(self, arguments: Sequence[str], run_name: str | None) -> None:
        self._run_name, self._directory = run_name, Path.cwd()
        words = [word for argument in arguments for word in _WORD_SEPARATOR.split(argument)]
        shell_words = list(_iter_shell_words(arguments))
        self._pair_lists = [list(itertools.pairwise(words)), list(itertools.pairwise(shell_words))]
        word_pairs = list(itertools.chain(*self._pair_lists))
        names = [*arguments, *words, *shell_words]
        if arguments[0].endswith(CODE_SUFFIXES):
            names.append(shutil.which(arguments[0]) or "")
        names += [part.removeprefix("@") for word in (*words, *shell_words) for part in word.split(",")]
        matches = (match for word in shell_words for match in _OUTPUT_PATH.finditer(word))
        output_paths = {Path(name) for match in matches for name in _split_script(match[1] or match[2])}
        self._names = [name for name in dict.fromkeys(names) if Path(name) not in output_paths]
        self._words = {*words} & {*self._names}
        self._script_names = [word for program, word in word_pairs if _INTERPRETER.fullmatch(program)]
        texts = [shlex.join(arguments), *shell_words]
        operands = (operand for text in texts for operand in _SCRIPT_AFTER_OPTIONS.findall(text))
        self._operand_names = [name for operand in operands for name in _split_script(operand)]
        self.python_paths = [word.partition("=")[2] for word in shell_words if word.startswith("PYTHONPATH=")]
        self.module_names = [word for option, word in word_pairs if option == "-m" and "/" not in word]
        self.module_names += _GROUPED_MODULE_OPTION.findall(" ".join(words))
        # `python DIRECTORY` executes this file.
        self._names += [os.path.join(name, "__main__.py") for name in self._script_names + self._operand_names if name]

    def list_directories(self, run_name: str | None) -> list[Path]:
        lists = (_list_working_directories(self._directory, pairs, run_name) for pairs in self._pair_lists)
        return list(dict.fromkeys(itertools.chain(*lists)))

    def list_shared_directories(self) -> list[Path]:
        return self.list_directories(None) if self._run_name else []

    def has_missing_files(self) -> bool:
        names = {Path(word).name for word in self._words if word.endswith(CODE_SUFFIXES) and "{" not in word}
        return bool(names - {path.name for path in self.list_paths()})

    def list_paths(self) -> list[Path]:
        """Return the scripts, parameter files and executables that exist now."""
        paths, shared_directories = [], self.list_shared_directories()
        for name, directory in itertools.product(self._names, self.list_directories(self._run_name)):
            if directory in shared_directories and RUN_PLACEHOLDER not in name:
                continue
            path = _expand_path(directory, name, self._run_name)
            with contextlib.suppress(PermissionError, FileNotFoundError):
                if os.path.isfile(path) and (
                    path.suffix in CODE_SUFFIXES
                    or name in self._script_names
                    or (name in self._operand_names and not _is_system_file(path))
                    or _is_own_executable(path)
                ):
                    paths.append(path)
        return paths


class CodeFiles:
    def __init__(self) -> None:
        self._command: _CommandLine | None = None
        self._directories: list[Path] = []  # The possible working directories.
        self._search_paths = _split_python_path(os.environ.get("PYTHONPATH"))  # May be relative to `_directories`.
        self._inserted_paths: list[Path] = []  # The search paths that precede the directory of a script.
        self._missing_modules: set[Path] = set()  # Files that an import would find if they existed.
        self._signatures: dict[Path, _Signature] = {}
        self._digests: dict[Path, bytes] = {}
        self._unimported_modules: dict[Path, str] = {}  # The name of each module that was not seen in memory yet.

    def add_module(self, module_name: str) -> None:
        """Call before the module is imported."""
        parts = module_name.split(".")
        self._directories = [Path.cwd()]
        self._inserted_paths = [Path(), *self._search_paths]
        if spec := importlib.util.find_spec(parts[0]):
            file_locations = [spec.origin] if spec.has_location and spec.origin else []
            for location in spec.submodule_search_locations or file_locations:
                self._add_imports(Path(location).absolute().parent, [parts])

    def add_command(self, arguments: Sequence[str], run_name: str | None = None) -> None:
        """With `run_name`, add only the files whose path depends on the placeholder {run}."""
        self._command = command = _CommandLine(arguments, run_name)
        self._directories = command.list_directories(run_name)
        self._search_paths += [path for text in command.python_paths for path in _split_python_path(text)]
        self._inserted_paths = []  # Those of a transform apply only to the slot's process.
        for path in command.list_paths():
            with contextlib.suppress(PermissionError, FileNotFoundError):
                self._add_imports(path.resolve().parent, self._add_file(path, []))
        for directory, name in itertools.product(self._directories, command.module_names):
            if directory not in command.list_shared_directories():
                self._add_main_module(directory, name.split("."))

    def _add_main_module(self, directory: Path, parts: list[str]) -> None:
        """Add the module that `python -m` executes in the working directory `directory`."""
        self._inserted_paths = [directory, *self._search_paths]
        roots = (directory / path for path in self._inserted_paths if not _is_installed(path))
        root = next((path for path in roots if _has_module(path, parts)), directory)
        self._add_imports(root, [[*parts, "__main__"]])

    def has_missing_files(self) -> bool:
        """Whether the command names a script or parameter file that does not exist, and that it may create."""
        return self._command is not None and self._command.has_missing_files()

    def find_new_files(self) -> dict[Path, _Signature]:
        """Return the signature of each readable file that `add_command` would add now, and did not add."""
        paths = [*self._command.list_paths(), *self._missing_modules] if self._command else []
        return {
            path: signature for path in paths if path not in self._signatures and (signature := _read_signature(path))
        }

    def count_files(self) -> int:
        """Count the files in the digest, or without one those that have appeared, which a later scan would add."""
        return len(self._signatures or self.find_new_files())

    def compute_digest(self) -> bytes | None:
        return hashlib.sha256(b"".join(self._digests.values())).digest() if self._digests else None

    def refresh_signatures(self) -> set[Path]:
        """Accept each parameter file that was written again with its original content, and return those files."""
        paths = set()
        for path in self._signatures:
            if path.suffix in PARAMETER_SUFFIXES and (signature := _read_signature(path)) != self._signatures[path]:
                with contextlib.suppress(OSError):
                    if hashlib.sha256(path.read_bytes()).digest() == self._digests[path]:
                        self._signatures[path] = signature
                        paths.add(path)
        return paths

    def find_changed_file(self, checks_imported: bool) -> Path | None:
        """An edit of a module that is in memory has no effect, except on a subprocess: pass `checks_imported` then."""
        for path in self._signatures if checks_imported else self._unimported_modules:
            if _read_signature(path) != self._signatures[path]:
                return path
        modules = self._unimported_modules.items()
        self._unimported_modules = {path: name for path, name in modules if name not in sys.modules}
        return None

    def _add_imports(self, root: Path, names: list[list[str]]) -> None:
        """Each of `names` is the parts of a dotted name, of which any prefix may be a module."""
        file_count = None
        while names and file_count != len(self._signatures):  # A new file may add names and search paths.
            file_count = len(self._signatures)
            for directory in self._list_roots(root):
                names = names + self._add_modules(directory, names.copy())

    def _list_roots(self, root: Path) -> list[Path]:
        """Return `root` and the search directories that have the processor's own code, each once, in search order."""
        if root.name in PACKAGE_DIRECTORY_NAMES:
            return [root]
        real_root, roots = root.resolve(), {}
        for path, directory in itertools.product([*self._inserted_paths, root, *self._search_paths], self._directories):
            real_path = Path(os.path.realpath(directory / path))
            trees = [real_root.parent] if path.is_absolute() else [real_root.parent, directory]
            is_own = any(tree != tree.parent and real_path.is_relative_to(tree) for tree in trees)
            if real_path == real_root:
                roots[real_path] = root
            elif is_own and not _is_installed(real_path):
                roots[real_path] = real_path
        return list(roots.values())

    def _add_modules(self, root: Path, names: list[list[str]]) -> list[list[str]]:
        """Add the modules below `root`, and return the names that they import."""
        imported_names = []
        own_package = names[0][:1] if names and root.name in PACKAGE_DIRECTORY_NAMES else None
        seen_names = set()
        while names:
            parts = names.pop()
            if not parts or parts[0] == "wedgeline" or own_package not in (None, parts[:1]):
                continue
            if (name := ".".join(parts)) in seen_names:
                continue
            seen_names.add(name)
            names.append(parts[:-1])
            if parts[-1] == "*":
                init_path = root.joinpath(*parts[:-1], "__init__.py")
                names[:0] = [[*parts[:-1], export] for export in read_exported_names(init_path)]
            stem = str(root.joinpath(*parts))
            for ending in ("/__init__.py", ".py", *importlib.machinery.EXTENSION_SUFFIXES):
                if os.path.isfile(path := Path(stem + ending)):
                    self._unimported_modules[path] = name
                    new_names = self._add_file(path, parts if ending.startswith("/") else parts[:-1])
                    names += new_names
                    imported_names += new_names
                elif ending.endswith(".py") and os.path.isdir(os.path.dirname(stem)):
                    self._missing_modules.add(path)
        return imported_names

    def _add_file(self, path: Path, package: list[str]) -> list[list[str]]:
        """Return the names that a new Python file imports."""
        if path in self._signatures:
            return []
        signature, content = _read_signature(path), path.read_bytes()
        self._signatures[path] = signature
        self._digests[path] = hashlib.sha256(content).digest()
        if path.suffix == ".py" and not _is_installed(path):  # An installer replaces both files.
            remove_stale_bytecode(path, content)
        may_be_python = path.suffix == ".py" or (path.suffix not in CODE_SUFFIXES and b"\0" not in content)
        is_python = path.suffix == ".py" or b"python" in content.partition(b"\n")[0]
        nodes = parse_source(content, is_python) if may_be_python else []
        for search_path, is_inserted in iter_search_paths(nodes, path.resolve()):
            if is_inserted:
                self._inserted_paths.insert(0, search_path)
            else:
                self._search_paths.append(search_path)
        return list(_iter_imported_names(nodes, package))


def _split_script(script: str) -> list[str]:
    """Return the words of `script` without their quotes, up to any quote that is not closed."""
    lexer = shlex.shlex(script, posix=True, punctuation_chars=True)
    lexer.whitespace_split, lexer.commenters = True, ""
    words = []
    with contextlib.suppress(ValueError):
        while (word := lexer.get_token()) is not None:
            words.append(word)
    return words


def _iter_shell_words(words: Sequence[str]) -> Iterator[str]:
    """Yield each of `words`, its name and value if it is an option, and its own words if it is a script."""
    for word in words:
        yield word
        if match := _OPTION.fullmatch(word):
            yield from filter(None, match.groups())
        yield from _iter_shell_words([part for part in _split_script(word) if part != word])


def _list_working_directories(start: Path, word_pairs: list[tuple[str, str]], run_name: str | None) -> list[Path]:
    """A `cd` in a subshell has no lasting effect, so each may start from any earlier directory."""
    directories = [start]
    for name in (word for previous_word, word in word_pairs if previous_word in DIRECTORY_CHANGE_WORDS):
        paths = [_expand_path(directory, name, run_name) for directory in directories]
        directories = list(dict.fromkeys(directories + [path.resolve() for path in paths if os.path.isdir(path)]))
    return directories


def _expand_path(directory: Path, name: str, run_name: str | None) -> Path:
    text = os.path.expanduser(os.path.expandvars(name))
    return directory / (text.replace(RUN_PLACEHOLDER, run_name) if run_name else text)


def _split_python_path(text: str | None) -> list[Path]:
    return [_expand_path(Path(), name, None) for name in text.split(os.pathsep)] if text else []


def _iter_imported_names(nodes: list[ast.AST], package: list[str]) -> Iterator[list[str]]:
    for node in nodes:
        if isinstance(node, ast.Import):
            yield from (alias.name.split(".") for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            parts = package[: len(package) + 1 - node.level] if node.level else []
            parts += node.module.split(".") if node.module else []
            yield from ([*parts, alias.name] for alias in node.names)


def _has_module(root: Path, parts: list[str]) -> bool:
    stem = root.joinpath(*parts)
    return os.path.isfile(f"{stem}.py") or os.path.isfile(stem / "__init__.py")


def _is_installed(path: Path) -> bool:
    return bool({*path.parts} & {*PACKAGE_DIRECTORY_NAMES})


def _is_system_file(path: Path) -> bool:
    return any(map(path.resolve().is_relative_to, SYSTEM_DIRECTORIES))


def _is_own_executable(path: Path) -> bool:
    if _is_system_file(path) or path.resolve().name.startswith("python"):
        return False
    with path.open("rb") as file:
        return file.read(4).startswith(EXECUTABLE_HEADERS)


def _read_signature(path: Path) -> _Signature:
    """Opens the file, because only that makes an NFS client refresh its attributes."""
    try:
        with path.open("rb", buffering=0) as file:
            status = os.fstat(file.fileno())
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns
