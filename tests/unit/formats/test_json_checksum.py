import json

import msgspec

from wedgeline.formats.file_checksum import ChecksumState
from wedgeline.formats.json_checksum import encode_with_checksum, verify_json_checksum
from wedgeline.formats.result_file import ResultIndex
from wedgeline.protocol.status import Gap

INDEX = ResultIndex(run_name="run", creation_time=1.25, gaps=[Gap(3, 14, 'a "reason"')])


def test_no_flipped_bit_changes_a_value_undetected():
    payload = encode_with_checksum(INDEX)
    assert verify_json_checksum(payload) is ChecksumState.VALID
    for bit_index in range(8 * len(payload)):
        damaged = bytearray(payload)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        if verify_json_checksum(bytes(damaged)) is not ChecksumState.INVALID:
            assert msgspec.json.decode(damaged, type=ResultIndex) == INDEX


def test_indentation_keeps_the_checksum_valid():
    payload = json.dumps(json.loads(encode_with_checksum(INDEX)), indent=2).encode()
    assert verify_json_checksum(payload) is ChecksumState.VALID


def test_file_of_an_earlier_version_has_no_checksum():
    assert verify_json_checksum(msgspec.json.encode(INDEX)) is ChecksumState.ABSENT


def test_stored_checksum_stays_valid():
    payload = b'{"name":"run","size":1.25,"file_checksum":"ec3d2420ca741111"}\n'
    assert verify_json_checksum(payload) is ChecksumState.VALID
