"""The digests of the files that an attempt has read, or has named in a command, and that no option declares.

The worker cannot know whether such a file affects the result, so a difference marks the run and refuses nothing.

Rules:
- A file that a recorded Python process opens for reading counts with the content that it had then. If its signature has
  changed since, that content is unknown, and the digest is one that no content has.
- A file that a started command names, or that is opened for update, counts in the same way.
- A file counts for the attempt that uses it. One that the import of the processor has read counts for every attempt,
  because it may be in memory, until an attempt uses it again. One that a failed attempt has read counts for the next.
- A file is an *output* once a recorded process has overwritten it or redirected a command to it. So is a file of the
  second rule that changes after its use, because the worker cannot see who wrote it. Other slots may only read
  such a file, so it gets `OUTPUT_DIGEST`, which ends its comparison for the whole run.
- A file that was written during the attempt and then read is left out, unless it was an input of the run before.
- A slot compares the first `MAX_RUN_INPUT_COUNT` inputs of each run, which bounds the cost of files of single wedges.
"""

import contextlib
import itertools
import os
import time
from collections.abc import Iterable

import xxhash

from wedgeline.worker.installed_code import CLOCK_REALTIME_COARSE, READ_SIZE, Use, combine_digests
from wedgeline.worker.named_files import OUTPUT_SUFFIXES, CommandFiles
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

OUTPUT_DIGEST = b""
SECOND_NS = 10**9
MAX_CLOCK_SKEW = 60  # Seconds. A file whose time is further ahead has got that time from a copy or an archive.
MAX_RUN_INPUT_COUNT = 64
MAX_HASHED_SIZE = 64 << 20  # A larger file counts with its size and this many of its first bytes.
MAX_NAME_LENGTH = 200
CACHED_RUN_COUNT = 16
CACHED_PATH_COUNT = 4096


class InputFiles:
    """Belongs to the process of one slot. Create it before the processor is imported."""

    def __init__(self) -> None:
        self._working_prefix = os.getcwd() + "/"
        self._signatures: dict[str, set[bytes]] = {}  # Those of the attempt's uses are keyed by path.
        self._failed_signatures: dict[str, set[bytes]] = {}  # Those of the failed attempts since the last result.
        self._written_paths: dict[str, None] = {}  # These have been written since the last result.
        self._import_output_paths: dict[str, None] = {}  # The import of the processor has written these.
        self._import_digests: dict[str, bytes] = {}  # The digests are keyed by path.
        # Each run has the paths of its inputs and of its outputs. The oldest run is first.
        self._paths_by_run: dict[str, tuple[set[str], dict[str, None]]] = {}
        self._digests: dict[tuple[str, bytes], bytes] = {}  # The digests are keyed by path and signature.
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)

    def start_attempt(self) -> None:
        for path, signatures in self._signatures.items():  # Only a failed attempt leaves any.
            if not all(map(self._is_new, signatures)) and len(self._failed_signatures) < CACHED_PATH_COUNT:
                self._failed_signatures[path] = signatures
        self._signatures = {}
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)

    def add_uses(self, uses: Iterable[Use], command_files: CommandFiles | None) -> None:
        for _, name, path, signature in uses:
            if name == recorder.OUTPUT_NAME:
                self._written_paths[path] = None
            elif command_files and command_files.is_wedge_specific(os.fsencode(path)):
                continue
            elif name == recorder.WRITABLE_NAME and recorder.read_signature(path) not in (signature, b""):
                self._written_paths[path] = None
            elif signature and not (name == recorder.WRITABLE_NAME and path.endswith(OUTPUT_SUFFIXES)):
                self._signatures.setdefault(path, set()).add(signature)

    def finish_import(self) -> None:
        self._import_digests = self._compute_digests(set(), self._import_output_paths)
        self._signatures, self._written_paths = {}, {}

    def finish_attempt(self, run_name: str) -> dict[str, bytes]:
        """Return the digests of the current attempt by name."""
        if not (self._signatures or self._failed_signatures or self._written_paths or self._import_digests):
            return {}
        if run_name not in self._paths_by_run:
            self._paths_by_run[run_name] = set(), self._import_output_paths.copy()
        run_paths, output_paths = self._paths_by_run[run_name]
        if len(self._paths_by_run) > CACHED_RUN_COUNT:
            del self._paths_by_run[next(iter(self._paths_by_run))]
        digests = self._compute_digests(run_paths, output_paths)
        for path in (*self._signatures, *self._written_paths):
            self._import_digests.pop(path, None)
        self._signatures, self._failed_signatures, self._written_paths = {}, {}, {}
        return {
            recorder.INPUT_PREFIX + path.removeprefix(self._working_prefix)[-MAX_NAME_LENGTH:]: digest
            for path, digest in (self._import_digests | digests).items()
        }

    def _compute_digests(self, run_paths: set[str], output_paths: dict[str, None]) -> dict[str, bytes]:
        """Return the digests by path. The arguments have the run's earlier inputs and outputs, and get the new ones."""
        digests = {}
        for path, signatures in (self._failed_signatures | self._signatures).items():
            if path in self._written_paths or (path not in run_paths and len(run_paths) >= MAX_RUN_INPUT_COUNT):
                continue
            if not recorder.read_signature(path):  # It was a temporary file.
                continue
            if path in output_paths:
                self._written_paths[path] = None
            elif path in run_paths or not all(map(self._is_new, signatures)):
                run_paths.add(path)
                with contextlib.suppress(OSError):  # The attempt has succeeded, and may not have needed this file.
                    contents = {self._compute_digest(path, each) for each in signatures}
                    digests[path] = combine_digests(contents)
        digests |= dict.fromkeys(itertools.islice(self._written_paths, MAX_RUN_INPUT_COUNT), OUTPUT_DIGEST)
        output_paths |= self._written_paths
        while len(output_paths) > CACHED_PATH_COUNT:
            del output_paths[next(iter(output_paths))]
        return digests

    def _is_new(self, signature: bytes) -> bool:
        """Return whether the file was written during the attempt. Some file systems keep only whole seconds."""
        time_ns = recorder.get_modification_time(signature)
        latest_time_ns = time_ns if time_ns % SECOND_NS else time_ns + SECOND_NS
        return latest_time_ns >= self._start_time_ns and time_ns < time.time_ns() + MAX_CLOCK_SKEW * SECOND_NS

    def _compute_digest(self, path: str, signature: bytes) -> bytes:
        if (path, signature) not in self._digests:
            if len(self._digests) >= CACHED_PATH_COUNT:
                self._digests.clear()
            with open(path, "rb", buffering=0) as file:
                hasher = xxhash.xxh3_64(b"%d\0" % os.fstat(file.fileno()).st_size)
                while file.tell() < MAX_HASHED_SIZE and (block := file.read(READ_SIZE)):
                    hasher.update(block)
            is_unchanged = recorder.read_signature(path) == signature
            self._digests[path, signature] = hasher.digest() if is_unchanged else xxhash.xxh3_64_digest(signature)
        return self._digests[path, signature]
