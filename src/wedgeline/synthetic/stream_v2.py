"""A synthetic DECTRIS detector: Stream V2 messages with diffraction-like images, and a ZeroMQ PUSH emitter."""

import io
import time
import uuid
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime
from functools import cached_property
from typing import Any

import numpy as np
from cbor2 import CBORTag, dumps
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from wedgeline.errors import UnavailableError
from wedgeline.formats.compression import Compression, get_filter
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.image_format import create_geometry_fields
from wedgeline.formats.pixels import create_array_item
from wedgeline.formats.stream_v2 import SELF_DESCRIBED_TAG
from wedgeline.protocol.limits import validate_range
from wedgeline.synthetic.crystals import WAVELENGTH, is_laser_on
from wedgeline.synthetic.images import ImageSource
from wedgeline.synthetic.sockets import bind_socket, zmq

DEFAULT_ENDPOINT = "tcp://127.0.0.1:31001"
VARIANT_COUNT = 16  # Distinct blank images, and distinct hit images. Computing one takes longer than sending it.
_PIXEL_SIZE = 75e-6
_DISTANCE = 0.12
_WAVELENGTH = 1.0
_ENERGY = 12398.42 / _WAVELENGTH
_TIME_BASE = 50_000_000
_SPOT_PROFILE = np.exp(-(np.arange(-2, 3)[:, None] ** 2 + np.arange(-2, 3) ** 2) / 1.5)


def encode_array(array: NDArray[Any], compression: Compression | None) -> CBORTag:
    """Return `array` as the CBOR item that a detector sends, compressed by the HDF5 filter with its block size."""
    if compression is None:
        return create_array_item(array.shape, array.dtype, None, array.tobytes())
    with h5py.File(io.BytesIO(), "w") as file:
        dataset = file.create_dataset("data", data=array, chunks=array.shape, **get_filter(compression))
        _, chunk = dataset.id.read_direct_chunk((0,) * array.ndim)
    return create_array_item(array.shape, array.dtype, compression, chunk)


@dataclass(frozen=True)
class SyntheticSeries:
    """One series. Pixels and hit labels are functions of `seed` and the image id.

    Every image has Poisson background with a solvent ring; a hit also has 30 to 80 Bragg spots of 60 to 200 counts.
    Masked pixels (a module gap and dead pixels) hold the largest value of `dtype`, as on a real detector.
    """

    frame_count: int
    shape: tuple[int, int] = (512, 512)
    hit_rate: float = 0.1
    seed: int = 0
    dtype: str = "uint16"
    compression: Compression | None = "bslz4"
    channels: tuple[str, ...] = ("threshold_1",)
    frame_time: float = 0.001
    has_user_data: bool = False  # Each image then has the key `laser_on`.
    series_id: int = 1
    series_unique_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    date: datetime = field(default_factory=lambda: datetime.now(UTC))
    _encoded_data: dict[tuple[bool, int], dict[str, CBORTag]] = field(default_factory=dict, init=False, repr=False)

    def __post_init__(self) -> None:
        validate_range("hit_rate", self.hit_rate, 0, 1)
        validate_range("seed", self.seed, 0, 2**64 - 1)
        for size in self.shape:
            validate_range("image side length", size, 16, 8192)

    @cached_property
    def pixel_mask(self) -> NDArray[np.uint32]:
        """Bit 0 marks the module gap, and bit 1 a dead pixel."""
        row_count, column_count = self.shape
        mask = np.where(np.random.default_rng(self.seed).random(self.shape) < 2e-4, 2, 0).astype(np.uint32)
        mask[row_count // 4 : row_count // 4 + row_count // 64 + 1, :column_count] = 1
        return mask

    @cached_property
    def _background(self) -> NDArray[np.float64]:
        rows, columns = np.indices(self.shape, sparse=True)
        radius = np.hypot(rows - self.shape[0] / 2, columns - self.shape[1] / 2) / min(self.shape)
        background: NDArray[np.float64] = 0.3 + 2 * np.exp(-(((radius - 0.3) / 0.06) ** 2)) + np.exp(-radius / 0.1)
        return background

    def is_hit(self, image_id: int) -> bool:
        return xxh3_64_intdigest(image_id.to_bytes(8), self.seed) < self.hit_rate * 2**64

    def compute_image(self, image_id: int, channel_index: int = 0) -> NDArray[Any]:
        is_hit = self.is_hit(image_id)
        generator = np.random.default_rng([self.seed, is_hit, image_id % VARIANT_COUNT, channel_index])
        intensity = self._background.copy()
        for _ in range(generator.integers(30, 81) if is_hit else 0):
            row, column = (generator.integers(size - 4) for size in self.shape)
            intensity[row : row + 5, column : column + 5] += generator.uniform(60, 200) * _SPOT_PROFILE
        masked_value = np.iinfo(self.dtype).max
        image = np.minimum(generator.poisson(intensity), masked_value - 1).astype(self.dtype)
        image[self.pixel_mask != 0] = masked_value
        return image

    def encode_start(self, **overrides: object) -> bytes:
        """Return the start message. `overrides` replace or add fields, and None removes one."""
        center_y, center_x = self.shape[0] / 2, self.shape[1] / 2
        fields = {
            "arm_date": self.date,
            "beam_center_x": center_x,
            "beam_center_y": center_y,
            "channels": self.channels,
            "count_time": self.frame_time * 0.999,
            "countrate_correction_enabled": False,
            "detector_description": "Wedgeline synthetic detector",
            "detector_serial_number": "SYNTHETIC-0",
            "detector_translation": [center_x * _PIXEL_SIZE, center_y * _PIXEL_SIZE, -_DISTANCE],
            "flatfield_enabled": False,
            "frame_time": self.frame_time,
            "image_dtype": self.dtype,
            "image_size_x": self.shape[1],
            "image_size_y": self.shape[0],
            "incident_energy": _ENERGY,
            "incident_wavelength": _WAVELENGTH,
            "number_of_images": self.frame_count,
            "pixel_mask": dict.fromkeys(self.channels, encode_array(self.pixel_mask, self.compression)),
            "pixel_mask_enabled": True,
            "pixel_size_x": _PIXEL_SIZE,
            "pixel_size_y": _PIXEL_SIZE,
            "saturation_value": int(np.iinfo(self.dtype).max) - 1,
            "sensor_material": "Si",
            "sensor_thickness": 450e-6,
            "threshold_energy": {name: _ENERGY * (index + 1) / 2 for index, name in enumerate(self.channels)},
            "virtual_pixel_interpolation_enabled": True,
        }
        return self._encode_message("start", fields | overrides)

    def encode_image(self, image_id: int, **overrides: object) -> bytes:
        """Return an image message. `overrides` replace or add fields, and None removes one."""
        tick_count = round(self.frame_time * _TIME_BASE)
        fields = {
            "image_id": image_id,
            "real_time": [tick_count, _TIME_BASE],
            "series_date": self.date,
            "start_time": [image_id * tick_count, _TIME_BASE],
            "stop_time": [(image_id + 1) * tick_count, _TIME_BASE],
            "user_data": {"laser_on": is_laser_on(image_id)} if self.has_user_data else None,
            "data": self._encode_data(image_id),
        }
        return self._encode_message("image", fields | overrides)

    def encode_variants(self) -> int:
        """Cache the repeated images among the first 1,000, and return the size of the largest of their messages."""
        image_ids = range(min(self.frame_count, 1000) or 1)
        variants = {(self.is_hit(image_id), image_id % VARIANT_COUNT): image_id for image_id in image_ids}
        return max(len(self.encode_image(image_id)) for image_id in variants.values())

    def encode_end(self) -> bytes:
        return self._encode_message("end", {})

    def _encode_data(self, image_id: int) -> dict[str, CBORTag]:
        variant = self.is_hit(image_id), image_id % VARIANT_COUNT
        if variant not in self._encoded_data:
            self._encoded_data[variant] = self._encode_channels(image_id)
        return self._encoded_data[variant]

    def _encode_channels(self, image_id: int) -> dict[str, CBORTag]:
        return {
            name: encode_array(self.compute_image(image_id, index), self.compression)
            for index, name in enumerate(self.channels)
        }

    def _encode_message(self, message_type: str, fields: Mapping[str, object]) -> bytes:
        header = {"type": message_type, "series_id": self.series_id, "series_unique_id": self.series_unique_id}
        message = {key: value for key, value in {**header, **fields}.items() if value is not None}
        return dumps(CBORTag(SELF_DESCRIBED_TAG, message))


@dataclass(frozen=True, kw_only=True)
class CrystalSeries(SyntheticSeries):
    """A series of the images of `source`, which can be indexed and merged. `shape` must be that of `source`."""

    source: ImageSource

    @cached_property
    def pixel_mask(self) -> NDArray[np.uint32]:
        return np.asarray(self.source.image_format.pixel_mask, np.uint32)

    def is_hit(self, image_id: int) -> bool:
        return self.source.is_hit(image_id)

    def compute_image(self, image_id: int, channel_index: int = 0) -> NDArray[Any]:
        return np.where(self.pixel_mask, np.iinfo(np.uint16).max, self.source.get_image(image_id))

    def encode_start(self, **overrides: object) -> bytes:
        geometry = self.source.image_format.geometry
        assert geometry is not None
        fields = create_geometry_fields(geometry) | {
            "incident_energy": _ENERGY * _WAVELENGTH / WAVELENGTH,
            "saturation_value": self.source.image_format.saturation_value,
        }
        return super().encode_start(**fields | overrides)

    def _encode_data(self, image_id: int) -> dict[str, CBORTag]:
        if self.source.has_own_crystal(image_id):
            return self._encode_channels(image_id)
        return super()._encode_data(image_id)


@dataclass
class EmissionReport:
    sent_frame_count: int = 0
    dropped_frame_count: int = 0  # The consumer was too slow, and a detector cannot wait.
    hit_count: int = 0  # This counts the hits among the sent frames.
    sent_bytes: int = 0
    elapsed_seconds: float = 0.0


def emit_series(
    series: SyntheticSeries,
    endpoint: str = DEFAULT_ENDPOINT,
    rate: float | None = None,
    timeout: float = 60.0,
    on_progress: Callable[[EmissionReport], None] = lambda report: None,
) -> EmissionReport:
    """Bind `endpoint`, wait up to `timeout` for a consumer, and send the series.

    With `rate` (frames per second), an image is dropped when the queue is full. With None, the consumer sets the rate.
    """
    largest_size = series.encode_variants()
    report = EmissionReport()
    with zmq.Context() as context, context.socket(zmq.PUSH) as socket:
        socket.sndhwm = max(2, (1 << 30) // largest_size)
        socket.sndtimeo = round(timeout * 1000)
        socket.linger = 0
        bind_socket(socket, endpoint)
        try:
            socket.send(series.encode_start())
            start_time = time.monotonic()
            for image_id in range(series.frame_count):
                message = series.encode_image(image_id)
                if rate and (delay := start_time + image_id / rate - time.monotonic()) > 0:
                    time.sleep(delay)
                if rate and not socket.poll(0, zmq.POLLOUT):
                    report.dropped_frame_count += 1
                else:
                    socket.send(message, copy=False)
                    report.sent_frame_count += 1
                    report.hit_count += series.is_hit(image_id)
                    report.sent_bytes += len(message)
                report.elapsed_seconds = time.monotonic() - start_time
                on_progress(report)
            socket.send(series.encode_end())
        except zmq.Again:
            raise UnavailableError(f"no consumer read from {endpoint} for {timeout:g} s: start a gateway") from None
        socket.linger = socket.sndtimeo
    return report
