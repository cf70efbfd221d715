"""A destructor that closes a sender while the interpreter exits."""

import secrets
import subprocess
import sys

import pytest

PROGRAM = """
import sys, wedgeline
class Acquisition:
    def __del__(self):
        self.sender.close()
        print("closed")
acquisition = Acquisition()
acquisition.sender = wedgeline.connect(sys.argv[1]).create_run(sys.argv[2], None).open_sender()
acquisition.sender.send_frame(0, b"frame")
"""


@pytest.mark.timeout(120)
@pytest.mark.parametrize("is_closed", [False, True])
def test_close_during_finalization_does_not_block(shared_cluster, is_closed):
    program = PROGRAM + "acquisition.sender.close()" * is_closed
    command = [sys.executable, "-c", program, shared_cluster.config_path, secrets.token_hex(8)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    assert ("closed" in process.stdout, "close the sender earlier" in process.stderr) == (is_closed, not is_closed)
