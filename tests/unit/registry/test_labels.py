"""Labels are durable and bounded, and stages and reprocessed runs inherit them by lookup."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver
from tests.unit.registry.test_archive_files import complete_all_jobs
from tests.unit.registry.test_grants import ModelGateway
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol import control
from wedgeline.protocol.labels import MAX_LABEL_COUNT


def set_labels(client, run, **changes):
    return client.call(control.SetLabels(run.run_id, changes)).labels


def get_all_labels(client):
    return {run.name: client.call(control.GetLabels(run.run_id)).labels for run in client.call(control.ListRuns()).runs}


def test_changes_are_merged_and_survive_a_takeover(harness, admin):
    run = admin.create_run(labels={"sample": "007", "note": "x"})
    assert set_labels(admin, run, note=None, absent=None, delay="1e3") == {"delay": "1e3", "sample": "007"}
    harness.restart_coordinator()
    assert harness.create_client().get_status(run).labels == {"delay": "1e3", "sample": "007"}


@pytest.mark.parametrize("deletion_order", [("run", "again"), ("again", "run")])
def test_stages_and_reprocessed_runs_inherit_also_after_a_deletion(harness, admin, deletion_order):
    run = admin.call(admin.format_staged_run(labels={"sample": "wrong", "note": "x"}))
    again = admin.call(admin.format_staged_run("again", source_run_id=run.run_id))
    admin.create_run("third", source=again)
    set_labels(admin, again, note=None, geometry="refined")
    set_labels(admin, run, sample="lysozyme")
    expected = {name: {"sample": "lysozyme", "note": "x"} for name in ("run", "run.index")}
    expected |= {name: {"sample": "lysozyme", "geometry": "refined"} for name in ("again", "again.index", "third")}
    assert get_all_labels(admin) == expected
    for name in deletion_order:
        admin.wait_for_reply(control.DeleteRun(admin.call(control.GetRun(name)).run_id, force=True))
        del expected[name]
        assert get_all_labels(admin) == expected
    harness.restart_coordinator()
    assert get_all_labels(harness.create_client()) == expected


def test_run_that_the_registry_recovers_from_its_descriptor_has_its_labels(harness, admin):
    ModelGateway(harness).store_series(labels={"sample": "007"})
    harness.wait_until(lambda: get_all_labels(admin))
    assert get_all_labels(admin) == {"series": {"sample": "007"}, "series.index": {"sample": "007"}}


def test_change_that_makes_a_dependent_run_exceed_a_limit_is_refused(admin):
    run = admin.create_run()
    labels = set_labels(admin, admin.create_run("again", source=run), **{f"k{n}": "" for n in range(MAX_LABEL_COUNT)})
    with pytest.raises(InvalidRequestError, match="run again has 65 keys"):
        set_labels(admin, run, sample="x")
    assert get_all_labels(admin) == {"run": {}, "again": labels}


def test_every_listing_selects_by_the_current_labels(admin):
    runs = [admin.create_run(f"run-{index}", labels={"sample": "a", "delay": f"{index % 2}"}) for index in range(4)]
    admin.create_run("again", source=runs[0])
    set_labels(admin, runs[2], sample="b")
    where = {"sample": "a", "delay": "0"}
    for listed in (
        admin.call(control.ListRuns(0, where)).runs,
        admin.wait_for_reply(control.ListRunRows(0, where)).rows,
        admin.wait_for_reply(control.ListRunStatuses(0, 10, where)).statuses,
        admin.call(control.SearchRuns("", False, 0, 10, where)).runs[::-1],
    ):
        assert [each.name for each in listed] == ["run-0", "again"]


def test_change_makes_the_archive_files_due_even_if_it_is_reverted(harness, admin):
    """A job may have written the intermediate labels."""
    run = admin.create_run(processor=None, labels={"sample": "a"})
    admin.save_frames(run, range(10))
    admin.wait_for_reply(control.FinishRun(run.run_id, 10))
    again = admin.create_run("again", source=run, processor=None)
    archiver = ModelArchiver(harness)
    complete_all_jobs(harness, archiver)
    set_labels(admin, run, sample="a")
    assert [admin.get_status(each).is_archived for each in (run, again)] == [True, True]
    set_labels(admin, run, sample="b")
    set_labels(admin, run, sample="a")
    assert [admin.get_status(each).is_archived for each in (run, again)] == [False, False]
    complete_all_jobs(harness, archiver)
    assert [admin.get_status(each).is_archived for each in (run, again)] == [True, True]


def test_run_that_reprocesses_a_stage_keeps_its_labels_after_the_deletion_of_that_stage(admin):
    run = admin.call(admin.format_staged_run(labels={"sample": "wrong"}))
    admin.create_run("again", source=(stage := admin.call(control.GetRun("run.index"))))
    admin.wait_for_reply(control.DeleteRun(stage.run_id, force=True))
    assert get_all_labels(admin)["again"] == {"sample": "wrong"}
    set_labels(admin, run, sample="lysozyme")
    assert get_all_labels(admin)["again"] == {"sample": "lysozyme"}
