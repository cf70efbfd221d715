"""Mutated messages against every decoder, in a process with capped memory and CPU time."""

import random
import resource
import subprocess
import sys
from collections import Counter

import msgspec
from pyroaring import BitMap

from wedgeline.errors import ProtocolError
from wedgeline.protocol import control, data
from wedgeline.protocol.codec import decode_message
from wedgeline.protocol.messages import Position
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import ObjectPointer, RecordSet, Series, decode_bitmap, pack_rows

CASE_COUNT = 200_000
# Headers of an array, a map, a string and a binary value that claim 2**32 - 1 elements; deep nesting; extremes.
FRAGMENTS = [
    *(bytes([code]) + b"\xff" * 4 for code in (0xDD, 0xDF, 0xDB, 0xC6)),
    b"\x91" * 5000,
    b"\xcf" + b"\xff" * 8,
    b"\xcb\x7f\xf8" + bytes(6),
]


def list_targets():
    """Return (valid encoding, function that decodes it)."""
    runs = BitMap([*range(5000), 70_000, *range(200_000, 220_000, 3)])
    runs.run_optimize()
    series, table, pointer = Series(1, 1 << 32), pack_rows([(1, 2, 3)]), ObjectPointer.create(1, 2, b"abc")
    request = msgspec.Raw(msgspec.msgpack.encode(control.Ping()))
    messages = [
        (data.write_stream_decoder, data.WriteBatch(1, series, table, "receiver")),
        (data.data_request_decoder, data.WriteObjects([pointer])),
        (data.data_request_decoder, data.DescribeRecords(RecordSet.create(series, BitMap([1, 5])))),
        (data.data_reply_decoder, data.VerifyProgress(1, [RecordSet.create(series, BitMap([1]))], [], True)),
        (control.call_decoder, control.Call(1, "registry", Position(1, 2), request)),
        (control.request_decoder, control.OpenSession("key", 1, Partition(1, 2, 3))),
        (control.request_decoder, control.CreateRun(1, "run", "processor", 100, b"{}", {"mask": pointer})),
        (control.request_decoder, control.ClaimWedge("key", "worker", "processor", "", 10.0, 5.0)),
        (control.answer_decoder, control.Answer(1, control.Grant(1, 2, 3, 0, table))),
    ]
    targets = [(msgspec.msgpack.encode(m), lambda encoded, d=d: decode_message(d, encoded)) for d, m in messages]
    for numbers in (runs, BitMap([1, 2, 100_000])):
        targets.append((numbers.serialize(), lambda encoded: len(decode_bitmap(encoded) & runs | runs)))
    return targets


def run_cases():
    resource.setrlimit(resource.RLIMIT_AS, (1 << 30, 1 << 30))
    resource.setrlimit(resource.RLIMIT_CPU, (120, 120))
    generator, targets, outcomes = random.Random(0), list_targets(), Counter()
    for _ in range(CASE_COUNT):
        encoded, decode = generator.choice(targets)
        mutated = bytearray(encoded)
        for _ in range(generator.randint(1, 3)):
            index = generator.randrange(min(len(mutated), 120) + 1)
            replacement = generator.choice([generator.randbytes(1), b"", generator.choice(FRAGMENTS)])
            mutated[index : index + generator.choice([0, 1, 1, len(replacement)])] = replacement
        try:
            decode(bytes(mutated))
            outcomes["decoded"] += 1
        except ProtocolError:
            outcomes["refused"] += 1
    assert min(outcomes["decoded"], outcomes["refused"]) > CASE_COUNT / 20, outcomes


def test_mutated_messages_are_decoded_or_refused():
    result = subprocess.run([sys.executable, __file__], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr[-3000:]


if __name__ == "__main__":
    run_cases()
