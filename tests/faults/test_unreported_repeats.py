"""A sender that is killed between the acknowledgment of a repeat and its report."""

import signal
import subprocess
import sys

import pytest

from tests.faults import test_archive
from tests.faults.test_archive import WEDGE_SIZE
from tests.faults.test_archive_files import commit_wedges, wait_until_archived
from tests.faults.test_whole_directories import release_run

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver

SENDER_PROGRAM = f"""
import os, signal, sys, wedgeline
from wedgeline.sender.ledger import FrameLedger

sender = wedgeline.connect(sys.argv[1]).get_run("run").open_sender()
sender.send_frames(0, [b"frame"] * {WEDGE_SIZE})
sender.flush()
FrameLedger.record_acknowledgment = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
sender.send_frame(3, b"frame").result()
"""


@pytest.mark.timeout(300)
def test_unreported_repeat_in_the_session_of_the_original_is_archived_whole(cluster, client, start_archiver):
    run = client.create_run("run", "processor", WEDGE_SIZE)
    assert subprocess.call([sys.executable, "-c", SENDER_PROGRAM, cluster.config_path]) == -signal.SIGKILL
    run.finish()
    start_archiver("--release", "--keep", "hits")
    wait_until_archived(commit_wedges(client, run, hit_frames=[1]))
    assert list(run.get_discarded_frames()) == [0, 2, 4]
    release_run(client, run)
    assert [frame.number for frame in run.iter_frames(range(WEDGE_SIZE))] == [1, 3]
