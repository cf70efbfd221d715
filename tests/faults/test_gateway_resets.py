"""A connection to the detector is reset while the last images of a series are queued for it."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import allocate_port, wait_until
from tests.support.gateway import Detector, assert_images, create_series, list_gaps, manage_gateways
from tests.unit.gateway.test_source import accept_source, encode_long_frame


@pytest.mark.parametrize(
    ("connection_owner", "image_count"), [("leader", 8), ("leader", 0), ("second endpoint", 8), ("reader", 8)]
)
def test_reset_does_not_hide_the_last_images(shared_cluster, client, tmp_path, connection_owner, image_count):
    """With `image_count` 0, the start message gives no expected count."""
    series = create_series(8)
    start_message = series.encode_start()
    if not image_count:
        start_message = start_message.replace(b"number_of_images", b"number_of_other_")
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        Detector() as other_detector,
        ThreadPoolExecutor() as executor,
        manage_gateways(tmp_path) as start_gateway,
    ):
        server.settimeout(60)
        endpoint, accepted = f"tcp://127.0.0.1:{server.getsockname()[1]}", executor.submit(accept_source, server)
        if connection_owner == "reader":
            address = f"127.0.0.1:{allocate_port()}"
            leader = start_gateway(shared_cluster, other_detector.endpoint, "--listen", address)
            start_gateway(shared_cluster, endpoint, "--join", address)
        else:
            other_endpoints = [other_detector.endpoint] if connection_owner == "second endpoint" else []
            leader = start_gateway(shared_cluster, *other_endpoints, endpoint)
        with accepted.result() as connection:
            for message in (start_message, *map(series.encode_image, range(5))):
                connection.sendall(encode_long_frame(message))
            run = wait_until(lambda: leader.list_runs(client))[0]
            wait_until(lambda: run.get_status().saved_frame_count == 5)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        with accept_source(server) as connection:
            connection.sendall(encode_long_frame(series.encode_end()))
            if connection_owner != "leader":  # Until then, the other connection may hold the last images.
                other_detector.send_messages(series.encode_end())
            leader.wait_for_events("run_finished")
    assert_images(run, series, range(5))
    status = run.get_status()
    expected = (8, [(5, 7)], False) if image_count else (5, [], True)
    assert (status.frame_count, list_gaps(run), status.is_frame_count_uncertain) == expected
    assert ("Last frames may be lost" in [finding.title for finding in status.findings]) == (not image_count)
