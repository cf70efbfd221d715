"""The slots of a group are forked from one process, which has done their imports."""

import os
import signal
import time
from pathlib import Path

from wedgeline.archive.pool import SlotExit, SlotPool


def report_pids():
    yield os.getpid(), os.getppid()


def report_pid_and_wait():
    yield os.getpid()
    time.sleep(3600)


def test_slots_have_one_parent_that_ends_after_them():
    with SlotPool(report_pids) as pool:
        pool.start_slot_group(5)
        events = list(pool.iter_events())
    events.remove(SlotExit(0))
    pids, parent_pids = map(set, zip(*events, strict=True))
    assert len(pids) == 5 and len(parent_pids) == 1 and os.getpid() not in parent_pids


def test_killed_slot_ends_its_group_with_a_failure():
    with SlotPool(report_pid_and_wait) as pool:
        pool.start_slot_group(3)
        events = pool.iter_events()
        pids = [next(events) for _ in range(3)]
        os.kill(pids[1], signal.SIGKILL)
        assert list(events) == [SlotExit(1)]
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)


def test_close_of_the_pool_ends_each_slot():
    with SlotPool(report_pid_and_wait) as pool:
        pool.start_slot_group(3)
        events = pool.iter_events()
        pids = [next(events) for _ in range(3)]
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)
