"""The processor of `short_runs`. It is a module of its own, so that a worker imports nothing else for it."""

import xxhash


def digest_frames(wedge):
    digest = xxhash.xxh3_64()
    for frame in wedge.iter_frames():
        digest.update(frame.payload)
    return digest.digest()
