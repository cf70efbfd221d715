"""Both copies of an unreported frame are on receivers that are up, and that cannot list them."""

import signal

import pytest

import wedgeline
from tests.faults.test_sender_faults import send_frame, signal_coordinators, start_sender
from tests.support import wait_until

RECEIVER_NAMES = ["receiver-0", "receiver-1"]


def kill_receivers(cluster):
    for name in RECEIVER_NAMES:
        cluster.signal_node(name, signal.SIGKILL)


@pytest.mark.timeout(180)
@pytest.mark.parametrize("fault", ["unmounted disk", "unreadable segment"])
def test_finish_waits_for_frames_that_restarted_receivers_cannot_list(create_cluster, tmp_path, fault):
    cluster = create_cluster(receiver_count=2)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", None)
        with start_sender(cluster) as process:
            assert send_frame(process, 0) == "NoneType"
            wait_until(lambda: run.get_status().saved_frame_count == 1)
            signal_coordinators(cluster, signal.SIGKILL)
            assert send_frame(process, 1) == "NoneType"
            kill_receivers(cluster)
        paths = [cluster.directory / name for name in RECEIVER_NAMES]
        if fault == "unreadable segment":
            paths = [path for directory in paths for path in directory.glob("*.segment")]
        for index, path in enumerate(paths):
            path.rename(tmp_path / f"hidden-{index}")
            if fault == "unreadable segment":
                path.symlink_to(path)  # ELOOP takes the same path through the recovery as EIO.
        for name in [f"coordinator-{index}" for index in range(3)] + RECEIVER_NAMES:
            cluster.start_node(name)
        wait_until(lambda: all(receiver.is_up for receiver in client.get_status().receivers))
        with pytest.raises(wedgeline.UnavailableError):
            run.finish(timeout=20)
        assert run.get_status().sealing_receivers == RECEIVER_NAMES
        kill_receivers(cluster)
        for index, path in enumerate(paths):
            path.rename(tmp_path / f"substitute-{index}")
            (tmp_path / f"hidden-{index}").rename(path)
        for name in RECEIVER_NAMES:
            cluster.start_node(name)
        run.finish()
        assert [frame.payload for frame in run.iter_frames(range(2))] == [b"frame 0", b"frame 1"]
