"""Runs the commands of docs/first-beam-time.md. A section is omitted only if its program is not on PATH."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import h5py

from tests.support import list_log_events, run_cli

ROOT = Path(__file__).parents[2]
# By heading: the program that the section needs, and the file that it writes.
OPTIONAL_SECTIONS = {
    "With CrystFEL": ("indexamajig", "lyso.hkl"),
    "With DIALS": ("dials.stills_process", "lyso/merged.mtz"),
}
STOP_COMMAND = "kill $(jobs -p)"


def build_script(directory):
    text = (ROOT / "docs/first-beam-time.md").read_text()
    for heading, (program, _) in OPTIONAL_SECTIONS.items():
        if shutil.which(program) is None:
            text = re.sub(f"^### {heading}\n.*?(?=^##)", "", text, flags=re.MULTILINE | re.DOTALL)
    script = "".join(re.findall("^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL))
    with socket.create_server(("127.0.0.1", 0)) as detector, socket.create_server(("127.0.0.1", 0)) as dashboard:
        ports = {"31001": detector.getsockname()[1], "8750": dashboard.getsockname()[1]}
    script = re.sub("|".join(ports), lambda match: str(ports[match[0]]), script)
    job_count = script.count(" &\n")  # `set -e` ignores a background job that has failed.
    assert STOP_COMMAND in script
    script = script.replace(STOP_COMMAND, f'test "$(jobs -pr | wc -l)" = {job_count}\n{STOP_COMMAND}')
    return script.replace("/var/tmp/beamtime", shlex.quote(str(directory)))


def test_commands_lead_from_the_detector_to_exported_data(tmp_path):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    shell = subprocess.Popen(
        ["bash", "-exc", build_script(tmp_path)], cwd=ROOT, env=environment, start_new_session=True
    )
    try:
        assert shell.wait() == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        run_cli("local", "down", tmp_path / "cluster", expected_status=None)

    assert len(list_log_events(tmp_path / "gateway.log", "run_finished")) == 1
    records = [json.loads(line) for line in (tmp_path / "lyso/hits.jsonl").read_text().splitlines()]
    assert [record["frame"] for record in records] == list(range(60))
    assert 20 <= sum(record["is_hit"] for record in records) <= 40
    with h5py.File(tmp_path / "lyso/lyso-001_master.h5") as file:
        assert len(file["/entry/data/data"]) == 60
    for program, merged_file in OPTIONAL_SECTIONS.values():
        assert (tmp_path / merged_file).exists() == bool(shutil.which(program))
