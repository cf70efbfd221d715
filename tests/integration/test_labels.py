"""Labels through the commands, the archive, exports, an import and the loss of the registry."""

import json
import secrets

import h5py
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.monitoring import UNSAFE_TEXT, create_unique_run, run_json_command, start_command
from tests.support.registry_loss import destroy_registry, export_cluster, open_directory
from wedgeline.archive.importing import import_run

TEXT_LABELS = {"a": "007", "b": "1e3", "c": "true", "d": "溶菌酶 Å", "e": UNSAFE_TEXT, "f": "x=y", "g": "[1]", "h": ""}


def create_image_run(client, name, **options):
    run = client.create_run(name, name, 4, image_format=wedgeline.ImageFormat((4, 4), "uint16"), **options)
    with run.open_sender() as sender:
        for number in range(4):
            sender.send_image(number, np.zeros((4, 4), "uint16"))
    run.finish()
    return run


def read_labels(path):
    """Return the labels of the manifest, after a check that the master file has the same."""
    directory = open_directory(path)
    labels = directory.read_manifest().get_labels()
    with h5py.File(directory.layout.master_path) as file:
        assert file["entry/sample/name"].asstr()[()] == labels.get("sample", directory.descriptor.name)
        assert (json.loads(file["entry/labels/data"][()]) if "labels" in file["entry"] else {}) == labels
    return labels


def test_commands_set_show_and_select_labels_as_text(shared_cluster, client):
    name = f"run-{secrets.token_hex(4)}"
    options = "--frames", 1, "--frame-size", 1000, "--label", f"scan={name}", "--label", "old=1"
    run_cli("simulate", name, *options, cluster=shared_cluster)
    other_run = create_unique_run(client, labels={"scan": name, "a": "7"})
    assignments = [f"{key}={value}" for key, value in TEXT_LABELS.items()]
    reply = run_json_command("run", "label", name, *assignments, "--remove", "old", cluster=shared_cluster)
    assert reply["labels"] == client.get_run(name).get_labels() == {**TEXT_LABELS, "scan": name}

    selection = "--where", f"scan={name}", "--where", "a=007"
    (status,) = run_json_command("run", "list", *selection, cluster=shared_cluster.worker_config_path)["runs"]
    assert (status["name"], status["labels"]) == (name, reply["labels"])
    for arguments in (("run", "list", *selection), ("status", name)):
        output = run_cli(*arguments, cluster=shared_cluster).stdout
        assert "a=007 b=1e3 c=true 'd=溶菌酶 Å'" in output
        assert "\x1b" not in output
    assert [run.name for run in client.list_runs(where={"scan": name})] == [name, other_run.name]


def test_only_the_operator_changes_labels(shared_cluster, client):
    run = create_unique_run(client, labels={"sample": "a"})
    with wedgeline.connect(shared_cluster.worker_config_path) as worker_client:
        with pytest.raises(wedgeline.AuthenticationError):
            worker_client.get_run(run.name).set_labels({"sample": "b"})
        assert worker_client.get_run(run.name).get_labels() == {"sample": "a"}


def test_repeated_creation_compares_the_initial_labels(client):
    run = create_unique_run(client, labels={"sample": "a"})
    run.set_labels({"sample": "b"})
    repeated = client.create_run(run.name, run.processor, 10, labels={"sample": "a"}, exist_ok=True)
    assert repeated.get_labels() == {"sample": "b"}
    with pytest.raises(wedgeline.RunExistsError, match="differs in labels"):
        client.create_run(run.name, run.processor, 10, labels={"sample": "c"}, exist_ok=True)


def test_change_reaches_the_archive_and_outlasts_a_backup_an_old_dump_and_the_registry(cluster, tmp_path):
    archive = tmp_path / "archive"
    with wedgeline.connect(cluster.config_path) as client:
        run = create_image_run(client, "run", labels={"sample": "wrong"}, stages=[wedgeline.Stage("index", "index")])
        for processor in ("run", "index"):
            client.claim_wedge(processor, timeout=60, lease_duration=600).commit(b"result")
        with start_command("archive", archive, "--slots", 1, config_path=cluster.config_path) as archiver:
            wait_until(lambda: run.get_status().is_archived)
            layouts = [open_directory(archive / name).layout for name in ("run", "run.index")]
            backup = {path: path.read_bytes() for path in (layout.list_manifest_paths()[0] for layout in layouts)}
            run_cli("registry", "dump", tmp_path / "old.dump", cluster=cluster)
            labels = run.set_labels({"sample": "007", **TEXT_LABELS})
            stage_labels = client.get_run("run.index").set_labels({"a": None, "program": "xgandalf"})
            wait_until(lambda: run.get_status().is_archived)
            archiver.terminate()
            archiver.wait(120)
        assert (read_labels(archive / "run"), read_labels(archive / "run.index")) == (labels, stage_labels)

        for path, payload in backup.items():
            path.write_bytes(payload)
        assert import_run(client, archive / "run", "imported").get_labels() == labels
        assert client.get_run("imported.index").get_labels() == stage_labels

        create_image_run(client, "later", labels={"sample": "1e3"}).reprocess("again")
    destroy_registry(cluster)
    export_cluster(cluster, archive, "--dump", tmp_path / "old.dump", expected_status=None)
    assert (read_labels(archive / "run"), read_labels(archive / "run.index")) == (labels, stage_labels)
    assert read_labels(archive / "later") == read_labels(archive / "again") == {"sample": "1e3"}


def test_deletion_needs_an_export_with_the_current_labels(shared_cluster, client, tmp_path):
    run = create_image_run(client, f"run-{secrets.token_hex(4)}")
    arguments = "export", "frames", run.name, tmp_path, "--jobs", 1
    run_cli(*arguments, cluster=shared_cluster)
    assert read_labels(tmp_path) == {}
    run.set_labels({"sample": "lysozyme"})
    with pytest.raises(wedgeline.PreconditionError, match=r"the labels in .* are out of date"):
        run.delete()
    run_cli(*arguments, cluster=shared_cluster)
    run.delete()
    assert read_labels(tmp_path) == {"sample": "lysozyme"}


def test_label_that_a_stage_has_removed_stays_hidden_after_a_change_of_another(client):
    run = client.create_run("hiding", "hiding", stages=[wedgeline.Stage("index", "hiding-index")], labels={"a": "1"})
    (stage,) = run.list_stages()
    stage.set_labels({"a": None})
    run.set_labels({"a": None})
    stage.set_labels({"b": "2"})
    run.set_labels({"a": "3"})
    assert stage.get_labels() == {"b": "2"}
