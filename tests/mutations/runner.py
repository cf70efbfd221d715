"""Runs a scenario or a test against a temporary copy of the package."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import wedgeline
from tests.support import WEDGELINE_COMMAND

PACKAGE_DIRECTORY = Path(wedgeline.__file__).parent
REPOSITORY_DIRECTORY = Path(__file__).parents[2]
SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
CHECK_TIMEOUT = 400


def copy_package(output_directory, replacements):
    """Create `output_directory`/wedgeline with the replacements applied."""
    package_directory = shutil.copytree(PACKAGE_DIRECTORY, output_directory / "wedgeline")
    for relative_path, old_text, new_text in replacements:
        path = package_directory / relative_path
        source = path.read_text()
        if (count := source.count(old_text)) != 1:
            raise ValueError(f"{relative_path} has {count} occurrences of {old_text!r}, expected 1; update catalog.py")
        source = source.replace(old_text, new_text)
        compile(source, path, "exec")
        path.write_text(source)


def resolve_scenario(name):
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    return str(path) if path.exists() else name


def run_check(check, replacements, output_directory):
    """Return the failures that `check` reports, one line each. The logs stay in `output_directory`."""
    copy_package(output_directory, replacements)
    if "::" in check:
        report_path = output_directory / "report.xml"
        command = [sys.executable, "-m", "pytest", check, "--exitfirst", "-p", "no:cacheprovider"]
        command += [f"--basetemp={output_directory / 'pytest'}", f"--junitxml={report_path}"]
        read_failures = read_test_failures
    else:
        report_path = output_directory / "history" / "report.json"
        command = [*WEDGELINE_COMMAND, "qualify", "run", resolve_scenario(check), report_path.parent]
        read_failures = read_violations
    exit_status = run_command(command, output_directory)
    failures = read_failures(report_path) if report_path.exists() else []
    return failures or ([f"exit status {exit_status} without a failure in the report"] if exit_status else [])


def run_command(command, output_directory):
    environment = os.environ | {"PYTHONPATH": str(output_directory), "PYTHONDONTWRITEBYTECODE": ""}
    with (
        (output_directory / "output.log").open("w") as log,
        subprocess.Popen(command, cwd=REPOSITORY_DIRECTORY, env=environment, stdout=log, stderr=log) as process,
    ):
        try:
            return process.wait(CHECK_TIMEOUT)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGINT)  # Unlike SIGKILL, this lets the command stop its cluster.
            return process.wait()


def read_violations(report_path):
    report = json.loads(report_path.read_text())
    verdicts = {f"promise {number}": verdict for number, verdict in enumerate(report["promises"], 1)}
    verdicts["coverage"] = report["coverage"]
    return [f"{label}: {line}" for label, verdict in verdicts.items() for line in verdict["violations"]]


def read_test_failures(report_path):
    elements = ElementTree.parse(report_path).iterfind(".//testcase/*[@message]")
    return [f"test {element.tag}: {' '.join(element.get('message').split())}" for element in elements]


def find_expected_failure(mutation, failures):
    return next((failure for failure in failures if re.search(mutation.expected_failure, failure)), None)
