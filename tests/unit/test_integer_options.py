"""Options that take an integer."""

import pytest
from cyclopts import CycloptsError

from wedgeline.cli.main import create_app


def parse_arguments(*tokens):
    return create_app().parse_args(tokens, print_error=False, exit_on_error=False)[1].arguments


def iter_integer_options(app, commands=()):
    for argument in app.assemble_argument_collection() if app.default_command else ():
        if "int" in str(argument.hint):
            yield *commands, argument.name
    for name in app:
        if not name.startswith("-"):
            yield from iter_integer_options(app[name], (*commands, name))


@pytest.mark.parametrize("text", ["1.300", "1.000", "15E-1", "1.3001e3", "1e-9", "1.00000000000000000001"])
def test_fraction_is_refused_as_a_frame_count(text):
    with pytest.raises(CycloptsError, match=f"--frame-count is '{text}', expected an integer"):
        parse_arguments("run", "finish", "run", "--frame-count", text)


def test_fraction_is_refused_as_a_positional_argument():
    with pytest.raises(CycloptsError, match=r"wedge is .*, expected an integer"):
        parse_arguments("history", "run", "1.5")


def test_every_integer_option_refuses_a_fraction():
    options = list(iter_integer_options(create_app()))
    assert len(options) > 20
    for option in options:
        with pytest.raises(CycloptsError, match="expected an integer"):
            parse_arguments(*option, "1.5", *(("--gains", "gains", "--output", "out") if "calibrate" in option else ()))


@pytest.mark.parametrize("text", ["1300", "1_300", "13e2", "1.3e3", "1.300E3", "1300.0", "13000e-1"])
def test_integer_is_accepted_beside_other_values_with_a_decimal_point(text):
    arguments = parse_arguments("run", "finish", "run.1", "--frame-count", text, "--timeout", "1.5")
    assert list(arguments.values()) == ["run.1", 1300, 1.5]


def test_size_accepts_a_fraction_of_a_unit():
    arguments = parse_arguments("simulate", "run", "--frames", "1", "--frame-size", "1.5MB")
    assert arguments["frame_size"] == 1_500_000
