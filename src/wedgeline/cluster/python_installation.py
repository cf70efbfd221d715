"""Installs the receivers' free-threaded CPython from conda-forge into the user's cache. Nothing here needs root."""

import asyncio
import logging
import os
import shutil
import subprocess
import sys
from pathlib import Path

from wedgeline.cluster.files import lock_file, write_file
from wedgeline.errors import ConfigurationError
from wedgeline.receiver import interpreter

logger = logging.getLogger(__name__)

STEP_TIMEOUT = 120.0


def ensure_python() -> None:
    """Try the installation once. A receiver is correct without it, and no later start must wait for a download."""
    if not interpreter.is_replacement_needed():
        return
    prefix = interpreter.get_prefix()
    failure_path = prefix.with_name(f"{prefix.name}.failure")
    with lock_file(prefix.with_name("python-trial.lock")):
        if not interpreter.get_path_file(prefix).exists() and not failure_path.exists():
            try:
                install_python()
            except ConfigurationError as error:
                write_file(failure_path, f"{error}\n")
                logger.warning("receivers run at half their rate until `wedgeline cluster install-python`: %s", error)


def install_python() -> Path:
    """Return the directory of the installation, and replace a damaged one. Safe to call from several processes."""
    prefix = interpreter.get_prefix()
    with lock_file(prefix.with_name("python.lock")):
        if not (path_file := interpreter.get_path_file(prefix)).exists() or interpreter.describe_damage(prefix):
            logger.warning("installing free-threaded Python for the receivers into %s", prefix)
            path_file.unlink(missing_ok=True)
            shutil.rmtree(prefix, ignore_errors=True)
            _run_step(sys.executable, "-m", __name__, prefix)
            pip_options = ["--only-binary", ":all:", "--no-deps", *interpreter.list_requirements()]
            _run_step(prefix / "bin/python", "-I", "-m", "pip", "install", *pip_options)
            trial = f"import sys, {', '.join(interpreter.COMPILED_PACKAGES)}; assert not sys._is_gil_enabled()"
            _run_step(prefix / "bin/python", "-I", "-c", trial)
            os.sync()
            # Its own packages come first, because PYTHONPATH may name builds for the other interpreter.
            other_paths = f"filter(None, os.environ.get({interpreter.PATH_VARIABLE!r}, '').split(os.pathsep))"
            write_file(
                path_file, f"import os, sys; sys.path[:] = [{str(path_file.parent)!a}, *sys.path, *{other_paths}]\n"
            )
    return prefix


def _run_step(*command: str | Path) -> None:
    try:
        subprocess.run(command, check=True, capture_output=True, text=True, errors="replace", timeout=STEP_TIMEOUT)
    except subprocess.CalledProcessError as error:
        raise ConfigurationError(f"cannot install free-threaded Python: {error.stderr.strip()[-400:]}") from None
    except (subprocess.TimeoutExpired, OSError) as error:
        raise ConfigurationError(f"cannot install free-threaded Python: {error}") from None


async def _create_environment(prefix: str) -> None:
    import rattler  # Only this process, which has a timeout, loads it.

    specifications = [f"python-freethreading {interpreter.PYTHON_VERSION}.*", "pip"]
    records = await rattler.solve(["conda-forge"], specifications, virtual_packages=rattler.VirtualPackage.detect())
    await rattler.install(records, prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_create_environment(sys.argv[1]))
    os._exit(0)  # The threads of rattler can abort the interpreter's shutdown.
