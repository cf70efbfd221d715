"""Each slow transaction restarts the timers. That must not keep a silent client alive for ever."""

from tests.unit.registry.model_archiver import ModelArchiver
from wedgeline.protocol import control


def delay_transactions(harness, admin, on_interval):
    """For 60 s, one transaction in every 3 s takes 1.5 s."""
    node = harness.active_node
    for _ in range(20):
        node.is_store_reachable = False
        admin.send(control.GetMembership())
        harness.advance_time(1.5)
        node.is_store_reachable = True
        harness.advance_time(1.5)
        on_interval()
    assert harness.active_node is node


def test_lease_of_a_paused_worker_expires_and_a_renewed_one_does_not(harness, admin, run):
    admin.save_frames(run, range(20))
    harness.create_client().claim_wedge()
    grant = admin.claim_wedge()
    delay_transactions(harness, admin, lambda: admin.renew_lease(grant))
    assert admin.get_status(run).leased_wedge_count == 1


def test_session_of_a_silent_sender_is_sealed(harness, admin, run):
    harness.create_client().open_session(run)
    delay_transactions(harness, admin, lambda: None)
    assert admin.get_status(run).sender_count == 0


def test_silent_receiver_is_marked_down_and_the_others_are_not(harness, admin):
    harness.receivers[0].is_running = False  # Its connection stays open.
    delay_transactions(harness, admin, lambda: None)
    assert [receiver.is_up for receiver in admin.get_cluster_status().receivers] == [False, True, True]


def test_slot_of_a_paused_archiver_expires(harness, admin):
    ModelArchiver(harness).claim_job()
    assert admin.get_cluster_status().archive.slot_count == 1
    delay_transactions(harness, admin, lambda: None)
    assert admin.get_cluster_status().archive.slot_count == 0
