"""Before 0.3.0, the files of a continuation had the date and the angles of image 0 of the series."""

import h5py
import pytest

import wedgeline
from tests.faults import test_archive
from tests.faults.test_archive_files import stop_archiver, wait_until_archived
from tests.support import run_cli, wait_until
from wedgeline.formats.export_layout import ExportLayout
from wedgeline.formats.nxmx import load_start_message
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.formats.wedge_file import iter_intact_frames, read_contents, write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries

archive, client, cluster = test_archive.archive, test_archive.client, test_archive.cluster
start_archiver = test_archive.start_archiver

FIRST_IMAGE_ID = 100
WEDGE_COUNT = 40  # The scrub alone needs 5 s for each.


def create_continuation(client, wedge_count, **start_fields):
    series = SyntheticSeries(FIRST_IMAGE_ID + wedge_count, (32, 48), frame_time=1.0)
    metadata = {"source": "stream-v2", "first_image_id": FIRST_IMAGE_ID}
    run = client.create_run("run", None, 1, metadata, {START_ATTACHMENT: series.encode_start(**start_fields)})
    with run.open_sender() as sender:
        sender.send_frames(0, [series.encode_image(FIRST_IMAGE_ID + number) for number in range(wedge_count)])
    run.finish()
    return run


def replace_with_legacy_file(run, layout, wedge_index):
    path, numbers = layout.get_wedge_path(wedge_index), range(wedge_index, wedge_index + 1)
    frames = list(iter_intact_frames(path))
    path.unlink()
    write_wedge_file(path, run.name, numbers, frames, load_start_message(run.attachments))


def read_angles(layout):
    angles = set()
    for path in layout.path.glob("*.h5"):
        with h5py.File(path, locking=False) as file:
            angles.add(file["/entry/sample/goniometer/omega_start"][()])
    return angles


def test_archiver_rewrites_legacy_files_without_awaiting_the_scrub(client, archive, start_archiver):
    run = create_continuation(client, WEDGE_COUNT, goniometer={"omega": {"start": 10.0, "increment": 0.5}})
    archiver, layout = start_archiver(), ExportLayout(archive / run.name, run.name)
    wait_until_archived(run)
    stop_archiver(client, archiver)
    for wedge_index in range(WEDGE_COUNT - 1):
        replace_with_legacy_file(run, layout, wedge_index)
    assert read_angles(layout) == {10, 60}
    start_archiver()
    wait_until(lambda: read_angles(layout) == {60}, 120)
    wait_until(lambda: test_archive.try_deletion(run))


@pytest.mark.parametrize("start_fields", [{}, {"arm_date": None}], ids=["date", "no date"])
def test_export_with_two_origins_permits_no_deletion_until_it_is_repeated(cluster, client, tmp_path, start_fields):
    run, layout = create_continuation(client, 2, **start_fields), ExportLayout(tmp_path / "export", "run")
    run_cli("export", "frames", run.name, layout.path, cluster=cluster)
    replace_with_legacy_file(run, layout, 0)
    with pytest.raises(wedgeline.PreconditionError, match=r"run_data_000000\.h5 has the time and angles of image 0"):
        run.delete()
    run_cli("export", "frames", run.name, layout.path, cluster=cluster)
    assert read_contents(layout.get_wedge_path(0)).origin is not None
    run.delete()


def test_links_of_a_reprocessed_run_to_files_with_two_origins_permit_no_deletion(client, archive, start_archiver):
    run = create_continuation(client, 2)
    second_run = run.reprocess("second", "processor", wedge_size=2)
    client.claim_wedge("processor", timeout=60).commit(b"result")
    archiver, layout = start_archiver(), ExportLayout(archive / run.name, run.name)
    wait_until_archived(run)
    wait_until_archived(second_run)
    stop_archiver(client, archiver)
    replace_with_legacy_file(run, layout, 0)
    (link_path := archive / "second" / layout.get_wedge_path(0).name).unlink()
    link_path.hardlink_to(layout.get_wedge_path(0))
    with pytest.raises(wedgeline.PreconditionError, match="has the time and angles of image 0"):
        run.delete()
    start_archiver()
    wait_until(lambda: test_archive.try_deletion(run))
    assert read_contents(link_path).origin is not None


def test_deletion_waits_until_the_link_to_a_converted_file_is_replaced(client, archive, start_archiver):
    """A wedge job rewrites the file of the original run first, and then replaces the hard link of the other run."""
    run = create_continuation(client, 2)
    second_run = run.reprocess("second", "processor", wedge_size=2)
    client.claim_wedge("processor", timeout=60).commit(b"result")
    archiver, layout = start_archiver(), ExportLayout(archive / run.name, run.name)
    wait_until_archived(run)
    wait_until_archived(second_run)
    stop_archiver(client, archiver)
    path, link_path = layout.get_wedge_path(0), archive / "second" / layout.get_wedge_path(0).name
    replace_with_legacy_file(run, layout, 0)
    (converted_path := archive / "converted").hardlink_to(link_path)
    path.replace(link_path)
    converted_path.replace(path)
    with pytest.raises(wedgeline.PreconditionError, match=r"second/run_data_000000\.h5 has the time and angles"):
        run.delete()
    start_archiver()
    wait_until(lambda: test_archive.try_deletion(run))
    assert read_contents(link_path).origin is not None
