"""The batch queue makes no transaction that etcd refuses."""

import random

import pytest

from tests.unit.registry.harness import MemoryStore
from wedgeline.protocol.messages import Position
from wedgeline.registry.batches import BatchQueue
from wedgeline.registry.schema import HEAD_KEY, ExclusionRecord, encode_stored
from wedgeline.registry.store import Transaction


@pytest.mark.parametrize("seed", range(10))
def test_any_sequence_of_writes_gives_valid_transactions(seed):
    generator, batches, expected_values = random.Random(seed), BatchQueue(Position()), {}
    for step in range(60):
        record = ExclusionRecord(generator.randrange(2), generator.randrange(3), str(step), b"")
        operation = generator.choice(["put", "put", "put", "delete_key", "delete_prefix", "end_group"])
        if operation == "put":
            batches.put_record(record)
            expected_values[record.key] = encode_stored(record)
        elif operation == "delete_key":
            batches.delete_key(record.key)
            expected_values.pop(record.key, None)
        elif operation == "delete_prefix":
            batches.delete_prefix(prefix := ExclusionRecord.format_key(record.run_id))
            expected_values = {key: value for key, value in expected_values.items() if not key.startswith(prefix)}
        else:
            batches.end_group()
    store = MemoryStore()  # It asserts that no write is under a deleted prefix.
    while not batches.is_empty:
        batch = batches.take_batch()
        store.execute(Transaction(store.values.get(HEAD_KEY), b"head", batch.writes, batch.deleted_prefixes))
    assert store.values == expected_values | {HEAD_KEY: b"head"}
