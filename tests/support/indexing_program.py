"""Stands in for `indexamajig` or `dials.stills_process`. The index of an image in its wedge decides its outcome."""

import io
import sys
import tarfile
from pathlib import Path

from tests.support.crystals import Crystal, encode_dials_archive, encode_stream
from tests.support.streams import format_chunk

WEDGE_SIZE, HIT_COUNT, INDEXED_COUNT = 20, 12, 9


def format_command(output_format):
    input_placeholder = "{input_list}" if output_format == "crystfel" else "{input_file}"
    return f"{sys.executable} {__file__} {output_format} {input_placeholder} {{output}}"


def get_cell(index):
    length = 20.0 + 0.1 * (index % 2)
    return length, length, 30.0, 90.0, 90.0, 90.0


def create_crystals(indexes):
    reflections = [(0, 0, 4, 100.0), (1, 2, 3, 50.0)]
    return [Crystal(index, reflections, get_cell(index)) for index in indexes if index < INDEXED_COUNT]


def write_stream(list_path, output_path):
    lines = [line.rsplit(" //", 1) for line in list_path.read_text().splitlines()]
    file_name, indexes = lines[0][0], [int(index) for _, index in lines]
    text = encode_stream(create_crystals(indexes)).decode().replace("run.h5", file_name)
    text += "".join(format_chunk(file_name, index) for index in indexes if INDEXED_COUNT <= index < HIT_COUNT)
    non_hits = "".join(format_chunk(file_name, index) for index in indexes if index >= HIT_COUNT)
    output_path.write_text(text.replace("hit = 0", "hit = 1") + non_hits)


def write_dials_output(input_path, output_directory):
    archive_data = encode_dials_archive(create_crystals(range(WEDGE_SIZE)), file_name=str(input_path))
    (output_directory / "debug").mkdir(parents=True)
    with tarfile.open(fileobj=io.BytesIO(archive_data)) as archive:
        for name in ("integrated.expt", "integrated.refl"):
            (output_directory / f"idx-0_{name}").write_bytes(archive.extractfile(f"run_000000_{name}").read())
    events = ["integrate_ok_2"] * INDEXED_COUNT + ["indexing_failed_30"] * (HIT_COUNT - INDEXED_COUNT)
    events += ["not_enough_spots_0"] * (WEDGE_SIZE - HIT_COUNT)
    lines = (f"host,{input_path.stem}_{index:05d},time,done,{event}\n" for index, event in enumerate(events))
    (output_directory / "debug" / "debug_0.txt").write_text("".join(lines))


if __name__ == "__main__":
    {"crystfel": write_stream, "dials": write_dials_output}[sys.argv[1]](*map(Path, sys.argv[2:4]))
