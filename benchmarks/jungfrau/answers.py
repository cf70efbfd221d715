"""The true calibration of the modelled detector, and checks of a run against the model's known photons."""

import functools
import itertools
import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import wedgeline
from wedgeline.jungfrau.calibration import Calibration, MaskBit
from wedgeline.jungfrau.conversion import INVALID_COUNT
from wedgeline.jungfrau.detector import MODULE_SHAPE
from wedgeline.synthetic.jungfrau import (
    BLANK_COUNT,
    IS_DOUBLE_SIZE,
    READ_NOISE,
    JungfrauModel,
    JungfrauSettings,
)

PROCESSES = multiprocessing.get_context("spawn")


@functools.cache
def create_model(module_count):
    return JungfrauModel(JungfrauSettings(module_count=module_count, repeats_crystals=True))


def create_calibration(model):
    modules = [model.get_calibration(index) for index in range(model.settings.module_count)]
    pedestals = np.stack([module.pedestals for module in modules], axis=1)
    mask = np.stack([module.bad_pixels * MaskBit.DEAD | IS_DOUBLE_SIZE * MaskBit.DOUBLE_SIZE for module in modules])
    noise = np.broadcast_to(READ_NOISE[:, None, None, None], pedestals.shape)
    return Calibration(pedestals, np.stack([module.gains for module in modules], axis=1), noise, mask)


class FrameChecker:
    """Compares stored frames with the known photons. A module's image is compared in full once for each variant."""

    def __init__(self, model, first_frame_number):
        self._model = model
        self._first_frame_number = first_frame_number
        self._checked_images = {}

    def check_frame(self, frame):
        """Return the indexes of the modules that the frame lacks. Its metadata must list exactly those."""
        number = self._first_frame_number + frame.number
        assert frame.metadata["detector_frame_number"] == number, f"frame {frame.number} has {frame.metadata}"
        absent_modules = frame.metadata.get("incomplete_ports", [])
        assert frame.metadata["missing_row_count"] == MODULE_SHAPE[0] * len(absent_modules)
        for index, counts in enumerate(frame.to_array()):
            variant = index, number % BLANK_COUNT, self._model.settings.is_hit(number)
            if index in absent_modules:
                is_correct = (counts == INVALID_COUNT).all()
            elif variant in self._checked_images:
                is_correct = np.array_equal(counts, self._checked_images[variant])
            else:
                is_correct = self._model.compare_counts(index, number, counts).all()
                self._checked_images[variant] = counts.copy()
            assert is_correct, f"module {index} of frame {frame.number} has wrong counts"
        return absent_modules


@functools.cache
def _open_run(config_path, run_name, module_count, first_frame_number):
    run = wedgeline.connect(config_path).get_run(run_name)
    return run, FrameChecker(create_model(module_count), first_frame_number)


def _check_batch(run_arguments, frame_numbers):
    run, checker = _open_run(*run_arguments)
    return [(frame.number, checker.check_frame(frame)) for frame in run.iter_frames(frame_numbers)]


def check_frames(config_path, run_name, module_count, first_frame_number, frame_numbers, process_count):
    """Check every pixel of the saved frames among `frame_numbers`. Return the absent modules of each saved frame."""
    # The frames of a batch share their background, so the model computes each background in one process only.
    batches = [list(frame_numbers[offset::BLANK_COUNT]) for offset in range(min(BLANK_COUNT, len(frame_numbers)))]
    check_batch = functools.partial(_check_batch, (config_path, run_name, module_count, first_frame_number))
    with ProcessPoolExecutor(min(process_count, len(batches), os.cpu_count()), PROCESSES) as executor:
        return dict(sorted(itertools.chain.from_iterable(executor.map(check_batch, batches))))
