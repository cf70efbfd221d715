import signal
from concurrent.futures import ThreadPoolExecutor

import wedgeline
from tests.support import get_leader_name


def test_concurrent_calls_keep_a_lease_while_the_previous_coordinator_stays_hung(cluster):
    """A search for a successor blocks on the hung node, and meanwhile the client reads no answer."""
    with wedgeline.connect(cluster.config_path) as client, ThreadPoolExecutor(8) as executor:
        run = client.create_run("run", processor="run", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        leader = get_leader_name(cluster, "coordinator")
        lease = client.claim_wedge("run", lease_duration=8)
        cluster.signal_node(leader, signal.SIGSTOP)
        statuses = [executor.submit(run.get_status) for _ in range(100)]
        while not statuses[-1].done():
            lease.renew()
        lease.commit(b"result")
        assert [event.kind for event in run.get_wedge_history(0).events] == ["granted", "committed"]
