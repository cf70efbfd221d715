import json
import shlex
import sys

import pytest

from examples import hit_finder
from tests.support import streams
from wedgeline import Frame, InvalidRequestError, WedgelineError
from wedgeline.formats.crystfel import parse_stream
from wedgeline.synthetic.stream_v2 import SyntheticSeries
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.wedge import Wedge

SERIES = SyntheticSeries(12, (128, 128), hit_rate=0.5)
PYTHON = shlex.quote(sys.executable)
INDEXER = f"{PYTHON} {shlex.quote(streams.__file__)} -i {{input_list}} -o {{output}} -g {{attachment:detector.geom}}"


def create_wedge(get_payload=SERIES.encode_image, frame_numbers=range(8, 12)):
    return Wedge(
        run_name="lyso",
        wedge_index=2,
        frame_numbers=frame_numbers,
        iter_frames=lambda: (Frame(number, get_payload(number)) for number in frame_numbers),
        attachments={"detector.geom": b"clen = 0.12\n", "start.cbor": SERIES.encode_start()},
    )


@pytest.fixture
def run_command(tmp_path):
    """Also checks that every attempt leaves the scratch directory empty."""
    scratch_directory = tmp_path / "scratch $HOME; {run}"
    scratch_directory.mkdir()
    yield lambda command, wedge=None, output_format=None: create_command_processor(
        command, output_format, scratch_directory
    )(wedge or create_wedge())
    assert list(scratch_directory.iterdir()) == []


def test_arguments_are_substituted_without_a_shell(run_command):
    output = run_command("printf '%s|' {run}:{wedge}:{first_frame} '$HOME; *' ${HOME} {{output}} {} '{\"a\": 1}'")
    assert output == b'lyso:2:8|$HOME; *|${HOME}|{output}|{}|{"a": 1}|'


def test_output_file_is_the_result_and_standard_output_is_ignored(run_command):
    assert run_command('sh -c \'echo noise; cp "$0" "$1"\' {attachment:detector.geom} {output}') == b"clen = 0.12\n"


def test_temporary_files_of_the_program_are_in_scratch(run_command):
    assert b"scratch $HOME; {run}/" in run_command("mktemp")


def test_opaque_frames_are_in_the_input_file(run_command):
    program = "import h5py, sys; sys.stdout.buffer.write(h5py.File(sys.argv[1])['/entry/frames/bytes'][()])"
    wedge = create_wedge(lambda number: b"<%d>" % number)
    assert run_command(f"{PYTHON} -c {shlex.quote(program)} {{input_file}}", wedge) == b"<8><9><10><11>"


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("sh -c 'seq 100000 >&2; echo no cell >&2; exit 7'", r"(?s)^sh exited with status 7; stderr: .{,800}no cell$"),
        ("sh -c 'kill -KILL $$'", "ended by signal 9"),
        ("true {output}", "did not write {output}"),
        ("cat {attachment:sample.cell}", "run lyso has no attachment sample.cell"),
    ],
)
def test_failure_is_raised_with_its_cause(run_command, command, message):
    with pytest.raises(CommandError, match=message):
        run_command(command)


def test_oversized_output_is_refused(run_command):
    with pytest.raises(InvalidRequestError, match="size of the output"):
        run_command("truncate -s 300M {output}")


def test_geometry_placeholder_describes_the_run(run_command):
    assert b"wavelength = 1.0 A\nclen = 0.12 m\n" in run_command("cat {geometry}")


@pytest.mark.parametrize(
    ("start_fields", "message"),
    [
        ({"incident_wavelength": 0}, "no usable incident_wavelength"),
        ({"pixel_mask": {"threshold_1": b"\0"}, "pixel_mask_enabled": False}, "pixel_mask .* is unusable"),
    ],
)
def test_wedge_with_an_unusable_start_value_is_refused(run_command, start_fields, message):
    wedge = create_wedge()
    wedge.attachments["start.cbor"] = SERIES.encode_start(**start_fields)
    with pytest.raises(WedgelineError, match=message):
        run_command("cat {geometry}", wedge)


def test_wedge_with_a_frame_that_would_be_masked_is_refused(run_command):
    with pytest.raises(CommandError, match="frames 9 are not images"):
        run_command("true", create_wedge(lambda number: b"opaque" if number == 9 else SERIES.encode_image(number)))


@pytest.mark.parametrize(
    ("command", "message"),
    [
        ("", "is empty"),
        ("echo 'a", "cannot be split"),
        ("no-such-program {output}", "not an executable"),
        ("echo {ouput}", "unknown placeholder {ouput}"),
        ("echo {attachment:..}", "attachment name"),
    ],
)
def test_invalid_command_is_refused_at_creation(command, message):
    with pytest.raises(InvalidRequestError, match=message):
        create_command_processor(command, None, None)


def test_stream_is_ordered_counted_and_names_the_exported_file(run_command, tmp_path):
    wedge = create_wedge()
    result = run_command(INDEXER, wedge, "crystfel")
    stream = parse_stream(result)
    assert [(chunk.file_name, chunk.event) for chunk in stream.chunks] == [
        (b"lyso_data_000002.h5", b"//%d" % index) for index in range(4)
    ]
    assert b"Image serial number: 9\n" in stream.chunks[0].text
    assert stream.geometry == b"clen = 0.12\n"
    assert bytes(tmp_path) not in result
    assert wedge.counters == {"hits": 2, "indexed": 2, "crystals": 2}


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        ("omit", "frames 8 have no chunk"),
        ("repeat", "frame 8 has more than one chunk"),
        ("truncate", "no end marker"),
        ("rename", "other.h5"),
    ],
)
def test_stream_without_one_whole_chunk_per_frame_is_refused(run_command, fault, message):
    with pytest.raises(CommandError, match=message):
        run_command(f"{INDEXER} --fault {fault}", output_format="crystfel")


def test_example_hit_finder_gives_the_same_labels_as_processor_and_as_program(run_command):
    wedge = create_wedge(frame_numbers=range(12))
    result = hit_finder.find_hits(wedge)
    labels = [SERIES.is_hit(number) for number in range(12)]
    assert [json.loads(line)["is_hit"] for line in result.splitlines()] == labels
    assert 0 < wedge.counters["hits"] == sum(labels) < 12
    assert wedge.hit_frames == {number for number in range(12) if labels[number]}
    assert run_command(f"{PYTHON} {shlex.quote(hit_finder.__file__)} {{input_list}} {{output}}", wedge) == result
