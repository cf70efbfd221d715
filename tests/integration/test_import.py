"""`run import` makes a new run of a run's directory, and names whatever it could not take."""

import itertools
import os
import secrets
import shutil

import msgspec
import pytest

from tests.support import run_cli
from tests.unit.formats.test_damaged_files import flip_bit
from wedgeline.archive.importing import import_run
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.errors import InvalidRequestError, RunExistsError, StorageError
from wedgeline.formats.result_file import format_checksum
from wedgeline.formats.run_descriptor import AttachmentEntry, RunDescriptor
from wedgeline.formats.wedge_file import FileOrigin, write_wedge_file
from wedgeline.protocol.added_metadata import MetadataChunk, encode_chunk
from wedgeline.protocol.labels import LabelRecord
from wedgeline.protocol.messages import Position
from wedgeline.protocol.status import DISCARDED_REASON, Gap

POSITIONS = Position(1, 1), Position(1, 2)


def create_directory(path, name="run", numbers=range(9), expected_frame_count=None, **changes):
    """The run has wedges of 3. By default it is finished, with frames 0 to 8 of 10, of which frame 1 is excluded."""
    descriptor = RunDescriptor(
        name=name,
        registry_id="registry",
        run_id=len(name),
        frame_set_id=len(name),
        creation_time=1.0,
        processor=f"processor-{secrets.token_hex(4)}",
        wedge_size=3,
        metadata={"sample": name},
        attachments={"mask": AttachmentEntry(1, 4, format_checksum(b"mask"))},
        expected_frame_count=expected_frame_count,
    )
    (directory := RunDirectory(path, descriptor)).claim()
    directory.add_attachment("mask", b"mask")
    for index in {number // 3 for number in numbers}:
        frames = [(number, b"%s %d" % (name.encode(), number)) for number in numbers if number // 3 == index]
        directory.add_frames(index, frames.copy)
    values = {
        "frame_count": 10,
        "is_finished": True,
        "gaps": [Gap(9, 9, "unsent")],
        "excluded_frames": [Gap(1, 1, "ice")],
    }
    directory.write_manifest(msgspec.structs.replace(directory.read_manifest(), **values | changes))
    directory.regenerate_derived_files()
    return directory


@pytest.fixture
def name():
    return f"imported-{secrets.token_hex(4)}"


def read_frames(run):
    return {frame.number: bytes(frame.payload) for frame in run.iter_frames(range(100))}


def import_incomplete_run(client, path, name):
    with pytest.raises(StorageError) as error:
        import_run(client, path, name)
    return str(error.value), list(read_frames(client.get_run(name)))


@pytest.mark.parametrize("copy_function", [shutil.copy, os.symlink], ids=["files", "symbolic links"])
def test_imported_run_has_its_frames_settings_exclusions_and_last_gap(
    client, shared_cluster, tmp_path, name, copy_function
):
    create_directory(
        tmp_path / "export", numbers=[0, 1, 2, 3, 5, 6, 7, 8], gaps=[Gap(4, 4, "unsent"), Gap(9, 9, "unsent")]
    )
    shutil.copytree(tmp_path / "export", path := tmp_path / "copy", copy_function=copy_function)
    files = {each: each.read_bytes() for each in tmp_path.rglob("*") if each.is_file()}
    run_cli("run", "import", path, "--name", name, cluster=shared_cluster)
    (run := client.get_run(name)).finish()
    status = run.get_status()
    assert read_frames(run) == {number: b"run %d" % number for number in range(9) if number != 4}
    assert (run.wedge_size, run.metadata, dict(run.attachments)) == (3, {"sample": "run"}, {"mask": b"mask"})
    assert (status.frame_count, status.missing_frame_count, status.is_paused) == (10, 2, False)
    assert not status.is_frame_count_uncertain
    assert [(gap.first_frame, gap.last_frame, gap.reason) for gap in status.excluded_frames] == [(1, 1, "ice")]
    assert {each: each.read_bytes() for each in tmp_path.rglob("*") if each.is_file()} == files
    with pytest.raises(RunExistsError):
        import_run(client, path, name)


@pytest.mark.parametrize("numbers", [range(9), ()], ids=["frames", "no frames"])
@pytest.mark.parametrize("is_finished", [True, False], ids=["finished", "open"])
def test_uncertain_count_stays_uncertain(client, tmp_path, name, is_finished, numbers):
    changes = {"frame_count": len(numbers), "gaps": [], "excluded_frames": [], "is_finished": is_finished}
    create_directory(tmp_path, numbers=numbers, is_frame_count_uncertain=True, **changes)
    status = import_run(client, tmp_path, name).get_status()
    assert (status.is_frame_count_uncertain, status.is_complete, status.saved_frame_count) == (
        True,
        False,
        len(numbers),
    )


@pytest.mark.parametrize(("is_finished", "expected_count"), [(False, 12), (True, 10)], ids=["open", "finished early"])
def test_import_of_an_open_run_keeps_its_expected_frame_count(client, tmp_path, name, is_finished, expected_count):
    create_directory(tmp_path, expected_frame_count=12, is_finished=is_finished)
    (run := import_run(client, tmp_path, name)).finish()
    assert run.get_status().frame_count == expected_count


def test_discarded_frames_stay_non_hits_in_an_import_and_in_its_reprocessed_run(client, tmp_path, name):
    changes = {"frame_count": 9, "gaps": [], "excluded_frames": [], "discarded_frames": [(1, 8)]}
    create_directory(
        tmp_path, numbers=[0, 4], **changes
    )  # A file can have a frame that the manifest lists as discarded.
    (run := import_run(client, tmp_path, name)).finish()
    for each in (run, run.reprocess(f"{name}-b")):
        exclusions = [(gap.first_frame, gap.last_frame, gap.reason) for gap in each.get_status().excluded_frames]
        assert exclusions == [(1, 3, DISCARDED_REASON), (5, 8, DISCARDED_REASON)]


def test_import_names_each_absent_or_changed_file(client, tmp_path, name):
    create_directory(tmp_path)
    (tmp_path / "run_data_000002.h5").unlink()
    flip_bit(path := tmp_path / "run_data_000001.h5", path.read_bytes().index(b"run 4"))
    flip_bit(tmp_path / "run_attachments/mask", 0)
    text, numbers = import_incomplete_run(client, tmp_path, name)
    assert (
        "without attachment mask, the unreadable frames of run_data_000001.h5, frames 4, 6-8, which were saved" in text
    )
    assert numbers == [0, 1, 2, 3, 5]


def test_import_takes_and_reports_the_frames_of_a_file_with_damaged_metadata(client, tmp_path, name):
    create_directory(tmp_path)
    flip_bit(tmp_path / "run_data_000001.h5", 20)
    text, numbers = import_incomplete_run(client, tmp_path, name)
    assert "the damaged file run_data_000001.h5" in text and numbers == list(range(9))


def test_import_needs_no_derived_file(client, tmp_path, name):
    create_directory(tmp_path, numbers=range(8), gaps=[Gap(8, 9, "unsent")])
    for file_name in ("run_master.h5", "run_run.json", "run_data_000002.h5"):
        (tmp_path / file_name).unlink()
    assert list(read_frames(import_run(client, tmp_path, name))) == list(range(8))


def test_import_names_the_earlier_archive_that_has_frames(client, tmp_path, name):
    create_directory(tmp_path, numbers=range(3), earlier_frames=[Gap(3, 8, "in the earlier archive /old")])
    assert "frames 3-8, which are in the earlier archive /old" in import_incomplete_run(client, tmp_path, name)[0]


def test_import_names_the_frames_that_the_manifest_lists_as_lost(client, tmp_path, name):
    create_directory(tmp_path, numbers=range(6), lost_frames=[Gap(6, 8, "its file is absent")])
    assert "frames 6-8, which were saved" in import_incomplete_run(client, tmp_path, name)[0]


def test_import_omits_the_wedge_file_of_another_run(client, tmp_path, name):
    create_directory(tmp_path)
    write_wedge_file(
        tmp_path / "run_data_000003.h5", "run", range(9, 12), [(9, b"foreign")], None, FileOrigin("other", 1)
    )
    text, numbers = import_incomplete_run(client, tmp_path, name)
    assert "without run_data_000003.h5, which has the frames of another run" in text and numbers == list(range(9))


def test_name_selects_a_run_of_a_shared_export(client, tmp_path, name):
    for each in ("first", name):
        create_directory(tmp_path, each)
    with pytest.raises(InvalidRequestError, match="--name"):
        import_run(client, tmp_path, None)
    assert import_run(client, tmp_path, name).read_frame(5) == b"%s 5" % name.encode()


def test_import_of_a_run_without_its_manifests_takes_no_other_run(client, tmp_path, name):
    for each in ("first", name):
        create_directory(tmp_path, each)
    shutil.rmtree(tmp_path / f"{name}_manifests")
    with pytest.raises(InvalidRequestError, match=f"but no {name}_manifests"):
        import_run(client, tmp_path, name)


def test_late_frames_are_processed_and_rejected_ones_stay_excluded(client, shared_cluster, tmp_path, name):
    def send_frames(numbers):
        with source.open_sender() as sender:
            sender.send_frames(numbers[0], [b"frame"] * len(numbers))

    source = client.create_run(f"{name}-source", name, 6)
    send_frames(range(3))
    source.finish(6)
    source.exclude_frames([1], "ice")
    source.exclude_gaps("the sender stopped")
    client.claim_wedge(name, timeout=30).commit(b"result")
    send_frames(range(3, 5))
    run_cli("export", "frames", source.name, tmp_path, "--jobs", 1, cluster=shared_cluster)
    import_run(client, tmp_path, name).finish()
    assert list(client.claim_wedge(name, timeout=30).frame_numbers) == [0, 2, 3, 4]


def test_gap_that_was_filled_after_the_manifest_is_not_excluded(client, tmp_path, name):
    create_directory(tmp_path, gaps=[Gap(8, 9, "unsent")], excluded_frames=[Gap(8, 9, "stopped")])
    status = import_run(client, tmp_path, name).get_status()
    assert [(gap.first_frame, gap.last_frame) for gap in status.excluded_frames] == [(9, 9)]


def test_interrupted_import_says_what_it_has_left_and_the_advice_works(client, tmp_path, name, monkeypatch, caplog):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    create_directory(tmp_path)
    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr("wedgeline.archive.importing.iter_intact_payloads", interrupt)
        import_run(client, tmp_path, name)
    assert f"`wedgeline run delete {name} --force`, and import again" in caplog.text
    client.get_run(name).delete(force=True)
    assert list(read_frames(import_run(client, tmp_path, name))) == list(range(9))


def test_killed_import_leaves_a_pause_reason_and_the_exclusions(client, tmp_path, name, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    create_directory(tmp_path)
    monkeypatch.setattr("wedgeline.archive.importing._describe_absent_frames", interrupt)
    with pytest.raises(KeyboardInterrupt):
        import_run(client, tmp_path, name)
    run = client.get_run(name)
    assert "delete the run and import it again" in run.get_status().pause_reason
    run.resume()
    assert list(client.claim_wedge(run.info.processor, timeout=30).frame_numbers) == [0, 2]


def test_run_that_was_paused_for_a_check_stays_paused(client, shared_cluster, tmp_path, name):
    create_directory(tmp_path, pause_reason="two series")
    assert "two series" in run_cli("run", "import", tmp_path, "--name", name, cluster=shared_cluster).stdout
    status = client.get_run(name).get_status()
    assert (status.is_paused, status.pause_reason) == (True, "two series")


def test_count_of_an_open_run_is_uncertain(client, tmp_path, name):
    create_directory(tmp_path, frame_count=9, gaps=[], is_finished=False)
    (run := import_run(client, tmp_path, name)).finish()
    assert run.get_status().is_frame_count_uncertain


def test_import_of_an_interrupted_export_fails_and_has_an_uncertain_count(client, tmp_path, name):
    directory = create_directory(tmp_path)
    shutil.rmtree(directory.layout.manifest_directory)
    directory.claim()
    text, numbers = import_incomplete_run(client, tmp_path, name)
    assert "its export is unfinished" in text and numbers == list(range(9))
    assert client.get_run(name).get_status().is_frame_count_uncertain


def test_lost_added_metadata_is_named(client, tmp_path, name):
    create_directory(tmp_path, lost_metadata_frames=[(3, 5)])
    message, frame_numbers = import_incomplete_run(client, tmp_path, name)
    assert ("added metadata of frames 3-5" in message, frame_numbers) == (True, list(range(9)))


@pytest.mark.parametrize(
    ("changes", "generation", "expected_texts"),
    [
        ({}, 1, []),
        ({}, 0, ["frames 1 stay excluded"]),
        ({"migration_warnings": ["no checksum"]}, 1, ["its migration reported: no checksum"]),
        ({"confirmed_frames": []}, 1, ["its registry was lost"]),
        ({"confirmed_frames": [], "status_positions": POSITIONS}, 1, ["its registry was lost"]),
        ({"confirmed_frames": [], "status_positions": POSITIONS, "is_frame_count_uncertain": True}, 1, ["was lost"]),
    ],
)
def test_import_says_what_its_directory_could_not_know(
    client, tmp_path, name, caplog, changes, generation, expected_texts
):
    directory = create_directory(tmp_path, **changes)
    manifest = directory.read_manifest()
    shutil.rmtree(directory.layout.manifest_directory)
    directory.write_manifest(manifest, generation)
    import_run(client, tmp_path, name)
    messages = [record.getMessage() for record in caplog.records if record.name.endswith("importing")]
    assert all(text in message for text, message in zip(expected_texts, messages, strict=True))


def create_parent_directory(path):
    """Return the descriptor of its stage, which has no directory yet."""
    parent = create_directory(path)
    descriptor = msgspec.structs.replace(parent.descriptor, stage_names=["index"])
    parent.write_manifest(msgspec.structs.replace(parent.read_manifest(), descriptor=descriptor))
    return msgspec.structs.replace(parent.descriptor, name="run.index", run_id=9, parent_run_id=3, attachments={})


def test_added_metadata_that_only_the_directory_of_a_stage_has_is_imported(client, tmp_path, name):
    (stage := RunDirectory(tmp_path / "run.index", create_parent_directory(tmp_path / "run"))).claim()
    stage.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"delay": [0.5, 1.5]}))})
    stage.write_manifest(msgspec.structs.replace(stage.read_manifest(), frame_count=10, metadata_chunk_count=1))
    run = import_run(client, tmp_path / "run", name)
    assert run.get_frame_table()["delay"][:2].tolist() == [0.5, 1.5]


@pytest.mark.parametrize(("damaged_name", "stage_chunk_count"), [("run", 1), ("run.index", 2)])
def test_added_metadata_comes_from_the_fullest_intact_directory(
    client, tmp_path, name, damaged_name, stage_chunk_count
):
    (stage := RunDirectory(tmp_path / "run.index", create_parent_directory(tmp_path / "run"))).claim()
    for directory, count in ((RunDirectory.open(tmp_path / "run", "run"), 1), (stage, stage_chunk_count)):
        if directory.path.name != damaged_name:
            directory.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"delay": [0.5, 1.5]}))})
        manifest = msgspec.structs.replace(directory.read_manifest(), frame_count=10, metadata_chunk_count=count)
        directory.write_manifest(manifest)
    if stage_chunk_count == 1:
        import_run(client, tmp_path / "run", name)
    else:
        assert (
            "run.index_frame_metadata has 0 intact chunks" in import_incomplete_run(client, tmp_path / "run", name)[0]
        )
    assert client.get_run(name).get_frame_table()["delay"][:2].tolist() == [0.5, 1.5]


@pytest.mark.parametrize("relation", ["parent_run_id", "source_run_id"])
def test_import_of_a_deleted_run_has_the_later_labels_and_added_metadata_of_its_source(
    client, tmp_path, name, relation
):
    def describe_labels(version, sample, *own_records):
        records = [*own_records, LabelRecord(3, version, None, {"sample": sample})]
        labels = {key: value for record in records for key, value in record.changes.items()}
        return {"labels": labels, "label_version": version, "label_records": records}

    source = create_directory(tmp_path / "run", **describe_labels(7, "corrected"))
    source.add_metadata_chunks({1: encode_chunk(MetadataChunk(0, {"delay": [0.5, 1.5]}))})
    source.write_manifest(msgspec.structs.replace(source.read_manifest(), metadata_chunk_count=1))
    own_record = LabelRecord(len("again"), 5, 3, {"cell": "small"})
    deleted = create_directory(tmp_path / "again", "again", **describe_labels(5, "wrong", own_record))
    descriptor = msgspec.structs.replace(deleted.descriptor, **{relation: 3})
    deleted.write_manifest(msgspec.structs.replace(deleted.read_manifest(), descriptor=descriptor))
    run = import_run(client, tmp_path / "again", name)
    assert run.get_labels() == {"cell": "small", "sample": "corrected"}
    assert run.get_frame_table()["delay"][:2].tolist() == [0.5, 1.5]


def test_stage_that_was_deleted_after_its_parent_inherits_the_latest_label(client, tmp_path, name):
    def write_labels(directory, version, sample, run_ids):
        records = [LabelRecord(run_id, 0, source_id, {}) for run_id, source_id in itertools.pairwise(run_ids)]
        records.append(LabelRecord(1, version, None, {"sample": sample}))
        values = {"labels": {"sample": sample}, "label_version": version, "label_records": records}
        manifest = msgspec.structs.replace(directory.read_manifest(), frame_count=10, **values)
        source_run_id = 1 if run_ids[0] == 3 else None
        descriptor = msgspec.structs.replace(manifest.descriptor, source_run_id=source_run_id)
        directory.write_manifest(msgspec.structs.replace(manifest, descriptor=descriptor))

    (stage := RunDirectory(tmp_path / "run.index", create_parent_directory(tmp_path / "run"))).claim()
    write_labels(RunDirectory.open(tmp_path / "run", "run"), 5, "first", [3, 1])
    write_labels(stage, 6, "second", [9, 1])
    write_labels(create_directory(tmp_path / "s", "s"), 7, "third", [1])
    run = import_run(client, tmp_path / "run", name)
    assert [each.get_labels() for each in (run, *run.list_stages())] == [{"sample": "third"}] * 2


@pytest.mark.parametrize("newer_name", ["a", "z"])
def test_stage_comes_from_its_newest_directory(client, tmp_path, name, newer_name):
    descriptor = create_parent_directory(tmp_path / "run")
    for directory_name, generation, exclusions in (("m", 1, []), (newer_name, 2, [Gap(4, 4, "jet")])):
        (stage := RunDirectory(tmp_path / directory_name, descriptor)).claim()
        manifest = msgspec.structs.replace(stage.read_manifest(), frame_count=10, excluded_frames=exclusions)
        stage.write_manifest(manifest, generation)
    (stage_run,) = import_run(client, tmp_path / "run", name).list_stages()
    assert [gap.first_frame for gap in stage_run.get_status().excluded_frames] == [1, 4]


def test_damaged_newest_manifest_is_named(client, tmp_path, name):
    layout = create_directory(tmp_path).layout
    (layout.manifest_directory / f"{9:020d}-00000000.json").write_bytes(
        layout.list_manifest_paths()[0].read_bytes()[:-9]
    )
    message, frame_numbers = import_incomplete_run(client, tmp_path, name)
    assert ("which is the newest manifest" in message, frame_numbers) == (True, list(range(9)))
