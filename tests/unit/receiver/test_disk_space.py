from wedgeline.receiver.disk_space import MINIMUM_FREE_BYTES, REFUSAL_MEMORY_SECONDS, SpaceRequirement


def test_refusal_stands_until_smaller_frames_are_stored_well_after_it():
    requirement = SpaceRequirement()
    requirement.record_refusal(9_000_000, 4_000_000, now=100)
    requirement.record_write(1000, now=101)
    assert requirement.required_bytes == 9_000_000
    requirement.record_write(1000, now=101 + REFUSAL_MEMORY_SECONDS)
    assert requirement.required_bytes == MINIMUM_FREE_BYTES


def test_space_for_another_frame_is_required_before_any_refusal():
    requirement = SpaceRequirement()
    requirement.record_write(9_000_000, now=100)
    assert requirement.required_bytes == 9_000_000


def test_refusal_by_a_quota_requires_more_than_the_reported_free_space():
    requirement = SpaceRequirement()
    requirement.record_refusal(9_000_000, 10**12, now=100)
    assert requirement.required_bytes > 10**12
