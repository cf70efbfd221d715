"""Synthetic frames. A frame is a pure function of (`FrameSettings`, frame number).

A frame is a read-only slice of one pseudorandom pool, at an offset that no other frame has, so it costs no copy.
"""

import hashlib
import math
from concurrent.futures import Future
from typing import Literal

import xxhash

from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.limits import MAX_FRAME_SIZE, validate_range
from wedgeline.protocol.records import compute_checksum
from wedgeline.sender.api import Sender
from wedgeline.synthetic.settings import RunSettings

OFFSET_BITS = 25  # Each block of 2**25 frame numbers has its own pool.
MIN_SLICE_SIZE = 16  # Shorter slices of a pseudorandom pool could be equal by chance.
MIN_IMAGE_SIZE = 512
MAX_IMAGE_SIZE = 128 << 20

ImageKind = Literal["photons", "raw"]

_OFFSET_MASK = (1 << OFFSET_BITS) - 1
_MULTIPLIER = 0x9E3779B97F4A7C15F39CC0605CEDC835  # Odd, so that multiplication permutes the integers modulo 2**k.
_GOLDEN_RATIO = (math.sqrt(5) - 1) / 2


class FrameSettings(RunSettings, frozen=True, kw_only=True):
    METADATA_KEY = "synthetic_frames"

    frame_size: int
    max_frame_size: int | None = None  # If set, sizes are log-uniform from `frame_size` to this.
    seed: int = 0
    images: ImageKind | None = None  # If set, the frames are those of `ImageSource`.
    distinct_crystals: bool = False  # Each image that is a hit is computed on demand, and has a crystal of its own.

    def __post_init__(self) -> None:
        validate_range("frame_size", self.frame_size, 1, MAX_FRAME_SIZE)
        if self.max_frame_size is not None:
            validate_range("max_frame_size", self.max_frame_size, self.frame_size, MAX_FRAME_SIZE)
        validate_range("seed", self.seed, 0, 2**63 - 1)
        if self.images is not None:
            validate_range("frame_size of an image", self.frame_size, MIN_IMAGE_SIZE, MAX_IMAGE_SIZE)
            if self.max_frame_size is not None:
                raise InvalidRequestError("max_frame_size does not apply to images, which all have one shape")

    def hash_frame_number(self, frame_number: int) -> int:
        return xxhash.xxh3_64_intdigest(frame_number.to_bytes(8), self.seed)


class FrameSource:
    """Thread-safe. Holds 32 MiB plus the size of the largest frame."""

    def __init__(self, settings: FrameSettings) -> None:
        self.settings = settings
        self._max_size = settings.max_frame_size or settings.frame_size
        self._size_ratio = (self._max_size + 1) / settings.frame_size
        self._salt = int.from_bytes(hashlib.shake_128(b"salt %d" % settings.seed).digest(MIN_SLICE_SIZE), "little")
        self._size_phase = self._salt / 256**MIN_SLICE_SIZE
        self._pools = {0: self._create_pool(0)}

    def get_size(self, frame_number: int) -> int:
        if self.settings.max_frame_size is None:
            return self._max_size
        quantile = (self._size_phase + frame_number * _GOLDEN_RATIO) % 1
        return min(int(self.settings.frame_size * self._size_ratio**quantile), self._max_size)

    def get_frame(self, frame_number: int) -> memoryview:
        """Return a view of immutable `bytes`. Two frames are equal only if their numbers agree modulo 256**size."""
        size = self.get_size(frame_number)
        permuted = frame_number * _MULTIPLIER + self._salt
        if size < MIN_SLICE_SIZE:
            return memoryview((permuted % 256**size).to_bytes(size, "little"))
        pool_index, offset = frame_number >> OFFSET_BITS, permuted & _OFFSET_MASK
        if pool_index not in self._pools:
            self._pools[pool_index] = self._create_pool(pool_index)
        return self._pools[pool_index][offset : offset + size]

    def get_checksum(self, frame_number: int) -> int:
        return compute_checksum(self.get_frame(frame_number))

    def prepare_sender(self, sender: Sender, byte_count: int) -> None:
        """Do the work that a detector's software would do before its first frame, for a backlog of `byte_count`."""

    def send_frame(self, sender: Sender, frame_number: int) -> Future[None]:
        return sender.send_frame(frame_number, self.get_frame(frame_number))

    def _create_pool(self, pool_index: int) -> memoryview:
        generator = hashlib.shake_128(b"pool %d %d" % (self.settings.seed, pool_index))
        return memoryview(generator.digest(_OFFSET_MASK + self._max_size))
