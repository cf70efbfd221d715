"""A sender that opens during a change of the membership may bring an older version than the loop has."""

from unittest import mock

from wedgeline.protocol.placement import Membership, ReceiverInfo
from wedgeline.sender import events
from wedgeline.sender.driver import SenderLoop


def test_new_sender_gets_the_membership_of_the_streams_and_not_its_own_older_one():
    receivers = [ReceiverInfo(name, "host", 1, name) for name in "abc"]
    older, newer = Membership(1, receivers[:2]), Membership(2, receivers)
    loop, driver = SenderLoop.__new__(SenderLoop), mock.Mock()
    loop._membership, loop._drivers = newer, {}
    loop.streams = mock.Mock(list_latest_events=lambda: [events.StreamLost("c", "connection refused")])
    loop.add_driver(driver, older, mock.Mock())
    # The core raises `KeyError` for the event of a receiver that is not in its membership.
    assert driver.handle_event.call_args_list[0] == mock.call(events.MembershipChanged(newer))
    loop.streams.apply_membership.assert_not_called()
