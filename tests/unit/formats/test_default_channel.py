import cbor2
import numpy as np

from tests.support.gateway import create_series
from wedgeline.client.lease import Frame
from wedgeline.formats.stream_v2 import START_ATTACHMENT
from wedgeline.synthetic.stream_v2 import encode_array
from wedgeline.worker.wedge import Wedge


def test_default_mask_belongs_to_the_default_channel_of_the_images():
    series = create_series(1, channels=("threshold_1", "threshold_2"))
    masks = {name: np.zeros(series.shape, "uint32") for name in series.channels}
    masks["threshold_1"][1] = masks["threshold_2"][2] = 1
    start = series.encode_start(pixel_mask={name: encode_array(mask, None) for name, mask in masks.items()})
    data = {f"threshold_{value}": encode_array(np.full(series.shape, value, "uint16"), None) for value in (2, 1)}
    frame = Frame(0, cbor2.dumps({"type": "image", "image_id": 0, "data": data}))
    wedge = Wedge(
        run_name="run",
        wedge_index=0,
        frame_numbers=range(1),
        iter_frames=lambda: iter([frame]),
        attachments={START_ATTACHMENT: start},
    )
    assert frame.to_array()[0, 0] == 2
    np.testing.assert_array_equal(wedge.find_valid_pixels(frame.to_array()), masks["threshold_2"] == 0)
