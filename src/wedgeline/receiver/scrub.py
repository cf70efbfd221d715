"""Background reads.

The scrub reads every record, so that a corrupt copy is replaced while the other one is still valid. The retry reads the
quarantined records, so that a copy returns to the inventory after a transient error.
"""

import logging
import random
import time

from wedgeline.backoff import compute_backoff
from wedgeline.errors import StorageError, WedgelineError
from wedgeline.flow.scheduler import TrafficClass
from wedgeline.receiver.context import ReceiverContext

logger = logging.getLogger(__name__)

PASS_INTERVAL = 10.0
FLUSH_INTERVAL = 1.0
MINIMUM_RETRY_INTERVAL = 1.0
MAXIMUM_RETRY_INTERVAL = 600.0
RETRY_BACKOFF_FACTOR = 1.5
INGEST_SLOWDOWN = 10
MAX_CPU_SHARE = 0.05  # With small records, `scrub_rate` alone would let the scrub hold the GIL most of the time.


def run_scrub(context: ReceiverContext) -> None:
    """Never returns. The store quarantines what is corrupt, and the coordinator repairs what leaves the inventory."""
    while True:
        time.sleep(PASS_INTERVAL)
        collection_ids = context.store.get_collection_ids()
        random.shuffle(collection_ids)  # Frequent restarts must not leave the same runs unread each time.
        for collection_id in collection_ids:
            try:
                _scrub_collection(context, collection_id)
            except StorageError as error:
                logger.warning("scrub failed", extra={"collection_id": collection_id, "error": str(error)})


def run_flushes(context: ReceiverContext) -> None:
    """Never returns."""
    while True:
        time.sleep(FLUSH_INTERVAL)
        context.store.flush_changes()


def run_retries(context: ReceiverContext) -> None:
    """Never returns. The interval grows while no further record or directory fails."""
    store = context.store
    failure_count = 0
    retry_time = 0.0
    known_failures = None
    while True:
        time.sleep(MINIMUM_RETRY_INTERVAL)
        failures = store.corrupt_record_count, store.disk_ids, store.has_hung_disk
        if failures == known_failures and time.monotonic() < retry_time:
            continue
        try:
            for step in context.scheduler.iter_scan_steps(TrafficClass.REPAIR, store.retry_unreadable_records()):
                context.add_total("scrubbed_bytes", step.byte_count)
        except WedgelineError as error:
            logger.warning("retry of unreadable records failed", extra={"error": str(error)})
        failure_count = failure_count + 1 if failures == known_failures else 1
        interval = compute_backoff(failure_count, MINIMUM_RETRY_INTERVAL, MAXIMUM_RETRY_INTERVAL, RETRY_BACKOFF_FACTOR)
        retry_time = time.monotonic() + interval
        known_failures = failures


def _scrub_collection(context: ReceiverContext, collection_id: int) -> None:
    cpu_time = time.thread_time()
    for step in context.scheduler.iter_scan_steps(TrafficClass.SCRUB, context.store.scan(collection_id)):
        context.add_total("scrubbed_bytes", step.byte_count)
        delay = max(step.byte_count / context.config.scrub_rate, (time.thread_time() - cpu_time) / MAX_CPU_SHARE)
        time.sleep(delay * (INGEST_SLOWDOWN if context.scheduler.core.ingest.is_active(time.monotonic()) else 1))
        cpu_time = time.thread_time()
