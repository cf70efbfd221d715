"""Files and whole archives that are lost after a release. Wedges have 10 frames."""

import pytest

from tests.unit.registry.model_archiver import ModelArchiver, ModelFiles
from tests.unit.registry.test_archive_files import create_finished_run
from tests.unit.registry.test_archiving import commit_hits, list_held_frames
from tests.unit.registry.test_retention import release_frames
from wedgeline.protocol import control


def create_run_with_a_gap(admin):
    run = admin.create_run(on_gap="exclude")
    admin.save_frames(run, range(15))
    admin.finish_run(run, frame_count=20, stopped_early=True)
    commit_hits(admin, [1])
    commit_hits(admin, [])
    return run


def test_lost_stubs_block_no_release_of_new_frames(harness, admin):
    run = create_run_with_a_gap(admin)
    archiver = release_frames(harness, keeps_only_hits=True)
    assert list_held_frames(harness) == []
    stub_rows = archiver.files.stub_rows[run.frame_set_id]
    for number in range(10, 15):
        del stub_rows[number]
    admin.save_frames(run, range(15, 20))
    for _ in range(3):
        harness.advance_time(10)
        release_frames(harness, keeps_only_hits=True)
    assert list_held_frames(harness) == []


def test_released_frames_are_lost_with_the_replacement_of_a_moved_archive(harness, admin):
    run = create_finished_run(admin)
    (archiver := release_frames(harness)).client.disconnect()
    ModelArchiver(harness, path=b"/moved", files=archiver.files).client.disconnect()
    admin.call(control.ForgetArchive(control.HostPath("host", b"/moved")))
    ModelArchiver(harness, path=b"/moved", files=ModelFiles("empty disk"))
    assert admin.get_status(run).lost_frame_count == 20


@pytest.mark.parametrize("repeat_count", [1, 2])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_lost_stubs_block_no_release_of_repeats(harness, admin, repeat_count, is_replaced):
    run = admin.create_run()
    admin.save_frames(run, range(10))
    admin.finish_run(run)
    commit_hits(admin, [1])
    archiver = release_frames(harness, keeps_only_hits=True)
    assert list_held_frames(harness) == []
    files = ModelFiles("empty disk" if is_replaced else archiver.files.marker_id)
    archiver.client.disconnect()
    if is_replaced:
        admin.call(control.ForgetArchive(control.HostPath("host", b"/archive")))
    admin.save_frames(run, [1, 2][:repeat_count])  # The lost hit, and a discarded frame.
    for _ in range(3):
        harness.advance_time(10)
        release_frames(harness, keeps_only_hits=True, files=files)
    assert list_held_frames(harness) == []
