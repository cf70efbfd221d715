"""The calls that change a run: send, finish, exclude, pause, reprocess and delete."""

import time
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from wedgeline.client.added_metadata import ChunkStore
from wedgeline.client.creation import build_run_request, build_stage_requests, merge_metadata, register_run
from wedgeline.client.metadata_columns import create_chunks
from wedgeline.client.reprocessing import (
    describe_stage,
    find_non_hits,
    update_photon_energy,
    validate_calibration,
    warn_about_geometry_keys,
)
from wedgeline.client.run_reader import RunReader
from wedgeline.client.validation import encode_frame_numbers
from wedgeline.errors import (
    InvalidRequestError,
    PreconditionError,
    RunExistsError,
    RunNotFoundError,
    UnavailableError,
)
from wedgeline.protocol import control, limits
from wedgeline.protocol.labels import validate_label_changes
from wedgeline.protocol.limits import validate_optional_mappings, validate_range, validate_type
from wedgeline.protocol.placement import Partition
from wedgeline.protocol.records import (
    CALIBRATION_ATTACHMENT,
    Payload,
    decode_bitmap,
)
from wedgeline.rpc.registry_client import DEFAULT_TIMEOUT
from wedgeline.sender.api import DEFAULT_BUFFER_BYTES, OverflowPolicy, Sender

if TYPE_CHECKING:
    from wedgeline.audit.export_audit import FileMapper
    from wedgeline.formats.geometry import Geometry

DIAGNOSIS_TIMEOUT = 2.0


class Run(RunReader):
    _unused_session: control.SessionOpened | None = None  # A gateway's run has a session from its start.

    def open_sender(
        self,
        buffer_bytes: int = DEFAULT_BUFFER_BYTES,
        on_overflow: OverflowPolicy = "block",
        partition: Partition | None = None,
        timeout: float | None = None,
    ) -> Sender:
        """Become the only writer of `partition` (default: every frame).

        A frame fails with `UnavailableError` once nothing could be acknowledged for `timeout` seconds. The default is
        10 minutes.
        """
        session, self._unused_session = self._unused_session, None
        return Sender(
            self.registry,
            self.info,
            partition or Partition(),
            buffer_bytes,
            on_overflow,
            timeout,
            lambda: self.image_format,
            session,
        )

    def finish(
        self,
        frame_count: int | None = None,
        reason: str | None = None,
        timeout: float | None = DEFAULT_TIMEOUT,
        stopped_early: bool = False,
        may_lack_last_frames: bool = False,
        force: bool = False,
        until_next_sender: bool = False,
    ) -> None:
        """End the acquisition. If senders of partitions have yet to close, that happens after the last of them.

        The default `frame_count` covers every frame that is saved, has failed or is in the buffer of a sender. It is
        at least `expected_frame_count`, unless `stopped_early` states that the remaining frames were never taken.

        The count is final if it is given, if it is the expected one, or if every sender has closed or answers this
        call. Otherwise it is uncertain: the short last wedge is processed, and no later frame is refused. With
        `may_lack_last_frames`, only a derived count that is the expected one is final.

        A further sender opens a run with an uncertain count again, and the finish is repeated when that sender ends.
        With `until_next_sender`, the run instead stays open until the next call.

        `force` ends the wait for a silent sender, and for frames that lack two readable copies. They become gaps.
        """
        if frame_count is not None:
            validate_range("frame_count", frame_count, 0, limits.MAX_FRAME_COUNT)
        request = control.FinishRun(
            self.info.run_id,
            frame_count,
            reason,
            bool(stopped_early),
            bool(may_lack_last_frames),
            bool(force),
            bool(until_next_sender),
        )
        start_time = time.monotonic()
        try:
            self._call(request, control.Done, timeout)
        except UnavailableError:
            if (
                timeout is not None
                and time.monotonic() - start_time >= timeout
                and (cause := self._find_finish_cause())
            ):
                raise UnavailableError(f"run {self.name} is not finished after {timeout:g} s: {cause}") from None
            raise

    def _find_finish_cause(self) -> str | None:
        """Return what a finish waits for, or None if the registry does not answer."""
        try:
            findings = self.get_status(0, DIAGNOSIS_TIMEOUT).findings
        except UnavailableError:
            return None
        problems = [finding.detail for finding in findings if finding.is_problem]
        return " | ".join(problems) or "the last frames of its sender are still being collected; repeat the call"

    def add_frame_metadata(
        self, first_frame: int, columns: Mapping[str, Any], timeout: float = DEFAULT_TIMEOUT
    ) -> None:
        """Store values of the frames from `first_frame` on, which come from another source than the detector.

        `columns` maps each key to a sequence or an array of booleans, numbers or text. None and NaN stand for a value
        that has not come. The values are synced on two receivers when the call returns. Repeating a value is accepted.
        If one contradicts a stored value, the call raises `InvalidRequestError`, and stores none.
        """
        ChunkStore(self.registry, self._records, self.info).add_chunks(create_chunks(first_frame, columns), timeout)

    def exclude_frames(
        self, frame_numbers: Iterable[int], reason: str, timeout: float | None = DEFAULT_TIMEOUT
    ) -> None:
        """Process the wedges of these frames without them. Permanent, and refused if one of the wedges has a result."""
        self._request_exclusion(encode_frame_numbers("frame_numbers", frame_numbers), reason, timeout)

    def exclude_gaps(self, reason: str, timeout: float | None = DEFAULT_TIMEOUT) -> int:
        """Make each gap optional that no sender is expected to save, and return the number of their frames.

        That omits pending gaps, and the unreported gaps of a partition whose sender has not started or not closed.
        No wedge waits for an optional frame. It is processed if it is saved before its wedge is granted.
        """
        return len(decode_bitmap(self._request_exclusion(None, reason, timeout).frames))

    def _request_exclusion(self, frames: bytes | None, reason: str, timeout: float | None) -> control.ExcludedFrames:
        validate_type("reason", reason, str)
        validate_range("the length of reason", len(reason), 0, limits.MAX_TEXT_LENGTH)
        request = control.ExcludeFrames(self.info.run_id, frames, reason)
        return self._call(request, control.ExcludedFrames, timeout)

    def pause(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Grant no further wedge until `resume`. Ingest continues, and open leases can still commit."""
        self._call(control.SetPaused(self.info.run_id, True), control.Done, timeout)

    def resume(self, timeout: float = DEFAULT_TIMEOUT) -> None:
        self._call(control.SetPaused(self.info.run_id, False), control.Done, timeout)

    def reprocess(
        self,
        name: str,
        processor: str | None = None,
        wedge_size: int | None = None,
        metadata: Mapping[str, Any] | None = None,
        attachments: Mapping[str, Payload] | None = None,
        timeout: float = DEFAULT_TIMEOUT,
        *,
        hits_only: bool = False,
        geometry: "Geometry | None" = None,
        keeps_stages: bool = True,
        excluded_frames: Iterable[int] | None = None,
        keeps_exclusions: bool = True,
    ) -> "Run":
        """Create a run over the same frames. `metadata` and `attachments` add to and override those of this run.

        `hits_only` excludes the frames that this run's results have so far shown not to be hits. `geometry` replaces
        the one in the start message. With `keeps_stages`, the new run has the stages of this one, with the same
        overrides, except for a stage whose processor is `processor`. `excluded_frames` are excluded from the new run
        before any of its wedges is granted. With `keeps_exclusions`, so are the frames that `exclude_frames` has so far
        excluded from this run and its stages, except for gaps and late frames.
        """
        from wedgeline.formats.geometry_correction import replace_geometry  # Imports NumPy, as does the next line.
        from wedgeline.formats.stream_v2 import START_ATTACHMENT

        validate_optional_mappings(attachments=attachments, metadata=metadata)
        if not (processor or self.processor):
            raise InvalidRequestError(f"run {self.name} has no processor to inherit; name one for run {name!s:.200}")
        replaced_attachments = {*(attachments or {}), *([] if geometry is None else [START_ATTACHMENT])}
        inherited = {key: self.attachments[key] for key in self.attachments if key not in (attachments or {})}
        attachments = {**inherited, **(attachments or {})}
        if geometry is not None:
            attachments[START_ATTACHMENT] = replace_geometry(attachments.get(START_ATTACHMENT), geometry)
        if START_ATTACHMENT in replaced_attachments and START_ATTACHMENT in self.attachments:
            metadata = update_photon_energy(self, metadata, attachments[START_ATTACHMENT])
        if CALIBRATION_ATTACHMENT in attachments or "calibration_checksum" in self.metadata:
            validate_calibration(self, metadata or {}, attachments, CALIBRATION_ATTACHMENT in replaced_attachments)
        if START_ATTACHMENT in attachments and attachments[START_ATTACHMENT] == inherited.get(START_ATTACHMENT):
            warn_about_geometry_keys(metadata or {})
        if START_ATTACHMENT in attachments and name == self.info.file_run_name != self.name:
            raise RunExistsError(
                f"the files {name}_data_*.h5 of these frames keep the geometry of the first run named {name}; "
                "choose another name"
            )
        exclusions = None if excluded_frames is None else encode_frame_numbers("excluded_frames", excluded_frames)
        non_hits = None
        if hits_only:
            status = self.get_status(timeout=timeout)
            frames = find_non_hits(status, self.wedge_size, self.list_accepted_results(timeout))
            non_hits = encode_frame_numbers("non_hits", frames)
        wedge_size = self.wedge_size if wedge_size is None else wedge_size
        stages = [
            describe_stage(self, stage, merge_metadata({}, metadata), replaced_attachments)
            for stage in (self.list_stages(timeout) if keeps_stages else [])
            if stage.processor != processor
        ]
        metadata = merge_metadata(self.metadata, metadata)
        request = build_run_request(
            name, processor or self.processor, wedge_size, metadata, self.info.expected_frame_count
        )
        request = msgspec.structs.replace(
            request, non_hit_frames=non_hits, excluded_frames=exclusions, keeps_exclusions=keeps_exclusions
        )
        stage_requests = build_stage_requests(request, attachments, stages)
        info = register_run(self.registry, self._records, request, attachments, timeout, stage_requests, self.info)
        return Run(self.registry, self._records, info)

    def set_priority(self, priority: int, timeout: float = DEFAULT_TIMEOUT) -> None:
        """Set the weight of this run in the share of grants, from 1 to 1000."""
        self._call(control.SetPriority(self.info.run_id, priority), control.Done, timeout)

    def set_labels(self, labels: Mapping[str, str | None], timeout: float = DEFAULT_TIMEOUT) -> dict[str, str]:
        """Merge `labels` into those of the run, and return all of them. The value None removes its key."""
        request = control.SetLabels(self.info.run_id, validate_label_changes(labels))
        return self._call(request, control.RunLabels, timeout).labels

    def delete(self, force: bool = False, timeout: float = DEFAULT_TIMEOUT, map_files: "FileMapper" = map) -> None:
        """Delete the results and attachments, and the frames unless another run shares them.

        Without `force`, all of that is first read back from its recorded exports, and no sender may be open.
        `map_files` can be the `map` of a process pool, to read several wedge files at once.
        The call returns once the archivers have ended their jobs for the run, so that its directory can be removed.
        """
        from wedgeline.audit.export_audit import ExportAudit  # Imports h5py, which would slow the start of a worker.

        def try_deletion(audit: ExportAudit) -> bool:
            request = control.DeleteRun(self.info.run_id, force, None if force else audit.verify_contents())
            try:
                self._call(request, control.Done, timeout)
            except PreconditionError:
                if force or not audit.is_plan_outdated():
                    raise
                return False
            return True

        audit = ExportAudit(self, timeout, map_files)
        try:
            while not try_deletion(audit):
                audit = ExportAudit(self, timeout, map_files)
        except RunNotFoundError:
            pass  # Repeating a deletion succeeds.
        except PreconditionError as error:
            raise PreconditionError("; ".join(filter(None, [str(error), audit.describe_problems()]))) from None
        request = control.AwaitArchiveJobs(self.info.run_id, limits.ARCHIVE_LEASE_DURATION)
        while self._call(request, control.ArchiveJobCount, timeout).job_count:
            pass
