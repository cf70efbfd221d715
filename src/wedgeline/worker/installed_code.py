"""The digests of the installed packages and the programs that an attempt has used.

Hosts differ in such code, so the registry accepts a result with another digest, and marks the run.

Rules:
- A package counts like a module: for the attempt that loads it, and while the process that loaded it lives. Its digest
  covers all its Python files and native libraries, so it does not depend on which of them an attempt has loaded.
- A program counts if a recorded Python process, such as the slot's own, starts a command that names it. So does each
  program that a shell script among those names. The worker does not know whether a named program really ran.
- The executables that the processes of `--command` run are sampled too, which shows those that no word names or that a
  script finds on another `PATH`. For a shell, that is the script which it reads.
  A sample can miss a short process, and a name that a result lacks is not compared.
- Each use has the signature that the file had then. If the file no longer has it, what was used is unknown, and the
  digest is one that no content has.
- A script that the attempt itself has written is its output, unless that path was an installed program before.
- A name has no directory. Several directories with one name are numbered in the order of their first uses.
"""

import contextlib
import itertools
import os
import re
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import xxhash

from wedgeline.worker.named_files import CommandFiles
from wedgeline.worker.process_tree import list_child_pids
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

# A larger native library counts with its size and this many of its first bytes, which hold its build id.
MAX_LIBRARY_READ_SIZE = 1 << 20
READ_SIZE = 1 << 20
MAX_FIRST_LINE_SIZE = 256
MAX_CACHED_COUNT = 1024
CLOCK_REALTIME_COARSE = 5  # File times come from this clock of Linux.
_CODE_FILE_NAME = re.compile(r".*\.(py|so(\.[\d.]+)?)")
_SHELL_FIRST_LINE = re.compile(rb"#!.*\b(ba|da|z|k|t?c)?sh\b")
_SHELL_NAME = re.compile(r"(ba|da|z|k|t?c)?sh")
# One command often runs several interpreters of one name, whose order would depend on the times of the samples.
_INTERPRETER_NAME = re.compile(rf"python[\d.]*t?|{_SHELL_NAME.pattern}")
_COMMENT = re.compile(r"(^|\s)#.*")


class Use(NamedTuple):
    pid: int
    name: str  # It starts with one of `recorder.USE_PREFIXES` or `recorder.FILE_USE_NAMES`.
    path: str
    signature: bytes


class _Package(NamedTuple):
    digest: bytes
    signatures: dict[str, bytes]  # The signatures of its files are keyed by path.


class _Program(NamedTuple):
    digest: bytes
    words: list[str]  # The words of a shell script.


class InstalledCode:
    """Belongs to the process of one slot."""

    def __init__(self) -> None:
        self._packages: dict[str, _Package] = {}  # The packages are keyed by path.
        self._programs: dict[tuple[str, bytes], _Program] = {}  # The programs are keyed by path and signature.
        # The packages that are in memory are keyed by pid, name and path. Each has every digest that the process used.
        self._resident_digests: dict[tuple[int, str, str], set[bytes]] = {}
        self._program_digests: dict[tuple[str, str], set[bytes]] = {}  # These belong to the current attempt.
        self._installed_paths: set[str] = set()  # The programs at these paths have been older than an attempt.
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)

    def start_attempt(self) -> None:
        self._program_digests = {}
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)
        for key in [key for key in self._resident_digests if not os.access(f"/proc/{key[0]}", os.F_OK)]:
            del self._resident_digests[key]

    def add_uses(self, uses: Iterable[Use], command_files: CommandFiles | None = None) -> None:
        for pid, name, path, signature in dict.fromkeys(uses):
            if name.startswith(recorder.PACKAGE_PREFIX):
                root = recorder.find_package_root(path) or path
                digests = self._resident_digests.setdefault((pid, name, root), set())
                digests.add(self._get_package_digest(root, path, signature))
            elif not (command_files and command_files.is_wedge_specific(os.fsencode(path))):
                self._add_program(name, path, signature)

    def list_digests(self) -> dict[str, bytes]:
        """Return the digests of the current attempt by name."""
        by_name: dict[str, dict[str, set[bytes]]] = {}
        packages = ((key[1:], digests) for key, digests in self._resident_digests.items())
        programs = (item for item in self._program_digests.items() if item[0][1] in self._installed_paths)
        for (name, path), digests in (*packages, *programs):
            by_name.setdefault(name, {}).setdefault(path, set()).update(digests)
        result = {}
        for name, by_path in by_name.items():
            for index, digest in enumerate(dict.fromkeys(map(combine_digests, by_path.values()))):
                result[f"{name} (copy {index + 1} of that name)" if index else name] = digest
        return result

    def _get_package_digest(self, root: str, path: str, signature: bytes) -> bytes:
        package = self._packages.get(root)
        if package is None or package.signatures.get(path) != signature:
            if len(self._packages) >= MAX_CACHED_COUNT:
                self._packages.clear()
            old_paths = package.signatures if package else ()
            self._packages[root] = package = _read_package(root, {path, *old_paths})
        return package.digest if package.signatures.get(path) == signature else _compute_digest([signature])

    def _is_written_by_attempt(self, path: str) -> bool:
        try:
            return os.stat(path).st_mtime_ns >= self._start_time_ns
        except FileNotFoundError:
            return True

    def _add_program(self, name: str, path: str, signature: bytes) -> None:
        if (path, signature) not in self._programs:
            try:
                program = _read_program(path)
            except FileNotFoundError:  # It was a temporary file.
                return
            if len(self._programs) >= MAX_CACHED_COUNT:
                self._programs.clear()
            is_unchanged = recorder.read_signature(path) == signature
            self._programs[path, signature] = program if is_unchanged else _Program(_compute_digest([signature]), [])
        program, digests = self._programs[path, signature], self._program_digests.setdefault((name, path), set())
        if not (program.words and self._is_written_by_attempt(path)):
            self._installed_paths.add(path)
        if program.digest not in digests:
            digests.add(program.digest)
            for use in recorder.find_programs(program.words, os.get_exec_path()):
                self._add_program(*use)


class ProgramSampler:
    """Records the executables of a running program and its descendants, if this process tracks its code."""

    def __init__(self, root_pid: int) -> None:
        self._root_pid = root_pid
        self._report_path = os.environ.get(recorder.REPORT_VARIABLE)
        self._recorded: set[tuple[str, bytes]] = set()

    def record_executables(self) -> None:
        pids = [self._root_pid]
        while self._report_path and pids:
            pid = pids.pop()
            pids += list_child_pids(pid)
            try:
                path = os.readlink(link := f"/proc/{pid}/exe")
                if _SHELL_NAME.fullmatch(name := os.path.basename(path)):
                    name, link = _find_script(pid) or (name, link)
                    path = os.readlink(link)
            except OSError:  # The process has exited, or is another user's.
                continue
            signature = recorder.read_signature(link)
            if (path, signature) in self._recorded or _INTERPRETER_NAME.fullmatch(name):
                continue
            self._recorded.add((path, signature))
            if signature and signature == recorder.read_signature(path):  # In a container, it is another file's path.
                recorder.append_record(self._report_path, recorder.PROGRAM_PREFIX + name, path, signature)


def _find_script(pid: int) -> tuple[str, str] | None:
    """Return the name by which the shell `pid` got its script, and the descriptor through which it reads that.

    An argument can be a symbolic link. A relative one is also matched by name, because the directory may have changed.
    """
    with open(f"/proc/{pid}/cmdline", "rb") as file:
        arguments = os.fsdecode(file.read()).split("\0")[1:]
    links = (f"/proc/{pid}/fd/{descriptor}" for descriptor in os.listdir(f"/proc/{pid}/fd"))
    paths = {link: os.readlink(link) for link in links if os.path.isfile(link)}
    for argument, (link, path) in itertools.product(arguments, paths.items()):
        name = os.path.basename(argument)
        targets = [os.path.realpath(os.path.join(directory, argument)) for directory in (f"/proc/{pid}/cwd", "")]
        if (path in targets or os.path.basename(path) == name) and _is_shell_script(path):
            return name, link
    return None


def _is_shell_script(path: str) -> bool:
    with open(path, "rb") as file:
        return bool(path.endswith(recorder.SHELL_SUFFIXES) or _SHELL_FIRST_LINE.match(file.read(MAX_FIRST_LINE_SIZE)))


def _compute_digest(parts: Iterable[bytes]) -> bytes:
    hasher = xxhash.xxh3_64()
    for part in parts:
        hasher.update(part)
    return hasher.digest()


def combine_digests(digests: set[bytes]) -> bytes:
    return next(iter(digests)) if len(digests) == 1 else _compute_digest(sorted(digests))


def _iter_code_paths(root: str) -> Iterator[str]:
    if os.path.isfile(root):
        yield root
    for directory, directory_names, names in os.walk(root):
        directory_names[:] = sorted(set(directory_names) - {"__pycache__"})
        yield from (os.path.join(directory, name) for name in sorted(names) if _CODE_FILE_NAME.fullmatch(name))


def _read_package(root: str, loaded_paths: set[str]) -> _Package:
    """`loaded_paths` get a signature even if they are no code files of the digest, as behind a symbolic link."""
    signatures, digests = {path: recorder.read_signature(path) for path in loaded_paths}, []
    for path in _iter_code_paths(root):
        with contextlib.suppress(FileNotFoundError, PermissionError), open(path, "rb") as file:
            signatures[path] = recorder.read_signature(path)
            content = file.read(-1 if path.endswith(".py") else MAX_LIBRARY_READ_SIZE)
            header = b"%s\0%d\0" % (os.fsencode(path.removeprefix(root)), file.seek(0, os.SEEK_END))
            digests.append(_compute_digest([header, content]))
    return _Package(_compute_digest(digests), signatures)


def _read_program(path: str) -> _Program:
    """A script counts without the directory of its installation, which an installer writes into it."""
    try:
        with open(path, "rb") as file:
            if (content := file.read(READ_SIZE)).startswith(b"#!") or path.endswith(recorder.SHELL_SUFFIXES):
                words = recorder.split_words(_COMMENT.sub("", os.fsdecode(content))) if _is_shell_script(path) else []
                prefix = os.fsencode(os.path.dirname(os.path.dirname(os.path.realpath(path))).rstrip("/") + "/")
                return _Program(_compute_digest([(content + file.read()).replace(prefix, b"/")]), words)
            file.seek(0)
            return _Program(_compute_digest(iter(lambda: file.read(READ_SIZE), b"")), [])
    except PermissionError:  # A program can be executable and unreadable.
        return _Program(_compute_digest([b"%d" % os.path.getsize(path)]), [])
