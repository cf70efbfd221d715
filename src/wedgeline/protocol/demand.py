"""The messages with which `wedgeline autoscale` reads the demand for the workers of one processor."""

from wedgeline.protocol.messages import Message


class GetWorkerDemand(Message, frozen=True):
    """Reply: `WorkerDemand`."""

    processor: str


class WorkerDemand(Message, frozen=True):
    """The figures cover every run and stage of the processor that is not paused."""

    needed_slot_count: int
    queued_wedge_count: int  # These wedges are ready for their first attempt.
    busy_worker_ids: list[str]  # These slots hold a lease, or are in their backoff after a failure.
    idle_worker_ids: list[str]  # These slots hold no lease, and wait for one.
    is_recovering: bool = False  # The registry had an outage in the last 5 s, so the other fields are incomplete.
    # A run with present or arriving wedges grants these idle slots nothing, as for another fingerprint.
    refused_worker_ids: list[str] = []
