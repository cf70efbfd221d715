import signal

import wedgeline
from tests.support import wait_until


def test_status_shows_a_dead_standby_whose_etcd_member_runs(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        index = 0 if client.get_status().coordinator != "registry-0" else 1
        cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
        wait_until(lambda: f"standby coordinator of registry-{index}" in " ".join(client.get_status().problems))
        cluster.start_node(f"coordinator-{index}")
        wait_until(lambda: not client.get_status().problems)
