from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from wedgeline.gateway.space_check import SpaceCheck
from wedgeline.protocol import control


@pytest.mark.parametrize(("unconfirmed_nodes", "is_too_large"), [([], True), (["receiver-0"], False)])
def test_free_space_counts_only_once_the_receivers_have_reported(unconfirmed_nodes, is_too_large):
    start = SimpleNamespace(number_of_images=10, image_size_x=64, image_size_y=64, channels=["default"])
    check = SpaceCheck(SimpleNamespace(start=SimpleNamespace(message=start), armed_count=10), lambda: 0, dict)
    receivers = [SimpleNamespace(name="receiver-0")]
    status = SimpleNamespace(free_frame_bytes=0, receivers=receivers, unconfirmed_nodes=unconfirmed_nodes)
    (call := Future()).set_result(control.ClusterStatusReply(status))
    check.request_free_space(SimpleNamespace(start_call=lambda _: call))
    check.record_image_size(1000)
    assert check.is_too_large == is_too_large
