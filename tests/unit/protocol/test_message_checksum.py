import pytest

from wedgeline.errors import ProtocolError
from wedgeline.protocol import data
from wedgeline.protocol.codec import MessageParser, encode_message
from wedgeline.protocol.records import Series, pack_rows

MESSAGE = data.WriteBatch(1, Series(7, 1 << 32), pack_rows([(57, 1000, 12345)]), "receiver-1")


def parse_messages(encoded):
    parser = MessageParser(data.write_stream_decoder)
    parser.feed_bytes(encoded)
    return list(parser)


def test_each_flipped_bit_is_detected_without_waiting_for_more_bytes():
    encoded = encode_message(MESSAGE)
    assert parse_messages(encoded * 2) == [MESSAGE] * 2
    for bit_index in range(8 * len(encoded)):
        corrupted = bytearray(encoded)
        corrupted[bit_index // 8] ^= 1 << bit_index % 8
        with pytest.raises(ProtocolError, match="corrupted in transit"):
            parse_messages(corrupted)
