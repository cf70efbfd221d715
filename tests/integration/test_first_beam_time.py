"""Runs the commands of docs/first-beam-time.md. A section is omitted only if its program is not on PATH."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import gemmi
import h5py

from tests.support import allocate_port, list_log_events, run_cli
from wedgeline.synthetic.crystals import is_laser_on

ROOT = Path(__file__).parents[2]
# By heading: the program that the section needs, and the file that it writes.
OPTIONAL_SECTIONS = {
    "With CrystFEL": ("indexamajig", "lyso.hkl"),
    "With DIALS": ("dials.stills_process", "dials/merged.mtz"),
}
STOP_COMMAND = "kill $(jobs -p)"
DASHBOARD_OPTION = "--d-min 2.5 &"
EXPORT_COMMAND = "wedgeline export frames lyso-001"
# Stands in for the reader who looks at the plot: it saves the final data of the plot as plot.json.
SAVE_PLOT_SCRIPT = """
import pathlib, urllib.request
from tests.support import wait_until
url = wait_until(pathlib.Path("dashboard.url").read_text).strip() + "api/merge?run=lyso-001.index"
def fetch_final_view():
    body = urllib.request.urlopen(url).read()
    return b"; final" in body and body
pathlib.Path("plot.json").write_bytes(wait_until(fetch_final_view))
"""


def build_script(directory):
    text = (ROOT / "docs/first-beam-time.md").read_text()
    for heading, (program, _) in OPTIONAL_SECTIONS.items():
        if shutil.which(program) is None:
            text = re.sub(f"^### {heading}\n.*?(?=^##)", "", text, flags=re.MULTILINE | re.DOTALL)
    script = "".join(re.findall("^```sh\n(.*?)^```", text, re.MULTILINE | re.DOTALL))
    ports = {port: allocate_port() for port in ("31001", "30001", "30002", "8750")}
    script = re.sub("|".join(ports), lambda match: str(ports[match[0]]), script)
    script = script.replace(DASHBOARD_OPTION, DASHBOARD_OPTION.replace("&", "> dashboard.url &"))
    save_plot_command = f"PYTHONPATH={shlex.quote(str(ROOT))} python -c {shlex.quote(SAVE_PLOT_SCRIPT)}"
    script = script.replace(EXPORT_COMMAND, f"{save_plot_command}\n{EXPORT_COMMAND}")
    job_count = script.count(" &\n")  # `set -e` ignores a background job that has failed.
    assert STOP_COMMAND in script
    script = script.replace(STOP_COMMAND, f'test "$(jobs -pr | wc -l)" = {job_count}\n{STOP_COMMAND}')
    return script.replace("/var/tmp/beamtime", shlex.quote(str(directory)))


def test_commands_lead_from_the_detector_to_the_plot_and_exported_data(tmp_path):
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
    assert [record["frame"] for record in records] == list(range(600))
    hit_numbers = [record["frame"] for record in records if record["is_hit"]]
    assert 250 <= len(hit_numbers) <= 350
    light_count = sum(map(is_laser_on, hit_numbers))
    assert (tmp_path / "lyso/light.stream").read_text().count("--- Begin crystal") == light_count
    series = json.loads((tmp_path / "plot.json").read_text())["series"]
    crystal_counts = {"All crystals": len(hit_numbers), "False": len(hit_numbers) - light_count, "True": light_count}
    assert {entry["label"]: entry["history"][-1]["x"] for entry in series} == crystal_counts
    assert gemmi.read_mtz_file(str(tmp_path / "lyso.mtz")).nreflections > 1000
    assert gemmi.read_mtz_file(str(tmp_path / "jungfrau.mtz")).nreflections > 1000
    with h5py.File(tmp_path / "lyso/lyso-001_master.h5") as file:
        assert len(file["/entry/data/data"]) == 600
    for program, merged_file in OPTIONAL_SECTIONS.values():
        assert (tmp_path / merged_file).exists() == bool(shutil.which(program))
