from wedgeline.protocol import data
from wedgeline.protocol.records import Series
from wedgeline.receiver.senders import SenderActivity


def test_only_recent_messages_from_senders_are_listed():
    activity = SenderActivity()
    activity.record_message(data.Heartbeat(1))
    activity.record_message(data.Heartbeat(2))
    assert activity.take_session_ids() == [1, 2]
    activity.record_message(data.WriteBatch(0, Series(9, 1), b"", load=data.SenderLoad()))
    activity.record_message(data.WriteBatch(0, Series(9, 3), b""))
    assert activity.take_session_ids() == [1]
