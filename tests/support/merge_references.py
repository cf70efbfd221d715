"""References for `wedgeline merge` that share no code with it: a plain merge in P422, and CrystFEL's programs."""

import itertools
import re
import subprocess
from collections import defaultdict

import gemmi
import numpy as np

from wedgeline.formats.crystfel import END_CHUNK, parse_stream
from wedgeline.merging.merger import Merger, get_half_set
from wedgeline.synthetic.crystals import UNIT_CELL, get_known_intensities

CRYSTAL_PATTERN = re.compile(rb"--- Begin crystal\n.*?--- End crystal\n", re.S)


def reduce_to_p422(miller_index):
    """Return the mate with h >= k >= 0 and l >= 0, which is also the one in an MTZ file."""
    return *sorted(map(abs, miller_index[:2]), reverse=True), abs(miller_index[2])


def merge_crystals(crystals):
    """Return the mean and count of each unique reflection. A crystal is a list of (Miller index, intensity)."""
    observations = defaultdict(list)
    for miller_index, intensity in itertools.chain.from_iterable(crystals):
        observations[reduce_to_p422(miller_index)].append(intensity)
    return {key: (sum(values) / len(values), len(values)) for key, values in observations.items()}


def compute_spacings(miller_indexes, cell_lengths):
    return 1 / np.linalg.norm(np.array(list(miller_indexes)) / cell_lengths, axis=1)


def list_possible_reflections():
    """Return the unique reflections of P422 with the simulator's cell, to beyond the corners of its detector."""
    ranges = (range(int(length / 1.8) + 1) for length in UNIT_CELL)
    return sorted({reduce_to_p422(miller_index) for miller_index in itertools.product(*ranges)} - {(0, 0, 0)})


def correlate_reflections(first, second):
    keys = sorted(first.keys() & second.keys())
    return np.corrcoef([first[key][0] for key in keys], [second[key][0] for key in keys])[0, 1]


def correlate_with_truth(reflections, laser_on):
    known_intensities = get_known_intensities(np.array(list(reflections)), laser_on)
    return np.corrcoef([mean for mean, _ in reflections.values()], known_intensities)[0, 1]


def read_mtz(path, group=None):
    """Return the mean and count of each observed reflection, of all crystals or of those in `group`."""
    mtz, suffix = gemmi.read_mtz_file(str(path)), "" if group is None else f"_{group}"
    means, counts = (mtz.column_with_label(label + suffix).array.tolist() for label in ("IMEAN", "N"))
    rows = zip(mtz.make_miller_array().tolist(), means, counts, strict=True)
    return {tuple(miller_index): (mean, int(count)) for miller_index, mean, count in rows if count}


def assert_equal_reflections(actual, expected):
    """The tolerance covers an MTZ file's 32-bit floats, and the two decimals in a reflection file of CrystFEL."""
    assert actual.keys() == expected.keys()
    assert [actual[key][1] for key in expected] == [count for _, count in expected.values()]
    np.testing.assert_allclose(
        [actual[key][0] for key in expected], [mean for mean, _ in expected.values()], 1e-6, 0.006
    )


def run_process_hkl(stream_path, hkl_path, point_group="4/mmm"):
    """Merge as `wedgeline merge` does: without a correction, and with reflections that are observed once."""
    command = "process_hkl", "-i", stream_path, "-o", hkl_path, "-y", point_group
    subprocess.run([*command, "--no-polarisation", "--min-measurements=1"], check=True, capture_output=True)


def read_hkl(path, space_group="P422"):
    """Return the mean and count of each reflection that is no absence, with the Miller indexes of an MTZ file."""
    space_group = gemmi.SpaceGroup(space_group)
    asymmetric_unit, operations = gemmi.ReciprocalAsu(space_group), space_group.operations()
    reflections = {}
    for line in path.read_text().split("End of reflections")[0].splitlines()[3:]:
        *miller_index, mean, _, _, count = line.split()
        miller_index, _ = asymmetric_unit.to_asu(list(map(int, miller_index)), operations)
        if not operations.is_systematically_absent(miller_index):
            reflections[tuple(miller_index)] = float(mean), int(count)
    return reflections


def run_shell_program(directory, program, *arguments, statistics, point_group="4/mmm"):
    """Run `check_hkl` or `compare_hkl` with the cell and shells of `statistics`. Return its log and its shells."""
    cell_path, shell_path, shells = directory / "mean.cell", directory / "shells.dat", statistics.total.shells
    parameters = zip(
        ("a", "b", "c", "al", "be", "ga"), statistics.total.cell.mean, ["A"] * 3 + ["deg"] * 3, strict=True
    )
    cell_path.write_text(
        "CrystFEL unit cell file version 1.0\nlattice_type = triclinic\ncentering = P\n"
        + "".join(f"{name} = {value} {unit}\n" for name, value, unit in parameters)
    )
    options = [f"--lowres={shells[0].d_max}", f"--highres={shells[-1].d_min}", f"--nshells={len(shells)}"]
    command = program, *arguments, "-y", point_group, "-p", cell_path, f"--shell-file={shell_path}", *options
    log = subprocess.run(command, check=True, capture_output=True, text=True, cwd=directory).stderr
    return log, np.loadtxt(shell_path, skiprows=1)


def compare_with_crystfel(directory, run, results, space_group="P422", point_group="4/mmm"):
    """Merge `results` with `Merger` and with CrystFEL. Return the largest difference of each figure in any shell.

    `compare_hkl` gets the half-sets of `Merger`, and with -u it fits no scale or B factor between them.
    A difference of counts is relative.
    """
    merger, half_set_chunks = Merger(space_group), ([], [])
    for result in results:
        merger.add_result(run, result)
        stream = parse_stream(result.payload)
        crystal_indexes = itertools.count()
        for chunk in stream.chunks:
            for crystal in CRYSTAL_PATTERN.findall(chunk.text):
                half_set = get_half_set(run.name, result.wedge_index, next(crystal_indexes))
                half_set_chunks[half_set].append(
                    chunk.text[: chunk.text.index(b"--- Begin crystal")] + crystal + END_CHUNK
                )
    first, second = half_set_chunks
    for name, chunks in {"0": first, "1": second, "all": first + second}.items():
        (directory / "reference.stream").write_bytes(stream.header + b"".join(chunks))
        run_process_hkl(directory / "reference.stream", directory / f"{name}.hkl", point_group)
    merger.write_mtz(directory / "merged.mtz")
    assert_equal_reflections(read_mtz(directory / "merged.mtz"), read_hkl(directory / "all.hkl", space_group))
    statistics = merger.get_statistics()
    options = {"statistics": statistics, "point_group": point_group}
    _, checked = run_shell_program(directory, "check_hkl", "all.hkl", **options)
    log, compared = run_shell_program(directory, "compare_hkl", "0.hkl", "1.hkl", "--fom=cc", "-u", **options)
    shells = statistics.total.shells
    return {
        "unique_count": max(abs(checked[:, 1] / [shell.unique_count for shell in shells] - 1)),
        "possible_count": max(abs(checked[:, 2] / [shell.possible_count for shell in shells] - 1)),
        "completeness": max(abs(checked[:, 3] / 100 - [shell.completeness for shell in shells])),
        "multiplicity": max(abs(checked[:, 4] / checked[:, 1] / [shell.multiplicity for shell in shells] - 1)),
        "cc_half": np.nanmax(abs(compared[:, 1] - np.array([shell.cc_half for shell in shells], float))),
        "total_cc_half": abs(float(re.search(r"Overall CC = (\S+)", log)[1]) - statistics.total.cc_half),
    }
