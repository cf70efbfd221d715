"""The digests of files, and the signatures that show whether a file was written without reading it again."""

import glob
import hashlib
import os
from collections.abc import Iterable, Mapping

from wedgeline.worker.python_hook.wedgeline_module_recorder import DIGEST_SIZE, compute_digest

ABSENT_DIGEST = b""
MAX_CACHED_DIGEST_COUNT = 100_000

Signatures = dict[bytes, tuple[int, int, int, int]]  # By path: the inode, the size and the two times of change.


def read_signatures(patterns: Iterable[bytes]) -> Signatures:
    """Return the signature of each readable regular file that matches one of the glob `patterns`."""
    signatures: Signatures = {}
    for pattern in patterns:
        for path in sorted(glob.glob(pattern, recursive=True)):
            if b"/__pycache__/" in path or not os.path.isfile(path):
                continue
            try:
                with open(path, "rb", buffering=0) as file:  # Only an open makes an NFS client refresh the attributes.
                    status = os.fstat(file.fileno())
            except (FileNotFoundError, PermissionError):
                continue
            signatures[path] = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return signatures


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
        """A file may have changed since `signatures` was read. A later read of its signature then differs."""
        if len(self._digests) > MAX_CACHED_DIGEST_COUNT:
            self._digests.clear()
        for path, signature in signatures.items():
            if (path, signature) not in self._digests:
                with open(path, "rb", buffering=0) as file:
                    self._digests[path, signature] = hashlib.file_digest(file, "sha256").digest()[:DIGEST_SIZE]
        return combine_digests({path: self._digests[path, signature] for path, signature in signatures.items()})
