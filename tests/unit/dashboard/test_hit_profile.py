"""The hit profile, against the registry's state machine. Wedges have 10 frames."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from wedgeline.dashboard import hit_profile
from wedgeline.dashboard.hit_profile import HitProfile
from wedgeline.protocol import control


@pytest.fixture
def admin():
    return Harness().create_client()


def create_profile(admin, run, cursors=None):
    def call(request, *_):
        if cursors is not None:
            cursors.append(request.after)
        return admin.wait_for_reply(request)

    return HitProfile(SimpleNamespace(call=call), run.run_id, run.wedge_size, 1)


def get_counts(profile, status):
    while (view := profile.update_view(status)).is_loading:
        pass
    return list(zip(view.hit_counts, view.frame_counts, strict=True))


def test_processed_frames_have_a_rate_and_a_result_without_the_counter_has_no_hit(admin):
    run = admin.create_run()
    admin.save_frames(run, range(54))
    admin.wait_for_reply(control.ExcludeFrames(run.run_id, BitMap([1, 2]).serialize(), "ice"))
    admin.wait_for_reply(control.FinishRun(run.run_id, 54))
    grants = [admin.claim_wedge() for _ in range(6)]
    admin.commit_result(grants[5], counters={"hits": 4})
    admin.commit_result(grants[0], counters={"hits": 2})
    admin.commit_result(grants[1], counters={"hits": 0})
    admin.commit_result(grants[2], counters={"other": 1})
    admin.wait_for_reply(replace(admin.format_commit(grants[4]), counters={}, hit_frames=BitMap([41]).serialize()))
    counts = get_counts(create_profile(admin, run), admin.get_status(run))
    assert counts == [(2, 8), (0, 10), (0, 10), (0, 0), (1, 10), (4, 4)]


def test_bin_with_an_unmarked_result_has_a_rate_only_once_the_run_has_the_counter(admin, monkeypatch):
    monkeypatch.setattr(hit_profile, "MAX_BIN_COUNT", 3)
    run = admin.create_run()
    admin.save_frames(run, range(50))
    for hit_frames in ([1], None, [21], []):
        encoded_frames = None if hit_frames is None else BitMap(hit_frames).serialize()
        admin.wait_for_reply(replace(admin.format_commit(admin.claim_wedge()), counters={}, hit_frames=encoded_frames))
    profile = create_profile(admin, run)
    assert get_counts(profile, admin.get_status(run)) == [(0, 0), (1, 20), (0, 0)]
    admin.commit_result(admin.claim_wedge(), counters={"hits": 3})
    assert get_counts(profile, admin.get_status(run)) == [(1, 20), (1, 20), (3, 10)]


def test_growing_run_merges_its_bins_and_fetches_only_new_results(admin, monkeypatch):
    monkeypatch.setattr(hit_profile, "MAX_BIN_COUNT", 4)
    run, cursors = admin.create_run(), []
    profile = create_profile(admin, run, cursors)
    for wedge_indexes, expected in (
        (range(3), [(0, 10), (1, 10), (2, 10)]),
        (range(3, 9), [(6, 40), (22, 40), (8, 10)]),
    ):
        admin.save_frames(run, range(10 * wedge_indexes.start, 10 * wedge_indexes.stop))
        for index in wedge_indexes:
            admin.commit_result(admin.claim_wedge(), counters={"hits": index})
        assert get_counts(profile, admin.get_status(run)) == get_counts(profile, admin.get_status(run)) == expected
    assert cursors == [0, 3]


def test_result_that_is_newer_than_the_status_waits_for_its_frame_count(admin):
    run = admin.create_run()
    admin.save_frames(run, range(12))
    admin.commit_result(admin.claim_wedge(), counters={"hits": 1})
    profile, old_status = create_profile(admin, run), admin.get_status(run)
    admin.wait_for_reply(control.FinishRun(run.run_id, 12))
    admin.commit_result(admin.claim_wedge(), counters={"hits": 2})
    assert get_counts(profile, old_status) == [(1, 10), (0, 0)]
    assert get_counts(profile, admin.get_status(run)) == [(1, 10), (2, 2)]


def test_lower_frame_count_restores_the_small_bins(admin):
    run = admin.create_run(expected_frame_count=100_000)
    admin.save_frames(run, range(20))
    for hit_count in (1, 2):
        admin.commit_result(admin.claim_wedge(), counters={"hits": hit_count})
    profile = create_profile(admin, run)
    admin.wait_for_reply(control.FinishRun(run.run_id, None))
    assert get_counts(profile, admin.get_status(run))[:2] == [(3, 20), (0, 0)]
    admin.wait_for_reply(control.FinishRun(run.run_id, None, stopped_early=True))
    assert get_counts(profile, admin.get_status(run)) == [(1, 10), (2, 10)]
