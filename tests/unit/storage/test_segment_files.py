"""Listing, reading and purging the segments of a registry id."""

import errno
import os

import numpy as np
import pytest
from pyroaring import BitMap

from tests.unit.storage.harness import (
    FRAMES,
    OBJECTS,
    RecordingStore,
    create_failing_call,
    create_records,
    flip_bit,
    get_segment_paths,
    list_stored_records,
    read_stored_records,
)
from wedgeline.errors import PreconditionError
from wedgeline.protocol.control import RegistryIdentity
from wedgeline.protocol.tables import get_copy_keys

RECORDS = create_records(range(6), 50_000)


@pytest.fixture
def store(store):
    store.binding.bind_registry(RegistryIdentity("first"))
    for number, payload in RECORDS.items():
        store.write_records(FRAMES, {number: payload})
    return store


@pytest.fixture(params=["finalized", "open"])
def directory_after_reset(store, tmp_path, request):
    store.binding.follow_registry(RegistryIdentity("second", 1))
    if request.param == "finalized":
        store.finish_appends()
    return store.copy_open_directory(tmp_path / "copy")


def purge_numbers(store, numbers, registry_id="first"):
    records = list_stored_records(store, registry_id)
    for collection_id, nonce in store.segment_files.list_segments(registry_id, None)[0]:
        purged = records[(records["segment_nonce"] == nonce) & np.isin(records["number"], numbers)]
        store.segment_files.purge_records(registry_id, collection_id, nonce, get_copy_keys(purged))


def test_listing_of_the_present_registry_has_quarantined_copies_but_no_dropped_one(store):
    store.write_records(OBJECTS, {9: b""})
    store.drop_records(FRAMES, BitMap([0]), store.disk_ids)
    location = store.get_locations(FRAMES)[1]
    flip_bit(store._catalog.get_segment(location.segment_id).path, location.offset)
    store.verify_records(FRAMES, BitMap([1]))
    store.flush_changes()
    contents = [path.read_bytes() for path in get_segment_paths(store.directory)]
    records = np.sort(list_stored_records(store, "first"), order="sequence")
    assert records[["origin", "number", "size", "is_quarantined"]].tolist() == [
        *((FRAMES.origin, number, 50_000, number == 1) for number in range(1, 6)),
        (OBJECTS.origin, 9, 0, False),
    ]
    assert read_stored_records(store, "first") == {1: None, 9: b""} | {
        number: RECORDS[number] for number in range(2, 6)
    }
    assert [path.read_bytes() for path in get_segment_paths(store.directory)] == contents


def test_records_of_the_present_registry_cannot_be_purged(store):
    with pytest.raises(PreconditionError, match="present one"):
        purge_numbers(store, list(RECORDS))
    assert store.read_records(FRAMES) == RECORDS


def test_purge_frees_exactly_the_given_records_for_good(directory_after_reset):
    with RecordingStore(directory_after_reset) as store:
        store.write_records(FRAMES, {0: b"new"})
        used_bytes = store.get_space().used_bytes
        for _ in range(2):
            purge_numbers(store, [0, 2, 3])
        assert store.get_space().used_bytes <= used_bytes - 3 * 40_000
    with RecordingStore(directory_after_reset) as store:
        assert read_stored_records(store, "first") == {number: RECORDS[number] for number in (1, 4, 5)}
        purge_numbers(store, [1, 4, 5])
        assert store.segment_files.get_earlier_sizes() == {}
        assert store.read_records(FRAMES) == {0: b"new"}
        assert store.get_space().used_bytes < 20_000
    assert not list(directory_after_reset.glob("registry-*"))


def test_segment_with_read_errors_is_reported_and_not_deleted(directory_after_reset, monkeypatch):
    with RecordingStore(directory_after_reset) as store:
        with monkeypatch.context() as patch:
            patch.setattr(os, "preadv", create_failing_call(errno.EIO))
            for segment in store.segment_files.list_segments("first", None)[0]:
                records, problems = store.segment_files.list_records("first", *segment)
                assert not len(records)
                assert "read errors may hide records" in problems[0]
            purge_numbers(store, [])
        assert read_stored_records(store, "first") == RECORDS


@pytest.mark.parametrize("registry_id", ["unknown", "", "first/..", "first\0", "x" * 300])
def test_other_registry_id_has_no_segment(directory_after_reset, registry_id):
    with RecordingStore(directory_after_reset) as store:
        store.write_records(FRAMES, {0: b"new"})
        assert store.segment_files.list_segments(registry_id, None)[0] == []
        (segment,) = store.segment_files.list_segments("second", None)[0]
        assert not len(store.segment_files.list_records(registry_id, *segment)[0])


def test_file_with_the_name_of_a_subdirectory_is_ignored(directory_after_reset):
    (directory_after_reset / "registry-notes").write_text("an operator's file")
    with RecordingStore(directory_after_reset) as store:
        assert (store.get_space().problem, store.segment_files.list_problems()) == (None, [])
