"""`wedgeline qualify`."""

import contextlib
import time
from pathlib import Path
from typing import Annotated

import msgspec
from cyclopts import App, Parameter

from wedgeline.cli.common import EXIT_FAILURE, ClusterFile, Duration, JsonFlag, print_json
from wedgeline.cli.partition import parse_partition
from wedgeline.cli.qualify_view import observe_runner, print_report
from wedgeline.cli.terminal import print_table
from wedgeline.config import resolve_config_path
from wedgeline.errors import ConfigurationError, InvalidRequestError, WedgelineError
from wedgeline.protocol.limits import validate_name, validate_range
from wedgeline.qualification import history
from wedgeline.qualification.checker import check_history
from wedgeline.qualification.evidence import load_evidence
from wedgeline.qualification.runner import DEFAULT_NAME, Role, record_history, record_local_history
from wedgeline.qualification.scenario import MAX_COUNT, MAX_SEED, Scenario, list_scenarios, load_scenario
from wedgeline.qualification.timeline import build_timeline

app = App()
app.command(
    "wedgeline.cli.qualify_capacity:qualify_capacity",
    name="capacity",
    help="Find the highest frame rate that the cluster holds, and name the limiting resource.",
)


def _load_with_seed(source: str, seed: int | None) -> Scenario:
    scenario = load_scenario(source)
    if seed is None:
        return scenario
    validate_range("--seed", seed, 0, MAX_SEED)
    return msgspec.structs.replace(scenario, seed=seed)


def report_history(directory: Path, clock_uncertainty: float, is_json: bool) -> int:
    """Check the history in `directory`, write report.json and timeline.json there, and return the exit status."""
    evidence = load_evidence(directory)
    report, timeline = check_history(evidence, clock_uncertainty), build_timeline(evidence)
    document = msgspec.structs.asdict(report) | {"rates": timeline and timeline.rates}
    (directory / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(document)))
    (directory / "timeline.json").write_bytes(msgspec.json.encode(timeline))
    if is_json:
        print_json(document)
    else:
        print_report(report, timeline)
    return 0 if report.is_passed else EXIT_FAILURE


@app.command(name="run")
def run_qualification(
    scenario: str,
    directory: Path,
    *,
    cluster: Path | None = None,
    seed: int | None = None,
    run_count: int | None = None,
    json: JsonFlag = False,
) -> int:
    """Run a whole scenario from this host, and check its history.

    Parameters
    ----------
    scenario
        A scenario file, or a name from `qualify list`.
    directory
        A new or empty directory for the history, the report and the temporary cluster.
    cluster
        The file of an existing cluster, whose servers get no faults. Default: a temporary local cluster.
    seed
        Overrides the seed of the scenario.
    run_count
        Overrides the number of runs, and so the duration.
    """
    settings = _load_with_seed(scenario, seed)
    if run_count is not None:
        validate_range("--run-count", run_count, 1, MAX_COUNT)
        settings = msgspec.structs.replace(settings, load=msgspec.structs.replace(settings.load, run_count=run_count))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise InvalidRequestError(f"{directory} is not empty; name a new directory")
    try:
        with observe_runner() as observer:
            if cluster is None:
                record_local_history(settings, directory, observer)
            else:
                record_history(settings, cluster, directory, observer, f"{DEFAULT_NAME}-{time.time_ns() // 10**6}")
    except KeyboardInterrupt:  # The signal of `timeout` or of a batch scheduler also raises this.
        with contextlib.suppress(ConfigurationError):  # Nothing was recorded yet.
            report_history(directory, 0, json)
        raise
    return report_history(directory, 0, json)


@app.command(name="record")
def record_roles(
    scenario: str,
    directory: Path,
    *,
    role: Annotated[list[Role], Parameter(consume_multiple=True)],
    partition: str = "0/1",
    name: str = DEFAULT_NAME,
    seed: int | None = None,
    cluster: ClusterFile = None,
) -> None:
    """Run some roles of a scenario against an existing cluster, until the driver has finished.

    Parameters
    ----------
    scenario
        A scenario file, or a name from `qualify list`. The same on every host.
    directory
        Where to write the history. After a crash, run the same command again to resume.
    role
        The roles of this host. Exactly one host is the driver.
    partition
        I/N: of each role, run the processes whose index is I modulo N.
    name
        The prefix of the names of the runs. The same on every host, and new in this cluster.
    seed
        Overrides the seed of the scenario.
    """
    validate_name("--name", name)
    settings, host_partition = _load_with_seed(scenario, seed), parse_partition(partition)
    with observe_runner() as observer:
        failure = record_history(
            settings, resolve_config_path(cluster), directory, observer, name, role, host_partition
        )
    if failure:
        raise WedgelineError(failure)


@app.command(name="check")
def check_directory(directory: Path, *, clock_uncertainty: Duration = 0.1, json: JsonFlag = False) -> int:
    """Check the history that was gathered from every host, and write report.json and timeline.json.

    Parameters
    ----------
    directory
        Searched recursively. The files may be compressed with gzip.
    clock_uncertainty
        The largest difference between the clocks of two hosts.
    """
    return report_history(directory, clock_uncertainty, json)


@app.command(name="mark")
def mark_fault(directory: Path, description: str, *, duration: Duration = 0) -> None:
    """Add a fault that is injected from outside, starting now, to the history in DIRECTORY."""
    directory.mkdir(parents=True, exist_ok=True)
    recorder = history.Recorder(directory, "mark")
    recorder.record(history.FaultInjected(description, time.time(), time.time() + duration))
    recorder.close()


@app.command(name="list")
def show_scenarios() -> None:
    """List the scenarios that ship with wedgeline."""
    rows = [(name, str(path)) for name, path in list_scenarios().items()]
    print_table(["NAME", "FILE"], rows)
