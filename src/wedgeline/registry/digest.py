"""The digest of all records, which the head carries. It shows a changed, renamed, stale or missing record.

etcd has no checksum on its database pages, so one member can return other records than were written. The digest is the
sum of a hash of each key and value, and a transaction updates it together with the records.
"""

from collections.abc import Iterable, Mapping

import xxhash

from wedgeline.registry.schema import HEAD_KEY

DIGEST_MODULUS = 1 << 64
NO_GROUP_PREFIX = b"/"  # No key starts with this prefix.


def hash_record(key: bytes, value: bytes) -> int:
    return xxhash.xxh3_64_intdigest(value, xxhash.xxh3_64_intdigest(key))


def compute_digest(values: Mapping[bytes, bytes]) -> int:
    return sum(hash_record(key, value) for key, value in values.items() if key != HEAD_KEY) % DIGEST_MODULUS


def _get_group(key: bytes) -> bytes:
    """Return the prefix of the kind and the first id. Each deleted prefix lies within one."""
    return b"/".join(key.split(b"/", 3)[:3])


class RecordDigest:
    """Keeps the hash of each stored record, which a write of the same key must subtract."""

    def __init__(self) -> None:
        self._hashes: dict[bytes, dict[bytes, int]] = {}  # The hashes are keyed by group, and then by record key.
        self._sum = 0
        self._offset = 0
        self.key_count = 0
        self._damaged_keys: set[bytes] = set()

    @property
    def value(self) -> int:
        return (self._sum + self._offset) % DIGEST_MODULUS

    def accept_damage(self, expected_digest: int, damaged_keys: Iterable[bytes]) -> None:
        """Count the intact values of `damaged_keys` until all are replaced, so that an intact member still matches."""
        self._offset = expected_digest - self._sum
        self._damaged_keys = set(damaged_keys)

    def apply_writes(self, writes: Mapping[bytes, bytes | None], deleted_prefixes: Iterable[bytes] = ()) -> None:
        for prefix in deleted_prefixes:
            keys = self._hashes.get(_get_group(prefix), ())
            self.apply_writes(dict.fromkeys(key for key in keys if key.startswith(prefix)))
        group_prefix = NO_GROUP_PREFIX
        for key, value in writes.items():
            if not key.startswith(group_prefix):  # Nearly every key of a large batch is in the previous key's group.
                hashes = self._hashes.setdefault(group := _get_group(key), {})
                group_prefix = group + b"/"
            self.key_count += (value is not None) - (key in hashes)
            self._sum -= hashes.pop(key, 0)
            if value is not None:
                hashes[key] = record_hash = hash_record(key, value)
                self._sum += record_hash
            elif not hashes:
                del self._hashes[group]
                group_prefix = NO_GROUP_PREFIX
        if self._damaged_keys:
            self._damaged_keys = {key for key in self._damaged_keys if key not in writes}
            if not self._damaged_keys:
                self._offset = 0
