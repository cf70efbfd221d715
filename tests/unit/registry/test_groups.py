"""The registry counts each frame of an accepted result once, in one group."""

import msgspec
import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import PACK_DELAY
from wedgeline.errors import InvalidRequestError, StaleTokenError
from wedgeline.health.group_table import create_group_table
from wedgeline.health.indicators import NO_VALUE, format_mean_rate
from wedgeline.protocol import control
from wedgeline.protocol.groups import MISSING_GROUP, OVERFLOW_GROUP, FrameGroup, GroupStatus
from wedgeline.protocol.status import DISCARDED_REASON


def create_group(frames, indexed_count=0, crystal_count=0):
    """The first frames are indexed, and the first of them has all crystals."""
    first_frame = min(frames)
    counts = {first_frame + index: 0 if index else crystal_count for index in range(indexed_count)}
    return FrameGroup(BitMap(frames).serialize(), counts)


def format_commit(client, grant, groups, hit_frames=()):
    return msgspec.structs.replace(
        client.format_commit(grant), groups=groups, hit_frames=BitMap(hit_frames).serialize()
    )


def create_grouped_run(admin, frame_count, wedge_size=10):
    run = admin.create_run(wedge_size=wedge_size, group_by="key")
    admin.save_frames(run, range(frame_count))
    admin.finish_run(run)
    return run


def test_stale_and_repeated_commits_add_nothing(admin):
    run = create_grouped_run(admin, 10)
    groups = {"True": create_group(range(4), 1, 2), "False": create_group(range(4, 10))}
    stale_grant = admin.claim_wedge()
    admin.release_lease(stale_grant)
    request = format_commit(admin, admin.claim_wedge(), groups, [0, 1, 9])
    for _ in range(2):
        admin.wait_for_reply(request)
    with pytest.raises(StaleTokenError):
        admin.wait_for_reply(format_commit(admin, stale_grant, groups))
    assert admin.get_status(run).groups == {"True": GroupStatus(4, 2, 1, 2), "False": GroupStatus(6, 1)}


@pytest.mark.parametrize(
    "groups",
    [
        {},
        {"a": create_group(range(9))},
        {"a": create_group(range(1, 11))},
        {"a": create_group(range(10)), "b": create_group([0])},
        {"a": create_group(range(10), 11)},
        {"a": create_group(range(10), 1, 1001)},
        {"a" * 129: create_group(range(10))},
    ],
)
def test_invalid_groups_are_refused_and_the_lease_stays_open(admin, groups):
    run = create_grouped_run(admin, 10)
    grant = admin.claim_wedge()
    with pytest.raises(InvalidRequestError):
        admin.wait_for_reply(format_commit(admin, grant, groups))
    admin.wait_for_reply(format_commit(admin, grant, {"a": create_group(range(10))}))
    assert admin.get_status(run).groups == {"a": GroupStatus(10)}


def test_first_64_values_in_commit_order_keep_their_counts_through_takeovers_and_packing(harness, admin):
    """Wedge i has one frame with the value i, one with "shared" and one without a value."""
    run = create_grouped_run(admin, 3 * 110, wedge_size=3)
    grants = [admin.claim_wedge() for _ in range(110)]
    for grant in reversed(grants):
        index = grant.wedge_index
        names = (str(index), "shared", MISSING_GROUP)
        groups = {name: create_group([3 * index + offset], 1, 2) for offset, name in enumerate(names)}
        admin.wait_for_reply(format_commit(admin, grant, groups, range(3 * index, 3 * index + 3)))
        if index == 80:
            harness.restart_coordinator()
    counts = dict.fromkeys(map(str, range(47, 110)), 1) | {"shared": 110, MISSING_GROUP: 110, OVERFLOW_GROUP: 47}
    expected = {name: GroupStatus(count, count, count, 2 * count) for name, count in counts.items()}
    assert admin.get_status(run).groups == expected
    harness.restart_coordinator()
    assert admin.get_status(run).groups == expected
    harness.advance_time(PACK_DELAY - 1)
    harness.wait_until(lambda: admin.get_status(run).is_packed)
    harness.restart_coordinator()
    assert admin.get_status(run).groups == expected
    results = []
    while page := admin.wait_for_reply(control.ListResults(run.run_id, len(results))).results:
        results += page
    assert [next(iter(result.groups)) for result in results] == [str(index) for index in reversed(range(110))]


def test_reprocessed_run_inherits_the_key(admin):
    assert admin.create_run("second", source=create_grouped_run(admin, 10)).group_by == "key"


def test_discarded_non_hits_count_in_the_hit_rate_of_the_run_and_of_no_group(admin):
    run = create_grouped_run(admin, 20)
    discarded_frames = BitMap(range(20)) - BitMap([10, 11])  # As a restore excludes them.
    admin.wait_for_reply(control.ExcludeFrames(run.run_id, discarded_frames.serialize(), DISCARDED_REASON))
    request = format_commit(admin, admin.claim_wedge(), {"a": create_group([10, 11])}, [10, 11])
    admin.wait_for_reply(msgspec.structs.replace(request, counters={"hits": 2}))
    status = admin.get_status(run)
    assert format_mean_rate(status, "hits") == "10.0%"
    assert [row[:4] for row in create_group_table(status).rows] == [
        ["All frames", "20", "2", "10.0%"],
        ["a", "2", "2", NO_VALUE],
    ]
