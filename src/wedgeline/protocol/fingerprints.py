"""A fingerprint names a processor, and may end with a digest of its code.

The digest is compared only if both fingerprints have one. Version 0.2.0 pinned runs without it, and neither
`worker --no-hash-code` nor `Client.claim_wedge` sends one.
"""

import re

CODE_DIGEST_SIZE = 8  # Bytes.
MAX_DIGEST_SIZE = 32
_DIGEST_SUFFIX = re.compile(rf" \(code [0-9a-f]{{{2 * CODE_DIGEST_SIZE}}}\)\Z")


def add_code_digest(fingerprint: str, digest: bytes) -> str:
    return f"{fingerprint} (code {digest[:CODE_DIGEST_SIZE].hex()})"


def remove_code_digest(fingerprint: str) -> str:
    return _DIGEST_SUFFIX.sub("", fingerprint)


def matches_pin(fingerprint: str, pin: str | None) -> bool:
    """Return whether a worker with `fingerprint` may serve a run that has `pin`, which is None before any result."""
    if pin is None or pin == fingerprint:
        return True
    return pin == remove_code_digest(fingerprint) or fingerprint == remove_code_digest(pin)


def describe_mismatch(fingerprint: str, pin: str) -> str:
    remedy = "start the same program, or use `wedgeline run reprocess`"
    if remove_code_digest(fingerprint) == remove_code_digest(pin):
        remedy += ", or `worker --no-hash-code` if the edit of its code changes no result"
    return f"is pinned to the fingerprint {pin!r}, and this worker has {fingerprint!r}; {remedy}"
