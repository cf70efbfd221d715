"""`create_run(stages=...)` and `simulate --stage` against a real cluster."""

import secrets

import msgspec
import numpy as np
import pytest

from tests.support import run_cli
from wedgeline import Geometry, ImageFormat, InvalidRequestError, RunExistsError, RunNotFoundError, Stage


@pytest.fixture
def name():
    return f"staged-{secrets.token_hex(4)}"


def test_stage_inherits_from_its_parent_and_reads_only_the_hits(client, name):
    stage = Stage("index", f"{name}-index", attachments={"b": b"new", "c": b"c"}, metadata={"y": 3})
    options = {"metadata": {"x": 1, "y": 2}, "attachments": {"a": b"a", "b": b"b"}, "group_by": "laser_on"}
    parent = client.create_run(name, name, 4, stages=[stage], **options)
    run = client.get_run(f"{name}.index")
    assert (run.metadata, run.info.group_by) == ({"x": 1, "y": 3}, "laser_on")
    assert dict(run.attachments) == {"a": b"a", "b": b"new", "c": b"c"}
    with parent.open_sender() as sender:
        sender.send_frames(0, [b"%d" % number for number in range(4)])
    parent.finish()
    client.claim_wedge(name, timeout=60, lease_duration=600).commit(b"result", hit_frames=[1, 3])
    parent.delete(force=True)
    lease = client.claim_wedge(stage.processor, timeout=60, lease_duration=600)
    assert [bytes(frame.payload) for frame in lease.iter_frames()] == [b"1", b"3"]
    lease.commit(b"result")
    assert run.wait_until_complete(60).completed_frame_count == 2
    assert client.get_run(run.name).attachments["a"] == b"a"


def test_exist_ok_compares_the_stages(client, name):
    def create_run(*stages):
        return client.create_run(name, name, exist_ok=True, image_format=ImageFormat((4, 4), "uint16"), stages=stages)

    assert create_run(Stage("index", "a")).info == create_run(Stage("index", "a")).info
    for stages, parameter in (
        ([], "stages"),
        ([Stage("index", "b")], "processor"),
        ([Stage("index", "a", attachments={"cell": b""})], "attachments"),
    ):
        with pytest.raises(RunExistsError, match=f"differs in {parameter}"):
            create_run(*stages)


def test_taken_name_of_a_stage_is_reported(shared_cluster, client, name):
    client.create_run(f"{name}.index", None)
    with pytest.raises(RunExistsError, match=rf"{name}\.index already exists"):
        client.create_run(name, name, exist_ok=True, stages=[Stage("index", "a")])
    result = run_cli(
        "simulate", name, "--frames", 1, "--stage", "index=a", cluster=shared_cluster, expected_status=None
    )
    assert result.returncode and f"{name}.index already exists" in result.stderr
    with pytest.raises(RunNotFoundError):
        client.get_run(name)


def test_invalid_stages_are_refused(client, name):
    with pytest.raises(InvalidRequestError, match="processor of stage index"):
        Stage("index", "")
    with pytest.raises(InvalidRequestError, match="expected a list"):
        client.create_run(name, name, stages=Stage("index", "a"))
    with pytest.raises(InvalidRequestError, match="needs a processor"):
        client.create_run(name, None, stages=[Stage("index", "a")])
    with pytest.raises(InvalidRequestError, match="the run name of a stage"):
        client.create_run(name, name, stages=[Stage("x" * 128, "a")])


def test_simulate_creates_a_stage_that_waits_for_its_parent(shared_cluster, client, name):
    arguments = ["simulate", name, "--frames", 10, "--frame-size", "1kB", "--processor", name]
    run_cli(*arguments, "--stage", f"index={name}-index", cluster=shared_cluster)
    status = client.get_run(f"{name}.index").get_status()
    assert (status.parent, status.awaiting_parent_wedge_count, status.is_drained) == (name, 1, False)
    assert "stage of" in run_cli("status", f"{name}.index", cluster=shared_cluster).stdout
    result = run_cli(*arguments, "--stage", "other=a", cluster=shared_cluster, expected_status=None)
    assert result.returncode and "without the stage other" in result.stderr


def commit_frames(client, processor, select_hits):
    """Process one wedge, and return its run and its frame numbers."""
    lease = client.claim_wedge(processor, timeout=30)
    numbers = [frame.number for frame in lease.iter_frames()]
    lease.commit(b"result", hit_frames=select_hits(numbers))
    return lease.run_name, numbers


@pytest.mark.parametrize("hits_only", [False, True])
def test_reprocessed_run_has_the_stages_with_the_same_corrections(shared_cluster, client, name, hits_only):
    geometry = Geometry(wavelength=1.3, distance=0.08, pixel_size=75e-6, sensor_thickness=320e-6, beam_center=(2, 2))
    stage = Stage(
        "index", f"{name}-index", attachments={"cell": b"old", "phil": b"own"}, metadata={"own": 1, "shared": 2}
    )
    image_format = ImageFormat((4, 4), "uint16", geometry=geometry)
    run = client.create_run(name, name, 4, {"shared": 1}, image_format=image_format, stages=[stage])
    with run.open_sender() as sender:
        for number in range(8):
            sender.send_image(number, np.zeros((4, 4), "uint16"))
    run.finish()
    for _ in range(2):
        commit_frames(client, name, lambda numbers: [number for number in numbers if number in (1, 2)])
    commit_frames(client, stage.processor, list)

    new = run.reprocess(
        f"{name}-b",
        metadata={"shared": 3},
        attachments={"cell": b"new"},
        geometry=msgspec.structs.replace(geometry, distance=0.066),
        hits_only=hits_only,
    )
    for _ in range(1 if hits_only else 2):
        commit_frames(client, name, lambda numbers: [number for number in numbers if number == 2])
    assert commit_frames(client, stage.processor, list) == (f"{new.name}.index", [2])
    new_stage = client.get_run(f"{new.name}.index")
    assert new_stage.wait_until_complete(30).watermark == 2
    assert new_stage.image_format.geometry.distance == 0.066
    assert (new_stage.attachments["cell"], new_stage.attachments["phil"]) == (b"new", b"own")
    assert (new_stage.metadata, new_stage.info.file_run_name) == ({"own": 1, "shared": 3}, name)

    output = run_cli("run", "reprocess", name, f"{name}-c", cluster=shared_cluster).stdout
    assert f"its stage {name}-c.index waits" in output
    run_cli("run", "reprocess", name, f"{name}-d", "--no-stages", cluster=shared_cluster)
    assert client.get_run(f"{name}-d").get_status().stages == []
    assert run.reprocess(f"{name}-e", stage.processor).get_status().stages == []


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_exist_ok_returns_a_run_whose_stage_was_deleted(client, name, is_name_reused):
    stages = [Stage("index", f"{name}-index")]
    run = client.create_run(name, name, stages=stages)
    client.get_run(f"{name}.index").delete(force=True)
    if is_name_reused:
        client.create_run(f"{name}.index", None)
    assert client.create_run(name, name, stages=stages, exist_ok=True).info.run_id == run.info.run_id
