"""Results with given crystals, for tests of merging."""

import json
from dataclasses import dataclass

import msgspec
import numpy as np

from tests.support.streams import format_chunk, format_header
from wedgeline.formats.dials import create_archive

CELL = (20.0, 20.0, 30.0, 90.0, 90.0, 90.0)


@dataclass
class Crystal:
    frame_number: int
    reflections: list  # Of h, k, l and the intensity, or of whole lines.
    cell: tuple = CELL
    centering: str = "P"
    lattice_lines: str = ""


def create_random_crystals(frame_numbers, seed=0, cell=CELL):
    generator = np.random.default_rng(seed)
    crystals = []
    for number in frame_numbers:
        indexes = generator.integers(-6, 7, (60, 3))
        intensities = 1000 / (1 + (indexes**2).sum(1)) + generator.normal(0, 10, len(indexes))
        reflections = [(*index.tolist(), round(value, 2)) for index, value in zip(indexes, intensities, strict=True)]
        lengths = np.round(cell[:3] + generator.normal(0, 0.02, 3), 3)
        crystals.append(Crystal(number, reflections, (*lengths.tolist(), *cell[3:])))
    return crystals


def _format_crystal(crystal):
    a, b, c, alpha, beta, gamma = crystal.cell
    template = "%4i %4i %4i %10.2f       1.00       5.00       1.00   10.0   20.0 panel0\n"
    return (
        f"--- Begin crystal\nCell parameters {a / 10:.5f} {b / 10:.5f} {c / 10:.5f} nm, {alpha} {beta} {gamma} deg\n"
        f"{crystal.lattice_lines}centering = {crystal.centering}\nReflections measured after indexing\n"
        "   h    k    l          I   sigma(I)       peak background  fs/px  ss/px panel\n"
        + "".join(line + "\n" if isinstance(line, str) else template % line for line in crystal.reflections)
        + "End of reflections\n--- End crystal\n"
    )


def encode_stream(crystals):
    chunks = []
    for number in dict.fromkeys(crystal.frame_number for crystal in crystals):
        text = "".join(_format_crystal(crystal) for crystal in crystals if crystal.frame_number == number)
        chunks.append(format_chunk("run.h5", number).replace("----- End chunk", text + "----- End chunk"))
    return (format_header() + "".join(chunks)).encode()


def encode_dials_archive(crystals, hall_symbol=None, file_name="run.h5"):
    """The cells must have right angles. Each crystal also gets a reflection whose integration has failed."""
    rows = [(index, 256, *row) for index, crystal in enumerate(crystals) for row in crystal.reflections]
    rows = np.array(rows + [(index, 0, 1, 1, 1, 1e6) for index in range(len(crystals))])
    columns = {
        "id": ("int", rows[:, 0].astype("<i4")),
        "flags": ("std::size_t", rows[:, 1].astype("<u8")),
        "miller_index": ("cctbx::miller::index<>", rows[:, 2:5].astype("<i4")),
        "intensity.sum.value": ("double", rows[:, 5]),
    }
    data = {name: [type_name, [len(rows), values.tobytes()]] for name, (type_name, values) in columns.items()}
    experiments = {
        "experiment": [{"imageset": index, "crystal": index} for index in range(len(crystals))],
        "imageset": [{"images": [file_name], "single_file_indices": [crystal.frame_number]} for crystal in crystals],
        "crystal": [
            {f"real_space_{name}": axis for name, axis in zip("abc", np.diag(crystal.cell[:3]).tolist(), strict=True)}
            | {"space_group_hall_symbol": hall_symbol or f" {crystal.centering} 4 2"}
            for crystal in crystals
        ],
    }
    outcomes = {crystal.frame_number: "integrate_ok" for crystal in crystals}
    return create_archive(
        {
            "run_000000_frames.json": json.dumps(outcomes).encode(),
            "run_000000_integrated.expt": json.dumps(experiments).encode(),
            "run_000000_integrated.refl": msgspec.msgpack.encode(["dials::af::reflection_table", 1, {"data": data}]),
        }
    )
