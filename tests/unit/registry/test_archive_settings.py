"""The directory, its identity and `--keep` change only when it is known that no archiver runs."""

import pytest
from msgspec.structs import replace

from tests.unit.registry.model_archiver import ModelArchiver
from wedgeline.errors import PreconditionError, StaleTokenError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION

DIRECTORY = control.HostPath("host", b"/archive")
ORIGINAL = control.OpenArchive(DIRECTORY, "/archive", keeps_only_hits=False, may_release=True, marker_inode=1)
KEEP_HITS, COPY = replace(ORIGINAL, keeps_only_hits=True), replace(ORIGINAL, marker_inode=2)
CHANGES = {
    "keep hits": KEEP_HITS,
    "copy at the same path": COPY,
    "other directory": replace(ORIGINAL, directory=control.HostPath("host", b"/other"), marker_id="other"),
    "forget": control.ForgetArchive(DIRECTORY),
}


def open_archiver(harness, request=ORIGINAL):
    archiver = ModelArchiver(harness, request.may_release)
    archiver.settings = archiver.client.wait_for_reply(request)
    return archiver


def require_refusal_after_claim(harness, archiver, request):
    outcome = harness.create_client().send(request)
    harness.advance_time(ARCHIVE_LEASE_DURATION / 2)
    archiver.claim_job()
    with pytest.raises(PreconditionError, match="stop them first"):
        outcome.get_reply()


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_change_after_a_takeover_is_refused_when_the_archiver_claims_again(harness, change):
    archiver = open_archiver(harness)
    archiver.claim_job()
    harness.restart_coordinator()
    require_refusal_after_claim(harness, archiver, change)


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
def test_change_after_a_takeover_is_accepted_if_no_archiver_returns(harness, admin, change):
    open_archiver(harness).claim_job()
    harness.restart_coordinator()
    assert isinstance(admin.wait_for_reply(change), control.ArchiveSettings | control.Done)


def test_archiver_that_is_in_a_long_job_at_a_takeover_is_not_missed(harness, admin, run):
    admin.save_frames(run, range(10))
    archiver = open_archiver(harness)
    renewal = control.RenewArchiveJob(archiver.claim_wedge().token, settings=archiver.settings)
    harness.restart_coordinator()
    for _ in range(6):
        with pytest.raises(StaleTokenError):
            archiver.client.wait_for_reply(renewal)
        harness.advance_time(ARCHIVE_LEASE_DURATION / 4)
    with pytest.raises(PreconditionError, match="stop them first"):
        admin.wait_for_reply(KEEP_HITS)


def test_archiver_whose_slots_are_starting_is_not_switched_to_keep_hits(harness):
    require_refusal_after_claim(harness, open_archiver(harness), KEEP_HITS)


def test_archiver_that_has_lost_its_connection_is_not_switched_to_keep_hits(harness):
    harness.advance_time(ARCHIVE_LEASE_DURATION)
    archiver = open_archiver(harness)
    archiver.claim_job()
    archiver.client.disconnect()
    archiver.client = harness.create_client()
    require_refusal_after_claim(harness, archiver, KEEP_HITS)


def test_copy_at_the_same_path_waits_for_the_other_archivers_and_is_then_verified(harness, admin, run):
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    admin.complete_wedges()
    archiver = open_archiver(harness)
    archiver.complete_jobs()
    assert admin.get_status(run).is_archived
    with pytest.raises(PreconditionError, match="a copy of that directory"):
        admin.call(COPY)
    with pytest.raises(UnavailableError, match="a copy of that directory"):
        admin.call(replace(COPY, is_repeat=True))
    harness.advance_time(2 * ARCHIVE_LEASE_DURATION)
    admin.call(COPY)
    assert not admin.get_status(run).is_archived
    with pytest.raises(PreconditionError, match="changed the directory"):
        archiver.claim_job()


def test_archiver_that_opens_the_archive_again_changes_no_setting(harness, admin):
    open_archiver(harness)
    with pytest.raises(PreconditionError, match="changed the directory or --keep"):
        admin.wait_for_reply(replace(KEEP_HITS, is_repeat=True))


def test_release_option_follows_the_running_archivers(harness, admin):
    releasing = open_archiver(harness)
    releasing.claim_job()
    harness.restart_coordinator()
    copying = open_archiver(harness, replace(ORIGINAL, may_release=False))
    assert admin.get_cluster_status().archive.releases_frames
    releasing.client.disconnect()
    for _ in range(4):
        copying.claim_job()
        harness.advance_time(ARCHIVE_LEASE_DURATION / 3)
    assert not admin.get_cluster_status().archive.releases_frames
