"""Checks the records of one etcd member against their checksums and the digest in its head."""

from collections.abc import Mapping

import msgspec

from wedgeline.migration import registry_state
from wedgeline.registry import schema
from wedgeline.registry.digest import DIGEST_MODULUS, compute_digest
from wedgeline.registry.election import decode_head
from wedgeline.registry.etcd import EtcdStore, RevisionCompactedError
from wedgeline.registry.store import ReadPage

DIGEST_MISMATCH = "a record is changed, renamed or missing"


def describe_corrupt_value(values: Mapping[bytes, bytes]) -> str | None:
    for key, value in values.items():
        if schema.is_corrupt(value):
            return f"the checksum of record {key.decode(errors='replace'):.200} does not match"
    return None


async def find_corruption(store: EtcdStore, member_index: int) -> str | None:
    """Return what is wrong with the member's records, or None. Raise `UnavailableError` if it does not answer.

    If a compaction interrupts the read, the remaining pages are of later revisions, and only their checksums count.
    """
    head_page = await store.read_page(ReadPage(schema.HEAD_KEY, schema.HEAD_KEY, 1, 0, member_index))
    if problem := describe_corrupt_value(head_page.values):
        return problem
    try:
        head = decode_head(head_page.values.get(schema.HEAD_KEY))
    except msgspec.DecodeError:
        return "the head cannot be decoded"
    digest, revision = 0, head_page.revision
    for record_type in registry_state.LOAD_ORDER:
        prefix = record_type.format_key()
        start_key: bytes | None = prefix
        while start_key is not None:
            try:
                page = await store.read_page(ReadPage(prefix, start_key, record_type.PAGE_SIZE, revision, member_index))
            except RevisionCompactedError:
                revision = 0
                continue
            if problem := describe_corrupt_value(page.values):
                return problem
            digest, start_key = (digest + compute_digest(page.values)) % DIGEST_MODULUS, page.next_key
    return DIGEST_MISMATCH if revision and head and head.digest not in (None, digest) else None
