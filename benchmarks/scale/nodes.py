"""What the nodes of a local cluster consume, and how long a takeover stops the workers."""

import contextlib
import os
import signal
import threading
import time
from pathlib import Path

import numpy as np

from benchmarks.harness import get_cpu_seconds, get_memory_bytes, list_pids


def get_leader(cluster, role):
    return next(node for node in cluster.get_nodes() if node.role == role and node.is_leader)


def get_leader_pids(cluster):
    return {role: [get_leader(cluster, role).pid] for role in ("coordinator", "etcd")}


@contextlib.contextmanager
def reserve_cpus(cpu_count):
    """Keep this process and its later children off `cpu_count` CPUs. Yield a function that moves a process to them."""
    cpus = sorted(os.sched_getaffinity(0))

    def move_process(pid):
        for thread_id in os.listdir(f"/proc/{pid}/task") if cpu_count else ():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread_id), cpus[:cpu_count])

    os.sched_setaffinity(0, cpus[cpu_count:])
    try:
        yield move_process
    finally:
        os.sched_setaffinity(0, cpus)


def measure_resources(cluster, client, seconds, leader_pids=None):
    """The active coordinator, the etcd leader and the busiest receiver, over `seconds`."""
    pids = (leader_pids or get_leader_pids(cluster)) | {"receiver": list_pids(cluster, "receiver")}
    start_seconds = {pid: get_cpu_seconds([pid]) for role_pids in pids.values() for pid in role_pids}
    time.sleep(seconds)
    figures = {}
    for role, role_pids in pids.items():
        if role_pids:
            pool_size = cluster.config.receivers[0].buffer_pool if role == "receiver" else 0
            figures |= {
                f"{role} cores": max(get_cpu_seconds([pid]) - start_seconds[pid] for pid in role_pids) / seconds,
                f"{role} MB": (max(map(get_memory_bytes, role_pids)) - pool_size) / 1e6,
                f"{role} descriptors": max(len(os.listdir(f"/proc/{pid}/fd")) for pid in role_pids),
                f"{role} threads": max(len(list(Path(f"/proc/{pid}/task").iterdir())) for pid in role_pids),
            }
    return figures | {"etcd database MB": client.get_status().etcd_size_bytes / 1e6}


def measure_longest_pause(client, processor, seconds):
    """Claim and release for `seconds`, while another lease is held. Return the longest time between two grants."""
    held_lease = client.claim_wedge(processor, lease_duration=3)
    times = [time.monotonic()]
    while times[-1] < times[0] + seconds:
        client.claim_wedge(processor, timeout=60).release()
        times.append(time.monotonic())
        held_lease.renew()  # Raises if the lease was lost.
        time.sleep(0.01)
    held_lease.release()
    return np.diff(times).max()


def measure_takeovers(cluster, client, processor):
    """Kill the active coordinator, then pause its successor. `processor` needs two ready wedges."""
    figures = {}
    for name, signal_number in (("killed", signal.SIGKILL), ("hung", signal.SIGSTOP)):
        leader = get_leader(cluster, "coordinator").name
        threading.Timer(0.5, cluster.signal_node, (leader, signal_number)).start()
        figures[f"takeover s, coordinator {name}"] = measure_longest_pause(client, processor, 8)
        if signal_number == signal.SIGSTOP:
            cluster.signal_node(leader, signal.SIGCONT)
        else:
            cluster.start_node(leader)
    return figures
