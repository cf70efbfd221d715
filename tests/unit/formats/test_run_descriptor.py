import msgspec
import pytest

from wedgeline.errors import InvalidRequestError, StorageError
from wedgeline.formats.run_descriptor import RunDescriptor, decode_descriptor, encode_descriptor
from wedgeline.protocol.control import RunInfo
from wedgeline.protocol.records import ObjectPointer

RUN_ID = (3 << 32) + 7
INFO = RunInfo(
    run_id=RUN_ID,
    frame_set_id=RUN_ID - 5,
    name="lysozyme-2",
    processor="index",
    wedge_size=50,
    primaries=[],
    metadata_json='{"sample":"Lysozym Å","temperature":293.15}'.encode(),
    attachments={"mask.bin": ObjectPointer.create(RUN_ID, RUN_ID + 1, b"mask")},
    expected_frame_count=1000,
    original_run=("lysozyme", 100),
    on_gap="exclude",
    group_by="delay",
    source_run_id=RUN_ID - 6,
    parent_run_id=RUN_ID - 4,
    stage_names=["merge"],
)
DESCRIPTOR = RunDescriptor.create("registry-1", INFO, 1.5e9)


def test_descriptor_keeps_every_field_of_a_run():
    decoded = decode_descriptor(encode_descriptor(DESCRIPTOR))
    assert (decoded.registry_id, decoded.creation_time, decoded.to_run_info()) == ("registry-1", 1.5e9, INFO)


def test_no_flipped_bit_gives_another_descriptor():
    payload = encode_descriptor(DESCRIPTOR).rstrip()
    for bit_index in range(8 * len(payload)):
        damaged = bytearray(payload)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(StorageError, match="no valid checksum"):
            decode_descriptor(bytes(damaged))


def test_later_format_version_is_refused():
    with pytest.raises(StorageError, match="format version 2, expected 1"):
        decode_descriptor(encode_descriptor(msgspec.structs.replace(DESCRIPTOR, format_version=2)))


def test_name_that_is_not_a_file_name_is_refused():
    with pytest.raises(InvalidRequestError, match="run name"):
        decode_descriptor(encode_descriptor(msgspec.structs.replace(DESCRIPTOR, name="a/b")))
