import json
import signal

import wedgeline
from tests.support import run_cli, wait_until
from tests.support.crystals import create_random_crystals, encode_stream
from tests.support.placement import pin_placement
from wedgeline.archive.losses import LostRecords
from wedgeline.merging import Merger
from wedgeline.merging.following import follow_runs
from wedgeline.protocol import control
from wedgeline.protocol.placement import OBJECT_STRIPE_SIZE

WEDGE_COUNT = 6


def test_surviving_results_are_merged_and_lost_ones_are_listed(create_cluster):
    cluster = create_cluster(cluster_settings={"repair_delay": "1h", "pack_delay": "1h"})
    with wedgeline.connect(cluster.config_path) as client:
        run = client.create_run("run", "processor", wedge_size=1)
        with run.open_sender() as sender:
            sender.send_frames(0, [b"frame"] * WEDGE_COUNT)
        run.finish()
        for _ in range(WEDGE_COUNT):
            lease = client.claim_wedge("processor", timeout=60, lease_duration=600)
            with pin_placement():
                lease.commit(encode_stream(create_random_crystals([lease.wedge_index], lease.wedge_index)))
            # Uses up one stripe of ids, so that the next result is placed on other receivers.
            client.registry.call(control.ReserveRun("unused", OBJECT_STRIPE_SIZE - 2), control.RunReservation)
        for name in ("receiver-0", "receiver-1"):
            cluster.signal_node(name, signal.SIGKILL)
        wait_until(lambda: sum(receiver.is_up for receiver in client.get_status().receivers) == 1)
        wait_until(lambda: not run.get_status().uncounted_record_count)
        lost = LostRecords(client, run.info.run_id)
        lost_wedges = sorted(
            entry.wedge_index for entry in run.list_accepted_results() if lost.has_object(entry.pointer)
        )
    assert 0 < len(lost_wedges) < WEDGE_COUNT
    process = run_cli("merge", "run", "--space-group", "P43212", "--json", cluster=cluster, expected_status=3)
    report = json.loads(process.stdout)
    assert report["runs"]["run"]["lost_wedges"] == lost_wedges
    assert report["total"]["crystal_count"] == WEDGE_COUNT - len(lost_wedges)

    with wedgeline.connect(cluster.config_path) as client:
        reports = follow_runs(client, ["run"], Merger("P43212"))
        assert not next(reports).runs["run"].is_drained
        for name in ("receiver-0", "receiver-1"):
            cluster.start_node(name)
        *_, final_report = reports
    assert (final_report.total.crystal_count, final_report.runs["run"].lost_wedges) == (WEDGE_COUNT, [])
