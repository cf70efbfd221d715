"""What a restore must not undo, and what it must."""

import contextlib
import signal

import h5py
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.crystals import create_random_crystals, encode_stream
from tests.support.monitoring import start_command
from wedgeline.archive.destination import open_archive
from wedgeline.cluster import probes
from wedgeline.cluster.backup import dump_registry, restore_registry
from wedgeline.cluster.preflight import check_cluster
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.merging import Merger, follow_runs
from wedgeline.storage.segment import SEGMENT_SUFFIX


def get_states(client):
    return {receiver.name: receiver.state for receiver in client.get_status(60).receivers}


def wait_for_retirement(cluster, client, name):
    client.drain_receiver(name)
    node, credential = cluster.config.get_receiver(name), cluster.config.load_credential()
    wait_until(lambda: probes.get_receiver_report(node, credential, timeout=30).health.problem == f"{name} is retired")


def test_receivers_stay_retired_after_a_restore_and_a_restart(cluster, tmp_path):
    path = tmp_path / "registry.dump"
    dump_registry(cluster.config, path, force=False)
    with wedgeline.connect(cluster.config_path) as client:
        wait_for_retirement(cluster, client, "receiver-2")
        for index in range(3):
            cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
        for index in range(3):
            cluster.signal_node(f"receiver-{index}", signal.SIGKILL)
            cluster.start_node(f"receiver-{index}")
        cluster.start_node("coordinator-0")
        restore_registry(cluster.config, path, force=True)
        assert get_states(client) == {"receiver-0": "active", "receiver-1": "active", "receiver-2": "retired"}
        with client.create_run("run", None).open_sender() as sender:
            sender.send_frames(0, [bytes(200_000)] * 30)
    assert not list(cluster.config.get_receiver("receiver-2").data_directories[0].glob(f"*{SEGMENT_SUFFIX}"))


def test_deleted_run_that_a_restore_brings_back_completes(create_cluster, tmp_path):
    def list_result_segments():
        return list(cluster.directory.glob(f"receiver-*/{run.info.run_id:016x}*{SEGMENT_SUFFIX}"))

    cluster, path = create_cluster(receiver_count=2), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        original = client.create_run("original", None, wedge_size=1)
        with original.open_sender() as sender:
            sender.send_frame(0, b"frame")
        run = original.reprocess("second", "processor")
        dump_registry(cluster.config, path, force=False)
        client.claim_wedge("processor", timeout=60).commit(b"first result")
        assert list_result_segments()
        run.delete(force=True)
        wait_until(lambda: not list_result_segments())
        restore_registry(cluster.config, path, force=True)
        client.claim_wedge("processor", timeout=60).commit(b"second result")
        assert client.get_run("second").get_result(0).payload == b"second result"


def test_recovered_run_has_its_own_attachments_or_none(cluster, tmp_path):
    path = tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        first_run = client.create_run("first", "processor")
        dump_registry(cluster.config, path, force=False)
        first_run.reprocess("corrected", attachments={"geometry": b"corrected"})
        for name, attachments in (("dark", {}), ("light", {"geometry": b"own"})):
            with client.create_run(name, None, attachments=attachments).open_sender() as sender:
                sender.send_frame(0, name.encode())
        restore_registry(cluster.config, path, force=True)
        runs = wait_until(lambda: len(runs := client.list_runs(timeout=60)) == 3 and runs)
        runs = sorted((run for run in runs if run.name != "first"), key=lambda run: run.info.frame_set_id)
        assert [dict(run.attachments) for run in runs] == [{}, {"attachment-1": b"own"}]


def test_check_reports_a_new_receiver_with_a_retired_name(cluster):
    with wedgeline.connect(cluster.config_path) as client:
        wait_for_retirement(cluster, client, "receiver-2")
    cluster.signal_node("receiver-2", signal.SIGKILL)
    for path in cluster.config.get_receiver("receiver-2").data_directories[0].iterdir():
        path.unlink()
    with start_command("receiver", "serve", "--name", "receiver-2", config_path=cluster.config_path):
        wait_until(lambda: any("name of a retired receiver" in row.detail for row in check_cluster(cluster.config)))
        run_cli("cluster", "check", cluster=cluster, expected_status=1)


@pytest.mark.parametrize("is_forgotten", [True, False])
def test_iterator_raises_only_if_a_restore_forgot_a_result_that_it_has_yielded(cluster, tmp_path, is_forgotten):
    path = tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"first", b"second"])
        run.finish()
        dump_registry(cluster.config, path, force=False)
        client.claim_wedge("processor", timeout=60).commit(b"before")
        if not is_forgotten:
            dump_registry(cluster.config, path, force=True)
        results = run.iter_results(follow=True, timeout=120)
        assert next(results).payload == b"before"
        restore_registry(cluster.config, path, force=True)
        for _ in range(1 + is_forgotten):
            client.claim_wedge("processor", timeout=60).commit(b"after")
        if is_forgotten:
            with pytest.raises(wedgeline.PreconditionError, match="forgotten the result at cursor 1"):
                next(results)
        else:
            assert [(result.wedge_index, result.payload) for result in results] == [(1, b"after")]


IMAGE_FORMAT = wedgeline.ImageFormat((4, 4), "uint16", pixel_mask=np.eye(4, dtype=bool))
CONTINUATION_METADATA = {"source": "stream-v2", "first_image_id": 5}


def create_recovered_run(cluster, client, tmp_path, **arguments):
    dump_registry(cluster.config, path := tmp_path / "registry.dump", force=False)
    with client.create_run("run", "processor", **arguments).open_sender() as sender:
        sender.send_frame(0, ImageEncoder(IMAGE_FORMAT).encode_image(0, np.ones((4, 4), "uint16")))
    restore_registry(cluster.config, path, force=True)
    (run,) = wait_until(lambda: client.list_runs(timeout=60))
    return run


@pytest.mark.parametrize("stages", [[], [wedgeline.Stage("index", "indexer")]], ids=["plain", "stage"])
def test_recovered_run_keeps_its_image_format(cluster, tmp_path, stages):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_recovered_run(cluster, client, tmp_path, image_format=IMAGE_FORMAT, stages=stages)
        assert run.image_format == run.reprocess("again", "processor").image_format == IMAGE_FORMAT
        run.finish()
    run_cli("export", "frames", run.name, tmp_path / "export", cluster=cluster)
    with h5py.File(tmp_path / f"export/{run.name}_master.h5") as file:
        np.testing.assert_array_equal(file["/entry/instrument/detector/pixel_mask"], IMAGE_FORMAT.pixel_mask)


@pytest.mark.parametrize(
    ("name", "metadata", "expected_names"),
    [
        ("start.cbor", {}, ["attachment-1", "start.cbor", "attachment-2"]),
        ("reference.cbor", {}, ["attachment-1", "attachment-2", "attachment-3"]),
        ("start.cbor", CONTINUATION_METADATA, ["attachment-1", "attachment-2", "attachment-3"]),
    ],
    ids=["start message", "other name", "continuation"],
)
def test_recovered_run_gets_only_a_start_message_that_describes_its_frames(
    cluster, tmp_path, name, metadata, expected_names
):
    attachments = {"geometry": b"geometry", name: IMAGE_FORMAT.encode_start(), "cell": b"cell"}
    with wedgeline.connect(cluster.config_path) as client:
        run = create_recovered_run(cluster, client, tmp_path, attachments=attachments, metadata=metadata)
        assert dict(run.attachments) == dict(zip(expected_names, attachments.values(), strict=True))


@pytest.mark.parametrize("metadata", [None, CONTINUATION_METADATA], ids=["without metadata", "with metadata"])
def test_reprocessed_recovered_run_takes_a_reattached_start_message(cluster, tmp_path, metadata):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_recovered_run(cluster, client, tmp_path, image_format=IMAGE_FORMAT, metadata=CONTINUATION_METADATA)
        attachments = {"start.cbor": run.attachments["attachment-1"]}
        reprocessed_run = run.reprocess("again", "processor", attachments=attachments, metadata=metadata)
        assert reprocessed_run.image_format == IMAGE_FORMAT


@pytest.mark.timeout(180)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="first_image_id is stored only in the registry")
def test_recovered_continuation_keeps_its_image_format(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = create_recovered_run(cluster, client, tmp_path, image_format=IMAGE_FORMAT, metadata=CONTINUATION_METADATA)
        assert run.image_format == IMAGE_FORMAT


def test_saved_cursor_is_refused_after_a_restore_that_forgot_its_result(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        dump_registry(cluster.config, tmp_path / "registry.dump", force=False)
        client.claim_wedge("processor", timeout=60).commit(b"before")
        (result,) = run.iter_results()
        restore_registry(cluster.config, tmp_path / "registry.dump", force=True)
        client.claim_wedge("processor", timeout=60).commit(b"after")
        with pytest.raises(wedgeline.PreconditionError):
            list(run.iter_results(after=result.cursor))
        (result,) = run.iter_results()
        assert (result.payload, result.cursor) == (b"after", 2**32 + 1)
        assert list(run.iter_results(after=result.cursor)) == []


def test_saved_cursors_stay_valid_until_a_restore_forgets_their_results(cluster, tmp_path):
    def read_results(after):
        return list(client.get_run("run").iter_results(after))

    with wedgeline.connect(cluster.config_path) as client:
        with client.create_run("run", "processor", wedge_size=1).open_sender() as sender:
            for frame_number in range(3):
                sender.send_frame(frame_number, b"frame")
        kept_results, forgotten_results = [], []
        for _ in range(2):
            client.claim_wedge("processor", timeout=60).commit(b"kept")
            dump_registry(cluster.config, tmp_path / "registry.dump", force=True)
            client.claim_wedge("processor", timeout=60).commit(b"forgotten")
            *_, kept_result, forgotten_result = read_results(None)
            kept_results.append(kept_result)
            forgotten_results.append(forgotten_result)
            restore_registry(cluster.config, tmp_path / "registry.dump", force=True)
        assert kept_results[0].cursor < kept_results[1].cursor
        for index, result in enumerate(kept_results):
            assert read_results(result.cursor) == kept_results[index + 1 :]
        for result in forgotten_results:
            with pytest.raises(wedgeline.PreconditionError):
                read_results(result.cursor)


@pytest.mark.timeout(180)
def test_saved_cursor_is_refused_by_a_new_run_object_after_a_restore(cluster, tmp_path):
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frame(0, b"frame")
        dump_registry(cluster.config, tmp_path / "registry.dump", force=False)
        client.claim_wedge("processor", timeout=60).commit(b"before")
        (result,) = run.iter_results()
        restore_registry(cluster.config, tmp_path / "registry.dump", force=True)
        client.claim_wedge("processor", timeout=60).commit(b"after")
        with pytest.raises(wedgeline.PreconditionError):
            list(client.get_run("run").iter_results(after=result.cursor))


def test_read_that_awaits_adoption_does_not_report_an_unreachable_registry(cluster, tmp_path):
    def get_read_error():
        with pytest.raises(wedgeline.UnavailableError) as error:
            run.read_frame(1, timeout=2)
        return str(error.value)

    path = tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        open_archive(client, tmp_path / "archive", keeps_only_hits=False, may_release=False)
        dump_registry(cluster.config, path, force=False)
        restore_registry(cluster.config, path, force=True)
        assert run.get_status(timeout=60).awaits_adoption
        wait_until(lambda: "the registry is reachable" in (message := get_read_error()) and "archiver" in message)
        for index in range(3):
            cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
        wait_until(lambda: "the registry did not answer" in get_read_error())


def test_merge_of_two_runs_does_not_await_adoption(cluster, tmp_path):
    path = tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        open_archive(client, tmp_path / "archive", keeps_only_hits=False, may_release=False)
        with contextlib.ExitStack() as senders:
            for seed, name in enumerate("ab"):
                sender = senders.enter_context(client.create_run(name, name, wedge_size=2).open_sender())
                sender.send_frames(0, [name.encode()] * 2)
                sender.flush()
                client.claim_wedge(name, timeout=60).commit(encode_stream(create_random_crystals(range(2), seed)))
            dump_registry(cluster.config, path, force=False)
        restore_registry(cluster.config, path, force=True)
        assert client.get_run("a", timeout=60).get_status(timeout=60).awaits_adoption
        (statistics,) = follow_runs(client, ["a", "b"], Merger("P43212"), follow=False)
    assert statistics.total.crystal_count == 4


@pytest.mark.parametrize(
    ("forgotten_count", "new_count"),
    [(2, 1), (1, 2), (3, 3), (0, 2)],
    ids=["fewer results", "replaced result", "drained twice with one count", "nothing forgotten"],
)
def test_merge_stops_only_if_a_restore_forgot_a_merged_result(cluster, tmp_path, forgotten_count, new_count):
    def commit_results(result_count):
        for seed in range(result_count):
            lease = client.claim_wedge("a", timeout=60)
            lease.commit(encode_stream(create_random_crystals([lease.wedge_index], seed)))

    with wedgeline.connect(cluster.config_path) as client:
        run, open_run = (client.create_run(name, name, wedge_size=1) for name in "ab")
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame"] * 4)
        run.finish()
        commit_results(1)
        dump_registry(cluster.config, tmp_path / "registry.dump", force=False)
        commit_results(forgotten_count)
        reports = follow_runs(client, ["a", "b"], Merger("P43212"))
        next(report for report in reports if report.total.crystal_count == 1 + forgotten_count)
        restore_registry(cluster.config, tmp_path / "registry.dump", force=True)
        commit_results(new_count)
        if new_count < 3:
            run.exclude_frames(range(1 + new_count, 4), "ice rings")
        open_run.finish(timeout=60)
        if forgotten_count:
            with pytest.raises(wedgeline.RegistryMismatchError, match="start the merge again"):
                list(reports)
        else:
            assert list(reports)[-1].total.crystal_count == 1 + new_count
