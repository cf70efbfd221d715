"""The files that a command line reads and writes: those in the digest, and a standard output that must be a file."""

import shlex
import subprocess
import sys
from pathlib import Path
from unittest import mock

import pytest

from tests.unit.test_program_run import create_wedge, run_script
from wedgeline.errors import InvalidRequestError
from wedgeline.worker import python_source, slot
from wedgeline.worker.code_files import CodeFiles
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.scratch import create_scratch_directory

PYTHON = shlex.quote(sys.executable)
FILES = {
    "index": "#!/usr/bin/env dials.python\nimport thresholds\n",
    "step": "import thresholds\n",
    "thresholds.py": "",
    "pipeline/main.py": "import helper\n",
    "pipeline/helper.py": "",
    "pipeline/inner/refine.sh": "",
    "application/__main__.py": "import helper\n",
    "application/helper.py": "",
    "base.cell": "",
    "lyso.cell": "",
    "beam time/detector.geom": "",
    "beam time/refine": "",
}
PIPELINE_FILES = {"pipeline/main.py", "pipeline/helper.py"}


@pytest.fixture(autouse=True)
def create_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    for name, text in FILES.items():
        Path(name).parent.mkdir(parents=True, exist_ok=True)
        Path(name).write_text(text)


def load_files(script, run_name=None):
    code_files = CodeFiles()
    code_files.add_command(["sh", "-c", script], run_name)
    return code_files


@pytest.mark.parametrize(
    ("script", "expected_names"),
    [
        ("./index", {"index", "thresholds.py"}),
        ("python3 step", {"step", "thresholds.py"}),
        ("cd pipeline && python main.py", PIPELINE_FILES),
        ("cd pipeline && python -m main", PIPELINE_FILES),
        ("cd pipeline && python -Bum main", PIPELINE_FILES),
        ("python3 -u -B step", {"step", "thresholds.py"}),
        ("bash -euo pipefail step", {"step", "thresholds.py"}),
        ("python3 - step", set()),
        ("python3 -X utf8 -Wignore step", {"step", "thresholds.py"}),
        ("true\nA=1 srun -n 1 /usr/bin/python3 -u 'beam time/refine'", {"beam time/refine"}),
        ("cd pipeline && csh -f ../step", {"step", "thresholds.py"}),
        ("Rscript --vanilla step", {"step", "thresholds.py"}),
        ("/usr/bin/env bash -e step", {"step", "thresholds.py"}),
        ("env -C 'beam time' bash -e refine", {"beam time/refine"}),
        ("program /usr/bin/env bash -e step", set()),
        ("step --version", set()),
        ("bash -ec step", set()),
        ("program --backend python --log step", set()),
        ("program --backend=python -v step", set()),
        ("program python -u step", set()),
        ("python3 -m program -v step", set()),
        ("program -sm thresholds", set()),
        ("python application", {"application/__main__.py", "application/helper.py"}),
        ("cd application && python -u .", {"application/__main__.py", "application/helper.py"}),
        ("ls application", set()),
        ("indexer @base.cell", {"base.cell"}),
        ("indexer --cells=base.cell,lyso.cell", {"base.cell", "lyso.cell"}),
        ("cp base.cell lyso.cell; indexer @lyso.cell", {"base.cell"}),
        ("env --chdir=pipeline python main.py", PIPELINE_FILES),
        ("cd pipeline; cd inner; sh refine.sh", {"pipeline/inner/refine.sh"}),
        ("python $HOME/pipeline/main.py; cat ~/base.cell", PIPELINE_FILES | {"base.cell"}),
        ("cp base.cell lyso.cell && cat lyso.cell", {"base.cell"}),
        ("cp base.cell 'lyso.cell' 2>/dev/null; cat lyso.cell", {"base.cell"}),
        ("sed s/a/b/ base.cell >lyso.cell; cat ./lyso.cell", {"base.cell"}),
        ("cd {scratch} && cp ~/lyso.cell lyso.cell", {"lyso.cell"}),
        ("cp -t {scratch} lyso.cell", {"lyso.cell"}),
        ("pipeline/inner/refine.sh step", {"pipeline/inner/refine.sh"}),
        ("cp lyso.cell {scratch}/a.cell\ncat base.cell", {"base.cell", "lyso.cell"}),
        ("indexamajig --geometry='beam time/detector.geom'", {"beam time/detector.geom"}),
        ('indexamajig -g "$HOME/beam time/detector.geom";true', {"beam time/detector.geom"}),
        (r"indexamajig -gbeam\ time/detector.geom -pbase.cell", {"beam time/detector.geom", "base.cell"}),
        ("cd 'beam time' && python refine", {"beam time/refine"}),
        ("env '--chdir=beam time' sh -c 'cat detector.geom'", {"beam time/detector.geom"}),
        ("cat base.cell # Don't fail.", {"base.cell"}),
        ("cat base.cell > 'beam time/detector.geom'", {"base.cell"}),
        ('cp base.cell "beam time"/detector.geom; cat "beam time/detector.geom"', {"base.cell"}),
        ("sh -c 'cat base.cell > lyso.cell'; echo 'done'", {"base.cell"}),
    ],
)
def test_digest_covers_the_files_that_a_command_reads(script, expected_names):
    names = set()
    for name, text in FILES.items():
        digest = load_files(script).compute_digest()
        Path(name).write_text(f"{text}# edited\n")
        names |= {name} if load_files(script).compute_digest() != digest else set()
    assert names == expected_names


@pytest.mark.parametrize("script", [f"{PYTHON} -V", "/bin/cat step", "bash -e /usr/bin/ldd"])
def test_digest_omits_python_and_system_programs(script):
    assert load_files(script).compute_digest() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The scan of the command line misses the file")
@pytest.mark.timeout(60)
@pytest.mark.parametrize(
    ("script", "name"),
    [
        ("program *.phil", "index.phil"),
        ("python3 -c 'import thresholds'", "thresholds.py"),
        ("julia --sysimage image.so step", "step"),
        ("conda run bash -e step", "step"),
    ],
)
def test_digest_covers_a_file_that_a_command_names_indirectly(script, name):
    Path(name).write_text("# original\n")
    digest = load_files(script).compute_digest()
    Path(name).write_text("# edited\n")
    assert load_files(script).compute_digest() != digest


def test_digest_covers_a_script_after_interpreter_options_without_a_shell():
    code_files = CodeFiles()
    code_files.add_command(["python3", "-X", "utf8", "step"])
    assert code_files.count_files() == 2


@pytest.mark.parametrize(
    ("script", "name"),
    [("cat new.geom", "new.geom"), ("cd new && sh step", "new/step"), ("./index", "thresholds.py")],
)
def test_file_that_appears_after_the_scan_is_reported(script, name):
    Path(name).unlink(missing_ok=True)
    code_files = load_files(f"{script} --log progress.log > output.geom")
    assert not code_files.find_new_files()
    for path in map(Path, [name, "progress.log", "output.geom"]):
        path.parent.mkdir(exist_ok=True)
        path.touch()
    assert list(code_files.find_new_files()) == [Path.cwd() / name]


@pytest.mark.parametrize(
    ("script", "python_path", "statement"),
    [
        ("python bin/run.py", "", "sys.path.insert(0, 'pipeline')"),
        ("python bin/run.py", "", "sys.path.append(os.path.join(os.path.dirname(__file__), '..', 'pipeline'))"),
        ("python bin/run.py", "", "ROOT = Path(__file__).parents[1] / 'pipeline'; sys.path += [str(ROOT)]"),
        ("python bin/run.py", "", "site.addsitedir(os.path.expanduser('~/pipeline'))"),
        ("python bin/run.py", "", "ROOT = dirname(dirname(abspath(__file__))); sys.path[:0] = [f'{ROOT}/pipeline']"),
        ("python bin/run.py", "", "sys.path = [os.getcwd() + '/pipeline'] + sys.path"),
        (
            "python bin/run.py",
            "",
            "sys.path.insert(0, str(Path(__file__).resolve().parent.parent.joinpath('pipeline')))",
        ),
        ("python bin/run.py", "/usr/lib:pipeline", ""),
        ("PYTHONPATH=$HOME/pipeline:$PYTHONPATH python bin/run.py", "", ""),
        ("cd bin; PYTHONPATH=../pipeline python run.py", "", ""),
        ("python -m main", "pipeline", ""),
    ],
)
def test_digest_covers_imports_from_an_added_search_directory(monkeypatch, script, python_path, statement):
    monkeypatch.setenv("PYTHONPATH", python_path)
    Path("bin").mkdir()
    Path("bin/run.py").write_text(f"{statement}\nimport main\n")
    digest = load_files(script).compute_digest()
    Path("pipeline/helper.py").write_text("# edited")
    assert load_files(script).compute_digest() != digest


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, reason="only constant expressions of `sys.path` are evaluated")
def test_digest_covers_imports_from_a_computed_search_directory(monkeypatch):
    monkeypatch.setenv("LIBRARY", "pipeline")
    Path("run.py").write_text("sys.path.insert(0, os.environ['LIBRARY'])\nimport helper\n")
    digest = load_files("python run.py").compute_digest()
    Path("pipeline/helper.py").write_text("# edited")
    assert load_files("python run.py").compute_digest() != digest


@pytest.mark.timeout(60)
@pytest.mark.xfail(
    strict=True, reason="without an input file, the run's digest counts each named file that has appeared"
)
def test_output_of_some_executions_does_not_change_the_file_count():
    code_files = load_files("refine --output refined.cell")
    file_count = code_files.count_files()
    Path("refined.cell").touch()
    assert code_files.count_files() == file_count


@pytest.mark.parametrize("directory", ["../software", "environment/site-packages"])
def test_digest_omits_installed_packages_on_the_search_path(monkeypatch, directory):
    monkeypatch.chdir("pipeline")
    monkeypatch.setenv("PYTHONPATH", directory)
    Path(directory).mkdir(parents=True)
    Path(directory, "library.py").touch()
    Path("inner/run.py").write_text("import library")
    digest = load_files("python inner/run.py").compute_digest()
    Path(directory, "library.py").write_text("# another build")
    assert load_files("python inner/run.py").compute_digest() == digest


@pytest.mark.parametrize(
    "script",
    [
        "env PYTHONPATH=pipeline python run.py",
        "python prepare.py && python append.py",
        "python branch.py",
    ],
)
def test_digest_covers_an_imported_module_that_another_search_directory_also_has(monkeypatch, script):
    monkeypatch.setenv("PYTHONPATH", "stable" if script.startswith("env") else "")
    Path("stable").mkdir()
    Path("stable/helper.py").touch()
    Path("run.py").write_text("import helper")
    Path("prepare.py").write_text("sys.path.append('stable')\nimport json")
    Path("append.py").write_text("sys.path.append('pipeline')\nimport helper")
    Path("branch.py").write_text(
        "if is_test: sys.path.insert(0, 'pipeline')\nelse: sys.path.insert(0, 'stable')\nimport helper"
    )
    digest = load_files(script).compute_digest()
    Path("pipeline/helper.py").write_text("# edited")
    assert load_files(script).compute_digest() != digest


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only base names with a code suffix count as missing")
@pytest.mark.parametrize(
    "script", ["cp -u pipeline/inner/refine.sh . && sh refine.sh", "tar xf release.tar; ./indexer base.cell"]
)
def test_staged_copy_counts_as_a_missing_file(script):
    assert load_files(script).has_missing_files()


@pytest.mark.timeout(60)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dry run always restarts the child, which scans again")
def test_dry_run_does_not_add_an_output_to_the_digest(monkeypatch):
    script = "refine base.cell refined.geom"
    code_files = load_files(script)
    digests = [code_files.compute_digest()]
    child = mock.Mock(has_missing_files=code_files.has_missing_files())
    child.kill.side_effect = lambda: digests.append(load_files(script).compute_digest())
    context = mock.Mock(fingerprint=script)
    context.stopping.is_set.return_value = False
    monkeypatch.setattr(slot, "Attempt", mock.Mock())
    monkeypatch.setattr(slot.Slot, "_run_processor", lambda *_: Path("refined.geom").write_text("output"))
    slot.Slot(context, 0, child)._execute_dry_run(mock.Mock(reason=repr(script)))
    assert digests[-1] == digests[0]


SHADOWED_COPY_MARKS = [
    pytest.mark.timeout(60),
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="every copy on a search path is hashed"),
]


@pytest.mark.parametrize(
    ("python_path", "statement", "is_imported"),
    [
        ("", "sys.path.insert(0, os.path.dirname(__file__))", False),
        ("", "sys.path.insert(0, os.environ['LIBRARY']); print('pipeline')", False),
        pytest.param("", "sys.path.append('pipeline')", False, marks=SHADOWED_COPY_MARKS),
        pytest.param("pipeline", "", False, marks=SHADOWED_COPY_MARKS),
        ("", "sys.path.insert(0, os.path.dirname(os.path.dirname(__file__)))", True),
    ],
)
def test_digest_covers_a_copy_of_a_module_only_if_it_is_imported(monkeypatch, python_path, statement, is_imported):
    monkeypatch.setenv("PYTHONPATH", python_path)
    Path("pipeline/inner/run.py").write_text(f"{statement}\nimport helper\n")
    Path("pipeline/inner/helper.py").touch()
    digest = load_files("python pipeline/inner/run.py").compute_digest()
    Path("pipeline/helper.py").write_text("# edited")
    assert (load_files("python pipeline/inner/run.py").compute_digest() != digest) == is_imported


@pytest.mark.parametrize("script", ["python ~/project/bin/run.py", "python -m main"])
def test_digest_of_absolute_paths_is_independent_of_the_working_directory(monkeypatch, tmp_path, script):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "pipeline"))
    Path("project/bin").mkdir(parents=True)
    Path("project/bin/run.py").write_text("import main")
    digest = load_files(script).compute_digest()
    monkeypatch.chdir("project/bin")
    assert load_files(script).compute_digest() == digest


def test_digest_of_a_module_is_independent_of_a_symbolic_link_on_the_search_path(monkeypatch, tmp_path):
    Path("current").symlink_to("pipeline")
    digests = set()
    for name in ("pipeline", "current"):
        monkeypatch.setenv("PYTHONPATH", str(tmp_path / name))
        monkeypatch.syspath_prepend(tmp_path / name)
        code_files = CodeFiles()
        code_files.add_module("main")
        digests.add(code_files.compute_digest())
    assert len(digests) == 1


def test_digest_changes_if_two_files_swap_their_contents():
    digests = set()
    for base_text, lyso_text in [("first", "second"), ("second", "first")]:
        Path("base.cell").write_text(base_text)
        Path("lyso.cell").write_text(lyso_text)
        digests.add(load_files("cat base.cell lyso.cell").compute_digest())
    assert len(digests) == 2


@pytest.mark.parametrize(
    ("script", "run_name", "expected_names"),
    [
        ("./index {run}.cell base.cell", "lyso", {"lyso.cell"}),
        ("cd {run} && python main.py", "pipeline", PIPELINE_FILES),
        ("cp base.cell {run}.cell; cat {run}.cell", "lyso", set()),
    ],
)
def test_digest_of_a_run_covers_only_its_own_files(script, run_name, expected_names):
    names = set()
    for name, text in FILES.items():
        digest = load_files(script, run_name).compute_digest()
        Path(name).write_text(f"{text}# edited\n")
        names |= {name} if load_files(script, run_name).compute_digest() != digest else set()
    assert names == expected_names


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


@pytest.mark.parametrize("statement", ["__all__ = ['helper']", "__all__: list = ['helper']", "__all__ += ('helper',)"])
def test_digest_covers_the_modules_of_a_wildcard_import(statement):
    Path("run.py").write_text("from pipeline import *")
    Path("pipeline/__init__.py").write_text(statement)
    digest = load_files("python run.py").compute_digest()
    Path("pipeline/main.py").write_text("# edited")
    assert load_files("python run.py").compute_digest() == digest
    Path("pipeline/helper.py").write_text("# edited")
    assert load_files("python run.py").compute_digest() != digest


@pytest.mark.parametrize("name", ["run.py", "run"])
@pytest.mark.parametrize(
    "source",
    [
        "import os, other as alias  # (",
        "def main[T]():\n    import os, \\\n        other",
        "from other import (\n    first,  # A comment.\n    second,\n)",
        "try: import other\nexcept ImportError: pass",
        "ROOT = Path(__file__).parent\nsys.path.insert(\n    0, str(ROOT / 'library')\n)\nimport other",
    ],
)
def test_digest_covers_the_imports_of_a_script_with_the_syntax_of_another_python(name, source):
    Path(name).write_text(f"#!/usr/bin/env python\n{source}\nprint 'Python 2'\n")
    (module_path := Path("library/other.py" if "library" in source else "other.py")).parent.mkdir(exist_ok=True)
    module_path.write_text("")
    digest = load_files(f"python {name}").compute_digest()
    module_path.write_text("# edited")
    assert load_files(f"python {name}").compute_digest() != digest


@pytest.mark.parametrize(
    "source",
    [
        "try:\n    import a\nexcept ImportError:\n    import b\nelse:\n    import c\nimport d",
        "if x:\n    import a\nelif y:\n    import b\nelse:\n    import c\nif x:\n    import d",
        "def main(\n    x,\n):\n# A comment.\n\n    import a\nif x: import b\ntry: import c\nfinally: pass\nimport d",
    ],
)
def test_digest_is_independent_of_the_syntax_that_the_worker_supports(source, monkeypatch):
    for name in "abcd":
        Path(f"{name}.py").write_text(f"# {name}")
    Path("run.py").write_text(f"{source}\nnew_syntax\n")
    expected_digest = load_files("python run.py").compute_digest()
    parse = python_source._parse_module
    monkeypatch.setattr(python_source, "_parse_module", lambda text: None if b"new_syntax" in text else parse(text))
    assert load_files("python run.py").compute_digest() == expected_digest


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
