"""Which receivers get each batch, and when to try others. No I/O and no clock: events in, actions out.

Rules:
- A batch is acknowledged when receivers in two failure domains have each reported a synced copy, and never otherwise.
- A batch is sent only when two failure domains can take it, and only within the credit of each receiver.
- A receiver that is *behind* the others is passed over, so it sets neither the rate nor the latency of the run. That
  costs no resent byte, only one more request to a reader. A late forwarded copy may be the fault of either receiver, so
  it excludes only that pair. A receiver that has more copies to forward than the others is passed over as a primary.
- A *route* is (connected receiver, storing receiver): the two are equal unless the copy is forwarded. A route is
  *overdue* when its storing receiver confirms nothing, on any route, for the *base timeout*, which is much longer than
  the others usually pause. An overdue route is passed over.
- Time on the sender's own link does not count against a receiver. While several transfers are slow, a direct route
  whose oldest batch is in transit has no pause. The limit on its age grows with the link's backlog.
- The *common timeout* is the base timeout without regard to the receiver's own pauses. `ResendBudget` doubles it while
  too many resends have proved needless. A route is *stalled* once it is past both timeouts.
  Its attempts are then abandoned and made again elsewhere, and it gets nothing new until it has answered
  them all. An abandoned attempt still counts if it succeeds. All copies of a batch share the sender's link, so each
  timeout of a batch doubles its next one, whatever the budget and the buffer.
- After a forwarded route has stalled, its storing receiver gets copies only directly, until it answers. If it is the
  one at fault, its own route then stalls, so it is not tried through each of the other receivers in turn.
- A refused frame is lost, whereas a needless resend costs only bytes. So the budget doubles no timeout while the
  batches of overdue routes take more than half as much of the sender's buffer as is free.
- A batch that is retried goes before new ones. One that was refused and exceeds the receiver's credit may fit on no
  disk, so it waits apart for `OVERSIZE_RETRY_DELAY`, and smaller batches are sent meanwhile.
- Every timeout is relative to the other receivers, so general overload ends in backpressure. The answer to a batch
  that started later shows that a silence is not general, even if most receivers share it.
- If nothing has started or been answered for 2.6 s, and two failure domains are idle, the oldest route times out as if
  the silence were not general. Its batches go to the idle receivers, whose answers then limit the other timeouts.

See journal/decisions/sender-flow-control.md and journal/decisions/spurious-failovers.md.
"""

import itertools
import math
from collections import Counter, deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from wedgeline.protocol.placement import MAX_STRIPE_BYTES, ReceiverInfo
from wedgeline.sender.link_backlog import LinkBacklog
from wedgeline.sender.resend_budget import MAX_DOUBLING_COUNT, ResendBudget

COPY_COUNT = 2
# Each batch counts this many further bytes against credit, so that credit also bounds the number of batches.
BATCH_OVERHEAD_BYTES = 64 << 10
PAUSE_HALF_LIFE = 2.0
MIN_BACKLOG_AGE = 0.05  # A receiver whose attempts are all younger than this is not behind.
OVERSIZE_RETRY_DELAY = 1.0
# No timeout of a pause exceeds the larger of these multiples of the minimum and of the common timeout. The first keeps
# the wait for a hung receiver below 1 s. The second applies on a cluster whose usual pauses are longer than 0.1 s.
MAX_MINIMUM_TIMEOUT_FACTOR = 7
MAX_COMMON_TIMEOUT_FACTOR = 3
MAX_LINK_DELAY_FACTOR = 3  # The link explains a transfer of up to this multiple of `LinkBacklog.delay`.

ResendCause = Literal["timeout", "forward_timeout", "disconnect", "refusal"]


@dataclass(frozen=True)
class FailoverSettings:
    minimum_stall_timeout: float = 0.125  # A batch above `MAX_STRIPE_BYTES` has proportionally longer.
    pause_factor: float = 3.0  # The base timeout, as a multiple of the longest recent pause of a typical receiver.
    # A route is overdue despite other progress when its age exceeds this many base timeouts and latencies.
    slow_attempt_factor: float = 6.0
    failure_backoff: float = 0.25
    # Off: the sender sends both copies itself. That saves a hop at low rates but doubles the load on the sender's link,
    # which is the scarcest resource. Turn it off only if that link is much faster than the detector.
    # See journal/decisions/write-path.md.
    is_forwarding: bool = True


class Send(NamedTuple):
    batch_id: int
    receiver: str
    forward_to: str | None


class _Timer(NamedTuple):
    elapsed_time: float
    common_timeout: float  # The part of the base timeout that does not depend on the pauses of this receiver.
    longest_timeout: float


@dataclass(slots=True, eq=False)
class _Stall:
    pause: float  # The pause at which the route stalled.
    doubling_count: int  # That of its timeout.
    spurious_deadline: float  # An answer before this time shows that a longer timeout would have saved the resends.
    is_spurious: bool = False
    uncharged_cost: int = 0  # The cost of the resends that the budget has not been charged with.


@dataclass(slots=True, eq=False)
class _Batch:
    batch_id: int
    cost: int
    preference_list: Sequence[ReceiverInfo]
    copies: dict[str, str] = field(default_factory=dict)  # This maps a receiver name to its failure domain.
    attempts: list["_Attempt"] = field(default_factory=list)  # These attempts are neither answered nor abandoned.
    tried_names: set[str] = field(default_factory=set)
    is_queued: bool = False
    resend_cause: ResendCause | None = None  # The reason for which it was last queued.
    stall: _Stall | None = None  # This stall queued it.
    oversize_refusal_count: int = 0
    timeout_count: int = 0

    @property
    def size(self) -> int:
        return self.cost - BATCH_OVERHEAD_BYTES


@dataclass(slots=True, eq=False)
class _Attempt:
    batch: _Batch
    route: "_Route"
    start_time: float | None  # The time is None for a forwarded copy until the primary has answered for itself.


@dataclass(slots=True, eq=False)
class _Peer:
    info: ReceiverInfo
    credit: int = 0
    problem: str | None = "not connected yet"
    outstanding_cost: int = 0
    latency: float = 0.0
    # This maps each unanswered copy on this receiver to its start time, oldest first.
    start_times: dict[_Attempt, float] = field(default_factory=dict)
    # This maps each copy that this receiver is forwarding to its start time, oldest first.
    forward_times: dict[_Attempt, float] = field(default_factory=dict)
    progress_time: float = 0.0
    transfer_time: float = 0.0  # Its oldest direct batch last waited for the sender's link at this time.
    # This is the longest pause between answers while a copy was outstanding. It decays with `PAUSE_HALF_LIFE`.
    longest_pause: float = 0.0
    has_answered_since_stall: bool = True

    def get_backlog_age(self, now: float) -> float:
        return now - next(iter(self.start_times.values()), now)

    def get_pause(self, now: float) -> float:
        return min(self.get_backlog_age(now), now - self.progress_time)

    def has_credit(self, cost: int) -> bool:
        return not self.outstanding_cost or self.outstanding_cost + cost <= self.credit


@dataclass(slots=True, eq=False)
class _Route:
    via: _Peer
    target: _Peer
    attempts: dict[int, _Attempt] = field(default_factory=dict)  # The oldest attempt is first.
    abandoned_ids: set[int] = field(default_factory=set)
    is_overdue: bool = False
    stall: _Stall | None = None  # The route has not answered since this stall.
    backoff_deadline: float = 0.0
    last_failure: str | None = None

    def get_age(self, now: float) -> float:
        """Return the age of the oldest attempt that has started."""
        return now - next((entry.start_time for entry in self.attempts.values() if entry.start_time is not None), now)

    def get_pause(self, now: float) -> float:
        return min(self.get_age(now), now - self.target.progress_time)

    def get_oldest_batch(self) -> _Batch:
        return next(iter(self.attempts.values())).batch

    def is_usable(self, now: float) -> bool:
        return not self.abandoned_ids and now >= self.backoff_deadline


class _Median:
    """The high median of zero and one value for each receiver."""

    def __init__(self, values: dict[_Peer, float]) -> None:
        self._values, self._sorted_values = values, sorted([0.0, *values.values()])

    def get_value(self, excluded: _Peer | None = None) -> float:
        if excluded not in self._values:
            return self._sorted_values[len(self._sorted_values) // 2]
        index = len(self._values) // 2
        return self._sorted_values[index + (self._values[excluded] <= self._sorted_values[index])]


class FailoverPolicy:
    """After any event, call `retry_batches`, then `start_batch` for new batches, then `take_sends`."""

    def __init__(self, settings: FailoverSettings) -> None:
        self._settings = settings
        self._peers: dict[str, _Peer] = {}
        self._routes: dict[tuple[str, str], _Route] = {}
        self._batches: dict[int, _Batch] = {}
        self._queue: deque[_Batch] = deque()  # These batches need another attempt.
        self._delayed: dict[_Batch, float] = {}  # Each of these batches returns to `_queue` at its time.
        self._sends: list[Send] = []
        self._budget = ResendBudget()
        self._link = LinkBacklog()
        self._tick_time: float | None = None
        self._median_latency = 0.0
        self._answered_start_time = 0.0  # The latest start of an attempt that has succeeded.
        self._activity_time = 0.0  # An attempt has last started, or a receiver has last answered, at this time.
        self.resent_bytes_by_cause: Counter[ResendCause] = Counter()

    @property
    def resent_bytes(self) -> int:
        return self.resent_bytes_by_cause.total()

    def set_receivers(self, receivers: Iterable[ReceiverInfo]) -> None:
        for receiver in receivers:
            self._peers.setdefault(receiver.name, _Peer(receiver)).info = receiver

    def start_batch(self, batch_id: int, size: int, preference_list: Sequence[ReceiverInfo], now: float) -> bool:
        """Return False, and forget the batch, if it must wait."""
        batch = _Batch(batch_id, size + BATCH_OVERHEAD_BYTES, preference_list)
        if self._queue or (targets := self._choose_targets(batch, now)) is None:
            return False
        self._batches[batch_id] = batch
        self._start_attempts(batch, targets, now)
        return True

    def cancel_batch(self, batch_id: int) -> None:
        self._batches.pop(batch_id, None)

    def forget_unneeded_attempts(self) -> None:
        """Stop waiting for every answer that no batch needs, because some of them will never come."""
        for peer in self._peers.values():
            peer.has_answered_since_stall = True
        for route in self._routes.values():
            route.abandoned_ids.clear()
            for batch_id in route.attempts.keys() - self._batches.keys():
                self._end_attempt(route.attempts[batch_id])

    def on_credit(self, name: str, byte_count: int, reason: str | None) -> None:
        peer = self._peers[name]
        peer.credit = byte_count
        peer.problem = reason

    def on_disconnect(self, name: str, reason: str) -> None:
        self.on_credit(name, 0, reason)
        self._peers[name].has_answered_since_stall = True  # It gets no copy until it has answered with new credit.
        for route in self._routes.values():
            if name in (route.via.info.name, route.target.info.name):
                self._abandon_attempts(route, "disconnect")
            if name == route.via.info.name:
                route.abandoned_ids.clear()  # No answer can arrive any more.
        # The receiver may return with an empty disk, so a copy that it reported earlier no longer counts.
        for batch in self._batches.values():
            if batch.copies.pop(name, None):
                self._requeue(batch, "disconnect")

    def on_transfers(self, names: Iterable[str], now: float) -> None:
        """The oldest batch of each of these receivers is still in transit to it. Call it before `on_tick`.

        Only several slow transfers at once show a queue at the sender. A single one may be the fault of its receiver:
        the kernel of a hung process takes a large batch in steps of 40 ms. Nor does that queue explain a transfer that
        takes far longer than the link needs for its whole backlog.
        """
        peers = [self._peers[name] for name in names if name in self._peers]
        ages = {peer: self._get_route(peer, peer).get_age(now) for peer in peers}
        if sum(age > MIN_BACKLOG_AGE for age in ages.values()) > 1:
            for peer, age in ages.items():
                if age <= MAX_LINK_DELAY_FACTOR * self._link.delay:
                    peer.transfer_time = now

    def on_outcome(self, via: str, name: str, batch_id: int, failure: str | None, now: float) -> bool:
        """`via` has answered for the copy of the batch on `name`. Return whether that acknowledges the batch."""
        route = self._routes.get((via, name))
        if route is None or (batch_id not in route.attempts and batch_id not in route.abandoned_ids):
            return False
        peer = route.target
        if via == name or failure is None:  # A relayed failure may only say that the receiver was unreachable.
            self._record_progress(route, now)
        route.stall = None
        route.last_failure = failure
        route.abandoned_ids.discard(batch_id)
        if attempt := route.attempts.get(batch_id):
            self._end_attempt(attempt)
            if via == name:
                self._link.record_answer(attempt.batch.cost, now)
            if attempt.start_time is not None:
                if failure is None:
                    self._answered_start_time = max(self._answered_start_time, attempt.start_time)
                peer.latency += (now - attempt.start_time - peer.latency) / (8 if peer.latency else 1)
            for other in attempt.batch.attempts:
                if other.start_time is None and other.route.via is peer:
                    other.start_time = other.route.target.start_times[other] = peer.forward_times[other] = now
        batch = self._batches.get(batch_id)
        if batch is None:  # Its buffer may be in use again, so a late copy can fail through no receiver's fault.
            return False
        if failure is not None:
            route.backoff_deadline = now + self._settings.failure_backoff
            is_oversize = batch.cost > peer.credit > 0
            batch.oversize_refusal_count += is_oversize
            if is_oversize and batch.oversize_refusal_count > len(self._peers):  # Each receiver has had a turn.
                self._delayed.setdefault(batch, now + OVERSIZE_RETRY_DELAY)
            else:
                self._requeue(batch, "refusal")
            return False
        batch.copies[name] = route.target.info.failure_domain
        if len(set(batch.copies.values())) < COPY_COUNT:
            return False
        del self._batches[batch_id]
        self._budget.record_acknowledgment(batch.cost)
        return True

    def on_tick(self, now: float, free_buffer_bytes: float = math.inf) -> None:
        """Detect stalled routes. Call it several times in each minimum stall timeout."""
        elapsed, self._tick_time = now - (self._tick_time or now), now
        self._budget.record_elapsed_time(elapsed)
        decay = 0.5 ** (elapsed / PAUSE_HALF_LIFE)
        self._link.update_peak(decay)
        pauses: dict[_Peer, float] = {}
        latencies: dict[_Peer, float] = {}
        # A pause that has not ended counts at most as this. The first value gives the longest timeout of a hang.
        hang_timeout = self._settings.minimum_stall_timeout * MAX_MINIMUM_TIMEOUT_FACTOR
        hang_pause = hang_timeout / self._settings.pause_factor
        pause_limit = max(hang_pause, now - self._answered_start_time)
        for peer in self._peers.values():
            peer.longest_pause *= decay
            # Only direct attempts count: a late forwarded copy may be the fault of its primary.
            if peer.credit and peer.start_times and (age := self._get_route(peer, peer).get_age(now)):
                pauses[peer] = max(peer.longest_pause, min(age, now - peer.progress_time, pause_limit))
                latencies[peer] = max(peer.latency, age)
            elif peer.credit and peer.latency:  # One that has had no batch says nothing.
                pauses[peer], latencies[peer] = peer.longest_pause, peer.latency
        median_pause, median_latency = _Median(pauses), _Median(latencies)
        self._median_latency = median_latency.get_value()
        # There is a route for each pair of receivers, so only those that hold state are kept.
        self._routes = {key: route for key, route in self._routes.items() if route.attempts or not route.is_usable(now)}
        timers = {
            route: self._find_expired_timer(route, median_pause, median_latency, now) for route in self._routes.values()
        }
        if now - self._activity_time > MAX_COMMON_TIMEOUT_FACTOR * hang_timeout:
            limited_pauses = {peer: max(peer.longest_pause, min(pause, hang_pause)) for peer, pause in pauses.items()}
            timers |= self._try_idle_receivers(_Median(limited_pauses), median_latency, now)
        self._stall_late_routes(timers, free_buffer_bytes, now)

    def retry_batches(self, now: float) -> None:
        while self._delayed and self._delayed[batch := next(iter(self._delayed))] <= now:
            del self._delayed[batch]
            self._requeue(batch, "refusal")
        while self._queue:
            batch = self._queue[0]
            if batch.batch_id in self._batches:
                targets = self._choose_targets(batch, now)
                if targets is None:
                    break
                self._start_attempts(batch, targets, now)
            self._queue.popleft().is_queued = False

    def take_sends(self) -> list[Send]:
        sends, self._sends = self._sends, []
        return sends

    def has_enough_domains(self, now: float) -> bool:
        usable_peers = [peer for peer in self._peers.values() if not self._get_problem(peer, now)]
        return len({peer.info.failure_domain for peer in usable_peers}) >= COPY_COUNT

    def describe_problems(self, now: float) -> str:
        """Say why batches are waiting."""
        problems = {name: problem for name in self._peers if (problem := self._get_problem(self._peers[name], now))}
        domains = {peer.info.failure_domain for name, peer in self._peers.items() if name not in problems}
        summary = (
            "the receivers are slower than the sender"
            if len(domains) >= COPY_COUNT
            else f"two receivers in different failure domains are required, and {len(domains)} can take frames"
        )
        return "; ".join([summary, *(f"{name}: {problem}" for name, problem in problems.items())])

    def _get_route(self, via: _Peer, target: _Peer) -> _Route:
        key = via.info.name, target.info.name
        return self._routes.get(key) or self._routes.setdefault(key, _Route(via, target))

    def _get_problem(self, peer: _Peer, now: float) -> str | None:
        if not peer.credit:
            return peer.problem or "no credit"
        route = self._routes.get((peer.info.name, peer.info.name))
        if route is None or route.is_usable(now):
            return None
        return "not answering" if route.abandoned_ids else route.last_failure

    def _record_progress(self, route: _Route, now: float) -> None:
        """An answer after a stall shows that the receiver was only slow, so its next timeout is longer."""
        peer, stall = route.target, route.stall
        peer.longest_pause = max(peer.longest_pause, peer.get_pause(now), stall.pause if stall else 0.0)
        peer.progress_time, peer.has_answered_since_stall = now, True
        self._activity_time = now
        if stall and now < stall.spurious_deadline:
            stall.is_spurious = True
            self._charge_budget(stall)

    def _try_idle_receivers(self, median_pause: _Median, median_latency: _Median, now: float) -> dict[_Route, _Timer]:
        """Return the expired timer of the oldest direct route, and make its receiver's batches prefer idle ones."""
        routes = {route.via: route for route in self._routes.values() if route.via is route.target and route.attempts}
        idle = [peer.info for peer in self._peers.values() if peer not in routes and not self._get_problem(peer, now)]
        if not routes or len({info.failure_domain for info in idle}) < COPY_COUNT:
            return {}
        route = max(routes.values(), key=lambda route: route.get_age(now))
        if (timer := self._find_expired_timer(route, median_pause, median_latency, now)) is None:
            return {}
        for batch in self._batches.values():
            if any(attempt.route.target is route.target for attempt in batch.attempts):
                batch.preference_list = [info for info in batch.preference_list if info in idle] + idle
        return {route: timer}

    def _stall_late_routes(self, all_timers: dict[_Route, _Timer | None], free_buffer_bytes: float, now: float) -> None:
        timers: dict[_Route, _Timer] = {}
        for route, timer in all_timers.items():
            route.is_overdue = timer is not None
            if timer:
                timers[route] = timer
        batches = {attempt.batch for route in timers for attempt in route.attempts.values()}
        overdue_bytes = sum(batch.size for batch in batches if batch.batch_id in self._batches)
        doubling_count = self._budget.doubling_count if overdue_bytes <= free_buffer_bytes / 2 else 0
        for route, (elapsed_time, common_timeout, longest_timeout) in timers.items():
            if not route.attempts:  # The stall of another route has abandoned them.
                continue
            factor = 2 ** max(doubling_count, min(route.get_oldest_batch().timeout_count, MAX_DOUBLING_COUNT))
            if elapsed_time > min(common_timeout * factor, longest_timeout):
                spurious_deadline = now - elapsed_time + longest_timeout
                self._stall_route(route, _Stall(route.get_pause(now), doubling_count, spurious_deadline))

    def _find_expired_timer(
        self, route: _Route, median_pause: _Median, median_latency: _Median, now: float
    ) -> _Timer | None:
        """Return the timer of the route's age if that exceeds its limit, or else that of an overdue pause."""
        settings, peer = self._settings, route.target
        if (age := route.get_age(now)) <= settings.minimum_stall_timeout:
            return None
        minimum_timeout = settings.minimum_stall_timeout * max(route.get_oldest_batch().size / MAX_STRIPE_BYTES, 1)
        common_timeout = max(minimum_timeout, settings.pause_factor * median_pause.get_value(excluded=peer))
        longest_timeout = max(MAX_MINIMUM_TIMEOUT_FACTOR * minimum_timeout, MAX_COMMON_TIMEOUT_FACTOR * common_timeout)
        timeout = min(max(common_timeout, settings.pause_factor * peer.longest_pause * 2 / 3), longest_timeout)
        link_delay, transfer_time = (self._link.delay, peer.transfer_time) if route.via is peer else (0.0, 0.0)
        latency = max(peer.latency, median_latency.get_value(excluded=peer), link_delay)
        if age > settings.slow_attempt_factor * max(timeout, latency):
            return _Timer(age, common_timeout, longest_timeout)
        pause = min(route.get_pause(now), now - transfer_time)
        return _Timer(pause, common_timeout, longest_timeout) if pause > timeout else None

    def _stall_route(self, stalled: _Route, stall: _Stall) -> None:
        stalled.stall, stalled.target.has_answered_since_stall = stall, False
        is_direct = stalled.via is stalled.target
        for route in self._routes.values():
            if route is stalled or (is_direct and stalled.target in (route.via, route.target)):
                self._abandon_attempts(route, "timeout" if is_direct else "forward_timeout", stall)

    def _charge_budget(self, stall: _Stall) -> None:
        if stall.is_spurious:
            self._budget.record_spurious_resend(stall.uncharged_cost, stall.doubling_count)
            stall.uncharged_cost = 0

    def _abandon_attempts(self, route: _Route, cause: ResendCause, stall: _Stall | None = None) -> None:
        for attempt in reversed(list(route.attempts.values())):
            route.abandoned_ids.add(attempt.batch.batch_id)
            self._end_attempt(attempt)
            self._requeue(attempt.batch, cause, stall)

    def _end_attempt(self, attempt: _Attempt) -> None:
        del attempt.route.attempts[attempt.batch.batch_id]
        attempt.batch.attempts.remove(attempt)
        attempt.route.target.start_times.pop(attempt, None)
        attempt.route.via.forward_times.pop(attempt, None)
        attempt.route.target.outstanding_cost -= attempt.batch.cost
        attempt.route.is_overdue = False
        if attempt.route.via is attempt.route.target:
            self._link.remove_bytes(attempt.batch.cost)

    def _requeue(self, batch: _Batch, cause: ResendCause, stall: _Stall | None = None) -> None:
        if not batch.is_queued:
            batch.is_queued, batch.resend_cause, batch.stall = True, cause, stall
            batch.timeout_count += stall is not None
            self._queue.appendleft(batch)

    def _choose_targets(self, batch: _Batch, now: float) -> list[_Peer] | None:
        """Return the receivers for the missing copies, or None if the batch must wait."""
        domains = {*batch.copies.values(), *(attempt.route.target.info.failure_domain for attempt in batch.attempts)}
        targets: list[_Peer] = []
        for is_avoiding in (True, False):
            for peer in self._iter_candidates(batch, is_avoiding):
                if len(domains) >= COPY_COUNT:
                    return targets
                if peer.info.failure_domain in domains or self._get_problem(peer, now):
                    continue
                if is_avoiding and self._is_behind(peer, batch.cost, now):
                    continue
                if is_avoiding and not domains and self._is_forwarding_behind(peer, now):
                    continue
                if is_avoiding and targets and self._is_late(targets[0], peer, now):
                    continue
                if peer.has_credit(batch.cost):
                    domains.add(peer.info.failure_domain)
                    targets.append(peer)
                elif is_avoiding:
                    return None  # The others are about as busy, so waiting keeps the placement at no cost.
        return targets if len(domains) >= COPY_COUNT else None

    def _is_late(self, via: _Peer, target: _Peer, now: float) -> bool:
        route = self._routes.get((via.info.name, target.info.name))
        return route is not None and (
            route.is_overdue or route.get_age(now) > 3 * self._median_latency + MIN_BACKLOG_AGE
        )

    def _is_forwarding_behind(self, peer: _Peer, now: float) -> bool:
        if now - next(iter(peer.forward_times.values()), now) <= max(self._median_latency, MIN_BACKLOG_AGE):
            return False
        counts = [len(other.forward_times) for other in self._peers.values() if not self._get_problem(other, now)]
        return len(peer.forward_times) > 1.5 * sum(counts) / len(counts) + 2

    def _is_behind(self, peer: _Peer, cost: int, now: float) -> bool:
        if self._is_late(peer, peer, now):
            return True
        has_credit = peer.has_credit(cost)
        if has_credit and peer.get_backlog_age(now) <= max(self._median_latency, MIN_BACKLOG_AGE):
            return False
        limit = (peer.outstanding_cost - (2 * cost if has_credit else 0)) / 1.5
        return any(
            other.outstanding_cost < limit and not self._get_problem(other, now) for other in self._peers.values()
        )

    def _iter_candidates(self, batch: _Batch, is_untried_only: bool) -> Iterable[_Peer]:
        """Yield the preference list, then receivers that joined later, then those already tried for this batch."""
        names = itertools.chain((receiver.name for receiver in batch.preference_list), self._peers)
        yield from (self._peers[name] for name in names if name not in batch.tried_names)
        if not is_untried_only:
            yield from self._peers.values()

    def _start_attempts(self, batch: _Batch, targets: list[_Peer], now: float) -> None:
        if batch.resend_cause and targets:
            self.resent_bytes_by_cause[batch.resend_cause] += batch.size * len(targets)
        if batch.stall:
            batch.stall.uncharged_cost += batch.cost * len(targets)
            self._charge_budget(batch.stall)
        can_forward = len(targets) == 2 and self._settings.is_forwarding and targets[1].has_answered_since_stall
        if can_forward and self._get_route(*targets).is_usable(now):
            primary, secondary = targets
            self._add_attempt(batch, self._get_route(primary, primary), now)
            self._add_attempt(batch, self._get_route(primary, secondary), None)
            self._sends.append(Send(batch.batch_id, primary.info.name, secondary.info.name))
        else:
            for peer in targets:
                self._add_attempt(batch, self._get_route(peer, peer), now)
                self._sends.append(Send(batch.batch_id, peer.info.name, None))

    def _add_attempt(self, batch: _Batch, route: _Route, start_time: float | None) -> None:
        route.attempts[batch.batch_id] = attempt = _Attempt(batch, route, start_time)
        route.target.outstanding_cost += batch.cost
        if start_time is not None:
            route.target.start_times[attempt] = self._activity_time = start_time
            self._link.add_bytes(batch.cost, start_time)
        batch.attempts.append(attempt)
        batch.tried_names.add(route.target.info.name)
