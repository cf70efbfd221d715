"""`read_without_long_strings`, with which a receiver returns a frame without its pixels."""

import random
import subprocess
import sys

import cbor2
import pytest

from wedgeline import Frame
from wedgeline.formats.cbor_heads import (
    HEADER_READ_SIZE,
    MAX_HEADER_SIZE,
    MAX_KEPT_STRING_SIZE,
    read_without_long_strings,
)
from wedgeline.receiver.interpreter import TRIAL_PROGRAM


def read_header(message):
    """Return the header, and the number of bytes that were read."""

    def read_part(offset, size):
        assert 0 < size <= len(message) - offset
        sizes.append(size)
        return message[offset : offset + size]

    sizes = []
    return read_without_long_strings(read_part, len(message)), sum(sizes)


def create_item(generator, depth=0):
    size = generator.choice([0, 1, 23, 24, 300, MAX_KEPT_STRING_SIZE, MAX_KEPT_STRING_SIZE + 1, 2040, 5000])
    if depth < 3 and (depth == 0 or generator.random() < 0.4):
        items = [create_item(generator, depth + 1) for _ in range(generator.randrange(5))]
        return items if depth and generator.random() < 0.5 else {str(key): item for key, item in enumerate(items)}
    return generator.choice([generator.randbytes(size), "é" * size, size, -(2**40), 0.1, True, None])


def replace_long_strings(item):
    if isinstance(item, dict):
        return {key: replace_long_strings(value) for key, value in item.items()}
    if isinstance(item, list):
        return list(map(replace_long_strings, item))
    return bytes(MAX_KEPT_STRING_SIZE) if isinstance(item, bytes) and len(item) > MAX_KEPT_STRING_SIZE else item


@pytest.mark.parametrize("is_indefinite", [False, True])
def test_header_differs_from_the_message_only_in_its_long_byte_strings(is_indefinite):
    generator = random.Random(1)
    for _ in range(300):
        item = create_item(generator)
        header, _ = read_header(cbor2.dumps(item, indefinite_containers=is_indefinite))
        assert cbor2.loads(header) == replace_long_strings(item)


def test_pixels_of_several_channels_are_not_read():
    fields = {"type": "image", "image_id": 1, "data": dict.fromkeys("ab", bytes(1 << 20)), "user_data": {"delay": 5}}
    header, read_size = read_header(cbor2.dumps(fields))
    assert Frame(1, header).metadata == {"delay": 5} and read_size <= 3 * HEADER_READ_SIZE


def test_other_frames_have_no_metadata_or_no_header():
    message = cbor2.dumps({"type": "image", "image_id": 1, "user_data": {"delay": 5}, "data": {"a": bytes(9000)}})
    for payload in (b"", b"opaque" * 1000, message[:-1], message + b"\0", b"\xa1\x1c"):
        assert Frame(1, read_header(payload)[0]).metadata == Frame(1, payload).metadata == {}
    assert read_header(cbor2.dumps({"text": "x" * 2 * MAX_HEADER_SIZE}))[0] is None
    assert read_header(cbor2.dumps({"text": "x" * 2 * MAX_HEADER_SIZE, "last": 1}))[0] is None


def test_receiver_does_not_import_the_cbor_library():
    """Its free-threaded interpreter does not have that compiled package."""
    program = f"import sys; sys.modules['cbor2'] = None; {TRIAL_PROGRAM}"
    subprocess.run([sys.executable, "-c", program], check=True)
