"""`python -m tests.mutations [NAME...]`: run mutations, and each of their scenarios once on the unmutated package.

The exit status is 0 if every mutation was caught with its expected failure and every control passed.
A check that is a test needs no control, because the test suite runs it.
"""

import argparse
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.mutations.catalog import MUTATIONS
from tests.mutations.runner import find_expected_failure, run_check


def run_case(name, check, mutation, parent_directory):
    """Print the outcome, and return whether it is the expected one. `mutation` is None for a control."""
    output_directory, start_time = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=parent_directory)), time.monotonic()
    failures = run_check(check, mutation.replacements if mutation else [], output_directory)
    expected_failure = mutation and find_expected_failure(mutation, failures)
    if mutation is None:
        outcome = "FAILED" if failures else "passed"
    else:
        outcome = "caught" if expected_failure else "UNEXPECTED FAILURE" if failures else "SURVIVED"
    lines = [f"{outcome}: {name}, {check}, {time.monotonic() - start_time:.0f} s"]
    lines += [f"    {failure:.200}" for failure in ([expected_failure] if expected_failure else failures[:5])]
    if is_expected := outcome in ("passed", "caught"):
        shutil.rmtree(output_directory)
    else:
        lines.append(f"    logs: {output_directory}")
    print("\n".join(lines), flush=True)
    return is_expected


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.mutations", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help=f"default: all of {', '.join(MUTATIONS)}")
    parser.add_argument("--jobs", type=int, default=1, help="the number of clusters that run at once")
    parser.add_argument("--directory", type=Path, help="for the temporary clusters; default: $TMPDIR")
    arguments = parser.parse_args()
    if unknown_names := [name for name in arguments.names if name not in MUTATIONS]:
        parser.error(f"unknown mutation {unknown_names[0]!r}; --help lists the names")
    cases = [(name, MUTATIONS[name].check, MUTATIONS[name]) for name in arguments.names or MUTATIONS]
    cases += [("control", check, None) for check in dict.fromkeys(check for _, check, _ in cases) if "::" not in check]
    cases.sort(key=lambda case: "::" in case[1])  # Scenarios take longest, so they start first.
    directory = arguments.directory and arguments.directory.absolute()
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(lambda case: run_case(*case, directory), cases))
    print(f"{sum(outcomes)} of {len(outcomes)} outcomes are as expected")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
