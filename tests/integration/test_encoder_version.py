"""A run keeps the encoder with which it began, so a repeated image has the checksum of the stored one."""

import secrets

import cbor2
import numpy as np

from tests.codec_fuzz import compress_with_library
from wedgeline import ImageFormat
from wedgeline.formats.compression import BLOCK_SIZE, compress_array
from wedgeline.formats.image_format import ENCODER_FIELD

IMAGE = np.random.default_rng(0).poisson(0.01, (256, 300)).astype("uint16")


def send_and_read_image(run):
    with run.open_sender() as sender:
        sender.send_image(0, IMAGE).result(60)
    return bytes(next(run.iter_frames(range(1))).payload)


def test_earlier_run_keeps_its_encoder_and_a_new_run_gets_the_latest(client):
    name, image_format = f"encoder-{secrets.token_hex(4)}", ImageFormat(IMAGE.shape, IMAGE.dtype)
    start = cbor2.loads(image_format.encode_start())
    del start[ENCODER_FIELD]  # As version 0.4.0 wrote it.
    client.create_run(name, None, 4, attachments={"start.cbor": cbor2.dumps(start)})
    for run in (client.get_run(name), client.create_run(name, None, 4, image_format=image_format, exist_ok=True)):
        assert send_and_read_image(run).endswith(compress_with_library(IMAGE.ravel(), BLOCK_SIZE))
    new_run = client.create_run(f"{name}-new", None, 4, image_format=run.image_format)
    for run in (new_run, client.get_run(new_run.name)):
        assert send_and_read_image(run).endswith(compress_array(IMAGE))
