"""A cluster whose gateway was killed after it had saved a series without the registry. The registry has only grants."""

import signal
import tempfile
from pathlib import Path

from tests.support.gateway import Detector, create_series, manage_gateways

FIXTURE_DIRECTORY = Path(__file__).with_name("granted_archives")
RUN_NAME = "granted"
IMAGE_COUNT = 7


def write_series(cluster, _client):
    """The series is armed for 20 images, and stopped early. `export/` gets the expected messages."""
    series = create_series(20)
    messages = [series.encode_start(), *map(series.encode_image, range(IMAGE_COUNT)), series.encode_end()]
    with Detector() as detector, tempfile.TemporaryDirectory() as directory, manage_gateways(Path(directory)) as start:
        gateway = start(cluster, detector.endpoint, "--stage", "index=indexer", prefix=RUN_NAME)
        gateway.wait_for_events("granted")
        for node in cluster.get_nodes():
            if node.role == "coordinator":
                cluster.signal_node(node.name, signal.SIGKILL)
        detector.send_messages(*messages)
        gateway.wait_for_events("saved_without_registry")
        gateway.kill()
    (cluster.directory / "export").mkdir()
    for index, message in enumerate(messages[:-1]):
        (cluster.directory / "export" / f"{index}.cbor").write_bytes(message)
