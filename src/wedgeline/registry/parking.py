"""Calls that wait for a condition.

A handler that cannot answer yet returns a `Topic`, or raises `NotReadyError`. It runs again when that topic is
notified, and at the call's deadline. A handler therefore holds no state between its runs.
"""

import enum
from collections import OrderedDict
from dataclasses import dataclass
from typing import NamedTuple

from wedgeline.protocol.control import ClaimWedge, OpenSession, ReportFrames, Request
from wedgeline.protocol.messages import Position


class TopicKind(enum.IntEnum):
    FINISH = 0  # `key` is a frame set id.
    SESSION = 1  # `key` is a frame set id.
    RESULT = 2  # `key` is a run id.
    DRAINED = 3  # `key` is a run id.
    PACKED_PART = 4
    REPORT = 5  # `key` is a frame set id.
    STORE_SPACE = 6
    CLAIM = 7  # `key` is a processor. The calls of one topic are served first in, first out.
    ARCHIVE = 8  # `key` is equal for slots that may take the same jobs. Served like claims.


class Topic(NamedTuple):
    kind: TopicKind
    key: int | str = 0
    is_suspect: bool = False
    fingerprint: str = ""
    unreadable_run_ids: tuple[int, ...] = ()
    code_digests: frozenset[tuple[str, bytes]] = frozenset()


# A call that waits for the receivers parks on this topic. Each tick notifies it.
INVENTORY_TOPIC = Topic(TopicKind.SESSION)


class NotReadyError(Exception):
    """Parks the call from below its handler, which must not have changed anything yet."""

    def __init__(self, topic: Topic) -> None:
        self.topic = topic


@dataclass(eq=False, slots=True)
class PendingCall:
    connection_id: int
    call_id: int
    client_id: str
    request: Request
    deadline: float  # The deadline is a monotonic time. It is infinite for a request without `wait_seconds`.
    position: Position  # This is the position of the batch that was open when the call arrived.
    arrival_time: float = 0.0  # The call arrived at this monotonic time.
    topic: Topic | None = None


class ParkedCalls:
    """Dictionaries with None values are ordered sets, which keep the state machine deterministic."""

    def __init__(self) -> None:
        self.by_topic: dict[Topic, OrderedDict[PendingCall, None]] = {}  # A plain `dict` is slow as a queue.
        self.by_client: dict[str, dict[PendingCall, None]] = {}
        self.notified_topics: set[Topic] = set()

    def park_call(self, call: PendingCall, topic: Topic) -> None:
        if topic != call.topic:
            self.remove_call(call)
            call.topic = topic
            self.by_topic.setdefault(topic, OrderedDict())[call] = None
            self.by_client.setdefault(call.client_id, {})[call] = None

    def remove_call(self, call: PendingCall) -> None:
        if call.topic is None:
            return
        del self.by_topic[call.topic][call], self.by_client[call.client_id][call]
        if not self.by_topic[call.topic]:
            del self.by_topic[call.topic]
        if not self.by_client[call.client_id]:
            del self.by_client[call.client_id]
        call.topic = None

    def list_expired_calls(self, now: float) -> list[PendingCall]:
        return [call for calls in self.by_topic.values() for call in calls if call.deadline <= now]

    def notify_topic(self, kind: TopicKind, key: int | str) -> None:
        if not self.by_topic:
            return
        if kind == TopicKind.CLAIM:
            self.notified_topics.update(topic for topic in self.by_topic if topic.key == key)
        elif (topic := Topic(kind, key)) in self.by_topic:
            self.notified_topics.add(topic)

    def notify_kinds(self, *kinds: TopicKind) -> None:
        self.notified_topics.update(topic for topic in self.by_topic if topic.kind in kinds)

    def count_claims(self, processor: str, excluded_call: PendingCall) -> int:
        return sum(
            len(calls) - (excluded_call in calls)
            for topic, calls in self.by_topic.items()
            if topic.key == processor and topic.kind == TopicKind.CLAIM
        )

    def list_claims(self, processor: str | None) -> list[ClaimWedge]:
        """Return the parked claims for `processor`, or for all processors if it is None."""
        return [
            call.request
            for topic, calls in self.by_topic.items()
            if topic.kind == TopicKind.CLAIM and processor in (None, topic.key)
            for call in calls
            if isinstance(call.request, ClaimWedge)
        ]


def get_sender_session_id(request: Request) -> int | None:
    """Return the latest session of the open sender that reports, or requests its next session, with `request`."""
    if isinstance(request, OpenSession):
        return request.previous_session_id
    return request.session_id if isinstance(request, ReportFrames) else None
