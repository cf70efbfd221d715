"""A wedge job commits one set of frames for every directory, so each must then have all of them."""

import shutil

import pytest

from tests.support.run_directories import add_frames, create_directory, create_frame, read_frame_numbers
from wedgeline.archive.wedge_store import LinkHistory
from wedgeline.archive.wedges import share_wedge_file
from wedgeline.errors import StorageError
from wedgeline.formats.wedge_file import FrameStub


@pytest.fixture
def directories(tmp_path):
    return create_directory(tmp_path / "run"), create_directory(
        tmp_path / "again", name="again", run_id=2, original_name="run"
    )


def share_file(source, directory):
    (file,) = source.read_wedge(0).files
    share_wedge_file(source, file, directory, 0, range(3), LinkHistory())
    return file.path


@pytest.mark.parametrize(
    ("source_contents", "contents", "expected_frames", "expected_stubs", "is_shared"),
    [
        pytest.param(([0, 1, 2], []), None, {0, 1, 2}, [], True, id="first file"),
        pytest.param(([0, 1, 2], []), ([0], [1, 2]), {0, 1, 2}, [], True, id="frames replace stubs"),
        pytest.param(([0], [1]), ([0], []), {0}, [1], True, id="additional stub"),
        pytest.param(([1], [0]), ([2], []), {1, 2}, [0], False, id="different frames"),
        pytest.param(([0], [1]), ([0, 1], []), {0, 1}, [], False, id="superset"),
    ],
)
def test_directory_gets_the_union(directories, source_contents, contents, expected_frames, expected_stubs, is_shared):
    for directory, each in zip(directories, (source_contents, contents), strict=True):
        if each:
            add_frames(directory, each[0], stubs=[FrameStub.create(number, create_frame(number)) for number in each[1]])
    path = share_file(*directories)
    (file,) = (wedge := directories[1].read_wedge(0)).files
    assert (read_frame_numbers(directories[1]), list(wedge.stub_frames)) == (expected_frames, expected_stubs)
    assert file.path.samefile(path) == is_shared


def test_file_of_another_frame_set_is_neither_merged_nor_replaced(directories, tmp_path):
    add_frames(directories[0], [0])
    add_frames(other := create_directory(tmp_path / "other", run_id=7), [0, 1, 2])
    path = shutil.copy(other.layout.get_wedge_path(0), directories[1].layout.get_wedge_path(0))
    with pytest.raises(StorageError, match="holds frames that are not those of run"):
        share_file(*directories)
    assert path.read_bytes() == other.layout.get_wedge_path(0).read_bytes()
