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
