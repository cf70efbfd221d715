"""Which changes of packages and programs a slot reports as observed digests."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.unit.test_code_identity import (
    append_line,
    create_files,  # noqa: F401
    create_shell,
    has_conflict,
    process_wedge,
    start_slot,
)
from wedgeline.worker import installed_code
from wedgeline.worker.installed_code import InstalledCode, Use
from wedgeline.worker.messages import CommandProcessor, FunctionProcessor
from wedgeline.worker.python_hook import wedgeline_module_recorder as recorder

PACKAGE_COMMAND = CommandProcessor("env PYTHONPATH=site-packages python -c 'import solver.core'")


def write_program(path, text):
    """A script that is written in the clock tick in which an attempt starts counts as its output, so this is older."""
    Path(path).write_text(text)
    Path(path).chmod(0o755)
    os.utime(path, (0, os.stat(path).st_mtime - 60))


def write_processor(statement):
    body = f"import os, subprocess\ndef process(wedge):\n    {statement}\n    return b''\n"
    Path("processor.py").write_text(body)
    return FunctionProcessor("processor:process")


@pytest.fixture(autouse=True)
def install_code(create_files, monkeypatch):  # noqa: F811
    Path("site-packages/solver").mkdir()
    for name in ("__init__.py", "core.py", "lazy.py", "libsolver.so.1"):
        Path("site-packages/solver", name).touch()
    Path("prefix/bin").mkdir(parents=True)
    Path("prefix/pyvenv.cfg").touch()
    write_program("prefix/bin/find-spots", f"#!/bin/sh\n: {os.getcwd()}/prefix/share\n")
    write_program("prefix/bin/unused", "#!/bin/sh\n")
    write_program("wrapper", "#!/bin/sh\n# unused\nsh inner.sh\n")
    Path("inner.sh").write_text("find-spots --all\n")
    monkeypatch.setenv("PATH", f"{os.getcwd()}/prefix/bin:{os.environ['PATH']}")


def list_differences(digests, other_digests):
    assert not has_conflict(digests, other_digests)
    return [name for name, digest in digests.observed.items() if other_digests.observed.get(name, digest) != digest]


@pytest.mark.parametrize("name", ["__init__.py", "core.py", "lazy.py", "libsolver.so.1"])
@pytest.mark.parametrize("is_subprocess", [False, True])
def test_other_version_of_a_package_differs(name, is_subprocess):
    settings = PACKAGE_COMMAND if is_subprocess else write_processor("import solver.core")
    _, digests = process_wedge(settings)
    append_line("site-packages/other_library.py")
    assert list_differences(digests, process_wedge(settings)[1]) == []
    append_line(f"site-packages/solver/{name}")
    assert list_differences(digests, process_wedge(settings)[1]) == ["package solver"]


def test_package_that_the_worker_has_loaded_before_the_processor_has_a_digest():
    _, digests = process_wedge(write_processor("import solver, xxhash"))
    assert {"package solver", "package xxhash"} <= digests.observed.keys()


def test_package_that_changes_under_a_running_worker_differs_for_a_subprocess():
    with start_slot(PACKAGE_COMMAND) as process:
        _, digests = process()
        append_line("site-packages/solver/core.py")
        assert list_differences(digests, process()[1]) == ["package solver"]


@pytest.mark.parametrize("is_changed", [False, True])
def test_package_in_memory_differs_only_once_a_module_of_another_version_is_loaded(is_changed):
    with start_slot(write_processor("import solver; os.path.exists('hit') and __import__('solver.lazy')")) as process:
        _, digests = process()
        if is_changed:
            append_line("site-packages/solver/lazy.py")
        assert process()[1].observed == digests.observed
        Path("hit").touch()
        assert list_differences(digests, process()[1]) == ["package solver"] * is_changed


@pytest.mark.parametrize(
    "settings",
    [
        CommandProcessor("find-spots {wedge}"),
        CommandProcessor("prefix/bin/find-spots"),
        CommandProcessor("nice find-spots"),
        CommandProcessor("./wrapper"),
        CommandProcessor('python -c \'import os; os.system("find" + "-spots")\''),
        create_shell("true; find-spots>/dev/null"),
        "subprocess.run(['find-spots'], check=True)",
        "subprocess.run('true && find-spots', shell=True, check=True)",
        "os.waitpid(os.posix_spawnp('find-spots', ['find-spots'], os.environ), 0)",
    ],
    ids=lambda value: getattr(value, "command", value),
)
def test_program_that_is_replaced_under_a_running_worker_differs(settings):
    with start_slot(write_processor(settings) if isinstance(settings, str) else settings) as process:
        _, digests = process()
        append_line("prefix/bin/unused")
        assert list_differences(digests, process()[1]) == []
        append_line("prefix/bin/find-spots")
        assert list_differences(digests, process()[1]) == ["program find-spots"]


def test_program_that_is_replaced_during_the_attempt_has_the_digest_of_neither_version():
    with start_slot(create_shell("find-spots; [ -e hit ] || echo >> $(command -v find-spots)")) as process:
        _, digests = process()
        Path("hit").touch()
        assert list_differences(digests, process()[1]) == ["program find-spots"]


def test_same_installation_in_another_directory_does_not_differ(monkeypatch):
    settings = create_shell("find-spots; PYTHONPATH=$LIBRARY python -c 'import solver'")
    monkeypatch.setenv("LIBRARY", "site-packages")
    _, digests = process_wedge(settings)
    shutil.copytree("site-packages", "other/site-packages")
    Path("other/bin").mkdir()
    write_program("other/bin/find-spots", f"#!/bin/sh\n: {os.getcwd()}/other/share\n")
    monkeypatch.setenv("LIBRARY", "other/site-packages")
    monkeypatch.setenv("PATH", f"{os.getcwd()}/other/bin:{os.environ['PATH']}")
    assert process_wedge(settings)[1].observed == digests.observed
    assert {"program find-spots", "package solver"} <= digests.observed.keys()


def test_running_program_differs_although_only_a_changed_path_finds_it():
    Path("module").mkdir()
    shutil.copy(shutil.which("sort"), "module/indexer")
    wait_for_record = 'until grep -q "program indexer" "$WEDGELINE_MODULE_REPORT"; do sleep 0.02; done'
    Path("steps").write_text(f"PATH=$PWD/module:$PATH; {wait_for_record} | indexer")
    with start_slot(CommandProcessor("sh steps")) as process:
        _, digests = process()
        append_line("module/indexer")
        assert list_differences(digests, process()[1]) == ["program indexer"]


@pytest.mark.parametrize(
    "command",
    ['"$(dirname "$0")/helper"', 'name=helper; bash -e "module/$name"', 'name=helper; bash -o pipefail "module/$name"'],
)
def test_running_shell_script_differs_although_no_word_names_it(command):
    Path("module").mkdir()
    wait_for_record = (
        'for _ in $(seq 500); do grep -q "program helper" "$WEDGELINE_MODULE_REPORT" && break; sleep 0.1; done'
    )
    write_program("module/helper", f"#!/bin/sh\ncd /\n{wait_for_record}\n")
    write_program("module/steps", f"#!/bin/sh\n{command}\n")
    with start_slot(CommandProcessor("module/steps")) as process:
        _, digests = process()
        append_line("module/helper")
        assert list_differences(digests, process()[1]) == ["program helper"]


def test_data_file_of_a_running_shell_is_not_read_whole(monkeypatch):
    Path("table.raw").write_bytes(bytes(10))
    monkeypatch.setattr(installed_code, "_read_program", None)
    command = ["sh", "-c", 'exec 3<"$1"; echo; read line', "sh", "table.raw"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        shell.stdout.readline()
        assert installed_code._find_script(shell.pid) is None


def test_running_shell_script_differs_after_its_symbolic_link_is_switched():
    wait_for_record = 'until grep -q "program current" "$WEDGELINE_MODULE_REPORT"; do sleep 0.02; done'
    for version in (1, 2):
        write_program(f"version-{version}", f"#!/bin/sh\ncd /\n{wait_for_record}\n: {version}\n")
    write_program("steps", '#!/bin/sh\nname=current; timeout 60 "./$name"\n')
    Path("current").symlink_to("version-1")
    with start_slot(CommandProcessor("./steps")) as process:
        _, digests = process()
        Path("current").unlink()
        Path("current").symlink_to("version-2")
        assert list_differences(digests, process()[1]) == ["program current"]


@pytest.mark.parametrize("first_line", ["#!/bin/sh", ""])
def test_running_script_that_the_attempt_has_written_is_not_compared(first_line):
    Path("steps").write_text(f"name=job; printf '{first_line}\\nsleep 0.5; : %s\\n' $$ > $name; sh $name")
    assert "program job" not in process_wedge(CommandProcessor("sh steps"))[1].observed


def test_script_that_the_attempt_writes_counts_only_with_the_programs_that_it_names(tmp_path):
    def run_attempt(text, writes_installed_script=False):
        code.start_attempt()
        job_path.write_text(f"{installed_path} {text}\n")
        if writes_installed_script:
            installed_path.write_text(f"#!/bin/sh\n: {text}\n")
        code.add_uses(
            [Use(0, recorder.PROGRAM_PREFIX + "job.sh", str(job_path), recorder.read_signature(str(job_path)))]
        )
        return code.list_digests()

    code, job_path, installed_path = InstalledCode(), tmp_path / "job.sh", tmp_path / "bin" / "indexer"
    installed_path.parent.mkdir()
    installed_path.write_text("#!/bin/sh\n:\n")
    installed_path.chmod(0o755)
    os.utime(installed_path, (0, 0))
    digests = run_attempt("0")
    assert digests == run_attempt("1") and recorder.PROGRAM_PREFIX + "indexer" in digests
    assert run_attempt("2", writes_installed_script=True).keys() == digests.keys()
    assert code.list_digests() != digests
