"""`wedgeline calibrate`."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import numpy as np
from cyclopts import App, Parameter

from wedgeline.cli.common import DEFAULT_TIMEOUT, ClusterFile, Timeout
from wedgeline.cli.progress import show_progress
from wedgeline.cli.terminal import escape_text
from wedgeline.client.client import Client
from wedgeline.client.dark_runs import calibrate_from_runs
from wedgeline.cluster.files import write_file
from wedgeline.config import load_config
from wedgeline.errors import InvalidRequestError
from wedgeline.jungfrau.calibration import SIGNATURE, Calibration, MaskBit, encode_calibration
from wedgeline.units import format_size

app = App(name="calibrate", help="Make a detector's calibration from stored dark runs.")


@app.command(name="jungfrau")
def calibrate_jungfrau(
    *dark_runs: str,
    gains: Annotated[list[Path], Parameter(consume_multiple=True)],
    output: Path,
    mask_module: Sequence[int] = (),
    timeout: Timeout = DEFAULT_TIMEOUT,
    cluster: ClusterFile = None,
) -> None:
    """Make the pedestals, noise and mask of a JUNGFRAU, and write them to one file with its gains.

    Parameters
    ----------
    dark_runs
        Finished runs of raw dark frames, which together cover the gain stages G0, G1 and G2.
    gains
        The vendor's gain file of each module, in the order of the modules. Or SwissFEL's HDF5 file for all of them.
    output
        The calibration file. An earlier calibration is replaced, but no other file.
    mask_module
        The index of a module that is out of order: all its pixels are masked, and it needs no darks. Repeatable.
    """
    _validate_output(output)
    with Client(load_config(cluster)) as client, show_progress("frames") as report_progress:
        runs = [client.get_run(name, timeout) for name in dict.fromkeys(dark_runs)]
        calibration = calibrate_from_runs(runs, gains, mask_module, report_progress, timeout)
    write_file(output, encode_calibration(calibration))
    _print_summary(calibration, output)


def _validate_output(path: Path) -> None:
    """Refuse to replace another kind of file, such as a gain file, which cannot be made again."""
    if path.is_file():
        with path.open("rb") as file:
            if file.read(len(SIGNATURE)) in (SIGNATURE, b""):
                return
    if path.exists():
        raise InvalidRequestError(f"--output is {path}, which exists and is not a calibration file")


def _print_summary(calibration: Calibration, output: Path) -> None:
    provenance = calibration.provenance
    sample_counts = ", ".join(f"{count:,} in G{stage}" for stage, count in enumerate(provenance["sample_counts"]))
    print(f"dark frames for each pixel: {sample_counts}; {calibration.readout_mode.describe()}")
    print(f"{'module':>6}  {'modId':>5}  {'G0 noise, keV':>13}  {'dead':>7}  {'noisy':>7}  {'masked':>7}  gain file")
    module_count = len(provenance["gain_files"])
    masks, noise, gains = (
        array.reshape(module_count, -1)
        for array in (calibration.pixel_mask, calibration.noise[0], calibration.gains[0])
    )
    module_ids = dict(enumerate(calibration.module_ids))
    for index, gain_file in enumerate(provenance["gain_files"]):
        is_good = masks[index] == 0
        noise_text = f"{np.median(noise[index, is_good] / gains[index, is_good]):.2f}" if is_good.any() else "-"
        counts = (
            np.count_nonzero(masks[index] & bits) for bits in (MaskBit.DEAD.value, MaskBit.NOISY.value, 2**32 - 1)
        )
        id_text = "-" if module_ids.get(index) is None else module_ids[index]
        columns = [f"{index:>6}", f"{id_text:>5}", f"{noise_text:>13}", *(f"{count:>7,}" for count in counts)]
        print("  ".join([*columns, escape_text(gain_file)]))
    print(f"wrote {escape_text(str(output))} ({format_size(output.stat().st_size)})")
