"""Which edits change the digest of a processor's code."""

import os
import py_compile
import shlex
import shutil
import sys
from pathlib import Path

import pytest

from wedgeline.errors import ConfigurationError
from wedgeline.worker.code_files import CodeFiles

FILES = {
    "beam/__init__.py": "",
    "beam/__main__.py": "from . import indexer\n",
    "beam/indexer.py": "import json, wedgeline, cutoffs\ndef process(wedge):\n    from .steps import refine\n",
    "beam/steps/__init__.py": "",
    "beam/steps/refine.py": "from ..indexer import process\nfrom ..cell import CELL\n",
    "beam/cell.py": "",
    "beam/unused.py": "",
    "cutoffs.py": "print 'another version of Python'\n",
    "main.py": "from beam.indexer import *\n",
    "wrapper": "#!/bin/sh\n",
    "stills.phil": "",
    "progress.log": "",
}
MODULE_FILES = {name for name in FILES if name.endswith(".py")} - {"beam/unused.py", "beam/__main__.py", "main.py"}


@pytest.fixture(autouse=True)
def create_files(tmp_path, monkeypatch):
    for name, text in FILES.items():
        (tmp_path / "code" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "code" / name).write_text(text)
    monkeypatch.chdir(tmp_path / "code")
    monkeypatch.syspath_prepend(tmp_path / "code")


def load_files(processor):
    code_files = CodeFiles()
    code_files.add_command(shlex.split(processor)) if " " in processor else code_files.add_module(processor)
    return code_files


@pytest.mark.parametrize(
    ("processor", "expected_names"),
    [
        ("beam.indexer", MODULE_FILES),
        (f"{shlex.quote(sys.executable)} main.py --log progress.log", MODULE_FILES | {"main.py"}),
        ("python -m beam", MODULE_FILES | {"beam/__main__.py"}),
        ("sh -c './wrapper --phil=stills.phil>>progress.log'", {"wrapper", "stills.phil"}),
        ("/bin/sh -c true", set()),
    ],
)
def test_digest_changes_with_each_file_of_the_processor_and_no_other(processor, expected_names):
    names = set()
    for name, text in FILES.items():
        code_files = load_files(processor)
        Path(name).write_text(f"{text}# edited\n")
        is_changed = load_files(processor).compute_digest() != code_files.compute_digest()
        assert code_files.find_changed_file(checks_imported=True) == (Path.cwd() / name if is_changed else None)
        names |= {name} if is_changed else set()
    assert names == expected_names


def test_copy_in_another_directory_has_the_same_digest(tmp_path, monkeypatch):
    digest = load_files("python main.py").compute_digest()
    monkeypatch.chdir(shutil.copytree(Path.cwd(), tmp_path / "copy"))
    assert load_files("python main.py").compute_digest() == digest


def test_edit_counts_only_until_its_module_is_in_memory(monkeypatch):
    code_files = load_files("beam.indexer")
    monkeypatch.setitem(sys.modules, "cutoffs", object())
    assert code_files.find_changed_file(checks_imported=False) is None
    Path("cutoffs.py").write_text("# edited")
    assert code_files.find_changed_file(checks_imported=False) is None
    Path("beam/cell.py").write_text("# edited")
    assert code_files.find_changed_file(checks_imported=False) == Path.cwd() / "beam/cell.py"


def test_read_only_bytecode_is_refused_only_if_python_would_execute_earlier_code(monkeypatch):
    def refuse_unlink(_):
        raise PermissionError(13, "Permission denied")

    (path := Path("beam/cell.py")).write_text("def get_cell(): return 1.5")
    py_compile.compile(str(path), invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    os.utime(next(Path("beam/__pycache__").iterdir()), (0, 0))
    modification_time = path.stat().st_mtime_ns
    monkeypatch.setattr(Path, "unlink", refuse_unlink)
    load_files("beam.indexer")
    path.write_text("def get_cell(): return 2.5")
    os.utime(path, ns=(modification_time, modification_time))
    with pytest.raises(ConfigurationError, match=r"earlier version of .*cell.py, and cannot be removed"):
        load_files("beam.indexer")
    os.utime(path, (1, 1))
    load_files("beam.indexer")
