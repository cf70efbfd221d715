"""Which directory a run gets when its manifest is lost, and `RUN_run.json` is absent or damaged."""

import shutil

import msgspec
import pytest

from tests.integration.test_archive_directories import write_directory
from tests.integration.test_deletion import create_run
from wedgeline.archive.destination import Destination
from wedgeline.archive.run_files import fetch_descriptor
from wedgeline.audit.export_audit import create_host_path
from wedgeline.protocol import control


def choose_directory(client, run, path, is_recorded):
    names = run.name, 2, run.info.file_run_name
    location = control.FrameLocation(create_host_path(path), *names, run.info.run_id, 1, "id")
    sources = [location] if is_recorded else []
    return Destination(path.parent, "id").choose_directory(run.info, fetch_descriptor(client, run), sources)


def damage_description(path, damage):
    if damage == "absent":
        path.unlink()
    elif damage == "truncated":
        path.write_bytes(path.read_bytes()[:20])
    else:
        path.write_bytes(msgspec.json.encode(msgspec.json.decode(path.read_bytes()) | {damage: 7}))


@pytest.mark.parametrize("damage", ["absent", "truncated", "run_id", "creation_time"])
@pytest.mark.parametrize("case", ["recorded", "unrecorded", "reprocessed", "name taken"])
def test_run_keeps_its_directory(client, tmp_path, damage, case):
    run = create_run(client)
    run = run.reprocess(f"{run.name}-again") if case == "reprocessed" else run
    description = fetch_descriptor(client, run)
    suffix = f"@{description.run_id}-{description.creation_time:.0f}" if case == "name taken" else ""
    directory = write_directory(client, run, tmp_path / f"{run.name}{suffix}").directory
    payload = directory.layout.description_path.read_bytes()
    shutil.rmtree(directory.layout.manifest_directory)
    damage_description(directory.layout.description_path, damage)
    chosen, is_recorded = choose_directory(client, run, directory.path, is_recorded=case != "unrecorded")
    assert chosen.path == directory.path
    chosen.claim(is_recorded)
    assert (directory.read_manifest().descriptor, directory.layout.description_path.read_bytes()) == (
        description,
        payload,
    )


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
        shutil.rmtree(directory.layout.manifest_directory)
        directory.layout.description_path.unlink()
    assert choose_directory(client, run, directory.path, is_recorded)[0].path.name.startswith(f"{run.name}@")


def test_run_job_corrects_a_changed_value(client, tmp_path):
    directory = write_directory(client, run := create_run(client), tmp_path / run.name).directory
    payload = directory.layout.description_path.read_bytes()
    damage_description(directory.layout.description_path, "wedge_size")
    directory.regenerate_derived_files()
    assert directory.layout.description_path.read_bytes() == payload
