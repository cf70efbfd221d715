"""The detector's dimensions, and the meaning of the bits in its raw values and in its packet header."""

from typing import NamedTuple

MODULE_SHAPE = (512, 1024)
CHIP_SIZE = 256  # A chip has this many pixels a side.
CHIP_GAP = 2  # The two pixels that meet at a chip border are double size, which adds this many pixel widths.
PIXEL_SIZE = 75e-6  # Meters.

ADC_BIT_COUNT = 14
MAX_ADC_VALUE = 2**ADC_BIT_COUNT - 1
GAIN_CODES = (0b00, 0b01, 0b11)  # The two highest bits of a raw value in each gain stage. 0b10 is invalid.
PADDING_VALUE = 0xFFFF  # The rows of a lost packet have this raw value.
# The raw value at the end of each stage's range. The ADC value rises with the charge in G0, and falls in G1 and G2.
SATURATED_VALUES = (0x3FFF, 0x4000, 0xC000)

# The two photon counts that are no measurement. `formats.pixel_validity` takes both as markers.
INVALID_COUNT = -(2**15)
SATURATED_COUNT = 2**15 - 1

# The pedestals depend on the exposure time. `expLength` is measured, in ticks of 0.1 us, so it can vary a little.
EXPOSURE_TIME_TOLERANCE = 0.1


def have_other_exposure_times(first_length: int, second_length: int) -> bool:
    """The arguments are values of `expLength`. 0 is unknown, and equals any other."""
    shorter_length, longer_length = sorted((first_length, second_length))
    return shorter_length > 0 and longer_length > shorter_length * (1 + EXPOSURE_TIME_TOLERANCE) + 1


def describe_exposure_time(exposure_length: int) -> str:
    return f"{exposure_length / 10:g} us"


class ReadoutMode(NamedTuple):
    """The settings that the detector reports with each frame, and on which pedestals or gains depend."""

    is_high_gain: bool = False
    fixed_gain_bits: int = 0  # Nonzero in the gain modes `fixg1` and `fixg2`.
    storage_cell: int = 0

    @classmethod
    def from_daq_info(cls, daq_info: int) -> "ReadoutMode":
        """`daq_info` is the header field `detSpec3`."""
        return cls(bool(daq_info & 1), daq_info >> 1 & 0b11, daq_info >> 8 & 0b1111)

    def describe(self) -> str:
        fixed_gain = ", a fixed gain stage" if self.fixed_gain_bits else ""
        return f"{'high' if self.is_high_gain else 'normal'} gain{fixed_gain} and storage cell {self.storage_cell}"
