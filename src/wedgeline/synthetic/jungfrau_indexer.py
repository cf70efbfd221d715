"""A stand-in for an indexing program, for runs of `wedgeline simulate --sls` that hold photon counts.

It takes each crystal's orientation from the model, and integrates its reflections from the stored pixels. So merged
intensities are right only if the calibration, the assembly and the frame metadata are.
As a processor: `--processor wedgeline.synthetic.jungfrau_indexer:index_wedge`.
"""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.client.lease import Frame
from wedgeline.formats.nxmx import load_start_message
from wedgeline.synthetic import indexer
from wedgeline.synthetic.diffraction import SPOT_RADIUS
from wedgeline.synthetic.jungfrau import JungfrauModel, JungfrauSettings
from wedgeline.worker.wedge import Wedge

BOX_RADIUS = SPOT_RADIUS + 1  # The outermost pixels of the box measure the background, and the others the spot.
_BOX_STEPS = np.indices((2 * BOX_RADIUS + 1,) * 2).reshape(2, -1) - BOX_RADIUS
_IS_BACKGROUND = abs(_BOX_STEPS).max(axis=0) == BOX_RADIUS

_create_model = functools.lru_cache(maxsize=1)(JungfrauModel)


def index_wedge(wedge: Wedge) -> bytes:
    start = load_start_message(wedge.attachments)
    model = _create_model(JungfrauSettings.from_json_parameters(start and start.fields.get("user_data")))

    def find_crystal(frame: Frame) -> indexer.Crystal | None:
        if (index := model.settings.get_crystal_index(frame.metadata["detector_frame_number"])) is None:
            return None
        image = frame.to_array()
        photons = np.where(wedge.find_valid_pixels(image), image, np.float32("nan"))
        return integrate_reflections(model, indexer.measure_crystal(index, model.settings.seed), photons)

    return indexer.create_result(wedge, find_crystal)


def integrate_reflections(model: JungfrauModel, crystal: indexer.Crystal, photons: NDArray[Any]) -> indexer.Crystal:
    """Return `crystal` with the intensities in the stack `photons`. A reflection with a pixel of NaN is omitted."""
    offsets = (crystal.positions - indexer.SIDE_LENGTH / 2) * model.plane.distance / indexer.DISTANCE
    centers = np.floor(np.array(model.plane.shape) / 2 - offsets[:, ::-1]).astype(int)
    rows, columns = centers.T[:, :, None] + _BOX_STEPS[:, None]
    boxes = np.full(rows.shape, np.nan)  # Pixels in the gaps between modules stay NaN.
    for module_index, module_photons in enumerate(photons):
        is_inside, pixel_offsets = model.locate_pixels(module_index, rows, columns)
        boxes[is_inside] = module_photons.take(pixel_offsets)
    is_valid = ~np.isnan(boxes).any(axis=1)
    spots, backgrounds = boxes[is_valid][:, ~_IS_BACKGROUND], boxes[is_valid][:, _IS_BACKGROUND]
    sums, background_sums = spots.sum(axis=1), backgrounds.mean(axis=1) * spots.shape[1]
    return crystal._replace(
        miller_indexes=crystal.miller_indexes[is_valid],
        intensities=sums - background_sums,
        sigmas=np.sqrt(np.maximum(sums + background_sums, 1)),
        positions=crystal.positions[is_valid],
    )
