"""Finds the files of versions 0.1.0 to 0.3.3 in a directory, by their names.

| Name | Content |
|---|---|
| `DATA_data_N.h5` | A wedge file. Runs share it by a symbolic link in 0.2.0, and later by a hard link |
| `DATA_data_N.h5.rewritten`, `DATA_data_N.h5.copies/*` | Its copies (0.3.2, 0.3.3), which can have more frames |
| `DATA_data_N.h5.damaged-*` | A file that was replaced, and may hold frames which its successor lacked |
| `*.draft`, `.*.lost`, `.*.replaced`, `.*.lock`, `.*.partial` | Unfinished files and markers. None is a last copy |
"""

import os
import re
import shutil
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.file_version import is_present_format
from wedgeline.formats.result_file import get_index_path
from wedgeline.migration.kept_files import KEPT_INFIX
from wedgeline.protocol.limits import MAX_FRAME_COUNT

_WEDGE_NAME = r"(?P<name>[^.].*)_data_(?P<index>[0-9]{6}|[1-9][0-9]{6,9})\.h5"
_WEDGE_PATTERN = re.compile(_WEDGE_NAME + r"(?P<suffix>|\.rewritten|\.copies|\.damaged-[0-9a-f]+)")
_LEFTOVER_PATTERN = re.compile(
    rf"{_WEDGE_NAME}(\.[0-9]+)?\.draft|\.(?P<hidden_name>.+)_data_[0-9]+\.h5\.(lost|replaced|copies\.partial)"
)
_RUN_FILE_PATTERN = re.compile(r"(?P<name>[^.].*)_(run\.json|master\.h5|manifests)")


def list_run_candidates(directory: Path) -> list[str]:
    """Return each name that a description, a master file or manifests have."""
    return sorted({match["name"] for match in map(_RUN_FILE_PATTERN.fullmatch, os.listdir(directory)) if match})


def list_wedge_paths(directory: Path) -> dict[str, dict[int, list[Path]]]:
    """Return, by data name and wedge index, each file that is not in the present format.

    A wedge's files are in the order of their authority: the wedge file, its copies, and the replaced files.
    """
    paths: dict[str, dict[int, list[Path]]] = defaultdict(lambda: defaultdict(list))
    matches = filter(None, map(_WEDGE_PATTERN.fullmatch, os.listdir(directory)))
    for match in sorted(matches, key=lambda match: (match["suffix"].startswith(".damaged"), match[0])):
        if int(match["index"]) < MAX_FRAME_COUNT:  # A user's copy can have any number in its name.
            path = directory / match[0]
            found_paths = sorted(path.glob("*.rewritten")) if match["suffix"] == ".copies" else [path]
            if found_paths := [each for each in found_paths if not (each.is_dir() or is_present_format(each))]:
                paths[match["name"]][int(match["index"])] += found_paths
    return {name: dict(wedges) for name, wedges in paths.items()}


def list_data_names(directory: Path) -> set[str]:
    """Return the names after which wedge files of any format are named."""
    names = os.listdir(directory)
    if (directory / "data").is_dir():
        names += [f"{name}.h5" for name in os.listdir(directory / "data")]
    return {match["name"] for match in map(_WEDGE_PATTERN.fullmatch, names) if match}


def get_earlier_frames_path(layout: ExportLayout) -> Path:
    return layout.path / f"{layout.run_name}_earlier.json"


def list_result_paths(layout: ExportLayout) -> list[Path]:
    """Return the result file, its name during a replacement, and the replaced files. Any can have only its index."""
    name = layout.results_path.name
    names = {each.removesuffix(".index.json") for each in os.listdir(layout.path) if KEPT_INFIX not in each}
    other_names = sorted(each for each in names if each.startswith(f"{name}.superseded-"))
    return [layout.path / each for each in (name, f".{name}.backup", *other_names) if each in names]


def remove_partial_files(directory: Path) -> None:
    """Version 0.1.0 wrote a file `.NAME.partial`, where later versions create a directory."""
    for path in directory.glob(".*.partial"):
        name = path.name.removeprefix(".").removesuffix(".partial")
        is_known_name = re.fullmatch(rf"{_WEDGE_NAME}|.+_(run\.json|master\.h5)|.+\.index\.json", name)
        if (is_known_name or get_index_path(directory / name).exists()) and path.is_file():
            path.unlink()


def remove_leftovers(layout: ExportLayout, data_names: Iterable[str]) -> None:
    """Remove the drafts, the markers and the emptied directories of copies of one run."""
    data_names = set(data_names)
    for path in layout.path.iterdir():
        if (match := _LEFTOVER_PATTERN.fullmatch(path.name)) and (match["name"] or match["hidden_name"]) in data_names:
            if path.is_dir():
                shutil.rmtree(path)
            elif not is_present_format(path):
                path.unlink()
        match = _WEDGE_PATTERN.fullmatch(path.name)
        if match and match["name"] in data_names and match["suffix"] == ".copies" and not os.listdir(path):
            path.rmdir()
    for path in (layout.path / f".{layout.run_name}.lock", get_earlier_frames_path(layout)):
        path.unlink(missing_ok=True)
