"""The timeouts of the test suite itself."""

import subprocess
import sys

from tests.support import wait_until

BLOCKED_TEST = """
import pytest, threading
@pytest.fixture
def block_teardown():
    yield
    threading.Event().wait()
def test_failure(block_teardown): assert False
"""


def test_faulthandler_timeout_exceeds_every_test_timeout(request):
    """The watchdog reads frames without the GIL, so it must not run beside a test that may still pass."""
    timeouts = [marker.args[0] for item in request.session.items for marker in item.iter_markers("timeout")]
    timeouts.append(float(request.config.getini("timeout")))
    assert float(request.config.getini("faulthandler_timeout")) > max(timeouts)


def test_teardown_that_blocks_after_a_failure_prints_its_stack(request, tmp_path):
    (tmp_path / "test_blocked.py").write_text(BLOCKED_TEST)
    command = [sys.executable, "-m", "pytest", "-p", "tests.conftest", "-o", "faulthandler_timeout=5", tmp_path]
    log_path = tmp_path / "log"
    with log_path.open("w") as log, subprocess.Popen(command, cwd=request.config.rootpath, stderr=log) as process:
        try:
            wait_until(lambda: "in block_teardown" in log_path.read_text())
        finally:
            process.kill()


def test_process_that_dies_leaves_its_signal_and_its_stack(request, tmp_path):
    (tmp_path / "test_crash.py").write_text("import ctypes\ndef test_segmentation_fault(): ctypes.string_at(0)")
    command = [sys.executable, "-m", "pytest", "-p", "tests.conftest", "-n", "1", tmp_path]
    outcome = subprocess.run(command, cwd=request.config.rootpath, capture_output=True, text=True)
    assert "has died with exit status -11" in outcome.stdout and "in test_segmentation_fault" in outcome.stderr
