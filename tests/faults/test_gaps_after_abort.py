"""A derived frame count covers the gaps that an aborted sender reports."""

import os
import signal

import wedgeline
from tests.faults import test_sender_faults
from tests.support import pause_process, wait_until


def test_frame_count_covers_the_gaps_that_are_reported_after_an_abort(cluster, monkeypatch):
    program = test_sender_faults.SENDER_PROGRAM + "    sender.report_gaps(range(1, 5), 'dropped')\n"
    monkeypatch.setattr(test_sender_faults, "SENDER_PROGRAM", program)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", processor="run")
        with test_sender_faults.start_sender(cluster) as process:
            pause_process(process.pid)
            wait_until(lambda: run.get_status().sender_count == 0)
            with run.open_sender():
                os.kill(process.pid, signal.SIGCONT)
                assert test_sender_faults.send_frame(process, 0) == "PartitionHeldError"
            process.stdin.close()
            process.wait(60)
        run.finish()
        assert run.get_status().frame_count == 5
