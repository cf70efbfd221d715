"""Two of three receivers are lost, and with them some records of every type."""

import json
import signal

import pytest

import wedgeline
from tests.conftest import run_cluster
from tests.support import run_cli, wait_until
from tests.support.placement import is_placed_on, pin_placement
from tests.support.streams import format_chunk, format_header
from wedgeline.archive.losses import LostRecords
from wedgeline.formats.wedge_file import iter_intact_frames
from wedgeline.protocol import control
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE

FRAMES = [bytes([number]) * 2_000_000 for number in range(12)]
GEOMETRY = "clen = 0.1\n" + "; A comment makes the results too large to be inline.\n" * 20
RESULTS = [(format_header(GEOMETRY) + format_chunk(f"{index}.h5", 0)).encode() for index in range(6)]
ATTACHMENTS = {f"attachment-{index}": b"content %d" % index for index in range(12)}
SURVIVOR = "receiver-2"
CLUSTER_SETTINGS = {"repair_delay": "1h", "pack_delay": "1h"}


@pytest.fixture(scope="module")
def damaged_run(tmp_path_factory):
    """Yields a function that runs `wedgeline export`, the directory of the earlier exports, and what is lost."""

    def export(kind, name, *options, expected_status=0):
        arguments = ("export", kind, "run", directory / name, "--allow-incomplete", "--json", *options)
        process = run_cli(*arguments, cluster=cluster, expected_status=expected_status)
        return json.loads(process.stdout) if process.stdout else process.stderr

    directory = tmp_path_factory.mktemp("exports")
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), cluster_settings=CLUSTER_SETTINGS) as cluster,
        wedgeline.connect(cluster.config_path) as client,
    ):
        run = client.create_run("run", "processor", wedge_size=2, attachments=ATTACHMENTS)
        with pin_placement(), run.open_sender() as sender:
            sender.send_frames(0, FRAMES)
        run.finish()
        for _ in RESULTS:
            lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
            with pin_placement():
                lease.commit(RESULTS[lease.wedge_index])
            # Uses up one stripe of ids, so that the next result is placed on other receivers.
            client.registry.call(control.ReserveRun("unused", OBJECT_STRIPE_SIZE - 2), control.RunReservation)
        export("frames", "frames", "--jobs", 1)
        for name, output_format in (("raw", "raw"), ("unindexed", "raw"), ("stream", "crystfel")):
            export("results", name, "--format", output_format)
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
        wait_until(
            lambda: [receiver.name for receiver in client.get_status().receivers if receiver.is_up] == [SURVIVOR]
        )
        wait_until(lambda: not run.get_status().uncounted_record_count)
        lost = LostRecords(client, run.info.run_id)
        lost_wedges = {entry.wedge_index for entry in run.list_accepted_results() if lost.has_object(entry.pointer)}
        lost_names = {name for name, pointer in run.info.attachments.items() if lost.has_object(pointer)}
        assert list(lost.frames) == [
            number
            for number in range(len(FRAMES))
            if not is_placed_on(client, run, run.info.frame_set_id, number, SURVIVOR)
        ]
        assert 0 < len(lost.frames) < len(FRAMES) and 0 < len(lost_wedges) < len(RESULTS)
        yield export, directory, set(lost.frames), lost_wedges, lost_names


def expand_intervals(intervals):
    return {number for first, last in intervals for number in range(first, last + 1)}


def test_surviving_records_are_exported_and_lost_ones_are_listed(damaged_run):
    export, directory, lost_frames, lost_wedges, lost_names = damaged_run
    report = export("frames", "late-frames", "--jobs", 1, expected_status=3)
    assert expand_intervals((gap["first_frame"], gap["last_frame"]) for gap in report["gaps"]) == lost_frames
    assert set(report["lost_attachments"]) == lost_names
    frames = dict(frame for path in directory.glob("late-frames/*_data_*") for frame in iter_intact_frames(path))
    assert frames == {number: payload for number, payload in enumerate(FRAMES) if number not in lost_frames}
    assert {path.name for path in directory.glob("late-frames/*_attachments/*")} == ATTACHMENTS.keys() - lost_names
    assert expand_intervals(export("results", "late", expected_status=3)["lost_wedges"]) == lost_wedges
    surviving_results = [payload for index, payload in enumerate(RESULTS) if index not in lost_wedges]
    assert (directory / "late").read_bytes() == b"".join(surviving_results)


@pytest.mark.parametrize(("name", "output_format"), [("raw", "raw"), ("stream", "crystfel")])
def test_repeated_export_keeps_the_lost_results(damaged_run, name, output_format):
    export, directory, *_ = damaged_run
    data = (directory / name).read_bytes()
    assert export("results", name, "--format", output_format)["lost_wedges"] == []
    assert (directory / name).read_bytes() == data


@pytest.mark.parametrize("name", ["stream", "unindexed"])
def test_file_whose_lost_results_cannot_be_carried_over_is_not_replaced(damaged_run, name):
    export, directory, *_ = damaged_run
    (directory / "unindexed.index.json").unlink(missing_ok=True)
    data = (directory / name).read_bytes()
    assert str(directory / name) in export("results", name, expected_status=1)
    assert (directory / name).read_bytes() == data


def test_unreadable_wedge_file_with_a_lost_frame_is_kept(damaged_run):
    export, directory, lost_frames, *_ = damaged_run
    number = min(number for number in lost_frames if number ^ 1 not in lost_frames)
    path = directory / "frames" / f"run_data_{number // 2:06d}.h5"
    data = b"?" + path.read_bytes()[1:-30]  # Neither of its two indexes can be read.
    path.write_bytes(data)
    export("frames", "frames", "--jobs", 1, expected_status=3)
    assert list(iter_intact_frames(path)) == [(number ^ 1, FRAMES[number ^ 1])]
    assert data in [each.read_bytes() for each in path.parent.glob(f"data/{path.stem}/*")]
