"""Finds the runs that gateways have created for the ids of a series. Their metadata is the only record of that."""

import contextlib
import threading
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import UnavailableError, WedgelineError
from wedgeline.formats.continuation import GATEWAY_SOURCES, IMPORTED_KEY, get_first_image_id
from wedgeline.formats.stream_v2 import START_ATTACHMENT, SeriesKey, parse_image
from wedgeline.gateway.buffer import HeldImage, ImagePayload
from wedgeline.gateway.grant_pool import GrantPool
from wedgeline.gateway.ledger import SeriesLedger
from wedgeline.gateway.overlap import PredecessorRuns
from wedgeline.gateway.settings import NO_TIMEOUT, GatewaySettings
from wedgeline.protocol import control
from wedgeline.protocol.records import compute_checksum
from wedgeline.protocol.status import RunStatus
from wedgeline.rpc.registry_waits import record_registry_wait

JOINED_ENDPOINTS_KEY = "joined_endpoints"
COMPARISON_TIMEOUT = 2.0
WHOLE_FRAME_TIMEOUT = 15.0  # A read that times out pauses a run that is probably healthy.


class EarlierRun(NamedTuple):
    """A run of an earlier gateway of a JUNGFRAU, whose acquisition may still be running."""

    key: SeriesKey
    fingerprint: str
    extent: int

    def is_continued_by(self, fingerprint: str, first_image_id: int) -> bool:
        """Return whether an acquisition that a gateway has received from `first_image_id` on is that of this run."""
        return self.fingerprint == fingerprint and 0 < first_image_id >= self.extent


def list_gateway_runs(client: Client) -> list[Run]:
    """Return the runs that any gateway created, oldest first, or for a deleted one the oldest run over its frames."""
    originals: dict[object, Run] = {}  # A stage, an import and a reprocessed run inherit the metadata of the original.
    for run in client.list_runs(NO_TIMEOUT):
        if run.metadata.get("source") in GATEWAY_SOURCES and IMPORTED_KEY not in run.metadata:
            originals.setdefault(str(run.metadata.get("origin_id", run.info.frame_set_id)), run)
    return sorted(originals.values(), key=get_original_run_id)


def get_original_run_id(run: Run) -> int:
    """Return the id by which the series of `run` is ordered among the runs of gateways.

    A run that stands for a deleted original is newer than its series. The id of its frame set follows the original's.
    """
    return min(run.info.run_id, run.info.frame_set_id)


def wait_for_earlier_runs(client: Client) -> None:
    """Wait until the registry has created the runs that an earlier gateway started and could not bind."""
    client.registry.call(control.AwaitEarlierRuns(), control.Done, NO_TIMEOUT)


def get_series_key(run: Run) -> SeriesKey:
    return SeriesKey(run.metadata.get("series_unique_id"), run.metadata.get("series_id"))


def describe_earlier_run(run: Run, status: RunStatus) -> EarlierRun | None:
    """Return None unless `run` has an acquisition of a JUNGFRAU, which its frame numbers identify."""
    if run.metadata.get("may_repeat_frame_numbers", True):
        return None
    extent = status.saved_frame_count + status.missing_frame_count
    return EarlierRun(get_series_key(run), str(run.metadata.get("start_fingerprint")), extent)


def shares_endpoint(run: Run, settings: GatewaySettings) -> bool:
    endpoints = run.metadata.get("endpoints")
    return isinstance(endpoints, list) and any(endpoint in endpoints for endpoint in settings.endpoints)


def _list_joined_endpoints(run: Run) -> list[str]:
    endpoints = run.metadata.get(JOINED_ENDPOINTS_KEY)
    return list(map(str, endpoints)) if isinstance(endpoints, list) else []


class RunIndex:
    """The client, the grants and the index of earlier runs, which the writers of a gateway share. Thread-safe."""

    def __init__(self, client: Client, settings: GatewaySettings) -> None:
        self.client, self._settings = client, settings
        self._own_clients: list[Client] = []  # These clients have replaced the caller's client after a reset.
        self.grants = GrantPool(client, settings)
        self.ledger, self.predecessor_runs = SeriesLedger(), PredecessorRuns(settings)
        self.is_backlog_loaded = threading.Event()  # It is clear while a `BacklogKeeper` has yet to load the ledger.
        self.is_backlog_loaded.set()
        self._lock = threading.Lock()  # No call to the registry holds this lock.
        self._load_lock = threading.Lock()
        self._used_keys: set[str] | None = None  # The keys are text, because metadata can hold unhashable values.
        # The latest run of an earlier gateway records these endpoints. The first load sets them, before any run is
        # created.
        self.earlier_joined_endpoints: list[str] | None = None

    def replace_client(self, stale_client: Client) -> None:
        """Connect to the registry that a reset has started, unless another writer has already done so.

        `stale_client` stays open, because other writers must still get the outcomes of their frames from it.
        """
        with self._lock:
            if self.client is stale_client:
                self.client = Client(stale_client.config)
                self._own_clients.append(self.client)
                self._used_keys = None

    def ensure_loaded(self, client: Client) -> None:
        if not self.is_backlog_loaded.is_set():
            with record_registry_wait():
                self.is_backlog_loaded.wait()
        if self._used_keys is None:
            with self._load_lock:
                if self._used_keys is None:
                    self.load_runs(client)

    def load_runs(self, client: Client) -> list[Run]:
        """Add the ids of the runs that `find_runs` can return to the index. Return the runs of these endpoints."""
        wait_for_earlier_runs(client)
        runs = list_gateway_runs(client)
        own_runs = [run for run in runs if shares_endpoint(run, self._settings)]
        keys = [*map(get_series_key, own_runs), *(key for key in map(get_series_key, runs) if key.series_unique_id)]
        with self._lock:
            if client is self.client:
                if self._used_keys is None:
                    self.earlier_joined_endpoints = _list_joined_endpoints(own_runs[-1]) if own_runs else []
                self._used_keys = set(map(str, keys)).union(self._used_keys or ())
        return own_runs

    def close(self) -> None:
        self.grants.close()
        for client in self._own_clients:
            client.close()

    def can_start_without_registry(self, key: SeriesKey) -> bool:
        """Return whether a series with `key` and a start message needs no lookup, and a grant is spare for it."""
        used_keys = self._used_keys
        return bool(self.grants.spare_count) and used_keys is not None and str(key) not in used_keys

    def find_runs(self, client: Client, key: SeriesKey, has_start: bool) -> list[Run]:
        """Return the runs whose frame numbers are the image ids of a series with `key`, oldest first.

        A start message with new ids, which is the usual case, needs no call to the registry.
        """
        self.ensure_loaded(client)
        with self._lock:
            # After a reset, the index is not that of `client`, whose next call raises `RegistryResetError`.
            used_keys = self._used_keys if client is self.client and self._used_keys is not None else {str(key)}
            is_new = str(key) not in used_keys
            used_keys.add(str(key))
        runs = [] if has_start and is_new else list_gateway_runs(client)
        runs = [run for run in runs if get_series_key(run) == key and run.info.parent_run_id is None]
        runs = [run for run in runs if not get_first_image_id(run.metadata)]
        # Every detector counts `series_id` from 1, so only a unique id identifies a series on another endpoint.
        return [run for run in runs if shares_endpoint(run, self._settings)] or (runs if key.series_unique_id else [])


def find_start_fingerprint(client: Client, run: Run) -> str | None:
    """Return the fingerprint of the start message of `run`, or of a run over its frames that got a late one."""
    runs = [run] if START_ATTACHMENT in run.attachments else client.list_runs(NO_TIMEOUT)
    for other in runs:
        if other.info.frame_set_id == run.info.frame_set_id and START_ATTACHMENT in other.attachments:
            return str(other.metadata.get("start_fingerprint", "unknown"))
    return None


def find_armed_count(client: Client, run: Run) -> int | None:
    """Return the expected frame count of `run`, or of a run over its frames that got a late start message."""
    runs = [run] if START_ATTACHMENT in run.attachments else client.list_runs(NO_TIMEOUT)
    counts = (other.info.expected_frame_count for other in runs if other.info.frame_set_id == run.info.frame_set_id)
    return next((count for count in counts if count is not None), None)


def get_saved_ids(status: RunStatus) -> BitMap:
    """`status` must list every gap."""
    saved_ids = BitMap(range(status.saved_frame_count + status.missing_frame_count))
    for gap in status.gaps:
        saved_ids.remove_range(gap.first_frame, gap.last_frame + 1)
    return saved_ids


def find_series_dates(run: Run, status: RunStatus, saved_ids: BitMap) -> list[str] | None:
    """Return the recorded `series_dates` of `run` or, if those are incomplete, the dates of its first and last image.

    The list is empty if an image has no date. Return None if one cannot be read within `COMPARISON_TIMEOUT`.
    """
    if len(status.series_dates) == 2 or len(saved_ids) < 2:
        return status.series_dates
    dates = []
    for image_id in (saved_ids.min(), saved_ids.max()):
        try:
            if (payload := run.read_frame(image_id, COMPARISON_TIMEOUT)) is None:
                return None
            if (date := parse_image(payload).series_date) is None:
                return []
        except WedgelineError:
            return None
        dates.append(date)
    return dates


def has_other_image(run: Run, saved_ids: BitMap, images: Iterable[tuple[int, ImagePayload]]) -> bool:
    """Return whether the first of `images` whose id is saved in `run` has other bytes there.

    A frame that cannot be read proves nothing, and must not block the images. The sender compares every repeat anyway.
    """
    if repeat := next((image for image in images if image[0] in saved_ids), None):
        image_id, payload = repeat
        with contextlib.suppress(WedgelineError):
            if saved_payload := run.read_frame(image_id, COMPARISON_TIMEOUT):
                checksum = payload.checksum if isinstance(payload, HeldImage) else compute_checksum(payload)
                return checksum != compute_checksum(saved_payload)
    return False


def read_frame_metadata(run: Run, image_id: int, timeout: float = COMPARISON_TIMEOUT) -> Mapping[str, Any] | None:
    with contextlib.suppress(UnavailableError):
        if payload := run.read_frame(image_id, timeout):
            return dict(parse_image(payload).metadata)
    return None


def has_whole_frame(run: Run, image_ids: BitMap) -> bool:
    """Return whether the first or the last of the saved `image_ids` is known to have the pieces of all ports."""
    probed_ids = sorted({image_ids.min(), image_ids.max()}) if image_ids else []
    frames = (read_frame_metadata(run, each, WHOLE_FRAME_TIMEOUT) for each in probed_ids)
    return any(metadata is not None and "incomplete_ports" not in metadata for metadata in frames)
