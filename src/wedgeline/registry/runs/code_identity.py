"""Keeps the results of two programs out of one run.

Rules:
- The first accepted result pins the worker's fingerprint, and a worker with another one gets no wedge of the run.
- A result carries the digests of the modules and files that it depends on. The first accepted result that carries a
  name pins its digest for good. A result with another digest for that name is refused.
- A name that a result lacks is not compared, because a processor may load a module for only some wedges.
"""

from collections.abc import Mapping

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control, limits
from wedgeline.registry.schema import RunRecord

MAX_DESCRIBED_NAME_LENGTH = 300
REMEDY = "or use `wedgeline run reprocess`"


def describe_claim_mismatch(record: RunRecord, claim: control.ClaimWedge) -> str | None:
    """Return why the run grants nothing to the worker of `claim`, or None if it may."""
    if record.fingerprint not in (None, claim.fingerprint):
        return (
            f"run {record.info.name} is pinned to the fingerprint {record.fingerprint!r}, and this worker has "
            f"{claim.fingerprint!r}; start the same program, {REMEDY}"
        )
    mismatch = find_code_mismatch(record, claim.code_digests)
    return mismatch.reason if mismatch else None


def find_code_mismatch(record: RunRecord, digests: Mapping[str, bytes]) -> control.CodeMismatch | None:
    for name, digest in digests.items():
        if (pinned_digest := record.code_digests.get(name, digest)) != digest:
            return control.CodeMismatch(
                name,
                f"run {record.info.name} has results of other code: the {name[:MAX_DESCRIBED_NAME_LENGTH]} "
                f"was {_describe_digest(pinned_digest)} for them, and is {_describe_digest(digest)} for this worker; "
                f"undo the change (and start the worker again if it is to an imported module), {REMEDY}, "
                "or `worker --no-hash-code` if the change affects no result",
            )
    return None


def pin_code_digests(record: RunRecord, digests: Mapping[str, bytes]) -> bool:
    """Add `digests`, which have no mismatch, to `record`. Return whether that has changed it."""
    if digests.keys() <= record.code_digests.keys():
        return False
    all_digests = {**record.code_digests, **digests}
    size = sum(len(name.encode()) + len(digest) for name, digest in all_digests.items())
    if size > limits.MAX_CODE_DIGESTS_SIZE:
        raise InvalidRequestError(
            f"the {len(all_digests):,} modules and files of run {record.info.name} have {size:,} bytes of names and "
            f"digests, and the limit is {limits.MAX_CODE_DIGESTS_SIZE:,}; install the larger packages into the "
            "Python environment, or pass `worker --no-hash-code`"
        )
    record.code_digests = all_digests
    return True


def _describe_digest(digest: bytes) -> str:
    return digest[:6].hex() or "absent"
