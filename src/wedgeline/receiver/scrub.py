"""Reads every record in the background, so that a corrupt copy is replaced while the other one is still valid."""

import logging
import random
import time

from wedgeline.errors import StorageError
from wedgeline.receiver.context import ReceiverContext

logger = logging.getLogger(__name__)

PASS_INTERVAL = 10.0
INGEST_SLOWDOWN = 10
MAX_CPU_SHARE = 0.05  # With small records, `scrub_rate` alone would let the scrub hold the GIL most of the time.


def run_scrub(context: ReceiverContext) -> None:
    """Never returns. The store drops what is corrupt, and the coordinator repairs what leaves the inventory."""
    while True:
        time.sleep(PASS_INTERVAL)
        collection_ids = context.store.get_collection_ids()
        random.shuffle(collection_ids)  # Frequent restarts must not leave the same runs unread each time.
        for collection_id in collection_ids:
            try:
                _scrub_collection(context, collection_id)
            except StorageError as error:
                logger.warning("scrub failed", extra={"collection_id": collection_id, "error": str(error)})


def _scrub_collection(context: ReceiverContext, collection_id: int) -> None:
    cpu_time = time.thread_time()
    for step in context.store.scan(collection_id):
        context.totals["scrubbed_bytes"] += step.byte_count
        delay = max(step.byte_count / context.config.scrub_rate, (time.thread_time() - cpu_time) / MAX_CPU_SHARE)
        time.sleep(delay * (INGEST_SLOWDOWN if context.arbiter.is_ingest_active() else 1))
        cpu_time = time.thread_time()
