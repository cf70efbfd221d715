"""Real receivers return to their target, drains leave space for new frames, and repair for open senders."""

import signal

import pytest

from tests.faults.test_receiver_faults import (
    FRAME_SIZE,
    QUICK_REPAIR,
    check_complete_run,
    create_complete_run,
    create_payload,
    create_pinned_run,
    send_frames,
)
from tests.support import pad_result, run_cli, wait_until
from tests.support.placement import pin_placement
from wedgeline import connect
from wedgeline.audit.verification import verify_run
from wedgeline.errors import RunNotFoundError


def count_stored_frames(client, names=("receiver-0", "receiver-1", "receiver-2")):
    receivers = [entry for entry in client.get_status().receivers if entry.name in names and entry.is_up]
    return sum(entry.health.used_bytes // FRAME_SIZE for entry in receivers) if len(receivers) == len(names) else None


def test_surplus_copies_superseded_frames_and_orphans_return_their_space(create_cluster):
    cluster = create_cluster(cluster_settings=QUICK_REPAIR)
    with connect(cluster.config_path) as client:
        run = create_pinned_run(client)
        cluster.signal_node("receiver-0", signal.SIGSTOP)
        wait_until(lambda: count_stored_frames(client, ("receiver-1", "receiver-2")) == 80)
        cluster.signal_node("receiver-0", signal.SIGCONT)
        send_frames(run, range(10))
        reprocessed = run.reprocess("again", "again")
        lease = client.claim_wedge("again")
        lease.release()
        client.records.write_object(reprocessed.info.run_id, lease.token, bytes(3 * FRAME_SIZE), run.info.primaries)
        wait_until(lambda: count_stored_frames(client) == 80 and not client.get_status().uncounted_record_count)
        assert verify_run(client, run).is_valid
        check_complete_run(client)


def test_second_copies_take_the_last_space_and_a_drain_does_not(create_cluster):
    cluster = create_cluster(receiver_settings={"capacity": "30MB", "result_reserve": "2MB"})
    with connect(cluster.config_path) as client:
        with pin_placement():
            send_frames(run := client.create_run("run", "run", wedge_size=10), range(54))
        run.finish(54)  # An open run without a count would reserve a tenth of each receiver.
        drain = run_cli("drain", "receiver-0", expected_status=1, cluster=cluster)
        assert "for the copies on receiver-0" in drain.stderr
        assert client.get_status().receivers[0].state == "active"

        def is_free_space_below(byte_count):
            return all(entry.health.free_bytes < byte_count for entry in client.get_status().receivers[1:])

        live_run = client.create_run("live", None, expected_frame_count=5)
        with live_run.open_sender(timeout=60) as sender:
            for number in range(2):
                sender.send_frame(number, create_payload(number)).result(60)
            wait_until(lambda: live_run.get_status().saved_frame_count == 2)
            drain = run_cli("drain", "receiver-0", "--dead", expected_status=1, cluster=cluster)
            assert "receiver-0 is retired, but the other receivers lack" in drain.stderr
            assert any("repair lacks" in problem for problem in client.get_status().problems)
            wait_until(lambda: is_free_space_below(8 * FRAME_SIZE))  # Repair leaves space for 3 frames, and a margin.
            sender.send_frames(2, [create_payload(number) for number in range(2, 5)])
        assert live_run.get_status().saved_frame_count == 5

        wait_until(lambda: is_free_space_below(2 * FRAME_SIZE))
        client.claim_wedge("run", timeout=60).commit(pad_result(b"result"))
        assert [result.payload for result in run.iter_results()] == [pad_result(b"result")]
        with client.create_run("late", None).open_sender(timeout=120) as sender:
            future = sender.send_frame(0, bytes(3 * FRAME_SIZE))
            wait_until(lambda: "the disk is full" in (sender.get_status().problem or ""))
            assert "delete a run" in sender.get_status().problem and not future.done()
            run.delete(force=True)
            future.result(120)


@pytest.mark.parametrize(("batch_size", "expected_status"), [(1000, 0), (1, 1)])
def test_drain_leaves_the_measured_entry_overhead_of_an_open_sender(create_cluster, batch_size, expected_status):
    """20,000 frames of 256 B take 6 MB of a receiver in batches, and 83 MB one by one."""
    cluster = create_cluster(receiver_settings={"capacity": "40MB", "result_reserve": "2MB"})
    with connect(cluster.config_path) as client:
        with pin_placement():
            send_frames(client.create_run("run", None), range(12))
        live_run = client.create_run("live", None, expected_frame_count=20_000)
        with live_run.open_sender(timeout=60) as sender:
            for index in range(3):
                sender.send_frames(index * batch_size, [bytes(256)] * batch_size)
                sender.flush()
            wait_until(lambda: live_run.get_status().saved_frame_count == 3 * batch_size)
            wait_until(lambda: not client.get_status().uncounted_record_count)
            run_cli("drain", "receiver-0", "--detach", expected_status=expected_status, cluster=cluster)


def test_cancelled_drain_returns_the_receiver_to_service(cluster):
    with connect(cluster.config_path) as client:
        cluster.signal_node("receiver-0", signal.SIGSTOP)  # It cannot be retired while it does not answer.
        run_cli("drain", "receiver-0", "--detach", cluster=cluster)
        assert "receiver-0 is in service" in run_cli("drain", "receiver-0", "--cancel", cluster=cluster).stdout
        cluster.signal_node("receiver-0", signal.SIGCONT)
        cluster.signal_node("receiver-1", signal.SIGKILL)
        create_complete_run(client, frame_count=10)
        check_complete_run(client, frame_count=10)


def test_run_is_reserved_again_when_its_reservation_has_expired(client, monkeypatch):
    expired_ids, write_object = [], client.records.write_object

    def refuse_first_reservation(run_id, *arguments):
        if not expired_ids:
            expired_ids.append(run_id)
            raise RunNotFoundError("the run was deleted")
        return write_object(run_id, *arguments)

    monkeypatch.setattr(client.records, "write_object", refuse_first_reservation)
    run = client.create_run("expired-reservation", None, attachments={"mask": b"mask"})
    assert (run.info.run_id > expired_ids[0], run.attachments["mask"]) == (True, b"mask")


def test_repair_waits_for_a_reservation_that_does_not_fit_and_says_so(create_cluster):
    cluster = create_cluster(receiver_settings={"capacity": "60MB", "result_reserve": "2MB"})
    with connect(cluster.config_path) as client:
        with pin_placement():
            send_frames(run := client.create_run("run", None), range(12))
        live_run = client.create_run("live", None, expected_frame_count=2000)
        with live_run.open_sender(timeout=60) as sender:
            for number in range(0, 400, 100):
                sender.send_frame(number, create_payload(number))
            sender.flush()
            wait_until(lambda: live_run.get_status().saved_frame_count == 4)
            client.drain_receiver("receiver-0", is_dead=True)
            wait_until(lambda: any("repair lacks" in problem for problem in client.get_status().problems))
            for number in range(400, 2000, 100):
                sender.send_frame(number, create_payload(number))
        live_run.finish()
        assert live_run.get_status().saved_frame_count == 20
        wait_until(lambda: verify_run(client, run).is_valid)
