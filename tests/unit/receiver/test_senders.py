from wedgeline.protocol import data
from wedgeline.protocol.records import Series
from wedgeline.receiver.senders import SenderActivity


def test_only_recent_messages_from_senders_are_listed():
    activity, load = SenderActivity(), data.SenderLoad(0.25, 0.5)
    activity.record_message(data.Heartbeat(1), 1.0)
    activity.record_message(data.Heartbeat(2), 2.0)
    activity.record_message(data.WriteBatch(0, Series(9, 1), b"", load=load), 3.0)
    activity.record_message(data.WriteBatch(0, Series(9, 3), b""), 4.0)
    assert activity.get_loads(2.5) == {1: load}
    assert activity.get_loads(0) == {1: load, 2: data.SenderLoad()}
