"""The calibration in the directory of a run that names a `calibration_run`."""

import pytest
from msgspec.structs import replace

from tests.support.run_directories import create_descriptor
from wedgeline.archive.run_directory import RunDirectory
from wedgeline.archive.shared_calibration import read_shared_calibration, update_shared_calibration
from wedgeline.jungfrau import attachments
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, compute_checksum

PAYLOAD = b"the bytes of a calibration"
METADATA = {"source": "sls", "calibration_run": "holder", "calibration_checksum": f"{compute_checksum(PAYLOAD):016x}"}


def create_directory(root, run_id, metadata=METADATA):
    directory = RunDirectory(root / str(run_id), replace(create_descriptor(run_id=run_id), metadata=metadata))
    directory.claim()
    return directory


def get_path(directory):
    return directory.layout.attachment_directory / CALIBRATION_ATTACHMENT


def test_directories_share_one_file_and_a_damaged_one_is_replaced(tmp_path):
    first, second, third = (create_directory(tmp_path, run_id) for run_id in (1, 2, 3))
    assert update_shared_calibration(first, {"holder": [b"another calibration", PAYLOAD]}.get)
    assert update_shared_calibration(second, lambda name: [])
    assert get_path(first).samefile(get_path(second))
    get_path(first).chmod(0o644)
    get_path(first).write_bytes(PAYLOAD.upper())
    assert read_shared_calibration(second) is None
    assert not update_shared_calibration(third, lambda name: [])
    assert update_shared_calibration(second, lambda name: [PAYLOAD])
    assert update_shared_calibration(first, lambda name: [])
    assert [read_shared_calibration(directory) for directory in (first, second, third)] == [PAYLOAD, PAYLOAD, None]


def test_metadata_of_another_source_names_no_calibration(tmp_path):
    directory = create_directory(tmp_path, 1, METADATA | {"source": "user"})
    assert update_shared_calibration(directory, lambda name: [PAYLOAD]) and not get_path(directory).exists()


@pytest.mark.parametrize("part_size", [2, 100])
def test_parts_of_a_calibration_are_listed_in_order(monkeypatch, part_size):
    monkeypatch.setattr(attachments, "MAX_OBJECT_SIZE", part_size)
    parts = dict(sorted({"other": b"x", **attachments.split_calibration(PAYLOAD)}.items()))
    assert b"".join(parts[name] for name in attachments.list_calibration_parts(parts)) == PAYLOAD


def test_file_that_another_slot_has_published_meanwhile_stays(tmp_path):
    def publish_in_other_slot(name):
        get_path(directory).write_bytes(PAYLOAD)
        (tmp_path / "link").hardlink_to(get_path(directory))
        return [PAYLOAD]

    directory = create_directory(tmp_path, 1)
    assert update_shared_calibration(directory, publish_in_other_slot)
    assert get_path(directory).samefile(tmp_path / "link")
