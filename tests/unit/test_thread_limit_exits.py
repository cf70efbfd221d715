"""At the limit of threads, a worker or a coordinator goes on, and a command that cannot go on names the limit."""

import asyncio
import contextlib
import errno
import subprocess
import sys
import threading
from unittest import mock

import pytest

from wedgeline import thread_limit
from wedgeline.client.commits import Commit
from wedgeline.worker import attempt, child, process
from wedgeline.worker.slot import Slot

LIMIT_ERROR = RuntimeError("can't start new thread")


def test_command_names_the_limit_without_a_traceback():
    """No address space has room for this stack, so the error is Python's own."""
    script = (
        "import threading; from wedgeline.cli import main; threading.stack_size(1 << 60); "
        "main.create_app = lambda: lambda **_: threading.Thread().start(); main.main()"
    )
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, f"error: {thread_limit.THREAD_LIMIT_REASON}\n")


def test_slot_commits_on_its_own_thread():
    slot = Slot(mock.Mock(), 0, mock.Mock())
    slot._commit_outputs, slot._log_warnings = mock.Mock(), mock.Mock()
    outputs = {mock.Mock(): mock.Mock(result=b"1", is_interruptible=False)}
    with mock.patch.object(threading.Thread, "start", side_effect=LIMIT_ERROR):
        slot._start_commits(outputs, 0)
    slot._commit_outputs.assert_called_once_with(outputs, mock.ANY, 0, 0.0)


def test_result_whose_upload_gets_no_thread_fails_only_its_attempt(monkeypatch):
    monkeypatch.setattr(attempt, "commit_results", mock.Mock(side_effect=LIMIT_ERROR))
    commit = Commit(mock.Mock(), mock.Mock())
    attempt.LeaseKeeper(mock.Mock())._commit_through_outages({mock.Mock(): commit})
    assert str(commit.error) == thread_limit.THREAD_LIMIT_REASON


def test_attempt_that_gets_no_thread_names_the_limit():
    assert child.describe_failure(LIMIT_ERROR).reason == thread_limit.THREAD_LIMIT_REASON


def test_slot_whose_new_child_gets_no_thread_tries_again():
    context, new_child = mock.Mock(), mock.Mock(**{"receive_fingerprint.side_effect": LIMIT_ERROR})
    context.start_child.return_value = new_child
    assert not Slot(context, 0, mock.Mock(**{"is_alive.return_value": False}))._ensure_child()
    new_child.close.assert_called_once()


def test_child_that_cannot_be_forked_names_the_limit(monkeypatch):
    for name in ("_fork_child", "_spawn_child"):
        monkeypatch.setattr(process, name, mock.Mock(side_effect=BlockingIOError(errno.EAGAIN, "")))
    with pytest.raises(OSError, match="ulimit -u"), contextlib.ExitStack() as resources:
        process.ChildProcess._start_process(mock.Mock(), mock.Mock(), resources)


def test_periodic_check_is_started_again_only_after_the_limit(monkeypatch):
    monkeypatch.setattr(thread_limit, "RETRY_DELAY", 0)
    check = mock.AsyncMock(side_effect=[LIMIT_ERROR, LIMIT_ERROR, RuntimeError("other")])
    with pytest.raises(RuntimeError, match="other"):
        asyncio.run(thread_limit.retry_at_thread_limit(check))
