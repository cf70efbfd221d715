"""Finds every receiver that may hold records, and checks that each is on its own disks.

The cluster file can be an outdated copy. So the receivers are those of the file, and those that a dump or any
receiver's stored list has, unless they are retired. The newest list also says which disks each one must have.
"""

import contextlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from wedgeline.config import ClusterConfig
from wedgeline.errors import UnavailableError
from wedgeline.protocol import data
from wedgeline.protocol.control import KnownDisks, KnownReceivers
from wedgeline.protocol.known_disks import UNKNOWN_DISK_ID, find_absent_disks
from wedgeline.protocol.placement import ReceiverInfo, ReceiverState
from wedgeline.rpc.stored_records import StoredRecordClient
from wedgeline.transport.connection import CONNECTION_ERRORS, describe_error

UNBOUND_PROBLEM = "its data directories belong to no registry, so they may be the empty mount points of its disks"
UNEXAMINED_PROBLEM = (
    "its data directory is new or outdated, and may be the mount point of a disk with earlier records; mount that disk "
    "and restart the receiver, or, after the reset, run `wedgeline receiver accept-disks`"
)
ABSENCE_REMEDY = (
    "start it, or if it is gone for good, run `wedgeline drain NAME --dead` after the reset, and remove it from the "
    "cluster file"
)


@dataclass
class Survey:
    """What the receivers have answered at one moment. A `RecordSource` reads them on the disks that they had then."""

    receivers: list[ReceiverInfo] = field(default_factory=list)
    replies: dict[str, data.StoredRegistries] = field(default_factory=dict)  # It lacks the names of absent receivers.
    problems: dict[str, None] = field(default_factory=dict)  # An ordered set, as in `RecordSource`.

    @property
    def earlier_registry_ids(self) -> list[str]:
        return list(dict.fromkeys(key for reply in self.replies.values() for key in reply.earlier_registry_ids))

    @property
    def known_receivers(self) -> list[KnownReceivers]:
        """The stored list of each receiver that has answered, oldest first."""
        return sorted((reply.known_receivers for reply in self.replies.values()), key=lambda each: each.sort_key)


def survey_receivers(config: ClusterConfig, dumped_receivers: Sequence[ReceiverInfo] = ()) -> Survey:
    """Ask every receiver. Raises UnavailableError if none answers."""
    survey = Survey()
    receivers = [ReceiverInfo(each.name, each.host, each.port, each.domain) for each in config.receivers]
    with contextlib.closing(StoredRecordClient(config.load_credential())) as client:
        _ask_receivers(client, receivers, survey)
        while receivers := _find_unasked_receivers(survey, dumped_receivers):
            _ask_receivers(client, receivers, survey)
    if not survey.replies:
        raise UnavailableError(f"no receiver answered: {'; '.join(survey.problems)}")
    known_disks = {info.name: disks for info, disks in survey.known_receivers[-1].receivers}
    for name, reply in survey.replies.items():
        survey.problems |= dict.fromkeys(f"{name}: {text}" for text in _list_problems(reply, known_disks.get(name)))
    return survey


def _ask_receivers(client: StoredRecordClient, receivers: list[ReceiverInfo], survey: Survey) -> None:
    """The calls run at once, so that their timeouts do not add up."""
    survey.receivers += receivers
    with ThreadPoolExecutor(max(len(receivers), 1)) as executor:
        for receiver, future in [(each, executor.submit(client.list_registries, each)) for each in receivers]:
            try:
                if (reply := future.result()).name not in (None, receiver.name):
                    raise UnavailableError(f"{reply.name} answers at its address")
                survey.replies[receiver.name] = reply
            except CONNECTION_ERRORS as error:
                survey.problems[f"{receiver.name} is absent: {describe_error(error)}; {ABSENCE_REMEDY}"] = None
    _remove_foreign_replies(survey)


def _remove_foreign_replies(survey: Survey) -> None:
    """The directories of every receiver have another cluster id after a change of the secret, and are then read."""
    own_replies = [reply for reply in survey.replies.values() if reply.registry_id and not reply.is_of_other_cluster]
    own_ids = {key for reply in own_replies for key in (reply.registry_id, *reply.earlier_registry_ids)}
    for name, reply in list(survey.replies.items()):
        if own_ids and reply.is_of_other_cluster and reply.registry_id not in own_ids:
            del survey.replies[name]
            survey.problems[f"{name}: its data directories are of another cluster; mount its own disks"] = None


def _find_unasked_receivers(survey: Survey, dumped_receivers: Sequence[ReceiverInfo]) -> list[ReceiverInfo]:
    """Return them with their newest addresses. No registry takes a retirement back, so any list proves one."""
    infos = [*dumped_receivers, *(info for each in survey.known_receivers for info, _ in each.receivers)]
    names = {info.name for info in infos if info.state == ReceiverState.RETIRED}
    names |= {info.name for info in survey.receivers}
    return list({info.name: info for info in infos if info.name not in names}.values())


def _list_problems(reply: data.StoredRegistries, known_disks: KnownDisks | None) -> list[str]:
    """`known_disks` come from the newest list, which is newer than the receiver's own if its disk is outdated."""
    if reply.registry_id is None:
        return [UNBOUND_PROBLEM, *reply.problems]
    if reply.problems or known_disks is None or reply.disks is None:
        return reply.problems
    is_unexamined = UNKNOWN_DISK_ID in known_disks.mount_points or find_absent_disks(known_disks, reply.disks)
    return [UNEXAMINED_PROBLEM] if is_unexamined else []
