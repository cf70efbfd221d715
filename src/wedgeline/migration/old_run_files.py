"""Reads what versions 0.1.0 to 0.3.3 stored about a run, in place of a manifest.

| File | Content | Has a checksum since |
|---|---|---|
| `RUN_run.json` | The settings. Since 0.3.0 also the ids, and the checksums of the attachments | 0.3.1 |
| `RUN_master.h5` | The frame count, the gaps and the exclusions. Since 0.3.2 a checksum of each wedge's rows | 0.3.0 |
| `RUN_earlier.json` | The released frames that stayed in an earlier archive | Its introduction |
"""

import io
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from pyroaring import BitMap

from wedgeline.archive.run_files import EARLIER_ARCHIVE_REASON
from wedgeline.formats.file_checksum import ChecksumState, verify_checksum
from wedgeline.formats.hdf5 import create_file, h5py
from wedgeline.formats.json_checksum import verify_json_checksum
from wedgeline.formats.nxmx import DATA_PATH, Channel, get_channel_path, write_entry
from wedgeline.formats.run_descriptor import AttachmentEntry, OriginalRun, RunDescriptor
from wedgeline.formats.stream_v2 import StartMessage
from wedgeline.formats.wedge_file import CORRUPTION_ERRORS, FRAMES_PATH, open_wedge_file
from wedgeline.migration.hdf5_probe import run_probe
from wedgeline.protocol.control import GapPolicy
from wedgeline.protocol.gaps import get_gap_frames, list_intervals
from wedgeline.protocol.limits import MAX_FRAME_COUNT
from wedgeline.protocol.records import decode_bitmap
from wedgeline.protocol.status import Gap

UNKNOWN_REGISTRY_ID = ""
JSON_ERRORS = (msgspec.DecodeError, UnicodeDecodeError)
# In the `gaps` of a master file, these reasons mark frames that were saved. Any other marks a frame that never was.
UNEXPORTED_REASON = "not exported yet"
DISCARDED_REASON = "discarded: no hit"
MASKED_IMAGE_REASONS = (
    "exported, but not a decodable image with the channels of the other images",
    "exported, but not an image with the channels of the run's first image",
)
LOSS_REASONS = (
    "no reachable receiver holds a copy",
    "no receiver and no archive file returned a valid copy",
    "released, and its archive file was later found damaged or absent",
)
INSTRUMENT_PATH = "/entry/instrument"
VERSION_DEPENDENT_FIELDS = ("underload_value", "saturation_value")  # Each version rounded them in another way.


class _RunInfo(msgspec.Struct, frozen=True):
    run_id: int
    frame_set_id: int
    name: str
    processor: str | None
    wedge_size: int
    metadata_json: bytes
    # Each value is the collection id, the object id, the size and the little-endian checksum.
    attachments: dict[str, tuple[int, int, int, bytes]]
    expected_frame_count: int | None = None
    original_run: tuple[str, int] | None = None
    on_gap: GapPolicy = "wait"
    group_by: str | None = None
    parent_run_id: int | None = None
    stage_names: list[str] = []


class _Description(msgspec.Struct, frozen=True):
    name: str
    run_id: int
    creation_time: float
    processor: str | None
    wedge_size: int
    metadata: dict[str, Any]
    registry_id: str | None = None
    info: _RunInfo | None = None
    format_version: int | None = None  # The version is set only in the file of a migrated run.


@dataclass(frozen=True)
class OldDescription:
    descriptor: RunDescriptor  # A descriptor from before 0.3.0 has no attachments, and has `UNKNOWN_REGISTRY_ID`.
    checksum_state: ChecksumState  # The state is also `INVALID` if the file has two different copies of a value.


def read_old_description(path: Path) -> OldDescription | None:
    """Return None if the file is absent, cannot be decoded, or is that of a migrated run."""
    try:
        stored = msgspec.json.decode(payload := path.read_bytes(), type=_Description)
    except (FileNotFoundError, *JSON_ERRORS):
        return None
    if stored.format_version is not None:
        return None
    state = verify_json_checksum(payload)
    descriptor = RunDescriptor(
        name=stored.name,
        registry_id=UNKNOWN_REGISTRY_ID,
        run_id=stored.run_id,
        frame_set_id=0,
        creation_time=stored.creation_time,
        processor=stored.processor,
        wedge_size=stored.wedge_size,
        metadata=stored.metadata,
        attachments={},
    )
    if (info := stored.info) is None:
        return OldDescription(descriptor, state)
    descriptor = msgspec.structs.replace(
        descriptor,
        registry_id=stored.registry_id or UNKNOWN_REGISTRY_ID,
        frame_set_id=info.frame_set_id,
        attachments={
            name: AttachmentEntry(object_id, size, checksum[::-1].hex())
            for name, (_, object_id, size, checksum) in info.attachments.items()
        },
        expected_frame_count=info.expected_frame_count,
        on_gap=info.on_gap,
        group_by=info.group_by,
        original_run=OriginalRun(*info.original_run) if info.original_run else None,
        parent_run_id=info.parent_run_id,
        stage_names=info.stage_names,
    )
    is_intact = state is ChecksumState.VALID or _has_equal_copies(stored, info)
    return OldDescription(descriptor, state if is_intact else ChecksumState.INVALID)


def _has_equal_copies(stored: _Description, info: _RunInfo) -> bool:
    try:
        metadata = msgspec.json.decode(info.metadata_json)
    except JSON_ERRORS:
        return False
    names = ("name", "run_id", "processor", "wedge_size")
    return metadata == stored.metadata and all(getattr(stored, name) == getattr(info, name) for name in names)


@dataclass(frozen=True)
class OldMaster:
    is_verified: bool
    frame_count: int
    wedge_size: int
    is_finished: bool
    finish_reason: str | None
    is_frame_count_uncertain: bool
    expected_frame_count: int | None
    data_name: str | None  # The name is None before 0.3.0, when the wedge files always had the run's own name.
    absent_frames: list[Gap]  # These frames are in no wedge file, for any reason.
    excluded_frames: list[Gap]
    wedge_indexes: BitMap  # These wedges had a file.
    wedge_checksums: dict[int, int] = field(default_factory=dict)

    def get_exported_frames(self) -> BitMap:
        return BitMap(range(self.frame_count)) - get_gap_frames(self.absent_frames)


def read_old_master(path: Path) -> OldMaster | None:
    """Return None if the file is absent or damaged."""
    if not path.is_file() or (state := verify_checksum(path)) is ChecksumState.INVALID:
        return None
    if state is ChecksumState.ABSENT and not run_probe(_read_whole_master, path):
        return None
    try:
        with open_wedge_file(path) as file:
            return _read_frame_lists(file[FRAMES_PATH], state is ChecksumState.VALID)
    except CORRUPTION_ERRORS:
        return None


def _read_whole_master(path: Path) -> None:
    with open_wedge_file(path) as file:
        _read_frame_lists(file[FRAMES_PATH], False)
        _read_instrument(file)


def _read_frame_lists(group: h5py.Group, is_verified: bool) -> OldMaster:
    def read_gaps(name: str) -> list[Gap]:
        rows = group[name][()].tolist() if name in group else ()
        return [Gap(first_frame, last_frame, reason.decode()) for first_frame, last_frame, reason in rows]

    master = OldMaster(
        is_verified,
        frame_count=int(group["frame_count"][()]),
        wedge_size=int(group["wedge_size"][()]),
        is_finished=bool(group["is_finished"][()]),
        finish_reason=group["finish_reason"].asstr()[()] if "finish_reason" in group else None,
        is_frame_count_uncertain=bool(group.attrs.get("is_frame_count_uncertain")),
        expected_frame_count=int(group["expected_frame_count"][()]) if "expected_frame_count" in group else None,
        data_name=group.attrs.get("data_name"),
        absent_frames=[gap for gap in read_gaps("gaps") if gap.reason not in MASKED_IMAGE_REASONS],
        excluded_frames=read_gaps("excluded"),
        wedge_indexes=BitMap(index for index in map(int, group["wedges"]) if 0 <= index < MAX_FRAME_COUNT),
        wedge_checksums=dict(group["wedge_checksums"][()].tolist()) if "wedge_checksums" in group else {},
    )
    gaps = master.absent_frames + master.excluded_frames
    counts = master.frame_count, master.wedge_size - 1, master.expected_frame_count or 0
    if "gaps" not in group or not all(0 <= count <= MAX_FRAME_COUNT for count in counts):
        raise ValueError(f"{group.file.filename} lacks its gaps, or has a count out of range")
    if not all(0 <= gap.first_frame <= gap.last_frame < MAX_FRAME_COUNT for gap in gaps):
        raise ValueError(f"{group.file.filename} has a gap out of range")
    return master


def _read_instrument(file: h5py.File) -> dict[str, Any]:
    values = {}

    def read_value(name: str, item: h5py.HLObject) -> None:
        if isinstance(item, h5py.Dataset) and not name.endswith(VERSION_DEPENDENT_FIELDS):
            values[name] = np.asarray(item[()])

    if INSTRUMENT_PATH in file:
        _list_channels(file)
        file[INSTRUMENT_PATH].visititems(read_value)
    return values


def _list_channels(file: h5py.File) -> list[Channel]:
    channels: list[Channel] = []
    while (dataset := file.get(get_channel_path(len(channels)))) is not None:
        channels.append(Channel(dataset.attrs["channel"], dataset.shape[1:], dataset.dtype.str, None))
    return channels


def find_instrument_differences(master_path: Path, start: StartMessage | None) -> list[str]:
    """Return the fields that `start` gives other values than they have in a master file which `read_old_master` read.

    Before 0.3.0, neither that file nor the attachment had a checksum, so each is the only evidence for the other.
    A field that only the master file has counts if `start` is None, because version 0.1.0 also wrote unusable values.
    """
    with open_wedge_file(master_path) as file, create_file(io.BytesIO()) as expected_file:
        if DATA_PATH not in file:
            return []
        channels = _list_channels(file)
        for index in range(len(channels)):
            expected_file.create_group(get_channel_path(index))
        write_entry(expected_file, "", channels, start, is_master=True)
        for index in range(len(channels)):
            del expected_file[get_channel_path(index)]
        values, expected_values = _read_instrument(file), _read_instrument(expected_file)
    return [
        name
        for name, value in values.items()
        if (start is None if name not in expected_values else not _are_equal(value, expected_values[name]))
    ]


def _are_equal(first: "np.ndarray[Any, Any]", second: "np.ndarray[Any, Any]") -> bool:
    return np.array_equal(first, second, equal_nan=first.dtype.kind == second.dtype.kind == "f")


class _FrameLocation(msgspec.Struct, array_like=True):
    directory: tuple[str, bytes]  # The values are the host name and the path.


class _EarlierFrames(msgspec.Struct):
    locations: list[_FrameLocation]
    frames: bytes
    repeated_frames: bytes | None = None


def read_earlier_frames(path: Path) -> list[Gap] | None:
    """Return the frames of `RUN_earlier.json` with their directories as the reason, or None if it is damaged."""
    try:
        stored = msgspec.json.decode(payload := path.read_bytes(), type=_EarlierFrames)
    except FileNotFoundError:
        return []
    except JSON_ERRORS:
        return None
    if verify_json_checksum(payload) is not ChecksumState.VALID:
        return None
    frames = BitMap().union(*map(decode_bitmap, filter(None, (stored.frames, stored.repeated_frames))))
    paths = ", ".join(
        os.fsdecode(location.directory[1]).encode(errors="replace").decode() for location in stored.locations
    )
    return [Gap(*interval, EARLIER_ARCHIVE_REASON.format(paths)) for interval in list_intervals(frames)]
