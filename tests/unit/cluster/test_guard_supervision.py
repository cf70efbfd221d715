"""The launch guard supervises its etcd member for as long as that runs."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from wedgeline.cluster import guard


@pytest.mark.parametrize("error", [RuntimeError("can't start new thread"), OSError("stale file handle")], ids=repr)
def test_supervision_resumes_after_an_error(monkeypatch, caplog, error):
    monkeypatch.setattr(guard, "WATCH_INTERVAL", 0)
    launch_guard, process = object.__new__(guard.LaunchGuard), Mock()
    launch_guard._maintain_member = launch_guard._wait_for_halt = launch_guard._wait_for_rollback = asyncio.Event().wait
    launch_guard._wait_for_later_reset = AsyncMock(side_effect=[error, None])  # The second call finds a reset.
    asyncio.run(launch_guard._supervise_member(process))
    assert (launch_guard._wait_for_later_reset.await_count, process.kill.call_count) == (2, 1)
    assert [record.exc_info[1] for record in caplog.records if record.name == guard.logger.name] == [error]
