"""The digests of the files that an attempt has read, or has named in a command, and that no option declares.

The worker cannot know whether such a file affects the result, so a difference marks the run and refuses nothing.

Rules:
- A file that a recorded Python process opens for reading counts with the content that it had then. If its signature has
  changed since, that content is unknown, and the digest is one that no content has.
- A file that a started command names counts with its content at the end of the attempt.
- A file counts for the attempt that uses it. One that the import of the processor has read counts for every attempt,
  because it may be in memory, until an attempt uses it again.
- A file is no input once a recorded process has written it, or has redirected the output of a command to it.
- Nor is a file that was written during the attempt, by any process, unless it was an input of the run before.
- A slot compares the first `MAX_RUN_INPUT_COUNT` inputs of each run, which bounds the cost of files of single wedges.
"""

import contextlib
import os
import time
from collections.abc import Iterable

import xxhash

from wedgeline.worker.installed_code import CLOCK_REALTIME_COARSE, READ_SIZE, Use, combine_digests
from wedgeline.worker.named_files import OUTPUT_SUFFIXES, CommandFiles
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

MAX_RUN_INPUT_COUNT = 64
MAX_HASHED_SIZE = 64 << 20  # A larger file counts with its size and this many of its first bytes.
MAX_NAME_LENGTH = 200
CACHED_RUN_COUNT = 16
CACHED_PATH_COUNT = 4096


class InputFiles:
    """Belongs to the process of one slot. Create it before the processor is imported."""

    def __init__(self) -> None:
        self._working_prefix = os.getcwd() + "/"
        self._signatures: dict[str, set[bytes]] = {}  # Those of the attempt's uses by path. A named file has none.
        self._written_paths: set[str] = set()  # The current attempt has written these.
        self._output_paths: dict[str, None] = {}  # An attempt has both used and written these. The oldest is first.
        self._import_digests: dict[str, bytes] = {}  # The digests are keyed by path.
        self._paths_by_run: dict[str, set[str]] = {}  # The oldest run is first.
        self._digests: dict[tuple[str, bytes], bytes] = {}  # The digests are keyed by path and signature.
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)

    def start_attempt(self) -> None:
        self._signatures, self._written_paths = {}, set()
        self._start_time_ns = time.clock_gettime_ns(CLOCK_REALTIME_COARSE)

    def add_uses(self, uses: Iterable[Use], command_files: CommandFiles | None) -> None:
        for _, name, path, signature in uses:
            if name == recorder.OUTPUT_NAME:
                self._written_paths.add(path)
            elif command_files and command_files.is_wedge_specific(os.fsencode(path)):
                continue
            elif signature:
                self._signatures.setdefault(path, set()).add(signature)
            elif not path.endswith(OUTPUT_SUFFIXES):
                self._signatures.setdefault(path, set())

    def finish_import(self) -> None:
        self._import_digests = self._compute_digests(set())

    def finish_attempt(self, run_name: str) -> dict[str, bytes]:
        """Return the digests of the current attempt by name."""
        if not (self._signatures or self._import_digests):
            return {}
        run_paths = self._paths_by_run.setdefault(run_name, set())
        if len(self._paths_by_run) > CACHED_RUN_COUNT:
            del self._paths_by_run[next(iter(self._paths_by_run))]
        digests = self._compute_digests(run_paths)
        for path in self._signatures.keys() | self._written_paths:
            self._import_digests.pop(path, None)
        return {
            recorder.INPUT_PREFIX + path.removeprefix(self._working_prefix)[-MAX_NAME_LENGTH:]: digest
            for path, digest in (self._import_digests | digests).items()
        }

    def _compute_digests(self, run_paths: set[str]) -> dict[str, bytes]:
        """Return the digests of the inputs by path. `run_paths` has the earlier inputs, and gets the new ones."""
        digests = {}
        for path, signatures in self._signatures.items():
            if path in self._written_paths:
                self._output_paths[path] = None
                if len(self._output_paths) > CACHED_PATH_COUNT:
                    del self._output_paths[next(iter(self._output_paths))]
            if path in self._output_paths or (path not in run_paths and len(run_paths) >= MAX_RUN_INPUT_COUNT):
                continue
            if not (current_signature := recorder.read_signature(path)):  # It was a temporary file.
                continue
            signatures = signatures or {current_signature}
            if path in run_paths or min(map(recorder.get_modification_time, signatures)) < self._start_time_ns:
                run_paths.add(path)
                with contextlib.suppress(OSError):  # The attempt has succeeded, and may not have needed this file.
                    digests[path] = combine_digests({self._compute_digest(path, each) for each in signatures})
        return digests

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
