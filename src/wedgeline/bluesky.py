"""An ophyd-async device for `wedgeline api`, and a step for Bluesky's scans. It needs the extra `bluesky`."""

import asyncio
import itertools
import math
import numbers
import os
import secrets
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any
from urllib.parse import quote

import numpy as np

from wedgeline.api.token_file import read_token
from wedgeline.errors import (
    AuthenticationError,
    InvalidRequestError,
    PreconditionError,
    RunNotFoundError,
    UnavailableError,
    WedgelineError,
)
from wedgeline.protocol.control import format_numbered_name
from wedgeline.protocol.next_run import describe_held_settings

try:
    import httpx
    from bluesky import plan_stubs
    from bluesky.protocols import Locatable, Movable, Readable
    from bluesky.utils import Msg, MsgGenerator, get_hinted_fields
    from ophyd_async.core import (
        AsyncStatus,
        StandardReadable,
        StandardReadableFormat,
        soft_signal_r_and_setter,
    )
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"{error}; run `pip install 'wedgeline[bluesky]'`", name=error.name) from None

__all__ = ["Pipeline"]

DEFAULT_RESULT_TIMEOUT = 600.0
REQUEST_TIMEOUT = 60.0  # The API answers well within this time, also if the registry or the gateway is down.
CHANGE_TIMEOUT = 60.0  # This covers a restart of the API or of the gateway.
RETRY_DELAY = 0.5
SERIES_POLL_INTERVAL = 0.05
MAX_WAIT_SECONDS = 10.0  # A host that loses power closes no connection, so no request waits for the whole result.
OPHYD_SETPOINT_NAMES = ("user_setpoint", "setpoint")  # The positioners of the library ophyd have no `locate`.
ERROR_TYPES: dict[int, type[WedgelineError]] = {
    401: AuthenticationError,
    404: RunNotFoundError,
    409: PreconditionError,
    413: InvalidRequestError,
    422: InvalidRequestError,
}


class Pipeline(StandardReadable):
    """`prepare` sets the next run, `trigger` waits for its final result, and `read` returns its name and counts.

    The device does not operate the detector, which must start exactly one series after each `prepare`. `trigger` fails
    after `result_timeout` seconds. A run without a name gets `PREFIX-DATE-TIME-RANDOM-NUMBER` from `run_prefix`.
    """

    def __init__(
        self,
        url: str,
        token_file: str | os.PathLike[str],
        *,
        run_prefix: str = "scan",
        result_timeout: float = DEFAULT_RESULT_TIMEOUT,
        name: str = "",
    ) -> None:
        self._url, self._token_path = url, Path(token_file).expanduser()
        self._ssl_context = httpx.create_ssl_context()  # Each request would otherwise load the certificates again.
        self.run_prefix, self.result_timeout = run_prefix, result_timeout
        self._prepared_name: str | None = None  # No `trigger` has returned the result of this run yet.
        self._held_names: list[str] = []  # The gateway may still hold settings with one of these names.
        self._is_point_abandoned = False  # The plan was paused, or `trigger` has failed, since the last `prepare`.
        self._change_lock = asyncio.Lock()  # A withdrawal must not overtake the `PUT` that is in progress.
        self._restart_names()
        with self.add_children_as_readables():
            self.run_name, self._set_run_name = soft_signal_r_and_setter(str)
            self.expected_frame_count, self._set_expected_frame_count = soft_signal_r_and_setter(int)
            self.frame_count, self._set_frame_count = soft_signal_r_and_setter(int)
            self.missing_frame_count, self._set_missing_frame_count = soft_signal_r_and_setter(int)
            self.processed_frame_count, self._set_processed_frame_count = soft_signal_r_and_setter(int)
            self.crystal_count, self._set_crystal_count = soft_signal_r_and_setter(int)
            self.is_complete, self._set_is_complete = soft_signal_r_and_setter(bool)
        with self.add_children_as_readables(StandardReadableFormat.HINTED_SIGNAL):
            self.hit_count, self._set_hit_count = soft_signal_r_and_setter(int)
        super().__init__(name)

    @AsyncStatus.wrap
    async def stage(self) -> None:
        self._restart_names()
        await super().stage()

    @AsyncStatus.wrap
    async def unstage(self) -> None:
        """Withdraw the settings of a plan that has ended before their series, so that no later series gets them."""
        await super().unstage()
        self._prepared_name = None
        await self._withdraw_settings()

    def pause(self) -> None:
        """The RunEngine calls this. A plan that resumes repeats its last `prepare`, which may have had no series."""
        self._is_point_abandoned = True

    def resume(self) -> None:
        """The RunEngine calls `pause` only on a device that has this method too."""

    @AsyncStatus.wrap
    async def prepare(self, value: Mapping[str, Any]) -> None:
        """Send `value` as the body of `PUT /next-run`. The detector may be armed once the status is done.

        The request waits until the series of the previous one has reached the gateway. A `name` that this plan has
        already prepared gets `.2`, `.3` and so on.
        """
        settings = {key: _convert_to_json(key, entry) for key, entry in value.items() if entry is not None}
        base_name = str(settings.get("name", f"{self.run_prefix}-{self._scan_id}-{next(self._run_numbers):04}"))
        self._name_counts[base_name] += 1
        name = settings["name"] = format_numbered_name(base_name, self._name_counts[base_name])
        self._prepared_name = name
        if self._is_point_abandoned:
            self._is_point_abandoned = False
            await self._withdraw_settings()
        if self._prepared_name != name:  # The plan has ended, or has prepared another run after a pause.
            return
        self._held_names.append(name)
        try:
            status = await self._change_next_run("PUT", lambda: self._prepared_name == name, json=settings)
        except WedgelineError as error:
            if self._prepared_name != name:
                return
            if not isinstance(error, UnavailableError):  # Otherwise the gateway may hold the settings.
                self._prepared_name = None
                self._forget_settings(name)
                self._name_counts[base_name] -= 1
            else:
                self._is_point_abandoned = True
            raise
        if self._prepared_name == name:
            self._held_names = [name]
        for warning in status["warnings"]:
            self.log.warning(warning)

    @AsyncStatus.wrap
    async def trigger(self) -> None:
        """Wait for the final result of the prepared run, and of its stages."""
        if (name := self._prepared_name) is None:
            raise PreconditionError(
                f"{self.name} has no prepared run; give the scan `per_step={self.name}.create_step()`, "
                "or call `prepare` before each trigger"
            )
        try:
            status = await self._wait_for_result(name)
        except WedgelineError:
            if self._prepared_name == name:
                self._is_point_abandoned = True
                raise
        if self._prepared_name != name:  # The plan has ended, or has prepared another run after a pause.
            return
        self._prepared_name, self._held_names, statuses = None, [], [status, *status["stage_statuses"]]
        self._set_run_name(status["name"])
        self._set_expected_frame_count(status["expected_frame_count"] or 0)
        self._set_frame_count(status["saved_frame_count"])
        self._set_missing_frame_count(status["missing_frame_count"])
        self._set_processed_frame_count(status["completed_frame_count"])
        self._set_hit_count(status["counters"].get("hits", status["hit_frame_count"]))
        self._set_crystal_count(max(each["counters"].get("crystals", 0) for each in statuses))
        self._set_is_complete(all(each["is_complete"] for each in statuses))

    def create_step(self, **settings: Any) -> Callable[..., MsgGenerator[None]]:
        """Return a `per_step` for step scans, or a `per_shot` for `count`, which takes a run with `settings` each time.

        The name and the position of each motor are added to the labels. This device must be among the detectors.
        """

        def take_step(
            detectors: Sequence[Readable[Any]],
            step: Mapping[Any, Any] | Movable[Any] = {},  # noqa: B006
            pos_cache: Any = None,
        ) -> MsgGenerator[None]:
            if self not in detectors:
                raise InvalidRequestError(f"the detectors of the scan lack {self.name}; add it to their list")
            if not isinstance(step, Mapping):  # `log_scan` passes its motor and the position.
                step, pos_cache = {step: pos_cache}, {step: None}
            yield from plan_stubs.move_per_step(step, pos_cache)
            labels = {}
            for motor, value in step.items():
                labels[motor.name] = _format_position((yield from _read_setpoint(motor, value)))
            labels |= settings.get("labels") or {}
            yield from plan_stubs.prepare(self, settings | {"labels": labels}, wait=True)
            yield from plan_stubs.trigger_and_read([*detectors, *step])

        return take_step

    def _restart_names(self) -> None:
        self._scan_id = f"{datetime.now():%Y%m%d-%H%M%S}-{secrets.token_hex(2)}"
        self._run_numbers = itertools.count(1)
        self._name_counts: Counter[str] = Counter()

    async def _withdraw_settings(self) -> None:
        for name in list(self._held_names):
            await self._change_next_run("DELETE", lambda: True, name=name)
            self._forget_settings(name)

    def _forget_settings(self, name: str) -> None:
        self._held_names = [other for other in self._held_names if other != name]

    async def _change_next_run(self, method: str, may_repeat: Callable[[], bool], **options: Any) -> Any:
        """Repeat the request for `CHANGE_TIMEOUT` while `may_repeat`.

        It is repeated if the API or the gateway is unavailable, or if the gateway awaits the previous series.
        """
        deadline = time.monotonic() + CHANGE_TIMEOUT
        async with self._change_lock:
            while True:
                try:
                    return await self._call_api(method, "/next-run", **options)
                except (UnavailableError, PreconditionError) as error:
                    awaits_series = any(describe_held_settings(name) in str(error) for name in self._held_names)
                    if isinstance(error, PreconditionError) and not awaits_series:
                        raise
                    await asyncio.sleep(SERIES_POLL_INTERVAL if awaits_series else RETRY_DELAY)
                    if time.monotonic() >= deadline or not may_repeat():
                        raise

    async def _wait_for_result(self, name: str) -> Any:
        """The wait goes on through a restart of the API."""
        deadline = time.monotonic() + self.result_timeout
        while True:
            try:
                seconds = min(max(deadline - time.monotonic(), RETRY_DELAY), MAX_WAIT_SECONDS)
                return await self._call_api("GET", f"/runs/{quote(name, safe='')}", wait=round(seconds, 1))
            except UnavailableError as error:
                if self._prepared_name != name:
                    raise
                if time.monotonic() + RETRY_DELAY >= deadline:
                    raise UnavailableError(f"result_timeout ({self.result_timeout:g} s) has expired; {error}") from None
            await asyncio.sleep(RETRY_DELAY)

    async def _call_api(self, method: str, path: str, json: object = None, **parameters: Any) -> Any:
        headers = {"Authorization": f"Bearer {read_token(self._token_path)}"}
        timeout = 2 * MAX_WAIT_SECONDS if "wait" in parameters else REQUEST_TIMEOUT
        try:  # Without `trust_env`, a proxy that the environment names never gets the token.
            async with httpx.AsyncClient(base_url=self._url, verify=self._ssl_context, trust_env=False) as client:
                response = await client.request(
                    method, path, json=json, params=parameters, headers=headers, timeout=timeout
                )
        except httpx.TransportError as error:
            raise UnavailableError(f"the API at {self._url} did not answer: {error!r}") from None
        if response.is_success:
            return response.json()
        is_json = response.headers.get("content-type") == "application/json"
        detail = response.json().get("detail") if is_json else f"the status is {response.status_code}"
        raise ERROR_TYPES.get(response.status_code, UnavailableError)(f"{method} {path} failed: {detail}")


def _convert_to_json(path: str, value: object) -> Any:
    """Return `value` with its NumPy values as JSON data. `path` names it in the error for any other type, or NaN."""
    if isinstance(value, np.ndarray | np.generic) and value.dtype.kind not in "mM":  # A time would lose its unit.
        value = value.tolist()
    if isinstance(value, Mapping):
        return {str(key): _convert_to_json(f"{path}.{key}", entry) for key, entry in value.items()}
    if isinstance(value, list | tuple):
        return [_convert_to_json(f"{path}[{index}]", entry) for index, entry in enumerate(value)]
    if isinstance(value, str | int | None) or (isinstance(value, float) and math.isfinite(value)):
        return value
    raise InvalidRequestError(f"the setting {path} is {value!r:.200}, expected JSON data")


def _read_setpoint(motor: Any, value: object) -> MsgGenerator[object]:
    """Return the position to which `motor` was sent. The `value` of a step is only an offset in a relative scan.

    A readback has noise, which would give equal points different labels, so it is the last choice.
    """
    if not isinstance(value, numbers.Real):
        return value
    if isinstance(motor, Locatable):
        location = yield Msg("locate", motor)  # type: ignore[no-untyped-call]
        return location["setpoint"] if location else value  # A plan that is only listed gets no replies.
    for name in OPHYD_SETPOINT_NAMES:
        if isinstance(signal := getattr(motor, name, None), Readable):
            return (yield from plan_stubs.rd(signal, default_value=value))
    if hasattr(motor, "position"):
        return motor.position
    reading, fields = (yield from plan_stubs.read(motor)), get_hinted_fields(motor)
    # Bluesky takes the origin of a relative scan from the same field, and refuses such a scan for several hinted ones.
    return reading[next(iter(fields or reading))]["value"] if reading and len(fields) <= 1 else value


def _format_position(position: object) -> str:
    """Twelve digits drop the rounding error of a computed position, such as 0.30000000000000004."""
    return f"{position:.12g}" if isinstance(position, float) else str(position)
