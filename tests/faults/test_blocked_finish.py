import signal

import pytest

import wedgeline
from tests.support import wait_until
from wedgeline.protocol.control import OpenSession, SessionOpened


def test_finish_that_waits_for_dead_receivers_gives_the_remedy_of_the_status(cluster, monkeypatch):
    monkeypatch.setattr("wedgeline.client.run.DIAGNOSIS_TIMEOUT", 60)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor")
        # A session without a sender process, as after a crash.
        client.registry.call(OpenSession("key", run.info.run_id, wedgeline.Partition(), None), SessionOpened)
        for name in ("receiver-1", "receiver-2"):
            cluster.signal_node(name, signal.SIGKILL)
        wait_until(lambda: run.get_status().sealing_receivers)
        with pytest.raises(wedgeline.UnavailableError, match=r"receiver-1, receiver-2.*drain NAME --dead") as caught:
            run.finish(timeout=1)
        assert "registry nodes" not in str(caught.value)
        for name in ("receiver-1", "receiver-2"):
            client.drain_receiver(name, is_dead=True)
        run.finish()
