"""A table of situations, played against a real coordinator on a virtual clock, with the health that each must give."""

import random
import re

import pytest
from pyroaring import BitMap

from tests.unit.registry.harness import Harness
from wedgeline.health import indicators
from wedgeline.health.run_rules import select_current_run
from wedgeline.protocol import control

STEP = 0.25
WEDGE_SIZE = 100


class ModelSender:
    def __init__(self, harness, name, wedge_rate, expected_frame_count, skipped_offset, processor):
        self.harness, self.client = harness, harness.create_client()
        run_id = self.client.call(control.ReserveRun(name, 0)).run_id
        request = control.CreateRun(run_id, name, processor, WEDGE_SIZE, b"{}", {}, expected_frame_count, None)
        self.run = self.client.call(request)
        self.session_id = self.client.open_session(self.run)
        self.wedge_rate, self.skipped_offset = wedge_rate, skipped_offset
        self.position, self.send_time = 0.0, harness.now

    def send_frames(self):
        start = round(self.position)
        self.position += (self.harness.now - self.send_time) * self.wedge_rate * WEDGE_SIZE
        self.send_time = self.harness.now
        numbers = [
            number for number in range(start, round(self.position)) if number % WEDGE_SIZE != self.skipped_offset
        ]
        self.harness.store_frames(self.run, self.session_id, numbers)
        self.client.report_frames(self.session_id, numbers)


class Beamline:
    def __init__(self):
        self.harness = Harness()
        self.admin = self.harness.create_client()
        self.senders, self.run = [], None
        self.workers = {}  # The outcome of each worker's claim, and the time at which its wedge ends.
        self.get_duration = lambda grant: 1.0
        self.get_error = lambda grant: None
        self.get_counters = lambda grant: {}
        self.harness.advance_time(7)

    def start_run(
        self, wedge_rate=1.0, expected_frame_count=None, skipped_offset=None, name="run", processor="processor"
    ):
        self.senders.append(
            ModelSender(self.harness, name, wedge_rate, expected_frame_count, skipped_offset, processor)
        )
        self.run = self.senders[-1].run
        return self.senders[-1]

    def close_sender(self):
        sender = self.senders.pop()
        sender.client.report_frames(sender.session_id, is_final=True)

    def finish_run(self):
        self.close_sender()
        self.admin.finish_run(self.run)

    def add_workers(self, count):
        for _ in range(count):
            self._claim_wedge(self.harness.create_client())

    def kill_workers(self, count):
        for worker in list(self.workers)[:count]:
            worker.disconnect()
            del self.workers[worker]

    def _claim_wedge(self, worker):
        self.workers[worker] = (worker.send(worker.format_claim(wait_seconds=60, duration=600)), None)

    def _advance_worker(self, worker):
        outcome, end_time = self.workers[worker]
        if isinstance(outcome.reply, control.NoWork):
            self._claim_wedge(worker)
        elif end_time is not None and end_time <= self.harness.now + STEP / 2:
            if error := self.get_error(outcome.reply):
                worker.release_lease(outcome.reply, error)
            else:
                worker.commit_result(outcome.reply, counters=self.get_counters(outcome.reply))
            self._claim_wedge(worker)
        outcome, end_time = self.workers[worker]
        if isinstance(outcome.reply, control.Grant) and end_time is None:
            self.workers[worker] = (outcome, self.harness.now + self.get_duration(outcome.reply))

    def advance_time(self, seconds):
        """Return the status of the latest run after each second."""
        statuses = []
        for _ in range(seconds):
            for _ in range(round(1 / STEP)):
                self.harness.advance_time(STEP)
                for sender in self.senders:
                    sender.send_frames()
                for worker in self.workers:
                    self._advance_worker(worker)
            statuses.append(self.admin.get_status(self.run))
        return statuses

    def start_healthy_run(self, **options):
        self.add_workers(3)
        sender = self.start_run(**options)
        assert {status.health for status in self.advance_time(6)} == {"ok"}
        return sender


@pytest.fixture
def beamline():
    return Beamline()


def keep_up(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)


def skip_frames(beamline):
    beamline.add_workers(3)
    beamline.start_run(expected_frame_count=60_000, skipped_offset=50)
    beamline.advance_time(6)


def refuse_frames(beamline):
    sender = beamline.start_healthy_run()
    failure = control.FailedFrames(BitMap(range(600, 650)).serialize(), "the buffer is full")
    sender.client.report_frames(sender.session_id, failures=[failure])
    sender.position += 50
    beamline.advance_time(2)


def finish_with_gaps(beamline):
    refuse_frames(beamline)
    beamline.finish_run()
    beamline.advance_time(3)


def hang_processor(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.get_duration = lambda grant: 1000
    beamline.advance_time(25)


def hang_from_the_start(beamline):
    beamline.get_duration = lambda grant: 1000
    beamline.add_workers(3)
    beamline.start_run()
    beamline.advance_time(2)
    beamline.finish_run()
    assert "Draining" not in {status.findings[0].title for status in beamline.advance_time(26)}


def hang_one_wedge(beamline):
    beamline.get_duration = lambda grant: 1000 if grant.wedge_index == 2 else 1
    beamline.start_healthy_run()
    beamline.advance_time(20)


def stop_two_receivers(beamline):
    beamline.start_healthy_run()
    beamline.finish_run()
    beamline.harness.receivers[1].stop()
    beamline.harness.receivers[2].stop()
    beamline.harness.advance_time(1)


def stop_one_receiver(beamline):
    complete_run(beamline)
    beamline.harness.receivers[1].stop()
    beamline.advance_time(1)


def lose_both_copies(beamline):
    complete_run(beamline)
    beamline.harness.receivers[0].stop()
    beamline.harness.receivers[1].stop()
    beamline.advance_time(1)


def fill_disks(beamline):
    beamline.start_healthy_run().wedge_rate = 0
    for receiver in beamline.harness.receivers:
        receiver.free_bytes = 0
    beamline.advance_time(1)


def fail_every_wedge(beamline):
    """The worker is in its backoff, and so has neither a lease nor a claim."""
    beamline.get_error = lambda grant: "ValueError: bad geometry"
    beamline.start_run(wedge_rate=8)
    beamline.advance_time(2)
    beamline.finish_run()
    for _ in range(3):
        beamline.admin.release_lease(beamline.admin.claim_wedge(), "ValueError: bad geometry")
    beamline.advance_time(4)


def start_failing(beamline):
    beamline.start_healthy_run()
    beamline.get_error = lambda grant: "OSError: scratch is full"
    beamline.advance_time(12)


def fail_one_wedge(beamline):
    beamline.get_error = lambda grant: grant.wedge_index == 7 and "ValueError: no peaks"
    beamline.start_healthy_run()
    beamline.advance_time(12)


def preempt_one_worker(beamline):
    beamline.start_healthy_run(wedge_rate=2.5)
    beamline.kill_workers(2)
    beamline.add_workers(2)
    assert {status.health for status in beamline.advance_time(3)} == {"ok"}


def preempt_every_worker(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.kill_workers(3)
    beamline.advance_time(4)


def kill_sender(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.senders.pop().client.disconnect()
    beamline.advance_time(4)


def stop_detector(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000).wedge_rate = 0
    beamline.advance_time(12)


def close_sender_early(beamline):
    beamline.start_healthy_run(expected_frame_count=60_000)
    beamline.close_sender()
    beamline.advance_time(12)


def destroy_receiver_during_sealing(beamline):
    beamline.start_healthy_run()
    beamline.harness.receivers[2].start(is_wiped=True)
    beamline.advance_time(1)
    beamline.harness.receivers[1].stop()
    beamline.senders.pop().client.disconnect()
    beamline.advance_time(9)


def cut_sender_off_from_receivers(beamline):
    sender = beamline.start_healthy_run()
    sender.wedge_rate = 0
    sender.client.report_frames(sender.session_id, frame_extent=700)
    beamline.advance_time(5)


def cut_sender_off_from_registry(beamline):
    beamline.start_healthy_run()
    machine, sender = beamline.harness.active_node.core.machine, beamline.senders.pop()
    for _ in range(8):
        machine.sessions.active[sender.session_id].receiver_contact_time = machine.state.clock.service
        beamline.advance_time(1)


def fill_registry(beamline):
    beamline.start_run()
    beamline.advance_time(2)
    beamline.finish_run()
    quota = beamline.harness.active_node.core.store_status.quota
    quota.quota_bytes = quota.written_bytes = 1 << 30
    beamline.add_workers(1)
    beamline.advance_time(6)


def complete_run(beamline):
    beamline.start_healthy_run()
    beamline.finish_run()
    assert {status.health for status in beamline.advance_time(3)} == {"ok"}


# The situation, the health of the run, whether `status --check` fails, and a pattern for the summary.
SITUATIONS = [
    (keep_up, "ok", False, "Keeping up"),
    (complete_run, "ok", False, "Complete: 6 wedges done"),
    (preempt_one_worker, "ok", False, "Keeping up"),
    (skip_frames, "warning", False, r"Frames missing: .*\(50, 150"),
    (refuse_frames, "critical", True, r"Losing frames: 50 frames \(600-649\) not saved: the buffer is full"),
    (finish_with_gaps, "warning", False, "Finished with gaps: .*`wedgeline run exclude run --gaps`"),
    (hang_processor, "critical", True, "Stalled: .*wedge 6 .*the processor hangs"),
    (hang_from_the_start, "warning", True, "Stalled: .*wedge 0 .*the processor hangs"),
    (hang_one_wedge, "warning", False, "Slow wedge: .*wedge 2 "),
    (stop_one_receiver, "warning", True, "One copy"),
    (stop_two_receivers, "critical", True, "Stalled: fewer than two failure domains.*restart receiver-1, receiver-2"),
    (lose_both_copies, "critical", True, r"Data unreachable: .*\(0-599\).*restart receiver-0, receiver-1"),
    (fill_disks, "critical", True, "Disks full: .*delete a run"),
    (fail_every_wedge, "critical", True, "Processor failing: .*ValueError: bad geometry"),
    (start_failing, "critical", True, "Processor failing: .*OSError: scratch is full"),
    (fail_one_wedge, "warning", True, "Retrying: 1 failing wedge; wedge 7 .*ValueError: no peaks"),
    (preempt_every_worker, "warning", False, "No workers: .*start workers for processor 'processor'"),
    (kill_sender, "warning", False, "Sender lost: .*600 of 60,000 frames.*`wedgeline run finish run`"),
    (cut_sender_off_from_receivers, "warning", True, "Stalled: the sender has frames, but none is being saved"),
    (cut_sender_off_from_registry, "critical", True, "Sender cut off: .*network"),
    (fill_registry, "critical", True, "Registry full: .*quota"),
    (stop_detector, "warning", False, "No frames: a sender is open"),
    (close_sender_early, "warning", False, "No frames: the sender closed"),
    (destroy_receiver_during_sealing, "critical", True, "Cannot finish: .*`wedgeline drain receiver-1 --dead`"),
]


@pytest.mark.parametrize(("create_situation", "health", "has_problems", "pattern"), SITUATIONS)
def test_situation(beamline, create_situation, health, has_problems, pattern):
    create_situation(beamline)
    run, cluster = beamline.admin.get_status(beamline.run), beamline.admin.get_cluster_status()
    assert re.match(pattern, run.summary), run.findings
    assert (run.health, cluster.health, bool(cluster.problems)) == (health, health, has_problems)
    text = " ".join(finding.summary for finding in cluster.findings)
    assert ("delete" in text) == (create_situation in (fill_disks, fill_registry))
    assert (indicators.describe_space(cluster).value == "now") == (create_situation is fill_disks)
    assert ("start workers" in text) == (create_situation is preempt_every_worker)
    assert not re.search(r"add \d|\b1 (wedge|frame|record|failure)s", text)
    assert bool(run.eta_seconds) == (health == "ok" and not run.is_drained)


def test_clients_that_are_cut_off_from_the_active_coordinator_are_a_problem(beamline):
    beamline.start_healthy_run()
    beamline.harness.active_node.core.store_status.relayed_client_count = 4
    (problem,) = beamline.admin.get_cluster_status().problems
    assert problem.startswith("4 clients cannot reach the active coordinator coordinator-0")


def test_lost_results_are_listed_by_wedge_with_their_remedy(beamline):
    lose_both_copies(beamline)
    detail = beamline.admin.get_status(beamline.run).findings[1].detail
    assert re.search(r"result of 6 wedges \(0, 1, 2, 3, 4, \.\.\.\).*`wedgeline run reprocess run NEW`", detail)


def list_title_changes(statuses):
    titles = [status.findings[0].title for status in statuses]
    return [title for previous, title in zip([None, *titles], titles, strict=False) if title != previous]


def test_overload_of_three_percent_is_reported_without_oscillation(beamline):
    generator = random.Random(1)
    beamline.get_duration = lambda grant: generator.choice([1.5, 2, 2.5])
    beamline.add_workers(20)
    beamline.start_run(wedge_rate=10.3)
    statuses = beamline.advance_time(120)
    assert list_title_changes(statuses[3:]) == ["Keeping up", "Falling behind"]
    assert statuses[45].backlog_trend == "growing"


def test_workers_that_complete_in_lockstep_are_not_falling_behind(beamline):
    beamline.get_duration = lambda grant: 18
    beamline.start_run()
    beamline.advance_time(24)
    beamline.add_workers(20)
    assert {status.health for status in beamline.advance_time(80)[20:]} == {"ok"}


def test_advised_workers_clear_the_backlog_of_two_runs_that_share_them(beamline):
    beamline.add_workers(7)
    beamline.start_run(wedge_rate=7, name="first")
    beamline.start_run(wedge_rate=7, name="second")
    status = beamline.advance_time(15)[-1]
    assert status.needed_worker_count in (14, 15)
    assert 8 <= status.additional_worker_count <= 11
    assert f"add {status.additional_worker_count} workers" in status.summary
    beamline.add_workers(status.additional_worker_count)
    statuses = beamline.advance_time(50)
    assert not any(status.additional_worker_count for status in statuses)
    assert list_title_changes(statuses)[-2:] == ["Catching up", "Keeping up"]


def test_run_that_just_ended_stays_current_and_an_older_failure_is_a_notice(beamline):
    fail_one_wedge(beamline)
    beamline.finish_run()
    beamline.start_run(name="second")
    beamline.advance_time(3)
    beamline.finish_run()
    beamline.advance_time(3)
    beamline.admin.create_run("next")
    cluster = beamline.admin.get_cluster_status()
    run = select_current_run(cluster.runs)
    assert (run.name, indicators.select_headline(cluster, run).value) == ("second", "Complete")
    assert [(notice.label, notice.value) for notice in indicators.list_notices(cluster, run)] == [("run", "Retrying")]


def test_every_counter_has_a_recent_rate_beside_its_mean(beamline):
    beamline.get_counters = lambda grant: {"hits": 50 * (grant.wedge_index < 6), "peaks": 250}
    beamline.start_healthy_run()
    figures = indicators.list_run_indicators(beamline.advance_time(15)[-1])
    assert (figures["hit_rate"].value, figures["counter-peaks"].value) == ("0.0%", "2.5/frame")
    assert figures["hit_rate"].detail == "last 10 s; mean 15.0%, 300 in 2,000 frames"


@pytest.mark.parametrize("is_takeover", [False, True])
def test_recovery_from_an_outage_shows_nothing_false(beamline, is_takeover):
    harness = beamline.harness
    beamline.start_healthy_run(wedge_rate=2)
    node = harness.active_node
    node.is_store_reachable = False
    harness.advance_time(20)
    node.is_store_reachable = True
    harness.exchange_messages()
    if is_takeover:
        harness.restart_coordinator()
    store_status = harness.active_node.core.store_status
    store_status.members = dict.fromkeys(["registry-0", "registry-1", "registry-2"], False)  # Polled in the outage.
    for _ in range(20):
        cluster = beamline.admin.get_cluster_status()
        assert {finding.title for finding in cluster.findings} <= {"Recovering", "Healthy"}
        assert (cluster.runs[0].needed_worker_count or 0) <= 3
        figures = [indicators.describe_space(cluster), indicators.describe_replication(cluster)]
        assert {figure.level for figure in figures + indicators.list_node_indicators(cluster)} <= {"good", "neutral"}
        beamline.advance_time(1)
        store_status.members = dict.fromkeys(store_status.members, True)
    assert cluster.health == "ok"
