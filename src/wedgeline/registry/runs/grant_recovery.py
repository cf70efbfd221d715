"""Binds the grants that a gateway has used, without that gateway, and deletes the revoked ones that it has not used.

Safety. A gateway stores the attachments of a run, then the descriptors of its stages, and then its own descriptor, each
in two failure domains, before it sends a frame. Receivers accept the frames only under the session of the grant, which
is durable in the registry before the gateway learns its ids. Until that record is deleted, nothing in the collections
of the grant is an orphan. The record is deleted in three ways. First, binding replaces it with a run and a session in
one transaction, and that session inherits the disk losses of the grant, so the argument of sealing.py then covers each
frame. Second, the holder returns it, which it does only for a grant that it has not taken and never will. Third, the
grant is revoked, and no receiver lists a frame or a descriptor of it, while at most one failure domain is uncertain in
the sense of sealing.py. The other domains refuse the session by then, so no write can get two confirmations any more.
A frame that had two would be listed by one of them. So no frame of the grant was acknowledged, and none can be. If
more domains are uncertain, the grant stays until every receiver has answered with all its disks.

Binding needs no verdict on the gateway. A stored descriptor is the statement that the run exists, and `BindGrant` would
create the same run. Whether the gateway is alive is then a question about an ordinary session. A stored finish is
applied whenever a receiver lists it, before or after the binding, unless the frame set has a finish by then. A
gateway's undeclared finish does not count.

Frames whose descriptor has no copy left get a run without a processor, once the grant is revoked and no receiver can
return with a copy. Its attachments are numbered, because only the descriptor had their names.
"""

import contextlib
import logging
import math

from pyroaring import BitMap

from wedgeline.errors import UnavailableError, WedgelineError
from wedgeline.formats.run_descriptor import decode_descriptor
from wedgeline.formats.series_finish import decode_finish
from wedgeline.protocol import control
from wedgeline.protocol.messages import Position
from wedgeline.protocol.records import (
    DESCRIPTOR_ORIGIN,
    ID_COUNTER_BITS,
    ObjectPointer,
    RecordSet,
    RecordTable,
    Series,
    split_object_id,
    unpack_rows,
)
from wedgeline.registry import bitmaps
from wedgeline.registry.frame_sets.pauses import apply_doubt_marker
from wedgeline.registry.model.inventory import Receiver
from wedgeline.registry.model.packed_parts import PartMissError
from wedgeline.registry.model.replica_policy import Inventory
from wedgeline.registry.model.run import Run
from wedgeline.registry.model.seal_evidence import SealEvidence
from wedgeline.registry.parking import INVENTORY_TOPIC, PendingCall, Topic
from wedgeline.registry.runs.grants import GrantIssuer, apply_stored_finish
from wedgeline.registry.schema import GrantRecord, PackedPart
from wedgeline.registry.state import State

logger = logging.getLogger(__name__)

SCAN_INTERVAL = 0.2
EARLIER_RUNS_TIMEOUT = 10.0  # `AwaitEarlierRuns` is answered after at most this many seconds.
UNNAMED_WEDGE_SIZE = 100
RECEIVER_REMEDY = "start every receiver with all its disks, or retire it with `wedgeline drain NAME --dead`"

Address = tuple[int, int]  # An address is a collection id and an object id.


class GrantRecovery:
    def __init__(self, state: State, issuer: GrantIssuer) -> None:
        self._state = state
        self._locations = state.locations
        self._issuer = issuer
        self._scan_time = 0.0
        # This maps the frame set id of each used grant to the position at which a receiver first listed its records.
        self._listing_positions: dict[int, Position] = {}
        self._undescribed_objects: Inventory = {}
        self._pointers: dict[Address, ObjectPointer] = {}

    def await_earlier_runs(self, call: PendingCall, _: control.AwaitEarlierRuns) -> control.Reply | Topic:
        now = self._state.clock.monotonic
        if call.deadline == math.inf:
            call.deadline = now + EARLIER_RUNS_TIMEOUT
        records = [record for record in self._state.grants.records.values() if record.client_id != call.client_id]
        may_be_used = not self._locations.has_inventories_since(call.position) or any(map(self._is_listed, records))
        is_pending = (records and may_be_used) or self._has_unapplied_finish()
        return INVENTORY_TOPIC if is_pending and now < call.deadline else control.Done()

    def _has_unapplied_finish(self) -> bool:
        """A successor that came first would declare the armed count of a series that has stopped early."""
        for run_id in {series.collection_id for series in self._locations.unclaimed} & self._state.runs.keys():
            finish_id = self._state.runs[run_id].frame_set.record.awaited_finish_id
            if finish_id and self._is_object_listed((run_id, finish_id)):
                return True
        return False

    def _is_object_listed(self, address: Address) -> bool:
        origin, number = split_object_id(address[1])
        receivers = (receiver for receiver in self._locations.receivers.values() if receiver.is_readable)
        return any(number in receiver.inventory.get(Series(address[0], origin), ()) for receiver in receivers)

    def scan_grants(self) -> None:
        state, grants = self._state, self._state.grants
        if state.clock.service < self._scan_time:
            return
        self._scan_time = state.clock.service + SCAN_INTERVAL
        self._issuer.revoke_expired_grants()
        self._undescribed_objects = {}
        previous_positions, self._listing_positions = self._listing_positions, {}
        unclaimed_ids = {series.collection_id for series in self._locations.unclaimed}
        self._pointers = {key: pointer for key, pointer in self._pointers.items() if key[0] in unclaimed_ids}
        for run_id in sorted(unclaimed_ids & state.runs.keys()):
            apply_doubt_marker(state, state.runs[run_id].frame_set)
            with contextlib.suppress(PartMissError, WedgelineError):  # The next scan tries again.
                self._apply_late_finish(state.runs[run_id])
        for record in list(grants.records.values()):
            may_be_used = record.grant.run_id in unclaimed_ids or record.frame_set_id in unclaimed_ids
            if (may_be_used or record.is_revoked) and self._is_listed(record):
                position = previous_positions.get(record.frame_set_id, state.batches.position)
                self._listing_positions[record.frame_set_id] = position
                # An object that was stored before the listed one is then in an inventory too.
                if self._locations.has_inventories_since(position):
                    self._try_binding(record)
            elif record.is_revoked and self._are_inventories_complete(record):
                state.raise_deleted_id_bound(record.frame_set_id)  # A paused holder can still write one copy.
                grants.delete_record(record)

    def list_objects_to_describe(self, receiver: Receiver) -> list[RecordSet]:
        return [
            RecordSet.create(series, held)
            for series, numbers in self._undescribed_objects.items()
            if (held := numbers & receiver.inventory.get(series, BitMap()))
        ]

    def apply_descriptions(self, descriptions: list[RecordTable]) -> None:
        for description in descriptions:
            series = description.series
            for number, size, checksum in unpack_rows(description.table) if series in self._undescribed_objects else ():
                address = series.collection_id, series.origin << ID_COUNTER_BITS | number
                self._pointers[address] = ObjectPointer(*address, size, checksum.to_bytes(8, "little"))
                bitmaps.remove_numbers(self._undescribed_objects, series, BitMap([number]))

    def _is_listed(self, record: GrantRecord) -> bool:
        """Return whether any receiver has listed a frame or the descriptor of `record`, readable or not."""
        return any(
            inventory.get(series)
            for receiver in self._locations.receivers.values()
            if not receiver.is_retired
            for inventory in (receiver.inventory, receiver.quarantined)
            for series in (Series(record.grant.run_id, DESCRIPTOR_ORIGIN), record.grant.frame_series)
        )

    def _are_inventories_complete(self, record: GrantRecord) -> bool:
        """Return whether the inventories would list each acknowledged frame of the revoked grant of `record`."""
        position = self._state.grants.revocation_positions.get(record.frame_set_id, self._state.head.position)
        return all(
            SealEvidence(self._locations, collection_id, position, record.disk_loss_domains).is_sufficient()
            for collection_id in record.grant.collection_ids
        )

    def _apply_late_finish(self, run: Run) -> None:
        """A gateway stores the finish whenever it has no answer to `BindGrant`, so the run may exist by then."""
        record = run.frame_set.record
        if record.awaited_finish_id and (pointers := self._find_pointers([(run.run_id, record.awaited_finish_id)])):
            (payload,) = self._read_objects(pointers, record.primaries).values()
            apply_stored_finish(record, decode_finish(payload))
            self._state.batches.put_record(record)
            self._state.batches.end_group()
            self._state.notify_frame_set_waiters(run.frame_set)

    def _read_objects(self, pointers: dict[Address, ObjectPointer], primaries: list[str]) -> dict[Address, bytes]:
        parts = [PackedPart(pointer, 0, 0, 1) for pointer in pointers.values()]
        return dict(zip(pointers, self._state.part_cache.get_payloads(parts, primaries), strict=True))

    def _try_binding(self, record: GrantRecord) -> None:
        try:
            info = self._bind_stored_run(record)
        except PartMissError:
            return
        except WedgelineError as error:
            self._state.grants.problems[record.frame_set_id] = str(error)
            return
        logger.info("created a run from its stored descriptor", extra={"event": "run_recovered", "run": info.name})

    def _bind_stored_run(self, record: GrantRecord) -> control.RunInfo:
        """Raise `PartMissError` while the objects are being described or read."""
        grant, primaries = record.grant, self._state.list_active_receivers()
        finish_address, descriptor_addresses = (grant.run_id, grant.finish_id), [(key, 0) for key in grant.run_ids]
        pointers = self._find_pointers([finish_address, *descriptor_addresses])
        if descriptor_addresses[0] not in pointers:
            self._require_final_loss(record)
            return self._issuer.create_granted_run(record, self._describe_unnamed_run(grant), primaries)
        payloads = self._read_objects(pointers, primaries)
        finish_payload = payloads.pop(finish_address, None)
        descriptors = [decode_descriptor(payload) for payload in payloads.values()]
        info, *stages = (descriptor.to_run_info() for descriptor in descriptors)
        if len(stages) < len(info.stage_names):
            self._require_final_loss(record)
        creation = control.CreateRun(
            info.run_id,
            info.name,
            info.processor,
            info.wedge_size,
            info.metadata_json,
            info.attachments,
            info.expected_frame_count,
            on_gap=info.on_gap,
            group_by=info.group_by,
            stages=[
                control.NewStage(
                    stage.run_id,
                    stage.name.removeprefix(control.format_stage_run_name(info.name, "")),
                    stage.processor or "",
                    stage.metadata_json,
                    stage.attachments,
                )
                for stage in stages
            ],
            reserved_frame_set_id=grant.frame_set_id,
            creation_time=descriptors[0].creation_time,
            descriptors=[pointers[address] for address in payloads],
            has_granted_ids=True,
            labels=info.initial_labels,
        )
        finish = None if finish_payload is None else decode_finish(finish_payload)
        return self._issuer.create_granted_run(record, creation, primaries, finish=finish)

    def _require_final_loss(self, record: GrantRecord) -> None:
        """Raise `UnavailableError` while the gateway or a receiver may still supply a descriptor that none lists."""
        if not (record.is_revoked and self._locations.may_abandon_parts and self._are_inventories_complete(record)):
            raise UnavailableError(f"no receiver has listed their descriptor; start the gateway, and {RECEIVER_REMEDY}")

    def _describe_unnamed_run(self, grant: control.FrameSetGrant) -> control.CreateRun:
        pointers = self._find_pointers([(grant.run_id, object_id) for object_id in grant.attachment_ids])
        return control.CreateRun(
            grant.run_id,
            f"unnamed-{grant.frame_set_id:x}",
            None,
            UNNAMED_WEDGE_SIZE,
            b"{}",
            {f"unnamed-{index}": pointer for index, pointer in enumerate(pointers.values())},
            reserved_frame_set_id=grant.frame_set_id,
            has_granted_ids=True,
        )

    def _find_pointers(self, addresses: list[Address]) -> dict[Address, ObjectPointer]:
        """Return the pointers of the `addresses` that a receiver lists. Raise `PartMissError` until all are known."""
        listed_addresses = list(filter(self._is_object_listed, addresses))
        for address in listed_addresses:
            if address not in self._pointers:
                origin, number = split_object_id(address[1])
                bitmaps.add_numbers(self._undescribed_objects, Series(address[0], origin), BitMap([number]))
        if not all(map(self._pointers.__contains__, listed_addresses)):
            raise PartMissError
        return {address: self._pointers[address] for address in listed_addresses}
