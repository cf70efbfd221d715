"""A receiver logs the exceptions of tasks whose futures nobody reads."""

import signal
import sys
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from tests.support import wait_until
from wedgeline.protocol.control import Copy, Drop, Verify
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import RecordSet, Series
from wedgeline.receiver.repair import Repairer

FAILING_RECEIVER = """
from wedgeline.__main__ import main
from wedgeline.storage.binding import RegistryBinding

def save_position(*_):
    raise OSError("injected save error")

RegistryBinding.save_position = save_position
main()
"""
RECORDS = RecordSet.create(Series(1, 1), BitMap([0]))


def test_failed_save_of_the_registry_state_is_logged(cluster):
    cluster.receiver_command = [sys.executable, "-P", "-c", FAILING_RECEIVER, "receiver", "serve"]
    cluster.signal_node("receiver-0", signal.SIGKILL)
    cluster.start()
    log_path = cluster.directory / "logs" / "receiver-0.log"
    wait_until(lambda: "save_position failed: injected save error" in log_path.read_text())


@pytest.mark.parametrize(
    ("task", "method_name"),
    [
        (Copy(1, "source", RECORDS), "_run_copy"),
        (Verify(1, RECORDS), "_run_verification"),
        (Drop(1, ["disk"], RECORDS), "_run_drop"),
    ],
)
def test_exception_of_a_replica_task_is_logged(monkeypatch, caplog, task, method_name):
    def run_task(*_):
        raise ValueError("injected task error")

    monkeypatch.setattr(Repairer, method_name, run_task)
    Repairer(SimpleNamespace(credential=None), None, print).start_task(task, Position())
    wait_until(lambda: "run_task failed: injected task error" in caplog.messages)
