"""Callers that contradict each other while nodes die, and values that no receiver has any more."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

import wedgeline
from tests.faults.test_lost_records import corrupt_every_copy
from tests.support import run_cli, wait_until
from wedgeline import InvalidRequestError, UnavailableError
from wedgeline.client.added_metadata import AddedMetadataReader, ChunkStore
from wedgeline.protocol import control

CALL_FRAME_COUNT = 5000  # Each call has at least two chunks.


def read_values(client, run, frame_count, timeout=120):
    reader = AddedMetadataReader(client.registry, client.records, run.info)
    return reader.read_metadata(timeout=timeout).get_values("writer", range(frame_count))


def test_exactly_one_of_two_contradicting_calls_is_stored_while_nodes_die(cluster):
    def add_values(writer_index, call_index):
        barrier.wait(300)
        columns = {"writer": [writer_index] * CALL_FRAME_COUNT}
        try:
            runs[writer_index].add_frame_metadata(call_index * CALL_FRAME_COUNT, columns, timeout=120)
        except InvalidRequestError as error:
            assert "contradicts" in str(error)
            return []
        return columns["writer"]

    barrier, expected = threading.Barrier(3), []
    with (
        wedgeline.connect(cluster.config_path) as client,
        wedgeline.connect(cluster.config_path) as rival,
        ThreadPoolExecutor(2) as executor,
    ):
        runs = [client.create_run("run", None), rival.get_run("run")]
        victims = {5: "coordinator-0", 10: "receiver-0", 15: "coordinator-1", 20: "coordinator-2", 25: "receiver-1"}
        for call_index in range(30):
            futures = [executor.submit(add_values, writer_index, call_index) for writer_index in range(2)]
            barrier.wait(300)
            if name := victims.get(call_index):
                cluster.signal_node(name, signal.SIGKILL)
            accepted_values = [value for future in futures for value in future.result()]
            assert len(accepted_values) == CALL_FRAME_COUNT
            expected += accepted_values
            if name:
                cluster.start_node(name)
        cluster.signal_node("receiver-2", signal.SIGKILL)
        assert read_values(client, runs[0], len(expected)) == expected


@pytest.mark.usefixtures("default_registry_timeout")
def test_values_that_the_receivers_have_lost_come_from_an_export_or_can_be_added_again(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        run.finish(0)
        run.add_frame_metadata(0, {"writer": [1]})
        run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=cluster)
        run.add_frame_metadata(1, {"writer": [2]})
        store = ChunkStore(client.registry, client.records, run.info)
        for receiver in cluster.config.receivers:
            cluster.signal_node(receiver.name, signal.SIGKILL)
        wait_until(lambda: len(store.list_chunks().lost_object_ids) == 2)
        with pytest.raises(UnavailableError, match="added metadata of frames 1 of run run"):
            read_values(client, run, 2, timeout=1)
        for receiver in cluster.config.receivers:
            for path in receiver.data_directories[0].glob("*.segment"):
                path.unlink()
            cluster.start_node(receiver.name)
        listing = wait_until(lambda: (listing := store.list_chunks()).is_loss_final and listing)
        for lost_object_ids in ([], listing.lost_object_ids):  # After a takeover, and while a receiver counts as down.
            outdated_listing = replace(listing, lost_object_ids=lost_object_ids, is_loss_final=False)
            assert [chunk.first_frame for _, chunk in store.iter_chunks(outdated_listing, 120)] == [0]
        assert read_values(client, run, 2) == [1, None]
        assert list(run.read_added_metadata(120).lost_frames) == [1]
        run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=cluster)
        assert list(wedgeline.open_archive(tmp_path).get_run("run").read_added_metadata().lost_frames) == [1]
        run.add_frame_metadata(0, {"writer": [1, 2]})
        assert read_values(client, run, 2) == [1, 2]


def test_read_error_neither_changes_nor_hides_a_value(create_cluster):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        run.add_frame_metadata(0, {"writer": ["dark-state"]})
        for receiver in cluster.config.receivers:  # Empties their caches.
            cluster.signal_node(receiver.name, signal.SIGKILL)
            cluster.start_node(receiver.name)
        corrupt_every_copy(cluster, b"dark-state")
        assert list(run.read_added_metadata(120).lost_frames) == [0]
        with pytest.raises(UnavailableError, match="no value of this call is stored"):
            run.add_frame_metadata(0, {"writer": ["light-state"]}, timeout=120)
        corrupt_every_copy(cluster, b"eark-state")  # Flips the bit back.
        wait_until(lambda: run.read_added_metadata(120).get_values("writer", [0]) == ["dark-state"], 240)
        assert not run.read_added_metadata().lost_frames


def test_writer_that_cannot_read_the_archive_stores_nothing_over_a_lost_chunk(client, tmp_path, monkeypatch):
    def list_lost_chunks(*arguments, **keywords):
        listing = list_chunks(*arguments, **keywords)
        return replace(listing, lost_object_ids=[lost_entry.pointer.object_id], is_loss_final=True)

    def list_archive(request, *arguments):
        return (
            Mock(frame_locations=[location]) if isinstance(request, control.GetExports) else call(request, *arguments)
        )

    run = client.create_run("unmounted", None)
    run.add_frame_metadata(0, {"writer": [1]})
    list_chunks, call = ChunkStore.list_chunks, client.registry.call
    (lost_entry,) = ChunkStore(client.registry, client.records, run.info).list_chunks().entries
    location = control.FrameLocation(control.HostPath("host", bytes(tmp_path / "run")), "run", 1, "run", 1, 1, "marker")
    monkeypatch.setattr(ChunkStore, "list_chunks", list_lost_chunks)
    monkeypatch.setattr(client.registry, "call", list_archive)
    with pytest.raises(UnavailableError, match="this host cannot read"):
        run.add_frame_metadata(0, {"writer": [2]})
    run.add_frame_metadata(0, {"writer": [1]})
    run.add_frame_metadata(0, {"other": [3]})
    assert read_values(client, run, 1) == [1]
