"""What the supervisor tells the registry about the code of one slot's process.

- A run never changes a digest that it has accepted, so each is sent only until one commit of that run has carried it.
- A digest that a run has refused goes with each claim, so that the slot gets no further wedge of such a run. That ends
  when the file changes again. A module in memory or from a temporary file has no file to watch, so its conflict
  lasts as long as the process.
"""

import contextlib
import threading
from collections.abc import Hashable, Mapping

from wedgeline.protocol.limits import MAX_CLAIM_DIGEST_COUNT
from wedgeline.worker.file_digests import ChangedCodeError, DigestCache
from wedgeline.worker.messages import CodeDigest

MAX_RUN_COUNT = 16  # The digests of an older run are sent again.


class CodeReporter:
    """Thread-safe, except that only one thread may call `list_conflicts`."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._accepted_digests: dict[Hashable, dict[str, bytes]] = {}  # The digests are keyed by run, oldest first.
        self._conflicts: dict[str, CodeDigest] = {}  # The oldest conflict is first.
        self._cache = DigestCache()

    def select_unreported(self, run_key: Hashable, digests: Mapping[str, CodeDigest]) -> dict[str, bytes]:
        with self._lock:
            accepted = self._accepted_digests.get(run_key, {})
            return {name: code.digest for name, code in digests.items() if accepted.get(name) != code.digest}

    def record_acceptance(self, run_key: Hashable, digests: Mapping[str, bytes]) -> None:
        with self._lock:
            self._accepted_digests.setdefault(run_key, {}).update(digests)
            if len(self._accepted_digests) > MAX_RUN_COUNT:
                del self._accepted_digests[next(iter(self._accepted_digests))]

    def record_conflict(self, name: str, digest: CodeDigest) -> None:
        with self._lock:
            self._conflicts[name] = digest
            if len(self._conflicts) > MAX_CLAIM_DIGEST_COUNT:
                del self._conflicts[next(iter(self._conflicts))]

    def list_conflicts(self) -> dict[str, bytes]:
        """Return the refused digests that the next attempt would report again."""
        with self._lock:
            conflicts = self._conflicts.copy()
        return {name: code.digest for name, code in conflicts.items() if self._is_current(code)}

    def _is_current(self, code: CodeDigest) -> bool:
        with contextlib.suppress(OSError, ChangedCodeError):  # The next attempt reports the error, if it persists.
            return code.files is None or self._cache.compute_digest(code.files) == code.digest
        return False
