"""One named scenario for each race in the failover policy, on a virtual clock."""

import math
from collections import Counter, deque, namedtuple

import pytest

from wedgeline.protocol.limits import MAX_FRAME_SIZE
from wedgeline.protocol.placement import Membership, Placement, ReceiverInfo
from wedgeline.sender.failover import BATCH_OVERHEAD_BYTES, FailoverPolicy, FailoverSettings, Send
from wedgeline.sender.resend_budget import INITIAL_BALANCE, SPURIOUS_RESEND_SHARE

BATCH_SIZE = 1 << 20
BATCH_COST = BATCH_SIZE + BATCH_OVERHEAD_BYTES
TICK_INTERVAL = 0.025

Acknowledge = namedtuple("Acknowledge", "batch_id")


class Driver:
    """A receiver's failure domain is the first letter of its name. Every method returns the actions that follow."""

    def __init__(self, names=("a", "b", "c"), credit_batch_count=100, **settings):
        self.now, self.credit = 1000.0, credit_batch_count * BATCH_COST
        self.free_buffer_bytes, self.transferring_receivers = math.inf, []
        self.policy = FailoverPolicy(FailoverSettings(**settings))
        self.receivers, self.unsent, self.acknowledgments = {}, deque(), []
        for name in names:
            self.add_receiver(name)

    def take_actions(self):
        self.policy.retry_batches(self.now)
        while self.unsent and self.policy.start_batch(*self.unsent[0], self.now):
            self.unsent.popleft()
        acknowledgments, self.acknowledgments = self.acknowledgments, []
        return [*self.policy.take_sends(), *acknowledgments]

    def deliver_outcome(self, via, name, batch_id, failure=None):
        if self.policy.on_outcome(via, name, batch_id, failure, self.now):
            self.acknowledgments.append(Acknowledge(batch_id))

    def add_receiver(self, name):
        self.receivers[name] = ReceiverInfo(name, "host", 1, name[0])
        self.policy.set_receivers([self.receivers[name]])
        return self.grant_credit(name)

    def grant_credit(self, name):
        self.policy.on_credit(name, self.credit, None)
        return self.take_actions()

    def disconnect_receiver(self, name):
        self.policy.on_disconnect(name, "connection reset")
        return self.take_actions()

    def submit_batch(self, batch_id, names=None, size=BATCH_SIZE):
        self.unsent.append((batch_id, size, [self.receivers[name] for name in names or self.receivers]))
        return self.take_actions()

    def report_copy(self, batch_id, name, via=None, failure=None):
        self.deliver_outcome(via or name, name, batch_id, failure)
        return self.take_actions()

    def advance_time(self, seconds):
        actions = []
        for _ in range(round(seconds / TICK_INTERVAL)):
            self.now += TICK_INTERVAL
            self.policy.on_transfers(self.transferring_receivers, self.now)
            self.policy.on_tick(self.now, self.free_buffer_bytes)
            actions += self.take_actions()
        return actions


@pytest.fixture
def driver():
    return Driver()


def test_batch_is_sent_once_and_acknowledged_after_both_copies(driver):
    assert driver.submit_batch(0) == [Send(0, "a", "b")]
    assert driver.report_copy(0, "a") == []
    assert driver.report_copy(0, "b", via="a") == [Acknowledge(0)]
    assert driver.advance_time(10) == []


def test_without_forwarding_the_sender_sends_both_copies():
    assert Driver(is_forwarding=False).submit_batch(0) == [Send(0, "a", None), Send(0, "b", None)]


def test_second_copy_goes_to_another_failure_domain():
    assert Driver(["a1", "a2", "b"]).submit_batch(0) == [Send(0, "a1", "b")]


def test_two_copies_in_one_failure_domain_are_not_acknowledged():
    driver = Driver(["a1", "a2", "b"])
    driver.submit_batch(0)
    assert driver.advance_time(0.25) == [Send(0, "a2", "b")]
    assert driver.report_copy(0, "a1") + driver.report_copy(0, "a2") == []
    assert driver.report_copy(0, "b", via="a2") == [Acknowledge(0)]


def test_nothing_is_sent_while_only_one_failure_domain_is_up():
    driver = Driver(["a1", "a2", "b"])
    driver.disconnect_receiver("b")
    assert driver.submit_batch(0) + driver.advance_time(5) == []
    assert "and 1 can take frames; b: connection reset" in driver.policy.describe_problems(driver.now)
    assert driver.grant_credit("b") == [Send(0, "a1", "b")]


def test_repeated_outcome_is_not_a_second_copy(driver):
    driver.submit_batch(0)
    assert driver.report_copy(0, "a") + driver.report_copy(0, "a") == []


def test_outcome_for_a_copy_that_was_never_sent_is_ignored(driver):
    driver.submit_batch(0)
    assert driver.report_copy(0, "a") + driver.report_copy(0, "c", via="a") + driver.report_copy(0, "b") == []


def test_primary_resets_before_any_outcome(driver):
    driver.submit_batch(0)
    assert driver.disconnect_receiver("a") == [Send(0, "c", "b")]
    assert driver.policy.resent_bytes_by_cause == {"disconnect": 2 * BATCH_SIZE}


def test_primary_resets_after_relaying_the_second_copy(driver):
    driver.submit_batch(0)
    driver.report_copy(0, "b", via="a")
    assert driver.disconnect_receiver("a") == [Send(0, "c", None)]
    assert driver.report_copy(0, "c") == [Acknowledge(0)]


def test_copy_on_a_receiver_that_disconnects_no_longer_counts(driver):
    driver.submit_batch(0)
    driver.report_copy(0, "b", via="a")
    assert driver.disconnect_receiver("b") == [Send(0, "c", None)]
    assert driver.report_copy(0, "a") == []
    assert driver.report_copy(0, "c") == [Acknowledge(0)]


def test_failed_second_copy_is_the_only_one_sent_again(driver):
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    assert driver.report_copy(0, "b", via="a", failure="fdatasync failed") == [Send(0, "c", None)]


def test_link_between_two_receivers_fails_while_the_sender_reaches_both():
    driver = Driver(["a", "b"])
    driver.submit_batch(0)
    assert driver.report_copy(0, "b", via="a", failure="could not forward") == [Send(0, "b", None)]
    assert driver.submit_batch(1) == [Send(1, "a", None), Send(1, "b", None)]


def test_failing_receiver_is_retried_only_after_a_backoff():
    driver = Driver(["a", "b"], is_forwarding=False)
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    assert driver.report_copy(0, "b", failure="fdatasync failed") + driver.advance_time(0.2) == []
    assert driver.advance_time(0.1) == [Send(0, "b", None)]


def test_hung_primary_gets_nothing_new_until_it_has_answered(driver):
    driver.submit_batch(0)
    assert driver.advance_time(0.1) == []
    assert driver.advance_time(0.05) == [Send(0, "c", "b")]
    assert driver.submit_batch(1) == [Send(1, "b", "c")]
    driver.report_copy(0, "a")
    driver.report_copy(0, "b", via="a")
    assert driver.submit_batch(2) == [Send(2, "a", "b")]


def test_hung_secondary_does_not_stall_its_primary(driver):
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    assert driver.advance_time(0.25) == [Send(0, "c", None)]
    assert driver.submit_batch(1, "acb") == [Send(1, "a", "c")]
    assert driver.policy.resent_bytes_by_cause == {"forward_timeout": BATCH_SIZE}


def test_abandoned_attempt_succeeds_before_its_replacement(driver):
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    driver.advance_time(0.25)
    assert driver.report_copy(0, "b", via="a") == [Acknowledge(0)]
    assert driver.report_copy(0, "c") == []


def test_hung_receiver_is_used_again_after_it_reconnects(driver):
    driver.submit_batch(0)
    driver.advance_time(0.25)
    driver.disconnect_receiver("a")
    driver.grant_credit("a")
    assert driver.submit_batch(1) == [Send(1, "a", "b")]


def test_cancelled_batch_is_neither_resent_nor_acknowledged(driver):
    driver.submit_batch(0)
    driver.submit_batch(1, "cba")
    driver.policy.cancel_batch(0)
    driver.policy.cancel_batch(1)
    assert driver.report_copy(0, "a") + driver.report_copy(0, "b", via="a") + driver.disconnect_receiver("c") == []


def test_receiver_added_after_the_submission_is_a_fallback():
    driver = Driver(["a", "b"])
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    assert driver.disconnect_receiver("b") == []
    assert driver.add_receiver("c") == [Send(0, "c", None)]


def test_full_receiver_is_skipped_and_named(driver):
    driver.policy.on_credit("a", 0, "the disk is full")
    assert driver.submit_batch(0) == [Send(0, "b", "c")]
    assert "a: the disk is full" in driver.policy.describe_problems(driver.now)


def test_batch_waits_for_credit_on_both_of_its_receivers():
    driver = Driver("ab", credit_batch_count=1)
    driver.submit_batch(0)
    assert driver.submit_batch(1) + driver.report_copy(0, "a") == []
    assert driver.report_copy(0, "b", via="a") == [Send(1, "a", "b"), Acknowledge(0)]


def test_batch_larger_than_the_credit_is_sent_alone():
    driver = Driver(credit_batch_count=1)
    assert driver.submit_batch(0, size=10 * BATCH_SIZE) == [Send(0, "a", "b")]
    assert driver.submit_batch(1) == []


def test_retry_goes_before_batches_that_wait_for_credit():
    driver = Driver(credit_batch_count=1)
    driver.submit_batch(0)
    driver.submit_batch(1)
    assert driver.disconnect_receiver("a") == [Send(0, "c", "b")]


def measure_timeout(driver, batch_id, silence_seconds, size=INITIAL_BALANCE, idle_seconds=40):
    """Receiver a answers a batch after `silence_seconds`. Return the ticks until it was resent, or None if it was not.

    After the default `idle_seconds`, the pause of a no longer lengthens its base timeout.
    """
    assert driver.submit_batch(batch_id, "abcd", size) == [Send(batch_id, "a", "b")]
    resend_tick_count = None
    for tick_count in range(1, round(silence_seconds / TICK_INTERVAL) + 1):
        if driver.advance_time(TICK_INTERVAL):
            resend_tick_count = tick_count
            driver.report_copy(batch_id, "c")
            driver.report_copy(batch_id, "d", via="c")
    driver.report_copy(batch_id, "a")
    driver.report_copy(batch_id, "b", via="a")
    driver.advance_time(idle_seconds)
    return resend_tick_count


@pytest.fixture
def indebted_driver():
    """Its base timeout is 5.2 ticks, and one spurious timeout has doubled that."""
    driver = Driver("abcd", minimum_stall_timeout=0.13)
    assert measure_timeout(driver, 0, 0.2) == 6
    return driver


def test_timeout_doubles_until_it_exceeds_the_pauses(indebted_driver):
    tick_counts = [measure_timeout(indebted_driver, batch_id, 0.8) for batch_id in range(1, 5)]
    assert tick_counts == [11, 21, None, None]
    assert measure_timeout(indebted_driver, 5, 3) == 37


def test_acknowledged_bytes_restore_the_base_timeout(indebted_driver):
    assert measure_timeout(indebted_driver, 1, 0, size=round(INITIAL_BALANCE / SPURIOUS_RESEND_SHARE)) is None
    assert measure_timeout(indebted_driver, 2, 0.2) == 6


def test_hang_that_outlasts_every_timeout_does_not_lengthen_the_next_one():
    driver = Driver("abcd", minimum_stall_timeout=0.13)
    assert [measure_timeout(driver, batch_id, 1.1) for batch_id in range(3)] == [6, 6, 6]


def test_timeout_is_not_doubled_while_the_buffer_needs_the_space(indebted_driver):
    indebted_driver.free_buffer_bytes = 2 * BATCH_SIZE
    assert measure_timeout(indebted_driver, 1, 0.2, size=BATCH_SIZE) is None
    indebted_driver.free_buffer_bytes -= 1
    assert measure_timeout(indebted_driver, 2, 0.2, size=BATCH_SIZE) == 6


def test_overdue_receiver_is_passed_over_before_its_batch_is_resent(indebted_driver):
    for batch_id, names in enumerate(("cd", "dc", "bc"), 1):  # Their latency keeps a from being behind the median.
        indebted_driver.submit_batch(batch_id, names)
    indebted_driver.advance_time(0.1)
    for batch_id, names in enumerate(("cd", "dc", "bc"), 1):
        for name in names:
            indebted_driver.report_copy(batch_id, name, via=names[0])
    indebted_driver.submit_batch(4)
    while not indebted_driver.policy._routes["a", "a"].is_overdue:
        assert indebted_driver.advance_time(TICK_INTERVAL) == []
    assert indebted_driver.submit_batch(5) == [Send(5, "b", "c")]
    assert indebted_driver.report_copy(4, "a") + indebted_driver.submit_batch(6) == [Send(6, "a", "b")]


def run_load(get_service_seconds, batch_count=600, credit_batch_count=8):
    """Send through six receivers that each store one copy at a time. Return (seconds, copies by name, policy)."""
    driver = Driver("abcdef", credit_batch_count)
    receivers = list(driver.receivers.values())
    placement = Placement(0, list(driver.receivers), Membership(1, receivers))
    for batch_id in range(batch_count):
        driver.unsent.append((batch_id, BATCH_SIZE, placement.get_preference_list(batch_id)))
    queues, copy_counts = {name: deque() for name in driver.receivers}, Counter()
    start_time, acknowledged_count = driver.now, 0
    while acknowledged_count < batch_count:
        assert driver.now - start_time < 1000, f"only {acknowledged_count} batches were acknowledged"
        for name, queue in queues.items():
            while queue and queue[0][0] <= driver.now:
                _, via, batch_id = queue.popleft()
                driver.deliver_outcome(via, name, batch_id)
        for action in driver.advance_time(TICK_INTERVAL):
            if isinstance(action, Acknowledge):
                acknowledged_count += 1
                continue
            for name in filter(None, (action.receiver, action.forward_to)):
                begin_time = max(queues[name][-1][0], driver.now) if queues[name] else driver.now
                end_time = begin_time + get_service_seconds(name, begin_time - start_time)
                queues[name].append((end_time, action.receiver, action.batch_id))
                copy_counts[name] += 1
    return driver.now - start_time, copy_counts, driver.policy


@pytest.mark.parametrize("service_seconds", [0.1, 0.5, 2.0])
@pytest.mark.parametrize("overload_time", [0, 1])
def test_general_overload_causes_no_retry_storm(service_seconds, overload_time):
    _, copy_counts, policy = run_load(lambda _, time: service_seconds if time >= overload_time else 0.02)
    assert policy.resent_bytes == 0
    assert copy_counts.total() == 2 * 600


def test_pause_of_every_receiver_causes_no_retry():
    _, _, policy = run_load(lambda _, time: 5.0 if 1 <= time < 1.02 else 0.02)
    assert policy.resent_bytes == 0


def test_load_of_a_hung_receiver_spreads_evenly():
    healthy_seconds = run_load(lambda *_: 0.02)[0]
    seconds, copy_counts, _ = run_load(lambda name, _: 1e6 if name == "a" else 0.02)
    assert copy_counts.pop("a") <= 16
    assert max(copy_counts.values()) < 1.15 * min(copy_counts.values())
    assert seconds < 1.5 * healthy_seconds


def test_one_slow_disk_does_not_set_the_rate():
    healthy_seconds = run_load(lambda *_: 0.02)[0]
    assert run_load(lambda name, _: 0.4 if name == "a" else 0.02)[0] < 2 * healthy_seconds


def test_receivers_that_have_had_no_batch_do_not_shorten_the_stall_timeout():
    driver = Driver("abcdefghij")
    for batch_id, names in enumerate(("ab", "cd", "ef")):
        driver.submit_batch(batch_id, names)
    assert driver.advance_time(2) == []


def test_receiver_without_credit_does_not_block_idle_ones():
    driver = Driver("abcd", credit_batch_count=1)
    driver.submit_batch(0)
    assert driver.submit_batch(1) == [Send(1, "c", "d")]
    assert driver.submit_batch(2) == []


def test_forwarded_copy_is_resent_although_its_receiver_confirms_other_batches():
    driver = Driver("ab")
    driver.submit_batch(0)
    driver.report_copy(0, "a")
    actions = []
    for batch_id in range(1, 60):
        driver.submit_batch(batch_id, "ba")
        actions += driver.advance_time(TICK_INTERVAL)
        actions += driver.report_copy(batch_id, "b") + driver.report_copy(batch_id, "a", via="b")
    assert Send(0, "b", None) in actions


@pytest.mark.parametrize("slowdowns", [{"a": 5}, {"a": 2, "b": 2, "c": 1.5}])
def test_uneven_receivers_are_used_in_proportion_and_little_is_resent(slowdowns):
    seconds, _, policy = run_load(lambda name, _: 0.05 * slowdowns.get(name, 1), batch_count=2000)
    assert policy.resent_bytes < 0.03 * 2000 * BATCH_SIZE
    assert seconds < 1.1 * 2 * 2000 / sum(1 / (0.05 * slowdowns.get(name, 1)) for name in "abcdef")


def test_tick_keeps_no_route_for_an_idle_pair_of_receivers():
    driver = Driver("abcdefgh")
    pairs = [(via, target) for via in driver.receivers for target in driver.receivers if via != target]
    for batch_id, pair in enumerate(pairs):
        assert driver.policy.start_batch(batch_id, BATCH_SIZE, [driver.receivers[name] for name in pair], driver.now)
    for batch_id, pair in enumerate(pairs[:-1]):
        for name in pair:
            driver.deliver_outcome(pair[0], name, batch_id)
    driver.policy.on_tick(driver.now)
    assert [(via, target) for via, target in driver.policy._routes if via != target] == pairs[-1:]


@pytest.fixture
def measured_driver():
    """Stalls no route, and has measured a latency of 0.05 s."""
    driver = Driver("abcd", minimum_stall_timeout=60)
    for name in "abcd":
        driver.submit_batch(ord(name), [name, "b" if name == "a" else "a"])
    driver.advance_time(0.05)
    for name in "abcd":
        driver.report_copy(ord(name), name)
        driver.report_copy(ord(name), "b" if name == "a" else "a", via=name)
    return driver


def test_late_forwarded_copy_excludes_only_its_pair(measured_driver):
    measured_driver.submit_batch(0, "ab")
    measured_driver.report_copy(0, "a")
    measured_driver.advance_time(0.5)
    assert measured_driver.submit_batch(1, "abcd") == [Send(1, "a", "c")]
    assert measured_driver.submit_batch(2, "bacd") == [Send(2, "b", "a")]


def test_receiver_with_a_full_outbound_link_is_passed_over_only_as_a_primary(measured_driver):
    for batch_id, name in enumerate("bcdbcd"):
        measured_driver.submit_batch(batch_id, ["a", name])
        measured_driver.report_copy(batch_id, "a")
    measured_driver.advance_time(0.075)
    assert measured_driver.submit_batch(6, "abcd") == [Send(6, "b", "c")]
    assert measured_driver.submit_batch(7, "dabc") == [Send(7, "d", "a")]


def test_batch_that_fits_on_no_disk_does_not_block_smaller_ones():
    driver = Driver(names=("a", "b"), credit_batch_count=4)
    sends = driver.submit_batch(0, size=10 * BATCH_SIZE) + driver.submit_batch(1)
    sent_ids = []
    for _ in range(200):
        sent_ids += [send.batch_id for send in sends]
        for send in sends:
            for name in filter(None, (send.receiver, send.forward_to)):
                driver.deliver_outcome(send.receiver, name, send.batch_id, None if send.batch_id else "disk is full")
        sends = [action for action in driver.advance_time(TICK_INTERVAL) if isinstance(action, Send)]
    assert 0 in sent_ids[sent_ids.index(1) :]  # It is still retried, because space may have been freed.


def test_hung_receiver_is_not_tried_through_each_primary():
    driver = Driver("abcd")
    driver.submit_batch(0, "adbc")
    driver.report_copy(0, "a")
    assert driver.advance_time(0.15) == [Send(0, "b", None)]
    driver.report_copy(0, "b")
    driver.report_copy(0, "d", via="a", failure="could not forward")  # This is no answer from d.
    assert driver.submit_batch(1, "bdca") == [Send(1, "b", None), Send(1, "d", None)]
    driver.report_copy(1, "b")
    assert driver.advance_time(0.15) == [Send(1, "c", None)]
    assert driver.submit_batch(2, "cdab") == [Send(2, "c", "a")]


def test_copies_are_forwarded_again_once_their_receiver_has_answered():
    driver = Driver("abcd")
    driver.submit_batch(0, "adbc")
    driver.report_copy(0, "a")
    driver.advance_time(0.25)
    driver.report_copy(0, "b")
    driver.submit_batch(1, "bdca")
    driver.report_copy(1, "d")
    assert driver.submit_batch(2, "cdab") == [Send(2, "c", "d")]


def test_late_failure_of_an_acknowledged_batch_causes_no_backoff(driver):
    """The caller may have reused the buffer of the batch, so its checksum fails."""
    driver.submit_batch(0)
    driver.advance_time(0.15)
    assert driver.report_copy(0, "c") + driver.report_copy(0, "b", via="c") == [Acknowledge(0)]
    driver.report_copy(0, "a", failure="checksum")
    assert driver.submit_batch(1, "acb") == [Send(1, "a", "c")]


def list_resend_ticks(driver, tick_count):
    return [tick for tick in range(1, tick_count + 1) if driver.advance_time(TICK_INTERVAL)]


def test_largest_frame_has_the_time_that_its_size_needs():
    driver = Driver("abcd", minimum_stall_timeout=0.13)
    driver.submit_batch(0, size=MAX_FRAME_SIZE)
    assert list_resend_ticks(driver, 100) == [84]  # It is 16 times as large as a stripe.


def test_each_timeout_of_a_batch_doubles_its_next_one():
    """All copies share the sender's link, so each further one delays those that are on their way."""
    driver = Driver("abcdefghijklmnop", minimum_stall_timeout=0.13)
    driver.submit_batch(0)
    assert list_resend_ticks(driver, 125) == [6, 6 + 11, 6 + 11 + 21, 6 + 11 + 21 + 37, 6 + 11 + 21 + 37 + 37]


@pytest.mark.parametrize("stall_seconds", [0.4, 0.8, 0.9])
@pytest.mark.parametrize("usual_pause", [0, 0.075])
def test_hang_after_repeated_stalls_is_found_within_a_second(stall_seconds, usual_pause):
    """The budget's doubling must not multiply a timeout that pauses have lengthened."""
    driver = Driver("abcd")
    for batch_id in range(8):
        measure_timeout(driver, batch_id, stall_seconds, idle_seconds=0.5)
    for batch_id, names in enumerate(("bc", "cd", "db"), 10):
        driver.submit_batch(batch_id, names)
    driver.advance_time(usual_pause)
    for batch_id, names in enumerate(("bc", "cd", "db"), 10):
        for name in names:
            driver.report_copy(batch_id, name, via=names[0])
    assert measure_timeout(driver, 8, 5) * TICK_INTERVAL < 1


@pytest.fixture
def transferring_driver():
    """Batches are in transit to a and c. Its base timeout is 5.2 ticks, because the other receivers answer at once."""
    driver = Driver("abcdefghij", minimum_stall_timeout=0.13)
    driver.submit_batch(
        0, "abef", 12 * BATCH_SIZE
    )  # The link proves three batches in a tick, so it needs 0.2 s for both.
    driver.submit_batch(1, "cdgh", 12 * BATCH_SIZE)
    for batch_id, names in enumerate(("ef", "gh", "ij"), 2):
        driver.submit_batch(batch_id, names)
    driver.advance_time(TICK_INTERVAL)
    for batch_id, names in enumerate(("ef", "gh", "ij"), 2):
        for name in names:
            driver.report_copy(batch_id, name, via=names[0])
    driver.transferring_receivers = ["a", "c"]
    return driver


def test_receivers_are_silent_only_once_their_batches_have_left_the_sender(transferring_driver):
    assert transferring_driver.advance_time(0.5) == []
    transferring_driver.transferring_receivers = []
    assert list_resend_ticks(transferring_driver, 10) == [6]


def test_single_slow_transfer_does_not_delay_the_timeout(transferring_driver):
    transferring_driver.report_copy(1, "c")
    transferring_driver.report_copy(1, "d", via="c")
    transferring_driver.transferring_receivers = ["a"]
    assert list_resend_ticks(transferring_driver, 10) == [5]


def test_batches_that_take_longer_than_the_link_explains_are_resent(transferring_driver):
    assert list_resend_ticks(transferring_driver, 35) == [27]  # That is three times the link's delay, and a timeout.


def test_age_limit_allows_for_the_backlog_of_the_link():
    driver = Driver("abcdefghijklmnopqrst")
    for batch_id, names in enumerate(("ef", "gh", "ij", "kl")):  # The link proves a rate of 4 batches in a tick.
        driver.submit_batch(batch_id, names)
    driver.advance_time(TICK_INTERVAL)
    for batch_id, names in enumerate(("ef", "gh", "ij", "kl")):
        for name in names:
            driver.report_copy(batch_id, name, via=names[0])
    for batch_id, names in enumerate(("ab", "cd", "mn", "op"), 4):  # The link needs 0.4 s for these.
        driver.submit_batch(batch_id, names, 16 * BATCH_SIZE)
    driver.transferring_receivers = ["a", "c", "m", "o"]
    assert driver.advance_time(1) == []  # Six base timeouts are 0.75 s.


def test_direct_transfer_does_not_delay_the_timeout_of_a_forwarded_copy(transferring_driver):
    transferring_driver.submit_batch(5, "iaef")
    transferring_driver.report_copy(5, "i")
    assert transferring_driver.advance_time(0.15) == [Send(5, "e", None)]


def test_silent_majority_is_given_up_once_a_later_batch_is_answered():
    """The pauses of the silent receivers are the median, which would otherwise grow with the timers that it limits."""
    driver = Driver("abcdef")
    for batch_id, names in enumerate(("ab", "bc", "cd", "da")):
        driver.submit_batch(batch_id, names)
    assert driver.advance_time(0.8) == []
    driver.submit_batch(4, "ef")
    driver.advance_time(TICK_INTERVAL)
    driver.report_copy(4, "e")
    driver.report_copy(4, "f", via="e")
    copies = {(send.batch_id, name) for send in driver.advance_time(0.1) for name in send[1:] if name}
    assert copies == {(batch_id, name) for batch_id in range(4) for name in "ef"}


def submit_to_silent_majority():
    driver = Driver("abcdef")
    for batch_id, names in enumerate(("ab", "bc", "cd", "da")):
        driver.submit_batch(batch_id, names)
    assert driver.advance_time(2.6) == []
    return driver


def test_silent_majority_is_given_up_without_a_later_batch():
    driver, acknowledged_ids = submit_to_silent_majority(), []
    for _ in range(round(0.3 / TICK_INTERVAL)):
        for batch_id, via, forward_to in driver.advance_time(TICK_INTERVAL):
            for name in filter({"e", "f"}.__contains__, (via, forward_to) if via in "ef" else ()):
                acknowledged_ids += [action.batch_id for action in driver.report_copy(batch_id, name, via=via)]
    assert sorted(acknowledged_ids) == [0, 1, 2, 3]


def test_general_silence_resends_only_the_batches_of_one_receiver_to_idle_ones():
    driver = submit_to_silent_majority()
    assert {send.batch_id for send in driver.advance_time(0.1)} == {0, 3}  # These have a copy on receiver a.
    assert driver.advance_time(2.5) == []
