"""Run directories with small images, written without a cluster. Every pixel of frame `n` is `n`."""

import functools

import numpy as np

from wedgeline.archive.run_directory import RunDirectory
from wedgeline.formats.result_file import ExportedResult
from wedgeline.formats.run_descriptor import AttachmentEntry, OriginalRun, RunDescriptor
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.protocol.records import compute_checksum
from wedgeline.synthetic.stream_v2 import SyntheticSeries, encode_array

SHAPE = (16, 20)
MASK_VALUE = 65535
WEDGE_SIZE = 3
SERIES = SyntheticSeries(1, SHAPE)
START_MESSAGE = SERIES.encode_start()


@functools.cache
def create_frame(number):
    data = dict.fromkeys(SERIES.channels, encode_array(np.full(SHAPE, number, "uint16"), "bslz4"))
    return SERIES.encode_image(number, data=data)


def create_descriptor(name="run", run_id=1, original_name=None, start_message=START_MESSAGE):
    return RunDescriptor(
        name=name,
        registry_id="registry",
        run_id=run_id,
        frame_set_id=1 if original_name else run_id,
        creation_time=86400.0 + run_id,
        processor="processor",
        wedge_size=WEDGE_SIZE,
        metadata={"sample": "lysozyme"},
        attachments={
            START_ATTACHMENT: AttachmentEntry(1, len(start_message), f"{compute_checksum(start_message):016x}")
        },
        original_run=OriginalRun(original_name, WEDGE_SIZE) if original_name else None,
    )


def create_directory(path, start_message=START_MESSAGE, **descriptor_options):
    directory = RunDirectory(path, create_descriptor(start_message=start_message, **descriptor_options))
    directory.claim(is_recorded=True)
    directory.add_attachment(START_ATTACHMENT, start_message)
    return directory


def add_frames(directory, numbers, **options):
    """`numbers` are of one wedge."""
    frames = [(number, create_frame(number)) for number in sorted(numbers)]
    return directory.add_frames(min(numbers) // WEDGE_SIZE, lambda: frames, **options)


def create_result(wedge_index):
    return ExportedResult(wedge_index, 0, 0, 100 + wedge_index, "worker", {}), f"result {wedge_index}\n".encode()


def read_frame_numbers(directory):
    """Return the frames that the record files have, after a check of their bytes."""
    frames = [frame for index in directory.layout.list_wedge_indexes() for frame in directory.iter_frames(index)]
    assert all(payload == create_frame(number) for number, payload in frames)
    return {number for number, _ in frames}
