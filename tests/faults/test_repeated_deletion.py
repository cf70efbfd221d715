"""A deletion that is repeated after a restore keeps the frames that a forgotten run may need."""

import pytest

import wedgeline
from wedgeline.cli.run import delete_run
from wedgeline.cluster.backup import dump_registry, restore_registry


@pytest.mark.timeout(180)
def test_repeated_deletion_names_the_run_that_keeps_the_frames(cluster, tmp_path, capsys):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor")
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        run.finish()
        dump_registry(cluster.config, tmp_path / "registry.dump", force=True)
        run.reprocess("second")
        run.delete(force=True)
        restore_registry(cluster.config, tmp_path / "registry.dump", force=True)
        delete_run("run", force=True, cluster=cluster.config_path)
        (placeholder,) = client.list_runs()
        assert f"its frames remain in run {placeholder.info.name}" in capsys.readouterr().err
        assert placeholder.read_frame(0) == b"frame"
        delete_run(placeholder.info.name, force=True, cluster=cluster.config_path)
        assert client.list_runs() == []
