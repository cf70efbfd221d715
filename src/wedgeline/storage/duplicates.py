"""Resolves the *duplicates* that recovery finds: further copies of a record that the index already has.

A crash before a replaced copy's drop was saved leaves one. So does a failed directory that returns after its records
were repaired into another, and a disk that is moved here from another receiver. A sequence number does not say which
copy is intact, and those of two receivers are unrelated. So a copy is dropped only after the one that stays has been
read from disk, and only if both have the same size and checksum. Until then a duplicate keeps its blocks.
"""

from collections.abc import Iterator

import numpy as np
from pyroaring import BitMap

from wedgeline.protocol.records import Series
from wedgeline.protocol.tables import RecordArray, get_numbers
from wedgeline.storage.catalog import Catalog
from wedgeline.storage.reader import RecordReader, ScanResult
from wedgeline.storage.segment import Segment


def resolve_duplicates(catalog: Catalog, reader: RecordReader) -> Iterator[ScanResult]:
    """Keep one valid copy of each record, a few megabytes a step. If no copy is valid, all stay."""
    for segment in catalog.get_segments():
        for page_key in list(segment.duplicates):
            series = Series(segment.collection_id, page_key[0])
            indexed = _locate_indexed_copies(catalog, segment, series, page_key)
            for kept, result in reader.scan_locations(series, indexed):
                catalog.drop_duplicates(segment, page_key, kept)
                yield result
            duplicates = segment.duplicates.get(page_key, indexed[:0])
            for valid, result in reader.scan_locations(series, duplicates):
                catalog.promote_duplicates(segment, page_key, valid)
                yield result


def _locate_indexed_copies(
    catalog: Catalog, segment: Segment, series: Series, page_key: tuple[int, int]
) -> RecordArray:
    """Return the indexed copies of the duplicates in one page, unless their directory has failed."""
    duplicates = segment.duplicates.get(page_key)
    locations = catalog.locate_numbers(series, BitMap() if duplicates is None else get_numbers(duplicates))
    segments = filter(None, map(catalog.get_segment, np.unique(locations["segment_id"]).tolist()))
    segment_ids = [other.segment_id for other in segments if not other.directory.problem]
    return locations.compress(np.isin(locations["segment_id"], segment_ids))
