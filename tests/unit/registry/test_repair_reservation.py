"""Repair leaves the space that open runs reserve, whatever their senders do, until the reservation ends."""

import pytest

from wedgeline.protocol import control
from wedgeline.registry.replicas import space

SEALED_PAUSE_SECONDS = 30  # Longer than any timeout for a silent sender.
FRAME_SIZE = 1000  # The size of each frame of the harness.
FREE_BYTES = 4_000_000


def count_single_copies(admin):
    return admin.get_cluster_status().under_replicated_record_count


def start_live_run(harness, numbers, expected_frame_count):
    """Save `numbers` on receiver-1 and receiver-2, and leave the sender's session open."""
    sender = harness.create_client()
    live = sender.create_run("live", expected_frame_count=expected_frame_count)
    session_id = sender.open_session(live)
    harness.store_frames(live, session_id, numbers, holders=(1, 2))
    sender.report_frames(session_id, numbers, frame_extent=max(numbers) + 1)
    return live, sender, session_id


def save_finished_run(admin, run, frame_count):
    admin.save_frames(run, range(frame_count))
    admin.finish_run(run, frame_count)
    admin.complete_wedges()


def lose_first_receiver(harness, admin):
    admin.call(control.DrainReceiver("receiver-0", is_dead=True))
    harness.advance_time(3)


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize(
    "numbers",
    [[0], range(0, 400, 20), [start + offset for start in range(0, 10_000, 2500) for offset in range(5)]],
    ids=["one frame", "regular skips", "interleaved blocks"],
)
def test_paused_sender_keeps_the_rest_of_its_expected_count(harness, admin, run, numbers, has_takeover):
    save_finished_run(admin, run, 100)  # The repair exceeds 1% of the receiver.
    start_live_run(harness, numbers, 10_000)
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 0, FREE_BYTES
    if has_takeover:
        harness.restart_coordinator()
    harness.advance_time(SEALED_PAUSE_SECONDS)
    lose_first_receiver(harness, admin)
    assert count_single_copies(admin) == 100
    assert admin.get_cluster_status().repair_shortfall_bytes > 0


@pytest.mark.parametrize("expected_frame_count", [None, 50], ids=["no count", "exceeded count"])
def test_paused_sender_without_a_count_keeps_the_headroom(harness, admin, run, expected_frame_count):
    save_finished_run(admin, run, 100)
    start_live_run(harness, range(100), expected_frame_count)
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 4_460_000, 540_000  # The headroom is 500,000.
    harness.advance_time(SEALED_PAUSE_SECONDS)
    lose_first_receiver(harness, admin)
    assert count_single_copies(admin) > 0
    assert 0 <= harness.receivers[2].free_bytes - 500_000 < FRAME_SIZE


def test_small_repair_leaves_a_reservation_that_fits(harness, admin, run):
    save_finished_run(admin, run, 10)
    start_live_run(harness, [0], 91)
    reserved_bytes = 91_800 + space.RESERVATION_MARGIN  # For 90 frames, times FRAME_SIZE_FACTOR.
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 100_000_000, reserved_bytes + 3000
    harness.advance_time(1)
    lose_first_receiver(harness, admin)
    assert count_single_copies(admin) > 0
    assert 0 <= harness.receivers[2].free_bytes - reserved_bytes < FRAME_SIZE


def test_reservation_expires_after_the_last_frame(harness, admin, run, monkeypatch):
    monkeypatch.setattr(space, "RESERVATION_TIMEOUT", 8.0)
    save_finished_run(admin, run, 100)
    live, sender, session_id = start_live_run(harness, [0], 10_000)
    harness.receivers[2].used_bytes, harness.receivers[2].free_bytes = 0, FREE_BYTES
    harness.advance_time(1)
    lose_first_receiver(harness, admin)
    harness.store_frames(live, session_id, [1], holders=(1, 2))
    sender.report_frames(session_id, [1])
    harness.advance_time(7)
    assert count_single_copies(admin) == 100
    harness.advance_time(4)
    assert count_single_copies(admin) == 0
