"""Finds the runs of a series whose start message this gateway did not see, or which it has already closed.

Detectors reuse series ids. To mix two series in one run is worse than to split one, so any evidence of reuse wins.
"""

import contextlib
from collections.abc import Callable, Container

from pyroaring import BitMap

from wedgeline.client.client import Client
from wedgeline.client.run import Run
from wedgeline.errors import WedgelineError
from wedgeline.formats.continuation import IMPORTED_KEY
from wedgeline.formats.stream_v2 import SeriesKey
from wedgeline.gateway.buffer import HeldImage, ImagePayload
from wedgeline.gateway.messages import get_series_date
from wedgeline.gateway.settings import GatewaySettings
from wedgeline.protocol.records import compute_checksum
from wedgeline.protocol.status import RunStatus

SOURCE = "stream-v2"
NO_TIMEOUT = 1e9  # A detector never resends, so a buffered frame waits out any outage.
EVIDENCE_TIMEOUT = 2.0

Image = tuple[int, ImagePayload]


def list_gateway_runs(client: Client) -> list[Run]:
    """Return the runs that any gateway created, oldest first."""
    originals: dict[object, Run] = {}  # A stage, an import and a reprocessed run inherit the metadata of the original.
    for run in client.list_runs(NO_TIMEOUT):
        if run.metadata.get("source") == SOURCE and IMPORTED_KEY not in run.metadata:
            frame_set_id, chain_id = run.info.frame_set_id, run.metadata.get("chain_id")
            originals.setdefault(f"{chain_id}/{run.metadata.get('part')}" if chain_id else frame_set_id, run)
    return list(originals.values())


def get_series_key(run: Run) -> SeriesKey:
    return SeriesKey(run.metadata.get("series_unique_id"), run.metadata.get("series_id"))


def shares_endpoint(run: Run, settings: GatewaySettings) -> bool:
    endpoints = run.metadata.get("endpoints")
    return isinstance(endpoints, list) and any(endpoint in endpoints for endpoint in settings.endpoints)


def find_continuation_start(client: Client, run: Run) -> int | None:
    """Return the `first_image_id` of the run that continues `run`, if there is one."""
    if (chain_id := run.metadata.get("chain_id")) is None:
        return None
    chain = [other for other in list_gateway_runs(client) if other.metadata.get("chain_id") == chain_id]
    first_ids: list[int] = [other.metadata["first_image_id"] for other in chain]
    return min((image_id for image_id in first_ids if image_id > run.metadata["first_image_id"]), default=None)


def _get_frame_extent(status: RunStatus) -> int:
    return status.saved_frame_count + status.missing_frame_count


def find_earlier_runs(
    client: Client,
    settings: GatewaySettings,
    key: SeriesKey,
    list_images: Callable[[], list[Image]],
    later_chain_ids: Container[object],
) -> list[Run]:
    """Return the chain of runs that the images continue, or no run if they contradict it or belong to a deleted part.

    That is the newest chain with the ids `key`, unless it can consist of repeated images of the one before, or the
    detectors of several endpoints each have an open one. Chains in `later_chain_ids` began after the images arrived.
    """
    runs = [run for run in list_gateway_runs(client) if get_series_key(run) == key and run.info.parent_run_id is None]
    runs = [run for run in runs if "part" in run.metadata and run.metadata.get("chain_id") not in later_chain_ids]
    # Every detector counts `series_id` from 1, so only a unique id identifies a series on another endpoint.
    runs = [run for run in runs if shares_endpoint(run, settings)] or (runs if key.series_unique_id else [])
    chains = _group_chains(runs)
    if len(open_chains := _list_open_chains(chains[: len(set(settings.endpoints))])) > 1:
        images = list_images()
        matches = [chain for chain in open_chains if images and _continues_chain(chain, images)]
        return matches[0] if len(matches) == 1 else []
    candidates: list[list[Run]] = []  # Oldest first.
    for chain in chains:
        if candidates and _get_image_extent(chain) < max(map(_get_image_extent, candidates)):
            break
        candidates.insert(0, chain)
        if chain[0].metadata.get("start_message") != "missing" or _get_deleted_extent(chain):
            break
    images = list_images() if candidates else []
    return next((chain for chain in candidates if not images or _continues_chain(chain, images)), [])


def _group_chains(runs: list[Run]) -> list[list[Run]]:
    """Return the chains, latest series first. A run can be newer than those of the series in its `later_chain_ids`."""
    chains: dict[object, list[Run]] = {}
    for run in runs:
        chains.setdefault(run.metadata.get("chain_id"), []).append(run)
    chain_ids: list[object] = []
    for chain_id, chain in chains.items():
        later_ids = [other for other in chain[0].metadata.get("later_chain_ids", ()) if other in chain_ids]
        chain_ids.insert(min(map(chain_ids.index, later_ids), default=len(chain_ids)), chain_id)
    return [chains[chain_id] for chain_id in reversed(chain_ids)]


def _continues_chain(chain: list[Run], images: list[Image]) -> bool:
    """An image in the range of a deleted part may repeat an id, and no saved frame remains to compare it with."""
    first_image_id = min(image_id for image_id, _ in images)
    return first_image_id >= _get_deleted_extent(chain) and all(is_same_series(run, images) for run in chain)


def _get_deleted_extent(chain: list[Run]) -> int:
    """Return the highest `first_image_id` of a run whose preceding part is deleted, or 0."""
    part_numbers = {0, *(run.metadata["part"] for run in chain)}
    successors = [run for run in chain if run.metadata["part"] - 1 not in part_numbers]
    return max((int(run.metadata["first_image_id"]) for run in successors), default=0)


def _list_open_chains(chains: list[list[Run]]) -> list[list[Run]]:
    """Return those of `chains` that have a start message and an unfinished run."""
    return [
        chain
        for chain in chains
        if chain[0].metadata.get("start_message") != "missing" and not chain[-1].get_status(0, NO_TIMEOUT).is_finished
    ]


def _get_image_extent(chain: list[Run]) -> int:
    return max(int(run.metadata["first_image_id"]) + _get_frame_extent(run.get_status(0, NO_TIMEOUT)) for run in chain)


def is_same_series(run: Run, images: list[Image]) -> bool:
    """`images` have the series ids of `run`. Return False only on evidence that the detector has reused those ids.

    A saved frame with the same number and other bytes is evidence. So is another `series_date`, unless that field
    varies within one series, as it does with some detector software. Without either, an image id that the series was
    not armed for is.
    """
    status, first_image_id = run.get_status(None, NO_TIMEOUT), run.metadata["first_image_id"]
    frame_extent = _get_frame_extent(status)
    readable_frames = BitMap(range(frame_extent))
    for gap in (*status.gaps, *status.lost_frames):
        readable_frames.remove_range(gap.first_frame, gap.last_frame + 1)
    readable_frames -= BitMap(run.get_discarded_frames(NO_TIMEOUT) if status.discarded_frame_count else ())
    readable_ids = readable_frames.shift(first_image_id)
    repeat = next((image for image in images if image[0] in readable_ids), None)
    if repeat and (saved_payload := _read_frame_if_reachable(run, repeat[0] - first_image_id)):
        payload = repeat[1]
        checksum = payload.checksum if isinstance(payload, HeldImage) else compute_checksum(payload)
        return checksum == compute_checksum(saved_payload)
    sample_numbers = {readable_frames.min(), readable_frames.max()} if readable_frames else ()
    saved_payloads = filter(None, (_read_frame_if_reachable(run, number) for number in sample_numbers))
    saved_dates = [get_series_date(payload) for payload in saved_payloads]
    new_dates = [get_series_date(payload) for _, payload in (images[0], images[-1])]
    is_date_constant = saved_dates and saved_dates[0] == saved_dates[-1] and new_dates[0] == new_dates[-1]
    if is_date_constant and (saved_dates[0] or new_dates[0]):
        return saved_dates[0] == new_dates[0]
    armed_count: int = run.metadata.get("number_of_images") or 0
    is_count_reliable = armed_count and first_image_id + frame_extent <= armed_count
    return not is_count_reliable or min(image_id for image_id, _ in images) < armed_count


def _read_frame_if_reachable(run: Run, frame_number: int) -> bytes | None:
    """A lost frame is no evidence, and must not block the images that are still buffered."""
    with contextlib.suppress(WedgelineError):
        return run.read_frame(frame_number, EVIDENCE_TIMEOUT)
    run.get_status(0, NO_TIMEOUT)  # If the registry was the cause, this waits for it.
    with contextlib.suppress(WedgelineError):
        return run.read_frame(frame_number, EVIDENCE_TIMEOUT)
    return None
