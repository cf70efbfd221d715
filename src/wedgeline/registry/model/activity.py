"""What the workers of one run have spent their time on. Only status reads it, and it is not persisted."""

from dataclasses import dataclass, field

BACKOFF_SECONDS = 10.0  # A slot that has failed claims again within 5 s.


@dataclass(slots=True)
class WorkerActivity:
    lease_seconds: float = 0.0  # This sums the time from the grant to the commit over the results of this epoch.
    read_seconds: float = 0.0  # The part of `lease_seconds` in which the processor waited for frames.
    # This maps a worker id to the client id and the service time of its last failure.
    failures: dict[str, tuple[str, float]] = field(default_factory=dict)

    def record_result(self, lease_seconds: float, read_seconds: float) -> None:
        self.lease_seconds += lease_seconds
        if read_seconds > 0:  # The comparison is False for NaN.
            self.read_seconds += min(read_seconds, lease_seconds)

    def record_failure(self, worker_id: str, client_id: str, now: float) -> None:
        self.failures[worker_id] = (client_id, now)

    def expire_failures(self, now: float) -> None:
        self.failures = {key: entry for key, entry in self.failures.items() if now - entry[1] < BACKOFF_SECONDS}
