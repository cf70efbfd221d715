"""`wedgeline demo`."""

import os
import shutil
import tempfile
from pathlib import Path

from wedgeline.cli.common import EXIT_FAILURE, JsonFlag
from wedgeline.cli.qualify import report_history
from wedgeline.cli.qualify_view import observe_runner
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.qualification.demo import fit_scenario, get_usable_bytes, read_available_memory, select_directory
from wedgeline.qualification.runner import record_local_history
from wedgeline.units import format_size


def run_demo(*, directory: Path | None = None, json: JsonFlag = False) -> int:
    """Run the whole job on a temporary cluster, with failures, and check every promise.

    Parameters
    ----------
    directory
        Where to put the temporary cluster, which takes about 2 GB. Default: the first of $TMPDIR, /var/tmp and
        the current directory that is on a disk with room.
    """
    parent = select_directory([directory] if directory else [Path(tempfile.gettempdir()), Path("/var/tmp"), Path.cwd()])
    scenario = fit_scenario(len(os.sched_getaffinity(0)), read_available_memory(), get_usable_bytes(parent))
    load = scenario.load
    print_diagnostic(
        f"Streaming {load.frame_count} modelled images of {format_size(load.frame_size)} into "
        f"{scenario.cluster.receiver_count} receivers under {escape_text(str(parent))}. This takes about a minute."
    )
    output_directory = Path(tempfile.mkdtemp(prefix="wedgeline-demo-", dir=parent))
    exit_status = 0
    try:
        with observe_runner() as observer:
            record_local_history(scenario, output_directory, observer)
        exit_status = report_history(output_directory, clock_uncertainty=0, is_json=json)
    finally:
        if exit_status == EXIT_FAILURE:
            print_diagnostic(f"The history and the logs are in {escape_text(str(output_directory))}")
        else:
            shutil.rmtree(output_directory)
    return exit_status
