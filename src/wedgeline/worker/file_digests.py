"""The digests of files, and the signatures that show whether a file was written without reading it again."""

import errno
import glob
import hashlib
import os
import re

from wedgeline.errors import WedgelineError
from wedgeline.worker.messages import FileSet
from wedgeline.worker.python_hook.wedgeline_module_recorder import ABSENT_DIGEST, DIGEST_SIZE, compute_digest

MAX_CACHED_DIGEST_COUNT = 100_000
WILDCARD = re.compile(rb"(?<!\[)[*?]")  # `glob.escape` puts a literal character in brackets.
_UNREADABLE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.ENXIO, errno.EACCES, errno.EPERM)

Signature = tuple[int, int, int, int]  # The inode, the size and the two times of change.
Signatures = dict[tuple[bytes, bytes], Signature]  # A signature is keyed by the pattern and the path that matches it.


class ChangedCodeError(WedgelineError):
    """A file, which `subject` describes, has changed while the processor could read it."""

    def __init__(self, subject: str) -> None:
        super().__init__(
            f"{subject} has changed during the attempt, so the result is discarded; if the processor writes it each "
            "time, put it below {scratch} or put {wedge} in its name, or pass --no-hash-code"
        )


class StaleCodeError(WedgelineError):
    """The slot's processes may have an earlier content of a module or dependency in memory, so they must restart."""


def read_signatures(files: FileSet) -> Signatures:
    """Return the signature of each readable regular file in `files`."""
    signatures: Signatures = {}
    for pattern in files.patterns:
        for path in sorted(glob.glob(pattern, recursive=True)):
            if b"/__pycache__/" not in path and os.path.isfile(path) and (signature := read_file_signature(path)):
                signatures[pattern, path] = signature
    return signatures


def read_file_signature(path: bytes) -> Signature | None:
    """Return the signature of the file at `path`, which was a regular file, or None if it is absent or unreadable."""
    try:
        # Only an open makes an NFS client refresh the attributes. It must not block if a FIFO has replaced the file.
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
    except OSError as error:
        if error.errno in _UNREADABLE_ERRNOS:
            return None
        raise
    try:
        return _read_signature(descriptor)
    finally:
        os.close(descriptor)


def _read_signature(descriptor: int) -> Signature:
    status = os.fstat(descriptor)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _combine_matches(pattern: bytes, digests: dict[bytes, bytes]) -> bytes:
    """Return one digest for the contents in `digests`, and for their paths from the first wildcard of `pattern` on."""
    wildcard = WILDCARD.search(pattern)
    if wildcard is None or not digests:
        return next(iter(digests.values()), ABSENT_DIGEST)
    depth = pattern.count(b"/", 0, wildcard.start())
    return compute_digest(b"".join(path.split(b"/", depth)[-1] + b"\0" + digest for path, digest in digests.items()))


class DigestCache:
    """Reads a file again only if its signature has changed."""

    def __init__(self) -> None:
        self._digests: dict[tuple[bytes, Signature], bytes] = {}

    def compute_digest(self, files: FileSet, signatures: Signatures | None = None) -> bytes:
        """Return the digest of `files`, which is the same for a copy of them in another directory.

        Of alternatives, only the distinct contents count, because which of them exist depends on the working directory.
        Otherwise, with labels, each content counts with its label, and a pattern without a match has no effect.
        Raises `ChangedCodeError` if a file that must be read no longer has its signature in `signatures`.
        """
        matches: dict[bytes, dict[bytes, bytes]] = {pattern: {} for pattern in files.patterns}
        for (pattern, path), signature in (read_signatures(files) if signatures is None else signatures).items():
            matches[pattern][path] = self._compute_file_digest(path, signature)
        digests = [_combine_matches(pattern, file_digests) for pattern, file_digests in matches.items()]
        if files.labels and not files.are_alternatives:
            by_pattern = dict(zip(matches, digests, strict=True))
            pairs = zip(files.labels, files.patterns, strict=True)
            digests = [compute_digest(label + b"\0" + digest) for label, key in pairs if (digest := by_pattern[key])]
        if files.are_alternatives or not any(digests):
            digests = list(dict.fromkeys(filter(None, digests))) or [ABSENT_DIGEST]
        return digests[0] if len(digests) == 1 else compute_digest(b",".join(digests))

    def compute_current_digest(self, path: bytes) -> bytes:
        signature = read_file_signature(path)
        return self._compute_file_digest(path, signature) if signature else ABSENT_DIGEST

    def _compute_file_digest(self, path: bytes, signature: Signature) -> bytes:
        if (path, signature) not in self._digests:
            if len(self._digests) > MAX_CACHED_DIGEST_COUNT:
                self._digests.clear()
            with open(path, "rb", buffering=0) as file:
                digest = hashlib.file_digest(file, "sha256").digest()[:DIGEST_SIZE]
                if _read_signature(file.fileno()) != signature:
                    raise ChangedCodeError(f"the file {os.fsdecode(path)}")
            self._digests[path, signature] = digest
        return self._digests[path, signature]
