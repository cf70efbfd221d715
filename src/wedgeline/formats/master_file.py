"""Reads what a master file says about the frames of its run."""

from dataclasses import dataclass, field
from pathlib import Path

from pyroaring import BitMap

from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.file_version import is_present_format
from wedgeline.formats.hdf5 import h5py
from wedgeline.formats.wedge_file import CORRUPTION_ERRORS, FRAMES_PATH
from wedgeline.protocol.records import Row, compute_checksum, pack_rows

NOT_EXPORTED_REASON = "not exported yet"
OTHER_FORMAT_REASON = "exported, but not a decodable image with the channels of the other images"


@dataclass
class FrameLists:
    """The values of the whole run, which the master file has and the wedge files lack."""

    frame_count: int = 0
    exported_frames: BitMap = field(default_factory=BitMap)
    excluded_frames: dict[str, BitMap] = field(default_factory=dict)  # The excluded frames are keyed by reason.
    generation: int | None = None
    data_name: str | None = None  # The run after which the wedge files are named.
    has_start_message: bool = False
    # These frames are saved, but are in no file of the directory.
    unexported_frames: BitMap = field(default_factory=BitMap)
    is_finished: bool = False
    expected_frame_count: int = 0  # The count is 0 if the run declares none.
    is_frame_count_uncertain: bool = False  # Frames past `frame_count` may be lost.
    wedge_size: int = 0
    # This maps a wedge index to the checksum of the sorted rows of that wedge.
    wedge_checksums: dict[int, int] = field(default_factory=dict)
    # This checksum covers the manifest and the wedge files from which the master file was derived.
    source_checksum: int | None = None

    def has_wedge_rows(self, wedge_index: int, rows: set[Row]) -> bool:
        """Return whether `rows` are exactly those that the wedge's file had when the master file was written."""
        return self.wedge_checksums.get(wedge_index) == compute_checksum(pack_rows(sorted(rows)))


def read_frame_lists(path: Path) -> FrameLists | None:
    """Return None if the file is absent, damaged or of an earlier version."""
    try:
        if not (is_present_format(path) and verify_checksum(path) is ChecksumState.VALID):
            return None
        with h5py.File(path, "r", locking=False) as file:
            return _read_group(file[FRAMES_PATH])
    except CORRUPTION_ERRORS:
        return None


def _read_group(group: h5py.Group) -> FrameLists:
    frame_count = int(group["frame_count"][()])
    lists = FrameLists(frame_count, BitMap(range(frame_count)), wedge_size=int(group["wedge_size"][()]))
    for first_frame, last_frame, reason in group["gaps"][()].tolist():
        if reason.decode() != OTHER_FORMAT_REASON:
            lists.exported_frames.remove_range(first_frame, last_frame + 1)
        if reason.decode() == NOT_EXPORTED_REASON:
            lists.unexported_frames.add_range(first_frame, last_frame + 1)
    lists.is_finished = bool(group["is_finished"][()])
    lists.is_frame_count_uncertain = bool(group.attrs.get("is_frame_count_uncertain"))
    if "expected_frame_count" in group:
        lists.expected_frame_count = int(group["expected_frame_count"][()])
    lists.wedge_checksums = dict(group["wedge_checksums"][()].tolist())
    for first_frame, last_frame, reason in group["excluded"][()].tolist():
        lists.excluded_frames.setdefault(reason.decode(), BitMap()).add_range(first_frame, last_frame + 1)
    lists.generation, lists.data_name = int(group.attrs["generation"]), group.attrs["data_name"]
    lists.has_start_message = bool(group.attrs["has_start_message"])
    lists.source_checksum = int(group.attrs["source_checksum"])
    return lists
