"""Records the digest of each Python module that this process loads from outside the installed packages.

It also records each *use* of an installed module or of a program, with the file's signature in place of a digest.
installed_code.py computes those digests, so that each is computed once for a slot. input_files.py does the same for the
other files that this process opens, or names in a command.

The digest is that of the very bytes that are compiled. Ordinary cached bytecode would break that: Python accepts it if
the size and the whole seconds of the source's modification time match, and an edit can keep both. So only bytecode that
carries a hash of its source (PEP 552) is used, which makes Python read the source, and write such bytecode next time.

This file also runs in the program's own interpreter, which may be Python 3.7 and may lack every other package. Its
start is part of each attempt, so it avoids `importlib` and `hashlib`, whose imports take 10 ms.
"""

from __future__ import annotations

import os
import stat
import sys
from _frozen_importlib_external import (
    BYTECODE_SUFFIXES,
    EXTENSION_SUFFIXES,
    MAGIC_NUMBER,
    SOURCE_SUFFIXES,
    ExtensionFileLoader,
    SourceFileLoader,
    SourcelessFileLoader,
)

TYPE_CHECKING = False  # Importing `typing` would delay the start of each subprocess.
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable, Iterator
    from typing import Any

REPORT_VARIABLE = "WEDGELINE_MODULE_REPORT"  # The path of the file to which subprocesses append their records.
PACKAGE_VARIABLE = "WEDGELINE_PROCESSOR_PACKAGE"  # The package that counts even if it is installed.
DIGEST_SIZE = 16
ABSENT_DIGEST = b""
MAX_BUILTIN_HASH_SIZE = 512 << 10
CHECKED_HASH_FLAGS = b"\3\0\0\0"
VIRTUAL_PREFIXES = ("/dev/std", "/dev/fd/", "/proc/", "/sys/")  # These paths differ from one process to the next.
IMPORT_SYSTEM_PREFIXES = ("importlib", "_frozen_importlib")
SEARCH_SEPARATOR = "\1"
PACKAGE_DIRECTORY_NAMES = frozenset(("site-packages", "dist-packages"))
USE_PREFIXES = PACKAGE_PREFIX, PROGRAM_PREFIX = "package ", "program "
FILE_USE_NAMES = INPUT_PREFIX, OUTPUT_NAME, WRITABLE_NAME = "input ", "output", "writable"
# The files below these directories describe a host or a process, so they are no inputs.
HOST_PREFIXES = (*VIRTUAL_PREFIXES, "/etc/", "/run/user/", "/run/secrets/", "/var/run/", "/usr/share/", "/usr/lib")
# These modules read the files of modules, which the loaders record, or their source for a traceback.
SOURCE_READERS = ("_frozen_importlib_external", "importlib._bootstrap_external", "linecache")
SHELL_SUFFIXES = (".sh", ".bash", ".csh")
MAX_WORD_LENGTH = 1024
MAX_READ_PATH_COUNT = 4096
# Each audit event that starts a program has the indexes of its command, environment and directory among its arguments.
SPAWN_EVENTS = {
    "subprocess.Popen": (1, 3, 2),
    "os.exec": (1, 2, None),
    "os.posix_spawn": (1, 2, None),
    "os.system": (0, None, None),
}
_WORD_SEPARATORS = str.maketrans(dict.fromkeys("=;|&<>()'\"`,\0", " "))
_NAME_SEPARATORS = bytes.maketrans(b".,;()'\"", b" " * 7)
# The standard library, the launchers of installed packages, and wedgeline even as an editable installation.
INSTALLED_PREFIXES = (
    os.path.dirname(os.__file__) + "/",
    os.path.join(sys.base_exec_prefix, "lib", "python"),
    os.path.join(sys.prefix, "bin/"),
    os.path.dirname(os.path.dirname(os.path.dirname(__file__))) + "/",
)


def _import_sha256(*names: str) -> Any:
    """Return the first of the functions `names` that this Python was built with."""
    for name in names:
        module_name, function_name = name.split(".")
        try:
            return getattr(__import__(module_name), function_name)
        except (ImportError, AttributeError):
            continue
    return None


def compute_digest(content: bytes) -> bytes:
    """Use Python's own SHA-256 until so much is hashed that it pays to load OpenSSL, which is six times as fast."""
    global _sha256, _hashed_size
    old_size, _hashed_size = _hashed_size, _hashed_size + len(content)
    if old_size <= MAX_BUILTIN_HASH_SIZE < _hashed_size:
        _sha256 = _import_sha256("_hashlib.openssl_sha256") or _sha256
    digest: bytes = _sha256(content).digest()
    return digest[:DIGEST_SIZE]


_sha256 = _import_sha256("_sha2.sha256" if sys.hexversion >= 0x030C0000 else "_sha256.sha256", "hashlib.sha256")
_hashed_size = 0


def is_installed(path: str) -> bool:
    return path.startswith(INSTALLED_PREFIXES) or not PACKAGE_DIRECTORY_NAMES.isdisjoint(path.split("/"))


def find_package_root(path: str) -> str | None:
    """Return the path of the installed top-level package or module that has the file `path`, if there is one."""
    parts = path.split("/")
    indexes = [index for index, part in enumerate(parts[:-1]) if part in PACKAGE_DIRECTORY_NAMES]
    return "/".join(parts[: indexes[-1] + 2]) if indexes else None


def read_signature(path: str) -> bytes:
    """Return a value that a write changes and a new hard link does not. It is empty unless `path` is a regular file."""
    try:
        status = os.stat(path)
    except OSError:
        return b""
    return b"%d %d %d" % (status.st_ino, status.st_size, status.st_mtime_ns) if stat.S_ISREG(status.st_mode) else b""


def get_modification_time(signature: bytes) -> int:
    return int(signature.split()[-1])


def split_words(text: str) -> list[str]:
    words = dict.fromkeys(text.translate(_WORD_SEPARATORS).split())
    return [word for word in words if len(word) <= MAX_WORD_LENGTH and not word.startswith("-")]


def find_programs(words: Iterable[str], search_path: list[str], program: str = "") -> Iterator[tuple[str, str, bytes]]:
    """Yield the name, path and signature of each program that one of a command's `words` names.

    That is a name on `search_path`, a shell script, the path of an executable in `bin`, or the command's `program`.
    Other paths are left out, because on some file systems every file is executable.
    """
    for word in words:
        directory, name = os.path.split(word)
        is_script = word.endswith(SHELL_SUFFIXES)
        paths = [] if directory else [os.path.join(entry, word) for entry in search_path]
        if is_script or (directory and (word == program or os.path.basename(directory) == "bin")):
            paths.insert(0, word)
        for path in paths:
            signature = read_signature(path) if os.access(path, os.R_OK if is_script else os.X_OK) else b""
            if signature:
                yield PROGRAM_PREFIX + name, os.path.abspath(path), signature
                break


def _is_user_call(frame: Any) -> bool:
    """Return whether the first caller outside the standard library is neither wedgeline nor a reader of source."""
    has_caller = frame is not None  # The interpreter itself opens the script.
    while frame:
        name = str(frame.f_globals.get("__name__"))
        if name in SOURCE_READERS or name.partition(".")[0] in ("wedgeline", __name__):
            return False
        path = frame.f_code.co_filename
        if not path.startswith(("<frozen ", INSTALLED_PREFIXES[0])) or find_package_root(path):
            return True
        frame = frame.f_back
    return has_caller


def install_audit_hook(add_record: Callable[[str, str, bytes], None], scratch_directory: str) -> None:
    """Call `add_record` for the programs and files of each command that this process starts, and for each file that it
    opens. A file that is named, or opened for update, is *writable*. Python 3.7 has no audit hooks.
    """
    excluded_prefixes = (*HOST_PREFIXES, *(get(scratch_directory) + "/" for get in (os.path.abspath, os.path.realpath)))
    working_prefix = "".join(_resolve_directories([""])) + "/"
    read_paths: set[str] = set()  # A write to one of these overwrites an input, even if that was removed first.

    def resolve_path(path: Any) -> str | None:
        """Return None for a path that is not compared. Hidden files and caches differ between hosts."""
        if not isinstance(path, (str, bytes, os.PathLike)) or "\0" in os.fsdecode(path):
            return None
        directory, name = os.path.split(os.fsdecode(path))
        if ".." in directory:  # It can follow a symbolic link.
            directory = os.path.realpath(directory) if os.path.isdir(directory) else directory
        text = "".join(_resolve_directories([os.path.join(directory, name)]))
        own_part = text[len(working_prefix) - 1 :] if text.startswith(working_prefix) else text
        is_excluded = text.startswith(excluded_prefixes) or "/." in own_part or "cache" in own_part.lower()
        return None if is_excluded or not text or is_installed(text) else text

    def record_open(path: Any, _: Any, flags: int) -> None:
        path = resolve_path(path)
        signature = read_signature(path) if path else b""
        if path and (signature or path in read_paths) and flags & (os.O_WRONLY | os.O_TRUNC | os.O_APPEND):
            add_record(OUTPUT_NAME, path, b"")
        elif path and signature and _is_user_call(sys._getframe(1).f_back):
            if len(read_paths) >= MAX_READ_PATH_COUNT:
                read_paths.clear()
            read_paths.add(path)
            add_record(WRITABLE_NAME if flags & os.O_RDWR else INPUT_PREFIX, path, signature)

    def record_command(command: Any, environment: Any, directory: Any) -> None:
        arguments = [os.fsdecode(item) for item in (command if isinstance(command, (list, tuple)) else [command])]
        text = " ".join(arguments)
        words = dict.fromkeys([*arguments[:1], *split_words(text)])
        if not arguments or "\0" in text:  # The call itself reports such a mistake.
            return
        programs = list(find_programs(words, os.get_exec_path(environment), arguments[0]))
        for use in programs:
            add_record(*use)
        targets = {word for part in text.split(">")[1:] for word in split_words(part)[:1]}
        for word in {**words, **dict.fromkeys(each for each in arguments if len(each) <= MAX_WORD_LENGTH)}:
            path = resolve_path(os.path.join(os.fsdecode(directory or ""), word))
            if path and os.path.isfile(path) and all(path != program[1] for program in programs):
                add_record(OUTPUT_NAME if word in targets else WRITABLE_NAME, path, read_signature(path))

    events, is_finalizing = {*SPAWN_EVENTS, "open", "os.rename"}, sys.is_finalizing

    def handle_event(event: str, values: tuple[Any, ...]) -> None:
        if event not in events or is_finalizing():  # The hook also runs while the interpreter clears its modules.
            return
        if event == "open":
            record_open(*values)
        elif event == "os.rename":
            record_open(values[1], None, os.O_WRONLY)
        else:
            record_command(*(None if index is None else values[index] for index in SPAWN_EVENTS[event]))

    if hasattr(sys, "addaudithook"):
        sys.addaudithook(handle_event)


def append_record(report_path: str, name: str, path: str, digest: bytes) -> None:
    """A record is four fields that each end with NUL. A failed write fails the import, unless the report is out of
    reach, as on another host or for another user.
    """
    record = os.fsencode(f"{os.getpid()}\0{name}\0{path}\0{digest.hex()}\0")
    try:
        with open(report_path, "ab", buffering=0) as report:
            while record:
                record = record[report.write(record) :]
    except (FileNotFoundError, PermissionError):
        pass


def install_recorder(
    add_record: Callable[[str, str, bytes], None],
    report_path: str,
    own_package: str | None = None,
    records_packages: bool = True,
) -> None:
    """Call `add_record` with the name, path and digest of each module. `own_package` counts even if it is installed.

    A module that recorded code imports and no finder finds has `ABSENT_DIGEST`, and its path is the search: this
    interpreter's module suffixes with spaces between them, and then each searched directory after `SEARCH_SEPARATOR`.
    """

    def is_recorded(name: str, path: str) -> bool:
        return name.partition(".")[0] == own_package or not is_installed(os.path.abspath(path))

    class AbsenceRecorder:
        """The last entry of `sys.meta_path`, which Python calls only after the other finders have failed."""

        @staticmethod
        def find_spec(name: str, path: Any = None, target: Any = None) -> None:
            frame = sys._getframe(1)
            while frame.f_back and str(frame.f_globals.get("__name__")).startswith(IMPORT_SYSTEM_PREFIXES):
                frame = frame.f_back
            if is_recorded(str(frame.f_globals.get("__name__")), frame.f_globals.get("__file__") or ""):
                entries = [entry for entry in (sys.path if path is None else path) if isinstance(entry, str)]
                suffixes = " ".join(SOURCE_SUFFIXES + BYTECODE_SUFFIXES + EXTENSION_SUFFIXES)
                search = SEARCH_SEPARATOR.join([suffixes, *_resolve_directories(entries)])
                add_record(f"module {name}", search, ABSENT_DIGEST)

    def record_content(loader: Any, content: bytes) -> None:
        add_record(f"module {loader.name}", os.path.abspath(loader.path), compute_digest(content))
        for package, uses in preloaded_uses.items():  # No loader sees their imports.
            for use in uses if _has_import(content, package) else ():
                add_record(*use)

    def list_package_uses(module_name: str, module_path: str) -> list[tuple[str, str, bytes]]:
        path = os.path.abspath(module_path)
        root = find_package_root(path)
        if not (root and records_packages) or module_name.partition(".")[0] == "wedgeline":
            return []
        return [(PACKAGE_PREFIX + os.path.basename(root).partition(".")[0], path, read_signature(path))]

    def record_package_use(loader: Any) -> None:
        for use in list_package_uses(loader.name, loader.path):
            add_record(*use)

    preloaded_uses = {
        os.fsencode(name): list_package_uses(name, path)
        for name, module in list(sys.modules.items())
        for path in [getattr(module, "__file__", None) if "." not in name else None]
        if path and find_package_root(path)
    }

    def get_source_code(loader: Any, name: str) -> Any:
        def read_file(path: str) -> bytes:
            if path != loader.path:
                return _read_checked_bytecode(path)
            content: bytes = type(loader).get_data(loader, path)
            record_content(loader, content)
            return content

        if not is_recorded(loader.name, loader.path):
            record_package_use(loader)
            return get_original_code(loader, name)
        loader.get_data = read_file
        try:
            return get_original_code(loader, name)
        finally:
            vars(loader).pop("get_data", None)

    def record_before(load: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
        def record_and_load(loader: Any, argument: Any) -> Any:
            if is_recorded(loader.name, loader.path):
                record_content(loader, loader.get_data(loader.path))
            else:
                record_package_use(loader)
            return load(loader, argument)

        return record_and_load

    get_original_code = SourceFileLoader.get_code
    for loader_type, method_name, method in (
        (SourceFileLoader, "get_code", get_source_code),
        (SourcelessFileLoader, "get_code", record_before(SourcelessFileLoader.get_code)),
        (ExtensionFileLoader, "create_module", record_before(ExtensionFileLoader.create_module)),
    ):
        setattr(loader_type, method_name, method)
    sys.meta_path.append(AbsenceRecorder())
    install_audit_hook(add_record, os.path.dirname(report_path))


def record_subprocess() -> None:
    """Record the modules of this process, and its script, which the interpreter reads without a loader."""
    report_path = os.environ.get(REPORT_VARIABLE)
    if not report_path:
        return
    own_package = os.environ.get(PACKAGE_VARIABLE) or None
    install_recorder(
        lambda name, path, digest: append_record(report_path, name, path, digest), report_path, own_package
    )
    script_path = os.path.abspath(getattr(sys, "argv", [""])[0])
    if os.path.isfile(script_path) and not is_installed(script_path) and not script_path.startswith(VIRTUAL_PREFIXES):
        with open(script_path, "rb") as script:
            digest = compute_digest(script.read())
        append_record(report_path, f"script {os.path.basename(script_path)}", script_path, digest)


def _has_import(source: bytes, package: bytes) -> bool:
    lines = (line for line in source.splitlines() if b"import" in line) if package in source else ()
    return any(package in line.translate(_NAME_SEPARATORS).split() for line in lines)


def _resolve_directories(entries: list[str]) -> list[str]:
    try:
        return [os.path.abspath(entry) for entry in entries]
    except FileNotFoundError:  # The working directory was removed, so a relative entry finds nothing.
        return [entry for entry in entries if os.path.isabs(entry)]


def _read_checked_bytecode(path: str) -> bytes:
    """Return the file if it has the hash of its source, and otherwise a header with a hash that matches no source."""
    header = MAGIC_NUMBER + CHECKED_HASH_FLAGS
    try:
        with open(path, "rb") as file:
            content = file.read()
    except OSError:
        content = b""
    return content if content.startswith(header) else header + bytes(8)
