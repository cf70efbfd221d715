"""Fingerprints that end with a digest of the processor's code."""

import pytest

from wedgeline.errors import StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.fingerprints import add_code_digest

ORIGINAL, EDITED = (add_code_digest("v1", bytes([byte]) * 32) for byte in (1, 2))


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(40))
    return harness.create_client("worker")


def test_edited_code_gets_nothing_after_the_first_result(worker):
    edited_grant, unhashed_grant = (worker.claim_wedge(fingerprint=text) for text in (EDITED, "v1"))
    worker.commit_result(worker.claim_wedge(fingerprint=ORIGINAL))
    with pytest.raises(StaleTokenError, match="another fingerprint"):
        worker.commit_result(edited_grant)
    worker.commit_result(unhashed_grant)
    assert "--no-hash-code" in worker.claim_wedge(fingerprint=EDITED).reason
    assert isinstance(worker.claim_wedge(fingerprint="v1"), control.Grant)


def test_run_that_is_pinned_without_a_digest_is_served_by_the_same_name_and_version(worker):
    worker.commit_result(worker.claim_wedge(fingerprint="v1"))
    worker.commit_result(worker.claim_wedge(fingerprint=ORIGINAL))
    refusal = worker.claim_wedge(fingerprint=add_code_digest("v2", bytes(32)))
    assert "'v1'" in refusal.reason and "--no-hash-code" not in refusal.reason
