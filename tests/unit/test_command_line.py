import importlib
import subprocess
import sys
from pathlib import Path

import pytest
from cyclopts import App

import wedgeline
from tests.support import run_cli
from wedgeline.cli.main import COMMANDS, create_app
from wedgeline.cluster.local import LocalCluster

INTERRUPTED_IMPORT_PROGRAM = """
import runpy, signal, sys
module_name = sys.argv.pop(1)
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(lambda event, values: (event, *values[:1]) == ("import", module_name) and signal.raise_signal(2))
runpy.run_module("wedgeline", run_name="__main__")
"""


def iter_commands():
    for name, (target, _) in COMMANDS.items():
        module_name, _, attribute = target.partition(":")
        command = getattr(importlib.import_module(f"wedgeline.cli.{module_name}"), attribute)
        if isinstance(command, App):
            yield from (f"{name} {subcommand}" for subcommand in command if not subcommand.startswith("-"))
        else:
            yield name


@pytest.mark.parametrize("command", list(iter_commands()))
def test_command_has_help_and_is_in_the_reference(command, capsys):
    create_app()([*command.split(), "--help"], exit_on_error=False)
    assert f"wedgeline {command}" in capsys.readouterr().out
    assert f"`{command}" in (Path(__file__).parents[2] / "docs/command-line.md").read_text()


@pytest.mark.parametrize("module_name", ["msgspec", "cyclopts", "numpy"])
def test_interrupt_during_an_import_prints_no_traceback(module_name):
    command = [sys.executable, "-c", INTERRUPTED_IMPORT_PROGRAM, module_name, "simulate"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr) == (130, "")


def test_package_provides_every_public_name():
    assert [getattr(wedgeline, name).__name__ for name in wedgeline.__all__] == wedgeline.__all__
    assert set(wedgeline.__all__) <= set(dir(wedgeline))
    assert not hasattr(wedgeline, "Absent")


@pytest.mark.parametrize(
    ("arguments", "expected_timeout"),
    [
        ("simulate run --frames 1", "5 s"),
        ("simulate run --frames 1 --connect-timeout 500ms", "0.5 s"),
        ("worker --processor synthetic --try run:0", "5 s"),
        ("export results run results.bin", "5 s"),
        ("export frames run frames --connect-timeout 500ms", "0.5 s"),
    ],
)
def test_command_fails_at_first_contact_with_a_stopped_cluster(tmp_path, arguments, expected_timeout):
    result = run_cli(*arguments.split(), cluster=LocalCluster.create(tmp_path), expected_status=1)
    (line,) = result.stderr.splitlines()
    assert f"the registry did not answer within {expected_timeout}" in line
