"""Runs real slots on real files, against the real coordinator core of the registry harness, one step at a time.

Each slot has a thread that stops before every registry call, read of a record, link and rename. Only one thread runs at
any time, so the test decides the whole schedule, and can pause or kill a slot between any two of those steps.
"""

import contextlib
import os
import threading

from wedgeline.archive import jobs
from wedgeline.archive.destination import Destination, open_archive
from wedgeline.errors import UnavailableError
from wedgeline.protocol.records import unpack_rows
from wedgeline.storage import fenced_file


class _Stopped(BaseException):
    pass


def yield_to_scheduler():
    if isinstance(thread := threading.current_thread(), SlotThread):
        thread.wait_for_turn()


def install_scheduling_points(monkeypatch):
    def add_scheduling_point(function):
        return lambda *arguments, **options: (yield_to_scheduler(), function(*arguments, **options))[1]

    for name in ("link", "rename", "replace"):
        monkeypatch.setattr(os, name, add_scheduling_point(getattr(os, name)))
    # These wait in real time. Without renewals, a lease lasts for its first duration of virtual time.
    monkeypatch.setattr(fenced_file, "_wait_for_writers", lambda *_: yield_to_scheduler())
    monkeypatch.setattr(fenced_file, "POLL_INTERVAL", 0)
    monkeypatch.setattr(jobs, "compute_backoff", lambda *_: 0)
    monkeypatch.setattr(jobs.Slot, "_renew_lease", lambda *_: contextlib.nullcontext())


class HarnessClient:
    """Has what `Client`, `RegistryClient` and `RecordClient` offer to a slot. `payloads` is by checksum."""

    def __init__(self, harness, payloads):
        self.registry = self.records = self
        self.connection, self._harness, self._payloads = harness.create_client(), harness, payloads

    @property
    def registry_id(self):
        return self.connection.registry_id

    @property
    def seen_position(self):
        return self.connection.seen_position

    def call(self, request, _reply_type, _timeout=None):
        return self.call_any(request)

    def call_any(self, request):
        if not isinstance(threading.current_thread(), SlotThread):
            return self.connection.wait_for_reply(request)
        yield_to_scheduler()
        outcome = self.connection.send(request)
        while outcome.reply is None:
            yield_to_scheduler()
            if self.connection.node not in self._harness.nodes:
                raise UnavailableError("the coordinator was replaced")
        return outcome.get_reply()

    def iter_records(
        self, collection_id, _origin, table, _size, _primaries, _priority=0, timeout=0, check_missing=None, *_
    ):
        for row in unpack_rows(table):
            yield_to_scheduler()
            inventories = (item for receiver in self._harness.receivers for item in receiver.rows.items())
            if not any(series.collection_id == collection_id and row in rows.values() for series, rows in inventories):
                if check_missing:
                    check_missing([row])
                raise UnavailableError(f"no receiver has record {row[0]}")
            yield row[0], self._payloads[row[2]]


class SlotThread(threading.Thread):
    def __init__(self, client, path, keeps_only_hits):
        super().__init__(daemon=True)
        self.client, self.error, self._is_stopped = client, None, False
        settings = open_archive(client, path, keeps_only_hits, may_release=True)
        self._slot = jobs.Slot(client, settings, Destination(path, settings.options.marker_id))
        self._turn, self._end_of_turn = threading.Semaphore(0), threading.Semaphore(0)
        self.start()

    def run(self):
        self._turn.acquire()
        try:
            for _ in () if self._is_stopped else self._slot.iter_outcomes():
                pass
        except _Stopped:
            pass
        except BaseException as error:
            self.error = error
        self._end_of_turn.release()

    def wait_for_turn(self):
        if not self._is_stopped:
            self._end_of_turn.release()
            self._turn.acquire()
        if self._is_stopped:
            raise _Stopped

    def run_step(self):
        self._turn.release()
        self._end_of_turn.acquire()
        if self.error:
            raise self.error

    def stop(self):
        """Unwind the thread. A killed slot gets this only at the end of the test, so its temporary files stay."""
        self._is_stopped = True
        self._turn.release()
        self.join()
