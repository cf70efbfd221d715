"""Keeps the catalog in step with the source. `python -m tests.mutations` runs all of it."""

import pytest

from tests.mutations.catalog import MUTATIONS, Replacement
from tests.mutations.runner import (
    REPOSITORY_DIRECTORY,
    copy_package,
    find_expected_failure,
    resolve_scenario,
    run_check,
)
from wedgeline.qualification.scenario import load_scenario


@pytest.mark.parametrize("name", MUTATIONS)
def test_replacements_apply_and_check_exists(name, tmp_path):
    mutation = MUTATIONS[name]
    copy_package(tmp_path, mutation.replacements)
    path, _, test_name = mutation.check.partition("[")[0].partition("::")
    if test_name:
        assert f"def {test_name}(" in (REPOSITORY_DIRECTORY / path).read_text()
    else:
        assert load_scenario(resolve_scenario(mutation.check)).load.frame_count


def test_replacement_without_a_match_is_refused(tmp_path):
    with pytest.raises(ValueError, match="0 occurrences"):
        copy_package(tmp_path, [Replacement("errors.py", "text that is not in the file", "")])


def test_history_checker_catches_a_watermark_past_a_hole(tmp_path):
    mutation = MUTATIONS["advance-watermark-past-hole"]
    failures = run_check(mutation.check, mutation.replacements, tmp_path)
    assert find_expected_failure(mutation, failures), failures
