"""The messages for a paused process take bounded memory, and it gets the latest state when it resumes."""

import socket

import pytest

from wedgeline.gateway import link
from wedgeline.gateway.sls import messages

MESSAGE_COUNT = 100_000


@pytest.mark.parametrize("trailer", [[], [link.StopReading()]])
def test_paused_process_gets_the_latest_acquisitions_before_later_messages(trailer):
    leader_socket, child_socket = socket.socketpair()
    with leader_socket, child_socket:
        leader, child = (link.Link(each, messages.LINK_DECODER) for each in (leader_socket, child_socket))
        sent = [*(messages.SetAcquisitions([], number) for number in range(MESSAGE_COUNT)), *trailer]
        for message in sent:
            leader.send_message(message)
        received, incoming = [], child.iter_messages()
        while received[-1:] != sent[-1:]:
            received.append(next(incoming))
        for each in (leader, child):
            each.close(60)
    assert len(received) < MESSAGE_COUNT / 4
    assert received[-1 - len(trailer) :] == sent[-1 - len(trailer) :]
