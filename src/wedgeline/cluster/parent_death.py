"""Runs a command that the kernel kills when the thread that started it ends (`PR_SET_PDEATHSIG`).

This file is also the script that sets the signal and then executes the command. A `preexec_fn` would do the same, but
it is unsafe in a process with threads.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1


def add_parent_death_signal(command: list[str]) -> list[str]:
    """Return a command line that runs `command`, with the same pid, for no longer than the calling thread lives."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


if __name__ == "__main__":
    if ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL) != 0 or os.getppid() != int(sys.argv[1]):
        sys.exit("error: cannot bind this process to the lifetime of its parent")
    os.execvp(sys.argv[2], sys.argv[2:])
