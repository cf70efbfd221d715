import random

from pyroaring import BitMap

from wedgeline.protocol.records import ObjectPointer, pack_rows
from wedgeline.registry.model.frame_set import _select_packed_rows
from wedgeline.registry.model.packed_parts import PartIndex
from wedgeline.registry.schema import PackedPart, encode_stored


def test_index_yields_exactly_the_overlapping_parts_in_any_order_of_arrival():
    generator = random.Random(0)
    for _ in range(200):
        index, contents = PartIndex(), []
        for part_id in range(generator.randrange(12)):
            start = generator.choice([10 * part_id, generator.randrange(120)])
            numbers = BitMap(generator.sample(range(start, start + generator.choice([5, 40])), 3))
            index.add_parts(
                [PackedPart(ObjectPointer.create(1, part_id, b""), numbers.min(), numbers.max(), 3)], numbers
            )
            contents.insert(0, numbers)
        for first in range(0, 160, 3):
            query = BitMap(range(first, first + generator.randint(1, 8)))
            assert [entry.numbers for entry in index.iter_parts(query)] == [part for part in contents if part & query]


def test_rows_are_selected_from_parts_with_and_without_gaps():
    generator = random.Random(0)
    for _ in range(500):
        stored = BitMap(generator.sample(range(10, 30), generator.choice([1, 5, 19, 20])))
        first = generator.randrange(40)
        query = BitMap(generator.sample(range(first, first + 6), generator.choice([1, 3, 6])))
        rows, numbers = _select_packed_rows(encode_stored(pack_rows((number, 1, 2) for number in stored)), query)
        assert rows["number"].tolist() == list(numbers) == list(stored & query)
