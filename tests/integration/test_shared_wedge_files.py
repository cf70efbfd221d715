"""A wedge job commits one set of frames for every directory, so it must leave the same file in each."""

import uuid
from unittest import mock

import pytest
from pyroaring import BitMap

from wedgeline.archive.directory import ExportDirectory
from wedgeline.archive.jobs import Slot
from wedgeline.errors import StorageError
from wedgeline.formats.wedge_file import FileOrigin, FrameStub, iter_intact_frames, write_wedge_file
from wedgeline.protocol import control
from wedgeline.protocol.records import decode_bitmap, unpack_rows

FRAME_NUMBERS = range(4)
SAVED_FRAME_COUNT = 3


def create_payload(number):
    return b"payload of frame %d" % number


def run_wedge_job(client, root, contents, last_origin=None):
    """`contents` has the frame numbers and stub numbers of each directory's file. The job requests no frame."""
    name = f"shared-{uuid.uuid4().hex}"
    run = client.create_run(name, name, wedge_size=len(FRAME_NUMBERS))
    with run.open_sender() as sender:
        sender.send_frames(0, [create_payload(number) for number in range(SAVED_FRAME_COUNT)])
    directories = [ExportDirectory(root / str(index), name) for index in range(len(contents))]
    destination = mock.Mock(**{"choose_directory.side_effect": directories * 2, "validate_marker.return_value": ""})
    slot = Slot(client, mock.Mock(), destination)
    slot._validate_lease = mock.Mock()
    paths = [directory.get_wedge_path(0) for directory in directories]
    for path, (numbers, stub_numbers) in zip(paths, contents, strict=True):
        origin = slot.open_run_files(run.info.run_id).exporter.origin
        frames = [(number, create_payload(number)) for number in numbers]
        stubs = [FrameStub.create(number, create_payload(number)) for number in stub_numbers]
        write_wedge_file(path, name, FRAME_NUMBERS, frames, None, (path == paths[-1] and last_origin) or origin, stubs)
    no_frames, run_ids = BitMap().serialize(), [run.info.run_id] * len(contents)
    commit, _ = slot._write_wedge(control.WedgeJob(1, run_ids, 0, 0, len(FRAME_NUMBERS), no_frames, no_frames, []))
    return commit, paths


@pytest.mark.parametrize(
    ("contents", "expected_frames", "expected_stubs"),
    [
        pytest.param([([0], [1, 2]), ([0, 1, 2], [])], [0, 1, 2], [], id="frames replace stubs"),
        pytest.param([([0], []), ([0], [1])], [0], [1], id="additional stub"),
        pytest.param([([1], [0]), ([2], []), ([0, 2], [1])], [0, 1, 2], [], id="three different files"),
        pytest.param([([0], []), ([3], [])], [0, 3], [], id="unsaved frame in the second file"),
        pytest.param([([3], []), ([0], [])], [0, 3], [], id="unsaved frame in the first file"),
    ],
)
def test_wedge_job_merges_the_files_of_all_directories(client, tmp_path, contents, expected_frames, expected_stubs):
    commit, paths = run_wedge_job(client, tmp_path, contents)
    assert list(decode_bitmap(commit.frames)) == expected_frames
    assert list(decode_bitmap(commit.stub_frames)) == expected_stubs
    expected_unsaved_frames = [number for number in expected_frames if number >= SAVED_FRAME_COUNT]
    assert [row[0] for row in unpack_rows(commit.unsaved_table)] == expected_unsaved_frames
    assert all(path.samefile(paths[0]) for path in paths)
    assert list(iter_intact_frames(paths[0])) == [(number, create_payload(number)) for number in expected_frames]


def test_file_of_another_frame_set_is_neither_merged_nor_replaced(client, tmp_path):
    with pytest.raises(StorageError, match="holds frames that are not those of run"):
        run_wedge_job(client, tmp_path, [([0], []), ([3], [])], FileOrigin("other registry", 1))
    paths = sorted(tmp_path.glob("*/*_data_*.h5"))
    assert [[number for number, _ in iter_intact_frames(path)] for path in paths] == [[0], [3]]
