"""The entry point of the library."""

import functools
import os
import secrets
import socket
import threading
import time
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

from msgspec.structs import replace

from wedgeline.client.archive_access import ArchiveAccess
from wedgeline.client.creation import build_run_request, build_stage_requests, register_run, require_same_parameters
from wedgeline.client.lease import Lease
from wedgeline.client.run import Run
from wedgeline.client.stage import Stage
from wedgeline.config import ClusterConfig, load_config
from wedgeline.errors import RunExistsError, RunNotFoundError, UnavailableError
from wedgeline.protocol import control
from wedgeline.protocol.labels import validate_labels
from wedgeline.protocol.limits import convert_timeout, validate_name, validate_optional_mappings, validate_type
from wedgeline.protocol.records import Payload, split_object_id
from wedgeline.protocol.status import ClusterStatus
from wedgeline.rpc.record_client import RecordClient
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT, MAX_WAIT_SECONDS, RegistryClient
from wedgeline.transport.resolver import wait_for_first_lookup

if TYPE_CHECKING:
    from wedgeline.formats.image_format import ImageFormat

DEFAULT_LEASE_DURATION = 10.0
DEFAULT_WEDGE_SIZE = 100
CLAIM_GRACE_SECONDS = 10.0  # A claim waits this long past its timeout for an answer, so that it outlasts a takeover.


def connect(cluster_file: str | os.PathLike[str] | None = None, timeout: float = DEFAULT_TIMEOUT) -> "Client":
    """Connect to the cluster that `cluster_file`, or `$WEDGELINE_CLUSTER`, describes."""
    config, timeout, start_time = load_config(cluster_file), convert_timeout(timeout), time.monotonic()
    client = Client(config, lookup_timeout=timeout)
    try:
        client.registry.get_membership(timeout - int(time.monotonic() - start_time))  # An error shows this number.
    except BaseException:
        client.close()
        raise
    return client


class Client:
    """Thread-safe. Leases and senders end when the client is closed. Do not use a client across `fork`.

    A client belongs to one registry: `registry_id`, or else the first that answers. After a reset of that registry, the
    client and its runs, leases and senders raise `RegistryResetError`.
    """

    def __init__(
        self,
        config: ClusterConfig,
        archive_directory: Path | None = None,
        *,
        lookup_timeout: float | None = None,
        registry_id: str | None = None,
    ) -> None:
        self.config = config
        credential = config.load_credential()
        hosts = sorted({node.host for node in config.registry_nodes})
        if not wait_for_first_lookup(hosts, convert_timeout(lookup_timeout)):  # It could take all of a call's timeout.
            raise UnavailableError(
                f"the lookup of {', '.join(hosts)} did not end within {lookup_timeout:g} s; check the name servers"
            )
        self.registry = RegistryClient(config.registry_nodes, credential, registry_id, config_path=config.get_path())
        self.records = RecordClient(
            credential, self.registry.get_membership, self.registry.check_membership, self.registry.get_down_names
        )
        self.last_refusal: control.NoWork | None = None  # This reply says why the latest `claim_wedge` returned None.
        self._archive_access = ArchiveAccess(archive_directory)
        # This maps the request key of each waiting claim to the event that cancels it.
        self._cancellations = weakref.WeakValueDictionary[str, threading.Event]()
        # Both hold for the grants of one registry epoch, because a takeover can rename a run whose record was damaged.
        # This holds the epoch and the run info of the latest grant that carried a run info.
        self._first_run_info: tuple[int, control.RunInfo] | None = None
        self._get_run_info = functools.lru_cache(256)(lambda run_id, _epoch: self._fetch_run_info(run_id))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.registry.close()
        self.records.close()

    def create_run(
        self,
        name: str,
        processor: str | None,
        wedge_size: int = DEFAULT_WEDGE_SIZE,
        metadata: Mapping[str, Any] | None = None,
        attachments: Mapping[str, Payload] | None = None,
        expected_frame_count: int | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        exist_ok: bool = False,
        image_format: "ImageFormat | None" = None,
        on_gap: control.GapPolicy = "wait",
        group_by: str | Sequence[str] | None = None,
        stages: Sequence[Stage] = (),
        labels: Mapping[str, str] | None = None,
        *,
        _import_origin: str = "",
    ) -> Run:
        """Create an open run. `metadata` is JSON data; larger or binary data belongs in `attachments`.

        With `processor` None, the frames are only stored. With `exist_ok`, an existing run that has the same name and
        parameters is returned, so each of several senders can make the same call. `send_image` needs `image_format`.
        With `on_gap` "exclude", a wedge is processed without the frames that its sender reports as failed or missing.
        `group_by` is a key of the frames' metadata, or a list of keys, by whose values results and status are divided.
        Each of `stages` is created with the run, as the run `NAME.STAGE`, and processes its hits.
        `labels` maps keys to text, such as the name of the sample. Unlike `metadata`, `Run.set_labels` can change it.
        """
        validate_optional_mappings(attachments=attachments, metadata=metadata)
        request = build_run_request(
            name, processor, wedge_size, metadata or {}, expected_frame_count, on_gap, group_by, labels
        )
        request = replace(request, import_origin=_import_origin)
        all_attachments = attachments = attachments or {}
        if image_format is not None:
            from wedgeline.formats.image_format import ImageFormat, encode_attachments  # Imports NumPy, which is slow.
            from wedgeline.formats.stream_v2 import START_ATTACHMENT, parse_start

            validate_type("image_format", image_format, ImageFormat)
            all_attachments = {**attachments, **encode_attachments(image_format, attachments)}
        stage_requests = build_stage_requests(request, all_attachments, stages)
        try:
            info = register_run(self.registry, self.records, request, all_attachments, timeout, stage_requests)
            run = Run(self.registry, self.records, info)
        except RunExistsError as error:
            if not exist_ok:
                raise
            try:
                run = Run(self.registry, self.records, self._fetch_run_info(name, timeout))
            except RunNotFoundError as cause:
                raise error from cause  # Another run has the name of a stage.
            require_same_parameters(run, request, attachments, image_format, [stage.name for stage in stages])
            for stage in stage_requests:
                try:
                    stage_run = Run(self.registry, self.records, self._fetch_run_info(stage.request.name, timeout))
                except RunNotFoundError:
                    continue  # The stage was deleted, which must not stop the senders of its parent.
                if stage_run.info.parent_run_id == run.info.run_id:  # Otherwise another run has taken its name since.
                    require_same_parameters(stage_run, stage.request, stage.attachments, image_format)
            return run  # It keeps its stored format, whose encoder may be an earlier one.
        if image_format is not None:
            run.image_format = image_format.bind_to_start(parse_start(all_attachments[START_ATTACHMENT]))
        return run

    def get_run(self, name: str, timeout: float = DEFAULT_TIMEOUT) -> Run:
        validate_name("run name", name)
        return Run(self.registry, self.records, self._fetch_run_info(name, timeout))

    def list_runs(self, timeout: float = DEFAULT_TIMEOUT, *, where: Mapping[str, str] | None = None) -> list[Run]:
        """Return the runs that have all the labels in `where`, by default every run, oldest first."""
        where = validate_labels(where, "where")
        runs: list[Run] = []
        while page := self.registry.call(
            control.ListRuns(runs[-1].info.run_id if runs else 0, where), control.RunList, timeout
        ).runs:
            runs += [Run(self.registry, self.records, info) for info in page]
        return runs

    def claim_wedge(
        self,
        processor: str,
        timeout: float | None = 5.0,
        lease_duration: float = DEFAULT_LEASE_DURATION,
        worker_id: str | None = None,
        fingerprint: str | None = None,
        request_key: str | None = None,
    ) -> Lease | None:
        """Wait for a wedge of a run that names `processor`. Return None if there is none within `timeout`.

        The first result of a run pins `fingerprint` (default: `processor`), and other fingerprints get nothing from it.
        A caller that supplies a unique `request_key` can end the wait from another thread with `cancel_claim`.
        Wedges that are only in an archive which this host cannot read are left to other workers.
        """
        leases = self.claim_wedges(processor, timeout, lease_duration, worker_id, fingerprint, request_key)
        return leases[0] if leases else None

    def claim_wedges(
        self,
        processor: str,
        timeout: float | None,
        lease_duration: float,
        worker_id: str | None,
        fingerprint: str | None,
        request_key: str | None,
        *,
        writes_drafts: bool = False,
        code_digests: dict[str, bytes] | None = None,
        wedge_count: int = 1,
    ) -> list[Lease]:
        """Like `claim_wedge`, for `wedgeline worker`. Return up to `wedge_count` leases of one run, in wedge order.

        `writes_drafts` makes archivers wait for the drafts of the wedges. A run that has another digest for a name in
        `code_digests` grants nothing.
        """
        deadline = time.monotonic() + convert_timeout(timeout)
        is_cancelled = threading.Event()
        if request_key:
            validate_type("request_key", request_key, str)
            self._cancellations[request_key] = is_cancelled
        while True:
            remaining_seconds = max(deadline - time.monotonic(), 0)
            request = control.ClaimWedge(
                request_key or secrets.token_hex(16),
                worker_id or f"{socket.gethostname()}:{os.getpid()}",
                processor,
                processor if fingerprint is None else fingerprint,
                lease_duration,
                min(remaining_seconds, MAX_WAIT_SECONDS),
                needs_run_info=self._first_run_info is None,
                unreadable_run_ids=self._archive_access.list_unreadable_run_ids(),
                writes_drafts=writes_drafts,
                code_digests=code_digests or {},
                wedge_count=wedge_count,
            )
            grace_seconds = max(remaining_seconds - request.wait_seconds, CLAIM_GRACE_SECONDS)
            try:
                reply = self.registry.call_any(request, grace_seconds)
                if isinstance(reply, control.Grant):
                    if leases := self._create_leases(reply):
                        return leases
                    continue
            except RunNotFoundError:
                continue  # The run was deleted between the grant and the lookup.
            except BaseException:
                self.cancel_claim(request.request_key)
                raise
            assert isinstance(reply, control.NoWork)
            if remaining_seconds <= MAX_WAIT_SECONDS or time.monotonic() >= deadline or is_cancelled.is_set():
                self.last_refusal = reply
                return []

    def _create_leases(self, reply: control.Grant) -> list[Lease]:
        """Return the leases of a claim. Release all of them if this host cannot read one from the archive."""
        run, leases = self._get_granted_run(reply), []
        for grant in (reply, *reply.further_grants):
            self._archive_access.add_local_paths(grant)
            grant = replace(grant, run_info=None, archived_attachments=reply.archived_attachments, further_grants=[])
            leases.append(Lease(self.registry, self.records, run, grant))
        if all(self._archive_access.check_grant(grant) for grant in (reply, *reply.further_grants)):
            return leases
        for lease in leases:
            lease.release()
        return []

    def cancel_claim(self, request_key: str) -> None:
        """Withdraw a claim in the background. If it was granted already, the lease is released."""
        if is_cancelled := self._cancellations.get(str(request_key)):
            is_cancelled.set()
        self.registry.start_call(control.CancelClaim(request_key))

    def get_status(self, timeout: float = DEFAULT_TIMEOUT) -> ClusterStatus:
        return self.registry.call(control.GetClusterStatus(), control.ClusterStatusReply, timeout).status

    def drain_receiver(
        self, name: str, is_dead: bool = False, timeout: float = DEFAULT_TIMEOUT, *, cancel: bool = False
    ) -> None:
        """Start moving the copies of a receiver away. `get_status` shows it as retired when that is done.

        Raises `PreconditionError` if they do not fit on the others. `cancel` returns a draining receiver to service.
        """
        self.registry.call(control.DrainReceiver(name, is_dead, cancel), control.Done, timeout)

    def _get_granted_run(self, grant: control.Grant) -> control.RunInfo:
        epoch, _ = split_object_id(grant.token)
        first = self._first_run_info = (epoch, grant.run_info) if grant.run_info else self._first_run_info
        if first and first[0] == epoch and first[1].run_id == grant.run_id:
            return first[1]
        return self._get_run_info(grant.run_id, epoch)

    def _fetch_run_info(self, key: str | int, timeout: float | None = DEFAULT_TIMEOUT) -> control.RunInfo:
        return self.registry.call(control.GetRun(key), control.RunInfo, timeout)
