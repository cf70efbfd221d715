"""How a command line is split, and the TMPDIR of its program."""

import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.unit.test_program_run import create_wedge, run_script
from wedgeline.errors import InvalidRequestError
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.scratch import create_scratch_directory

PYTHON = shlex.quote(sys.executable)


@pytest.fixture(autouse=True)
def use_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(
    "arguments", ["a \\\n  -t 50", "a\\\nb", "'a\\\nb'", '"a\\\nb"', "\"'a\\\nb'\"", '"a\\\\\nb"', "\\' a \\\n b \\'"]
)
def test_line_continuation_is_split_as_by_the_shell(arguments):
    assert_split_as_by_the_shell(arguments)


@pytest.mark.parametrize("arguments", [r'"\$n"', r'"\`a\`"', r'"\\\$n"', r""""'\$n'" """])
def test_escaped_expansion_in_double_quotes_is_refused(arguments):
    with pytest.raises(InvalidRequestError, match=r"--command .* in double quotes"):
        create_command_processor(f"echo {arguments}", None, None)


@pytest.mark.parametrize("arguments", [r"'\$n \`'", r"\$n \`", r'"\\$ \n \" \\"', r"""'"\$n"'"""])
def test_escape_is_removed_as_by_the_shell(arguments):
    assert_split_as_by_the_shell(arguments)


def assert_split_as_by_the_shell(arguments):
    command = f"printf '<%s>' {arguments}"
    assert create_command_processor(command, None, None)(create_wedge()) == subprocess.check_output(
        ["sh", "-c", command]
    )


def test_tmpdir_is_short_for_any_host_name(monkeypatch, tmp_path):
    monkeypatch.setattr("socket.gethostname", lambda: "h" * 64)
    with create_scratch_directory(tmp_path) as directory:
        path = create_command_processor("printenv TMPDIR", None, directory)(create_wedge()).strip()
    assert len(path.removeprefix(bytes(tmp_path))) <= 37


@pytest.mark.timeout(120)
def test_multiprocessing_works_with_a_long_scratch_path(tmp_path):
    (directory := tmp_path / ("d" * 120)).mkdir()
    Path("manager.py").write_text(
        "import multiprocessing, os, sys\n"
        "if __name__ == '__main__':\n"
        "    print(file=open('starts', 'a'))\n"
        "    assert os.path.samefile(os.environ['TMPDIR'], sys.argv[1])\n"
        "    print(multiprocessing.Manager().list([os.environ['TMPDIR']])[0], end='')\n"
    )
    processor = create_command_processor(f"{PYTHON} manager.py {{scratch}}", None, directory)
    for expected_start_count in (2, 3):
        link = Path(processor(create_wedge()).decode())
        assert not link.parent.exists()
        assert len(Path("starts").read_text()) <= expected_start_count


@pytest.mark.timeout(30)
def test_socket_path_error_that_a_short_tmpdir_does_not_cure_is_reported():
    with pytest.raises(CommandError, match="status 1; stderr: AF_UNIX path too long"):
        run_script("echo >> starts; echo AF_UNIX path too long >&2; exit 1")
    assert Path("starts").read_text() == "\n\n"
