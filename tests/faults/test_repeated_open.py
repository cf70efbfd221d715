"""An `open_sender` that is repeated after a timeout must not get the cancelled session."""

import pytest

import wedgeline
from wedgeline.protocol import control


def test_repeated_open_sender_refuses_a_held_partition(cluster, monkeypatch):
    def lose_reply(request, *arguments):
        reply = call(request, *arguments)
        if isinstance(request, control.OpenSession):
            raise wedgeline.UnavailableError("the registry did not answer")
        return reply

    with wedgeline.connect(cluster.config_path) as client, wedgeline.connect(cluster.config_path) as other_client:
        run, call = client.create_run("run", processor="run"), client.registry.call
        with monkeypatch.context() as patch:
            patch.setattr(client.registry, "call", lose_reply)
            with pytest.raises(wedgeline.UnavailableError):
                run.open_sender()
        run.get_status()  # The registry receives the calls of a client in order.
        with other_client.get_run("run").open_sender(timeout=120), pytest.raises(wedgeline.PartitionHeldError):
            run.open_sender()
