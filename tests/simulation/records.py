"""Object writes and record reads, as `client.records` does them. Each function is a task of `process`."""

from wedgeline.errors import RunNotFoundError, UnavailableError
from wedgeline.protocol.placement import Placement, ReceiverState

EXCHANGE_TIMEOUT = 0.5
PASS_COUNT = 3
RETRY_DELAY = 0.3


def write_object(process, pointer, payload, primaries, membership):
    """Return once `payload` is synced in two failure domains."""
    receivers = Placement(pointer.collection_id, primaries, membership).get_preference_list(pointer.row[0])
    for _ in range(PASS_COUNT):
        domains = set()
        for receiver in receivers:
            if receiver.state != ReceiverState.ACTIVE or receiver.failure_domain in domains:
                continue
            reply = yield process.world.network.start_exchange(
                process, receiver.name, "write_object", pointer, payload, timeout=EXCHANGE_TIMEOUT
            )
            if isinstance(reply, RunNotFoundError):
                raise reply
            if reply is True:
                domains.add(receiver.failure_domain)
            if len(domains) == 2:
                return
        yield RETRY_DELAY
    raise UnavailableError(f"could not store object {pointer.object_id} in two failure domains")


def read_records(process, collection_id, origin, rows, primaries, membership):
    """Return the payloads by row. `origin` None means any sender session."""
    receivers = Placement(collection_id, primaries, membership).get_preference_list(rows[0][0])
    payloads = {}
    for _ in range(PASS_COUNT):
        for receiver in receivers:
            missing_rows = [row for row in rows if row not in payloads]
            reply = yield process.world.network.start_exchange(
                process, receiver.name, "read_records", collection_id, origin, missing_rows, timeout=EXCHANGE_TIMEOUT
            )
            payloads |= reply or {}
            if len(payloads) == len(rows):
                return payloads
        yield RETRY_DELAY
    raise UnavailableError(f"no receiver returned a valid copy of some of {rows}")


def read_object(process, pointer, primaries, membership):
    payloads = yield from read_records(process, *pointer.series, [pointer.row], primaries, membership)
    return payloads[pointer.row]


def has_object(record_sets, pointer):
    return any(
        records.series == pointer.series and pointer.row[0] in records.decode_numbers() for records in record_sets
    )
