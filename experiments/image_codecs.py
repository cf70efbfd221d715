"""Times bslz4 codecs on one core, and checks their pixels. See journal/decisions/image-kernels.md.

Usage: python -m experiments.image_codecs [--avx2] [--kernels-only] [STREAM_V2_IMAGE_FILE]
Needs numba, bitshuffle, blosc2, imagecodecs and lz4, unless `--kernels-only` is given. `--avx2` restricts the kernels
and numba; the libraries choose their instructions themselves. Each encoder reads its image from memory, not from a
cache of the core. A cell has the milliseconds for encoding and for decoding, and the compression ratio.
"""

import os
import sys
import time
from pathlib import Path

import numpy as np

from wedgeline.formats import compression
from wedgeline.formats.compression import BLOCK_SIZE, CHUNK_HEADER, EncoderVersion, get_address, load_codec
from wedgeline.formats.kernels import compiler
from wedgeline.formats.stream_v2 import decode_image
from wedgeline.synthetic.diffraction import DiffractionModel

COPY_COUNT = 12
OUTPUT = np.ones(80 << 20, "u1")


def create_images(paths):
    model = DiffractionModel((2164, 2068))
    photons = model.add_crystal(model.compute_blank(0), 0)
    sparse = np.random.default_rng(0).poisson(0.02, photons.shape).astype("u2")
    wide = photons.astype("u4")
    for image in (sparse, wide):  # The gaps between modules.
        image[:, 1028:1040] = image[np.arange(len(image)) % 550 >= 512] = np.iinfo(image.dtype).max
    images = {"photons": photons, "raw": model.convert_to_adc(photons, 0), "sparse": sparse, "uint32": wide}
    return images | {Path(path).name: decode_image(Path(path).read_bytes(), None) for path in paths}


def encode_chunk(pixels, version):
    OUTPUT.data[: CHUNK_HEADER.size] = compression.encode_chunk_header(pixels.nbytes)
    size = compression.compress_blocks(pixels, OUTPUT.data[CHUNK_HEADER.size :], version)
    return OUTPUT[: CHUNK_HEADER.size + size]


def decode_with_kernel(chunk, like):
    return compression.decompress_chunk(chunk.data, "bslz4", like.shape, like.dtype)


def decode_with_hdf5plugin(chunk, like):
    pixels, address = np.empty_like(like), get_address(chunk.data) + CHUNK_HEADER.size
    block_length = BLOCK_SIZE // like.itemsize
    load_codec().bshuf_decompress_lz4(address, pixels.ctypes.data, like.size, like.itemsize, block_length)
    return pixels


def copy_pixels(pixels):
    OUTPUT[: pixels.nbytes] = pixels.view("u1")
    return OUTPUT[: pixels.nbytes]


def list_peers():
    import bitshuffle
    import blosc2
    import imagecodecs
    import lz4.block

    from experiments import numba_codec

    def encode_with_numba(pixels):
        return OUTPUT[: numba_codec.compress_image(pixels, OUTPUT, False)] if pixels.itemsize == 2 else None

    def decode_with_numba(chunk, like):
        numba_codec.decompress_image(chunk, pixels := np.empty_like(like), False)
        return pixels

    def encode_with_blosc(pixels):
        options = {"codec": blosc2.Codec.LZ4, "filters": [blosc2.Filter.BITSHUFFLE], "filters_meta": [0]}
        return blosc2.compress2(pixels, typesize=pixels.itemsize, clevel=5, nthreads=1, **options)

    def decode_with_blosc(chunk, like):
        blosc2.decompress2(chunk, pixels := np.empty_like(like), nthreads=1)
        return pixels

    def create_block_codec(compress, decompress):
        """The bitshuffle of imagecodecs for the whole image, and a Python loop over the blocks for LZ4."""

        def encode_blocks(pixels):
            planes = imagecodecs.bitshuffle_encode(pixels, blocksize=BLOCK_SIZE // pixels.itemsize).view("u1").data
            return [compress(planes[start : start + BLOCK_SIZE]) for start in range(0, len(planes), BLOCK_SIZE)]

        def decode_blocks(blocks, like):
            planes = np.frombuffer(b"".join(map(decompress, blocks)), like.dtype)
            return imagecodecs.bitshuffle_decode(planes, blocksize=BLOCK_SIZE // like.itemsize)

        return encode_blocks, decode_blocks

    return {
        "numba": (encode_with_numba, decode_with_numba),
        "bitshuffle": (
            lambda pixels: bitshuffle.compress_lz4(pixels, BLOCK_SIZE // pixels.itemsize),
            lambda chunk, like: bitshuffle.decompress_lz4(chunk, like.shape, like.dtype, BLOCK_SIZE // like.itemsize),
        ),
        "blosc2": (encode_with_blosc, decode_with_blosc),
        "imagecodecs": create_block_codec(
            imagecodecs.lz4_encode, lambda block: imagecodecs.lz4_decode(block, out=BLOCK_SIZE)
        ),
        "lz4": create_block_codec(lz4.block.compress, lz4.block.decompress),
    }


def measure_codec(encode_pixels, decode_chunk, copies):
    durations = []
    for pixels in copies:
        start_time = time.process_time()
        if (chunk := encode_pixels(pixels)) is None:
            return "-"
        middle_time = time.process_time()
        decoded = decode_chunk(chunk, pixels)
        durations.append((middle_time - start_time, time.process_time() - middle_time))
        assert np.array_equal(decoded, pixels)
        del decoded
    size = sum(map(len, chunk)) if isinstance(chunk, list) else len(chunk)
    return "{:.2f} {:.2f} x{:.4g}".format(*np.median(durations, 0) * 1e3, pixels.nbytes / size)


def main(arguments):
    os.environ["OMP_NUM_THREADS"] = "1"
    if "--avx2" in arguments:
        compiler.target = compiler.Target("haswell", "", 32)
        os.environ.update(NUMBA_CPU_NAME="haswell", NUMBA_CPU_FEATURES="")
    codecs = {
        "copy": (copy_pixels, lambda chunk, like: chunk.view(like.dtype).copy()),
        "kernels": (lambda pixels: encode_chunk(pixels, EncoderVersion.KERNEL), decode_with_kernel),
        "library+kernel": (lambda pixels: encode_chunk(pixels, EncoderVersion.LIBRARY), decode_with_kernel),
        "hdf5plugin": (lambda pixels: encode_chunk(pixels, EncoderVersion.LIBRARY), decode_with_hdf5plugin),
        **({} if "--kernels-only" in arguments else list_peers()),
    }
    images = create_images(argument for argument in arguments if not argument.startswith("--"))
    print(f"{compiler.target.cpu_name}, {compiler.target.vector_size} bytes", *images, sep=" | ")
    image_copies = [[image.ravel().copy() for _ in range(COPY_COUNT)] for image in images.values()]
    for name, codec in codecs.items():
        print(name, *(measure_codec(*codec, copies) for copies in image_copies), sep=" | ", flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
