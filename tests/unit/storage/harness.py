"""A store with a recorded change stream, and helpers that append to it and read it back."""

import os
import random
import shutil
import threading
from collections import defaultdict, namedtuple
from concurrent.futures import Future

from pyroaring import BitMap

from wedgeline.errors import StorageError
from wedgeline.protocol.control import RegistryIdentity
from wedgeline.protocol.records import Series, compute_checksum, pack_rows
from wedgeline.protocol.tables import view_stored_records, view_table
from wedgeline.storage import files, layout
from wedgeline.storage.index import LOCATION_DTYPE
from wedgeline.storage.store import ReadPlan, Store

FRAMES = Series(7, 1 << 32 | 1)
OBJECTS = Series(7, 1)
TIMEOUT = 60
STALE_BYTE = b"\xa5"

Location = namedtuple("Location", LOCATION_DTYPE.names)


def create_records(numbers, size=5000):
    return {number: random.Random(number).randbytes(size) for number in numbers}


def get_rows(records):
    return [(number, len(payload), compute_checksum(payload)) for number, payload in records.items()]


def flip_bit(path, offset, bit=0):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1 << bit]), offset)


def get_segment_paths(directory):
    return sorted(directory.glob("*.segment"))


def create_failing_call(error_number):
    def fail_call(*_):
        raise OSError(error_number, os.strerror(error_number))

    return fail_call


def list_stored_records(store, registry_id):
    """Return the copies that `registry_id` has in the collection of `FRAMES`."""
    segments = store.segment_files.list_segments(registry_id, FRAMES.collection_id)[0]
    tables = [store.segment_files.list_records(registry_id, *segment)[0].tobytes() for segment in segments]
    return view_stored_records(b"".join(tables))


def read_stored_records(store, registry_id):
    """Return the payloads of `list_stored_records` by number. That of a corrupt record is None."""
    records = list_stored_records(store, registry_id)
    payloads = store.segment_files.read_records(registry_id, FRAMES.collection_id, records)
    return dict(
        zip(records["number"].tolist(), [None if view is None else bytes(view) for view in payloads], strict=True)
    )


class SyncGate:
    """Blocks the first `call_count` calls of fdatasync until `release` is set."""

    def __init__(self, monkeypatch, call_count=1):
        self.release = threading.Event()
        self._entered = threading.Semaphore(0)
        remaining = threading.Semaphore(call_count)
        fdatasync = os.fdatasync

        def block_fdatasync(descriptor):
            if remaining.acquire(blocking=False):
                self._entered.release()
                assert self.release.wait(TIMEOUT)
            fdatasync(descriptor)

        monkeypatch.setattr(os, "fdatasync", block_fdatasync)

    def wait_for_call(self):
        assert self._entered.acquire(timeout=TIMEOUT)


class RecordingStore(Store):
    """`reported` is the inventory as a subscriber of `on_change` sees it."""

    def __init__(self, *directories, result_reserve=0, capacity=None, cluster_id=None):
        for directory in directories:
            directory.mkdir(exist_ok=True)
        super().__init__(
            directories,
            result_reserve=result_reserve,
            capacity=capacity,
            on_change=self._apply_change,
            cluster_id=cluster_id,
        )
        self.directory = directories[0]
        self.reported = defaultdict(BitMap, self.get_inventory())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _apply_change(self, series, numbers, is_added):
        self.reported[series] = self.reported[series] | numbers if is_added else self.reported[series] - numbers

    def bind_registry(self, registry_id, position):
        self.binding.bind_registry(RegistryIdentity(registry_id))
        self.binding.save_position(position)

    def submit_records(self, series, records, **options):
        payload = b"".join(records.values())
        buffer = files.allocate_buffer(layout.get_entry_size(len(records), len(payload)))
        buffer[:] = STALE_BYTE * len(buffer)
        buffer[layout.get_payload_offset(len(records)) :][: len(payload)] = payload
        future = Future()
        self.append(series, pack_rows(get_rows(records)), buffer, future.set_result, **options)
        return future

    def write_records(self, series, records, **options):
        outcome = self.submit_records(series, records, **options).result(TIMEOUT)
        if isinstance(outcome, StorageError):
            raise outcome
        return outcome

    def locate_inventory(self, series):
        table = self.describe(series, self.get_inventory().get(series, BitMap()), 1 << 30)
        return self.locate(*series, view_table(table))

    def get_locations(self, series):
        return {location[0]: Location(*location) for location in self.locate_inventory(series).tolist()}

    def read_locations(self, locations):
        """Return the valid payloads by number."""
        plan = ReadPlan(locations)
        buffer = files.allocate_buffer(plan.buffer_size + 1)
        offsets, is_valid = self.read(plan, buffer)
        return {
            number: bytes(buffer[offset : offset + size])
            for (number, size, *_), offset in zip(locations[is_valid].tolist(), offsets[is_valid], strict=True)
        }

    def request_records(self, series, records):
        """Read as a client does, which knows the rows and ignores the inventory."""
        return self.read_locations(self.locate(*series, view_table(pack_rows(get_rows(records)))))

    def read_records(self, series):
        """Read the inventory, all of which must be valid."""
        locations = self.locate_inventory(series)
        records = self.read_locations(locations)
        assert list(records) == locations["number"].tolist()
        return records

    def copy_open_directory(self, destination):
        """Return what a killed process would leave."""
        return shutil.copytree(self.directory, destination)
