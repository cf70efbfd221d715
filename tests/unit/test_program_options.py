"""`--format dials`, `--transform`, {report}, and the files that results name."""

import copy
import io
import json
import pickle
import shlex
import subprocess
import sys
import tarfile
from dataclasses import replace

import cbor2
import h5py
import msgspec
import numpy as np
import pytest

from examples import hit_finder
from tests.support import streams
from wedgeline import Frame, ImageFormat, InvalidRequestError
from wedgeline.formats.crystfel import parse_stream
from wedgeline.formats.dials import InvalidDialsOutputError, validate_archive
from wedgeline.formats.frame_metadata import read_metadata
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.formats.wedge_file import write_wedge_file
from wedgeline.synthetic.stream_v2 import SyntheticSeries
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.transform import iter_transformed_frames
from wedgeline.worker.wedge import Wedge

FORMAT = ImageFormat((1, 6), "uint16", pixel_mask=np.array([[0, 0, 0, 0, 0, 1]]))
IMAGE = np.array([[1480, 0x4000 + 8760, 0xC000 + 7880, 0x8000, 0xFFFF, 1480]], "uint16")
EVENTS = ["not_enough_spots_3", "integrate_ok_120", "indexing_failed_90", "integrate_failed_80"]


def create_wedge(**fields):
    fields["attachments"] = fields.get("attachments", {}) | {"start.cbor": FORMAT.encode_start()}
    frames = [
        Frame(number, ImageEncoder(FORMAT).encode_image(number, IMAGE, {"id": number})) for number in range(8, 12)
    ]
    return Wedge(run_name="new", wedge_index=2, frame_numbers=range(8, 12), iter_frames=lambda: iter(frames), **fields)


@pytest.fixture
def run_dials(tmp_path):
    """Process a wedge with a program that writes what `dials.stills_process` writes, except for `overrides`."""

    def process_wedge(wedge, events=EVENTS, log="", **overrides):
        lines = [
            f"host,new_data_000002_{index:05d},2026-01-01T00:00Z00.000,    ,{event}\n"
            for index, last_event in enumerate(events)
            for event in ("start", last_event)
        ]
        image_set = {"images": ["/scratch/new_data_000002.h5"], "single_file_indices": [1]}
        contents = {
            "txt": "".join(lines).encode(),
            "expt": json.dumps({"experiment": [{"imageset": 0}] * 2, "imageset": [image_set]}).encode(),
            "refl": msgspec.msgpack.encode(["table", 1, {}]),
        }
        (tmp_path / "files/debug").mkdir(parents=True, exist_ok=True)
        for suffix, content in (contents | overrides).items():
            stem = "debug/debug_0" if suffix == "txt" else "idx-0000_integrated"
            (tmp_path / f"files/{stem}.{suffix}").write_bytes(content)
        command = shlex.join(["sh", "-c", 'cp -rT "$0" {output}; printf %s "$1"', f"{tmp_path}/files", log])
        return create_command_processor(command, "dials", tmp_path)(wedge)

    return process_wedge


def test_dials_results_are_counted_relabelled_and_can_be_concatenated(run_dials):
    result = run_dials(wedge := create_wedge(original_run=("old", 7)))
    assert wedge.counters == {"hits": 3, "indexed": 2, "integrated": 1, "failed": 1, "crystals": 2}
    assert (wedge.hit_frames, wedge.processed_frames) == ({9, 10, 11}, {8, 9, 10, 11})
    assert (wedge.indexed_frames, wedge.crystal_counts) == ({9, 11}, {9: 2})
    with tarfile.open(fileobj=io.BytesIO(result * 2)) as archive:
        names = [
            f"new_000002_{name}" for name in ("frames.json", "idx-0000_integrated.expt", "idx-0000_integrated.refl")
        ]
        assert archive.getnames() == names * 2
        assert json.load(archive.extractfile(names[0]))["11"] == "integrate_failed"
        image_sets = json.load(archive.extractfile(names[1]))["imageset"]
    assert image_sets == [{"images": ["old_data_000001.h5"], "single_file_indices": [2]}]
    validate_archive(result)
    for data in (result + bytes(1024), result[:-600], b"text"):
        with pytest.raises(InvalidDialsOutputError):
            validate_archive(data)


def test_frame_with_too_many_spots_for_dials_is_unclassified(run_dials):
    run_dials(wedge := create_wedge(), ["too_many_spots_9000", *EVENTS[1:]])
    assert (wedge.hit_frames, wedge.unclassified_frames, wedge.counters["unclassified"]) == ({9, 10, 11}, {8}, 1)


@pytest.mark.parametrize(
    ("text", "outcome"),
    [
        ("", "indexing_error"),
        ("std::bad_alloc", "indexing_error"),
        ("Unable to allocate 8.00 GiB for an array", "indexing_error"),
        ("No suitable lattice could be found.", "indexing_failed"),
    ],
)
def test_memory_error_in_indexing_is_a_failure_and_not_an_unindexable_frame(run_dials, text, outcome):
    result = run_dials(wedge := create_wedge(), log=f"Couldn't index new_data_000002_00002 {text}\nFinished\n")
    assert (10 in wedge.hit_frames, wedge.counters["failed"]) == (True, 1 + (outcome == "indexing_error"))
    with tarfile.open(fileobj=io.BytesIO(result)) as archive:
        assert json.load(archive.extractfile("new_000002_frames.json"))["10"] == outcome


def test_dials_may_fail_on_an_excluded_frame(run_dials):
    wedge = create_wedge(excluded_frames=[10])
    frames = [frame for frame in wedge.iter_frames() if frame.number != 10]
    wedge = replace(wedge, frame_numbers=[8, 9, 11], iter_frames=lambda: iter(frames))
    run_dials(wedge, [*EVENTS[:2], "spotfinding_exception", EVENTS[0]])
    assert wedge.hit_frames == {9}
    lines = create_command_processor("cat {input_phil}", None, None)(wedge).decode().splitlines()
    assert lines == [f'input.image_tag = "new_data_000002{tag}"' for tag in ("", "_00000", "_00001", "_00003")]


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"events": [*EVENTS[:3], "spotfinding_exception"]}, r"frames 11 were not processed \(spotfinding_exception\)"),
        ({"events": [*EVENTS[:2], "index_start"]}, r"frames 10-11 were not processed \(index_start, not started\)"),
        ({"events": [*EVENTS[:3], "integrate_ok_5"]}, "disagree on frames 11"),
        ({"txt": b"host,other_00000,time,    ,start\n"}, "is not about {input_file}"),
        ({"txt": b"host,new_data_000002_00000,time,    ,start\n" * 2}, "processed twice"),
        ({"expt": b'{"experiment": ['}, "not an experiment list"),
        ({"refl": b"\x93\x01"}, "integrated.refl is absent or truncated"),
        ({"events": [*EVENTS[:3], "preprocess_exception"]}, r"frames 11 were not processed \(preprocess_exception\)"),
    ],
)
def test_incomplete_dials_output_is_refused(run_dials, overrides, message):
    with pytest.raises(CommandError, match=message):
        run_dials(create_wedge(), **overrides)


def test_dials_output_in_which_every_crystal_failed_is_refused(run_dials, monkeypatch):
    monkeypatch.setattr("wedgeline.worker.program_output.MIN_SYSTEMATIC_FAILURE_COUNT", 4)
    with pytest.raises(CommandError, match=r"every indexed frame \(8-11\) failed"):
        run_dials(create_wedge(), ["integrate_failed_80"] * 4, expt=b'{"experiment": [], "imageset": []}')


def test_stream_of_a_reprocessed_run_names_the_original_files(tmp_path):
    command = f"{shlex.join([sys.executable, streams.__file__])} -i {{input_list}} -o {{output}} -g /dev/null"
    stream = parse_stream(
        create_command_processor(command, "crystfel", tmp_path)(create_wedge(original_run=("old", 5)))
    )
    assert [b"%s %s" % (chunk.file_name, chunk.event) for chunk in stream.chunks] == [
        b"old_data_%06d.h5 //%d" % pair for pair in [(1, 3), (1, 4), (2, 0), (2, 1)]
    ]


def test_report_sets_counters_and_hit_frames(tmp_path):
    def write_report(text):
        command = shlex.join(["sh", "-c", 'printf %s "$0" > "$1"', text]) + " {report}"
        create_command_processor(command, None, tmp_path)(wedge := create_wedge())
        return wedge.counters, wedge.hit_frames.get_marked_frames()

    assert write_report('{"counters": {"spots": 70}, "hit_frames": [9]}') == ({"spots": 70}, {9})
    assert (write_report('{"hit_frames": []}'), write_report("{}")) == (({}, set()), ({}, None))
    with pytest.raises(CommandError, match=r"the \{report\} of sh is refused: .*unknown field `hits`"):
        write_report('{"hits": 1}')
    with pytest.raises(CommandError, match=r"did not write \{report\}"):
        create_command_processor("true {report}", None, tmp_path)(create_wedge())


@pytest.mark.parametrize(
    ("script", "hit_frames", "processed_frames"),
    [
        ("echo {} > $1", {8, 11}, {8, 9, 10, 11}),
        ("echo {} > $1; sed -i '/^hit = /d' $0", None, {8, 9, 10, 11}),
        ("""echo '{"hit_frames": [8]}' > $1""", {8}, None),
    ],
)
def test_stream_declares_its_frames_only_for_its_own_hit_flags(tmp_path, script, hit_frames, processed_frames):
    indexer = f"{shlex.join([sys.executable, streams.__file__])} -i $2 -o $0 -g /dev/null"
    command = shlex.join(["sh", "-c", f"{indexer}; {script}"]) + " {output} {report} {input_list}"
    create_command_processor(command, "crystfel", tmp_path)(wedge := create_wedge())
    assert wedge.hit_frames.get_marked_frames() == hit_frames
    assert wedge.processed_frames.get_marked_frames() == processed_frames


def test_transform_keeps_invalid_pixels_and_metadata(tmp_path):
    def transform(frame, wedge):
        return np.array([[1, 20, 100, np.nan, 5, 5]])

    result = create_command_processor("cat {input_file}", None, tmp_path, transform)(create_wedge())
    with h5py.File(io.BytesIO(result)) as file:
        image = file["/entry/data/data"][3]
        is_valid = hit_finder.find_valid_pixels(image, file["/entry/instrument/detector"])
        assert list(file["/entry/metadata/id"]) == [8, 9, 10, 11]
    assert image[0, :3] == pytest.approx([1, 20, 100])
    assert is_valid.tolist() == [[True] * 3 + [False] * 3] and np.isfinite(image).all()


@pytest.mark.parametrize(
    "user_data",
    [
        json.dumps({"id": 7, "spectrum": [0.5] * 10_000}),
        {"id": 7, "log": "x" * 100_000},
        {"id": 7, "spectrum": [0] * 100_000},
        {"id": 7, "offset": -(2**64)},
        {"id": 7},
        "text",
        None,
    ],
    ids=["large_json", "large_text", "long_array", "large_integer", "small_map", "text", "none"],
)
def test_transform_keeps_any_user_data_of_a_detector(tmp_path, user_data):
    def read_metadata_table(transform):
        wedge = Wedge(run_name="new", wedge_index=0, frame_numbers=range(1), iter_frames=lambda: iter([frame]))
        with h5py.File(
            io.BytesIO(create_command_processor("cat {input_file}", None, tmp_path, transform)(wedge))
        ) as file:
            table = read_metadata(file)
        return {key: column.values.tolist() for key, column in table.columns.items()}, table.omitted_keys

    message = cbor2.loads(ImageEncoder(FORMAT).encode_image(0, IMAGE))
    frame = Frame(0, cbor2.dumps(message | {"user_data": user_data}))
    assert read_metadata_table(lambda frame, _: frame.to_array()) == read_metadata_table(None)


@pytest.mark.parametrize(
    ("transform", "message"),
    [
        (lambda frame, wedge: None, "frame 8 is refused: it is NoneType"),
        (lambda frame, wedge: IMAGE.T, r"shape \(6, 1\), expected \(1, 6\)"),
        (lambda frame, wedge: IMAGE.astype("i4" if frame.number == 9 else "u2"), "frame 9 is refused: .* dtype int32"),
    ],
)
def test_invalid_result_of_a_transform_is_refused(tmp_path, transform, message):
    with pytest.raises(InvalidRequestError, match=message):
        create_command_processor("true", None, tmp_path, transform)(create_wedge())


def test_loading_the_image_codec_does_not_delay_a_commit():
    program = """
from wedgeline.formats.compression import load_codec
from wedgeline.worker.interruption import SignalMonitor
monitor = SignalMonitor()
load_codec()
print(monitor.classify_attempt())
"""
    assert subprocess.check_output([sys.executable, "-c", program]) == b"(None, False)\n"


@pytest.mark.parametrize(("channels", "expected_pixels"), [(["low"], [1, np.nan]), (["low", "high"], [2, np.nan])])
def test_transform_keeps_the_invalid_pixels_of_every_channel(channels, expected_pixels):
    def add_channels(frame, _):
        cache = {frame: sum(frame.to_array(name).astype("float32") for name in channels)}  # A frame is hashable.
        return cache[frame]

    np.testing.assert_array_equal(transform_two_channels(add_channels), [expected_pixels])


def test_transformed_images_keep_their_times_in_the_rows_of_the_index(tmp_path):
    frames = [Frame(number, SyntheticSeries(4, (32, 48)).encode_image(number)) for number in (1, 3)]
    wedge = Wedge(run_name="run", wedge_index=0, frame_numbers=[1, 3], iter_frames=lambda: iter(frames))
    results = iter_transformed_frames(lambda frame, _: frame.to_array(), wedge)
    write_wedge_file(tmp_path / "wedge.h5", "run", range(4), [(each.number, each.payload) for each in results], None)
    with h5py.File(tmp_path / "wedge.h5") as file:
        group = file["/entry/frames"]
        assert dict(zip(group["index"]["number"], group["start_time"], strict=True)) == {1: 0.001, 3: 0.003}


def transform_two_channels(transform):
    data = {
        name: cbor2.CBORTag(40, [[1, 2], cbor2.CBORTag(69, np.array(pixels, "<u2").tobytes())])
        for name, pixels in {"low": [1, 1], "high": [1, 0xFFFF]}.items()
    }
    payload = cbor2.dumps({"type": "image", "series_id": 1, "series_unique_id": "a", "image_id": 0, "data": data})
    wedge = Wedge(run_name="run", wedge_index=0, frame_numbers=[0], iter_frames=lambda: iter([Frame(0, payload)]))
    (frame,) = iter_transformed_frames(transform, wedge)
    return frame.to_array()


@pytest.mark.timeout(30)
@pytest.mark.parametrize(
    "read_pixels",
    [
        lambda frame, _: frame.to_array() * pickle.loads(pickle.dumps(frame)).to_array("high"),
        lambda frame, _: frame.to_array() * copy.deepcopy(frame).to_array("high"),
        lambda _, wedge: next(wedge.iter_frames()).to_array("high"),
        lambda frame, wedge: frame.to_array() * next(wedge.iter_frames()).to_array("high"),
        lambda frame, _: Frame(0, frame.payload).to_array("high"),
        lambda frame, _: frame.to_array() * Frame(0, frame.payload).to_array("high"),
    ],
    ids=["pickle", "deepcopy", "other object", "both objects", "untracked", "partly tracked"],
)
def test_transform_keeps_the_invalid_pixels_that_it_reads_from_a_copy(read_pixels):
    image = transform_two_channels(lambda frame, wedge: read_pixels(frame, wedge).astype("float32"))
    np.testing.assert_array_equal(image, [[1, np.nan]])


def test_restarted_program_counts_each_frame_once(tmp_path):
    def count_frame(frame, wedge):
        wedge.counters["corrected"] += 1
        wedge.crystal_counts[frame.number] += 1
        return frame.to_array()

    (script := tmp_path / "socket.sh").write_text(
        """test -L "$TMPDIR" || { echo AF_UNIX path too long >&2; exit 1; }; echo '{"hit_frames": [0]}' > $1"""
    )
    encoder = ImageEncoder(FORMAT)
    frame = Frame(0, encoder.create_message(encoder.encode_header(0, None), IMAGE))
    wedge = Wedge(run_name="run", wedge_index=0, frame_numbers=[0], iter_frames=lambda: iter([frame]))
    create_command_processor(shlex.join(["sh", str(script), "{report}"]), None, tmp_path, count_frame)(wedge)
    assert (wedge.counters, wedge.crystal_counts, wedge.hit_frames) == ({"corrected": 1}, {0: 1}, {0})
