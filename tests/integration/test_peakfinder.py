"""`--processor peakfinder` with a real worker, gateway and stage."""

import json
import uuid

import pytest

import wedgeline
from tests.support import run_cli
from tests.support.gateway import Detector, manage_gateways
from wedgeline.errors import InvalidRequestError
from wedgeline.synthetic.diffraction import DiffractionModel
from wedgeline.synthetic.stream_v2 import SyntheticSeries


def export_records(run, cluster, directory):
    run_cli("export", "results", run.name, directory / run.name, cluster=cluster)
    return [json.loads(line) for line in (directory / run.name).read_text().splitlines()]


def test_hits_and_unclassified_frames_reach_a_stage_with_the_parameters_of_each_run(client, shared_cluster, tmp_path):
    model, name = DiffractionModel((512, 512)), f"peaks-{uuid.uuid4().hex}"
    stages = [wedgeline.Stage("index", processor=name)]
    run = client.create_run(name, "peakfinder", 8, image_format=model.image_format, stages=stages)
    with run.open_sender() as sender:
        for number in range(7):
            blank = model.compute_blank(number)
            sender.send_image(number, model.add_crystal(blank, number) if number in (1, 4) else blank)
        sender.send_frame(7, b"not an image")
    run.finish()
    parameters = 'peakfinder={"min_peak_count": 8000}'
    run_cli("run", "reprocess", name, f"{name}-b", "--no-stages", "--metadata", parameters, cluster=shared_cluster)

    series = SyntheticSeries(20, hit_rate=0.3)
    with Detector() as detector, manage_gateways(tmp_path) as start_gateway:
        options = "--metadata", 'peakfinder={"min_peak_count": 12}'
        gateway = start_gateway(shared_cluster, detector.endpoint, *options, prefix="peakfinder")
        detector.send_series(series)
        gateway_run = client.get_run(gateway.wait_for_events("run_finished")[0]["run"])
    run_cli("worker", "--processor", "peakfinder", "--exit-when-idle", cluster=shared_cluster)

    records = export_records(run, shared_cluster, tmp_path)
    assert [record["frame"] for record in records if record["is_hit"]] == [1, 4, 7]
    assert records[1]["peak_count"] > 50 and 1 < records[1]["resolution"] < 10
    assert run.get_status().counters == {"hits": 2, "unclassified": 1}
    assert (run.get_result(0).hit_frames, run.get_result(0).unclassified_frames) == ([1, 4], [7])
    assert run.get_frame_table()["is_hit"].tolist() == [False, True, False, False, True, False, False, None]
    assert list(client.claim_wedge(name).frame_numbers) == [1, 4, 7]
    run.reprocess(f"{name}-c", f"{name}-c", hits_only=True, keeps_stages=False)
    assert list(client.claim_wedge(f"{name}-c").frame_numbers) == [1, 4, 7]
    assert client.get_run(f"{name}-b").get_status().counters == {"hits": 0, "unclassified": 1}
    assert gateway_run.metadata["peakfinder"] == {"min_peak_count": 12}
    labels = [record["is_hit"] for record in export_records(gateway_run, shared_cluster, tmp_path)]
    assert labels == [series.is_hit(number) for number in range(20)]


def test_invalid_parameters_create_no_run(client):
    name, metadata = f"peaks-{uuid.uuid4().hex}", {"peakfinder": {"min_peaks": 5}}
    with pytest.raises(InvalidRequestError, match=r"unknown field `min_peaks`.*min_peak_count"):
        client.create_run(name, "peakfinder", metadata=metadata)
    with pytest.raises(InvalidRequestError, match="min_peaks"):
        client.create_run(name, "other", metadata=metadata, stages=[wedgeline.Stage("find", "peakfinder")])
    run = client.create_run(name, "other", metadata=metadata)
    with pytest.raises(InvalidRequestError, match="min_peaks"):
        run.reprocess(f"{name}-b", processor="peakfinder")
