"""A run that loses frames, or that cannot complete without a person, fails `status --check`."""

import re

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from wedgeline.health.indicators import describe_replication
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.status.overview import NEWEST_RUN_COUNT


@pytest.fixture
def harness():
    return Harness()


def get_findings(client, run):
    return {finding.title: finding for finding in client.get_status(run).findings}


@pytest.mark.parametrize(
    ("ending", "on_gap"),
    [
        ("open", "wait"),
        ("closed", "exclude"),
        ("finished", "exclude"),
        ("closed", "wait"),
        ("finished", "wait"),
    ],
)
@pytest.mark.timeout(60)
def test_frames_that_were_just_given_up_are_critical_for_ten_seconds(harness, ending, on_gap):
    client = harness.create_client()
    run = client.create_run(processor=None, on_gap=on_gap)
    failure = control.FailedFrames(BitMap(range(10)).serialize(), "the buffer is full")
    client.report_frames(client.open_session(run), failures=[failure], is_final=ending != "open")
    if ending == "finished":
        client.finish_run(run)
    harness.advance_time(2)
    assert get_findings(client, run)["Losing frames"].health == "critical"
    harness.advance_time(9)
    assert "Losing frames" not in get_findings(client, run)


def test_one_failure_does_not_hide_that_no_worker_is_left(harness):
    client, worker = harness.create_client(), harness.create_client()
    run = client.create_run()
    client.save_frames(run, range(run.wedge_size))
    worker.release_lease(worker.claim_wedge(), "OSError: transient")
    worker.disconnect()
    harness.advance_time(45)
    assert get_findings(client, run)["No workers"].health == "critical"


@pytest.mark.parametrize("other_sender", ["not started", "failed", "open"])
def test_missing_partition_needs_action_while_another_sends(harness, other_sender):
    client = harness.create_client()
    run = client.create_run()
    session_id = client.open_session(run, Partition(0, 2))
    if other_sender != "not started":
        other_id = client.open_session(run, Partition(1, 2))
    if other_sender == "failed":
        client.report_frames(other_id, is_final=True, may_have_successor=True)
    for number in range(0, 40, 2):
        harness.store_frames(run, session_id, [number])
        client.report_frames(session_id, [number])
        if other_sender == "open":
            client.report_frames(other_id)
        harness.advance_time(1)
        assert number > 16 or "Partition missing" not in get_findings(client, run)
    finding = get_findings(client, run).get("Partition missing")
    assert bool(finding and finding.needs_action) == (other_sender != "open")


@pytest.mark.parametrize("is_finish_pending", [False, True])
def test_missing_partition_needs_action_after_the_other_sender_has_closed(harness, is_finish_pending):
    client = harness.create_client()
    run = client.create_run(expected_frame_count=40)
    session_id, numbers = client.open_session(run, Partition(1, 2)), range(1, 40, 2)
    harness.store_frames(run, session_id, numbers)
    client.report_frames(session_id, numbers, is_final=True)
    if is_finish_pending:
        client.finish_run(run)
    harness.advance_time(15)
    (finding,) = (finding for finding in client.get_status(run).findings if finding.title == "Partition missing")
    assert finding.needs_action and "`wedgeline run finish run --stopped-early`" in finding.detail
    client.report_frames(client.open_session(run, Partition(0, 2)))
    assert "Partition missing" not in get_findings(client, run)


@pytest.mark.parametrize("remedy", ["stopped early", "exclusion", "sender"])
@pytest.mark.parametrize("other_sender", ["not started", "killed", "failed"])
def test_missing_partition_needs_action_after_a_finish_with_a_frame_count(harness, other_sender, remedy):
    client, other_client = harness.create_client(), harness.create_client()
    run = client.create_run()
    session_id, numbers = client.open_session(run, Partition(1, 2)), range(1, 40, 2)
    if other_sender != "not started":
        other_session_id = other_client.open_session(run, Partition(0, 2))
    if other_sender == "failed":
        other_client.report_frames(other_session_id, is_final=True, may_have_successor=True)
    harness.store_frames(run, session_id, numbers)
    client.report_frames(session_id, numbers, is_final=True)
    client.finish_run(run, 40)
    other_client.disconnect()
    harness.advance_time(20)
    finding = get_findings(client, run)["Finished with gaps"]
    command = "exclude run --gaps" if other_sender == "failed" else "finish run --stopped-early"
    assert finding.needs_action and re.findall("`wedgeline run (.*?)`", finding.detail) == [command]
    if remedy == "stopped early":
        client.finish_run(run, stopped_early=True)
    elif remedy == "exclusion":
        client.wait_for_reply(control.ExcludeFrames(run.run_id, BitMap(range(0, 40, 2)).serialize(), "missing"))
    else:
        client.report_frames(client.open_session(run, Partition(0, 2)), is_final=True)
    assert not any(finding.needs_action for finding in client.get_status(run).findings)


@pytest.mark.parametrize("finish_index", [1, 2, 3])
@pytest.mark.parametrize("refilled_numbers", [[], [6]])
def test_refill_in_another_layout_needs_no_action_after_both_partitions_closed(harness, finish_index, refilled_numbers):
    client = harness.create_client()
    run = client.create_run()
    senders = [
        (Partition(1, 2), range(1, 40, 2)),
        (Partition(0, 2), [number for number in range(0, 40, 2) if number not in (6, 8)]),
        (Partition(0, 3), refilled_numbers),
    ]
    for index, (partition, numbers) in enumerate(senders, 1):
        session_id = client.open_session(run, partition)
        harness.store_frames(run, session_id, numbers)
        client.report_frames(session_id, numbers, is_final=True)
        if index == finish_index:
            client.finish_run(run, 40)
    harness.advance_time(20)
    (finding,) = (finding for finding in client.get_status(run).findings if "not saved" in finding.detail)
    assert not finding.needs_action and "partition" not in finding.detail


def send_frames(harness, client, run, partition, numbers, may_have_successor=False):
    session_id = client.open_session(run, partition)
    harness.store_frames(run, session_id, numbers)
    client.report_frames(session_id, numbers, is_final=True, may_have_successor=may_have_successor)


def create_run_with_failed_partition(harness, client):
    """Return a run with a frame count of 40, which lacks the frames 13 and 17, and the even ones from 4 on."""
    run = client.create_run(processor=None)
    send_frames(harness, client, run, Partition(0, 2), [0, 2], may_have_successor=True)
    send_frames(harness, client, run, Partition(1, 2), sorted({*range(1, 40, 2)} - {13, 17}))
    client.finish_run(run, 40)
    return run


def needs_action(status):
    return any(finding.needs_action for finding in status.findings)


@pytest.mark.parametrize("order", [1, -1], ids=["retry first", "refill first"])
def test_gaps_are_excluded_after_a_retry_and_a_refill_in_another_layout(harness, order):
    client = harness.create_client()
    run = create_run_with_failed_partition(harness, client)
    for partition, numbers in [(Partition(0, 2), range(4, 40, 2)), (Partition(1, 3), [13])][::order]:
        send_frames(harness, client, run, partition, numbers)
    assert not needs_action(client.get_status(run))
    reply = client.wait_for_reply(control.ExcludeFrames(run.run_id, None, "missing"))
    assert list(BitMap.deserialize(reply.frames)) == [17]


@pytest.mark.parametrize("retry", ["one of two partitions", "failed whole run"])
def test_failed_partition_needs_action_until_its_retry_is_complete(harness, retry):
    client = harness.create_client()
    run = create_run_with_failed_partition(harness, client)
    if retry == "failed whole run":
        send_frames(harness, client, run, Partition(0, 1), [4], may_have_successor=True)
    else:
        send_frames(harness, client, run, Partition(0, 4), range(4, 40, 4))
    assert needs_action(client.get_status(run))
    send_frames(harness, client, run, Partition(2, 4), range(6, 40, 4))
    if retry == "failed whole run":
        send_frames(harness, client, run, Partition(0, 1), range(8, 40, 4))
    assert not needs_action(client.get_status(run))


def test_missing_partition_of_an_earlier_run_needs_action_in_the_cluster_status(harness):
    client = harness.create_client()
    run = create_run_with_failed_partition(harness, client)
    for index in range(NEWEST_RUN_COUNT):
        client.finish_run(client.create_run(name=f"later-{index}", processor=None), 0)
    assert [finding.run_name for finding in client.get_cluster_status().findings if finding.needs_action] == [run.name]
    client.finish_run(run, stopped_early=True)
    assert run.name not in [each.name for each in client.get_cluster_status().runs]


def test_repeated_preemption_is_not_critical(harness):
    client = harness.create_client()
    run = client.create_run()
    client.save_frames(run, range(3 * run.wedge_size))
    for _ in range(3):
        worker = harness.create_client()
        for _ in range(3):
            worker.wait_for_reply(worker.format_claim(wait_seconds=20))
        worker.disconnect()
        harness.advance_time(15)
    assert [wedge.failure_count for wedge in client.get_status(run).failing_wedges] == [3, 3, 3]
    assert get_findings(client, run)["Retrying"].health == "warning"


@pytest.mark.parametrize("wedge_count", [1, 4])
def test_run_whose_leases_all_expire_is_critical(harness, wedge_count):
    client = harness.create_client()
    run = client.create_run()
    client.save_frames(run, range(wedge_count * run.wedge_size))
    for expected_health in (None, "warning", "critical"):
        for _ in range(wedge_count):
            client.wait_for_reply(client.format_claim(wait_seconds=20, duration=1))
        harness.advance_time(2)
        findings = get_findings(client, run)
        finding = findings.get("Processor failing") or findings.get("Retrying")
        assert (finding and finding.health) == expected_health


def test_short_last_wedge_of_an_unfinished_run_needs_action(harness):
    client = harness.create_client()
    run = client.create_run(expected_frame_count=15)
    client.save_frames(run, range(15))
    client.complete_wedges()
    harness.advance_time(15)
    finding = get_findings(client, run)["No frames"]
    assert finding.needs_action and "`wedgeline run finish run`" in finding.detail


def test_copies_are_not_green_while_a_released_frame_is_lost(harness):
    client = harness.create_client()
    client.create_run()
    harness.advance_time(10)
    cluster = client.wait_for_reply(control.GetClusterStatus()).status
    assert describe_replication(cluster).level == "good"
    cluster.runs[0].lost_frame_count = 100
    indicator = describe_replication(cluster)
    assert (indicator.level, indicator.detail) == ("critical", "100 records with no reachable copy")


@pytest.mark.timeout(60)
def test_failed_refill_needs_no_action_after_both_partitions_closed(harness):
    client = harness.create_client()
    run = client.create_run(processor=None)
    for index in range(2):
        send_frames(harness, client, run, Partition(index, 2), sorted({*range(index, 40, 2)} - {13}))
        client.finish_run(run, 40)
    if needs_action(client.get_status(run)):
        pytest.fail("the run needs action before the refill")
    send_frames(harness, client, run, Partition(0, 1), [], may_have_successor=True)
    assert not needs_action(client.get_status(run))
