"""Which directory a run gets when a description is absent or damaged."""

import msgspec
import pytest

from tests.integration.test_archive_directories import write_directory
from tests.integration.test_deletion import create_run
from wedgeline.archive.destination import Destination
from wedgeline.archive.directory import RunDescription, read_description
from wedgeline.client.export_audit import create_host_path
from wedgeline.protocol import control


def choose_directory(client, run, path, is_recorded):
    names = run.name, 2, run.info.file_run_name
    location = control.FrameLocation(create_host_path(path), *names, run.info.run_id, 1, "id")
    description = RunDescription.fetch(client, run)
    return Destination(path.parent, "id").choose_directory(description, [location] if is_recorded else [])


def damage_description(path, damage):
    if damage == "absent":
        path.unlink()
    elif damage == "truncated":
        path.write_bytes(path.read_bytes()[:20])
    else:
        path.write_bytes(msgspec.json.encode(msgspec.structs.replace(read_description(path), **{damage: 7})))


@pytest.mark.parametrize("damage", ["absent", "truncated", "run_id", "creation_time"])
@pytest.mark.parametrize("case", ["recorded", "forgotten", "reprocessed", "name taken"])
def test_run_keeps_its_directory(client, tmp_path, damage, case):
    run = create_run(client)
    run = run.reprocess(f"{run.name}-again") if case == "reprocessed" else run
    description = RunDescription.fetch(client, run)
    suffix = f"@{description.run_id}-{description.creation_time:.0f}" if case == "name taken" else ""
    directory = write_directory(client, run, tmp_path / f"{run.name}{suffix}").directory
    damage_description(directory.description_path, damage)
    assert choose_directory(client, run, directory.path, is_recorded=case != "forgotten") == directory
    assert read_description(directory.description_path) == description


@pytest.mark.parametrize(
    ("has_same_frames", "has_description", "is_recorded"),
    [(False, False, True), (True, False, False), (True, True, True)],
)
def test_run_does_not_take_the_directory_of_a_deleted_run(
    client, tmp_path, has_same_frames, has_description, is_recorded
):
    original = create_run(client)
    deleted = original.reprocess(f"{original.name}-trial") if has_same_frames else original
    directory = write_directory(client, deleted, tmp_path / deleted.name).directory
    deleted.delete(force=True)
    run = original.reprocess(deleted.name) if has_same_frames else client.create_run(deleted.name, None, 2)
    if not has_description:
        directory.description_path.unlink()
    stored = read_description(directory.description_path)
    assert choose_directory(client, run, directory.path, is_recorded).path.name.startswith(f"{run.name}@")
    assert read_description(directory.description_path) == stored


def test_run_job_corrects_a_changed_value(client, tmp_path):
    run = create_run(client)
    files = write_directory(client, run, tmp_path / run.name)
    damage_description(files.directory.description_path, "wedge_size")
    files.update_attachments()
    assert read_description(files.directory.description_path) == RunDescription.fetch(client, run)
