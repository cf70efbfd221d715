"""Which edits change the digests that a slot reports. Each slot is a fork, because it changes the import system."""

import contextlib
import multiprocessing
import os
import py_compile
import re
import shlex
import shutil
import sys
import textwrap
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

from tests.unit.test_program_run import create_wedge
from wedgeline.config import Credential, Role
from wedgeline.errors import WedgelineError
from wedgeline.worker import inotify
from wedgeline.worker.child import load_processor
from wedgeline.worker.code_identity import CodeTracker
from wedgeline.worker.file_digests import ChangedCodeError, StaleCodeError
from wedgeline.worker.messages import CommandProcessor, FunctionProcessor, Setup

FILES = {
    "beam/__init__.py": "",
    "beam/__main__.py": "from . import cell\n",
    "beam/indexer.py": "import json, cutoffs\ndef process(wedge):\n    from . import cell\n    return b''\n",
    "beam/cell.py": "",
    "beam/unused.py": "",
    "cutoffs.py": "",
    "step": "import cutoffs\n",
    "computed.py": "import os, sys\nsys.path.insert(0, os.environ['LIBRARY'])\nimport helper\n",
    "shadowing.py": "import sys\nsys.path.append('pipeline')\nimport cutoffs\n",
    "pipeline/main.py": "import helper\n",
    "pipeline/helper.py": "",
    "pipeline/cutoffs.py": "",
    "pipeline/refine.sh": "",
    "site-packages/library.py": "def process(wedge):\n    import other_library\n    return b''\n",
    "site-packages/other_library.py": "",
    "wrapper": "#!/bin/sh\n",
    "run.cell": "",
    "stills.phil": "",
    "settings.json": "",
    "progress.log": "",
    "beam time/mask.h5": "",
    "beam time/detector.geom": "",
}
PIPELINE_FILES = {"pipeline/main.py", "pipeline/helper.py"}
INDEXER_FILES = {"beam/__init__.py", "beam/indexer.py", "beam/cell.py", "cutoffs.py"}

slot_state = {}


@pytest.fixture(autouse=True)
def create_files(tmp_path, monkeypatch):
    for name, text in FILES.items():
        (path := tmp_path / "code" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    (tmp_path / "code/wrapper").chmod(0o755)
    (tmp_path / "scratch").mkdir()
    monkeypatch.chdir(tmp_path / "code")
    monkeypatch.syspath_prepend(tmp_path / "code/site-packages")
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}:{os.environ['PATH']}")
    monkeypatch.setenv("LIBRARY", "pipeline")
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)


def load_slot(settings):
    directory = Path("../scratch").resolve()
    tracker = CodeTracker(settings, directory)
    processor, _ = load_processor(Setup(settings, Credential(Role.WORKER, bytes(32)), bytes(directory), 0, True))
    tracker.finish_import()
    slot_state.update(tracker=tracker, processor=processor)


class Digests(dict):
    """The digests that refuse a result. Those that only mark the run are in `observed`."""

    def __init__(self, digests, tracker):
        super().__init__(digests)
        self.observed = tracker.observed_digests


def run_attempt(run_name):
    result, digests = slot_state["tracker"].track_attempt(run_name, lambda: slot_state["processor"](create_wedge()))
    return result, Digests({name: code.digest for name, code in digests.items()}, slot_state["tracker"])


@contextlib.contextmanager
def start_slot(settings):
    """Yield a function that processes a wedge, and returns the result and the digests."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        executor.submit(load_slot, settings).result()
        yield lambda run_name="run": executor.submit(run_attempt, run_name).result()


def process_wedge(settings):
    with start_slot(settings) as process:
        return process()


def create_shell(script):
    return CommandProcessor(shlex.join(["sh", "-c", script]))


def append_line(name):
    with open(name, "a") as file:
        file.write("# edited\n")


def has_conflict(digests, other_digests):
    return any(other_digests.get(name, digest) != digest for name, digest in digests.items())


@pytest.mark.parametrize(
    ("settings", "expected_names"),
    [
        (FunctionProcessor("beam.indexer:process"), INDEXER_FILES),
        (FunctionProcessor("library:process"), {"site-packages/library.py"}),
        (CommandProcessor("python -m beam"), {"beam/__init__.py", "beam/__main__.py", "beam/cell.py"}),
        (CommandProcessor("python -c 'import cutoffs'"), {"cutoffs.py"}),
        (CommandProcessor("env -C 'beam time' true mask.h5"), {"beam time/mask.h5"}),
        (create_shell("cp -r pipeline {scratch}/copy; cd {scratch}/copy; python -m main"), PIPELINE_FILES),
        (CommandProcessor("python computed.py"), {"computed.py", "pipeline/helper.py"}),
        (CommandProcessor("python shadowing.py"), {"shadowing.py", "cutoffs.py"}),
        (CommandProcessor("env PYTHONPATH=pipeline:site-packages python -c 'import main, library'"), PIPELINE_FILES),
        (CommandProcessor("true --sysimage image.so step --settings=settings.json"), {"step", "settings.json"}),
        (
            CommandProcessor("./wrapper @{run}.cell '-gbeam time/detector.geom'"),
            {"wrapper", "run.cell", "beam time/detector.geom"},
        ),
        (
            CommandProcessor("true", dependencies=("beam time", "{run}.cell")),
            {"beam time/detector.geom", "beam time/mask.h5", "run.cell"},
        ),
        (create_shell("nice python -X utf8 step"), {"step", "cutoffs.py"}),
        (create_shell("cd pipeline && python -m main && sh refine.sh"), PIPELINE_FILES | {"pipeline/refine.sh"}),
        (create_shell("./wrapper --files=stills.phil,run.cell>>progress.log"), {"wrapper", "stills.phil", "run.cell"}),
        (create_shell('cat *.phil "$PWD/beam time/detector.geom";true'), {"stills.phil", "beam time/detector.geom"}),
        (create_shell("cp run.cell {scratch}/stills.phil; date > {wedge}.geom"), {"run.cell"}),
    ],
    ids=lambda value: getattr(value, "command", None) or getattr(value, "target", ""),
)
def test_edit_conflicts_only_if_the_processor_uses_the_file(monkeypatch, settings, expected_names):
    monkeypatch.setenv("PWD", os.getcwd())
    _, digests = process_wedge(settings)
    for name in FILES.keys() - expected_names:
        append_line(name)
    assert process_wedge(settings)[1] == digests
    for name in expected_names:
        append_line(name)
        assert has_conflict(digests, digests := process_wedge(settings)[1]), name


def test_installed_programs_have_no_digest():
    _, digests = process_wedge(CommandProcessor(f"/usr/bin/env {shlex.quote(sys.executable)} -m json.tool --help"))
    assert not any(digests.values())


@pytest.mark.parametrize("name", ["copy", "copy [*?]"])
def test_copy_in_another_directory_has_the_same_digests(tmp_path, monkeypatch, name):
    def list_digests():
        return process_wedge(CommandProcessor("python computed.py", dependencies=(os.path.abspath("beam"),)))[1]

    digests = list_digests()
    monkeypatch.chdir(shutil.copytree(Path.cwd(), tmp_path / name))
    assert list_digests() == digests


@pytest.mark.parametrize(
    "settings",
    [
        CommandProcessor("true new.txt"),
        create_shell("true new.geom"),
        CommandProcessor("true", dependencies=("new.txt",)),
    ],
)
def test_absence_of_a_named_file_is_a_digest(settings):
    with start_slot(settings) as process:
        _, digests = process()
        Path("new.txt").touch()
        Path("new.geom").touch()
        assert has_conflict(digests, process()[1])


@pytest.mark.parametrize(
    ("script", "name"),
    [
        ("echo > refined.geom", "file refined.geom"),
        ("rm run.cell", "file run.cell"),
        ("cp -p run.cell saved; echo edited > run.cell; cp -p saved run.cell", "file run.cell"),
    ],
    ids=["created", "removed", "reverted"],
)
def test_change_during_the_attempt_fails_it(script, name):
    with pytest.raises(ChangedCodeError, match=f"the {name} has changed.*below {{scratch}}"):
        process_wedge(create_shell(script))


@pytest.mark.parametrize("name", ["settings.json", "progress.txt"])
def test_argument_that_is_written_during_the_attempt_fails_it(name):
    with pytest.raises(ChangedCodeError, match=f"the file {name} has changed"):
        process_wedge(CommandProcessor(f"touch {name}"))


@pytest.mark.parametrize(
    "command",
    [
        "touch {wedge}.txt {scratch}/progress.txt",
        "sh -c 'touch progress.txt'",
        "sh -c 'date >> progress.txt'",
        "touch progress.log program.pid program.err",
    ],
)
def test_output_of_a_wedge_or_inside_a_shell_script_or_with_the_suffix_of_a_log_has_no_digest(command):
    assert not any(process_wedge(CommandProcessor(command))[1].values())


@pytest.mark.parametrize("last_step", ["true", "python -m beam", ": > $0; python -m beam"])
def test_module_that_is_edited_during_the_attempt_fails_it_even_if_it_is_restored(last_step):
    middle_step = "python -m beam" if last_step != "true" else "true"
    Path("edit").write_text(f"python -m beam; echo >> $0; {middle_step}; {last_step}".replace("$0", "beam/cell.py"))
    with pytest.raises(StaleCodeError, match=r"module beam\.cell has changed"):
        process_wedge(CommandProcessor("sh edit"))


def test_two_live_processes_with_two_contents_of_a_module_fail_the_attempt():
    Path("pools.py").write_text(
        "import multiprocessing\npools = []\n"
        "def load_module():\n    import cutoffs\n"
        "def process(wedge):\n"
        "    pools.append(multiprocessing.get_context('fork').Pool(1))\n"
        "    pools[-1].apply(load_module)\n"
        "    return b''\n"
    )
    with start_slot(FunctionProcessor("pools:process")) as process:
        assert process("first") == process("first")
        append_line("cutoffs.py")
        with pytest.raises(StaleCodeError, match="module cutoffs has changed"):
            process("second")


@pytest.mark.parametrize("text", ["CELL = (79\n", "CELL = undefined\n"])
def test_slot_restarts_when_a_module_whose_import_failed_is_corrected(text):
    Path("lazy.py").write_text(
        "import os\ndef process(wedge):\n    if os.path.exists('hit'):\n        import cutoffs\n    return b''\n"
    )
    Path("cutoffs.py").write_text(text)
    Path("hit").touch()
    with start_slot(FunctionProcessor("lazy:process")) as process:
        with pytest.raises((SyntaxError, NameError)):
            process()
        Path("hit").unlink()
        Path("cutoffs.py").write_text("CELL = 79\n")
        with pytest.raises(StaleCodeError, match="module cutoffs has changed"):
            process()


def create_two_steps(script):
    for step in ("hits", "index"):
        Path(step).mkdir()
        Path(step, "main.py").write_text(f"import utils  # {step}\n")
        Path(step, "utils.py").write_text(f"STEP = {step!r}\n")
    Path("steps").write_text(script)
    return CommandProcessor("sh steps")


def test_optional_later_step_may_have_modules_and_a_script_with_the_names_of_the_first():
    with start_slot(create_two_steps("python index/main.py; [ ! -e hit ] || python hits/main.py")) as process:
        _, first_digests = process()
        Path("hit").touch()
        assert not has_conflict(first_digests, digests := process()[1])
        for name in ("hits/main.py", "hits/utils.py", "index/main.py", "index/utils.py"):
            append_line(name)
            assert has_conflict(digests, digests := process()[1]), name


def test_alternative_steps_may_have_modules_of_one_name():
    with start_slot(create_two_steps("if [ -e hit ]; then cd index; else cd hits; fi; python -m main")) as process:
        _, digests = process()
        Path("hit").touch()
        assert not has_conflict(digests, process()[1])


@pytest.mark.parametrize("steps", ["python hits/main.py; $optional", "$optional; python hits/main.py"])
def test_optional_step_may_load_a_module_that_another_step_does_not_find(steps):
    settings = create_two_steps(f"[ ! -e hit ] || optional='python index/main.py'; {steps}")
    Path("hits/main.py").write_text(OPTIONAL_IMPORT)
    Path("index/main.py").write_text(OPTIONAL_IMPORT)
    Path("index/local_settings.py").touch()
    with start_slot(settings) as process:
        _, digests = process()
        Path("hit").touch()
        assert not has_conflict(digests, process()[1])


def test_switch_to_another_version_between_attempts_marks_the_run():
    """Up to the names of its directories, this is the program of the test above."""
    settings = create_two_steps("if [ -e hit ]; then cd v2; else cd v1; fi; python -m main")
    Path("hits").rename("v1")
    Path("index").rename("v2")
    with start_slot(settings) as process:
        _, digests = process()
        Path("hit").touch()
        assert has_conflict(digests.observed, process()[1].observed)


def test_switch_of_directories_within_an_attempt_counts_only_as_a_dependency():
    settings = create_two_steps("for step in index hits; do ln -sfn $step current; (cd current; python -m main); done")
    assert "module utils (file 2 of that name)" in process_wedge(settings)[1].observed
    Path("current").unlink()
    Path("current").symlink_to("index")
    with pytest.raises(ChangedCodeError, match="dependency current"):
        process_wedge(CommandProcessor(settings.command, dependencies=("current",)))


@pytest.mark.parametrize("names", [["a.mask"], ["a.mask", "b.mask"]])
@pytest.mark.parametrize("destination", ["masks/disabled/a.mask", "masks/enabled/a.off"])
def test_move_within_a_dependency_changes_its_digest(names, destination):
    for directory in ("masks/enabled", "masks/disabled"):
        Path(directory).mkdir(parents=True)
    for name in names:
        Path("masks/enabled", name).write_text(name)
    with start_slot(CommandProcessor("true", dependencies=("masks",))) as process:
        _, digests = process()
        Path("masks/enabled/a.mask").rename(destination)
        assert has_conflict(digests, process()[1])


def test_command_that_changes_to_an_absolute_directory_has_no_conflict_in_any_working_directory(monkeypatch):
    settings = create_shell(f"cd {shlex.quote(os.path.abspath('pipeline'))} && python main.py")
    _, digests = process_wedge(settings)
    Path("scratch").mkdir()
    monkeypatch.chdir("pipeline")
    assert not has_conflict(digests, process_wedge(settings)[1])
    append_line("main.py")
    assert process_wedge(settings)[1]["file main.py"] != digests["file main.py"]


def test_dependency_is_never_an_output():
    with pytest.raises(ChangedCodeError, match=r"dependency progress\.log"):
        process_wedge(CommandProcessor("sh -c 'touch progress.log'", dependencies=("progress.log",)))


def test_module_in_memory_keeps_the_digest_of_what_was_loaded():
    with start_slot(FunctionProcessor("beam.indexer:process")) as process:
        append_line("cutoffs.py")
        _, digests = process()
        append_line("beam/cell.py")
        assert process()[1] == digests
    new_digests = process_wedge(FunctionProcessor("beam.indexer:process"))[1]
    assert {name for name in digests if digests[name] != new_digests[name]} == {"module cutoffs", "module beam.cell"}


def test_modules_of_the_forks_and_subprocesses_of_a_processor_count():
    Path("parallel.py").write_text(
        "import multiprocessing, subprocess\n"
        "def load_module():\n    import cutoffs\n"
        "def process(wedge):\n"
        "    (fork := multiprocessing.get_context('fork').Process(target=load_module)).start()\n"
        "    fork.join()\n"
        "    return subprocess.check_output(['python', 'pipeline/main.py'])\n"
    )
    _, digests = process_wedge(FunctionProcessor("parallel:process"))
    expected_names = {
        "module parallel",
        "module cutoffs",
        "script main.py (in pipeline)",
        "module helper (in pipeline)",
    }
    assert digests.keys() == expected_names


@pytest.mark.parametrize("path", ["{scratch}/job-{wedge}.py", "work/{wedge}/job.py", "../{first_frame}.py"])
def test_generated_script_that_the_command_names_with_its_wedge_has_no_digest(path):
    script = f"mkdir -p $(dirname {path}); date +'import cutoffs #%N' > {path}; PYTHONPATH=. python {path}"
    _, digests = process_wedge(create_shell(script))
    assert {name for name in digests if digests[name]} == {"module cutoffs"}


@pytest.mark.parametrize(("option", "is_refused"), [("", True), ("-E", False)])
def test_other_generated_script_counts_as_code_unless_python_ignores_its_environment(option, is_refused):
    with start_slot(create_shell(f"date +#%N > {{scratch}}/a.py; python {option} {{scratch}}/a.py")) as process:
        assert has_conflict(process()[1], process()[1]) == is_refused


def test_move_between_named_directories_conflicts_in_the_same_working_directory():
    with start_slot(CommandProcessor("true pipeline settings.json")) as process:
        _, digests = process()
        Path("settings.json").rename("pipeline/settings.json")
        assert has_conflict(digests, process()[1])


@pytest.mark.parametrize("dependencies", [(), ("pipeline",)])
def test_move_between_named_directories_of_a_copy_counts_only_as_a_dependency(tmp_path, monkeypatch, dependencies):
    settings = CommandProcessor("true pipeline settings.json", dependencies=dependencies)
    _, digests = process_wedge(settings)
    monkeypatch.chdir(shutil.copytree(Path.cwd(), tmp_path / "copy"))
    Path("settings.json").rename("pipeline/settings.json")
    assert has_conflict(digests, process_wedge(settings)[1]) == bool(dependencies)


def test_processor_that_may_have_cached_a_dependency_is_loaded_again():
    with start_slot(FunctionProcessor("beam.indexer:process", dependencies=("settings.json",))) as process:
        append_line("settings.json")
        with pytest.raises(StaleCodeError, match=r"dependency settings\.json has changed"):
            process()


def test_own_sitecustomize_of_the_user_runs_and_has_a_digest(monkeypatch):
    Path("pipeline/sitecustomize.py").write_text("VALUE = 7\n")
    monkeypatch.setenv("PYTHONPATH", "pipeline")
    result, digests = process_wedge(CommandProcessor("python -c 'import sitecustomize; print(sitecustomize.VALUE)'"))
    assert result == b"7\n" and digests["module sitecustomize"]


def test_subprocess_has_its_usual_search_path_and_no_warning():
    command = "python -c 'import sys; print(sys.path)' 2>&1"
    assert process_wedge(create_shell(command))[0].decode() == os.popen(command).read()


@pytest.mark.parametrize("settings", [FunctionProcessor("value:get"), CommandProcessor("python -m value")])
@pytest.mark.parametrize("mode", py_compile.PycInvalidationMode)
def test_bytecode_of_an_earlier_content_is_not_executed(settings, mode):
    source = "def get(_): return b'old'\nif __name__ == '__main__': print(get(0).decode(), end='')"
    (path := Path("value.py")).write_text(source)
    py_compile.compile(str(path), invalidation_mode=mode)
    modification_time = path.stat().st_mtime_ns
    path.write_text(source.replace("old", "new"))
    os.utime(path, ns=(modification_time, modification_time))
    result, digests = process_wedge(settings)
    assert result == b"new"
    assert process_wedge(settings) == (result, digests)  # From the new bytecode.


@pytest.mark.parametrize(
    ("script", "name"),
    [("sh -e progress.log", "progress.log"), ("python -I -c 'open(\"settings.json\")'", "settings.json")],
)
def test_file_that_only_the_program_names_counts_only_as_a_dependency(script, name):
    settings = create_shell(script)
    declared_settings = CommandProcessor(settings.command, dependencies=(name,))
    digests, declared_digests = process_wedge(settings)[1], process_wedge(declared_settings)[1]
    append_line(name)
    assert process_wedge(settings)[1] == digests
    assert has_conflict(declared_digests, process_wedge(declared_settings)[1])


@pytest.mark.parametrize("directory", [".", "site-packages"])
def test_spawned_process_with_another_content_of_the_processor_module_fails_the_attempt(directory):
    (path := Path(directory, "spawning.py")).write_text(
        "import multiprocessing\ndef compute(): pass\n"
        "def process(wedge):\n"
        "    with multiprocessing.get_context('spawn').Pool(1) as pool:\n        pool.apply(compute)\n"
        "    return b''\n"
    )
    with start_slot(FunctionProcessor("spawning:process")) as process:
        process("first")
        append_line(path)
        with pytest.raises(StaleCodeError, match="module spawning has changed"):
            process("second")


def test_two_contents_of_a_file_as_a_module_and_as_a_script_fail_the_attempt():
    Path("both.py").write_text(
        "import subprocess\ndef process(wedge):\n    return subprocess.check_output(['python', 'both.py'])\n"
    )
    with start_slot(FunctionProcessor("both:process")) as process:
        append_line("both.py")
        with pytest.raises(StaleCodeError, match="module both has changed"):
            process()


OPTIONAL_IMPORT = "try:\n    import local_settings\nexcept ImportError:\n    pass\n"


@pytest.mark.parametrize("settings", [FunctionProcessor("optional:process"), CommandProcessor("python optional.py")])
def test_absence_of_an_optional_module_is_a_digest(settings):
    Path("optional.py").write_text(OPTIONAL_IMPORT + "def process(wedge):\n    return b''\n")
    _, digests = process_wedge(settings)
    assert process_wedge(settings)[1] == digests
    Path("local_settings.py").touch()
    assert has_conflict(digests, process_wedge(settings)[1])


def test_optional_import_of_an_installed_package_has_no_digest():
    Path("site-packages/probing.py").write_text(OPTIONAL_IMPORT)
    _, digests = process_wedge(CommandProcessor("env PYTHONPATH=site-packages python -c 'import probing'"))
    assert "module local_settings" not in digests


def test_module_that_is_built_after_a_failed_import_fails_only_that_attempt():
    Path("build.py").write_text(
        "import importlib\ntry:\n    import built\nexcept ImportError:\n"
        "    open('built.py', 'w').close()\n    importlib.invalidate_caches()\n    import built\n"
    )
    with pytest.raises(StaleCodeError, match="module built was created or removed"):
        process_wedge(CommandProcessor("python build.py"))
    with start_slot(CommandProcessor("python build.py")) as process:
        assert process() == process()


def test_missing_module_that_failed_an_attempt_has_no_digest():
    Path("lazy.py").write_text(
        "import os\ndef process(wedge):\n    if os.path.exists('hit'):\n        import missing\n    return b''\n"
    )
    Path("hit").touch()
    with start_slot(FunctionProcessor("lazy:process")) as process:
        with pytest.raises(ModuleNotFoundError):
            process()
        Path("hit").unlink()
        with pytest.raises(StaleCodeError, match="which failed, found no module missing"):
            process()
    assert "module missing" not in process_wedge(FunctionProcessor("lazy:process"))[1]


def test_module_in_memory_that_missed_an_optional_module_in_a_failed_attempt_gives_no_result():
    Path("optional.py").write_text(OPTIONAL_IMPORT)
    Path("lazy.py").write_text(
        "import os\ndef process(wedge):\n    import optional\n    os.stat('hit')\n    return b''\n"
    )
    with start_slot(FunctionProcessor("lazy:process")) as process:
        with pytest.raises(FileNotFoundError):
            process()
        Path("hit").touch()
        with pytest.raises(StaleCodeError, match="which failed, found no module local_settings"):
            process()


def test_absence_that_is_recorded_in_each_attempt_survives_a_failure():
    body = textwrap.indent(OPTIONAL_IMPORT + "assert not os.path.exists('hit')\nreturn b''\n", "    ")
    Path("lazy.py").write_text("import os\ndef process(wedge):\n" + body)
    with start_slot(FunctionProcessor("lazy:process")) as process:
        for _ in range(2):
            Path("hit").touch()
            with pytest.raises(AssertionError):
                process()
            Path("hit").unlink()
            assert process()[1]["module local_settings"] == b""


@pytest.mark.parametrize(
    "change",
    [
        ": > local_settings.py",
        "mkdir local_settings; : > local_settings/__init__.py",
        ": > local_settings.py; cp optional.py beam; cd beam; ln -s .. link; PYTHONPATH=$PYTHONPATH:link",
    ],
    ids=["module", "package", "through a link"],
)
def test_optional_module_that_only_a_later_process_finds_is_reported(change):
    Path("optional.py").write_text(OPTIONAL_IMPORT)
    Path("steps").write_text(f"python optional.py; {change}; python optional.py")
    with pytest.raises(StaleCodeError, match="module local_settings was created or removed"):
        process_wedge(CommandProcessor("sh steps"))


def test_optional_module_that_only_an_earlier_process_finds_is_reported():
    Path("optional.py").write_text(OPTIONAL_IMPORT)
    Path("local_settings.py").touch()
    Path("steps").write_text("python optional.py; rm local_settings.py; python optional.py")
    with pytest.raises(StaleCodeError, match="module local_settings was created or removed"):
        process_wedge(CommandProcessor("sh steps"))


def test_optional_module_that_the_slot_has_missed_and_a_subprocess_finds_is_reported():
    Path("optional.py").write_text(
        OPTIONAL_IMPORT + "import os\ndef process(wedge):\n    return os.popen('python optional.py').read().encode()\n"
    )
    with start_slot(FunctionProcessor("optional:process")) as process:
        Path("local_settings.py").touch()
        with pytest.raises(StaleCodeError, match="module local_settings was created or removed"):
            process()


@pytest.mark.parametrize("steps", ["hits index", "index hits"])
def test_absence_of_a_module_counts_beside_the_module_of_another_step(steps):
    settings = create_two_steps(f"for step in {steps}; do python $step/main.py; done")
    Path("hits/main.py").write_text(OPTIONAL_IMPORT)
    Path("index/main.py").write_text(OPTIONAL_IMPORT)
    Path("index/local_settings.py").touch()
    with start_slot(settings) as process:
        assert process()[1] == (digests := process()[1])
        Path("hits/local_settings.py").touch()
        assert has_conflict(digests, process()[1])


def test_module_that_is_found_after_an_extension_of_the_search_path_has_no_absence():
    Path("extend.py").write_text(
        "import sys\ntry:\n    import helper\nexcept ImportError:\n    sys.path.append('pipeline')\n    import helper\n"
    )
    digests = process_wedge(CommandProcessor("python extend.py"))[1]
    assert [bool(digests[name]) for name in digests if name.startswith("module helper")] == [True]


@pytest.mark.parametrize(
    ("name", "script"),
    [
        ("override", "echo 9 > override; rm override"),
        ("override", "mv run.cell override; mv override run.cell"),
        ("a[*]", "echo 9 > 'a[*]'; rm 'a[*]'"),
        ("pipeline/../beam/override", "echo 9 > beam/override; rm beam/override"),
        ("$PWD/new/sub/override", "mkdir -p new/sub; echo 9 > new/sub/override; rm -r new"),
        ("dangling", "echo 9 > pipeline/target; rm pipeline/target"),
        ("current/cell.py", "ln -sfn pipeline current; ln -sfn beam current"),
        ("beam/cell.py", "mv beam old; mv pipeline beam; mv beam pipeline; mv old beam"),
    ],
)
@pytest.mark.parametrize("is_dependency", [False, True])
def test_named_file_that_is_created_and_removed_within_the_attempt_fails_it(name, script, is_dependency):
    name = name.replace("$PWD", os.getcwd())
    Path("dangling").symlink_to("pipeline/target")
    Path("current").symlink_to("beam")
    Path("steps").write_text(f"if [ -e hit ]; then {script}; fi")
    settings = CommandProcessor("sh steps", dependencies=(name,))
    with start_slot(settings if is_dependency else CommandProcessor(f"sh steps '{name}'")) as process:
        _, digests = process()
        Path("hit").touch()
        with pytest.raises(ChangedCodeError, match=re.escape(os.path.basename(name))):
            process()
        Path("hit").unlink()
        assert process()[1] == digests


@pytest.mark.parametrize(
    ("settings", "path"),
    [
        (create_shell("sh steps *.geom"), "new.geom"),
        (create_shell("sh steps */new.geom"), "beam/new.geom"),
        (CommandProcessor("sh steps", dependencies=(".",)), "beam/new"),
    ],
)
def test_temporary_match_of_a_pattern_fails_the_attempt(settings, path):
    Path("steps").write_text(f": > {path}; rm {path}")
    with pytest.raises(ChangedCodeError):
        process_wedge(settings)


def test_other_temporary_files_and_those_between_attempts_fail_no_attempt():
    Path("steps").write_text(
        ": > other; : > beam/.hidden; mkdir hits beam/__pycache__; rm -r other hits beam/.h* beam/__py*"
    )
    with start_slot(CommandProcessor("sh steps override hits", dependencies=("beam",))) as process:
        _, digests = process()
        Path("override").touch()
        Path("override").unlink()
        assert process()[1] == digests


@pytest.mark.parametrize("last_statement", ["return b''", "raise ValueError"])
def test_processor_that_may_have_cached_a_temporary_dependency_is_loaded_again(last_statement):
    Path("caching.py").write_text(
        f"import os\ndef process(wedge):\n    os.system(': > mask; rm mask')\n    {last_statement}\n"
    )
    with start_slot(FunctionProcessor("caching:process", dependencies=("mask",))) as process:
        with pytest.raises((ChangedCodeError, ValueError)):
            process()
        with pytest.raises(StaleCodeError, match="dependency mask has changed"):
            process()


def test_without_inotify_only_a_change_of_the_directory_fails_the_attempt(monkeypatch):
    monkeypatch.setattr(inotify._libc, "inotify_init1", lambda flags: -1)
    Path("steps").write_text("[ ! -e hit ] || { sleep 0.02; : > other; rm other; }")
    with start_slot(CommandProcessor("sh steps override")) as process:
        process()
        Path("hit").touch()
        with pytest.raises(WedgelineError, match=r"may have changed.*inotify cannot report which"):
            process()


def test_new_output_directory_changes_no_digest():
    Path("find").write_text("[ ! -e hit ] || mkdir -p hits")
    with start_slot(CommandProcessor("/bin/sh find hits pipeline helper.py")) as process:
        _, digests = process()
        Path("hit").touch()
        assert process()[1] == digests
        assert Path("hits").is_dir()


@pytest.mark.parametrize("marker", ["pyvenv.cfg", "conda-meta", "other"])
@pytest.mark.parametrize("name", ["find-hits", "find_hits.py"])
def test_launcher_has_no_digest_only_in_a_python_environment(marker, name):
    Path("environment/bin").mkdir(parents=True)
    Path("environment", marker).touch()
    Path("wrapper").rename(f"environment/bin/{name}")
    _, digests = process_wedge(CommandProcessor(f"environment/bin/{name}"))
    assert any(digests.values()) == (marker == "other")


def write_input(name, text):
    """A file that is as new as the start of an attempt counts as its output, so this one is older."""
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(text)
    os.utime(name, (len(text), len(text)))


def create_function(source, body="pass"):
    write_input("reader.py", f"import os, subprocess\n{source}\ndef process(wedge):\n    {body}\n    return b''\n")
    return FunctionProcessor("reader:process")


def list_input_names(digests):
    return sorted(
        name.removeprefix("input ") for name, digest in digests.observed.items() if name.startswith("input ") and digest
    )


@pytest.mark.parametrize(
    ("command", "name"),
    [
        ("python -c \"open('settings' + '.json').read()\"", "settings.json"),
        ("sh -c 'cat settings.json'", "settings.json"),
        ("python -c 'import sys; open(sys.argv[1]).read()' progress.log", "progress.log"),
        ("python -c \"import runpy; runpy.run_path('cut' + 'offs.py')\"", "cutoffs.py"),
        pytest.param(
            "cat progress.log",
            "progress.log",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only Python reports its reads"),
        ),
        pytest.param(
            "sh -c 'cp cutoffs.p? {scratch}/{wedge}.py; python {scratch}/{wedge}.py'",
            "cutoffs.py",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only Python reports its reads"),
        ),
    ],
    ids=["opened", "in a script", "opened log", "run_path", "suffix of a log", "copied for a wedge"],
)
def test_edit_of_an_input_that_no_rule_names_refuses_or_marks_the_result(command, name):
    write_input(name, "")
    _, digests = process_wedge(CommandProcessor(command))
    write_input(name, "# edited")
    _, later_digests = process_wedge(CommandProcessor(command))
    assert has_conflict(digests, later_digests) or has_conflict(digests.observed, later_digests.observed)


@pytest.mark.parametrize(
    "body",
    [
        "open('data/mask').read()",
        "import pathlib; pathlib.Path('data/mask').read_bytes()",
        "os.close(os.open(b'data/mask', os.O_RDONLY))",
        "subprocess.run(['cat', 'mask'], cwd='data')",
        "open('data/mask', 'r+').read()",
        "import concurrent.futures as c, pathlib; "
        "c.ThreadPoolExecutor().submit(pathlib.Path('data/mask').read_text).result()",
        "os.makedirs('data/a', exist_ok=True); os.system('ln -sfn data/a b'); open('b/../mask').read()",
        "os.system('cat <data/mask >/dev/null')",
        "os.waitpid(os.fork() or os._exit(not open('data/mask')), 0)",
    ],
)
def test_edit_of_a_file_that_a_processor_reads_marks_the_run_and_a_copy_does_not(body):
    with start_slot(create_function("", body)) as process:
        results = []
        for text in ("1", "1", "22"):
            Path("data/mask").unlink(missing_ok=True)
            write_input("data/mask", text)
            results.append(process()[1])
    assert results[0] == results[1] == results[2] and list_input_names(results[0]) == ["data/mask"]
    assert results[0].observed == results[1].observed and has_conflict(results[0].observed, results[2].observed)


def test_file_that_the_import_has_read_keeps_its_digest_until_it_is_read_again():
    write_input("mask", "1")
    settings = create_function("open('mask').read()", "os.path.exists('reload') and open('mask').read()")
    with start_slot(settings) as process:
        observed = process()[1].observed
        write_input("mask", "22")
        new_observed = process_wedge(settings)[1].observed
        assert process("second")[1].observed == observed and has_conflict(observed, new_observed)
        Path("reload").touch()
        assert process("third")[1].observed == new_observed
        Path("reload").unlink()
        assert not has_conflict(process("third")[1].observed, new_observed)


@pytest.mark.parametrize("steps", ["{read}; {edit}", "{edit}; {read}"])
def test_edit_of_an_input_during_an_attempt_gives_the_digest_of_what_was_read(steps):
    edit = "os.path.exists('edit') and os.system('echo 2 >> m$(echo ask)')"
    write_input("mask", "1")
    with start_slot(create_function("", steps.format(read="open('mask').read()", edit=edit))) as process:
        observed = process()[1].observed
        Path("edit").touch()
        assert (process()[1].observed["input mask"] != observed["input mask"]) == steps.startswith("{edit}")


@pytest.mark.parametrize(
    ("name", "body"),
    [
        ("counter", "count = open('counter').read(); open('counter', 'w').write(count + '1')"),
        ("counter", "open('counter').read(); open('new', 'w').close(); os.replace('new', 'counter')"),
        ("output", "subprocess.run(['touch', 'output']); open('output').read()"),
        ("failures", "os.system('true || echo failure 2>&1 >>failures')"),
        ("program.err", "subprocess.run(['true', '--log=program.err'])"),
        (".local/fonts", "open('.local/fonts').read()"),
        ("numba_cache/index", "open('numba_cache/index').read()"),
        ("../scratch/input", "open('../scratch/input').read()"),
        ("source.py", "import linecache; linecache.getline('source.py', 1)"),
        ("unused", "open('/proc/self/stat').read(); open('/etc/passwd').read()"),
    ],
)
def test_output_cache_or_file_of_a_host_is_no_input(name, body):
    write_input(name, "1")
    with start_slot(create_function("", body)) as process:
        assert [list_input_names(process()[1]) for _ in range(2)] == [[], []]


@pytest.mark.parametrize(
    "body",
    [
        "open('state').read(); {} and open('state', 'w')",
        "open('state').read(); {} and (os.remove('state'), open('state', 'w'))",
        "open('state').read(); {} and (os.rename('state', 'backup'), open('state', 'w'))",
        "os.system('%s | tee -a state' % ('echo' if {} else 'true'))",
    ],
)
def test_file_that_only_some_wedges_write_is_reported_as_an_output(body):
    write_input("state", "1")
    with start_slot(create_function("writes = iter([0, 1, 0])", body.format("next(writes)"))) as process:
        assert [bool(process()[1].observed["input state"]) for _ in range(3)] == [True, False, False]


@pytest.mark.parametrize(("offset", "expected_names"), [(0, []), (3600, ["peaks"])])
def test_file_with_the_whole_second_of_the_attempt_is_an_output_and_one_from_the_future_is_not(offset, expected_names):
    write_input("peaks", "1")
    body = f"os.utime('peaks', (0, int(time.time()) + {offset})); open('peaks').read()"
    assert list_input_names(process_wedge(create_function("import time", body))[1]) == expected_names


def test_output_of_one_run_is_an_input_of_the_next():
    write_input("mask", "1")
    body = "open('mask').read(); next(writes) and open('mask', 'a'); os.utime('mask', (1, 1))"
    with start_slot(create_function("writes = iter([1, 0, 0])", body)) as process:
        digests = [process(run_name)[1].observed["input mask"] for run_name in ("first", "second", "first")]
    assert list(map(bool, digests)) == [False, True, False]


def test_descriptor_of_any_integer_type_can_be_opened():
    process_wedge(create_function("import numpy", "open(numpy.int32(os.dup(2)), 'w').close()"))


def test_input_of_a_failed_attempt_counts_for_the_next_result():
    write_input("mask", "1")
    with start_slot(create_function("cache = []", "cache or cache.append(open('mask').read()) or 1 / 0")) as process:
        with pytest.raises(ZeroDivisionError):
            process()
        assert list_input_names(process()[1]) == ["mask"]


def test_inputs_of_single_wedges_are_bounded_and_displace_no_shared_one():
    for name in ("mask", *(f"aux/{index}" for index in range(100))):
        write_input(name, "1")
    body = "[open(name).read() for name in ('mask', *(f'aux/{next(indexes)}' for _ in range(25)))]"
    with start_slot(create_function("indexes = iter(range(100))", body)) as process:
        names = [list_input_names(process()[1]) for _ in range(4)]
    assert [len(each) for each in names] == [26, 26, 14, 1] and names[-1] == ["mask"]


def test_package_that_the_worker_has_loaded_is_not_compared_without_an_import():
    assert "package msgspec" not in process_wedge(create_function("msgspec = 'no module'"))[1].observed
