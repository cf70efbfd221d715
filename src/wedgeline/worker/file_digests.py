"""The digests of files, and the signatures that show whether a file was written without reading it again."""

import glob
import hashlib
import os
from collections.abc import Iterable, Mapping

from wedgeline.errors import WedgelineError
from wedgeline.worker.python_hook.wedgeline_module_recorder import DIGEST_SIZE, compute_digest

ABSENT_DIGEST = b""
MAX_CACHED_DIGEST_COUNT = 100_000

Signatures = dict[bytes, tuple[int, int, int, int]]  # By path: the inode, the size and the two times of change.


class ChangedCodeError(WedgelineError):
    """A module or file, which `subject` describes, has changed while the processor could read it."""

    def __init__(self, subject: str) -> None:
        super().__init__(
            f"{subject} has changed during the attempt, so the result is discarded; if the processor writes it each "
            "time, put it below {scratch} or put {wedge} in its name, or pass --no-hash-code"
        )


def read_signatures(patterns: Iterable[bytes]) -> Signatures:
    """Return the signature of each readable regular file that matches one of the glob `patterns`."""
    signatures: Signatures = {}
    for pattern in patterns:
        for path in sorted(glob.glob(pattern, recursive=True)):
            if b"/__pycache__/" in path or not os.path.isfile(path):
                continue
            try:
                with open(path, "rb", buffering=0) as file:  # Only an open makes an NFS client refresh the attributes.
                    signatures[path] = _read_signature(file.fileno())
            except (FileNotFoundError, PermissionError):
                continue
    return signatures


def _read_signature(descriptor: int) -> tuple[int, int, int, int]:
    status = os.fstat(descriptor)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def combine_digests(digests: Mapping[bytes, bytes]) -> bytes:
    """Return one digest for the files in `digests`, which is the same for a copy of them in another directory."""
    if len(digests) <= 1:
        return next(iter(digests.values()), ABSENT_DIGEST)
    return compute_digest(b"".join(os.path.basename(path) + b"\0" + digest for path, digest in digests.items()))


class DigestCache:
    """Reads a file again only if its signature has changed."""

    def __init__(self) -> None:
        self._digests: dict[tuple[bytes, tuple[int, ...]], bytes] = {}

    def compute_digest(self, signatures: Signatures) -> bytes:
        """Raises `ChangedCodeError` if a file that must be read no longer has its signature."""
        if len(self._digests) > MAX_CACHED_DIGEST_COUNT:
            self._digests.clear()
        for path, signature in signatures.items():
            if (path, signature) not in self._digests:
                with open(path, "rb", buffering=0) as file:
                    digest = hashlib.file_digest(file, "sha256").digest()[:DIGEST_SIZE]
                    if _read_signature(file.fileno()) != signature:
                        raise ChangedCodeError(f"the file {os.fsdecode(path)}")
                self._digests[path, signature] = digest
        return combine_digests({path: self._digests[path, signature] for path, signature in signatures.items()})
