"""Reads the small wedges of one job together, because a request costs more than the bytes of such a wedge.

The shared read is only a cache. After any error each wedge is read by itself, so a frame that is lost fails only its
own wedge, and delays an earlier one by `SHARED_READ_TIMEOUT`.
"""

import contextlib
import itertools
import threading
from collections.abc import Iterator

from msgspec.structs import replace

from wedgeline.client.lease import Frame, iter_table_frames
from wedgeline.errors import WedgelineError
from wedgeline.protocol.columns import list_sizes
from wedgeline.protocol.control import Grant
from wedgeline.protocol.records import ROW
from wedgeline.rpc.record_client import RecordClient
from wedgeline.worker.messages import Job

MAX_SHARED_READ_BYTES = 4 << 20
SHARED_READ_TIMEOUT = 2.0


class SharedRead:
    def __init__(self, records: RecordClient, prefetch_bytes: int) -> None:
        self._records = records
        self._max_bytes = min(prefetch_bytes, MAX_SHARED_READ_BYTES)
        self._lock = threading.Lock()  # Several threads of a processor may iterate over one wedge.
        self._tokens: set[int] = set()  # The latest shared read covers the wedges with these tokens.
        self._wedges: Iterator[tuple[int, list[Frame]]] = iter(())
        self._token = 0
        self._frames: list[Frame] | None = None  # These frames belong to the wedge with `_token`.

    def get_frames(self, job: Job) -> list[Frame] | None:
        """Return the frames of `job.grant`, or None if the caller must read them."""
        token = job.grant.token
        with self._lock:
            if token != self._token:
                if token not in self._tokens and len(grants := self._select_grants(job)) > 1:
                    self._tokens, self._wedges = {grant.token for grant in grants}, self._iter_wedges(job, grants)
                wedges = self._wedges if token in self._tokens else ()
                self._token, self._frames = token, None
                self._frames = next((frames for wedge_token, frames in wedges if wedge_token == token), None)
            return self._frames

    def _iter_wedges(self, job: Job, grants: list[Grant]) -> Iterator[tuple[int, list[Frame]]]:
        """Yield the token and the frames of each wedge. Its payloads are created only then, in the CPU's cache."""
        source = replace(job.grant, table=b"".join(grant.table for grant in grants))
        frames = iter_table_frames(self._records, job.run, source, source.token, SHARED_READ_TIMEOUT)
        with contextlib.suppress(WedgelineError):
            for grant in grants[:-1]:
                yield grant.token, list(itertools.islice(frames, len(grant.table) // ROW.size))
            yield grants[-1].token, list(frames)  # Only a read that reaches its end keeps its prefetch threads.

    def _select_grants(self, job: Job) -> list[Grant]:
        grants, byte_count = [], 0
        for grant in (job.grant, *job.further_grants):
            byte_count += sum(list_sizes(grant.table))
            is_in_archive = grant.archived or (grant.archive_offer and grant.archive_offer.has_wedge)
            if byte_count > self._max_bytes or is_in_archive:
                break
            grants.append(grant)
        return grants
