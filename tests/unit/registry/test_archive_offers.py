"""A wedge leaves the receivers once: for a worker that writes its draft, or for an archiver. Wedges have 10 frames."""

import msgspec
import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archiving import fill_receivers, list_held_frames
from wedgeline.protocol import control
from wedgeline.protocol.limits import ARCHIVE_LEASE_DURATION
from wedgeline.registry.runs import archived_records


@pytest.fixture
def archiver(harness, run, monkeypatch):
    monkeypatch.setattr(archived_records, "MIN_OFFER_BYTES", 10_000)
    archiver = ModelArchiver(harness)
    archiver.complete_jobs()
    return archiver


def claim_wedge(client, writes_drafts=True):
    return client.wait_for_reply(msgspec.structs.replace(client.format_claim(0, 600), writes_drafts=writes_drafts))


def list_archived_wedges(archiver):
    return [frames[0] // 10 for frames in archiver.complete_jobs()]


def test_archiver_leaves_each_worker_its_wedge_and_the_next(harness, admin, run, archiver):
    admin.save_frames(run, range(60))
    grants = [claim_wedge(admin), claim_wedge(admin)]
    assert [grant.archive_offer.has_wedge for grant in grants] == [False, False]
    assert list_archived_wedges(archiver) == [4, 5]
    admin.commit_result(grants[0])
    admin.release_lease(grants[1])
    assert list_archived_wedges(archiver) == [0, 1, 2, 3]
    assert claim_wedge(admin).archive_offer.has_wedge


def test_archiver_does_not_wait_for_a_worker_without_the_archive(admin, run, archiver):
    admin.save_frames(run, range(20))
    assert claim_wedge(admin, writes_drafts=False).archive_offer
    assert list_archived_wedges(archiver) == [0, 1]


def test_result_of_a_worker_that_writes_drafts_releases_nothing(harness, admin, run, archiver):
    admin.save_frames(run, range(10))
    fill_receivers(harness)
    admin.commit_result(claim_wedge(admin))
    harness.advance_time(5)
    assert list_held_frames(harness) == list(range(10))
    archiver.complete_jobs()
    assert list_held_frames(harness) == []


def test_worker_passes_over_a_wedge_that_is_being_archived_for_a_limited_time(harness, admin, run, archiver):
    admin.save_frames(run, range(20))
    assert archiver.claim_wedge().wedge_index == 0
    assert claim_wedge(admin).wedge_index == 1
    assert isinstance(claim_wedge(admin), control.NoWork)
    harness.advance_time(ARCHIVE_LEASE_DURATION + 1)
    assert claim_wedge(admin).wedge_index == 0


def test_worker_takes_a_wedge_as_soon_as_its_job_has_failed(admin, run, archiver):
    admin.save_frames(run, range(10))
    archiver.client.call(control.FailArchiveJob(archiver.claim_wedge().token, "No space left on device"))
    assert archiver.claim_wedge().wedge_index == 0
    assert claim_wedge(admin).wedge_index == 0


def test_no_offer_for_a_retry_or_a_small_wedge(harness, admin, run, archiver):
    admin.save_frames(run, range(15))
    admin.finish_run(run)
    admin.release_lease(claim_wedge(admin), "the attempt timed out")
    harness.advance_time(5)
    grants = [claim_wedge(admin), claim_wedge(admin)]
    assert sorted((grant.wedge_index, grant.archive_offer) for grant in grants) == [(0, None), (1, None)]


def test_no_draft_when_only_hits_are_kept(harness, admin, run, monkeypatch):
    monkeypatch.setattr(archived_records, "MIN_OFFER_BYTES", 10_000)
    ModelArchiver(harness, keeps_only_hits=True).complete_jobs()
    admin.save_frames(run, range(10))
    assert claim_wedge(admin).archive_offer is None
