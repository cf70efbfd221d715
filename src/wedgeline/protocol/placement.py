"""Which receivers hold a record. Senders and readers compute the same answer without asking anyone."""

import enum
import itertools
import math
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from wedgeline.protocol.limits import MAX_FRAME_COUNT, MAX_PARTITION_COUNT, convert_to_integer, validate_range

# Each entry holds an exclusive limit on the frame size, and the frames per stripe. Larger frames have a stripe each.
STRIPE_SIZES = ((8 << 10, 1024), (32 << 10, 256), (128 << 10, 64), (512 << 10, 16))
MAX_STRIPE_SIZE = 1024
MAX_STRIPE_BYTES = 16 << 20  # A longer stripe is written and read in several parts.
OBJECT_STRIPE_SIZE = 64  # Many workers write objects at once. Longer stripes would send all of them to two receivers.


class ReceiverState(enum.StrEnum):
    ACTIVE = "active"
    DRAINING = "draining"  # The receiver serves reads and refuses writes.
    RETIRED = "retired"  # The receiver is drained or declared dead. Its copies do not count.


class ReceiverInfo(msgspec.Struct, frozen=True):
    name: str
    host: str
    port: int
    failure_domain: str
    state: ReceiverState = ReceiverState.ACTIVE


class Membership(msgspec.Struct, frozen=True):
    """Every receiver that the registry has ever known. `version` rises with each change."""

    version: int
    receivers: list[ReceiverInfo]
    registry_id: str = ""  # Each data connection to these receivers names it.


class Partition(msgspec.Struct, frozen=True):
    """The frames with `number // block_size % count == index`."""

    index: int = 0
    count: int = 1
    block_size: int = 1

    def __post_init__(self) -> None:
        for name in self.__struct_fields__:
            msgspec.structs.force_setattr(self, name, convert_to_integer(f"partition {name}", getattr(self, name)))
        validate_range("partition count", self.count, 1, MAX_PARTITION_COUNT)
        validate_range("partition index", self.index, 0, self.count - 1)
        validate_range("partition block_size", self.block_size, 1, MAX_FRAME_COUNT)

    def __contains__(self, frame_number: int) -> bool:
        return frame_number // self.block_size % self.count == self.index

    def count_frames(self, start: int, stop: int) -> int:
        """Return how many numbers from `start` up to `stop` are in this partition."""
        return self._count_frames_below(stop) - self._count_frames_below(start)

    def _count_frames_below(self, stop: int) -> int:
        period_count, offset = divmod(stop, self.count * self.block_size)
        return period_count * self.block_size + min(max(offset - self.index * self.block_size, 0), self.block_size)

    def overlaps(self, other: "Partition") -> bool:
        # Each partition is one interval modulo its period. They meet if the intervals meet modulo the periods' gcd.
        modulus = math.gcd(self.count * self.block_size, other.count * other.block_size)
        distance = (other.index * other.block_size - self.index * self.block_size) % modulus
        return distance < self.block_size or modulus - distance < other.block_size


def get_base_stripe_size(frame_size: int) -> int:
    """Return the stripe size of a frame in a frame set that has recorded none."""
    return next((stripe_size for size_limit, stripe_size in STRIPE_SIZES if frame_size < size_limit), 1)


def choose_stripe_size(frame_size: int, wedge_size: int) -> int:
    """Return how many consecutive frames share their receivers, in a frame set whose first frame has `frame_size`.

    A wedge costs one read for each stripe that it touches. So the result is a multiple or a divisor of `wedge_size` if
    one lies within a factor of two of the base size: the next larger one, or else the next smaller one.
    """
    base_size = get_base_stripe_size(frame_size)
    sizes = itertools.chain(range(base_size, min(2 * base_size, MAX_STRIPE_SIZE)), range(base_size, base_size // 2, -1))
    return next((size for size in sizes if size % wedge_size == 0 or wedge_size % size == 0), base_size)


def interleave_domains(receivers: Sequence[ReceiverInfo]) -> list[ReceiverInfo]:
    """Return the primaries of a new frame set, with the receivers of each failure domain spaced evenly.

    Adjacent primaries of one domain have the same successors in other domains, so their consecutive stripes would all
    send the second copy to one receiver. See journal/decisions/interleaved-failure-domains.md.
    """
    domains: defaultdict[str, list[ReceiverInfo]] = defaultdict(list)
    for receiver in receivers:
        domains[receiver.failure_domain].append(receiver)
    positions = {each: index / len(members) for members in domains.values() for index, each in enumerate(members)}
    return sorted(positions, key=positions.__getitem__)


def list_primaries(membership: Membership) -> list[str]:
    """Return the names of the active receivers, in the order of the primaries of a new frame set."""
    receivers = [receiver for receiver in membership.receivers if receiver.state == ReceiverState.ACTIVE]
    return [receiver.name for receiver in interleave_domains(receivers)]


class Placement:
    """Preference lists for one collection.

    `primaries` is the receiver list fixed at the creation of the run. The first entry of a list rotates over them
    by stripe index. The second and third entries rotate independently over the other failure domains, so that the
    load of a dead receiver spreads evenly. Receivers that joined later come last. Retired ones are omitted,
    as are primaries that an outdated `membership` lacks.
    """

    def __init__(self, collection_id: int, primaries: Sequence[str], membership: Membership) -> None:
        receivers = {receiver.name: receiver for receiver in membership.receivers}
        self._offset = collection_id
        self._primaries = [receivers[name] for name in primaries if name in receivers] or membership.receivers
        primary_names = {receiver.name for receiver in self._primaries}
        self._fallbacks = [receiver for receiver in membership.receivers if receiver.name not in primary_names]
        self._groups: dict[int, tuple[list[ReceiverInfo], list[ReceiverInfo]]] = {}

    def get_preference_list(self, stripe_index: int) -> list[ReceiverInfo]:
        if not self._primaries:
            return []
        cycle, primary_index = divmod(stripe_index + self._offset, len(self._primaries))
        others, last_resorts = self._groups.get(primary_index) or self._group_successors(primary_index)
        cycle, rotation = divmod(cycle, max(len(others), 1))
        others = _rotate(others, rotation)
        ordered = [self._primaries[primary_index], *others[:1], *_rotate(others[1:], cycle), *last_resorts]
        return [receiver for receiver in ordered if receiver.state is not ReceiverState.RETIRED]

    def _group_successors(self, primary_index: int) -> tuple[list[ReceiverInfo], list[ReceiverInfo]]:
        """Return the receivers in other failure domains than the primary's, and then the rest."""
        primary, *successors = _rotate(self._primaries, primary_index)
        others = [receiver for receiver in successors if receiver.failure_domain != primary.failure_domain]
        neighbors = [receiver for receiver in successors if receiver.failure_domain == primary.failure_domain]
        return self._groups.setdefault(primary_index, (others, neighbors + self._fallbacks))


def _rotate(receivers: list[ReceiverInfo], step_count: int) -> list[ReceiverInfo]:
    index = step_count % max(len(receivers), 1)
    return receivers[index:] + receivers[:index]
