import pytest

from wedgeline.archive.links import replace_with_link
from wedgeline.errors import StaleTokenError
from wedgeline.formats.wedge_file import FrameStub, write_wedge_file

FRAME_NUMBERS = range(5)


def create_payload(number):
    return b"payload of frame %d" % number


def create_wedge_file(path, numbers, stub_numbers=()):
    frames = [(number, create_payload(number)) for number in numbers]
    stubs = [FrameStub.create(number, create_payload(number)) for number in stub_numbers]
    write_wedge_file(path, "run", FRAME_NUMBERS, frames, None, stubs=stubs)
    return path


def test_archiver_whose_lease_has_ended_links_no_older_file_over_a_newer(tmp_path):
    """The source belongs to a run that was deleted during a pause, so only the other file has received more frames."""

    def refuse_lease():
        raise StaleTokenError("the token is stale")

    (source := tmp_path / "source").write_bytes(b"older")
    (path := tmp_path / "file").write_bytes(b"newer")
    with pytest.raises(StaleTokenError):
        replace_with_link(source, path, range(5), refuse_lease)
    assert {entry.name: entry.read_bytes() for entry in tmp_path.iterdir()} == {"source": b"older", "file": b"newer"}


@pytest.mark.parametrize(
    ("source_numbers", "source_stub_numbers", "expects_link"),
    [([0, 1], [2], True), ([0, 1, 2], [], True), ([1, 3], [2], False), ([1], [0, 2], False), ([0, 1], [], False)],
)
def test_link_requires_every_frame_and_stub_of_the_target(tmp_path, source_numbers, source_stub_numbers, expects_link):
    source = create_wedge_file(tmp_path / "source", source_numbers, source_stub_numbers)
    path = create_wedge_file(tmp_path / "file", [0, 1], [2])
    expected_bytes = (source if expects_link else path).read_bytes()
    assert replace_with_link(source, path, FRAME_NUMBERS, lambda: None) == expects_link
    assert path.samefile(source) == expects_link
    assert path.read_bytes() == expected_bytes


def test_source_with_a_corrupt_frame_does_not_replace_an_intact_file(tmp_path):
    source, path = (create_wedge_file(tmp_path / name, [0, 1]) for name in ("source", "file"))
    source.write_bytes(source.read_bytes().replace(create_payload(1), create_payload(9)))
    expected_bytes = path.read_bytes()
    replace_with_link(source, path, FRAME_NUMBERS, lambda: None)
    assert path.read_bytes() == expected_bytes
