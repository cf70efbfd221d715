"""Reads the small wedges of one job together, because a request costs more than the bytes of such a wedge.

The shared read is only a cache. After any error each wedge is read by itself, so a frame that is lost fails only its
own wedge, and delays an earlier one by `SHARED_READ_TIMEOUT`.
"""

import contextlib
import itertools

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
        self._frames: dict[int, list[Frame]] = {}  # The frames of the latest shared read are keyed by token.

    def get_frames(self, job: Job) -> list[Frame] | None:
        """Return the frames of `job.grant`, or None if the caller must read them."""
        if job.grant.token not in self._frames and len(grants := self._select_grants(job)) > 1:
            self._frames = {}
            source = replace(job.grant, table=b"".join(grant.table for grant in grants))
            frames = iter_table_frames(self._records, job.run, source, source.token, SHARED_READ_TIMEOUT)
            with contextlib.suppress(WedgelineError):
                for grant in grants:
                    self._frames[grant.token] = list(itertools.islice(frames, len(grant.table) // ROW.size))
        return self._frames.get(job.grant.token)

    def _select_grants(self, job: Job) -> list[Grant]:
        grants, byte_count = [], 0
        for grant in (job.grant, *job.further_grants):
            byte_count += sum(list_sizes(grant.table))
            is_in_archive = grant.archived or (grant.archive_offer and grant.archive_offer.has_wedge)
            if byte_count > self._max_bytes or is_in_archive:
                break
            grants.append(grant)
        return grants
