"""Makes concurrent writers create their runs in the order of their series.

The grant gives a run its id, which orders `list_runs`. The registry gives it its suffix `.2`, `.3` and so on in the
order in which it binds the grants. It also binds a grant by itself as soon as a receiver lists the run's descriptor, so
a writer stores its descriptor only after the previous writer has sent its `BindGrant`.
"""

import threading

from wedgeline.rpc.registry_waits import record_registry_wait


class CreationTurn:
    """The position of one series in that order. Only the writer of that series calls the methods."""

    def __init__(self, previous: "CreationTurn | None" = None) -> None:
        self._previous = previous
        self._has_grant, self._is_closed = threading.Event(), threading.Event()

    def wait_for_previous_grant(self) -> None:
        """The writer is not active meanwhile, so it never keeps the previous one from getting a thread."""
        if self._previous and not self._previous._has_grant.is_set():
            with record_registry_wait():
                self._previous._has_grant.wait()

    def record_grant(self) -> None:
        self._has_grant.set()

    def wait_for_previous_binding(self) -> None:
        if self._previous:
            self._previous._is_closed.wait()

    def close(self) -> None:
        """Call when the binding is sent, and after any failure, so that the retries delay no later series."""
        self._previous = None
        self._has_grant.set()
        self._is_closed.set()
