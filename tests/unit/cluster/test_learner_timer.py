"""A guard that waits to rejoin removes another node's learner only after a timeout."""

from wedgeline.cluster.rejoin import LEARNER_TIMEOUT, LearnerTimer


def test_each_learner_gets_the_whole_timeout():
    timer = LearnerTimer()
    assert not timer.has_timed_out("registry-3", 0)
    assert not timer.has_timed_out("registry-4", LEARNER_TIMEOUT)
    assert timer.has_timed_out("registry-4", 2 * LEARNER_TIMEOUT)


def test_two_slow_nodes_do_not_remove_each_other_for_ever():
    catch_up_seconds, timers = 20 * LEARNER_TIMEOUT, [LearnerTimer(), LearnerTimer()]
    learner_index = start_time = now = 0
    while now < start_time + catch_up_seconds:
        now += 1
        assert now < 10 * catch_up_seconds
        if timers[1 - learner_index].has_timed_out(str(learner_index), now):
            learner_index, start_time = 1 - learner_index, now
            timers[learner_index].record_attempt()
