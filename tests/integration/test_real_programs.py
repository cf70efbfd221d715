"""CrystFEL and DIALS on modelled stills: exported results merge, and equal those of direct processing of the export.

Each test is skipped unless its program is on PATH.
"""

import json
import os
import re
import secrets
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import hdf5plugin
import msgspec
import numpy as np
import pytest

from tests.support import merge_references, run_cli
from wedgeline import Frame, ImageFormat
from wedgeline.formats.crystfel import parse_stream
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.synthetic.diffraction import DiffractionModel
from wedgeline.worker.command import CommandError, create_command_processor
from wedgeline.worker.wedge import Wedge

EXAMPLES = Path(__file__).parents[2] / "examples"
FRAME_COUNT = 41  # The last wedge has one frame.
HIT_FRAMES = [number for number in range(FRAME_COUNT) if number % 4 != 1]
INDEXAMAJIG_OPTIONS = "--peaks=peakfinder8 --threshold=15 --min-pix-count=1 --min-peaks=15 --indexing=asdf"
ENVIRONMENT = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
# Prints, by frame number, the Miller index and intensity of each reflection. Opens every image, through its experiment.
DIALS_READER = """
import json, sys, h5py
from dials.array_family import flex
from dxtbx.model import ExperimentList
reflections = {}
for path in sys.argv[1:]:
    table = flex.reflection_table.from_file(path.replace(".expt", ".refl"))
    for index, experiment in enumerate(ExperimentList.from_file(path)):
        images, rows = experiment.imageset, table.select(table["id"] == index)
        images.get_raw_data(0)
        number = h5py.File(images.paths()[0], swmr=True)["/entry/metadata/number"][images.indices()[0]]
        reflections[int(number)] = sorted(zip(rows["miller_index"], rows["intensity.sum.value"]))
print(json.dumps(reflections))
"""
# Overwrites the size of the first compressed block of the second image.
CHUNK_CORRUPTER = """
import sys, h5py
with h5py.File(sys.argv[1]) as file:
    chunk = file["/entry/data/data"].id.get_chunk_info_by_coord((1, 0, 0))
with open(sys.argv[1], "r+b") as file:
    file.seek(chunk.byte_offset + 12)
    file.write(b"\\0\\0\\0\\1")
"""
INDEXAMAJIG = (
    "indexamajig -i {input_list} -o {output} -g {geometry} --temp-dir={scratch} --indexing=none --min-peaks=15"
)
STILLS_PROCESS = "env -C {scratch} dials.stills_process {input_file} output.output_dir={output}"


@pytest.fixture
def process_stills(client, shared_cluster, tmp_path):
    """Export a store-only run to `tmp_path`. Return a function that reprocesses it in wedges of another size."""
    model, name = DiffractionModel((1024, 1024)), f"stills-{secrets.token_hex(4)}"
    original = client.create_run(name, None, 7, image_format=model.image_format, group_by="laser_on")
    with original.open_sender() as sender:
        for number in range(FRAME_COUNT):
            blank = model.compute_blank(number)
            image = model.add_crystal(blank, number) if number in HIT_FRAMES else blank
            sender.send_image(number, image, {"number": number, "laser_on": number % 3 == 0})
    original.finish()
    run_cli("export", "frames", name, tmp_path, "--jobs", 1, cluster=shared_cluster)

    def reprocess_run(example, attachment_name, output_format, **environment):
        attachments = {attachment_name: (EXAMPLES / example / attachment_name).read_bytes()}
        run = original.reprocess(f"{name}-{example}", example, 10, attachments=attachments)
        options = "--cluster", shared_cluster.config_path, "--scratch", tmp_path, "--slots", "3", "--exit-when-idle"
        run_program(tmp_path, EXAMPLES / example / "worker.sh", *options, **environment)
        run_cli("export", "results", run.name, tmp_path / "results", "--format", output_format, cluster=shared_cluster)
        assert sorted(number for result in run.iter_results() for number in result.hit_frames) == HIT_FRAMES
        return run, tmp_path / f"{name}_master.h5"

    return reprocess_run


def run_program(directory, *arguments, **environment):
    return subprocess.check_output(arguments, cwd=directory, env=ENVIRONMENT | environment, text=True)


def correlate_half_sets(crystals):
    """Return CC1/2. Each crystal is a list of Miller indexes with their intensities."""
    halves = [{}, {}]
    for index, reflections in enumerate(crystals):
        for miller_index, intensity in reflections:
            key = *sorted(map(abs, miller_index[:2])), abs(miller_index[2])
            halves[index % 2].setdefault(key, []).append(intensity)
    means = [[np.mean(half[key]) for half in halves] for key in halves[0].keys() & halves[1].keys()]
    return np.corrcoef(np.transpose(means))[0, 1]


def check_merge(run, cluster, directory, expected_reflections):
    run_cli("merge", run.name, "--space-group", "P422", "--output", directory / "merged.mtz", cluster=cluster)
    reflections = merge_references.read_mtz(directory / "merged.mtz")
    merge_references.assert_equal_reflections(reflections, expected_reflections)
    assert merge_references.correlate_with_truth(reflections, laser_on=False) > 0.6


@pytest.mark.skipif(shutil.which("indexamajig") is None, reason="indexamajig is not on PATH")
def test_crystfel(process_stills, shared_cluster, tmp_path):
    plugins = {"HDF5_PLUGIN_PATH": hdf5plugin.PLUGIN_PATH}
    options = f"{INDEXAMAJIG_OPTIONS} --copy-header=/entry/metadata/number"
    run, master_path = process_stills(
        "indexamajig", "sample.cell", "crystfel", GEOMETRY="{geometry}", INDEXAMAJIG_OPTIONS=options
    )
    stream = parse_stream((tmp_path / "results").read_bytes())
    (tmp_path / "direct.geom").write_bytes(stream.geometry)
    lines = [
        f"{master_path.name.replace('master', f'data_{number // 7:06d}')} //{number % 7}\n"
        for number in range(FRAME_COUNT)
    ]
    command = f"indexamajig -i direct.lst -o direct.stream -g direct.geom -j 1 {options} -p".split()
    direct_chunks = []
    for first_frame in range(
        0, FRAME_COUNT, 10
    ):  # The indexer's random numbers depend on the earlier images of a list.
        (tmp_path / "direct.lst").write_text("".join(lines[first_frame:][:10]))
        run_program(tmp_path, *command, EXAMPLES / "indexamajig/sample.cell", **plugins)
        direct_chunks += parse_stream((tmp_path / "direct.stream").read_bytes()).chunks
    expected = [chunk.relabel(chunk.file_name, serial_number) for serial_number, chunk in enumerate(direct_chunks, 1)]
    assert [chunk.text for chunk in stream.chunks] == expected
    assert run.get_status().counters["indexed"] > 0.8 * len(HIT_FRAMES)
    command = "partialator -i results -o merged.hkl -y 4/mmm --model=unity -n 1"
    command += ' && compare_hkl merged.hkl1 merged.hkl2 -y 4/mmm --fom=cc -p "$0" 2>&1'
    output = run_program(tmp_path, "sh", "-c", command, EXAMPLES / "indexamajig/sample.cell")
    assert float(re.search(r"Overall CC = (\S+)", output)[1]) > 0.7
    merge_references.run_process_hkl(tmp_path / "results", tmp_path / "plain.hkl")
    check_merge(run, shared_cluster, tmp_path, merge_references.read_hkl(tmp_path / "plain.hkl"))


@pytest.mark.skipif(shutil.which("dials.stills_process") is None, reason="dials.stills_process is not on PATH")
@pytest.mark.parametrize("variable", [None, "DIALS_USE_H5"])
def test_dials(process_stills, shared_cluster, tmp_path, variable):
    run, master_path = process_stills("dials", "stills.phil", "dials", **({variable: "1"} if variable else {}))
    run_program(tmp_path, "tar", "-xf", "results")
    run_program(tmp_path, "dials.stills_process", master_path, EXAMPLES / "dials/stills.phil", "mp.nproc=3")
    run_program(tmp_path, "dials.combine_experiments", *sorted(tmp_path.glob(f"{run.name}_*_integrated.*")))
    exported, direct = (
        json.loads(run_program(tmp_path, "libtbx.python", "-c", DIALS_READER, *tmp_path.glob(pattern)))
        for pattern in ("combined.expt", "idx-*_integrated.expt")
    )
    assert exported == direct
    assert run.get_status().counters["integrated"] == len(exported) > 0.7 * len(HIT_FRAMES)
    assert correlate_half_sets(exported.values()) > 0.4
    check_merge(run, shared_cluster, tmp_path, merge_references.merge_crystals(exported.values()))
    run_cli("export", "results", run.name, tmp_path / "light.tar", "--group", "True", cluster=shared_cluster)
    run_program(tmp_path, "tar", "-xf", "light.tar", "--transform", "s/^/light-/")
    outputs = "output.experiments_filename=light.expt", "output.reflections_filename=light.refl"
    run_program(tmp_path, "dials.combine_experiments", *sorted(tmp_path.glob("light-*_integrated.*")), *outputs)
    light = json.loads(run_program(tmp_path, "libtbx.python", "-c", DIALS_READER, "light.expt"))
    assert light == {number: reflections for number, reflections in exported.items() if int(number) % 3 == 0}
    assert run.get_status().groups["True"].crystal_count == len(light)


@pytest.mark.parametrize(
    ("program", "example", "attachment_name"),
    [("indexamajig", "indexamajig", "sample.cell"), ("dials.stills_process", "dials", "stills.phil")],
)
def test_hits_with_nan_pixels_are_indexed_after_the_distance_is_corrected(
    client, shared_cluster, tmp_path, program, example, attachment_name
):
    if shutil.which(program) is None:
        pytest.skip(f"{program} is not on PATH")
    model, name, hit_frames = DiffractionModel((1024, 1024)), f"stills-{secrets.token_hex(4)}", [0, 2, 3, 7, 8, 10]
    geometry = model.image_format.geometry
    wrong_geometry = msgspec.structs.replace(geometry, distance=1.2 * geometry.distance)
    image_format = ImageFormat((1024, 1024), "float32", "bslz4", model.image_format.pixel_mask, wrong_geometry)
    original = client.create_run(name, name, 11, image_format=image_format)
    with original.open_sender() as sender:
        for number in range(11):
            image = model.add_crystal(model.compute_blank(number), number).astype("float32")
            image[10, 10] = np.nan
            sender.send_image(number, image)
    original.finish()
    client.claim_wedge(name, timeout=60).commit(b"", hit_frames=hit_frames)
    options = "--processor", example, "--wedge-size", 5, "--hits-only", "--distance", geometry.distance
    attachment = f"{attachment_name}={EXAMPLES / example / attachment_name}"
    run_cli("run", "reprocess", name, f"{name}-b", *options, "--attach", attachment, cluster=shared_cluster)
    options = "--cluster", shared_cluster.config_path, "--scratch", tmp_path, "--slots", "3", "--exit-when-idle"
    environment = {"GEOMETRY": "{geometry}", "INDEXAMAJIG_OPTIONS": INDEXAMAJIG_OPTIONS}
    run_program(tmp_path, EXAMPLES / example / "worker.sh", *options, **environment)
    run = client.get_run(f"{name}-b")
    assert (
        sorted(number for result in run.iter_results() if result.is_complete for number in result.hit_frames)
        == hit_frames
    )
    assert run.get_status().counters["indexed"] >= len(hit_frames) - 1


@pytest.fixture
def process_blanks(tmp_path, monkeypatch):
    """Return a function that runs a shell script on a wedge of three blank images, and returns the wedge."""
    monkeypatch.setenv("HDF5_PLUGIN_PATH", hdf5plugin.PLUGIN_PATH)
    model = DiffractionModel((256, 256))
    encoder = ImageEncoder(model.image_format)
    frames = [Frame(number, encoder.encode_image(number, model.compute_blank(number))) for number in range(3)]

    def process_wedge(script):
        program, output_format = (
            ("indexamajig", "crystfel") if INDEXAMAJIG in script else ("dials.stills_process", "dials")
        )
        if shutil.which(program) is None:
            pytest.skip(f"{program} is not on PATH")
        attachments = {"start.cbor": model.image_format.encode_start()}
        wedge = Wedge(
            run_name="run", wedge_index=0, frame_numbers=range(3), iter_frames=frames.__iter__, attachments=attachments
        )
        create_command_processor(shlex.join(["sh", "-c", script]), output_format, tmp_path)(wedge)
        return wedge

    return process_wedge


def test_failed_peak_search_of_crystfel_gives_no_non_hit(process_blanks):
    assert process_blanks(f"{INDEXAMAJIG} --peaks=peakfinder8").processed_frames == {0, 1, 2}
    with pytest.raises(CommandError, match="image error: Peak search failed"):
        process_blanks(f"{INDEXAMAJIG} --peaks=cxi")
    assert process_blanks(f"{INDEXAMAJIG} --peaks=cxi 2> /dev/null").processed_frames.get_marked_frames() is None


@pytest.mark.parametrize(
    ("script", "message"),
    [
        (INDEXAMAJIG, "image error: Couldn't read image"),
        (f"{INDEXAMAJIG} 2> /dev/null", "frames 1 have no chunk"),
        (STILLS_PROCESS, "frames 1 were not processed"),
    ],
    ids=["indexamajig", "indexamajig without a log", "dials.stills_process"],
)
def test_corrupt_image_fails_the_attempt(process_blanks, script, message):
    with pytest.raises(CommandError, match=message):
        process_blanks(f"{shlex.join([sys.executable, '-c', CHUNK_CORRUPTER])} {{input_file}} && {script}")
