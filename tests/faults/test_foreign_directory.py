import shutil
import signal

import pytest

import wedgeline
from tests.support import wait_until
from tests.support.resets import reset_registry
from wedgeline.cluster import local
from wedgeline.cluster_export.survey import survey_receivers


@pytest.mark.timeout(300)
@pytest.mark.parametrize("is_reset", [False, True])
def test_receiver_changes_no_byte_of_a_directory_of_another_cluster(create_cluster, is_reset, monkeypatch):
    first, second = create_cluster(receiver_count=2), create_cluster(receiver_count=2)
    with wedgeline.connect(first.config_path) as client, client.create_run("run", None).open_sender() as sender:
        sender.send_frame(0, b"frame")
    for cluster in (first, second):
        cluster.signal_node("receiver-0", signal.SIGKILL)
    directory = second.directory / "receiver-0"
    shutil.rmtree(directory)
    shutil.copytree(first.directory / "receiver-0", directory)
    for path in directory.glob("*.segment"):  # As a crash leaves it, also if the segment has been finalized.
        path.write_bytes(path.read_bytes()[:4096])
    contents = {path.name: path.read_bytes() for path in directory.iterdir()}
    if is_reset:
        reset_registry(second)
    log_path = second.directory / "logs/receiver-0.log"
    monkeypatch.setattr(local, "REJOIN_TIMEOUT", 0)  # It never joins.
    second.start_node("receiver-0")
    wait_until(lambda: "which is of another cluster" in log_path.read_text())
    survey = survey_receivers(second.config)
    assert (list(survey.replies), [text.partition(";")[0] for text in survey.problems]) == (
        ["receiver-1"],
        ["receiver-0: its data directories are of another cluster"],
    )
    assert [path.name for path in directory.iterdir() if path.read_bytes() != contents.get(path.name)] == []
