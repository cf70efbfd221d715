"""Synthetic images for `send_image`. An image is a pure function of the run's metadata and the frame number."""

import functools
import math
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from wedgeline.formats.image_format import ImageEncoder, ImageFormat
from wedgeline.sender.api import Sender
from wedgeline.synthetic.crystals import is_laser_on
from wedgeline.synthetic.diffraction import ADU_PER_PHOTON, DiffractionModel
from wedgeline.synthetic.frames import FrameSettings, FrameSource
from wedgeline.synthetic.integration import IntegrationSettings

# There are up to this many variants of blanks, and of hits unless `distinct_crystals` is set. Computing an image is
# slower than sending it.
VARIANT_COUNT = 16
MAX_VARIANT_BYTES = 160 << 20  # The variants of the blanks and those of the hits each have this limit.
FIRST_PULSE_ID = 9_000_000_000


class ImageSource:
    """Thread-safe. Square 16-bit images of at least `settings.frame_size` bytes."""

    def __init__(self, settings: FrameSettings, integration: IntegrationSettings) -> None:
        self.settings = settings
        self._integration = integration
        self._model = _create_model(settings)
        self.image_format = self._model.image_format
        self._encoder = ImageEncoder(self.image_format)
        self._encoded_pixels: dict[tuple[int, bool], bytes] = {}
        variant_count = min(VARIANT_COUNT, max(MAX_VARIANT_BYTES // settings.frame_size, 1))
        with ThreadPoolExecutor() as executor:
            self._variants = list(executor.map(self.compute_variant, range(variant_count)))

    def is_hit(self, frame_number: int) -> bool:
        return self._integration.is_hit(self.settings.hash_frame_number(frame_number))

    def has_own_crystal(self, frame_number: int) -> bool:
        return self.settings.distinct_crystals and self.is_hit(frame_number)

    def get_image(self, frame_number: int) -> NDArray[np.uint16]:
        variant = self._variants[frame_number % len(self._variants)]
        if self.has_own_crystal(frame_number):
            return self._add_crystal(variant[0], frame_number)
        return variant[self.is_hit(frame_number)]

    def get_metadata(self, frame_number: int) -> dict[str, Any]:
        return {"pulse_id": FIRST_PULSE_ID + frame_number, "laser_on": is_laser_on(frame_number)}

    def get_size(self, frame_number: int) -> int:
        """Return the size before compression."""
        return self._encoder.image_size

    def get_frame(self, frame_number: int) -> memoryview:
        """Return the payload that the cluster stores."""
        header = self._encoder.encode_header(frame_number, self.get_metadata(frame_number))
        if self.has_own_crystal(frame_number):
            return memoryview(self._encoder.create_message(header, self.get_image(frame_number)))
        variant = frame_number % len(self._variants), self.is_hit(frame_number)
        if variant not in self._encoded_pixels:
            self._encoded_pixels[variant] = self._encoder.create_message(b"", self.get_image(frame_number))
        return memoryview(header + self._encoded_pixels[variant])

    def send_frame(self, sender: Sender, frame_number: int) -> Future[None]:
        return sender.send_image(frame_number, self.get_image(frame_number), self.get_metadata(frame_number))

    def compute_variant(self, index: int) -> list[NDArray[np.uint16]]:
        """Return a blank and a hit."""
        blank = self._model.compute_blank(index)
        if self.settings.images == "raw":
            blank = self._model.convert_to_adc(blank, index)
        return [blank, self._add_crystal(blank, index)]

    def _add_crystal(self, blank: NDArray[np.uint16], index: int) -> NDArray[np.uint16]:
        gain = ADU_PER_PHOTON if self.settings.images == "raw" else 1
        return self._model.add_crystal(blank, index, is_laser_on(index), gain)


def _create_model(settings: FrameSettings) -> DiffractionModel:
    side_length = math.ceil(math.sqrt(settings.frame_size / 2))
    return DiffractionModel((side_length, side_length), settings.seed)


def create_image_format(settings: FrameSettings) -> ImageFormat | None:
    return _create_model(settings).image_format if settings.images else None


@functools.lru_cache(maxsize=1)
def create_source(settings: FrameSettings, hit_rate: float) -> FrameSource | ImageSource:
    return ImageSource(settings, IntegrationSettings(hit_rate=hit_rate)) if settings.images else FrameSource(settings)


def load_source(metadata: Mapping[str, Any]) -> FrameSource | ImageSource:
    """Return the source of the synthetic run with `metadata`."""
    return create_source(FrameSettings.from_metadata(metadata), IntegrationSettings.from_metadata(metadata).hit_rate)
