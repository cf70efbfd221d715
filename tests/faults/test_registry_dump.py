import signal

import msgspec
import pytest

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.etcd import EtcdMembers
from wedgeline.cluster.backup import dump_registry, restore_registry
from wedgeline.cluster.recovery import collect_seen_epoch, recover_registry
from wedgeline.errors import InvalidRequestError, PreconditionError, StaleTokenError, WedgelineError
from wedgeline.registry import dump, schema
from wedgeline.registry.frame_sets.forgotten import format_recovered_name


def test_restore_after_every_registry_disk_is_lost_reuses_no_token(cluster, tmp_path):
    members, path = EtcdMembers(cluster), tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"first", b"second"])
        client.claim_wedge("processor", timeout=60).commit(b"result")
        revoked_lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
        run_cli("registry", "dump", path, cluster=cluster)
        revoked_lease.release()

        highest_token = revoked_lease.token
        receivers_only = msgspec.structs.replace(cluster.config, registry_nodes=[])
        for _ in range(2):  # The second restore starts from the same epoch in the dump.
            members.kill(0, 1, 2)
            for index in range(3):
                members.wipe(index)
                cluster.signal_node(f"coordinator-{index}", signal.SIGKILL)
                cluster.start_node(f"coordinator-{index}")
            members.start(0, 1, 2)
            members.wait_for_refusal(0, "registry restore")
            run_cli("registry", "restore", path, cluster=cluster)
            assert collect_seen_epoch(receivers_only)[0] > highest_token >> 32

            with pytest.raises(StaleTokenError):
                revoked_lease.renew(timeout=60)
            lease = client.claim_wedge("processor", timeout=60)
            assert lease.token > highest_token
            highest_token = lease.token
            assert [frame.payload for frame in lease.iter_frames()] == [b"second"]
            assert run.get_result(0).payload == b"result"
            members.wait_for_voters()


def test_restore_refuses_unsafe_input_and_can_be_repeated_after_an_interruption(cluster, tmp_path, monkeypatch):
    config, path = cluster.config, tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        client.create_run("dumped", "processor")
        dump_registry(config, path, force=False)
        forgotten_run = client.create_run("forgotten", "processor")
        with pytest.raises(PreconditionError, match="exists"):
            dump_registry(config, path, force=False)
        with pytest.raises(PreconditionError, match="--force"):
            restore_registry(config, path, force=False)
        for content, message in ((path.read_bytes()[:-1], "truncated"), (b"text", "not written by")):
            (tmp_path / "invalid").write_bytes(content)
            with pytest.raises(InvalidRequestError, match=message):
                restore_registry(config, tmp_path / "invalid", force=True)
        assert len(client.list_runs()) == 2

        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(dump, "_split_writes", lambda _: 1 / 0)
            restore_registry(config, path, force=True)
        with pytest.raises(WedgelineError, match="restore` has not finished"):
            recover_registry(config, None)
        with pytest.raises(WedgelineError, match="restore` has not finished"):
            dump_registry(config, path, force=True)

        monkeypatch.setattr(dump, "BATCH_OPERATION_LIMIT", 1)
        restore_registry(config, path, force=False)
        assert [run.name for run in client.list_runs(timeout=60)] == ["dumped"]
        assert client.create_run("next", "processor").info.run_id > forgotten_run.info.run_id

    for name in ("receiver-0", "receiver-1"):
        cluster.signal_node(name, signal.SIGKILL)
    with pytest.raises(PreconditionError, match="receiver-0, receiver-1 do not answer"):
        restore_registry(config, path, force=True)


def test_running_client_sends_to_a_receiver_that_is_added_after_a_restore(cluster, tmp_path):
    path = tmp_path / "registry.dump"
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor")
        with run.open_sender() as sender:
            sender.send_frame(0, b"first").result(60)
            dump_registry(cluster.config, path, force=False)
            cluster.signal_node("receiver-2", signal.SIGSTOP)  # Prevents the drains from completing.
            for is_cancelled in (False, True) * 3:  # The restore reverts these membership versions.
                client.drain_receiver("receiver-2", cancel=is_cancelled)
            cluster.signal_node("receiver-2", signal.SIGCONT)
            client.create_run("other", "processor").open_sender().close()  # Applies the current membership.
            restore_registry(cluster.config, path, force=True)
            cluster.add_receiver()
            for name in ("receiver-0", "receiver-1"):
                cluster.signal_node(name, signal.SIGKILL)
            sender.send_frame(1, b"second").result(30)
            for name in ("receiver-0", "receiver-1"):
                cluster.start_node(name)
        assert [run.read_frame(number) for number in (0, 1)] == [b"first", b"second"]


def test_restore_ends_the_damage_of_a_run_record(cluster, tmp_path):
    earlier_path, damaged_path, new_path = (tmp_path / name for name in ("earlier", "damaged", "new"))

    def list_titles():
        return [finding.title for finding in client.get_status(60).findings]

    with wedgeline.connect(cluster.config_path) as client:
        for name in ("intact", "damaged"):
            run = client.create_run(name, None)
            with run.open_sender() as sender:
                sender.send_frame(0, name.encode())
        dump_registry(cluster.config, earlier_path, force=False)
        records = dump.decode_dump(earlier_path.read_bytes(), "earlier")
        damaged_path.write_bytes(dump.encode_dump(records | {schema.RunRecord.format_key(run.info.run_id): b"\x03"}))
        recovered_name = format_recovered_name(run.info.frame_set_id)
        for arguments, name in (([earlier_path], "damaged"), ([new_path, "--omit-damaged"], recovered_name)):
            restore_registry(cluster.config, damaged_path, force=True)
            wait_until(lambda: "Registry record damaged" in list_titles())
            assert [run.name for run in client.list_runs(timeout=60)] == ["intact"]
            new_path.unlink(missing_ok=True)
            run_cli("registry", "dump", new_path, cluster=cluster, expected_status=1)
            assert run_cli("registry", "restore", *arguments, "--force", cluster=cluster).stderr == ""
            runs = wait_until(lambda: len(runs := client.list_runs(timeout=60)) == 2 and runs)
            wait_until(lambda runs=runs: runs[1].get_status().saved_frame_count == 1)
            assert {run.name: run.read_frame(0) for run in runs} == {"intact": b"intact", name: b"damaged"}
            assert "Registry record damaged" not in list_titles()


def test_dump_of_a_corrupt_registry_fails_and_replaces_no_file(cluster, tmp_path):
    path, damaged_path = tmp_path / "intact", tmp_path / "damaged"
    with wedgeline.connect(cluster.config_path) as client:
        key = schema.RunRecord.format_key(client.create_run("run", None).info.run_id)
    dump_registry(cluster.config, path, force=False)
    content = path.read_bytes()
    damaged_path.write_bytes(dump.encode_dump(dump.decode_dump(content, "intact") | {key: b"\x03"}))
    restore_registry(cluster.config, damaged_path, force=True)
    outcome = run_cli("registry", "dump", path, "--force", cluster=cluster, expected_status=None)
    assert (outcome.returncode, path.read_bytes() == content) == (1, True)
    assert "is not replaced" in outcome.stderr
