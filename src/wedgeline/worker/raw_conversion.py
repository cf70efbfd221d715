"""Gives a processor photon counts in place of raw JUNGFRAU values, if the run has `CALIBRATION_ATTACHMENT`."""

import dataclasses
import functools
from collections import ChainMap
from collections.abc import Callable, Hashable, Iterator

from wedgeline.client.lease import Frame
from wedgeline.errors import InvalidRequestError
from wedgeline.formats.nxmx import load_start_message
from wedgeline.jungfrau.calibration import decode_calibration
from wedgeline.jungfrau.conversion import COUNT_DTYPE
from wedgeline.jungfrau.stored_run import MessageConverter, get_run_photon_energy
from wedgeline.protocol.records import CALIBRATION_ATTACHMENT, START_ATTACHMENT
from wedgeline.worker.wedge import Wedge


@dataclasses.dataclass(frozen=True)
class _CalibrationFile:
    """Compared by `identity`, so that the many runs of one calibration fetch and decode it once."""

    identity: Hashable
    read: Callable[[], bytes] = dataclasses.field(compare=False)


@functools.lru_cache(maxsize=2)  # Two, because a live run usually overlaps with the backlog of the previous one.
def _load_converter(file: _CalibrationFile, photon_energy_kev: float) -> MessageConverter:
    return MessageConverter(decode_calibration(file.read(), f"attachment {CALIBRATION_ATTACHMENT}"), photon_energy_kev)


_convert_start = functools.lru_cache(maxsize=2)(MessageConverter.convert_start)


def convert_wedge(wedge: Wedge, calibration_identity: Hashable) -> Wedge:
    """Return a wedge with converted frames and start message, which shares the counters and marks of `wedge`.

    `calibration_identity` stands for the content of the attachment. A run that a gateway has converted has the
    attachment as a record, and its wedge is returned unchanged.
    """
    if (start := load_start_message(wedge.attachments)) is None:
        raise InvalidRequestError(f"the run has the attachment {CALIBRATION_ATTACHMENT}, but no {START_ATTACHMENT}")
    if start.image_dtype == COUNT_DTYPE.name:
        return wedge
    file = _CalibrationFile(calibration_identity, lambda: wedge.attachments[CALIBRATION_ATTACHMENT])
    converter = _load_converter(file, get_run_photon_energy(wedge.metadata, start))

    def iter_frames() -> Iterator[Frame]:
        for frame in wedge.iter_frames():
            try:
                payload = converter.convert_image(frame.payload)
            except InvalidRequestError as error:
                raise InvalidRequestError(f"frame {frame.number} cannot be converted: {error}") from None
            yield Frame(frame.number, payload)

    converted_start = {START_ATTACHMENT: _convert_start(converter, wedge.attachments[START_ATTACHMENT])}
    attachments = ChainMap(converted_start, wedge.attachments)  # type: ignore[arg-type]
    return dataclasses.replace(wedge, iter_frames=iter_frames, attachments=attachments)
