from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyroaring import BitMap

from wedgeline.protocol.placement import (
    Membership,
    Partition,
    Placement,
    ReceiverInfo,
    ReceiverState,
    choose_stripe_size,
    interleave_domains,
)
from wedgeline.protocol.records import iter_ranges

partitions = st.integers(1, 6).flatmap(
    lambda count: st.builds(Partition, st.integers(0, count - 1), st.just(count), st.integers(1, 6))
)


def create_placement(domains, primary_count=None, retired_name=None):
    receivers = [
        ReceiverInfo(
            f"r{i}", "host", i, domain, ReceiverState.RETIRED if f"r{i}" == retired_name else ReceiverState.ACTIVE
        )
        for i, domain in enumerate(domains)
    ]
    return Placement(7, [receiver.name for receiver in receivers[:primary_count]], Membership(1, receivers))


def count_copies(placement, stripe_count=600):
    return Counter(r.name for index in range(stripe_count) for r in placement.get_preference_list(index)[:2])


@pytest.mark.parametrize("dead_domain", [None, "c"])
def test_consecutive_stripes_spread_over_large_failure_domains(dead_domain):
    receivers = [ReceiverInfo(f"r{i}", "host", i, domain) for i, domain in enumerate(sorted("abcdef" * 8))]
    placement = Placement(0, [receiver.name for receiver in interleave_domains(receivers)], Membership(1, receivers))
    for cycle in range(80):
        copy_counts = Counter()
        for stripe_index in range(cycle * 48, (cycle + 1) * 48):
            primary, *others = [
                r for r in placement.get_preference_list(stripe_index) if r.failure_domain != dead_domain
            ]
            copy_counts.update([primary, next(r for r in others if r.failure_domain != primary.failure_domain)])
        assert max(copy_counts.values()) <= (4 if dead_domain else 2)


def test_receivers_with_a_failure_domain_each_keep_their_order():
    receivers = [ReceiverInfo(f"r{i}", "host", i, domain) for i, domain in enumerate("fbdace")]
    assert interleave_domains(receivers) == receivers


def test_copies_spread_evenly():
    assert set(count_copies(create_placement("abcdef")).values()) == {200}


def test_load_of_a_missing_receiver_spreads_over_all_others():
    assert count_copies(create_placement("abcdef", retired_name="r2")) == {f"r{i}": 240 for i in (0, 1, 3, 4, 5)}


def test_second_entry_is_in_another_failure_domain():
    placement = create_placement("aaabbc")
    for index in range(100):
        receivers = placement.get_preference_list(index)
        assert receivers[0].failure_domain != receivers[1].failure_domain
        assert len(set(receivers)) == len(receivers) == 6


def test_receiver_added_later_is_only_a_fallback():
    before, after = create_placement("abc"), create_placement("abcd", primary_count=3)
    for index in range(30):
        assert after.get_preference_list(index)[:3] == before.get_preference_list(index)
        assert after.get_preference_list(index)[3].name == "r3"


@settings(derandomize=True, max_examples=500, deadline=None)
@given(partitions, partitions)
def test_overlap_agrees_with_enumeration(first, second):
    assert first.overlaps(second) == any(number in first and number in second for number in range(36 * 36))


@settings(derandomize=True, deadline=None)
@given(st.sets(st.integers(0, 40) | st.integers(2**32 - 3, 2**32 - 1)))
def test_ranges_are_maximal_and_exact(numbers):
    ranges = list(iter_ranges(BitMap(numbers)))
    assert [number for numbers_range in ranges for number in numbers_range] == sorted(numbers)
    assert not any(numbers_range.stop in numbers for numbers_range in ranges)


def test_primary_that_an_outdated_membership_lacks_is_omitted():
    receivers = [ReceiverInfo(name, "host", 1, name) for name in "ab"]
    placement = Placement(0, ["a", "b", "added"], Membership(1, receivers))
    assert list(placement.get_preference_list(0)) == receivers


@pytest.mark.parametrize(
    ("frame_size", "wedge_size", "expected"),
    [
        (5000, 100, 1000),
        (20_000, 100, 300),
        (64_000, 100, 100),
        (200_000, 100, 20),
        (9_000_000, 100, 1),
        (5000, 2048, 1024),
        (200_000, 97, 16),
    ],
)
def test_stripes_align_with_wedges_where_a_similar_size_does(frame_size, wedge_size, expected):
    assert choose_stripe_size(frame_size, wedge_size) == expected
