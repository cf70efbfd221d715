import importlib
from pathlib import Path

import pytest
from cyclopts import App

from wedgeline.cli.main import COMMANDS, create_app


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
