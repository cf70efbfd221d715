"""Which receivers get each batch, and when to try others. No I/O and no clock: events in, actions out.

Rules:
- A batch is acknowledged when receivers in two failure domains have each reported a synced copy, and never otherwise.
- A batch is sent only when two failure domains can take it, and only within the credit of each receiver.
- A *route* is (connected receiver, storing receiver): the two are equal unless the copy is forwarded. A route that
  makes no progress for much longer than the other receivers take is *stalled*. Its attempts are abandoned and made
  again elsewhere, and it gets nothing new until it has answered them all. An abandoned attempt still counts if it
  succeeds.
- The stall timeout is relative, and stalls draw on a retry budget, so general overload ends in backpressure.
"""

import statistics
from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from wedgeline.protocol.placement import ReceiverInfo

COPY_COUNT = 2
BATCH_OVERHEAD_BYTES = 64 << 10  # Counted against credit, so that credit also bounds the number of batches.


@dataclass(frozen=True)
class FailoverSettings:
    minimum_stall_timeout: float = 0.2
    latency_factor: float = 4.0  # The stall timeout, as a multiple of the median latency of the other receivers.
    slow_attempt_factor: float = 10.0  # An attempt this many stall timeouts old stalls its route despite progress.
    failure_backoff: float = 0.25
    retry_budget_bytes: int = 512 << 20
    retry_budget_share: float = 0.1  # Of acknowledged bytes.
    retry_budget_bytes_per_second: float = 16e6
    # Off: the sender sends both copies itself. That saves a hop at low rates but doubles the load on the sender's link,
    # which is the scarcest resource. Turn it off only if that link is much faster than the detector.
    # See journal/write-path.md.
    is_forwarding: bool = True


class Send(NamedTuple):
    batch_id: int
    receiver: str
    forward_to: str | None


@dataclass(slots=True, eq=False)
class _Batch:
    batch_id: int
    cost: int
    preference_list: Sequence[ReceiverInfo]
    copies: dict[str, str] = field(default_factory=dict)  # Receiver name to failure domain.
    attempts: list["_Attempt"] = field(default_factory=list)  # Unanswered and not abandoned.
    tried_names: set[str] = field(default_factory=set)
    is_queued: bool = False


@dataclass(slots=True, eq=False)
class _Attempt:
    batch: _Batch
    route: "_Route"
    start_time: float | None  # None for a forwarded copy until the primary has answered for itself.


@dataclass(slots=True, eq=False)
class _Peer:
    info: ReceiverInfo
    credit: int = 0
    problem: str | None = "not connected yet"
    outstanding_cost: int = 0
    latency: float = 0.0


@dataclass(slots=True, eq=False)
class _Route:
    via: _Peer
    target: _Peer
    attempts: dict[int, _Attempt] = field(default_factory=dict)  # Oldest first.
    abandoned_ids: set[int] = field(default_factory=set)
    progress_time: float = 0.0
    backoff_deadline: float = 0.0
    last_failure: str | None = None

    def is_usable(self, now: float) -> bool:
        return not self.abandoned_ids and now >= self.backoff_deadline


class FailoverPolicy:
    """After any event, call `retry_batches`, then `start_batch` for new batches, then `take_sends`."""

    def __init__(self, settings: FailoverSettings) -> None:
        self._settings = settings
        self._peers: dict[str, _Peer] = {}
        self._routes: dict[tuple[str, str], _Route] = {}
        self._batches: dict[int, _Batch] = {}
        self._queue: deque[_Batch] = deque()  # Batches that need another attempt.
        self._sends: list[Send] = []
        self._retry_budget = float(settings.retry_budget_bytes)
        self._tick_time: float | None = None
        self.resent_bytes = 0

    def set_receivers(self, receivers: Iterable[ReceiverInfo]) -> None:
        for receiver in receivers:
            self._peers.setdefault(receiver.name, _Peer(receiver)).info = receiver

    def start_batch(self, batch_id: int, size: int, preference_list: Sequence[ReceiverInfo], now: float) -> bool:
        """Return False, and forget the batch, if it must wait."""
        batch = _Batch(batch_id, size + BATCH_OVERHEAD_BYTES, preference_list)
        if self._queue or (targets := self._choose_targets(batch, now)) is None:
            return False
        self._batches[batch_id] = batch
        self._start_attempts(batch, targets, now, self._sends)
        return True

    def cancel_batch(self, batch_id: int) -> None:
        self._batches.pop(batch_id, None)

    def on_credit(self, name: str, byte_count: int, reason: str | None) -> None:
        peer = self._peers[name]
        peer.credit, peer.problem = byte_count, reason

    def on_disconnect(self, name: str, reason: str) -> None:
        self.on_credit(name, 0, reason)
        for route in self._routes.values():
            if name in (route.via.info.name, route.target.info.name):
                self._abandon_attempts(route)
            if name == route.via.info.name:
                route.abandoned_ids.clear()  # No answer can arrive any more.
        # The receiver may return with an empty disk, so a copy that it reported earlier no longer counts.
        for batch in self._batches.values():
            if batch.copies.pop(name, None):
                self._requeue(batch)

    def on_outcome(self, via: str, name: str, batch_id: int, failure: str | None, now: float) -> bool:
        """`via` has answered for the copy of the batch on `name`. Return whether that acknowledges the batch."""
        route = self._routes.get((via, name))
        if route is None or (batch_id not in route.attempts and batch_id not in route.abandoned_ids):
            return False
        route.progress_time, route.last_failure = now, failure
        route.abandoned_ids.discard(batch_id)
        if attempt := route.attempts.get(batch_id):
            self._end_attempt(attempt)
            if via == name and attempt.start_time is not None:
                route.target.latency += (now - attempt.start_time - route.target.latency) / 4
            for other in attempt.batch.attempts:
                if other.start_time is None and other.route.via is route.target:
                    other.start_time = now
        if failure is not None:
            route.backoff_deadline = now + self._settings.failure_backoff
        batch = self._batches.get(batch_id)
        if batch is None:
            return False
        if failure is not None:
            self._requeue(batch)
            return False
        batch.copies[name] = route.target.info.failure_domain
        if len(set(batch.copies.values())) < COPY_COUNT:
            return False
        del self._batches[batch_id]
        self._retry_budget += batch.cost * self._settings.retry_budget_share
        return True

    def on_tick(self, now: float) -> None:
        """Detect stalled routes. Call it several times in each minimum stall timeout."""
        settings = self._settings
        refill = (now - (self._tick_time or now)) * settings.retry_budget_bytes_per_second
        self._retry_budget = min(self._retry_budget + refill, settings.retry_budget_bytes)
        self._tick_time = now
        start_times = {
            route: start_time
            for route in self._routes.values()
            if route.attempts and (start_time := next(iter(route.attempts.values())).start_time) is not None
        }
        latencies = self._estimate_latencies(now) if start_times else {}
        for route, start_time in start_times.items():
            if now - start_time < settings.minimum_stall_timeout or self._retry_budget <= 0:
                continue
            timeout = self._get_stall_timeout(route.target, latencies)
            is_silent = now - max(start_time, route.progress_time) > timeout
            if is_silent or now - start_time > timeout * settings.slow_attempt_factor:
                self._stall_route(route)

    def retry_batches(self, now: float) -> None:
        while self._queue:
            batch = self._queue[0]
            if batch.batch_id in self._batches:
                targets = self._choose_targets(batch, now)
                if targets is None:
                    break
                self._start_attempts(batch, targets, now, self._sends)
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
        route = self._get_route(peer, peer)
        return None if route.is_usable(now) else "not answering" if route.abandoned_ids else route.last_failure

    def _estimate_latencies(self, now: float) -> dict[_Peer, float]:
        latencies = {}
        for peer in self._peers.values():
            oldest = next(iter(self._get_route(peer, peer).attempts.values()), None)
            if peer.credit and (oldest or peer.latency):  # One that has had no batch says nothing about the latency.
                latencies[peer] = max(peer.latency, now - (oldest.start_time or now) if oldest else 0)
        return latencies

    def _get_stall_timeout(self, suspect: _Peer, latencies: dict[_Peer, float]) -> float:
        median_latency = statistics.median_high([0.0, *(latencies[peer] for peer in latencies if peer is not suspect)])
        return max(self._settings.minimum_stall_timeout, self._settings.latency_factor * median_latency)

    def _stall_route(self, stalled: _Route) -> None:
        is_direct = stalled.via is stalled.target
        for route in self._routes.values():
            if route is stalled or (is_direct and stalled.target in (route.via, route.target)):
                self._retry_budget -= sum(attempt.batch.cost for attempt in route.attempts.values())
                self._abandon_attempts(route)

    def _abandon_attempts(self, route: _Route) -> None:
        for attempt in reversed(list(route.attempts.values())):
            route.abandoned_ids.add(attempt.batch.batch_id)
            self._end_attempt(attempt)
            self._requeue(attempt.batch)

    def _end_attempt(self, attempt: _Attempt) -> None:
        del attempt.route.attempts[attempt.batch.batch_id]
        attempt.batch.attempts.remove(attempt)
        attempt.route.target.outstanding_cost -= attempt.batch.cost

    def _requeue(self, batch: _Batch) -> None:
        if not batch.is_queued:
            batch.is_queued = True
            self._queue.appendleft(batch)

    def _choose_targets(self, batch: _Batch, now: float) -> list[_Peer] | None:
        """Return the receivers for the missing copies, or None if the batch must wait."""
        domains = {*batch.copies.values(), *(attempt.route.target.info.failure_domain for attempt in batch.attempts)}
        targets: list[_Peer] = []
        for peer in self._iter_candidates(batch):
            if len(domains) >= COPY_COUNT:
                break
            if peer.info.failure_domain in domains or self._get_problem(peer, now):
                continue
            if peer.outstanding_cost and peer.outstanding_cost + batch.cost > peer.credit:
                is_slow = peer.latency > self._settings.minimum_stall_timeout
                if is_slow and peer.latency > self._get_stall_timeout(peer, self._estimate_latencies(now)):
                    continue  # One slow disk must not set the rate of the run.
                return None
            domains.add(peer.info.failure_domain)
            targets.append(peer)
        return targets if len(domains) >= COPY_COUNT else None

    def _iter_candidates(self, batch: _Batch) -> Iterable[_Peer]:
        """Yield the preference list, then receivers that joined later, then those already tried for this batch."""
        for receiver in batch.preference_list:
            if receiver.name not in batch.tried_names:
                yield self._peers[receiver.name]
        yield from sorted(self._peers.values(), key=lambda peer: peer.info.name in batch.tried_names)

    def _start_attempts(self, batch: _Batch, targets: list[_Peer], now: float, sends: list[Send]) -> None:
        if batch.tried_names:
            self.resent_bytes += (batch.cost - BATCH_OVERHEAD_BYTES) * len(targets)
        if len(targets) == 2 and self._settings.is_forwarding and self._get_route(*targets).is_usable(now):
            primary, secondary = targets
            self._add_attempt(batch, self._get_route(primary, primary), now)
            self._add_attempt(batch, self._get_route(primary, secondary), None)
            sends.append(Send(batch.batch_id, primary.info.name, secondary.info.name))
        else:
            for peer in targets:
                self._add_attempt(batch, self._get_route(peer, peer), now)
                sends.append(Send(batch.batch_id, peer.info.name, None))

    def _add_attempt(self, batch: _Batch, route: _Route, start_time: float | None) -> None:
        route.attempts[batch.batch_id] = attempt = _Attempt(batch, route, start_time)
        route.target.outstanding_cost += batch.cost
        batch.attempts.append(attempt)
        batch.tried_names.add(route.target.info.name)
