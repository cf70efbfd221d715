"""Tells each index which frame sets have changed, so that no index needs a pass over all of them.

A frame set has *changed* if anything has changed about it or about a run over it. Changes are recorded where they
cannot be forgotten: `BatchQueue` records the first id in the key of each record that is written, so a new handler needs
no call of its own. Only two kinds of state change without a write, and each has one source: the states of wedges, which
`State` derives, and the lost records, which `Locations` assesses.

The tests compare each index with a full recomputation between the events of the state machine.
"""

from collections.abc import Mapping

from wedgeline.registry.model.frame_set import FrameSet
from wedgeline.registry.model.run import Run


class ChangeFeed:
    def __init__(self, collection_ids: set[int], runs: Mapping[int, Run], frame_sets: Mapping[int, FrameSet]) -> None:
        """The sources of changes add to `collection_ids`. An id that is no run's or frame set's is ignored."""
        self.collection_ids = collection_ids
        self.frame_sets = frame_sets
        self._runs = runs
        self._subscriptions: list[Subscription] = []

    def create_subscription(self) -> "Subscription":
        """The subscriber must take its changes periodically, because they include deleted frame sets."""
        self._subscriptions.append(Subscription(self))
        return self._subscriptions[-1]

    def distribute_changes(self) -> None:
        """Call this before a frame set is deleted, because its id is ignored afterwards."""
        for collection_id in self.collection_ids:
            frame_set = run.frame_set if (run := self._runs.get(collection_id)) else self.frame_sets.get(collection_id)
            if frame_set:
                for subscription in self._subscriptions:
                    subscription.changed_ids.add(frame_set.frame_set_id)
        self.collection_ids.clear()

    def restart_subscriptions(self) -> None:
        self.collection_ids.clear()
        for subscription in self._subscriptions:
            subscription.changed_ids.clear()
            subscription.request_full_pass()


class Subscription:
    def __init__(self, feed: ChangeFeed) -> None:
        self._feed = feed
        self.changed_ids: set[int] = set()
        self.unvisited_ids: list[int] = []  # The full pass has yet to take these ids, which are in ascending order.

    def request_full_pass(self) -> None:
        """Call after a change that concerns every frame set."""
        self.unvisited_ids = sorted(self._feed.frame_sets)

    def take_changes(self, pass_limit: int | None = None) -> list[int]:
        """Return the ids of the frame sets that have changed, and the newest `pass_limit` ids of the full pass."""
        self._feed.distribute_changes()
        if self.unvisited_ids:
            start = 0 if pass_limit is None else max(len(self.unvisited_ids) - pass_limit, 0)
            self.changed_ids.update(self.unvisited_ids[start:])
            del self.unvisited_ids[start:]
        frame_set_ids = sorted(self.changed_ids)
        self.changed_ids.clear()
        return frame_set_ids
