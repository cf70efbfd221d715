"""What HDF5 returns for a frame whose corruption no verification has found yet."""

import h5py
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from tests.unit.formats.test_damaged_files import flip_bit


@pytest.mark.timeout(120)
def test_master_file_returns_no_wrong_pixels_before_a_verification(client, shared_cluster, tmp_path):
    run = client.create_run("corrupt-pixels", None, image_format=wedgeline.ImageFormat((4, 4), "uint16"))
    with run.open_sender() as sender:
        sender.send_image(0, np.full((4, 4), 7, "uint16"))
    run.finish()
    run_cli("export", "frames", run.name, tmp_path, cluster=shared_cluster)
    with h5py.File(path := tmp_path / f"{run.name}_data_000000.h5") as file:
        chunk = file["/entry/data/data"].id.get_chunk_info(0)
    flip_bit(path, chunk.byte_offset + chunk.size - 5)  # The last byte before the Fletcher-32.
    with h5py.File(tmp_path / f"{run.name}_master.h5") as file, pytest.raises(OSError, match="filter"):
        file["/entry/data/data"][0]
