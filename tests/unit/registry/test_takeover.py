import pytest

from tests.support.registry_invariants import check_invariants
from tests.unit.registry.harness import Harness
from wedgeline.config import Role
from wedgeline.errors import AuthenticationError, RegistryMismatchError, StaleTokenError
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.registry.core import Phase
from wedgeline.registry.election import create_reset_head
from wedgeline.registry.schema import HEAD_KEY, encode_stored


@pytest.fixture
def harness():
    return Harness(node_count=3)


@pytest.fixture
def worker(harness, admin, run):
    admin.save_frames(run, range(30))
    return harness.create_client("worker")


def get_epoch(harness):
    return harness.active_node.core.head.position.epoch


def restart_all_nodes(harness):
    names, harness.nodes = [node.name for node in harness.nodes], []
    for name in names:
        harness.start_node(name)
    harness.wait_until(lambda: harness.active_node or harness.nodes[0].core.phase == Phase.HALTED)


def test_standbys_leave_a_healthy_coordinator_alone(harness, admin):
    harness.advance_time(30)
    assert get_epoch(harness) == 1
    assert not admin.connect(harness.nodes[1]).is_active
    assert admin.call(control.GetMembership()) == control.NotActive()


def test_takeover_keeps_leases_and_raises_tokens(harness, worker):
    grant = worker.claim_wedge(duration=1)
    harness.advance_time(0.8)
    harness.active_node.is_paused = True
    assert harness.wait_until(lambda: harness.active_node is not None) < 1.5
    harness.advance_time(0.8)
    worker.connect()
    worker.commit_result(grant)
    assert worker.claim_wedge().token >> 32 == get_epoch(harness) == 2


def test_deposed_coordinator_wakes_and_answers_nothing(harness, admin, run, worker):
    grant = worker.claim_wedge(duration=1)
    deposed = harness.active_node
    deposed.is_paused = True
    harness.advance_time(4)
    outcomes = [worker.send(worker.format_commit(grant)), admin.send(control.GetRunStatus(run.run_id, 0))]
    deposed.is_paused = False
    harness.advance_time(1)
    assert [outcome.reply for outcome in outcomes] == [None, None]
    assert deposed.core.phase == Phase.STANDBY
    with pytest.raises(StaleTokenError):
        worker.commit_result(grant)


def test_position_of_a_successor_does_not_halt_the_registry(harness, admin):
    deposed = harness.active_node
    deposed.is_paused = True
    harness.advance_time(2)
    admin.call(control.GetMembership())
    deposed.is_paused, deposed.is_store_reachable = False, False
    admin.connect(deposed)
    admin.send(control.GetMembership())
    deposed.is_store_reachable = True
    harness.advance_time(2)
    assert (deposed.core.phase, get_epoch(harness)) == (Phase.STANDBY, 2)


@pytest.mark.parametrize("is_applied", [False, True])
def test_timed_out_transaction_is_sent_again_unchanged(harness, admin, run, worker, is_applied):
    node = harness.active_node
    node.is_store_reachable = False
    claim = worker.send(worker.format_claim())
    (transaction,) = node.store_requests
    node.store_requests = []
    if is_applied:
        harness.store.execute(transaction)
    node.core.finish_store_request(transaction, None)
    harness.exchange_messages()
    assert (claim.reply, node.store_requests) == (None, [transaction])
    node.is_store_reachable = True
    harness.exchange_messages()
    worker.commit_result(claim.reply)
    harness.store.execute(transaction)  # A delayed duplicate.
    harness.advance_time(0.5)
    assert get_epoch(harness) == 1
    harness.restart_coordinator()


def test_read_is_not_confirmed_by_a_batch_that_began_before_it(harness, admin, run):
    node = harness.active_node
    node.is_store_reachable = False
    first, second = admin.send(control.GetRun("run")), admin.send(control.GetRun("run"))
    transaction = node.store_requests.pop()
    node.core.finish_store_request(transaction, harness.store.execute(transaction))
    harness.exchange_messages()
    assert (first.reply, second.reply) == (run, None)


def test_status_shows_a_change_only_after_etcd_has_confirmed_it(harness, admin, run):
    node = harness.active_node
    node.is_store_reachable = False
    change = admin.send(control.SetPaused(run.run_id, True))
    read = admin.send(control.GetRunStatus(run.run_id, 0))
    harness.advance_time(0.1)
    assert read.reply is None, "the status showed an unconfirmed change"
    assert change.reply is None
    node.is_store_reachable = True
    harness.advance_time(0.1)
    assert read.reply.status.is_paused


def test_store_outage_ends_no_lease_or_session_and_causes_no_takeover(harness, admin, run, worker):
    grant, session_id = worker.claim_wedge(duration=1), admin.open_session(run)
    harness.advance_time(0.5)
    node = harness.active_node
    for each in harness.nodes:
        each.is_store_reachable = False
    harness.advance_time(30)
    assert "etcd" in harness.create_client().connect(node).detail
    for each in harness.nodes:
        each.is_store_reachable = True
    harness.advance_time(0.05)
    assert harness.create_client().get_status(run).lost_frame_count == 0
    harness.advance_time(0.8)
    assert worker.commit_result(grant) == control.Done()
    assert isinstance(admin.report_frames(session_id), control.ReportReceipt)
    assert get_epoch(harness) == 1


def test_stall_of_the_only_coordinator_gives_leases_a_full_term():
    harness = Harness()
    admin = harness.create_client()
    admin.save_frames(admin.create_run(), range(10))
    grant = admin.claim_wedge(duration=1)
    harness.advance_time(0.9)
    harness.nodes[0].is_paused = True
    harness.advance_time(30)
    harness.nodes[0].is_paused = False
    harness.advance_time(0.9)
    assert admin.commit_result(grant) == control.Done()


def test_coordinator_cut_off_from_the_store_is_replaced(harness, admin):
    isolated = harness.active_node
    isolated.is_store_reachable = False
    harness.advance_time(4)
    assert get_epoch(harness) == 2
    assert not admin.connect(isolated).is_active


def test_state_is_consistent_after_each_prefix_of_the_batches():
    harness = Harness(operation_limit=1)
    admin, node = harness.create_client(), harness.active_node
    run = admin.create_run(wedge_size=1)
    session_id = admin.open_session(run)
    node.is_store_reachable = False
    for _ in range(5):
        admin.send(admin.format_claim(wait_seconds=60))
    admin.send(control.ReportFrames(session_id, b"".join(bytes([index]) + bytes(15) for index in range(5))))
    admin.send(control.DeleteRun(run.run_id, force=True))
    lease_counts = []
    while node.store_requests:
        transaction = node.store_requests.pop()
        node.core.finish_store_request(transaction, harness.store.execute(transaction))
        harness.exchange_messages()
        successor = Harness()
        successor.store.values = dict(harness.store.values)
        restart_all_nodes(successor)
        check_invariants(successor.active_node.core.machine)
        lease_counts.append(len(successor.active_node.core.machine.scheduler.leases))
    assert lease_counts == [0, 1, 2, 3, 4, 5, 0]


def test_client_of_another_registry_is_refused(harness, admin):
    admin.registry_id = "another"
    with pytest.raises(RegistryMismatchError):
        admin.call(control.GetMembership())
    assert harness.active_node is not None


def test_rollback_under_a_running_coordinator_halts_every_node(harness, admin):
    snapshot = dict(harness.store.values)
    admin.create_run()
    for receiver in harness.receivers:
        receiver.stop()
    harness.store.values = snapshot
    harness.wait_until(lambda: all(node.core.phase == Phase.HALTED for node in harness.nodes))
    assert "registry reset" in harness.nodes[2].core.halt_reason


def test_halted_coordinators_serve_again_when_the_newest_records_return(harness, admin):
    old_values = dict(harness.store.values)
    admin.create_run()
    for receiver in harness.receivers:
        receiver.stop()
    newest_values, harness.store.values = harness.store.values, old_values
    harness.wait_until(lambda: all(node.core.phase == Phase.HALTED for node in harness.nodes))
    harness.advance_time(10)
    assert all(node.core.phase == Phase.HALTED for node in harness.nodes)
    harness.store.values = newest_values
    harness.advance_time(5)
    assert admin.call(control.GetRun("run")).name == "run"


def test_reset_ends_a_halt_and_its_generation_survives_takeovers(harness, admin):
    old_values, old_registry_id = dict(harness.store.values), harness.active_node.core.head.registry_id
    admin.create_run()
    for receiver in harness.receivers:
        receiver.stop()
    harness.store.values = old_values
    harness.wait_until(lambda: all(node.core.phase == Phase.HALTED for node in harness.nodes))
    harness.store.values = {HEAD_KEY: encode_stored(create_reset_head("writer", 7))}
    harness.advance_time(5)
    restart_all_nodes(harness)
    assert harness.create_client().call(control.ListRuns()).runs == []
    head = harness.active_node.core.head
    assert (head.generation, head.registry_id != old_registry_id) == (7, True)


def test_rollback_is_detected_although_the_epoch_is_used_again(harness, admin):
    for receiver in harness.receivers:
        receiver.stop()
    snapshot = dict(harness.store.values)
    restart_all_nodes(harness)
    admin.create_run()
    harness.store.values = snapshot
    restart_all_nodes(harness)
    harness.advance_time(10)
    assert get_epoch(harness) == admin.seen_position.epoch
    assert admin.send(control.GetRun("run")).reply is None
    harness.wait_until(lambda: all(node.core.phase == Phase.HALTED for node in harness.nodes))


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("silent_seconds", [0, 30])
def test_rollback_that_includes_the_memory_of_the_coordinator_halts(silent_seconds, has_takeover):
    newest, reverted = Harness(), Harness()  # The harness is deterministic, so the second is a snapshot of the first.
    newest.create_client().create_run()
    newest.advance_time(5)
    for receiver in reverted.receivers:
        receiver.stop()
    reverted.advance_time(silent_seconds)
    if has_takeover:
        reverted.restart_coordinator()
    for receiver, newest_receiver in zip(reverted.receivers, newest.receivers, strict=True):
        receiver.client.seen_position = newest_receiver.client.seen_position
        receiver.start()
    reverted.advance_time(1)
    assert reverted.nodes[0].core.phase == Phase.HALTED


@pytest.mark.parametrize("is_down_in_snapshot", [False, True])
def test_one_receiver_that_was_not_reverted_with_the_memory_of_the_coordinator_halts_it(is_down_in_snapshot):
    newest, reverted = Harness(), Harness()
    for harness in (newest, reverted) if is_down_in_snapshot else ():
        harness.receivers[0].stop()
        harness.advance_time(5)
    (newest.receivers[0].start if is_down_in_snapshot else reverted.receivers[0].stop)()
    newest.advance_time(5)
    reverted.advance_time(30)
    assert reverted.nodes[0].core.phase == Phase.ACTIVE
    reverted.receivers[0].client.seen_position = newest.receivers[0].client.seen_position
    reverted.receivers[0].start()
    reverted.advance_time(1)
    assert reverted.nodes[0].core.phase == Phase.HALTED


def test_worker_credential_halts_the_registry_with_a_position_that_it_was_given(harness):
    for receiver in harness.receivers:
        receiver.stop()
    snapshot = dict(harness.store.values)
    worker = harness.create_client("worker", Role.WORKER)
    worker.call(control.GetMembership())
    harness.store.values = snapshot
    restart_all_nodes(harness)
    assert worker.send(control.GetMembership()).reply is None
    harness.wait_until(lambda: all(node.core.phase == Phase.HALTED for node in harness.nodes))


def test_worker_credential_cannot_halt_the_registry_with_a_false_position(harness, admin):
    worker = harness.create_client("worker", Role.WORKER)
    worker.call(control.GetMembership())
    worker.seen_position = Position(99, 0)
    with pytest.raises(AuthenticationError, match="no valid proof"):
        worker.call(control.GetMembership())
    harness.advance_time(2)
    assert admin.create_run().name == "run"


def test_many_leases_get_time_for_their_holders_to_reconnect(harness, admin):
    run = admin.create_run("many", wedge_size=1)
    admin.save_frames(run, range(800))
    grants = [admin.claim_wedge(duration=1) for _ in range(800)]
    harness.restart_coordinator()
    admin.renew_lease(grants[0])
    harness.advance_time(2)
    assert admin.get_status(run).leased_wedge_count == 799  # A renewal starts an ordinary term.
    harness.advance_time(1.2)
    assert admin.get_status(run).leased_wedge_count == 0
