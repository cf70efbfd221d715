"""The entry point. A command's module is imported only when that command runs, so that a worker starts fast."""

import logging
import os
import signal
import sys
from typing import NoReturn

from cyclopts import App, CycloptsError, Parameter

from wedgeline.cli.common import EXIT_FAILURE, EXIT_USAGE
from wedgeline.cli.integers import validate_integer_tokens
from wedgeline.cli.terminal import escape_text, print_diagnostic
from wedgeline.errors import InvalidRequestError, PreconditionError, WedgelineError
from wedgeline.thread_limit import THREAD_LIMIT_REASON, is_thread_limit_error

# Each target is a function that returns an exit status or None, or an App with subcommands.
COMMANDS = {
    "demo": ("demo:run_demo", "Run the whole job on a temporary cluster, with failures, and check every promise."),
    "local": ("local:app", "Start, inspect and stop a cluster on this machine."),
    "cluster": ("cluster:app", "Configure and check a cluster of several hosts."),
    "registry": ("registry:app", "Run or recover a registry node."),
    "receiver": ("receiver:app", "Run a receiver."),
    "worker": ("worker:run_worker", "Claim wedges and process them."),
    "autoscale": ("autoscale:run_autoscaler", "Submit and end Slurm jobs of workers, following the backlog."),
    "simulate": ("simulate:simulate_detector", "Stream synthetic frames at a fixed rate."),
    "gateway": ("gateway:run_gateway", "Store a DECTRIS Stream V2 stream, one run per series."),
    "calibrate": ("calibrate:app", "Make a detector's calibration from stored dark runs."),
    "status": ("status:show_status", "Show the state of the cluster or of one run."),
    "gaps": ("status:show_gaps", "List the missing frames of a run."),
    "failures": ("status:show_failures", "List the failing wedges of a run."),
    "history": ("status:show_history", "List each grant, revocation and commit of one wedge."),
    "run": ("run:app", "List, finish, reprocess, prioritize and delete runs."),
    "verify": ("maintenance:verify_run", "Read every copy of a run and check each checksum."),
    "drain": ("maintenance:drain_receiver", "Move a receiver's copies away so that it can be retired."),
    "export": ("export:app", "Write frames as NXmx, results in wedge order, or the runs of a lost registry."),
    "archive": ("archive:archive_runs", "Write every run to a directory as it arrives, and free the receivers."),
    "migrate": ("migrate:migrate_directory", "Upgrade an archive or an export of an earlier version in place."),
    "merge": ("merge:merge_runs", "Merge CrystFEL or DIALS results, and show completeness and CC1/2 as they grow."),
    "dashboard": ("dashboard:serve_dashboard", "Serve a live read-only web page."),
    "api": ("api:serve_api", "Serve the HTTP API, with which a control system sets the next run and gets results."),
    "qualify": ("qualify:app", "Measure the capacity of a cluster, or run a fault scenario and check every promise."),
}


def create_app() -> App:
    app = App(
        name="wedgeline",
        help="A replicated frame pipeline for serial crystallography.",
        default_parameter=Parameter(negative=()),
        config=validate_integer_tokens,
        result_action="return_value",
        suppress_keyboard_interrupt=False,
    )
    for name, (target, description) in COMMANDS.items():
        app.command(f"wedgeline.cli.{target}", name=name, help=description)
    return app


def _exit_with_error(message: object, exit_status: int) -> NoReturn:
    logging.disable()  # Background threads are still running, and the error is the last line.
    print_diagnostic("error: " + escape_text(" ".join(str(message).split())))
    sys.exit(exit_status)


def main() -> None:
    # Both settings survive exec. If SIGCHLD is ignored, `subprocess` reports status 0 for a child that has crashed.
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])
    # Importing NumPy would start a spinning thread for each core, which costs 1.8 CPU seconds on 32 cores. Only the
    # processor of a worker, which inherits the environment, can have a use for them.
    if sys.argv[1:2] != ["worker"]:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # With PYTHONUNBUFFERED, Python's own stream discards the rest of a write that a signal has cut short.
    sys.stdout = open(sys.stdout.fileno(), "w", 1, sys.stdout.encoding, sys.stdout.errors, closefd=False)  # noqa: SIM115
    try:
        sys.exit(create_app()(print_error=False, exit_on_error=False))
    except PreconditionError as error:
        _exit_with_error(error, EXIT_FAILURE)
    except (CycloptsError, InvalidRequestError) as error:
        _exit_with_error(error, EXIT_USAGE)
    except BrokenPipeError:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())  # The flush at exit would fail again.
        sys.exit(EXIT_FAILURE)
    except (WedgelineError, OSError) as error:
        _exit_with_error(error, EXIT_FAILURE)
    except RuntimeError as error:
        if not is_thread_limit_error(error):
            raise
        _exit_with_error(THREAD_LIMIT_REASON, EXIT_FAILURE)
    except KeyboardInterrupt:
        sys.exit(130)
