"""How often receivers and senders call the registry, so that its load does not grow with their number."""

MIN_SYNC_INTERVAL = 0.2
# A sender's heartbeat, which is sent every 0.5 s, must reach the registry within its `HEARTBEAT_TIMEOUT` of 1.5 s.
MAX_SYNC_INTERVAL = 0.8
CLUSTER_SYNC_RATE = 240  # Between the two limits, all receivers together send this many routine syncs a second.
MAX_REPORT_INTERVAL = 0.2


def compute_sync_interval(receiver_count: int) -> float:
    """Return the seconds between two syncs of a receiver whose inventory nothing in the registry is waiting for."""
    return min(max(receiver_count / CLUSTER_SYNC_RATE, MIN_SYNC_INTERVAL), MAX_SYNC_INTERVAL)


def compute_report_interval(single_sender_interval: float, partition_count: int) -> float:
    """Return the seconds between two routine reports of one sender, so that a run's senders report as often as one."""
    return max(min(single_sender_interval * partition_count, MAX_REPORT_INTERVAL), single_sender_interval)
