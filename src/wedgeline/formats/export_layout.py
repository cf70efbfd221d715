"""The names of a run's files in an export directory."""

import os
import re
from dataclasses import dataclass
from pathlib import Path


def get_wedge_file_name(run_name: str, wedge_index: int) -> str:
    return f"{run_name}_data_{wedge_index:06d}.h5"


@dataclass(frozen=True)
class ExportLayout:
    path: Path
    run_name: str

    @property
    def master_path(self) -> Path:
        return self.path / f"{self.run_name}_master.h5"

    @property
    def description_path(self) -> Path:
        return self.path / f"{self.run_name}_run.json"

    @property
    def attachment_directory(self) -> Path:
        return self.path / f"{self.run_name}_attachments"

    def get_wedge_path(self, wedge_index: int) -> Path:
        return self.path / get_wedge_file_name(self.run_name, wedge_index)

    def list_wedge_indexes(self) -> list[int]:
        pattern = re.compile(re.escape(self.run_name) + r"_data_([0-9]+)\.h5")
        return sorted({int(match[1]) for match in map(pattern.fullmatch, os.listdir(self.path)) if match})
