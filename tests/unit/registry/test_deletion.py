import pytest
from pyroaring import BitMap

from wedgeline.errors import PreconditionError
from wedgeline.protocol import control
from wedgeline.protocol.placement import Partition
from wedgeline.registry.archive.destinations import MAX_LOCATION_COUNT


def record_export(client, run, path, frames):
    """Do the jobs of an export whose files get `frames`."""
    directory_id = client.call(control.OpenExport(run.run_id, control.HostPath("host", path), Partition())).directory_id
    for is_final in (False, True):
        settings = control.ExportSettings(run.run_id, directory_id, Partition(), 100_000, False, True, is_final)
        while not isinstance(job := client.call(control.ClaimArchiveJob(settings, 0)), control.ExportEnded):
            client.call(control.CommitArchiveJob(job.token, "", {}, BitMap(frames).serialize()))
            if is_final:
                return


def test_recorded_export_permits_no_deletion_until_it_is_verified(admin, run):
    admin.save_frames(run, range(10))
    record_export(admin, run, b"/export", range(10))
    with pytest.raises(PreconditionError, match="10 frames"):
        admin.call(control.DeleteRun(run.run_id, force=False))
    verified = admin.call(control.PlanDeletion(run.run_id))
    for _ in range(2):
        assert admin.call(control.DeleteRun(run.run_id, False, verified)) == control.Done()


@pytest.mark.parametrize("message", ["4 frames", "1 results", "open sender"])
def test_change_during_the_verification_blocks_the_deletion(admin, run, message):
    admin.save_frames(run, range(10))
    verified = admin.call(control.PlanDeletion(run.run_id))
    {
        "4 frames": lambda: admin.save_frames(run, range(10, 14)),
        "1 results": admin.complete_wedges,
        "open sender": lambda: admin.open_session(run),
    }[message]()
    with pytest.raises(PreconditionError, match=message):
        admin.call(control.DeleteRun(run.run_id, False, verified))


def test_two_runs_cannot_each_leave_the_frames_to_the_other(admin, run):
    admin.save_frames(run, range(10))
    second = admin.create_run("second", source=run)
    first_plan, second_plan = (admin.call(control.PlanDeletion(each.run_id)) for each in (run, second))
    admin.call(control.DeleteRun(second.run_id, False, second_plan))
    with pytest.raises(PreconditionError, match="10 frames"):
        admin.call(control.DeleteRun(run.run_id, False, first_plan))


def test_locations_are_bounded_and_survive_a_takeover(harness, admin, run):
    frames = [0, 1, 70_000]
    admin.save_frames(run, frames)
    for index in range(MAX_LOCATION_COUNT + 1):
        record_export(admin, run, b"/%d" % index, frames if index < 2 else [])
    harness.restart_coordinator()
    paths = [location.directory.path for location in admin.call(control.GetExports(run.run_id)).frame_locations]
    assert paths == [b"/%d" % index for index in range(MAX_LOCATION_COUNT, 0, -1)]
    assert admin.get_status(run).is_exported
    record_export(admin, run, b"/1", [0, 1])
    harness.restart_coordinator()
    assert not admin.get_status(run).is_exported


@pytest.mark.parametrize("change", ["label", "exclusion", "frame count"])
def test_change_of_the_manifest_during_the_verification_blocks_the_deletion(admin, run, change):
    admin.save_frames(run, range(10))
    record_export(admin, run, b"/export", range(10))
    verified = admin.call(control.PlanDeletion(run.run_id))
    if change == "label":
        admin.call(control.SetLabels(run.run_id, {"sample": "thaumatin"}))
    elif change == "exclusion":
        admin.call(control.ExcludeFrames(run.run_id, BitMap([3]).serialize(), "ice"))
    else:
        admin.finish_run(run, 12)
    with pytest.raises(PreconditionError, match="have changed during the verification"):
        admin.call(control.DeleteRun(run.run_id, False, verified))
    admin.call(control.DeleteRun(run.run_id, False, admin.call(control.PlanDeletion(run.run_id))))


def test_deletion_of_the_original_makes_no_gap_optional_for_a_sibling(admin):
    run = admin.create_run(processor=None)
    admin.save_frames(run, set(range(10)) - {5})
    admin.finish_run(run)
    preview, final = (admin.create_run(name, source=run) for name in ("preview", "final"))
    admin.wait_for_reply(control.ExcludeFrames(preview.run_id, None, "only a preview"))
    admin.wait_for_reply(control.DeleteRun(run.run_id, force=True))
    assert [admin.get_status(each).backlog_wedge_count for each in (preview, final)] == [1, 0]
