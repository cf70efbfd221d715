"""A deletion needs every file that a reader will use, and no concurrent export can take one away."""

import uuid

import h5py
import msgspec
import pytest

from tests.integration import test_deletion, test_export_frames
from tests.integration.test_export_frames import SERIES, check_master, create_run, restore_frames, send_frames
from tests.integration.test_export_results import create_stream
from tests.support import run_cli
from tests.support.export_slots import create_slot
from tests.unit.formats.test_damaged_files import flip_bit, zero_global_heap
from wedgeline.archive import results
from wedgeline.archive.export import export_attachments
from wedgeline.archive.losses import LostRecords
from wedgeline.archive.results import ResultExporter
from wedgeline.audit.export_audit import ExportAudit
from wedgeline.errors import PreconditionError
from wedgeline.formats.result_file import format_checksum, get_index_path, read_index

export = test_export_frames.export


def flip_wavelength(path):
    with h5py.File(path) as file:
        dataset = file["/entry/instrument/beam/incident_wavelength"]
        offset = path.read_bytes().index(dataset[()].tobytes(), h5py.h5o.get_info(dataset.id).addr)
    flip_bit(path, offset)


@pytest.mark.parametrize("suffix", ["data_000001.h5", "master.h5"])
@pytest.mark.parametrize("damage", [flip_wavelength, zero_global_heap])
def test_damaged_metadata_blocks_the_deletion_and_is_rewritten(client, export, tmp_path, suffix, damage):
    run = create_run(client)
    export(run)
    damage(path := tmp_path / f"{run.name}_{suffix}")
    with pytest.raises(PreconditionError, match=str(path)):
        run.delete()
    export(run)
    run.delete()
    check_master(tmp_path)
    with h5py.File(path) as file:
        assert file["/entry/instrument/beam/incident_wavelength"][()] == 1.0
    assert len(list(tmp_path.glob("data/*/*"))) == (suffix != "master.h5")


@pytest.mark.parametrize("change", ["frames", "exclusion"])
def test_outdated_master_file_blocks_the_deletion(client, export, tmp_path, change):
    run = create_run(client, range(4 if change == "frames" else 10), None)
    export(run, "--allow-incomplete")
    master_path = tmp_path / f"{run.name}_master.h5"
    outdated_master = master_path.read_bytes()
    if change == "frames":
        send_frames(run, range(4, 10))
    else:
        run.exclude_frames([9], "bad shot")
    run.finish()
    export(run)
    master_path.write_bytes(outdated_master)
    with pytest.raises(PreconditionError, match=f"{master_path} is absent, damaged or out of date"):
        run.delete()
    export(run)
    run.delete()


def test_files_without_the_start_message_block_the_deletion_and_are_rewritten(client, export, tmp_path, monkeypatch):
    run = create_run(client)
    export(run)
    for path in (tmp_path / f"{run.name}_data_000000.h5", tmp_path / f"{run.name}_attachments/start.cbor"):
        path.unlink()
    with monkeypatch.context() as patch:
        patch.setattr(LostRecords, "has_object", lambda *_: True)
        list(create_slot(client, run, tmp_path).iter_outcomes())
    export_attachments(client, run, tmp_path)
    with pytest.raises(PreconditionError, match=r"_data_000000\.h5 is incomplete"):
        run.delete()
    assert export(run)["written_wedge_count"] == 1
    with h5py.File(tmp_path / f"{run.name}_data_000000.h5") as file:
        assert (file["/entry/instrument/detector/pixel_mask"][()] == SERIES.pixel_mask).all()
    run.delete()


def test_metadata_needs_a_copy_unless_another_run_has_the_same(client, tmp_path):
    source = create_run(client, attachments={}, metadata={"sample": "lysozyme"})
    source.reprocess(f"{source.name}-same").delete()
    run = source.reprocess(f"{source.name}-other", metadata={"threshold": 5})
    with pytest.raises(PreconditionError, match="its metadata"):
        run.delete()
    layout = export_attachments(client, run, tmp_path)[0].layout
    (path,) = layout.list_manifest_paths()
    path.write_bytes(path.read_bytes().replace(b'"threshold":5', b'"threshold":4'))
    with pytest.raises(PreconditionError, match=str(layout.manifest_directory)):
        run.delete()
    export_attachments(client, run, tmp_path)
    run.delete()


def test_export_of_a_reprocessed_run_has_the_files_that_results_name(client, export, tmp_path):
    original = create_run(client)
    start = SERIES.encode_start(incident_wavelength=2.5)
    run = original.reprocess(f"{original.name}-2", wedge_size=3, attachments={"start.cbor": start})
    export(run)
    check_master(tmp_path)
    for name, wavelength in ((original.name, 1.0), (run.name, 2.5)):
        with h5py.File(tmp_path / f"{name}_data_000001.h5") as file:
            assert (file["/entry/data/data"][()] == [SERIES.compute_image(number) for number in range(4, 8)]).all()
            assert file["/entry/instrument/beam/incident_wavelength"][()] == wavelength
    assert export(original)["written_wedge_count"] == 0
    original.delete()
    run.delete()


def test_outdated_link_file_blocks_the_deletion(client, export, tmp_path):
    run = create_run(client, [0, 1, 3, 4, 5, 6, 7, 8, 9])
    export(run, "--allow-incomplete", expected_status=3)
    outdated_link = (path := tmp_path / f"{run.name}_data_000000.h5").read_bytes()
    send_frames(run, [2])
    export(run)
    path.write_bytes(outdated_link)
    with pytest.raises(PreconditionError, match=f"{path} is absent, damaged or out of date"):
        run.delete()
    assert export(run)["written_wedge_count"] == 0
    run.delete()
    check_master(tmp_path)


def test_deletion_of_the_other_holder_of_an_attachment_during_the_verification_blocks_nothing(
    client, tmp_path, monkeypatch
):
    def verify_and_delete(audit):
        contents = verify_contents(audit)
        other_run.delete(force=True)
        return contents

    source, verify_contents = test_deletion.create_run(client), ExportAudit.verify_contents
    run, other_run = (source.reprocess(f"{source.name}-{n}", attachments={"cell": b"P 1"}) for n in range(2))
    export_attachments(client, run, tmp_path)
    monkeypatch.setattr(ExportAudit, "verify_contents", verify_and_delete)
    run.delete()
    assert {run.name, other_run.name}.isdisjoint(each.name for each in client.list_runs())


@pytest.mark.parametrize("is_exported", [True, False])
def test_frames_that_a_concurrent_deletion_leaves_to_the_run_are_verified(client, tmp_path, monkeypatch, is_exported):
    def verify_and_delete(audit):
        contents = verify_contents(audit)
        source.delete(force=True)
        return contents

    source, verify_contents = test_deletion.create_run(client), ExportAudit.verify_contents
    run = source.reprocess(f"{source.name}-2", metadata={"sample": "lysozyme"})
    test_deletion.export_run(client, run, tmp_path)
    if not is_exported:
        next(tmp_path.glob("*_data_000001.h5")).unlink()
    monkeypatch.setattr(ExportAudit, "verify_contents", verify_and_delete)
    if is_exported:
        run.delete()
    else:
        with pytest.raises(PreconditionError, match=r"no verified export holds 2 frames \(2-3;.*_data_000001\.h5"):
            run.delete()
    assert (run.name in [each.name for each in client.list_runs()]) != is_exported


def test_successor_of_a_deleted_original_exports_the_files_that_results_name(client, export, tmp_path):
    original = create_run(client)
    run = original.reprocess(f"{original.name}-2", wedge_size=3)
    original.delete(force=True)
    export(run)
    check_master(tmp_path)
    with h5py.File(tmp_path / f"{original.name}_data_000001.h5") as file:
        assert (file["/entry/data/data"][()] == [SERIES.compute_image(number) for number in range(4, 8)]).all()
    assert "choose another directory" in export(create_run(client, name=original.name), expected_status=1)
    run.delete()


def test_successor_of_a_deleted_original_replaces_no_file_of_a_later_run(client, export, tmp_path):
    original = create_run(client)
    run = original.reprocess(f"{original.name}-2")
    original.delete(force=True)
    export(create_run(client, name=original.name, get_payload=lambda number: b"later"))
    assert "choose another directory" in export(run, expected_status=1)
    assert restore_frames(tmp_path) == dict.fromkeys(range(10), b"later")


@pytest.fixture
def exported_runs(client, tmp_path):
    """The first run is exported, with its results in the file to which the function exports those of a second."""
    run, other_run = test_deletion.create_run(client), test_deletion.create_run(client, prefix=b"other")
    test_deletion.export_run(client, run, tmp_path)
    return run, ResultExporter(client, other_run, tmp_path / "results").replace_file


def test_replacement_of_the_results_during_the_verification_blocks_the_deletion(exported_runs, tmp_path, monkeypatch):
    def verify_and_replace(audit):
        contents = verify_contents(audit)
        replace_results()
        return contents

    (run, replace_results), verify_contents = exported_runs, ExportAudit.verify_contents
    monkeypatch.setattr(ExportAudit, "verify_contents", verify_and_replace)
    with pytest.raises(PreconditionError, match="replaced during the verification"):
        run.delete()
    expected_names = ["results", "results.index.json", "results.versions"]
    assert sorted(path.name for path in tmp_path.glob("results*")) == expected_names


def test_results_of_a_run_that_is_deleted_during_their_replacement_are_kept(exported_runs, tmp_path, monkeypatch):
    def list_and_delete(*arguments):
        readable_results = list_results(*arguments)
        run.delete()
        return readable_results

    (run, replace_results), list_results = exported_runs, ResultExporter._list_readable_results
    monkeypatch.setattr(ResultExporter, "_list_readable_results", list_and_delete)
    replace_results()
    (index_path,) = tmp_path.glob(f"results{results.SUPERSEDED_INFIX}*.index.json")
    assert index_path.with_suffix("").with_suffix("").read_bytes() == b"first result 0first result 1"


def test_results_file_without_an_index_is_kept_unless_its_successor_has_its_bytes(client, exported_runs, tmp_path):
    run, replace_results = exported_runs
    get_index_path(tmp_path / "results").unlink()
    ResultExporter(client, run, tmp_path / "results").replace_file()
    run.delete()
    get_index_path(tmp_path / "results").unlink()
    replace_results()
    assert [path.read_bytes() for path in tmp_path.glob("results.superseded-*")] == [b"first result 0first result 1"]


def test_stream_that_matches_only_its_own_index_is_no_copy(client, shared_cluster, tmp_path):
    name = f"deletion-{uuid.uuid4().hex}"
    source = create_run(client, range(4), 4, attachments={})
    run, path = source.reprocess(name, name), tmp_path / "stream"
    client.claim_wedge(name, timeout=60).commit(create_stream(0))
    run_cli("export", "results", name, path, "--format", "crystfel", cluster=shared_cluster)
    index = read_index(path)
    path.write_bytes(create_stream(1))
    index.results[0] = msgspec.structs.replace(index.results[0], checksum=format_checksum(create_stream(1)))
    get_index_path(path).write_bytes(msgspec.json.encode(index))
    with pytest.raises(PreconditionError, match="1 results"):
        run.delete()
    path.unlink()
    ResultExporter(client, run, path, "crystfel").replace_file()
    run.delete()


@pytest.mark.parametrize("change", ["finish", "uncertain_finish", "confirmation"])
def test_master_file_from_before_a_finish_blocks_the_deletion(client, export, change):
    run = create_run(client, range(10), None)
    if change == "confirmation":
        run.finish(10, may_lack_last_frames=True)
    export(run, "--allow-incomplete")
    run.finish(10, may_lack_last_frames=change == "uncertain_finish")
    with pytest.raises(PreconditionError, match="out of date"):
        run.delete()
    export(run, "--allow-incomplete")
    run.delete()


def test_result_export_with_exclusions_past_the_frame_count_permits_the_deletion(client, export, tmp_path):
    run = create_run(client, range(2), None)
    run.exclude_frames(range(2, 4), "beam dump")
    client.claim_wedge(run.name, timeout=60).commit(b"result")
    index = ResultExporter(client, run, tmp_path / "results.bin").replace_file()
    assert index.results[0].excluded_frames == [2, 3]
    run.finish(3)
    export(run)
    run.delete()


def test_export_from_before_a_lower_frame_count_blocks_the_deletion(client, export):
    run = create_run(client, frame_count=None, expected_frame_count=12)
    run.finish()
    export(run, "--allow-incomplete", expected_status=3)
    run.finish(stopped_early=True)
    with pytest.raises(PreconditionError, match="out of date"):
        run.delete()
    export(run)
    run.delete()


@pytest.mark.parametrize("suffix", ["data_000001.h5", "frame_metadata.csv"])
def test_damaged_derived_file_of_a_reprocessed_run_blocks_its_deletion(client, export, tmp_path, suffix):
    original = create_run(client)
    original.add_frame_metadata(0, {"delay": [1.5]})
    export(run := original.reprocess(f"{original.name}-2"))
    original.delete(force=True)
    flip_bit(path := tmp_path / f"{run.name}_{suffix}", 10)
    with pytest.raises(PreconditionError, match=f"{path} is absent, damaged"):
        run.delete()
    export(run)
    run.delete()
