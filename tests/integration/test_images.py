"""`send_image`, from NumPy arrays to processors and exports."""

import secrets
from concurrent.futures import ThreadPoolExecutor

import h5py
import hdf5plugin  # noqa: F401 - registers the filter of the exported files
import numpy as np
import pytest

import wedgeline
from tests.support import run_cli
from wedgeline import ImageFormat, InvalidRequestError
from wedgeline.formats.image_format import ImageEncoder
from wedgeline.sender.native.thread_team import Job
from wedgeline.synthetic.images import load_source
from wedgeline.synthetic.integration import compute_result

SHAPE = (2, 512, 300)  # Large enough to be compressed on the sender's threads.
FORMAT = ImageFormat(SHAPE, "uint16")


def create_image(seed, shape=SHAPE):
    return np.random.default_rng(seed).poisson(0.5, shape).astype("uint16")


def create_run(client, image_format=FORMAT, **options):
    return client.create_run(f"images-{secrets.token_hex(4)}", None, 4, image_format=image_format, **options)


@pytest.mark.parametrize(
    ("shape", "compression"), [(SHAPE, "bslz4"), ((1501, 1400), "bslz4"), (SHAPE, None), ((5, 7), "bslz4")]
)
def test_images_from_a_reused_array_reach_readers_and_the_export(client, shared_cluster, tmp_path, shape, compression):
    image_format = ImageFormat(shape, "uint16", compression, create_image(99, shape) > 1)
    run = client.get_run(create_run(client, image_format).name)
    images, array = [create_image(number, shape) for number in range(10)], np.empty(shape, "uint16")
    metadata = [{"pulse_id": 9000 + number, "laser_on": number % 2 == 0} for number in range(10)]
    with run.open_sender() as sender:
        for number, array[...] in enumerate(images):
            sender.send_image(number, array, metadata[number])
    run.finish()
    frames = list(run.iter_frames(range(10)))
    np.testing.assert_array_equal([frame.to_array() for frame in frames], images)
    assert ([frame.metadata for frame in frames], run.image_format) == (metadata, image_format)
    assert (len(frames[0].payload) < array.nbytes / 4) == (compression == "bslz4" and shape != (5, 7))
    run_cli("export", "frames", run.name, tmp_path, "--jobs", 1, cluster=shared_cluster)
    with h5py.File(tmp_path / f"{run.name}_master.h5") as file:
        np.testing.assert_array_equal(file["/entry/data/data"], images)
        np.testing.assert_array_equal(file["/entry/instrument/detector/pixel_mask"], image_format.pixel_mask)
        assert file["/entry/metadata/pulse_id"][()].tolist() == list(range(9000, 9010))


def test_invalid_image_is_refused_at_once_and_leaves_no_gap(client):
    run, image = create_run(client), create_image(0)
    with run.open_sender() as sender:
        for arguments, message in [
            ((5, image[0]), r"shape \(512, 300\), expected \(2, 512, 300\)"),
            ((5, image.astype("int16")), "dtype int16, expected uint16"),
            ((5, image.astype(">u2")), "dtype >u2"),
            ((5, image.tobytes()), "expected a NumPy array"),
            ((5, image, {"key": object()}), "metadata"),
            ((-1, image), "frame_number"),
        ]:
            with pytest.raises(InvalidRequestError, match=message):
                sender.send_image(*arguments)
        sender.send_image(0, image)
    with pytest.raises(InvalidRequestError, match="closed"):
        sender.send_image(1, image)
    run.finish()
    assert (run.get_status().frame_count, run.get_status().gaps) == (1, [])
    with create_run(client, None).open_sender() as sender, pytest.raises(InvalidRequestError, match="no image_format"):
        sender.send_image(0, image)


def test_format_is_part_of_the_identity_of_a_run(client):
    run = create_run(client)
    assert client.create_run(run.name, None, 4, exist_ok=True, image_format=FORMAT).info == run.info
    for other_format in (ImageFormat(SHAPE, "int16"), None):
        with pytest.raises(wedgeline.RunExistsError, match="differs"):
            client.create_run(run.name, None, 4, exist_ok=True, image_format=other_format)
    with pytest.raises(InvalidRequestError, match="only one of them"):
        create_run(client, attachments={"start.cbor": b""})


def test_first_image_with_a_number_wins_and_a_repeat_is_acknowledged(client):
    run, first_image = create_run(client), np.full(SHAPE, 9, "uint16")
    with pytest.raises(wedgeline.UnsavedFramesError, match="different bytes"), run.open_sender() as sender:
        futures = [sender.send_image(0, image) for image in (first_image, create_image(1), first_image)]
    assert [type(future.exception()) for future in futures] == [type(None), wedgeline.FrameConflictError, type(None)]
    with client.get_run(run.name).open_sender() as sender:
        sender.send_image(0, first_image).result(120)


@pytest.mark.parametrize("dtype", ["uint8", "int16", "uint32", "float32"])
@pytest.mark.parametrize("compression", ["bslz4", None])
def test_concurrent_callers_store_the_bytes_of_the_serial_encoder(client, dtype, compression):
    shape = (701, 1003)  # The last piece, block and group of elements are all short.
    run = create_run(client, ImageFormat(shape, dtype, compression))
    generator = np.random.default_rng(0)
    images = [generator.poisson(mean, shape[::-1]).astype(dtype).T for mean in (0, 0.5, 60)]
    images.append(np.frombuffer(generator.bytes(images[0].nbytes), dtype).reshape(shape))
    with run.open_sender() as sender, ThreadPoolExecutor(4) as executor:
        list(executor.map(sender.send_image, range(12), images * 3))
    encoder = ImageEncoder(run.image_format)
    expected_payloads = list(map(encoder.encode_image, range(12), images * 3))
    assert [frame.payload == expected_payloads[frame.number] for frame in run.iter_frames(range(12))] == [True] * 12


def test_encoding_error_is_raised_by_its_call_and_leaves_the_sender_usable(client, monkeypatch):
    with (run := create_run(client)).open_sender() as sender:
        with monkeypatch.context() as patch, pytest.raises(MemoryError, match="error code -1"):
            patch.setattr(Job, "get_results", lambda job: [-1] + [100] * (job.call_count - 1))
            sender.send_image(0, create_image(0))
        sender.send_image(0, create_image(1))
    np.testing.assert_array_equal(next(run.iter_frames([0])).to_array(), create_image(1))


@pytest.mark.parametrize(("kind", "min_ratio", "max_ratio"), [("photons", 5.5, 6.0), ("raw", 1.25, 1.35)])
def test_simulated_images_are_decoded_and_their_hits_have_spots(cluster, kind, min_ratio, max_ratio):
    options = "--frames", 20, "--frame-size", "2MB", "--hit-rate", 0.3, "--images", kind
    run_cli("simulate", "modelled", *options, cluster=cluster)
    run_cli("worker", "--processor", "synthetic", "--exit-when-idle", cluster=cluster)
    with wedgeline.connect(cluster.config_path) as client:
        run = client.get_run("modelled")
        frames, result, is_valid = list(run.iter_frames(range(20))), run.get_result(0), run.image_format.pixel_mask == 0
    source = load_source(run.metadata)
    assert [frame.payload for frame in frames] == [source.get_frame(number) for number in range(20)]
    assert min_ratio < 20 * 2e6 / sum(len(frame.payload) for frame in frames) < max_ratio
    assert result.payload == compute_result([(frame.number, frame.payload) for frame in frames], run.metadata)
    threshold = 30 if kind == "photons" else 18_000
    assert result.hit_frames == [frame.number for frame in frames if frame.to_array()[is_valid].max() > threshold] != []
