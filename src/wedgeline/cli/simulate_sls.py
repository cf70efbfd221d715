"""`wedgeline simulate --sls`."""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Literal

from cyclopts import Parameter

from wedgeline.cli.common import EXIT_GAPS, print_json
from wedgeline.cli.progress import show_progress
from wedgeline.errors import InvalidRequestError
from wedgeline.protocol.placement import Partition
from wedgeline.synthetic.settings import AcquisitionKind
from wedgeline.units import format_duration, format_size

REPORTED_EMISSION_DELAY = 1.0
MAX_START_DELAY = 86_400.0
_MULTIPLE_VALUES = Parameter(consume_multiple=True, negative=())


@Parameter(name="*", group="JUNGFRAU")
@dataclass(frozen=True, kw_only=True)
class SlsOptions:
    """The options of a synthetic JUNGFRAU.

    Parameters
    ----------
    sls
        Use no cluster: bind these ZeroMQ endpoints, one for each UDP port of a JUNGFRAU, and publish as slsReceiver.
        With --partition, give every endpoint of the detector; this process binds only its share of them.
    interfaces
        The UDP ports of each module.
    acquisitions
        Take these one after the other, each with --frames frames. `pedestal` has dark frames in all three gains.
    first_frame_number
        The detector's number of the first frame.
    packet_loss
        The fraction of each port's images that lose some packets.
    image_loss
        The fraction of each port's images that lose every packet. They are sent padded, as slsReceiver sends them.
    start_time
        The Unix time at which the first frame is due, so that partitions start together.
    detector_files
        First write the detector's gain files and its geometry to this directory.
    """

    sls: Annotated[list[str], _MULTIPLE_VALUES]
    interfaces: Literal[1, 2] = 1
    acquisitions: Annotated[tuple[AcquisitionKind, ...], _MULTIPLE_VALUES] = ("beam",)
    first_frame_number: int = 1
    packet_loss: float = 0.0
    image_loss: float = 0.0
    start_time: float | None = None
    detector_files: Path | None = None


def print_emission_delay(seconds: float) -> None:
    if seconds > REPORTED_EMISSION_DELAY:
        print(f"the rate was not sustained: emission fell {format_duration(seconds)} behind")


def publish_sls_streams(
    options: SlsOptions,
    frame_count: int,
    rate: float | None,
    seed: int,
    hit_rate: float,
    repeats_crystals: bool,
    share: Partition,
    json: bool,
) -> int:
    # These imports are slow, and need the gateway extra.
    from wedgeline.jungfrau.conversion import PHOTON_ENERGY_KEY
    from wedgeline.synthetic import sls_stream
    from wedgeline.synthetic.jungfrau import PHOTON_ENERGY, JungfrauModel, JungfrauSettings

    module_count, remainder = divmod(len(options.sls), options.interfaces)
    if remainder or not module_count:
        raise InvalidRequestError(
            f"the number of endpoints in --sls is {len(options.sls)}, expected {options.interfaces} for each module"
        )
    if options.start_time is not None and not abs(options.start_time - time.time()) < MAX_START_DELAY:
        raise InvalidRequestError(
            f"--start-time is {options.start_time}, expected a Unix time within a day of the present"
        )
    port_indexes = [
        index for index in range(len(options.sls)) if index // share.block_size % share.count == share.index
    ]
    if not port_indexes:
        raise InvalidRequestError(f"--partition {share.index}/{share.count} has none of the endpoints of --sls")
    if share.count > 1 and (rate is None or options.start_time is None or len(options.acquisitions) > 1):
        raise InvalidRequestError("--partition with --sls needs --rate, --start-time and a single acquisition")
    settings = JungfrauSettings(
        module_count=module_count, seed=seed, hit_rate=hit_rate, repeats_crystals=repeats_crystals
    )
    beam_parameters = settings.to_json_parameters() | {PHOTON_ENERGY_KEY: f"{PHOTON_ENERGY:.4f}"}
    acquisitions = [
        sls_stream.Acquisition(
            frame_count,
            kind,
            options.first_frame_number + index * frame_count,
            rate,
            json_parameters=beam_parameters if kind == "beam" else {"store_only": "true"},
            packet_loss_rate=options.packet_loss,
            omission_rate=options.image_loss,
        )
        for index, kind in enumerate(options.acquisitions)
    ]
    model = JungfrauModel(settings)
    if options.detector_files is not None:
        options.detector_files.mkdir(parents=True, exist_ok=True)
        model.write_gain_files(options.detector_files)
        model.write_geometry_file(options.detector_files)
    high_water_mark = sls_stream.HIGH_WATER_MARK if rate else sls_stream.BLOCKING_HIGH_WATER_MARK
    reports: list[sls_stream.PublicationReport] = []
    with sls_stream.SlsPublisher(model, options.sls, port_indexes, high_water_mark=high_water_mark) as publisher:
        for acquisition in acquisitions:
            with show_progress("frames") as report_progress:
                start_time = None if reports else options.start_time
                report = publisher.publish(
                    acquisition, start_time, lambda report: report_progress(report.frame_count, frame_count)
                )
            reports.append(report)
            if not json:
                print(
                    f"{acquisition.kind}: sent {report.frame_count} frames ({format_size(report.sent_bytes)}, "
                    f"{report.hit_count} hits) in {format_duration(report.elapsed_seconds)}; of the ports' images, "
                    f"{report.incomplete_image_count} lost packets, {report.omitted_image_count} were omitted, "
                    f"and {report.dropped_image_count} were dropped for a slow subscriber"
                )
                print_emission_delay(report.max_emission_delay_seconds)
    if json:
        print_json({"acquisitions": reports})
    return EXIT_GAPS if any(report.dropped_image_count for report in reports) else 0
