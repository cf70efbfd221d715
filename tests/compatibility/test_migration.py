"""`wedgeline migrate` upgrades the intact directories of every version, and users then read what they read before."""

import json
import os
import shutil
import subprocess
from types import SimpleNamespace

import h5py
import pytest

from tests.compatibility import linked_runs, shared_files
from tests.compatibility.exported_data import EXCLUDED_FRAME, RESULTS_FILE
from tests.compatibility.legacy_files import list_cases
from tests.compatibility.old_directories import (
    FIXTURE_ROOT,
    count_record_files,
    get_file_states,
    list_old_files,
    migrate_directory,
    read_records,
    read_user_view,
    unpack_fixture,
)
from tests.compatibility.stored_data import create_result
from tests.support import WEDGELINE_COMMAND, run_cli
from wedgeline.formats.export_layout import MARKER_NAME
from wedgeline.formats.result_file import ResultFile, format_checksum, get_version_directory, list_result_files
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import read_contents
from wedgeline.protocol.records import ObjectPointer

FIXTURE_NAMES = [
    f"{kind}/{path.name.removesuffix('.tar.xz')}"
    for kind in ("archives", "exports", "linked_archives", "shared_archives")
    for path in sorted((FIXTURE_ROOT / kind).iterdir())
    if kind == "exports" or not path.name.startswith("0.1.")
]


def run_migrate(*arguments):
    return subprocess.run([*WEDGELINE_COMMAND, "migrate", *map(str, arguments)], capture_output=True, text=True)


@pytest.mark.parametrize("name", FIXTURE_NAMES)
def test_users_read_the_same_values_after_the_migration(tmp_path, name):
    expected_view = read_user_view(unpack_fixture(name, tmp_path))
    roots = [path.parent for path in tmp_path.glob(f"*/{MARKER_NAME}")] + list(tmp_path.glob("export")) or [tmp_path]
    kinds = {kind for root in roots for kind in migrate_directory(root)} - {"earlier archive"}
    assert kinds == ({"unverified"} if name.split("/")[1] <= "0.3.0" else set())
    view = read_user_view(tmp_path)
    for path in filter(lambda path: path.endswith("_master.h5"), view):
        if any(reason == b"not exported yet" for *_, reason in expected_view[path]["frames/gaps"]):
            view[path] = view[path]["frames/frame_count"]  # The old master file was out of date.
            expected_view[path] = expected_view[path]["frames/frame_count"]
    assert view == expected_view
    assert list_old_files(tmp_path) == []
    assert all(frames or run_name == "early" for (_, run_name), (_, frames, _, _) in read_records(tmp_path).items())

    states = get_file_states(tmp_path)
    assert [migrate_directory(root) for root in roots] == [{}] * len(roots)
    assert get_file_states(tmp_path) == states


@pytest.mark.parametrize("version", ["0.2.0", "0.3.0", "0.3.3"])
def test_manifest_has_the_count_and_the_exclusions(tmp_path, version):
    migrate_directory(unpack_fixture(f"exports/{version}", tmp_path))
    [(manifest, frames, _, _)] = read_records(tmp_path).values()
    assert (manifest.frame_count, manifest.is_finished, manifest.is_frame_count_uncertain) == (10, True, False)
    assert [(gap.first_frame, gap.reason) for gap in manifest.excluded_frames] == [(EXCLUDED_FRAME, "ice ring")]
    assert (list(frames), list(manifest.descriptor.attachments)) == (list(range(10)), [START_ATTACHMENT])
    with h5py.File(tmp_path / "released_master.h5") as file:
        assert list(file["/entry/metadata/pulse_id"]) == list(range(10))
    with h5py.File(tmp_path / "released_data_000000.h5") as file:
        assert file["/entry/data/data"].fletcher32


@pytest.mark.parametrize("version", ["0.1.0-0490d7a", "0.2.0", "0.3.0"])
def test_index_of_exported_results_gets_checksums(tmp_path, version):
    unpack_fixture(f"exports/{version}", tmp_path)
    assert not ResultFile(tmp_path / RESULTS_FILE, 0.0).has_intact_index()
    (partial_path := tmp_path / f".{RESULTS_FILE}.partial").write_text("left by a killed export of 0.1.0")
    migrate_directory(tmp_path)
    assert not partial_path.exists()
    assert len(list_result_files(get_version_directory(tmp_path / RESULTS_FILE))) == 1
    [(manifest, _, _, _)] = read_records(tmp_path).values()
    file = ResultFile(tmp_path / RESULTS_FILE, manifest.descriptor.creation_time)
    assert file.has_intact_index()
    for entry in file.index.results:
        payload = create_result("released", entry.wedge_index)
        result = SimpleNamespace(wedge_index=entry.wedge_index, pointer=ObjectPointer.create(1, entry.token, payload))
        assert (file.read_part(result), entry.checksum) == (payload, format_checksum(payload))
    assert len(file.index.results) == 3


def test_stubs_results_and_earlier_archives_are_recorded(tmp_path):
    findings = migrate_directory(unpack_fixture("shared_archives/0.3.3", tmp_path) / "archive")
    assert "/earlier/early; migrate that archive too" in findings["earlier archive"][0]
    records = read_records(tmp_path / "archive")
    assert [(gap.first_frame, gap.last_frame) for gap in records["early", "early"][0].earlier_frames] == [(0, 9)]
    manifest, frames, stubs, results = records["staged", "staged"]
    assert list(frames) == shared_files.HIT_FRAMES
    assert [stub.metadata["pulse_id"] for stub in stubs] == [0, 3, 4, 5, 6, 7, 8]
    assert (manifest.discarded_frames, manifest.accepted_wedges) == ([(0, 0), (3, 8)], [(0, 2)])
    assert results == [(index, b"staged result %d" % index) for index in range(3)]
    assert not list((tmp_path / "export").glob("*_manifests"))


@pytest.mark.parametrize(
    ("name", "expected_count"), [("shared_archives/0.3.3", 9), ("linked_archives/0.2.0", 10)], ids=["hard", "symbolic"]
)
def test_linked_files_stay_shared_and_each_directory_is_whole(tmp_path, name, expected_count):
    archive = unpack_fixture(name, tmp_path) / "archive"
    migrate_directory(archive)
    assert count_record_files(archive) == expected_count
    expected_view = read_user_view(archive / "corrected")
    shutil.rmtree(archive / "original")
    assert read_user_view(archive / "corrected") == expected_view


@pytest.mark.parametrize("name", ["shared_archives/0.3.3", "linked_archives/0.2.0"])
def test_directory_of_one_run_is_migrated_with_those_that_share_its_files(tmp_path, name):
    archive = unpack_fixture(name, tmp_path) / "archive"
    migrate_directory(archive / "original")
    assert sorted(path.parent.name for path in archive.glob("*/*_manifests")) == ["corrected", "original"]
    assert count_record_files(archive) == 3


def test_symbolic_links_into_a_migrated_directory_are_followed(tmp_path):
    archive = unpack_fixture("linked_archives/0.2.0", tmp_path) / "archive"
    expected_view = read_user_view(archive)
    (archive / "corrected").rename(tmp_path / "corrected")
    migrate_directory(archive)
    (tmp_path / "corrected").rename(archive / "corrected")
    assert "damaged" not in migrate_directory(archive)
    assert (read_user_view(archive), list_old_files(archive), count_record_files(archive)) == (expected_view, [], 10)


def test_copy_of_symbolic_links_is_migrated_without_changing_their_targets(tmp_path):
    source = unpack_fixture("exports/0.3.3", tmp_path / "source")
    shutil.copytree(source, copy := tmp_path / "copy", copy_function=os.symlink)
    states = get_file_states(source)
    assert migrate_directory(copy) == {}
    assert (read_user_view(copy), get_file_states(source)) == (read_user_view(source), states)


@pytest.mark.parametrize("version", ["0.3.2", "0.3.3"])
def test_frames_of_a_copy_join_the_overwritten_file(tmp_path, version):
    """The file of wedge 1 was overwritten by a backup with frames 5 and 6, so only its copy has frames 7 to 9."""
    assert migrate_directory(unpack_fixture(f"copied_archives/{version}", tmp_path)) == {}
    [(_, frames, _, _)] = read_records(tmp_path).values()
    assert frames == {number: bytes([number]) * 1_000_000 for number in range(10)}
    assert list_old_files(tmp_path) == []


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_unusual_images_and_start_messages_are_no_damage(tmp_path, version):
    unpack_fixture(f"legacy_archives/{version}", tmp_path)
    for name in list_cases():
        (tmp_path / f"{name}_attachments").mkdir()
        (tmp_path / f"{name}.cbor").rename(tmp_path / f"{name}_attachments" / START_ATTACHMENT)
    with h5py.File(tmp_path / "mixed_frames_data_000000.h5") as file:
        expected_rows = [row[:3] for row in file["/entry/frames/index"][()].tolist()]
    findings = migrate_directory(tmp_path)
    assert [text for text in findings["damaged"] if " is absent, " not in text] == []
    assert {name: len(frames) for (_, name), (_, frames, _, _) in read_records(tmp_path).items()} == dict.fromkeys(
        list_cases(), 4
    )
    assert read_contents(next(tmp_path.glob("data/mixed_frames*/*.h5"))).rows == expected_rows


def test_continuation_of_0_2_gets_the_time_of_its_first_image(tmp_path):
    def read_start_time():
        with h5py.File(tmp_path / "released_data_000000.h5") as file:
            return file["/entry/start_time"][()]

    path = unpack_fixture("exports/0.2.0", tmp_path) / "released_run.json"
    metadata, old_time = {"source": "stream-v2", "first_image_id": 86_400_000}, read_start_time()
    path.write_text(json.dumps(json.loads(path.read_text()) | {"metadata": metadata}))
    assert "damaged" not in migrate_directory(tmp_path)
    assert read_start_time() > old_time and read_start_time()[10:] == old_time[10:]  # The images take one day.


@pytest.mark.parametrize("name", ["shared_archives/0.3.3", "linked_archives/0.2.0"])
def test_old_backup_that_is_copied_over_a_migrated_archive_costs_nothing(tmp_path, name):
    archive, backup = (unpack_fixture(name, tmp_path / each) / "archive" for each in ("live", "backup"))
    migrate_directory(archive)
    expected = read_records(archive), read_user_view(archive), count_record_files(archive)
    subprocess.run(["cp", "-a", "--remove-destination", f"{backup}/.", archive], check=True)
    assert "damaged" not in migrate_directory(archive)
    assert (read_records(archive), read_user_view(archive), count_record_files(archive)) == expected
    assert list_old_files(archive) == []


def test_derived_files_of_a_migrated_directory_are_repaired(tmp_path):
    archive = unpack_fixture("shared_archives/0.3.3", tmp_path) / "archive"
    migrate_directory(archive)
    expected_view = read_user_view(archive)
    for name in ("corrected_master.h5", "original_data_000001.h5", "corrected_run.json", "corrected_results.bin"):
        (archive / "corrected" / name).unlink()
    assert migrate_directory(archive) == {}
    assert read_user_view(archive) == expected_view


def test_files_of_users_stay_as_they_are(tmp_path):
    unpack_fixture("exports/0.3.3", tmp_path)
    shutil.copy(tmp_path / "released_master.h5", tmp_path / "refined_master.h5")
    shutil.copy(tmp_path / "released_data_000000.h5", tmp_path / "released_data_20250101120000.h5")
    (tmp_path / "notes_run.json").write_text("{}")
    for name in ("detector_master.h5", "detector_data_000001.h5"):
        with h5py.File(tmp_path / name, "w") as file:
            file["/entry/data/data"] = [1]
    states = {path: state for path, state in get_file_states(tmp_path).items() if "released_" not in str(path)}
    assert migrate_directory(tmp_path) == {}
    assert states.items() <= get_file_states(tmp_path).items()
    assert list(read_records(tmp_path)) == [(".", "released")]


def test_command_migrates_in_parallel_and_reports_once(tmp_path):
    archive = unpack_fixture("linked_archives/0.2.0", tmp_path) / "archive"
    first, second = run_migrate(archive, "--jobs", 3), run_migrate(archive, "--jobs", 1)
    assert (first.returncode, second.returncode, second.stderr) == (0, 0, "")
    assert first.stdout.startswith(f"migrated {len(linked_runs.FIRST_VALUES) + 1} runs with 10 wedge files")
    assert first.stderr.count("nothing shows which run such a file belongs to") == 5
    assert "5 runs had the present format" in second.stdout


def test_command_has_an_exit_status_for_each_outcome(tmp_path):
    assert run_migrate(tmp_path / "absent").returncode == run_migrate(tmp_path, "--jobs", 1).returncode == 2
    (unpack_fixture("exports/0.3.3", tmp_path) / "released_data_000001.h5").unlink()
    result = run_migrate(tmp_path, "--jobs", 1)
    assert (result.returncode, "no file has the frames 4-7" in result.stderr) == (3, True)
    shutil.rmtree(tmp_path / "released_manifests")
    result = run_migrate(tmp_path, "--jobs", 1)
    assert (result.returncode, "has no intact manifest" in result.stderr) == (1, True)


def test_master_file_of_0_4_0_gets_guards(tmp_path):
    path = unpack_fixture("exports/0.4.0", tmp_path) / "released_master.h5"
    with h5py.File(path) as file:
        assert "guards" not in file
        expected_images = file["/entry/data/data"][()].tobytes()
    migrate_directory(tmp_path)
    with h5py.File(path) as file:
        assert "guards" in file
        assert file["/entry/data/data"][()].tobytes() == expected_images


def test_wedge_file_of_the_present_format_with_damaged_metadata_is_reported(tmp_path):
    path = unpack_fixture("exports/0.4.0", tmp_path) / "released_data_000000.h5"
    with h5py.File(path) as file:
        offset = h5py.h5o.get_info(file["/entry/data/data"].id).addr + 20
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.unlink()
    path.write_bytes(data)
    assert f"the metadata of {path.name} is damaged" in run_cli("migrate", tmp_path, expected_status=3).stderr
    assert path.read_bytes() == data
