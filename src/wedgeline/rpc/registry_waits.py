"""Records which threads of this process are blocked on the registry, so that a thread pool need not count them."""

import contextlib
import threading
from collections.abc import Iterator

_waiting_thread_ids: set[int] = set()


@contextlib.contextmanager
def record_registry_wait() -> Iterator[None]:
    """Enclose each wait that can last as long as an outage of the registry."""
    thread_id = threading.get_ident()
    try:
        _waiting_thread_ids.add(thread_id)
        yield
    finally:
        _waiting_thread_ids.discard(thread_id)


def is_waiting_for_registry(thread: threading.Thread) -> bool:
    return thread.ident in _waiting_thread_ids
