"""Finds and kills the processes of a slot, including those in another process group, as under `timeout` or `mpirun`."""

import contextlib
import glob
import os
import signal
import threading
from collections import defaultdict
from pathlib import Path

_listing_lock = threading.Lock()  # A listing releases the GIL for each entry, so concurrent ones are many times slower.


def list_child_pids(pid: int) -> list[int]:
    child_pids: list[int] = []
    for path in glob.glob(f"/proc/{pid}/task/*/children"):  # `Path.glob` raises if the process exits meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            child_pids += map(int, Path(path).read_text().split())
    return child_pids


def find_process_tree(root_pid: int) -> set[int]:
    """Return `root_pid`, its descendants, and the members of each session that one of them leads.

    Its session still identifies a process whose parent has exited.
    """
    session_members = defaultdict(list)
    with _listing_lock:
        names = os.listdir("/proc")
    for pid in map(int, filter(str.isdigit, names)):
        with contextlib.suppress(OSError):
            session_members[os.getsid(pid)].append(pid)
    pids, pending_pids = set(), [root_pid]
    while pending_pids:
        if (pid := pending_pids.pop()) not in pids:
            pids.add(pid)
            pending_pids += list_child_pids(pid) + session_members[pid]
    return pids


def kill_process_tree(root_pid: int) -> None:
    """Does not wait for any exit. `root_pid` must be an unreaped child.

    Each process is stopped first. One that is killed during the search would hide a child that it has just forked.
    """
    stopped_pids: set[int] = set()
    while new_pids := find_process_tree(root_pid) - stopped_pids:
        stopped_pids |= new_pids
        if not sum(_send_signal(pid, signal.SIGSTOP) for pid in new_pids):
            break  # Another user's process can fork without end.
    for pid in stopped_pids:
        _send_signal(pid, signal.SIGKILL)


def _send_signal(pid: int, signal_number: int) -> bool:
    try:
        os.kill(pid, signal_number)
    except (ProcessLookupError, PermissionError):
        return False
    return True
