"""Moves a receiver onto free-threaded CPython, which doubles its rate. See journal/decisions/past-the-gil.md.

That interpreter has only the compiled packages of a receiver, in the versions of this environment. It imports all
other code from this environment, so it always runs the installed wedgeline.
"""

import importlib.metadata
import logging
import os
import platform
import subprocess
import sys
from pathlib import Path
from typing import NoReturn

import xxhash

from wedgeline.config import IS_FREE_THREADED, get_cache_directory

logger = logging.getLogger(__name__)

PYTHON_VERSION = "3.14"
COMPILED_PACKAGES = ("msgspec", "numpy", "pyroaring", "uvloop", "xxhash")
# With the value 0, a receiver stays on the interpreter that started it: for debugging, and for tests of that case.
SWITCH_VARIABLE = "WEDGELINE_FREE_THREADING"
PATH_VARIABLE = "WEDGELINE_MODULE_PATH"
# The trial starts with the same options and environment as the receiver, so that it proves that start.
INTERPRETER_OPTIONS = ("-s", "-P")
TRIAL_TIMEOUT = 120.0
TRIAL_PROGRAM = "import wedgeline.cli.receiver, wedgeline.receiver.server"


def is_replacement_needed() -> bool:
    return not IS_FREE_THREADED and os.environ.get(SWITCH_VARIABLE) != "0"


def list_requirements() -> list[str]:
    return [f"{name}=={importlib.metadata.version(name)}" for name in COMPILED_PACKAGES]


def get_prefix() -> Path:
    digest = xxhash.xxh32_hexdigest(" ".join(list_requirements()).encode())
    return get_cache_directory() / f"python-{PYTHON_VERSION}t-{platform.machine()}-{digest}"


def get_path_file(prefix: Path) -> Path:
    """The file that adds `PATH_VARIABLE` to `sys.path`. It is written last, so it marks a complete installation."""
    return prefix / f"lib/python{PYTHON_VERSION}t/site-packages/wedgeline.pth"


def describe_damage(prefix: Path) -> str | None:
    """Return why the interpreter in `prefix` cannot import the receiver, or None if it can."""
    command = [str(prefix / "bin/python"), *INTERPRETER_OPTIONS, "-c", TRIAL_PROGRAM]
    try:
        trial = subprocess.run(command, capture_output=True, env=_create_environment(), timeout=TRIAL_TIMEOUT)
    except (subprocess.TimeoutExpired, OSError) as error:
        return str(error)
    last_line = trial.stderr.decode(errors="replace").strip().rpartition("\n")[2]
    return f"exit status {trial.returncode}: {last_line:.400}" if trial.returncode else None


def replace_interpreter() -> None:
    """Start this program again, as the same process, on the free-threaded interpreter if that is installed and works.

    A damaged installation is not replaced here, because other receivers of this host may be running on it.
    """
    if not is_replacement_needed() or not get_path_file(prefix := get_prefix()).exists():
        return
    if damage := describe_damage(prefix):
        logger.warning(
            "%s is damaged, so this receiver runs at half its rate until `wedgeline cluster install-python`: %s",
            prefix,
            damage,
        )
        return
    python = str(prefix / "bin/python")
    os.execve(python, [python, *INTERPRETER_OPTIONS, *sys.orig_argv[1:]], _create_environment())


def restart_process() -> NoReturn:
    """Start this program again, as the same process and on the same interpreter. Every connection and lock ends."""
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])


def _create_environment() -> dict[str, str]:
    environment = os.environ | {PATH_VARIABLE: os.pathsep.join(sys.path)}
    # Both describe this interpreter, and would put its modules before the standard library of the other.
    for name in ("PYTHONHOME", "PYTHONPATH"):
        environment.pop(name, None)
    return environment
