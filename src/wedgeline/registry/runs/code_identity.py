"""Keeps the results of two programs out of one run, or marks the run that has them.

Rules:
- The first accepted result pins the worker's fingerprint, and a worker with another one gets no wedge of the run.
- A result carries the digests of the modules and files that it depends on. The first accepted result that carries a
  name pins its digest for good. A result with another digest for that name is refused.
- A name that a result lacks is not compared, because a processor may load a module for only some wedges.
- Hosts differ in their packages and programs, so a refusal would block wedges for ever. Such digests are only
  *observed*: the run keeps the first one of each name, and lists the names and the wedges that had another.
- A run keeps a bounded number of names. It accepts a result with further ones, and says that they are not compared.
- A healthy run can have an input file for each wedge. So it keeps only its first `MAX_INPUT_COUNT`, and is not marked.
- An input with an empty digest is one that the processor has written. It is no longer compared, and loses its mark.
"""

from collections.abc import Mapping

from wedgeline.protocol import control, limits
from wedgeline.protocol.records import decode_optional_bitmap, format_numbers
from wedgeline.registry import bitmaps
from wedgeline.registry.schema import RunRecord

INPUT_PREFIX = "input "  # The observed name of a file that the processor has read starts with this.
MAX_INPUT_COUNT = 256
MAX_DESCRIBED_NAME_LENGTH = 300
MAX_DIFFERING_NAME_COUNT = 10
MAX_DIFFERING_WEDGES_SIZE = 4096  # A larger bitmap is replaced by one range that includes it.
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


def record_code_digests(record: RunRecord, request: control.CommitResult) -> bool:
    """Add the digests of `request`, which has no mismatch, to `record`. Return whether that has changed it."""
    first_digests = record.observed_digests
    names = [name for name, digest in request.observed_digests.items() if first_digests.get(name, digest) != digest]
    has_changed = False
    for name in [name for name in names if name.startswith(INPUT_PREFIX)]:
        if not request.observed_digests[name]:
            _record_output(record, name)
            has_changed = True
        if not first_digests[name]:
            names.remove(name)
    has_changed |= bool(names) and _record_difference(record, names, request.wedge_index)
    for digests, new_digests in (
        (record.code_digests, request.code_digests),
        (record.observed_digests, request.observed_digests),
    ):
        has_changed |= _add_new_names(record, digests, new_digests)
    return has_changed


def describe_code_difference(record: RunRecord) -> str | None:
    """Return in what the code of the run's results differs or may differ, or None if in nothing."""
    parts = []
    if names := record.differing_code_names:
        parts.append(
            f"results among wedges {format_numbers(decode_optional_bitmap(record.differing_wedges))} differ from "
            f"earlier ones in the {', the '.join(names)}"
        )
    if record.has_uncompared_code:
        parts.append("the program has used too many names of modules and files, so the later ones are not compared")
    return "; ".join(parts) or None


def _record_output(record: RunRecord, name: str) -> None:
    """A full list of differing names may lack further ones, so it stays."""
    record.observed_digests[name] = b""
    if name in record.differing_code_names and len(record.differing_code_names) < MAX_DIFFERING_NAME_COUNT:
        record.differing_code_names.remove(name)
        if not record.differing_code_names:
            record.differing_wedges = None


def _record_difference(record: RunRecord, names: list[str], wedge_index: int) -> bool:
    old_state = record.differing_code_names, record.differing_wedges
    all_names = dict.fromkeys([*record.differing_code_names, *(name[:MAX_DESCRIBED_NAME_LENGTH] for name in names)])
    record.differing_code_names = list(all_names)[:MAX_DIFFERING_NAME_COUNT]
    wedges = decode_optional_bitmap(record.differing_wedges)
    wedges.add(wedge_index)
    record.differing_wedges = bitmaps.serialize_bitmap(wedges)
    if len(record.differing_wedges) > MAX_DIFFERING_WEDGES_SIZE:
        record.differing_wedges = bitmaps.serialize_bitmap(bitmaps.create_range(wedges.min(), wedges.max() + 1))
    return (record.differing_code_names, record.differing_wedges) != old_state


def _add_new_names(record: RunRecord, digests: dict[str, bytes], new_digests: Mapping[str, bytes]) -> bool:
    """Add to `digests`, which is a table of `record`, the new names that fit. Return whether `record` has changed."""
    if not (new_names := [name for name in new_digests if name not in digests]):
        return False
    if input_names := [name for name in new_names if name.startswith(INPUT_PREFIX)]:
        free_count = MAX_INPUT_COUNT - sum(name.startswith(INPUT_PREFIX) for name in digests)
        new_names = [name for name in new_names if not name.startswith(INPUT_PREFIX)] + input_names[:free_count]
    old_state = len(digests), record.has_uncompared_code
    size = sum(len(name.encode()) + len(digest) for name, digest in digests.items())
    for name in new_names:
        size += len(name.encode()) + len(new_digests[name])
        if size > limits.MAX_CODE_DIGESTS_SIZE:
            record.has_uncompared_code = True
            break
        digests[name] = new_digests[name]
    return (len(digests), record.has_uncompared_code) != old_state


def _describe_digest(digest: bytes) -> str:
    return digest[:6].hex() or "absent"
