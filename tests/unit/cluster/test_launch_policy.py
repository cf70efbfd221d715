import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from wedgeline.cluster.launch_policy import (
    CONFLICT_REASON,
    Action,
    LogSummary,
    MemberState,
    decide_launch,
    describe_lost_history,
)
from wedgeline.protocol.messages import Position
from wedgeline.registry.schema import Head, SkipRecord

NAMES = {"a": "node-a", "b": "node-b", "c": "node-c"}
START_ACTIONS = (Action.START_FROM_DISK, Action.START_EMPTY)


def create_state(url, position, voter_sets=("abc",), **fields):
    configurations = [{voter: ord(voter) for voter in voters} for voters in voter_sets]
    return MemberState(LogSummary(ord(url), position, configurations) if position else None, **fields)


def decide_actions(states, names=NAMES):
    return {url: decide_launch(url, names, states).action for url, state in states.items() if not state.is_running}


@pytest.mark.parametrize("urls", ["abc", "abcde"])
def test_every_possible_first_election_includes_the_most_advanced_log(urls):
    majority = len(urls) // 2 + 1
    running_sets = [set(chosen) for count in range(majority) for chosen in itertools.combinations(urls, count)]
    for positions, running in itertools.product(
        itertools.product([None, (2, 9), (3, 5)], repeat=len(urls)), running_sets
    ):
        by_url = dict(zip(urls, positions, strict=True))
        states = {url: create_state(url, by_url[url], [urls], is_running=url in running) for url in urls}
        actions = decide_actions(states, {url: url for url in urls})
        electors = running | {url for url, action in actions.items() if action in START_ACTIONS}
        if positions.count(None) >= majority:
            assert electors == running
            continue
        assert len(electors) >= majority
        for quorum in itertools.combinations(electors, majority):
            assert max(filter(None, positions)) in [by_url[url] for url in quorum]


def test_absent_voter_blocks_the_others_and_is_named():
    states = {url: create_state(url, (2, 9)) for url in "ab"}
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}
    assert "node-c" in decide_launch("a", NAMES, states).reason


def test_absent_node_that_is_no_voter_blocks_nobody():
    states = {url: create_state(url, (2, 9), ["ab"]) for url in "ab"}
    assert set(decide_actions(states).values()) == {Action.START_FROM_DISK}


@pytest.mark.parametrize("voter_sets", [["ab", "abc"], ["abc", "ab"]])
def test_voter_of_an_uncommitted_change_must_be_present(voter_sets):
    states = {url: create_state(url, (2, 9), voter_sets) for url in "ab"}
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}


def test_log_under_a_removed_member_id_counts_as_empty():
    removed = MemberState(LogSummary(1, (2, 5), [{"a": ord("a"), "b": 1, "c": ord("c")}]))
    states = {"a": create_state("a", (2, 9)), "b": removed, "c": create_state("c", (2, 4))}
    assert decide_actions(states) == {
        "a": Action.START_FROM_DISK,
        "b": Action.WAIT_FOR_ELECTION,
        "c": Action.START_FROM_DISK,
    }


def test_member_that_keeps_failing_yields_to_a_less_advanced_one():
    states = {
        "a": create_state("a", (2, 9), is_running=True),
        "b": create_state("b", (2, 8), failure_count=1),
        "c": create_state("c", (2, 4)),
    }
    assert decide_actions(states) == {"b": Action.WAIT_FOR_ELECTION, "c": Action.START_FROM_DISK}


def test_bootstrap_needs_the_marker_and_every_node():
    states = {url: MemberState() for url in "abc"}
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}
    states["a"] = create_state("a", (1, 3), has_bootstrap_marker=True)
    assert list(decide_actions(states).values()) == [Action.BOOTSTRAP, Action.BOOTSTRAP, Action.WAIT_FOR_ELECTION]
    del states["c"]
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}


def test_marker_that_was_copied_again_does_not_replace_a_registry():
    states = {url: MemberState(has_bootstrap_marker=True) for url in "ab"} | {"c": create_state("c", (2, 9))}
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}


@pytest.mark.parametrize("voters", ["a", "ab"])
def test_one_log_does_not_prove_that_an_absent_node_is_no_voter(voters):
    states = {"a": create_state("a", (2, 9), [voters]), "b": MemberState()}
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_OPERATOR}
    states["a"] = create_state("a", (2, 9), [voters], has_new_registry=True)
    assert decide_actions(states)["a"] == Action.START_FROM_DISK


def test_most_advanced_log_that_cannot_start_yields_only_to_a_majority():
    states = {url: create_state(url, (2, 4)) for url in "bc"} | {"a": create_state("a", (2, 9), failure_count=3)}
    assert [decide_actions(states)[url] for url in "abc"] == [Action.WAIT_FOR_ELECTION, *[Action.START_FROM_DISK] * 2]
    states["c"] = MemberState()
    assert decide_actions(states)["a"] == Action.START_FROM_DISK


def test_every_guard_prefers_the_same_of_two_single_voter_logs():
    states = {url: create_state(url, (9, 9), [url]) for url in "abc"}
    for order in itertools.permutations("abc"):
        actions = decide_actions({url: states[url] for url in order})
        assert [url for url in order if actions[url] in START_ACTIONS] == ["a"]


def add_head(state, **fields):
    head = Head("registry", Position(3, 70), 0, "writer", None, **fields)
    return replace(state, log=replace(state.log, newest_head=head))


@pytest.mark.parametrize("urls", ["abc", "abcde"])
def test_lost_nodes_are_skipped_only_with_a_majority_of_logs_and_the_most_advanced_wins(urls):
    majority, names = len(urls) // 2 + 1, {url: url for url in urls}
    for disks in itertools.product(["lost", None, (2, 9), (3, 5)], repeat=len(urls)):
        positions = {url: disk for url, disk in zip(urls, disks, strict=True) if disk != "lost"}
        states = {url: create_state(url, position, [urls]) for url, position in positions.items()}
        decisions = {url: decide_launch(url, names, states, lost_urls=urls) for url in states}
        electors = [url for url, decision in decisions.items() if decision.action in START_ACTIONS]
        if sum(map(bool, positions.values())) < majority:
            assert not electors and all("registry reset" in decision.reason for decision in decisions.values())
            continue
        assert len(electors) >= majority
        for quorum in itertools.combinations(electors, majority):
            assert max(filter(None, positions.values())) in [positions[url] for url in quorum]


def test_recovery_of_one_of_two_voters_names_the_lossless_remedy():
    """Node c is rejoining, so a and b are the voters, and each has every confirmed write. Then b is lost."""
    states = {"a": create_state("a", (2, 9), ["ab"]), "c": create_state("c", None)}
    decision = decide_launch("a", NAMES, states, lost_urls=["b"])
    assert decision.action == Action.WAIT_FOR_OPERATOR
    assert "(node-b)" in decision.reason and "disk may be empty" in decision.reason and "reset" not in decision.reason
    assert decide_launch("a", NAMES, states | {"b": create_state("b", None)}).action == Action.START_FROM_DISK


def test_log_that_cannot_start_is_no_survivor():
    states = {"a": create_state("a", (2, 9)), "b": create_state("b", (2, 9), failure_count=3)}
    assert "registry reset" in decide_launch("a", NAMES, states, lost_urls="c").reason


def test_halted_log_yields_to_a_majority_of_other_logs_although_its_term_is_higher():
    halted_states = {url: add_head(create_state(url, (9, 9)), halt_reason="a rollback") for url in "abc"}
    newest_states = {url: add_head(create_state(url, (2, 50))) for url in "ab"}
    for states in (halted_states, halted_states | {"a": newest_states["a"]}):
        assert {decide_launch(url, NAMES, states).reason for url in "abc"} == {"a rollback"}
    states = halted_states | newest_states
    assert list(decide_actions(states).values()) == [Action.START_FROM_DISK] * 2 + [Action.WAIT_FOR_ELECTION]
    states["c"] = replace(states["c"], is_running=True)
    assert set(decide_actions(states).values()) == {Action.WAIT_FOR_ELECTION}


@pytest.mark.parametrize("position", [(0, 0), (1, 3)])
def test_halt_stays_the_reason_beside_a_learner_that_has_received_no_transaction(position):
    states = {url: add_head(create_state(url, (9, 9)), halt_reason="a rollback") for url in "bc"}
    states["a"] = MemberState(LogSummary(1000, position, []))
    assert {decide_launch(url, NAMES, states).reason for url in "abc"} == {"a rollback"}


def create_branch_state(url, position, *epochs, halt_reason=None):
    """Each of `epochs` is the first and the last batch of an epoch, from epoch 1 on."""
    heads = [
        Head("registry", Position(epoch, last_batch), first_batch, f"writer-{first_batch}", None)
        for epoch, (first_batch, last_batch) in enumerate(epochs, start=1)
    ]
    state, newest_head = create_state(url, position), replace(heads[-1], halt_reason=halt_reason)
    return replace(state, log=replace(state.log, head=heads[-1], newest_head=newest_head, epoch_heads=heads))


@pytest.mark.parametrize("newest_term", [2, 3, 4])
@pytest.mark.parametrize("newest_epochs", [[(100, 150)], [(100, 120), (300, 310)], [(100, 120), (300, 310), (0, 9)]])
def test_logs_of_two_histories_never_start_together(newest_term, newest_epochs):
    states = {url: create_branch_state(url, (newest_term, 50), *newest_epochs) for url in "ab"}
    states["c"] = create_branch_state("c", (3, 50), (100, 120), (700, 710))
    assert list(decide_actions(states).values()) == [Action.START_FROM_DISK] * 2 + [Action.WAIT_FOR_ELECTION]
    for state in (MemberState(), create_branch_state("b", (2, 20), (100, 120))):
        assert {decide_launch(url, NAMES, states | {"b": state}).reason for url in "abc"} == {CONFLICT_REASON}


def test_log_that_has_missed_a_halt_counts_as_empty_but_a_longer_log_of_that_epoch_does_not():
    states = {"a": create_branch_state("a", (3, 50), (100, 150), halt_reason="a rollback")}
    lagging_states = states | {url: create_branch_state(url, (3, 49), (100, 149)) for url in "bc"}
    assert {decide_launch(url, NAMES, lagging_states).reason for url in "abc"} == {"a rollback"}
    newest_states = states | {url: create_branch_state(url, (2, 90), (100, 190)) for url in "bc"}
    assert decide_actions(newest_states)["b"] == Action.START_FROM_DISK


@pytest.mark.parametrize("halt_reason", [None, "a rollback"])
def test_newest_disks_start_beside_a_log_that_has_skipped_their_position_in_the_same_epoch(halt_reason):
    """The coordinator of `a` was reverted together with its memory, and has then missed a receiver."""
    state = create_branch_state("a", (3, 95), (100, 9000), halt_reason=halt_reason)
    states = {"a": replace(state, log=replace(state.log, skips=[SkipRecord(1, 150, 8950)]))}
    states |= {url: create_branch_state(url, (2, 90), (100, 190)) for url in "bc"}
    assert list(decide_actions(states).values()) == [Action.WAIT_FOR_ELECTION] + [Action.START_FROM_DISK] * 2
    for batch, is_lost in [(150, False), (151, True), (8949, True), (8950, False)]:
        report = SimpleNamespace(registry_id="registry", generation=0, seen_position=Position(1, batch))
        assert bool(describe_lost_history(states["a"].log, {"receiver": report})) == is_lost


def test_receiver_forbids_a_start_from_a_rolled_back_log_that_has_begun_a_later_epoch():
    log = create_branch_state("a", (3, 50), (100, 120), (700, 710)).log
    for position, is_lost in [((1, 120), False), ((1, 121), True), ((2, 300), True), ((2, 705), False), ((), False)]:
        report = SimpleNamespace(registry_id="registry", generation=0, seen_position=Position(*position))
        assert bool(describe_lost_history(log, {"receiver": report})) == is_lost


def test_no_log_starts_after_any_node_has_stored_a_later_generation():
    states = {url: add_head(create_state(url, (2, 9))) for url in "ab"} | {"c": MemberState(generation=5)}
    assert all("repeat `wedgeline registry reset" in decide_launch(url, NAMES, states).reason for url in "abc")


@pytest.mark.parametrize(
    ("registry_id", "generation", "position", "expected_text"),
    [
        ("registry", 5, Position(3, 70), None),
        ("registry", 5, Position(3, 71), "lost confirmed writes"),
        ("registry", 5, Position(4, 0), "lost confirmed writes"),
        ("earlier", 0, Position(9, 0), None),
        ("later", 6, Position(1, 0), "a reset has replaced"),
    ],
)
def test_receiver_forbids_a_start_from_an_outdated_log(registry_id, generation, position, expected_text):
    report = SimpleNamespace(registry_id=registry_id, generation=generation, seen_position=position)
    reason = describe_lost_history(add_head(create_state("a", (2, 9)), generation=5).log, {"receiver": report})
    assert reason is None if expected_text is None else expected_text in reason
