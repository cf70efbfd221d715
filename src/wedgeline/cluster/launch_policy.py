"""Decides whether an etcd member may start while no quorum runs. No I/O.

Any one disk may be empty or old, and nothing on that disk shows it. The rules:
- A registry is created only with the bootstrap marker, with every node present, and if no node has been a voter.
- Otherwise every voter that the most advanced log names must be present, because an absent one may hold the only
  remaining copy of an acknowledged write.
- An operator can declare absent nodes lost. They then count as present and empty, and a majority of the voters must
  have a log.
- The list of voters may itself be from the old disk. And an operator may have reset the registry on a node that is no
  voter in it. So every configured node must be present, unless a voter has kept running, or two voters have a log and
  the receivers exclude such a reset.
- A log that ends in a halt counts as an empty disk, so the newest disks serve again once a majority of them is back.
  So does a log that ends in the epoch of a halt, because its member has merely missed the last entries.
- Raft's positions order only the logs of one history. Two logs conflict if the more advanced one lacks a write that the
  other shows as confirmed, which takes a rollback. A log counts as an empty disk unless it has fewer conflicts than
  each log that it conflicts with. So the logs that start have one history, and none overwrites another history.
- No log starts that a receiver proves to be rolled back, or to be replaced by a reset.
- A log from which etcd cannot start counts as an empty disk, if the others suffice without it.
- Members with a less advanced log start only as far as a majority needs them. They are then too few to elect a leader
  among themselves, so the first election includes the most advanced log.
- Every guard ranks the members in the same order, so guards that decide at the same time choose the same members.
"""

import enum
import itertools
from collections.abc import Collection, Mapping

import msgspec

from wedgeline.protocol.data import ReceiverReport
from wedgeline.protocol.messages import Position
from wedgeline.registry.election import describe_rollback
from wedgeline.registry.schema import RESET_HINT, Head, SkipRecord

_BOOTSTRAP_TERM = 1  # The initial membership entries have this term. The first leader has a higher one.
MAX_FAILURE_COUNT = 3  # After this many launches, the database is taken to be corrupt.
LOST_REGISTRY_REASON = (
    f"no registry node has a log, and this cluster was bootstrapped before; put back the data directories, "
    f"or {RESET_HINT}"
)
INCOMPLETE_RESET_REASON = (
    "no registry node has a log of the latest reset; if that is not running, repeat `wedgeline registry reset --force`"
)
CONFLICT_REASON = (
    "the registry has lost confirmed writes: the logs of its nodes have different histories, as after a rollback; "
    f"put back the newest data directories of the registry nodes, or {RESET_HINT}"
)


class LogSummary(msgspec.Struct, frozen=True):
    member_id: int
    # The position is the term and the index of the last entry. Raft compares logs in this order.
    position: tuple[int, int]
    # Each configuration maps peer URLs to member ids. The first has the committed voters, and each further one has the
    # voters after a change that may have been committed.
    configurations: list[dict[str, int]]
    # The data is committed to this version of etcd. The tuple is empty in a new log.
    cluster_version: tuple[int, ...] = ()
    head: Head | None = None  # This is the last head that the log shows as confirmed.
    newest_head: Head | None = None  # This is the head after the last entry, or None if the log has no transaction.
    epoch_heads: list[Head] = []  # These are the last confirmed heads of the epochs in the log's recent transactions.
    skips: list[SkipRecord] = []  # Those transactions have left out these ranges of batch numbers.

    @property
    def halt_reason(self) -> str | None:
        return self.newest_head.halt_reason if self.newest_head else None

    def lacks_position(self, registry_id: str | None, position: Position) -> bool:
        """Return whether the log proves that its history lacks `position` of the registry `registry_id`."""
        newest_head = self.newest_head
        if newest_head is None or newest_head.registry_id != registry_id:
            return False
        if position.epoch < newest_head.first_intact_epoch:
            return False
        if any(skip.has_position(position) for skip in self.skips):
            return True
        for head in (newest_head, *self.epoch_heads):
            if head.position.epoch == position.epoch:
                return not head.first_batch <= position.batch <= head.position.batch
        return position > newest_head.position


class MemberState(msgspec.Struct, frozen=True):
    log: LogSummary | None = None
    is_running: bool = False
    has_bootstrap_marker: bool = False
    failure_count: int = 0  # This counts the consecutive launches in which etcd exited before it served.
    has_used_bootstrap: bool = False
    has_new_registry: bool = False  # This guard process has just created the log, for a reset.
    generation: int = 0  # This is the generation of the latest reset that the node knows of.
    # This version of etcd last served on the node. The tuple is empty if that is unknown.
    etcd_version: tuple[int, ...] = ()

    @property
    def log_generation(self) -> int:
        """The generation of the registry in `log`. A log that starts after a snapshot may have no head."""
        return self.log.newest_head.generation if self.log and self.log.newest_head else self.generation

    @property
    def is_failing(self) -> bool:
        return self.failure_count >= MAX_FAILURE_COUNT


class Action(enum.Enum):
    BOOTSTRAP = enum.auto()
    START_FROM_DISK = enum.auto()
    START_EMPTY = enum.auto()  # The member keeps its id, and receives the log from the leader.
    WAIT_FOR_ELECTION = enum.auto()
    WAIT_FOR_OPERATOR = enum.auto()


class Decision(msgspec.Struct, frozen=True):
    action: Action
    reason: str
    peer_urls: list[str] = []  # For `START_EMPTY`, these are the running voters, in the order in which etcd asks them.


def has_missed_halt(log: LogSummary, states: Mapping[str, MemberState]) -> bool:
    """Return whether `log` has no halt, but a halted log in `states` continues it in the same epoch."""
    head = log.newest_head
    if head is None or head.halt_reason:
        return False
    return any(
        halt.writer_id == head.writer_id and not other_log.lacks_position(head.registry_id, head.position)
        for state in states.values()
        if (other_log := state.log) and (halt := other_log.newest_head) and halt.halt_reason
        if halt.position > head.position
    )


def _find_conflicts(states: Mapping[str, MemberState]) -> dict[str, set[str]]:
    """Return the URLs of the conflicting logs by URL, for each log that neither a halt nor a reset has ended."""
    generation = max((state.generation for state in states.values()), default=0)
    logs = {
        url: state.log
        for url, state in states.items()
        if state.log and state.log_generation >= generation
        if not state.log.halt_reason and not has_missed_halt(state.log, states)
    }
    conflicts: dict[str, set[str]] = {url: set() for url in logs}
    for (url, log), (other_url, other_log) in itertools.permutations(logs.items(), 2):
        head = other_log.head
        if head and log.position >= other_log.position and log.lacks_position(head.registry_id, head.position):
            conflicts[url].add(other_url)
            conflicts[other_url].add(url)
    return conflicts


def select_logs(states: Mapping[str, MemberState]) -> dict[str, LogSummary]:
    """Return the logs that etcd may run on, by peer URL. Every other log counts as an empty disk."""
    conflicts = _find_conflicts(states)
    return {
        url: state.log
        for url, state in sorted(states.items())
        if state.log and url in conflicts
        if all(len(conflicts[url]) < len(conflicts[other_url]) for other_url in conflicts[url])
    }


def find_rollback_reason(states: Mapping[str, MemberState]) -> str | None:
    """Return the reason of a halt or a conflict among the logs in `states`, or None if they show no rollback."""
    for state in states.values():
        if state.log and state.log.halt_reason:
            return state.log.halt_reason
    return CONFLICT_REASON if any(_find_conflicts(states).values()) else None


def find_newest_log(states: Mapping[str, MemberState]) -> LogSummary | None:
    return max(select_logs(states).values(), key=lambda log: log.position, default=None)


def describe_lost_history(log: LogSummary | None, reports: Mapping[str, ReceiverReport]) -> str | None:
    """Return why the `reports`, which are by receiver name, forbid a start from `log`, the most advanced one.

    The coordinator would halt for the same position. But until a receiver reached it, it would serve other clients.
    """
    if log is None or (head := log.newest_head) is None:
        return None
    for name, report in sorted(reports.items()):
        if report.generation > head.generation:
            return (
                f"a reset has replaced the registry in these logs, because {name} belongs to registry "
                f"{report.registry_id}; start the registry nodes that hold that one, or {RESET_HINT}"
            )
        if log.lacks_position(report.registry_id, report.seen_position):
            return describe_rollback(name, report.seen_position)
    return None


def decide_launch(
    own_url: str,
    names: Mapping[str, str],
    states: Mapping[str, MemberState],
    is_reset_excluded: bool = True,
    lost_urls: Collection[str] = (),
) -> Decision:
    """`names` has every configured node and `states` those whose guard answers, both by peer URL.

    `lost_urls` are the nodes that an operator has declared lost. One that answers counts like any other.
    """
    logs, newest_log = select_logs(states), find_newest_log(states)
    if ending_urls := {url for url, state in states.items() if state.log and url not in logs and state.is_running}:
        return Decision(Action.WAIT_FOR_ELECTION, f"waiting for {_join_names(names, ending_urls)} to stop etcd")
    rollback_reason = find_rollback_reason(states)
    lost_urls = set(lost_urls) - states.keys()
    states = {url: MemberState() for url in lost_urls} | dict(states)
    # A learner whose leader stopped before it had sent the log has no history either.
    if rollback_reason and (newest_log is None or newest_log.position[0] <= _BOOTSTRAP_TERM):
        return Decision(Action.WAIT_FOR_OPERATOR, rollback_reason)
    if newest_log is None and any(state.generation for state in states.values()):
        return Decision(Action.WAIT_FOR_OPERATOR, INCOMPLETE_RESET_REASON)
    if newest_log is None or newest_log.position[0] <= _BOOTSTRAP_TERM:
        if lost_urls:
            return Decision(Action.WAIT_FOR_OPERATOR, LOST_REGISTRY_REASON)
        return _decide_bootstrap(own_url, names, states)

    configurations = newest_log.configurations
    voter_urls = {url for voters in configurations for url in voters}
    # A log under a member id that has since been removed is as useless as none.
    positions = {
        url: log.position
        for url, log in logs.items()
        if any(voters.get(url) == log.member_id for voters in configurations)
    }
    is_current = any(states[url].is_running or states[url].has_new_registry for url in positions)
    is_current |= len(positions) > 1 and is_reset_excluded
    if absent_urls := (voter_urls if is_current else voter_urls | names.keys()) - states.keys():
        return Decision(
            Action.WAIT_FOR_OPERATOR,
            rollback_reason
            or f"no quorum runs, and the newest writes may be on {_join_names(names, absent_urls)}; "
            "start every registry node, or to continue without those, run `wedgeline registry recover`",
        )
    usable_positions = {url: position for url, position in positions.items() if not states[url].is_failing}
    if empty_urls := _find_empty_voters(configurations, usable_positions if lost_urls else positions, bool(lost_urls)):
        if _find_empty_voters(configurations, usable_positions):
            reason = (
                f"too many voters have lost their log ({_join_names(names, empty_urls)}), so confirmed writes may be "
                f"lost; put back their data directories, or {RESET_HINT}"
            )
        else:  # Every majority includes one of the other half, so no confirmed write is lost.
            reason = (
                f"half of the voters have no log ({_join_names(names, empty_urls)}), and the others have every "
                "confirmed write but no quorum; start each lost node or its replacement, whose disk may be empty"
            )
        return Decision(Action.WAIT_FOR_OPERATOR, rollback_reason or reason)
    if not _find_empty_voters(configurations, usable_positions):
        positions = usable_positions

    def rank_member(url: str) -> tuple[int, int, int, str]:
        term, index = positions.get(url, (-1, -1))
        return states[url].failure_count, -term, -index, url

    ranked_urls = sorted(voter_urls - lost_urls, key=rank_member)
    newest_position = max(positions.values())
    newest_urls = [url for url in ranked_urls if positions.get(url) == newest_position]
    electors = {newest_urls[0], *(url for url in voter_urls if states[url].is_running)}
    for voters in reversed(configurations):
        for url in ranked_urls:
            if url in voters and len(electors & voters.keys()) <= len(voters) // 2:
                electors.add(url)

    if own_url not in electors and own_url not in newest_urls:
        return Decision(Action.WAIT_FOR_ELECTION, f"waiting for {_join_names(names, electors)} to elect a leader")
    reason = f"every voter is present, and the most advanced log is on {_join_names(names, set(newest_urls))}"
    if own_url in positions:
        return Decision(Action.START_FROM_DISK, reason)
    if not states[newest_urls[0]].is_running:  # An empty member gets the membership from a running one.
        return Decision(Action.WAIT_FOR_ELECTION, f"waiting for {names[newest_urls[0]]} to start")
    return Decision(Action.START_EMPTY, reason, sorted(url for url in voter_urls if states[url].is_running))


def _find_empty_voters(
    configurations: list[dict[str, int]], positions: Mapping[str, tuple[int, int]], needs_majority: bool = False
) -> set[str]:
    """Return the voters without a log if they are a majority, or with `needs_majority`, unless the others are one."""
    for voters in configurations:
        empty_urls = {url for url in voters if positions.get(url, (0, 0)) == (0, 0)}
        if len(empty_urls) * 2 > len(voters) or (needs_majority and len(empty_urls) * 2 == len(voters)):
            return empty_urls
    return set()


def _decide_bootstrap(own_url: str, names: Mapping[str, str], states: Mapping[str, MemberState]) -> Decision:
    if absent_urls := names.keys() - states.keys():
        return Decision(
            Action.WAIT_FOR_OPERATOR,
            f"no registry node that answers has a log; start {_join_names(names, absent_urls)}",
        )
    has_marker = any(state.has_bootstrap_marker for state in states.values())
    if not has_marker or any(state.has_used_bootstrap for state in states.values()):
        return Decision(Action.WAIT_FOR_OPERATOR, LOST_REGISTRY_REASON)
    # New members that start at the same moment each wait 1 s for an answer from every other, so they start in turn.
    if earlier_urls := {url for url, state in states.items() if url < own_url and state.log is None}:
        return Decision(Action.WAIT_FOR_ELECTION, f"waiting for {_join_names(names, earlier_urls)} to start")
    return Decision(Action.BOOTSTRAP, "every registry node is present and empty, and the bootstrap marker exists")


def _join_names(names: Mapping[str, str], urls: set[str]) -> str:
    return ", ".join(sorted(names.get(url, url) for url in urls))
