"""A client that starts after a receiver has gone silent knows of that before its first request."""

import contextlib
import signal
from unittest import mock

import wedgeline
from tests.support import wait_until
from wedgeline.worker.child import JobRunner
from wedgeline.worker.slot import Slot


def test_new_client_and_the_child_of_its_slot_suspect_a_silent_receiver(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        cluster.signal_node("receiver-1", signal.SIGSTOP)
        wait_until(lambda: not client.get_status().receivers[1].is_up)
    with wedgeline.connect(cluster.worker_config_path) as client:
        lease = client.claim_wedge("processor", 60, lease_duration=600)
        child = mock.Mock()
        Slot(mock.Mock(client=client, **{"settings.prefers_archive": False}), 0, child)._send_job([lease], 0)
        runner = JobRunner(lambda _: b"result", client.registry.credential)
        with contextlib.closing(runner._records):
            runner.run_job(child.send_message.call_args.args[0])
            for records in (client.records, runner._records):
                assert records._health.is_suspected(client.registry.get_membership().receivers[1])
                assert not records._health.probe_times
        assert [frame.payload for frame in lease.iter_frames(120)] == [b"frame"]
    cluster.signal_node("receiver-1", signal.SIGCONT)
